//! Answers a copy's system calls. Only those that touch nothing outside the copies are really made.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::{env, fs};

use tessellate_sys::child::{Sighting, Use};
use tessellate_sys::trace::{Call, Tracee};

use super::origin::Origin;
use super::stage::{Course, Premise, World};
use super::step::{Step, memory, text};
use crate::guard::family::stat;

/// That `memfd_create` takes.
pub const LONGEST_NAME: usize = 249;

pub struct Stage<'a> {
    pub copy: Tracee,
    origin: &'a Origin,
    pub premise: Premise,
    /// The original's children, each with the status that the copy will be told.
    ended: VecDeque<(i32, u8)>,
    /// The files that it believes to have written.
    made: BTreeSet<PathBuf>,
    /// Those of them whose names are new each time, as for a here-document.
    scratch: BTreeSet<PathBuf>,
    /// Those that it appends to.
    logs: BTreeSet<PathBuf>,
    /// Each that it has written, by what stands for it in `/proc`.
    opened: BTreeMap<PathBuf, PathBuf>,
    /// The pipes that commands would have written to.
    answers: BTreeSet<PathBuf>,
    read: BTreeSet<PathBuf>,
    taken: BTreeSet<Step>,
    /// Since its last new step.
    pub stale_stops: usize,
    pub course: Course,
}

enum Answer {
    Real,
    Pretended(i32),
    Instead(i64, [u64; 2]),
}

#[rustfmt::skip]
const HARMLESS: &[i64] = {
    use libc::*;
    &[
        // Its memory and its signals.
        SYS_brk, SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise,
        SYS_set_robust_list, SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn,
        SYS_rt_sigsuspend, SYS_rt_sigpending, SYS_sigaltstack, SYS_alarm, SYS_setitimer,
        SYS_fork, SYS_vfork, SYS_exit, SYS_exit_group, SYS_umask, SYS_fchdir,
        // Its descriptors, none of which it shares with a real process.
        SYS_read, SYS_readv, SYS_pread64, SYS_write, SYS_writev, SYS_pwrite64, SYS_sendfile,
        SYS_lseek, SYS_ftruncate, SYS_close, SYS_close_range, SYS_dup, SYS_dup2, SYS_dup3, SYS_pipe,
        SYS_pipe2, SYS_socketpair, SYS_shutdown, SYS_recvfrom, SYS_getpeername, SYS_getsockname,
        SYS_setsockopt, SYS_poll, SYS_ppoll, SYS_select, SYS_pselect6,
        // Questions.
        SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_statfs, SYS_fstatfs,
        SYS_access, SYS_faccessat, SYS_faccessat2, SYS_readlink, SYS_readlinkat, SYS_getdents64,
        SYS_getcwd, SYS_getpid, SYS_getppid, SYS_gettid, SYS_getpgrp, SYS_getpgid, SYS_getsid,
        SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid, SYS_getgroups, SYS_getrlimit,
        SYS_getrusage, SYS_times, SYS_sysinfo, SYS_uname, SYS_getrandom, SYS_clock_gettime,
        SYS_gettimeofday, SYS_time, SYS_sched_getaffinity, SYS_sched_yield,
    ]
};

#[rustfmt::skip]
const LEFT_OUT: &[i64] = {
    use libc::*;
    &[
        SYS_nanosleep, SYS_clock_nanosleep, SYS_restart_syscall, SYS_setpgid, SYS_setsid,
        SYS_setrlimit, SYS_setresuid, SYS_setresgid, SYS_prctl, SYS_flock, SYS_fsync, SYS_fdatasync,
        SYS_chmod, SYS_fchmod, SYS_fchmodat,
    ]
};

impl<'a> Stage<'a> {
    pub fn new(
        copy: Tracee,
        origin: &'a Origin,
        premise: Premise,
        ended: VecDeque<(i32, u8)>,
    ) -> Self {
        let (made, scratch, logs, opened, answers, read, taken, stale_stops, course) =
            Default::default();
        Stage {
            copy,
            origin,
            premise,
            ended,
            made,
            scratch,
            logs,
            opened,
            answers,
            read,
            taken,
            stale_stops,
            course,
        }
    }

