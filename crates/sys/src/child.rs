//! Real child processes, set up exactly as a guest arranged them.
//!
//! `std::process::Command` will not do: it searches `PATH`, reorders the environment, and has no
//! safe way to pass descriptors beyond the first three.

use std::convert::Infallible;
use std::ffi::{CString, c_char};
use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::time::Duration;
use std::{mem, ptr};

use crate::checked;

const SIGSET_BYTES: usize = 8;

pub struct Recipe<File> {
    pub path: CString,
    pub args: Vec<CString>,
    pub env: Vec<CString>,
    /// The child's number for each, and what it refers to. It gets no others.
    pub descriptors: Vec<(i32, File)>,
    pub cwd: File,
    pub umask: u32,
    /// Signal 1 is the lowest bit.
    pub blocked_signals: u64,
    pub ignored_signals: u64,
    /// Soft and hard, by resource number.
    pub limits: Vec<[u64; 2]>,
    pub leads_group: bool,
    pub leads_session: bool,
}

pub struct Exit {
    /// Whether `status` is a signal, and not an exit code.
    pub was_killed: bool,
    pub status: i32,
    pub user_cpu: Duration,
    pub system_cpu: Duration,
}

/// Returns the child's pid once its `execve` has succeeded. The child is killed when the calling
/// *thread* ends.
pub fn spawn(recipe: Recipe<impl AsFd>) -> io::Result<i32> {
    // Everything that the child needs is moved above the numbers that it will overwrite.
    let floor = recipe.descriptors.iter().map(|(number, _)| number + 1).max().unwrap_or(0);
    let mut moved = Vec::with_capacity(recipe.descriptors.len());
    let (mut report, low_end) = io::pipe()?;
    let report_to = duplicate_above(low_end.as_fd(), floor)?;
    drop(low_end);
    let (args, env) = (pointers(&recipe.args), pointers(&recipe.env));
    let parent = std::process::id() as i32;

    // Until the child has reset them, our handlers would run in it.
    let mask = set_signal_mask(u64::MAX);
    // SAFETY: the child only makes raw system calls, on memory prepared above, and never returns.
    let forked = checked(unsafe { libc::fork() });
    if let Ok(0) = forked {
        let Err(error) = move_descriptors(&recipe, floor, &mut moved)
            .and_then(|()| become_program(&recipe, &moved, &args, &env, parent));
        let errno = error.raw_os_error().unwrap_or(libc::EIO).to_ne_bytes();
        // SAFETY: `errno` is readable, and `_exit` runs none of the parent's clean-up.
        unsafe {
            libc::write(report_to.as_raw_fd(), errno.as_ptr().cast(), errno.len());
            libc::_exit(127);
        }
    }
    set_signal_mask(mask);
    let pid = forked?;
    drop(report_to);

    let mut errno = [0; 4];
    if report.read_exact(&mut errno).is_err() {
        return Ok(pid);
    }
    reap(pid);
    Err(io::Error::from_raw_os_error(i32::from_ne_bytes(errno)))
}

/// Done in the child, into room that is there already: if the parent closed a duplicate, it would
/// lose its `fcntl` locks on the file.
fn move_descriptors(
    recipe: &Recipe<impl AsFd>,
    floor: i32,
    moved: &mut Vec<OwnedFd>,
) -> io::Result<()> {
    for (_, source) in &recipe.descriptors {
        moved.push(duplicate_above(source.as_fd(), floor)?);
    }
    Ok(())
}

