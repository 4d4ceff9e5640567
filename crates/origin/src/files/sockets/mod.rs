//! Sockets. Each is a real one of the launcher's, so the guest has that machine's identity.
//!
//! The two ends of a pair are within the job, and roll back with it. Any other socket leads outside,
//! where nothing rolls back: what was sent cannot be unsent, and what was received will not come
//! again. Two rules keep a rollback from hiding that.
//!
//! - Traffic is put in the undo log, and the job does not go back past it.
//! - A socket that the outside knows of outlives its epoch only if the job has not touched it since
//!   the checkpoint, and the launcher is the same. Nothing can stand in for one that does not.
//!
//! With `--reset-connections` the job goes back all the same, and finds such connections reset.
//! Look-ups of names are exempt from both rules, since asking again does no harm.

mod address;
mod calls;
mod late_error;
mod peers;
mod restore;
mod transfer;

use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

pub use late_error::LateError;
use parking_lot::Mutex;
pub use restore::{KeptSockets, SavedEndpoint};
use rustix::rand::{GetRandomFlags, getrandom};
use serde::{Deserialize, Serialize};
use tessellate_hostfs::{Inode, Location};
use tessellate_linux::calls::SocketOption;

use self::address::Address;
use super::description::Made;
use super::request::{Outcome, Request};
use super::{Description, Rollback};

/// What the job as a whole has done with the network, in this epoch.
#[derive(Default)]
pub struct Network {
    /// In any epoch that led to this one, too.
    pub was_used: AtomicBool,
    has_closed_one: AtomicBool,
    last_hang_up: Mutex<Option<Instant>>,
}

impl Network {
    /// Whether the job has read the end of a connection since then, or an error.
    pub fn has_lost_peer_since(&self, moment: Instant) -> bool {
        self.last_hang_up.lock().is_some_and(|it| it >= moment)
    }
}

/// Differs after anything that the job does to a socket, and between sockets and launchers.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Version(u64);

impl Version {
    fn next() -> Version {
        static NEXT: LazyLock<AtomicU64> = LazyLock::new(|| {
            let mut first = [0; 8];
            getrandom(&mut first, GetRandomFlags::empty()).expect("Linux has random numbers");
            u64::from_ne_bytes(first).into()
        });
        Version(NEXT.fetch_add(1, Relaxed))
    }
}

/// A socket that leads outside the job: all that is needed to make another like it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Endpoint {
    family: i32,
    kind: i32,
    protocol: i32,
    version: Version,
    options: Options,
    /// As the guest gave it to `bind`.
    bound: Option<Address>,
    /// What that made in the file system, and the directory from which it was named.
    name: Option<(Location, Inode, Location)>,
    stage: Stage,
    /// Someone outside may have sent it something, or may count on what it has sent.
    is_known_outside: bool,
    /// A child process has had it too, and may have connected it. No checkpoint is taken while a
    /// child lives, and the next one changes the version.
    is_shared: bool,
    /// The last thing that it did was to send.
    awaits_answer: bool,
    /// Its peer may have had some bytes, and not yet their end. Only a socket that lives on can tell.
    #[serde(skip)]
    is_sending: bool,
}

#[derive(Clone, Serialize, Deserialize)]
enum Stage {
    Idle,
    Listening {
        backlog: i32,
    },
    /// Or on its way to that.
    Connected(Address),
    /// By a rollback. It had this address of its own.
    Reset(Address),
}

impl Endpoint {
    fn new(family: i32, kind: i32, protocol: i32) -> Endpoint {
        Endpoint {
            family,
            kind,
            protocol,
            version: Version::next(),
            options: Options::default(),
            bound: None,
            name: None,
            stage: Stage::Idle,
            is_known_outside: false,
            is_shared: false,
            awaits_answer: false,
            is_sending: false,
        }
    }

    fn has_connections(&self) -> bool {
        matches!(self.kind, libc::SOCK_STREAM | libc::SOCK_SEQPACKET)
    }

    fn peer(&self) -> Option<&Address> {
        if let Stage::Connected(peer) = &self.stage { Some(peer) } else { None }
    }