    /// `None` if the call is not known, and must not be made.
    pub fn answer(&mut self, tracee: Tracee, call: Call) -> Option<()> {
        match self.choose(tracee, call)? {
            Answer::Real => Some(()),
            Answer::Pretended(result) => tracee.skip_call(result).ok(),
            Answer::Instead(number, arguments) => tracee.replace_call(number, arguments).ok(),
        }
    }

    #[expect(non_upper_case_globals)]
    fn choose(&mut self, tracee: Tracee, call: Call) -> Option<Answer> {
        use Answer::*;
        use libc::*;
        let Call::Native(number, [a, b, c, ..]) = call else { return None };
        let seen = Sighting::of_call(tracee.0, call)?;
        let (path, step) = (seen.first().map(|it| Path::new(&it.path)), Step::of(call, &seen));
        let group = self.copy.0;
        let is_copy = |pid| self::stat(pid as i32).is_some_and(|it| it.pgrp == group);
        let forks = CSIGNAL | CLONE_VM | CLONE_VFORK | CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID;
        let looks = |it: &Sighting| matches!(it.usage, Use::Seek | Use::Read) && may_be_result(it);
        if seen.iter().any(looks) && (number != SYS_execve || !path?.exists()) {
            self.ask();
        }
        let file = || fs::read_link(format!("/proc/{}/fd/{a}", tracee.0)).unwrap_or_default();
        Some(match number {
            SYS_read | SYS_readv | SYS_recvfrom => {
                if self.answers.contains(&file()) {
                    self.listen();
                }
                self.read.insert(file());
                Real
            }
            SYS_write if self.opened.contains_key(&file()) => {
                let mut bytes = vec![0; c as usize];
                memory(tracee.0).ok()?.read_exact_at(&mut bytes, b).ok()?;
                let name = self
                    .opened
                    .get(&file())
                    .filter(|it| !self.scratch.contains(*it) && !self.logs.contains(*it));
                self.course.steps.push(Step::Write(name.cloned().unwrap_or_default(), bytes));
                Real
            }
            // It has no other thread to wait for.
            SYS_futex if b as i32 & FUTEX_CMD_MASK == FUTEX_WAKE => Pretended(0),
            SYS_execve if !path?.exists() => Pretended(-ENOENT),
            SYS_execve => self.command(tracee, step?, call),
            SYS_open | SYS_creat => {
                self.open(tracee, (a, if number == SYS_open { b } else { 0 }), &seen, step)?
            }
            SYS_openat => self.open(tracee, (b, c), &seen, step)?,
            SYS_wait4 => self.wait(tracee, a as i32, b)?,
            SYS_chdir => Real,
            SYS_clone if a & !(forks as u64) == 0 => Real,
            SYS_clone3 => Pretended(-ENOSYS),
            SYS_kill | SYS_tgkill if is_copy(a) => Real,
            SYS_kill => Pretended(if b == 0 { -ESRCH } else { 0 }),
            SYS_prlimit64 if a == 0 => Real,
            SYS_ioctl => Pretended(-ENOTTY),
            SYS_fcntl => match b as i32 {
                F_DUPFD | F_DUPFD_CLOEXEC | F_GETFD | F_SETFD | F_GETFL | F_SETFL
                | F_GETPIPE_SZ => Real,
                _ => Pretended(0),
            },
            // A sleep.
            SYS_select | SYS_pselect6 if a == 0 && self.ended.is_empty() => Pretended(0),
            _ if HARMLESS.contains(&number) => Real,
            _ if LEFT_OUT.contains(&number) => Pretended(0),
            _ => {
                let changes =
                    |it: &Sighting| matches!(it.usage, Use::Write | Use::Make | Use::Replace);
                seen.iter().any(changes).then_some(())?;
                step.into_iter().for_each(|it| self.note(it));
                Pretended(0)
            }
        })
    }

