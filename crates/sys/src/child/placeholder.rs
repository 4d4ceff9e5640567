//! The life of a reserved process. It passes on the signals that come to its pid, until it is given
//! a program.

use std::ffi::{CString, c_char};
use std::fs::File;
use std::io::{self, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, IntoRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::ptr;

use rustix::io::fcntl_dupfd_cloexec;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};

use super::reserved::{Failure, News, ONE_DESCRIPTOR, Settings, receive, send};
use super::{Sent, await_input, close_all_but, limits};
use crate::checked;
use crate::signals::replace_mask;

const SIGSET_BYTES: usize = 8;

pub fn await_program(mut socket: UnixStream, parent: i32) -> io::Result<()> {
    loop {
        set_death_signal(libc::SIGKILL)?;
        if std::os::unix::process::parent_id() as i32 != parent {
            return Ok(());
        }
        pass_signals_on(&socket)?;
        send(&socket, &News::Ready)?;
        let (settings, numbers): (Settings, Vec<i32>) = receive(&socket)?;
        let prepared = take_files(&mut socket, &numbers).and_then(|()| prepare(&settings));
        if let Err(error) = prepared {
            return send(&socket, &Failure::Unfit(error.to_string()));
        }
        let errno = become_program(&settings);
        close_all_but(&[socket.as_fd()])?;
        let [_, most] = limits(0)[libc::RLIMIT_NOFILE as usize];
        set_limit(libc::RLIMIT_NOFILE as usize, [most; 2])?;
        send(&socket, &Failure::Refused(errno))?;
    }
}

/// Returns when the bell has rung, and no signal is pending.
fn pass_signals_on(mut socket: &UnixStream) -> io::Result<()> {
    // SAFETY: the pointer is to a signal set of the size that we name, and the descriptor is new.
    let mut signals = unsafe {
        let made =
            libc::syscall(libc::SYS_signalfd4, -1, &u64::MAX, SIGSET_BYTES, libc::SFD_NONBLOCK);
        File::from_raw_fd(checked(made)? as i32)
    };
    loop {
        let [has_rung, _] = await_input([socket.as_fd(), signals.as_fd()])?;
        let mut record = [0; size_of::<libc::signalfd_siginfo>()];
        while signals.read_exact(&mut record).is_ok() {
            // SAFETY: it is a plain C struct of that size, for which any bytes are valid.
            let info: libc::signalfd_siginfo = unsafe { std::mem::transmute(record) };
            let (signal, code, sender) =
                (info.ssi_signo as i32, info.ssi_code, info.ssi_pid as i32);
            let sent = Sent { signal, code, sender, uid: info.ssi_uid, value: info.ssi_ptr };
            send(socket, &News::Signal(sent))?;
        }
        if has_rung {
            return socket.read_exact(&mut [0]);
        }
    }
}

/// Each goes straight to its place, so there need be no room for a second set.
fn take_files(socket: &mut UnixStream, numbers: &[i32]) -> io::Result<()> {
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

fn prepare(settings: &Settings) -> io::Result<()> {
    // SAFETY: every pointer is to a live value of the layout that its call expects.
    unsafe {
        // An earlier attempt may have done this.
        if settings.leads_session && libc::getsid(0) != libc::getpid() {
            // It has stood in a group of its own, whose leader may not start a session.
            libc::setpgid(0, libc::getpgid(libc::getppid()));
            // Its own children may be in that group, which must then do.
            checked(libc::setsid()).or_else(|_| checked(libc::setpgid(0, 0)))?;
        }
        libc::umask(settings.umask);
        for bit in 0..64 {
            // A handler of 0 is `SIG_DFL` and 1 is `SIG_IGN`. `SIGKILL` and `SIGSTOP` just fail.
            let action = [settings.ignored_signals >> bit & 1, 0, 0, 0];
            libc::syscall(libc::SYS_rt_sigaction, bit + 1, action.as_ptr(), 0_usize, SIGSET_BYTES);
        }
        for (which, [left, interval]) in settings.timers.into_iter().enumerate() {
            let times = [interval, left].map(|time| [time.as_secs(), time.subsec_micros().into()]);
            checked(libc::syscall(libc::SYS_setitimer, which, times.as_ptr(), 0_usize))?;
        }
    }
    // The job may have begun on a machine that allowed more.
    for (resource, (&wanted, [_, most])) in settings.limits.iter().zip(limits(0)).enumerate() {
        set_limit(resource, wanted)
            .or_else(|_| set_limit(resource, wanted.map(|it| it.min(most))))?;
    }
    // The program may outlive the job. If the launcher dies before that, the reaper sees to it.
    set_death_signal(0)
}

/// Returns the errno, if it returns.
fn become_program(settings: &Settings) -> i32 {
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

fn set_limit(resource: usize, limit: [u64; 2]) -> io::Result<()> {
    // SAFETY: `limit` has the layout of `struct rlimit`.
    checked(unsafe { libc::syscall(libc::SYS_setrlimit, resource, limit.as_ptr()) }).map(drop)
}

fn set_death_signal(signal: i32) -> io::Result<()> {
    // SAFETY: it takes only numbers.
    checked(unsafe { libc::prctl(libc::PR_SET_PDEATHSIG, signal as libc::c_ulong) }).map(drop)
}

fn pointers(strings: &[CString]) -> Vec<*const c_char> {
    strings.iter().map(|string| string.as_ptr()).chain([ptr::null()]).collect()
}
