//! A connection from a launcher to a daemon that outlasts epochs, and is silent while all is well.
//!
//! ```text
//! daemon:    a number that tells it from any other that has had its address
//! launcher:  its Terms, and how many of this daemon's signals it has heard of
//! daemon:    each signal that it gets
//! launcher:  new Terms, or that the job no longer needs a node that has been warned
//! ```
//!
//! The kernel closes it in good order when the launcher ends, however that happens. If it breaks in
//! any other way, the launcher's machine may be lost, and the daemon starts a *deputy* to find out.
//! Meanwhile it asks other daemons, on such connections, whether theirs are whole.
//!
//! A launcher that is itself a deputy may be killed along with its daemon, and then by no wish of the
//! job's user. So it must also say farewell, and the daemons keep such [`charges`] on disk.

mod charges;
mod far;

use std::io;
use std::os::fd::OwnedFd;

pub(crate) use far::serve;
pub use far::{
    Attendance, attendance, call_deputy, end_when_released, report_signals, take_up_charges,
    use_key,
};
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use rustix::io::retry_on_intr;
use serde::{Deserialize, Serialize};
use tessellate_net::{Credentials, Error, Purpose, Session};

use crate::tenancy::SILENCE_LIMIT;

/// The signal by which a daemon learns that its machine is about to go.
pub const WARNING: i32 = rustix::process::Signal::TERM.as_raw();

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// The same in each of one launcher's calls.
    pub launcher: u64,
    /// The argument of `tessellate deputy`, if the job is to outlive the launcher's machine.
    pub succession: Option<String>,
    /// The addresses of a few of the job's other daemons.
    pub peers: Vec<String>,
    pub owes_farewell: bool,
}

#[derive(Serialize, Deserialize)]
enum Opening {
    Launcher(Terms, usize),
    /// Another daemon asks whether this one has a lifeline to that launcher.
    Inquiry(u64),
    /// A launcher asks what `tessellate deputy` prints, given this argument.
    Trial(String),
}

#[derive(Serialize, Deserialize)]
enum Word {
    Release,
    Terms(Terms),
}

/// `None` if that daemon's deputy did not come to an answer.
pub fn try_deputy(
    address: &str,
    credentials: &Credentials,
    succession: String,
) -> Result<Option<String>, Error> {
    let (mut session, _): (_, u64) =
        Session::dial(address, credentials, Purpose::Lifeline, SILENCE_LIMIT)?;
    session.keep_alive(SILENCE_LIMIT)?;
    session.send(&Opening::Trial(succession))?;
    session.receive()
}

/// The launcher's end.
pub struct Lifeline {
    session: Session,
    pub daemon: u64,
}

/// Wakes the thread that waits on a lifeline.
pub struct Bell(OwnedFd);

impl Lifeline {
    /// `heard` says how many signals of a given daemon's need not be told again.
    pub fn dial(
        address: &str,
        credentials: &Credentials,
        terms: &Terms,
        heard: impl FnOnce(u64) -> usize,
    ) -> Result<Lifeline, Error> {
        let (mut session, daemon) =
            Session::dial(address, credentials, Purpose::Lifeline, SILENCE_LIMIT)?;
        session.keep_alive(SILENCE_LIMIT)?;
        session.send(&Opening::Launcher(terms.clone(), heard(daemon)))?;
        Ok(Lifeline { session, daemon })
    }

    /// `None` if the bell rings first.
    pub fn next_signal(&mut self, bell: &Bell) -> Result<Option<i32>, Error> {
        bell.has_news(&self.session)?.then(|| self.session.receive()).transpose()
    }

    pub fn release(&mut self) -> Result<(), Error> {
        self.session.send(&Word::Release)
    }

    pub fn change_terms(&mut self, terms: Terms) -> Result<(), Error> {
        self.session.send(&Word::Terms(terms))
    }
}

impl Bell {
    pub fn new() -> io::Result<Bell> {
        Ok(Bell(eventfd(0, EventfdFlags::CLOEXEC)?))
    }

    pub fn ring(&self) {
        rustix::io::write(&self.0, &1_u64.to_ne_bytes()).expect("the counter has room");
    }

    /// Waits until the session has some, or the bell rings.
    fn has_news(&self, session: &Session) -> io::Result<bool> {
        let mut either = [PollFd::new(session, PollFlags::IN), PollFd::new(&self.0, PollFlags::IN)];
        retry_on_intr(|| poll(&mut either, None))?;
        if !either[1].revents().is_empty() {
            rustix::io::read(&self.0, &mut [0; 8])?;
        }
        Ok(!either[0].revents().is_empty())
    }
}
