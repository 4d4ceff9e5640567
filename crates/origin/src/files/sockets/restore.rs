//! What becomes of the sockets that lead outside, when the job goes back to a checkpoint.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::Write;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::FileType;
use rustix::io::ioctl_fionread;
use rustix::net::sockopt::{set_socket_linger, socket_peercred};
use serde::{Deserialize, Serialize};
use tessellate_rollback::Fence;
use tessellate_sys::socket as sys;

use super::calls::bind_from;
use super::{Address, Endpoint, Stage, Version};
use crate::files::{Description, Files};

/// Linux waits a minute for the peer's end of a closed connection, and another after that.
const LONGEST_LINGER_S: u32 = 130;

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedEndpoint {
    endpoint: Endpoint,
    /// As `getsockname` gave it.
    own: Address,
    /// Whether the name that `bind` made still led to it.
    has_name: bool,
}

impl Endpoint {
    fn has_name(&self) -> bool {
        self.name.as_ref().is_some_and(|(name, inode, _)| name.leads_to(*inode))
    }
}

impl SavedEndpoint {
    pub fn is_connection(&self) -> bool {
        self.endpoint.is_known_outside
    }

    pub fn of(file: &Description) -> Result<SavedEndpoint> {
        let endpoint = file.endpoint().expect("it leads outside").lock().clone();
        let own = Address::from(&file.socket_address(false)?);
        // A resolver asks again for a datagram that is lost. But one that is in the middle of an
        // answer from the kernel or from a connection would hang, or conclude that there is no such name.
        let is_being_answered = match (endpoint.family, &endpoint.stage) {
            (libc::AF_NETLINK, _) => !has_joined_groups(&own) && has(file, PollFlags::IN)?,
            (_, Stage::Connected(peer)) if endpoint.has_connections() && peer.is_name_service() => {
                (endpoint.awaits_answer || has(file, PollFlags::IN)?)
                    && !has(file, PollFlags::RDHUP)?
            }
            _ => false,
        };
        ensure!(!is_being_answered, "a name or an interface is being looked up");
        Ok(SavedEndpoint { has_name: endpoint.has_name(), endpoint, own })
    }

    /// For the socket that has its version.
    fn is_still(&self) -> bool {
        self.endpoint.has_name() == self.has_name
    }

    /// Another like it, as far as there can be one.
    fn make(&self, fence: &Fence) -> Result<Arc<Description>> {
        let mut new = Endpoint {
            version: Version::next(),
            is_shared: false,
            is_sending: false,
            ..self.endpoint.clone()
        };
        let is_lost =
            self.endpoint.is_shared || matches!(new.stage, Stage::Connected(_) | Stage::Reset(_));
        if new.has_connections() && is_lost && !matches!(new.stage, Stage::Listening { .. }) {
            (new.stage, new.is_known_outside) = (Stage::Reset(self.own.clone()), false);
            let real = reset_connection(new.family)?;
            return Ok(new.attach(real)?);
        }
        let real = sys::new(new.family, new.kind, new.protocol)?;
        new.options.apply(&real)?;
        let bound = self.bind(&real, &mut new, fence).or_else(|error| match self.await_port() {
            true => self.bind(&real, &mut new, fence),
            false => Err(error),
        });
        bound.with_context(|| format!("binding to {}", self.own))?;
        if let Stage::Listening { backlog } = new.stage {
            rustix::net::listen(&real, backlog)?;
        }
        Ok(new.attach(real)?)
    }

    /// The job's own closed connections may hold it for a minute or two. Returns whether they did.
    fn await_port(&self) -> bool {
        let lingers = || self.own.internet().is_some_and(|it| sys::is_lingering(it.port()));
        let mut seconds = 0;
        while seconds < LONGEST_LINGER_S && lingers() {
            std::thread::sleep(Duration::from_secs(1));
            seconds += 1;
        }
        seconds > 0
    }

    fn bind(&self, real: &OwnedFd, new: &mut Endpoint, fence: &Fence) -> Result<()> {
        match (&mut new.name, &new.bound) {
            (Some((name, inode, directory)), _) if self.has_name => {
                // The name is back already, but leads to no socket.
                if name.status()?.is_some_and(|it| FileType::from_raw_mode(it.st_mode).is_socket())
                {
                    std::fs::remove_file(fence.through(name))?;
                }
                bind_from(File::open(&**directory)?, 0o077, real, &self.own)?;
                *inode = Description::new(name.find()?.context("it has moved")?)?.inode;
            }
            // The kernel makes up a name, which nobody knows.
            (Some(_), _) => sys::bind(real.as_fd(), &Address::of_path(b""))?,
            (None, _) if self.own.netlink_port() == Some(0) => {}
            // The C library ignores answers to any port but the one that it has noted.
            (None, _) if new.family == libc::AF_NETLINK => sys::bind(real.as_fd(), &self.own)?,
            (None, Some(_)) if new.is_known_outside => sys::bind(real.as_fd(), &self.own)?,
            (None, None) if new.family == libc::AF_UNIX || self.own.is_any_port() => {}
            (None, None) if matches!(new.stage, Stage::Listening { .. }) => {
                sys::bind(real.as_fd(), &self.own)?;
            }
            // Nobody has been promised this port, so another will do if it is taken.
            (None, bound) => {
                let same = if bound.is_some() { self.own.clone() } else { self.own.on_any_host() };
                if sys::bind(real.as_fd(), &same).is_err() {
                    bound.as_ref().map(|bound| sys::bind(real.as_fd(), bound)).transpose()?;
                }
            }
        }
        Ok(())
    }
}

