//! Threads, futexes, identity and child processes.

mod clone;
mod exec;
mod exit;
mod futex;
mod identity;
mod inheritance;
mod resources;
mod schedule;
mod semaphore;
mod separate;
mod settings;
mod stand_in;
mod wait;

pub(crate) use exit::{end_process, leave};
pub use schedule::cores_in;
pub(crate) use separate::separate;
pub(crate) use stand_in::{StandIn, dispatch};

crate::table::syscall_table! {
    partial clone => clone::clone, "Threads, `vfork` and `fork`. No namespaces, and no other mix of what is shared. It fails with `EAGAIN` at three quarters of the threads that the most limited node allows, or at about a seventh of its `vm.max_map_count`.";
    partial clone3 => clone::clone3, "As `clone`.";
    partial vfork => clone::vfork, "The child cannot make threads before it calls `execve`.";
    partial fork => clone::fork, "A child that neither calls `execve` nor ends at once gets a copy of all the program's memory, while the program waits. Its threads share one core, and it is killed, with a warning, if it idles after the program's end. See [children.md](children.md).";
    partial execve => exec::execve, "A child becomes an ordinary process of the launching machine. It cannot wait for children that it had before, which is named. The program itself is replaced in place, across the cluster.";
    partial execveat => exec::execveat, "As `execve`. No flag but `AT_EMPTY_PATH`.";
    full exit => exit::exit;
    full exit_group => exit::exit_group;
    partial wait4 => wait::wait4, "Of a child's resources, only CPU time.";
    partial waitid => wait::waitid, "As `wait4`.";
    full set_tid_address => exit::set_tid_address;
    full set_robust_list => exit::set_robust_list;
    partial get_robust_list => exit::get_robust_list, "Only the caller's.";
    partial futex => futex::futex, "Priority-inheritance locks work, though all threads have one priority. Futexes are shared only with children that have not called `execve`.";

    partial semget => semaphore::semget, "The sets belong to the job and to children that have not called `execve`. Other programs cannot see them, which is named if a key is used, and they end with the job. Their modes are not enforced.";
    full semop => semaphore::semop;
    full semtimedop => semaphore::semtimedop;
    partial semctl => semaphore::semctl, "Not the commands that list the machine's sets.";

    full getpid => identity::getpid;
    full gettid => identity::gettid;
    full getppid => identity::getppid, "The launcher's parent, so it changes at a resume. For an orphan it is 1.";
    full getuid => identity::getuid;
    full geteuid => identity::geteuid;
    full getgid => identity::getgid;
    full getegid => identity::getegid;
    full getresuid => identity::getresuid;
    full getresgid => identity::getresgid;
    full getgroups => identity::getgroups;
    partial setuid => identity::setuid, "Only when it changes nothing.";
    partial setgid => identity::setgid, "Only when it changes nothing.";
    partial setreuid => identity::setreuid, "Only when it changes nothing.";
    partial setregid => identity::setregid, "Only when it changes nothing.";
    partial setresuid => identity::setresuid, "Only when it changes nothing.";
    partial setresgid => identity::setresgid, "Only when it changes nothing.";
    partial setfsuid => identity::setfsuid, "Only when it changes nothing.";
    partial setfsgid => identity::setfsgid, "Only when it changes nothing.";
    full getpgrp => identity::getpgrp;
    partial getpgid => identity::getpgid, "Only the caller's.";
    partial getsid => identity::getsid, "Only the caller's.";
    partial setpgid => identity::setpgid, "For the program, and children that have not called `execve`. To other programs, the program stays in the launcher's group, which is named.";
    partial setsid => identity::setsid, "As `setpgid`.";
    full uname => identity::uname, "Describes the launching machine.";

    partial getrlimit => resources::getrlimit, "As `prlimit64`.";
    partial setrlimit => resources::setrlimit, "As `prlimit64`.";
    partial prlimit64 => resources::prlimit, "Only the caller's. Limits start as the launcher's and pass to children; `RLIMIT_MEMLOCK` and `RLIMIT_NPROC` are not enforced on the program, and are named when it lowers one. `RLIMIT_AS` and `RLIMIT_DATA` are enforced once it lowers them. If it is the heaps of our allocator that pass such a limit, the job halts: with `--no-allocator` the program is refused, as on Linux. `RLIMIT_CPU` is enforced once the program lowers it, but not on a forked child. A lower `RLIMIT_STACK` does not shrink the running stack.";
    partial getrusage => resources::getrusage, "CPU time, all counted as user time, and peak memory, in which each page counts once. If it is called often, other threads' shares may be 0.3 s old, as in `clock`.";
    partial times => resources::times, "The program's CPU time is all counted as user time.";
    partial sysinfo => resources::sysinfo, "The cluster's memory. No load average or swap.";
    full getrandom => resources::getrandom;

    full sched_yield => schedule::sched_yield;
    full getcpu => schedule::getcpu, "The cluster's cores are numbered as one machine's, with one NUMA node.";
    partial sched_getaffinity => schedule::getaffinity, "All the cluster's cores, until it is set.";
    partial sched_setaffinity => schedule::setaffinity, "`getcpu` and `sched_getaffinity` answer as if it were obeyed, but the runtime places threads. Threads that are pinned to the same core take turns on each node.";
    partial sched_getscheduler => schedule::getscheduler, "Always `SCHED_OTHER`.";
    partial sched_setscheduler => schedule::setscheduler, "Ignored. Real-time policies give `EPERM`.";
    full sched_getparam => schedule::getparam;
    full sched_setparam => schedule::setparam;
    full sched_get_priority_min => schedule::priority_min;
    full sched_get_priority_max => schedule::priority_max;
    partial getpriority => schedule::getpriority, "Always a niceness of zero.";
    partial setpriority => schedule::setpriority, "Ignored.";

    partial personality => settings::personality, "Always `PER_LINUX`, with no flags.";
    partial arch_prctl => settings::arch_prctl, "The FS and GS bases. No shadow stacks or AMX.";
    partial prctl => settings::prctl, "Thread names, `PR_GET_DUMPABLE`, a child's `PR_SET_PDEATHSIG`, and hints that cannot change a result.";
}
