//! The life of a reserved process. It passes on the signals that come to its pid, and is the parent
//! of its children's processes, until it is given a program.

use std::ffi::{CString, c_char};
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, IntoRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::ptr;

use rustix::io::fcntl_dupfd_cloexec;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use serde::Serialize;

use super::line::{Order, Question};
use super::reserved::{Failure, News, ONE_DESCRIPTOR, Settings, receive, send};
use super::{
    await_input, close_all_but, exit, kill, reap, set_group, take_stop_or_continuation, wait,
};
use crate::checked;
use crate::inbox::Inbox;
use crate::signals::replace_mask;

const SIGSET_BYTES: usize = 8;

pub fn await_program(socket: UnixStream, launcher: i32) -> io::Result<()> {
    set_death_signal(libc::SIGKILL)?;
    // Only now: once it is traced, it may be told that its parent has gone when the program has.
    if std::os::unix::process::parent_id() as i32 != launcher {
        return Ok(());
    }
    serve(socket, launcher, true).or_else(|_| kill(std::process::id() as i32, libc::SIGKILL))
}

fn serve(mut socket: UnixStream, launcher: i32, mut is_launchers: bool) -> io::Result<()> {
    loop {
        // An attempt to start a program clears it. All end when they find their sockets closed.
        if is_launchers {
            set_death_signal(libc::SIGKILL)?;
        }
        pass_news_on(&socket)?;
        match receive(&socket)? {
            Order::Start => start(&mut socket, launcher)?,
            Order::Reap(pid) => {
                if wait(Some(pid), libc::WEXITED | libc::WNOHANG | libc::WNOWAIT).is_ok() {
                    let _ = kill(pid, libc::SIGKILL);
                    reap(pid);
                }
            }
            Order::End { was_killed, status } => end(was_killed, status),
            Order::Ask(question) => {
                if let Some(own) = answer(question, receive_file(&socket)?.into()) {
                    (socket, is_launchers) = (own, false);
                }
            }
        }
    }
}

/// Returns the socket, in a new process.
fn answer(question: Question, socket: UnixStream) -> Option<UnixStream> {
    fn reply(socket: &UnixStream, answer: io::Result<impl Serialize>) {
        let _ = send(socket, &answer.map_err(|it| it.raw_os_error().expect("it is the kernel's")));
    }
    match question {
        // SAFETY: this process has one thread.
        Question::Fork => match checked(unsafe { libc::fork() }) {
            Ok(0) => {
                reply(&socket, Ok(std::process::id() as i32));
                return Some(socket);
            }
            Ok(_) => {}
            failed => reply(&socket, failed),
        },
        Question::JoinGroup(group) => reply(&socket, set_group(0, group)),
        Question::ExitOf(pid) => {
            let found = wait(Some(pid), libc::WEXITED | libc::WNOWAIT);
            reply(&socket, found.map(|(info, usage)| exit(info, usage)));
        }
    }
    None
}

fn start(socket: &mut UnixStream, launcher: i32) -> io::Result<()> {
    // SAFETY: it takes only numbers. Where Yama rules, the launcher's observer may then trace us.
    unsafe { libc::prctl(libc::PR_SET_PTRACER, launcher as libc::c_ulong) };
    send(socket, &News::Ready)?;
    let (settings, numbers): (Settings, Vec<i32>) = receive(socket)?;
    if let Err(error) = take_files(socket, &numbers).and_then(|()| prepare(&settings, launcher)) {
        return send(socket, &Failure::Unfit(error.to_string())).and(Err(error));
    }
    let errno = become_program(&settings);
    // Or its children's statuses could be lost.
    set_ignored(libc::SIGCHLD, false);
    close_all_but(&[socket.as_fd()])?;
    let [_, most] = crate::limits::of_process(0)[libc::RLIMIT_NOFILE as usize];
    set_limit(libc::RLIMIT_NOFILE as usize, [most; 2])?;
    send(socket, &Failure::Refused(errno))
}

fn end(was_killed: bool, status: i32) -> ! {
    if was_killed {
        // It must leave no core.
        let _ = set_dumpable_behavior(DumpableBehavior::NotDumpable);
        set_ignored(status, false);
        let _ = kill(std::process::id() as i32, status);
        replace_mask(!(1 << (status - 1)));
    }
    // SAFETY: `_exit` runs none of the launcher's clean-up.
    unsafe { libc::_exit(status) }
}

/// Returns when an order has come, and no signal is pending.
fn pass_news_on(socket: &UnixStream) -> io::Result<()> {
    let signals = Inbox::of_blocked(u64::MAX)?;
    let mut has_order = false;
    loop {
        let signals_sent = std::iter::from_fn(|| signals.take());
        // The origin makes its own for the children.
        let signals_sent = signals_sent.filter(|it| it.signal != libc::SIGCHLD || it.code <= 0);
        let stops = std::iter::from_fn(|| take_stop_or_continuation(None));
        let stops = stops.map(|(pid, event)| News::Child(pid, event));
        let sent = signals_sent.map(News::Signal).chain(stops).try_for_each(|it| send(socket, &it));
        // If the launcher has hung up, it may have left a last order.
        if has_order || sent.is_err() {
            return Ok(());
        }
        [has_order, _] = await_input([socket.as_fd(), signals.as_fd()])?;
    }
}