impl Description {
    /// Linux resets a Unix connection only if that is closed with bytes unread.
    fn peer_that_sees_no_reset(&self) -> Option<String> {
        let it = self.endpoint()?.lock();
        let is_half_sent = it.is_sending && it.is_known_outside && it.has_connections();
        let is_harmless = || {
            has(self, PollFlags::HUP).unwrap_or(false)
                || ioctl_fionread(self).is_ok_and(|it| it > 0)
        };
        (is_half_sent
            && it.family == libc::AF_UNIX
            && it.peer().is_some()
            && !is_harmless()
            && !self.leads_to_us())
        .then(|| it.describe(None))
    }

    fn leads_to_us(&self) -> bool {
        socket_peercred(self).is_ok_and(|it| it.pid == rustix::process::getpid())
    }

    /// For a datagram socket that was made again. Its peer may be another of the job's, so all must
    /// be there. If the peer has gone, the next send says so.
    pub fn connect_again(&self, saved: &SavedEndpoint) {
        if let Some(peer) = saved.endpoint.peer().filter(|_| !saved.endpoint.has_connections())
            && self.socket_address(true).is_err()
        {
            let _ = sys::connect(self.as_fd(), peer);
        }
    }
}

fn has(file: &Description, event: PollFlags) -> Result<bool> {
    let mut watched = [PollFd::new(file, event)];
    poll(&mut watched, Some(&Default::default()))?;
    Ok(watched[0].revents().contains(event))
}

/// It is then told of changes, which it need never read.
fn has_joined_groups(netlink: &Address) -> bool {
    netlink.get(8..12).is_some_and(|groups| groups != [0; 4])
}

/// A real one, so that waiting for it and writing to it do as they would after a failure.
fn reset_connection(family: i32) -> Result<OwnedFd> {
    if family == libc::AF_UNIX {
        let (mut own, _unread) = UnixStream::pair()?;
        own.write_all(b"?")?;
        return Ok(own.into());
    }
    // Closing a listener resets the connections that it has not accepted.
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let own = TcpStream::connect(listener.local_addr()?)?;
    poll(&mut [PollFd::new(&listener, PollFlags::IN)], None)?;
    Ok(own.into())
}

/// The last epoch's sockets, until the next has taken those that it can.
#[derive(Default)]
pub struct KeptSockets {
    all: Mutex<HashMap<Version, Arc<Description>>>,
    /// A peer that has seen a proper end instead of a reset. This launcher can go on no more.
    misled: Mutex<Option<String>>,
}

impl Files {
    pub fn keep_sockets(&self) {
        let Some(rollback) = &self.rollback else { return };
        let versioned =
            |file: &Arc<Description>| Some((file.endpoint()?.lock().version, file.clone()));
        for table in self.tables.read().values() {
            let sockets =
                Vec::from_iter(table.lock().iter().filter_map(|it| versioned(&it.1.file)));
            rollback.host.sockets.all.lock().extend(sockets);
        }
    }
}

impl KeptSockets {
    /// Closes those that are not as the checkpoint has them. It must come before any name goes back.
    pub fn keep_only<'a>(&self, saved: impl Iterator<Item = &'a SavedEndpoint>) {
        let wanted: HashSet<_> =
            saved.filter(|it| it.is_still()).map(|it| it.endpoint.version).collect();
        for (_, file) in self.all.lock().extract_if(|version, _| !wanted.contains(version)) {
            // Or its peer would take what it has had so far for the whole.
            let _ = set_socket_linger(&file, Some(Duration::ZERO));
            if let Some(peer) = file.peer_that_sees_no_reset() {
                *self.misled.lock() = Some(peer);
            }
        }
    }

    fn find(&self, saved: &SavedEndpoint) -> Option<Arc<Description>> {
        self.all.lock().get(&saved.endpoint.version).cloned()
    }

    /// Fails if a socket that the outside knows of is gone, unless that `is_allowed`. Then it
    /// returns a warning.
    pub fn check<'a>(
        &self,
        saved: impl Iterator<Item = &'a SavedEndpoint>,
        is_allowed: bool,
    ) -> Result<Option<String>> {
        if let Some(peer) = self.misled.lock().as_ref().filter(|_| is_allowed) {
            bail!(
                "the job's connection to {peer} is on a Unix socket, which cannot be reset, so its \
                 peer may take what it has had for the whole; once you have seen to that, go on \
                 with `resume --reset-connections`"
            );
        }
        let mut lost = saved.filter(|it| it.endpoint.is_known_outside && self.find(it).is_none());
        let Some(SavedEndpoint { endpoint, own, .. }) = lost.next() else { return Ok(None) };
        let first = match endpoint.peer() {
            Some(peer) => format!("connection to {peer}"),
            None => format!("socket at {own}"),
        };
        if !is_allowed {
            bail!(
                "the job's {first} is no longer as it was at the last checkpoint; if the program \
                 can connect and send again, say so with --reset-connections"
            );
        }
        Ok(Some(match lost.count() {
            0 => format!("the job's {first} is reset"),
            others => format!("the job's {first} is reset, and so are {others} more"),
        }))
    }

    pub fn restore(&self, saved: &SavedEndpoint, fence: &Fence) -> Result<Arc<Description>> {
        self.find(saved).map_or_else(|| saved.make(fence).context("making a socket again"), Ok)
    }

    /// The new epoch has them now, and must be able to close them.
    pub fn let_go(&self) {
        self.all.lock().clear();
    }
}