    /// Whether traffic with `other`, or else with its peer, matters to anyone outside.
    fn is_heard(&self, other: Option<&Address>) -> bool {
        // A connection ignores the address that it is given.
        let other = other.filter(|_| !self.has_connections()).or(self.peer());
        let is_look_up =
            self.family == libc::AF_NETLINK || other.is_some_and(Address::is_name_service);
        self.is_known_outside || !(is_look_up || matches!(self.stage, Stage::Reset(_)))
    }

    fn describe(&self, other: Option<&Address>) -> String {
        let known = other.or(self.peer()).or(self.bound.as_ref());
        known.map_or("an unnamed socket".into(), Address::to_string)
    }
}

/// Those that the guest has set, oldest first. The kernel does not give all of them back as they were given.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Options(Vec<SocketOption>);

impl Options {
    fn note(&mut self, new: &SocketOption) {
        // A longer value at another level names a multicast group, of which there may be several.
        let is_setting = new.level == libc::SOL_SOCKET || new.value.len() <= size_of::<i32>();
        let replaces =
            |old: &SocketOption| is_setting && (old.level, old.name) == (new.level, new.name);
        self.0.retain(|old| old != new && !replaces(old));
        self.0.push(new.clone());
    }

    pub fn apply(&self, socket: impl std::os::fd::AsFd) -> std::io::Result<()> {
        self.0.iter().try_for_each(|SocketOption { level, name, value }| {
            match tessellate_sys::socket::set_option(socket.as_fd(), *level, *name, value) {
                // It leaves a group, whose joining this list may no longer hold.
                Err(error) if error.raw_os_error() == Some(libc::EADDRNOTAVAIL) => Ok(()),
                result => result,
            }
        })
    }
}

impl Description {
    fn endpoint(&self) -> Option<&Mutex<Endpoint>> {
        if let Some(Made::Endpoint(endpoint)) = &self.made { Some(endpoint) } else { None }
    }

    /// From now on it is not as any earlier checkpoint had it.
    fn change_endpoint(&self, change: impl FnOnce(&mut Endpoint)) {
        if let Some(mut endpoint) = self.endpoint().map(Mutex::lock) {
            endpoint.version = Version::next();
            change(&mut endpoint);
        }
    }

    /// A child process is about to have it too.
    pub fn will_share_socket(&self) {
        self.change_endpoint(|it| {
            (it.is_shared, it.is_known_outside, it.is_sending) = (true, true, true)
        });
    }

    fn is_reset(&self) -> bool {
        self.endpoint().is_some_and(|it| matches!(it.lock().stage, Stage::Reset(_)))
    }
}

impl Request<'_> {
    /// Notes that the job `deed` the socket's peer, or `other`. Whatever goes out must be noted
    /// first. What comes in need only be noted before the guest has it: if the launcher is lost in
    /// between, so is the socket.
    fn note_traffic(&self, file: &Description, deed: &str, other: Option<&Address>) -> Outcome<()> {
        let mut heard = None;
        file.change_endpoint(|endpoint| {
            heard = endpoint.is_heard(other).then(|| endpoint.describe(other));
            endpoint.is_known_outside |= heard.is_some();
        });
        let Some(Rollback { host, tracker }) = &self.files.rollback else { return Ok(()) };
        // Standard error may repeat, whatever it is.
        let is_stderr =
            || host.given.get(libc::STDERR_FILENO).is_ok_and(|it| it.inode == file.inode);
        let inherited =
            || (file.made.is_none() && !is_stderr()).then(|| "an inherited socket".into());
        let Some(party) = heard.or_else(inherited) else { return Ok(()) };
        let what = || format!("has {deed} {party}");
        tracker.used_network(what)?;
        if !self.files.network.was_used.swap(true, Relaxed) {
            let outcome = match host.settings.reset_connections {
                true => "resets its connections, and it may send the same things again",
                false => {
                    "halts the job, unless it has had no traffic since the last checkpoint. \
                          If the program can connect and send again, add --reset-connections"
                }
            };
            let warning =
                format!("the program {}, which cannot be undone. A failure {outcome}", what());
            self.job.events.warn(&warning);
        }
        Ok(())
    }

    /// Many programs talk to a server once, as they start. A checkpoint puts that behind them.
    pub fn will_close_socket(&self, file: &Description) {
        let is_known_outside = file.endpoint().is_some_and(|it| it.lock().is_known_outside);
        if is_known_outside && !self.files.network.has_closed_one.swap(true, Relaxed) {
            self.job.events.wants_checkpoint();
        }
    }
}
