//! A process that has its pid before it has a program. It waits at a socket for the rest.

use std::convert::Infallible;
use std::ffi::{CString, c_char};
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::ptr;
use std::time::Duration;

use rustix::io::{fcntl_dupfd_cloexec, retry_on_intr};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use serde::{Deserialize, Serialize};

use super::{kill, reap};
use crate::checked;

const SIGSET_BYTES: usize = 8;
const ONE_DESCRIPTOR: usize = rustix::cmsg_space!(ScmRights(1));

pub struct Recipe<File> {
    pub settings: Settings,
    /// The child's number for each, and what it refers to. It gets no others.
    pub descriptors: Vec<(i32, File)>,
    pub cwd: File,
}

#[derive(Serialize, Deserialize)]
pub struct Settings {
    pub path: CString,
    pub args: Vec<CString>,
    pub env: Vec<CString>,
    pub umask: u32,
    /// Signal 1 is the lowest bit.
    pub blocked_signals: u64,
    pub ignored_signals: u64,
    /// Soft and hard, by resource number.
    pub limits: Vec<[u64; 2]>,
    /// The time left and the interval, by the numbers that `setitimer` takes.
    pub timers: [[Duration; 2]; 3],
    pub leads_group: bool,
    pub leads_session: bool,
}

/// The process is killed when the *thread* that made it ends.
pub struct Reserved {
    pid: i32,
    /// Until it runs a program. Before that, dropping this kills and reaps it.
    socket: Option<UnixStream>,
}

impl Reserved {
    pub fn new() -> io::Result<Reserved> {
        let (mut ours, theirs) = UnixStream::pair()?;
        let parent = std::process::id() as i32;
        // Until the child has reset them, our handlers would run in it.
        let mask = set_signal_mask(u64::MAX);
        // SAFETY: the child takes no lock but the C allocator's, which `fork` leaves usable.
        let forked = checked(unsafe { libc::fork() });
        if let Ok(0) = forked {
            let _ = await_program(theirs, parent);
            // SAFETY: `_exit` runs none of the parent's clean-up.
            unsafe { libc::_exit(127) }
        }
        set_signal_mask(mask);
        drop(theirs);
        let pid = forked?;
        // Until it speaks, it keeps all of our descriptors open.
        let ready = read_word(&mut ours);
        let reserved = Reserved { pid, socket: Some(ours) };
        ready.and(Ok(reserved))
    }

    pub fn pid(&self) -> i32 {
        self.pid
    }

    /// After a failure it may be tried again. After a success, the caller must [`reap`] the process.
    pub fn exec(&mut self, recipe: &Recipe<impl AsFd>) -> io::Result<()> {
        let socket = self.socket.as_mut().expect("it has no program yet");
        if send_recipe(socket, recipe).is_err() {
            // It has been killed, or has half a recipe. Either way it is seen to die by a signal.
            kill(self.pid, libc::SIGKILL)?;
        } else if let Ok(errno) = read_word(socket) {
            return Err(io::Error::from_raw_os_error(errno as i32));
        }
        self.socket = None;
        Ok(())
    }
}

impl Drop for Reserved {
    fn drop(&mut self) {
        if self.socket.is_some() && kill(self.pid, libc::SIGKILL).is_ok() {
            reap(self.pid);
        }
    }
}

fn send_recipe(socket: &mut UnixStream, recipe: &Recipe<impl AsFd>) -> io::Result<()> {
    let (numbers, files): (Vec<i32>, Vec<_>) =
        recipe.descriptors.iter().map(|(number, file)| (number, file)).unzip();
    let bytes = postcard::to_stdvec(&(&recipe.settings, numbers)).map_err(io::Error::other)?;
    socket.write_all(&(bytes.len() as u32).to_ne_bytes())?;
    socket.write_all(&bytes)?;
    [&recipe.cwd].into_iter().chain(files).try_for_each(|file| send_file(socket, file.as_fd()))
}