    fn ask(&mut self) {
        self.course.has_asked = true;
        self.course.has_guessed |= !self.course.steps.is_empty();
    }

    fn listen(&mut self) {
        self.ask();
        self.course.has_listened = true;
    }

    fn command(&mut self, tracee: Tracee, step: Step, call: Call) -> Answer {
        if self.origin.is_come_back_to(tracee.0, &step, call) {
            self.course.back_at_job = self.course.steps.len() + 1;
        }
        self.note(step);
        for number in [libc::STDOUT_FILENO, libc::STDERR_FILENO] {
            let link = format!("/proc/{}/fd/{number}", tracee.0);
            let is_own = |it: &PathBuf| {
                it.is_relative() || self.opened.get(it).is_some_and(|it| self.scratch.contains(it))
            };
            let Some(output) = fs::read_link(&link).ok().filter(is_own) else { continue };
            // The two ends of a socket have different names.
            if self.read.contains(&output) || output.to_string_lossy().starts_with("socket:") {
                self.listen();
            }
            if self.premise.world == World::Counting && number == libc::STDOUT_FILENO {
                let mut how = File::options();
                let file = how.append(true).custom_flags(libc::O_NONBLOCK).open(link);
                let _ = file.and_then(|mut it| it.write_all(b"1\n"));
            }
            self.answers.insert(output);
        }
        Answer::Instead(libc::SYS_exit_group, [self.premise.world.status().into(), 0])
    }

    /// Only a plain file or a directory is really opened, and only to be read.
    fn open(
        &mut self,
        tracee: Tracee,
        (name, flags): (u64, u64),
        seen: &[Sighting],
        change: Option<Step>,
    ) -> Option<Answer> {
        let path = Path::new(&seen.first()?.path);
        if seen.iter().all(|it| matches!(it.usage, Use::Read | Use::Seek))
            && !self.made.contains(path)
            && !path.metadata().is_ok_and(|it| !it.is_file() && !it.is_dir())
        {
            return Some(Answer::Real);
        }
        self.made.insert(path.into());
        self.logs.extend((flags as i32 & libc::O_APPEND != 0).then(|| path.into()));
        self.scratch.extend((seen[0].usage == Use::Make).then(|| path.into()));
        change.into_iter().for_each(|it| self.note(it));
        let text = text(&memory(tracee.0).ok()?, name)?;
        let cut = text.len().saturating_sub(LONGEST_NAME);
        let stand_in = format!("/memfd:{} (deleted)", String::from_utf8_lossy(&text[cut..]));
        self.opened.insert(stand_in.into(), path.into());
        Some(Answer::Instead(libc::SYS_memfd_create, [name + cut as u64, 0]))
    }

    fn wait(&mut self, tracee: Tracee, wanted: i32, place: u64) -> Option<Answer> {
        let at = self.ended.iter().position(|it| wanted <= 0 || it.0 == wanted);
        let Some(at) = at.filter(|_| tracee == self.copy) else { return Some(Answer::Real) };
        let (pid, status) = self.ended.remove(at)?;
        if place != 0 {
            memory(tracee.0).ok()?.write_all_at(&[0, status, 0, 0], place).ok()?;
        }
        Some(Answer::Pretended(pid))
    }

    fn note(&mut self, step: Step) {
        if !matches!(&step, Step::Change(name) if self.scratch.contains(name)) {
            if self.taken.insert(step.clone()) {
                self.stale_stops = 0;
            }
            self.course.steps.push(step);
        }
    }
}

/// A shell also looks for its commands and its locale.
fn may_be_result(seen: &Sighting) -> bool {
    let (path, list) = (Path::new(&seen.path), env::var_os("PATH").unwrap_or_default());
    let is_searched =
        |it: PathBuf| it.is_absolute() && path.ancestors().take(2).any(|above| above == it);
    !["/dev", "/etc", "/usr"].iter().any(|it| path.starts_with(it))
        && !env::split_paths(&list).any(is_searched)
        && fs::read_link(format!("/proc/{}/cwd", seen.thread)).is_ok_and(|it| it != path)
}
