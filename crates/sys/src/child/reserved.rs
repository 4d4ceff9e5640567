//! A process that has its pid before it has a program. This is the launcher's side of it.

use std::ffi::CString;
use std::io::{self, IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use rustix::io::{Errno, retry_on_intr};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::Pid;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::line::{Bell, Line, Process, Question};
use super::{Event, Exit, Sent, await_event, await_input, fork_helper, placeholder};
use crate::process::Handle;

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
    /// Someone has sent it `SIGSTOP`.
    Stopped,
    /// Its child with this pid has stopped or gone on.
    Child(i32, Event),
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

/// Until it runs a program, the process is killed when its bell is dropped. One that has no parent
/// but the launcher is killed when the *thread* that made it ends, too.
pub struct Reserved {
    line: Arc<Line>,
    process: Arc<Process>,
}

/// A reserved process that has got its program.
pub struct Started {
    process: Arc<Process>,
    /// Only if the launcher cannot wait for it.
    end: Option<Handle>,
}

impl Reserved {
    pub fn new(parent: Option<&Bell>) -> io::Result<(Reserved, Bell)> {
        let launcher = std::process::id() as i32;
        let (pid, socket) = match parent {
            None => fork_helper(|socket| placeholder::await_program(socket, launcher))?,
            Some(parent) => parent.line.ask(Question::Fork)?,
        };
        let process = Arc::new(Process { pid, parent: parent.map(|it| Arc::downgrade(&it.line)) });
        let line = Line::new(pid, socket);
        Ok((Reserved { line: line.clone(), process: process.clone() }, Bell { line, process }))
    }

    pub fn pid(&self) -> i32 {
        self.process.pid
    }

    /// `None` if it has been killed, or its bell has gone.
    pub fn listen(&self) -> Option<News> {
        self.line.listen().ok()
    }

    /// For after [`News::Ready`].
    pub fn exec(&self, recipe: &Recipe<impl AsFd>) -> Result<Started, Failure> {
        let (socket, mut end) = (&self.line.socket, None);
        let sent = self.open_end().map(|it| end = it).and_then(|()| send_recipe(socket, recipe));
        let _ = sent.as_ref().map_err(|_| socket.shutdown(Shutdown::Write));
        match (receive(socket), sent) {
            // Otherwise it has been killed or has given up.
            (_, Err(error)) if !is_hang_up(&error) => Err(Failure::Unfit(error.to_string())),
            (Ok(failure), _) => Err(failure),
            (Err(_), _) => Ok(Started { process: self.process.clone(), end }),
        }
    }

    fn open_end(&self) -> io::Result<Option<Handle>> {
        let pid = Pid::from_raw(self.pid()).filter(|_| self.process.parent.is_some());
        match pid.map(Handle::open).transpose() {
            Err(Errno::SRCH) => Ok(None),
            end => Ok(end?),
        }
    }
}

impl Started {
    pub fn into_zombie(self) -> Arc<Process> {
        self.process
    }

    /// It is left a zombie. If it has a reserved parent, its stops come as that one's [`News`].
    pub fn await_event(&self) -> io::Result<Event> {
        if self.process.parent.is_none() {
            return await_event(self.process.pid);
        }
        while let Some(Err(error)) = self.end.as_ref().map(|end| await_input([end.as_fd()])) {
            if error.kind() != io::ErrorKind::Interrupted {
                return Err(error);
            }
        }
        // An orphan's status is for nobody.
        let unknown = Exit { was_killed: true, status: libc::SIGKILL, ..Exit::default() };
        Ok(Event::Exit(self.process.ask_for_exit().unwrap_or(unknown)))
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

pub(super) fn send_recipe(socket: &UnixStream, recipe: &Recipe<impl AsFd>) -> io::Result<()> {
    let (numbers, files): (Vec<i32>, Vec<_>) =
        recipe.descriptors.iter().map(|(number, file)| (number, file)).unzip();
    send(socket, &(&recipe.settings, numbers))?;
    [&recipe.cwd].into_iter().chain(files).try_for_each(|file| send_file(socket, file.as_fd()))
}

pub(super) fn send_file(socket: &UnixStream, file: BorrowedFd) -> io::Result<()> {
    let (files, mut space) = ([file], [MaybeUninit::uninit(); ONE_DESCRIPTOR]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    retry_on_intr(|| sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL))?;
    Ok(())
}