/// Runs in the forked child, so it must not allocate or take a lock.
fn become_program(
    recipe: &Recipe<impl AsFd>,
    moved: &[OwnedFd],
    args: &[*const c_char],
    env: &[*const c_char],
    parent: i32,
) -> io::Result<Infallible> {
    // SAFETY: every pointer is to a live value of the layout that its call expects, and `args` and
    // `env` end in null. Replacing descriptors is sound because no Rust code will use them again.
    unsafe {
        checked(libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL))?;
        if libc::getppid() != parent {
            libc::_exit(127);
        }
        if recipe.leads_session {
            checked(libc::setsid())?;
        } else if recipe.leads_group {
            checked(libc::setpgid(0, 0))?;
        }
        checked(libc::fchdir(recipe.cwd.as_fd().as_raw_fd()))?;
        libc::umask(recipe.umask);
        checked(libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_CLOEXEC))?;
        for ((number, _), source) in recipe.descriptors.iter().zip(moved) {
            checked(libc::dup2(source.as_raw_fd(), *number))?;
        }
        for (resource, limit) in recipe.limits.iter().enumerate() {
            checked(libc::syscall(libc::SYS_setrlimit, resource, limit.as_ptr()))?;
        }
        for bit in 0..64 {
            // A handler of 0 is `SIG_DFL` and 1 is `SIG_IGN`. `SIGKILL` and `SIGSTOP` just fail.
            let action = [recipe.ignored_signals >> bit & 1, 0, 0, 0];
            libc::syscall(libc::SYS_rt_sigaction, bit + 1, action.as_ptr(), 0_usize, SIGSET_BYTES);
        }
        set_signal_mask(recipe.blocked_signals);
        libc::execve(recipe.path.as_ptr(), args.as_ptr(), env.as_ptr());
    }
    Err(io::Error::last_os_error())
}

/// Waits for a child to end, but leaves it a zombie, so that its pid stays taken until [`reap`].
pub fn await_exit(pid: i32) -> io::Result<Exit> {
    // SAFETY: both are plain C structs, for which zeroes are valid.
    let (mut info, mut usage): (libc::siginfo_t, libc::rusage) = unsafe { mem::zeroed() };
    let options = libc::WEXITED | libc::WNOWAIT;
    // SAFETY: the kernel writes only to `info` and `usage`.
    while let Err(error) = checked(unsafe {
        libc::syscall(libc::SYS_waitid, libc::P_PID, pid, &raw mut info, options, &raw mut usage)
    }) {
        if error.kind() != io::ErrorKind::Interrupted {
            return Err(error);
        }
    }
    let duration =
        |time: libc::timeval| Duration::new(time.tv_sec as _, time.tv_usec as u32 * 1000);
    Ok(Exit {
        was_killed: info.si_code != libc::CLD_EXITED,
        // SAFETY: `waitid` filled in the `SIGCHLD` member of the union.
        status: unsafe { info.si_status() },
        user_cpu: duration(usage.ru_utime),
        system_cpu: duration(usage.ru_stime),
    })
}

/// Frees the pid of a child that has ended, or is just about to.
pub fn reap(pid: i32) {
    // SAFETY: a null status is allowed.
    let wait = || checked(unsafe { libc::waitpid(pid, ptr::null_mut(), 0) });
    while wait().is_err_and(|error| error.kind() == io::ErrorKind::Interrupted) {}
}

/// `kill`, for any signal, real-time ones and zero included.
pub fn kill(pid: i32, signal: i32) -> io::Result<()> {
    // SAFETY: it takes no pointers.
    checked(unsafe { libc::kill(pid, signal) }).map(drop)
}

/// This process's soft and hard limits, by resource number.
pub fn limits() -> Vec<[u64; 2]> {
    let read = |resource: usize| {
        let mut limit = [0_u64; 2];
        // SAFETY: `limit` has the layout of `struct rlimit`.
        let result = unsafe { libc::syscall(libc::SYS_getrlimit, resource, limit.as_mut_ptr()) };
        (result == 0).then_some(limit)
    };
    (0..).map_while(read).collect()
}

/// Returns the thread's old mask.
fn set_signal_mask(mask: u64) -> u64 {
    let mut old = 0_u64;
    let (new_at, old_at) = (&raw const mask, &raw mut old);
    // SAFETY: both point to kernel signal sets.
    unsafe {
        libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, new_at, old_at, SIGSET_BYTES)
    };
    old
}

fn duplicate_above(fd: BorrowedFd, floor: i32) -> io::Result<OwnedFd> {
    // SAFETY: the new descriptor has no other owner.
    unsafe {
        checked(libc::fcntl(fd.as_raw_fd(), libc::F_DUPFD_CLOEXEC, floor))
            .map(|new| OwnedFd::from_raw_fd(new))
    }
}

fn pointers(strings: &[CString]) -> Vec<*const c_char> {
    strings.iter().map(|string| string.as_ptr()).chain([ptr::null()]).collect()
}
