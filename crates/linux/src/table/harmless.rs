//! The one list of what we cannot do, and yet let the program go on from. Anything else halts the job.

use crate::Machine;
use crate::calls::{Caller, Description, ProcessCall};
use crate::context::query;

/// The user's word that the program can do without whatever it is refused.
pub const ALLOW_REFUSALS: &str = "TESSELLATE_ALLOW_REFUSALS";

/// Refusals that change no result, for one reason.
pub struct Group {
    pub reason: &'static str,
    /// Whole calls, with spaces between them.
    pub calls: &'static str,
    /// As the warning names them. A `*` stands for any text.
    pub uses: &'static [&'static str],
}

#[rustfmt::skip]
pub const FOR_ALL: &[Group] = &[
    Group {
        reason: "Linux itself has none on x86-64.",
        calls: "afs_syscall create_module epoll_ctl_old epoll_wait_old get_kernel_syms get_thread_area getpmsg \
                lookup_dcookie nfsservctl putpmsg query_module security set_thread_area tuxcall uselib vserver",
        uses: &["futex: operation *"],
    },
    Group {
        reason: "Kernels that are still in use lack it too, so programs have another way.",
        calls: "cachestat futex_requeue futex_wait futex_waitv futex_wake getxattrat io_uring_enter \
                io_uring_register io_uring_setup landlock_add_rule landlock_create_ruleset landlock_restrict_self \
                listmount listxattrat lsm_get_self_attr lsm_list_modules lsm_set_self_attr map_shadow_stack \
                memfd_secret open_tree pidfd_getfd pidfd_open pidfd_send_signal process_madvise process_mrelease \
                quotactl_fd removexattrat set_mempolicy_home_node setxattrat statmount",
        uses: &["system call number *", "arch_prctl: option *", "prctl: the recent option *",
                "a descriptor table for one thread", "membarrier: a barrier on all threads"],
    },
    Group {
        reason: "Containers and security modules often refuse it too.",
        calls: "add_key bpf kcmp keyctl modify_ldt perf_event_open process_vm_readv process_vm_writev ptrace \
                request_key seccomp setns unshare userfaultfd",
        uses: &["personality: *", "another process's `mem`", "writing to * in /proc or /sys"],
    },
    Group {
        reason: "It gives a descriptor, an id or an address, so the program cannot go on as if it had worked.",
        calls: "fanotify_init inotify_init inotify_init1 io_setup mq_open msgget name_to_handle_at signalfd signalfd4",
        uses: &["clone: *", "clone3: *", "mmap: *", "mremap: *", "shmat: *", "timerfd_create: *",
                "a socket of family *", "with `ulimit -Hn` at *, having so many files open"],
    },
    Group {
        reason: "On Linux too it works only for some files, devices or protocols.",
        calls: "tee vmsplice",
        uses: &["ioctl: request *", "fcntl: command *", "preadv2: flags *", "pwritev2: flags *", "socket option *",
                "MSG_FASTOPEN", "copying in the kernel to or from a file that is mapped shared"],
    },
    Group {
        reason: "It only changes how fast the program runs, or how much memory it takes.",
        calls: "ioprio_get ioprio_set sched_getattr sched_rr_get_interval sched_setattr",
        uses: &["sched_setscheduler: a real-time policy", "madvise: MADV_DONTFORK"],
    },
    Group {
        reason: "It only tells of the machine or of a process, which differ from run to run.",
        calls: "adjtimex clock_adjtime quotactl sysfs syslog ustat",
        uses: &["/proc/self/*", "*: the CPU clock of another thread or process", "prctl: the question *",
                "get_robust_list: *"],
    },
    Group {
        reason: "It is a safeguard, which would only have ended the program or failed its calls.",
        calls: "",
        uses: &["prctl: the safeguard *"],
    },
];

#[rustfmt::skip]
pub const UNLESS_ROOT: Group = Group {
    reason: "Linux allows it only to root. Root's job halts.",
    calls: "acct capset chroot clock_settime delete_module finit_module fsconfig fsmount fsopen fspick init_module \
            ioperm iopl kexec_file_load kexec_load mount mount_setattr move_mount open_by_handle_at pivot_root \
            reboot setdomainname setgroups sethostname settimeofday swapoff swapon umount2 vhangup",
    uses: &["*: changing the user or group", "changing the network's configuration"],
};

impl Group {
    fn has(&self, what: &str) -> bool {
        let fits = |pattern: &&str| match pattern.split_once('*') {
            Some((start, end)) => what.starts_with(start) && what.ends_with(end),
            None => what == *pattern,
        };
        let call = what.strip_prefix("system call ");
        self.calls.split_whitespace().any(|it| Some(it) == call) || self.uses.iter().any(fits)
    }
}

/// Tells the user that `what` is not supported. Returns only if its call may simply fail.
pub(crate) fn refuse(machine: &mut dyn Machine, caller: Caller, what: &str) {
    let is_allowed = machine.cluster().allows_refusals;
    let mut is_user = || {
        query(machine, caller, ProcessCall::Describe)
            .is_ok_and(|it: Box<Description>| it.uids[1] != 0)
    };
    if is_allowed || FOR_ALL.iter().any(|it| it.has(what)) || UNLESS_ROOT.has(what) && is_user() {
        return machine.warn(&format!("{what} is not supported"));
    }
    machine.halt(&format!(
        "{what} is not supported, and the program's result may depend on it; if it can do without, \
         go on with {ALLOW_REFUSALS}=1"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::{Sysno, unsupported_call};

    #[test]
    fn only_refused_calls_are_listed() {
        for name in FOR_ALL.iter().chain([&UNLESS_ROOT]).flat_map(|it| it.calls.split_whitespace())
        {
            let number = name.parse::<Sysno>().expect(name).id() as u64;
            assert_eq!(unsupported_call(number).as_deref(), Some(name));
        }
    }
}
