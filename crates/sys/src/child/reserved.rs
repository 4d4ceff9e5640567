//! A process that has its pid before it has a program. This is the launcher's side of it.

use std::ffi::CString;
use std::io::{self, IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use rustix::io::retry_on_intr;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Sent, fork_helper, kill, placeholder, reap};

pub(super) const ONE_DESCRIPTOR: usize = rustix::cmsg_space!(ScmRights(1));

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
    /// Soft and hard, by resource number. One that this machine does not allow is lowered.
    pub limits: Vec<[u64; 2]>,
    /// The time left and the interval, by the numbers that `setitimer` takes.
    pub timers: [[Duration; 2]; 3],
    pub leads_session: bool,
}

#[derive(Serialize, Deserialize)]
pub enum News {
    /// Someone has sent this to its pid.
    Signal(Sent),
    /// The bell has been rung. From now on signals stay pending, for the program.
    Ready,
}

#[derive(Serialize, Deserialize)]
pub enum Failure {
    /// The errno of `execve` itself. It may be tried again.
    Refused(i32),
    /// We could not set the process up as it should be.
    Unfit(String),
}

/// Until it runs a program, the process is killed when this is dropped, or the *thread* that made
/// it ends.
pub struct Reserved {
    pid: i32,
    socket: Option<Arc<UnixStream>>,
}

/// Lets another thread end [`Reserved::listen`]: with [`News::Ready`], or for good if it is dropped.
pub struct Bell(Arc<UnixStream>);

impl Bell {
    /// Not again before the [`Reserved::exec`] that it leads to has returned.
    pub fn ring(&self) -> io::Result<()> {
        (&*self.0).write_all(&[0])
    }
}

impl Drop for Bell {
    fn drop(&mut self) {
        let _ = self.0.shutdown(Shutdown::Both);
    }
}

impl Reserved {
    pub fn new() -> io::Result<(Reserved, Bell)> {
        let parent = std::process::id() as i32;
        let (pid, socket) = fork_helper(|socket| placeholder::await_program(socket, parent))?;
        let socket = Arc::new(socket);
        Ok((Reserved { pid, socket: Some(socket.clone()) }, Bell(socket)))
    }

    pub fn pid(&self) -> i32 {
        self.pid
    }

    fn socket(&self) -> &UnixStream {
        self.socket.as_ref().expect("it has no program yet")
    }

    /// `None` if it has been killed, or its bell has gone.
    pub fn listen(&self) -> Option<News> {
        receive(self.socket()).ok()
    }

    /// For after [`News::Ready`]. After a success, the caller must [`reap`] the process.
    pub fn exec(&mut self, recipe: &Recipe<impl AsFd>) -> Result<(), Failure> {
        let sent = send_recipe(self.socket(), recipe);
        let _ = sent.as_ref().map_err(|_| self.socket().shutdown(Shutdown::Write));
        match (receive(self.socket()), sent) {
            // Otherwise it has been killed or has given up.
            (_, Err(error)) if !is_hang_up(&error) => Err(Failure::Unfit(error.to_string())),
            (Ok(failure), _) => Err(failure),
            (Err(_), _) => {
                self.socket = None;
                Ok(())
            }
        }
    }
}

impl Drop for Reserved {
    fn drop(&mut self) {
        if self.socket.is_some() && kill(self.pid, libc::SIGKILL).is_ok() {
            reap(self.pid);
        }
    }
}

fn is_hang_up(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset)
}

pub(super) fn send(mut socket: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    socket.write_all(&[&(bytes.len() as u32).to_ne_bytes(), &bytes[..]].concat())
}

pub(super) fn receive<T: DeserializeOwned>(mut socket: &UnixStream) -> io::Result<T> {
    let mut len = [0; 4];
    socket.read_exact(&mut len)?;
    let mut bytes = vec![0; u32::from_ne_bytes(len) as usize];
    socket.read_exact(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

fn send_recipe(socket: &UnixStream, recipe: &Recipe<impl AsFd>) -> io::Result<()> {
    let (numbers, files): (Vec<i32>, Vec<_>) =
        recipe.descriptors.iter().map(|(number, file)| (number, file)).unzip();
    send(socket, &(&recipe.settings, numbers))?;
    [&recipe.cwd].into_iter().chain(files).try_for_each(|file| send_file(socket, file.as_fd()))
}

fn send_file(socket: &UnixStream, file: BorrowedFd) -> io::Result<()> {
    let (files, mut space) = ([file], [MaybeUninit::uninit(); ONE_DESCRIPTOR]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    retry_on_intr(|| sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL))?;
    Ok(())
}