/// The forked child's whole life. It answers each recipe that fails with an errno.
fn await_program(mut socket: UnixStream, parent: i32) -> io::Result<()> {
    // SAFETY: the calls take only numbers.
    unsafe {
        checked(libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL))?;
        if libc::getppid() != parent {
            return Ok(());
        }
    }
    let mut errno = 0;
    loop {
        close_all_but(socket.as_fd())?;
        socket.write_all(&i32::to_ne_bytes(errno))?;
        let mut bytes = vec![0; read_word(&mut socket)? as usize];
        socket.read_exact(&mut bytes)?;
        let (settings, numbers): (Settings, Vec<i32>) =
            postcard::from_bytes(&bytes).map_err(io::Error::other)?;

        // Everything that it needs is moved above the numbers that it will overwrite.
        let floor = numbers.iter().max().map_or(0, |number| number + 1);
        socket = fcntl_dupfd_cloexec(&socket, floor)?.into();
        let receive = |_| Ok(fcntl_dupfd_cloexec(receive_file(&socket)?, floor)?);
        // All are taken from the socket, even if one fails.
        let files = Vec::from_iter((0..=numbers.len()).map(receive));
        let Err(error) = io::Result::<Vec<_>>::from_iter(files).and_then(|files| {
            become_program(&settings, &files[0], numbers.into_iter().zip(&files[1..]))
        });
        set_signal_mask(u64::MAX);
        errno = error.raw_os_error().unwrap_or(libc::EIO);
    }
}

/// Only for the forked child, where no other descriptor has an owner that will use it again.
fn close_all_but(kept: BorrowedFd) -> io::Result<()> {
    let kept = kept.as_raw_fd() as u32;
    let below = kept.checked_sub(1).map(|last| (0, last));
    for (first, last) in below.into_iter().chain([(kept + 1, u32::MAX)]) {
        // SAFETY: see above.
        checked(unsafe { libc::syscall(libc::SYS_close_range, first, last, 0) })?;
    }
    Ok(())
}

fn become_program<'a>(
    settings: &Settings,
    cwd: &OwnedFd,
    descriptors: impl Iterator<Item = (i32, &'a OwnedFd)>,
) -> io::Result<Infallible> {
    let (args, env) = (pointers(&settings.args), pointers(&settings.env));
    // SAFETY: every pointer is to a live value of the layout that its call expects, and `args` and
    // `env` end in null. The descriptors' new numbers are free.
    unsafe {
        // An earlier attempt may have done this.
        let has_session = libc::getsid(0) == libc::getpid();
        if settings.leads_session && !has_session {
            checked(libc::setsid())?;
        } else if settings.leads_group && !has_session {
            checked(libc::setpgid(0, 0))?;
        }
        checked(libc::fchdir(cwd.as_raw_fd()))?;
        libc::umask(settings.umask);
        for (number, source) in descriptors {
            checked(libc::dup2(source.as_raw_fd(), number))?;
        }
        for (resource, limit) in settings.limits.iter().enumerate() {
            checked(libc::syscall(libc::SYS_setrlimit, resource, limit.as_ptr()))?;
        }
        for bit in 0..64 {
            // A handler of 0 is `SIG_DFL` and 1 is `SIG_IGN`. `SIGKILL` and `SIGSTOP` just fail.
            let action = [settings.ignored_signals >> bit & 1, 0, 0, 0];
            libc::syscall(libc::SYS_rt_sigaction, bit + 1, action.as_ptr(), 0_usize, SIGSET_BYTES);
        }
        for (which, [left, interval]) in settings.timers.into_iter().enumerate() {
            let times = [interval, left].map(|time| [time.as_secs(), time.subsec_micros().into()]);
            checked(libc::syscall(libc::SYS_setitimer, which, times.as_ptr(), 0_usize))?;
        }
        set_signal_mask(settings.blocked_signals);
        libc::execve(settings.path.as_ptr(), args.as_ptr(), env.as_ptr());
    }
    Err(io::Error::last_os_error())
}

fn read_word(socket: &mut UnixStream) -> io::Result<u32> {
    let mut word = [0; 4];
    socket.read_exact(&mut word).map(|()| u32::from_ne_bytes(word))
}

fn send_file(socket: &UnixStream, file: BorrowedFd) -> io::Result<()> {
    let (files, mut space) = ([file], [MaybeUninit::uninit(); ONE_DESCRIPTOR]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    retry_on_intr(|| sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL))?;
    Ok(())
}

fn receive_file(socket: &UnixStream) -> io::Result<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); ONE_DESCRIPTOR];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)?;
    let file = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut files) => files.next(),
        _ => None,
    });
    file.ok_or(io::Error::from_raw_os_error(libc::EMFILE))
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

fn pointers(strings: &[CString]) -> Vec<*const c_char> {
    strings.iter().map(|string| string.as_ptr()).chain([ptr::null()]).collect()
}
