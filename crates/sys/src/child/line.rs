//! The launcher's ways to a reserved process and to those that it has forked.
//!
//! A forked child's own children are really its process's. So `getppid` finds it, and a program that
//! it starts keeps them. Only a parent can wait for a process, so that is asked of it.

use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::ioctl_fionread;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::reserved::{News, receive, send, send_file};
use super::{Exit, kill, reap, set_group};
use crate::process::Stat;

/// A process that has not answered by then may have been stopped.
const PATIENCE: Duration = Duration::from_secs(1);
const LISTENER_PATIENCE: Duration = Duration::from_secs(3);
const STOP_POLL: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
pub(super) enum Order {
    /// A recipe follows.
    Start,
    /// Kill this child, if need be, and free its pid.
    Reap(i32),
    End {
        was_killed: bool,
        status: i32,
    },
    /// A socket follows, for the answer: a value or an errno.
    Ask(Question),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Question {
    /// The new process answers with its pid, and keeps the socket.
    Fork,
    JoinGroup(i32),
    ExitOf(i32),
}

pub(super) struct Line {
    pid: i32,
    pub socket: UnixStream,
    turn: Mutex<()>,
    /// Whoever adds to these cannot wait for a turn.
    to_reap: Mutex<Vec<i32>>,
    /// From before news is read until the listener comes back for more.
    has_news_in_hand: AtomicBool,
    is_known_to_be_stopped: AtomicBool,
}

impl Line {
    pub fn new(pid: i32, socket: UnixStream) -> Arc<Line> {
        let (turn, to_reap, has_news_in_hand, is_known_to_be_stopped) = Default::default();
        Arc::new(Line { pid, socket, turn, to_reap, has_news_in_hand, is_known_to_be_stopped })
    }

    /// `SIGSTOP` is the one signal that the process cannot tell of, so we look for its effect.
    pub fn listen(&self) -> io::Result<News> {
        self.has_news_in_hand.store(false, SeqCst);
        let has_news = || {
            let mut watched = [PollFd::new(&self.socket, PollFlags::IN)];
            poll(&mut watched, STOP_POLL.try_into().ok().as_ref()).is_ok_and(|count| count > 0)
        };
        while !has_news() {
            if !self.is_known_to_be_stopped.load(SeqCst)
                && Stat::of(self.pid).is_some_and(|it| it.is_stopped())
            {
                self.is_known_to_be_stopped.store(true, SeqCst);
                return Ok(News::Stopped);
            }
        }
        self.is_known_to_be_stopped.store(false, SeqCst);
        self.has_news_in_hand.store(true, SeqCst);
        receive(&self.socket)
    }

    /// Returns when the news so far has been acted on, unless the listener has gone.
    fn await_listener(&self) {
        let began = Instant::now();
        let is_behind = || {
            ioctl_fionread(&self.socket).is_ok_and(|it| it > 0)
                || self.has_news_in_hand.load(SeqCst)
        };
        while is_behind() && began.elapsed() < LISTENER_PATIENCE {
            std::thread::sleep(began.elapsed() / 4);
        }
    }

    /// Nothing else is sent until the result is dropped.
    fn order(&self, order: &Order) -> io::Result<MutexGuard<'_, ()>> {
        let turn = self.turn.lock();
        self.send_reaps()?;
        send(&self.socket, order).map(|()| turn)
    }

    fn send_reaps(&self) -> io::Result<()> {
        let pids = std::mem::take(&mut *self.to_reap.lock());
        pids.into_iter().try_for_each(|pid| send(&self.socket, &Order::Reap(pid)))
    }

    pub fn ask<T: DeserializeOwned>(&self, question: Question) -> io::Result<(T, UnixStream)> {
        let (ours, theirs) = UnixStream::pair()?;
        let turn = self.order(&Order::Ask(question))?;
        send_file(&self.socket, theirs.as_fd())?;
        drop((turn, theirs));
        ours.set_read_timeout(Some(PATIENCE))?;
        let answer: Result<T, i32> = loop {
            match receive(&ours) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    kill(self.pid, libc::SIGCONT)?
                }
                answer => break answer?,
            }
        };
        ours.set_read_timeout(None)?;
        Ok((answer.map_err(io::Error::from_raw_os_error)?, ours))
    }
}

/// When this is dropped, the process is killed and its pid is freed, unless it has lost its parent.
pub struct Process {
    pub(super) pid: i32,
    /// `None` if that is the launcher.
    pub(super) parent: Option<Weak<Line>>,
}

impl Process {
    /// For one of a reserved parent's that has ended. `None` if it is no longer that parent's to tell.
    pub(super) fn ask_for_exit(&self) -> Option<Exit> {
        loop {
            let parent = self.parent.as_ref()?.upgrade()?;
            match parent.ask(Question::ExitOf(self.pid)) {
                Err(error) if is_shortage(&error) => std::thread::sleep(PATIENCE / 10),
                // The parent has passed on any signal from it first, but to another thread.
                answer => {
                    return answer.ok().map(|(exit, _)| exit).inspect(|_| parent.await_listener());
                }
            }
        }
    }
}

fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}

impl Drop for Process {
    fn drop(&mut self) {
        match self.parent.as_ref().map(Weak::upgrade) {
            None if kill(self.pid, libc::SIGKILL).is_ok() => reap(self.pid),
            Some(Some(parent)) => {
                parent.to_reap.lock().push(self.pid);
                if let Some(_turn) = parent.turn.try_lock() {
                    let _ = parent.send_reaps();
                }
            }
            _ => {}
        }
    }
}

/// Lets other threads give orders. To drop it ends [`Reserved::listen`](super::Reserved::listen).
pub struct Bell {
    pub(super) line: Arc<Line>,
    pub(super) process: Arc<Process>,
}

impl Bell {
    /// It leads to [`News::Ready`](super::News::Ready). Keep the result until the `exec` has returned.
    pub fn ring(&self) -> io::Result<impl Sized> {
        // The program may have let the child go on, which the kernel never hears of.
        if self.line.is_known_to_be_stopped.load(SeqCst) {
            kill(self.line.pid, libc::SIGCONT)?;
        }
        self.line.order(&Order::Start)
    }

    pub fn join_group(&self, group: i32) -> io::Result<()> {
        match self.process.parent {
            None => set_group(self.process.pid, group),
            Some(_) => self.line.ask::<()>(Question::JoinGroup(group)).map(drop),
        }
    }

    pub fn is_child_of(&self, other: &Bell) -> bool {
        self.process.parent.as_ref().is_some_and(|it| it.as_ptr() == Arc::as_ptr(&other.line))
    }

    /// Has it end in this way, if its parent may yet be a program that waits for it. It is a zombie
    /// for as long as the result is kept.
    pub fn end(&self, was_killed: bool, status: i32) -> Option<Arc<Process>> {
        self.process.parent.as_ref()?;
        drop(self.line.order(&Order::End { was_killed, status }));
        Some(self.process.clone())
    }
}

impl Drop for Bell {
    fn drop(&mut self) {
        let _ = self.line.socket.shutdown(Shutdown::Both);
    }
}