/// Each goes straight to its place, so there need be no room for a second set.
pub(super) fn take_files(socket: &mut UnixStream, numbers: &[i32]) -> io::Result<()> {
    let cwd = receive_file(socket)?;
    // SAFETY: it takes only a number.
    checked(unsafe { libc::fchdir(cwd.as_raw_fd()) })?;
    drop(cwd);
    if numbers.contains(&socket.as_raw_fd()) {
        let is_free = |number: &i32| numbers.binary_search(number).is_err();
        *socket = fcntl_dupfd_cloexec(&*socket, (0..).find(is_free).unwrap_or_default())?.into();
    }
    for &number in numbers {
        let file = receive_file(socket)?;
        if file.as_raw_fd() == number {
            let _ = file.into_raw_fd();
        } else {
            // SAFETY: that number is free: only the socket and those before it are open.
            checked(unsafe { libc::dup2(file.as_raw_fd(), number) })?;
        }
    }
    Ok(())
}

fn receive_file(socket: &UnixStream) -> io::Result<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); ONE_DESCRIPTOR];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::empty())?;
    let file = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut files) => files.next(),
        _ => None,
    });
    file.ok_or(io::Error::from_raw_os_error(libc::EMFILE))
}

pub(super) fn prepare(settings: &Settings, launcher: i32) -> io::Result<()> {
    // SAFETY: every pointer is to a live value of the layout that its call expects.
    unsafe {
        // An earlier attempt may have done this.
        if settings.leads_session && libc::getsid(0) != libc::getpid() {
            // It has stood in a group of its own, whose leader may not start a session.
            libc::setpgid(0, libc::getpgid(launcher));
            // Its own children may be in that group, which must then do.
            checked(libc::setsid()).or_else(|_| checked(libc::setpgid(0, 0)))?;
        }
        libc::umask(settings.umask);
        (1..=64).for_each(|it| set_ignored(it, settings.ignored_signals >> (it - 1) & 1 != 0));
        for (which, [left, interval]) in settings.timers.into_iter().enumerate() {
            let times = [interval, left].map(|time| [time.as_secs(), time.subsec_micros().into()]);
            checked(libc::syscall(libc::SYS_setitimer, which, times.as_ptr(), 0_usize))?;
        }
    }
    // The job may have begun on a machine that allowed more.
    for (resource, (&wanted, [_, most])) in
        settings.limits.iter().zip(crate::limits::of_process(0)).enumerate()
    {
        set_limit(resource, wanted)
            .or_else(|_| set_limit(resource, wanted.map(|it| it.min(most))))?;
    }
    // If the launcher dies, the reaper stops all programs before it kills any.
    set_death_signal(0)
}

/// Returns the errno, if it returns.
pub(super) fn become_program(settings: &Settings) -> i32 {
    let (args, env) = (pointers(&settings.args), pointers(&settings.env));
    replace_mask(settings.blocked_signals);
    // SAFETY: all are live C strings, and `args` and `env` end in null.
    unsafe { libc::execve(settings.path.as_ptr(), args.as_ptr(), env.as_ptr()) };
    let errno = io::Error::last_os_error().raw_os_error().expect("it is the kernel's");
    replace_mask(u64::MAX);
    // The child's timers are still the origin's to run.
    for which in 0..settings.timers.len() {
        // SAFETY: the pointer is to a live `itimerval`.
        unsafe { libc::syscall(libc::SYS_setitimer, which, [0_u64; 4].as_ptr(), 0_usize) };
    }
    errno
}

/// `SIGKILL` and `SIGSTOP` just fail.
fn set_ignored(signal: i32, is_ignored: bool) {
    // A handler of 0 is `SIG_DFL` and 1 is `SIG_IGN`.
    let action = [is_ignored.into(), 0, 0, 0_u64];
    // SAFETY: `action` has the layout of the kernel's `struct sigaction`.
    unsafe {
        libc::syscall(libc::SYS_rt_sigaction, signal, action.as_ptr(), 0_usize, SIGSET_BYTES)
    };
}

fn set_limit(resource: usize, limit: [u64; 2]) -> io::Result<()> {
    // SAFETY: `limit` has the layout of `struct rlimit`.
    checked(unsafe { libc::syscall(libc::SYS_setrlimit, resource, limit.as_ptr()) }).map(drop)
}

pub(super) fn set_death_signal(signal: i32) -> io::Result<()> {
    // SAFETY: it takes only numbers.
    checked(unsafe { libc::prctl(libc::PR_SET_PDEATHSIG, signal as libc::c_ulong) }).map(drop)
}

fn pointers(strings: &[CString]) -> Vec<*const c_char> {
    strings.iter().map(|string| string.as_ptr()).chain([ptr::null()]).collect()
}
