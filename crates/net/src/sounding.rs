//! Tests the way from this machine to others, by what its kernel has had to send again.
//!
//! A kernel acknowledges bytes however busy its daemon is, so a slow peer never passes for a bad link.

use std::net::TcpStream;
use std::os::fd::AsFd;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_sys::socket::losses;

use crate::secure::connect;
use crate::{Credentials, Error, Purpose, Session};

/// A link has this many tries, each with a connection of its own, and so much patience for each step.
const TRIES: [Duration; 4] = [ms(300), ms(400), ms(600), ms(1200)];
const ROUNDS: usize = 4;
/// More than a jumbo frame, so that a wrong MTU shows.
const BALLAST: [u8; 10_000] = [0; _];
/// The next link is begun when one is done, or after this long.
const PACE: Duration = ms(20);
const MOST_AT_ONCE: usize = 32;
/// Links that have not been begun by then stay unknown, so a sounding takes no longer among more nodes.
const TIME_TO_BEGIN: Duration = ms(1500);
const TIME_IN_ALL: Duration = ms(4200);
const TIME_TO_REPORT: Duration = ms(800);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Link {
    Clear,
    /// Some packets pass, but every try lost some.
    Lossy,
    /// No try got a large packet through.
    Broken,
    Unknown,
}

#[derive(Serialize, Deserialize)]
enum Request {
    /// Answered with `()`.
    Ballast(ByteBuf),
    /// Answered with the [`Link`] to each.
    Sound { peers: Vec<String>, slack: u32 },
}

/// What a sounding needs. All its times are multiplied by `slack`.
#[derive(Clone)]
pub struct Sounder {
    pub credentials: Credentials,
    pub slack: u32,
}

/// A machine that is to test its way to `peers`, in that order. `None` is this one.
pub type Errand = (Option<String>, Vec<String>);

impl Sounder {
    /// All go at once. A machine that does not report in time has found out nothing.
    pub fn survey(&self, errands: Vec<Errand>) -> Vec<Vec<Link>> {
        let mut links = Vec::from_iter(errands.iter().map(|it| vec![Link::Unknown; it.1.len()]));
        let patience = (TIME_IN_ALL + TIME_TO_REPORT) * self.slack;
        let (deadline, (report, reports)) = (Instant::now() + patience, mpsc::channel());
        for (place, (from, peers)) in errands.into_iter().enumerate() {
            let (sounder, report) = (self.clone(), report.clone());
            let find = move || match from {
                None => Ok(sounder.sound(&peers)),
                Some(from) => sounder.ask(&from, peers, patience),
            };
            let _ = thread::Builder::new().spawn(move || report.send((place, find())));
        }
        drop(report);
        while let Ok((place, found)) = reports.recv_timeout(time_until(deadline)) {
            links[place].iter_mut().zip(found.unwrap_or_default()).for_each(|(it, new)| *it = new);
        }
        links
    }

    fn ask(&self, from: &str, peers: Vec<String>, patience: Duration) -> Result<Vec<Link>, Error> {
        let (mut session, ()) =
            Session::dial(from, &self.credentials, Purpose::Sounding, patience)?;
        session.send(&Request::Sound { peers, slack: self.slack })?;
        session.receive()
    }

    fn sound(&self, peers: &[String]) -> Vec<Link> {
        let (began, (report, reports)) = (Instant::now(), mpsc::channel());
        let [last_begin, end] = [TIME_TO_BEGIN, TIME_IN_ALL].map(|it| began + it * self.slack);
        let (mut links, mut begun, mut under_way) = (vec![Link::Unknown; peers.len()], 0, 0);
        loop {
            let has_more = begun < peers.len() && Instant::now() < last_begin;
            if has_more && under_way < MOST_AT_ONCE {
                let (sounder, report, peer) = (self.clone(), report.clone(), peers[begun].clone());
                let test = move || report.send((begun, sounder.test(&peer)));
                under_way += usize::from(thread::Builder::new().spawn(test).is_ok());
                begun += 1;
            } else if under_way == 0 || Instant::now() >= end {
                return links;
            }
            let wait = if has_more { PACE } else { time_until(end) };
            if let Ok((place, link)) = reports.recv_timeout(wait) {
                (links[place], under_way) = (link, under_way - 1);
            }
        }
    }

    fn test(&self, peer: &str) -> Link {
        let mut tries = Vec::new();
        for patience in TRIES {
            match self.try_once(peer, patience * self.slack) {
                Link::Clear => return Link::Clear,
                outcome => tries.push(outcome),
            }
        }
        match tries.iter().filter(|&&it| it != Link::Unknown).count() {
            _ if tries.iter().all(|&it| it == Link::Broken) => Link::Broken,
            0 | 1 => Link::Unknown,
            _ => Link::Lossy,
        }
    }

    fn try_once(&self, peer: &str, patience: Duration) -> Link {
        let socket = match connect(peer, patience) {
            Ok(socket) => socket,
            Err(Error::Io(error)) if !is_of_the_way(&error) => return Link::Unknown,
            Err(_) => return Link::Broken,
        };
        let mut has_passed = false;
        let outcome = self.exchange(&socket, patience, &mut has_passed);
        match (outcome, losses(socket.as_fd())) {
            (Ok(()), (0, _)) => Link::Clear,
            (Err(_), (0, _)) => Link::Unknown,
            (Err(_), (_, 1..)) if !has_passed => Link::Broken,
            _ => Link::Lossy,
        }
    }

    /// It ends at the first loss.
    fn exchange(
        &self,
        socket: &TcpStream,
        patience: Duration,
        has_passed: &mut bool,
    ) -> Result<(), Error> {
        let (mut session, ()) = Session::dial_once(
            socket.try_clone()?,
            &self.credentials,
            Purpose::Sounding,
            patience,
        )?;
        session.set_patience(patience)?;
        for _ in (0..ROUNDS).take_while(|_| losses(socket.as_fd()).0 == 0) {
            session.send(&Request::Ballast(ByteBuf::from(BALLAST)))?;
            session.receive::<()>()?;
            *has_passed = true;
        }
        Ok(())
    }
}

/// The daemon's side. It returns when the caller hangs up.
pub fn answer(mut session: Session, credentials: &Credentials) -> Result<(), Error> {
    session.set_patience(TIME_IN_ALL)?;
    session.send(&())?;
    loop {
        match session.receive()? {
            Request::Ballast(_) => session.send(&())?,
            Request::Sound { peers, slack } => {
                session.send(&Sounder { credentials: credentials.clone(), slack }.sound(&peers))?;
            }
        }
    }
}

/// As opposed to a shortage here, as of descriptors.
fn is_of_the_way(error: &std::io::Error) -> bool {
    use std::io::ErrorKind::{HostUnreachable, NetworkUnreachable, PermissionDenied};
    matches!(error.kind(), HostUnreachable | NetworkUnreachable | PermissionDenied)
}

fn time_until(deadline: Instant) -> Duration {
    deadline.saturating_duration_since(Instant::now())
}

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}
