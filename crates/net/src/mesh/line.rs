//! A short cut to the launcher, for a worker that runs on its machine as the same user.
//!
//! A request through the mesh wakes four threads in turn, and is encrypted and copied on the way.
//! On a [`Line`] the asking thread writes it in shared memory, and the line's own thread in the
//! launcher writes the answer there. Each wakes the other through a socket, but only if it sleeps.
//! The kernel takes that as a hint to run them on one core, which helps when none is idle.
//!
//! A message on a line never overtakes one that was sent earlier on the urgent lane.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering::Acquire;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::io::{Errno, ioctl_fionbio, retry_on_intr};
use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, Shutdown, SocketAddrUnix, SocketFlags, SocketType,
    accept_with, bind, connect, listen, recv, send, shutdown, socket_with,
};
use rustix::process::{Resource, getrlimit};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessellate_sys::thread::try_start;
use tessellate_sys::{Slate, ours};
use tessellate_types::NodeId;

use super::clock::Stamp;
use super::{Lane, Mesh, Route};
use crate::{Error, Hatch, MAX_MESSAGE_BYTES, decode};

/// Where the sender stood when it wrote a message.
#[derive(Serialize, Deserialize)]
struct Postmark {
    stamp: Stamp,
    /// In its stream on the urgent lane.
    sent: u64,
}

/// The two ends send in turn, the worker's first.
pub struct Line {
    mesh: Mesh,
    route: Route,
    slate: Slate,
    bell: Hatch,
    knock: Knock,
}

/// The other process has ended, or the mesh is closed.
#[derive(Debug)]
pub struct HungUp;

/// A message does not fit a line. The mesh takes any size.
#[derive(Debug)]
pub struct TooLarge;

/// Ends a [`Line::sleep`], or else the next one.
#[derive(Clone)]
pub struct Knock(Arc<OwnedFd>);

impl Knock {
    pub fn knock(&self) {
        rustix::io::write(&self.0, &1_u64.to_ne_bytes()).expect("it cannot be counted up so far");
    }
}

/// The launcher takes new lines until this is dropped.
pub struct Switchboard(Weak<OwnedFd>);

impl Drop for Switchboard {
    fn drop(&mut self) {
        // Its thread then closes it, which turns away whoever is still waiting to be accepted.
        self.0.upgrade().inspect(|it| shutdown(it, Shutdown::Both).expect("it is a socket"));
    }
}

impl Mesh {
    /// Gives each line that `node` opens a thread, which runs `serve`.
    pub fn take_lines(
        &self,
        node: NodeId,
        serve: impl Fn(Line) + Clone + Send + 'static,
    ) -> io::Result<Switchboard> {
        let listener = Arc::new(new_socket()?);
        bind(&listener, &self.line_address(node)?)?;
        listen(&listener, i32::MAX)?;
        let (mesh, switchboard) = (self.clone(), Switchboard(Arc::downgrade(&listener)));
        try_start("switchboard", move || {
            while let Ok(socket) = retry_on_intr(|| accept_with(&listener, SocketFlags::CLOEXEC)) {
                let Ok(bell) = of_same_user(socket) else { continue };
                let (mesh, serve) = (mesh.clone(), serve.clone());
                // If either fails the socket closes, and the worker does without.
                let answer = move || mesh.answer_line(node, bell).map(serve);
                let _ = thread::Builder::new().name("line".into()).spawn(answer);
            }
        })?;
        Ok(switchboard)
    }

    /// Fails if the launcher is elsewhere, or takes no lines from this node.
    pub fn open_line(&self) -> Result<Line, Error> {
        let socket = new_socket()?;
        // Another user may have taken the name, and never accept.
        ioctl_fionbio(&socket, true)?;
        connect(&socket, &self.line_address(self.id())?)?;
        ioctl_fionbio(&socket, false)?;
        let bell = of_same_user(socket)?;
        let (_, file) = bell.receive::<u8>()?;
        self.line(NodeId::LAUNCHER, Slate::open(file.ok_or(Error::Malformed)?)?, bell)
    }

    fn answer_line(&self, node: NodeId, bell: Hatch) -> Result<Line, Error> {
        // The limit applies to shared memory too, and a signal enforces it.
        if getrlimit(Resource::Fsize).current.is_some_and(|it| it <= 2 * MAX_MESSAGE_BYTES as u64) {
            return Err(Errno::FBIG.into());
        }
        let (slate, file) = Slate::new(MAX_MESSAGE_BYTES)?;
        let line = self.line(node, slate, bell)?;
        line.bell.send(&0_u8, Some(file.as_fd()))?;
        Ok(line)
    }

    fn line(&self, peer: NodeId, slate: Slate, bell: Hatch) -> Result<Line, Error> {
        let knock = Knock(Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?));
        Ok(Line {
            mesh: self.clone(),
            route: Route { peer, lane: Lane::Urgent },
            slate,
            bell,
            knock,
        })
    }

    /// It names the epoch, so a worker can reach no launcher but its own.
    fn line_address(&self, node: NodeId) -> Result<SocketAddrUnix, Errno> {
        let seat = self.0.membership.seat(node);
        let name = format!("tessellate-{:x}-{}-{}", seat.job.0, seat.epoch.0, node.0);
        SocketAddrUnix::new_abstract_name(name.as_bytes())
    }
}

fn new_socket() -> Result<OwnedFd, Errno> {
    socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
}

/// Anyone on the machine can use the address, but our own user could as well read the key.
fn of_same_user(socket: OwnedFd) -> Result<Hatch, Error> {
    if ours::is_peer(&socket) { Ok(Hatch(socket)) } else { Err(Error::Forged) }
}

impl Line {
    pub fn knock(&self) -> Knock {
        self.knock.clone()
    }

    /// If it fails, it is still our turn.
    pub fn send(&mut self, message: &impl Serialize) -> Result<(), TooLarge> {
        let sent = self.mesh.0.channel(self.route).outbox.lock().sent();
        let letter = (Postmark { stamp: self.mesh.0.clock.stamp(), sent }, message);
        let fill = |room: &mut [u8]| postcard::to_slice(&letter, room).ok().map(|it| it.len());
        if self.slate.write(fill).ok_or(TooLarge)? {
            // The mesh reports a peer that has gone.
            let _ = send(&self.bell.0, &[0], SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        }
        Ok(())
    }

    pub fn has_message(&self) -> bool {
        self.slate.is_our_turn()
    }

    /// Until there is a message or a knock, or `limit` has passed. May return early.
    pub fn sleep(&self, limit: Option<Duration>) -> Result<(), HungUp> {
        let limit = limit.map(|limit| Timespec::try_from(limit).expect("it is short"));
        let mut watched = [&self.bell.0, &self.knock.0].map(|fd| PollFd::new(fd, PollFlags::IN));
        let slept = self.slate.sleep_unless_our_turn(|| poll(&mut watched, limit.as_ref()));
        assert!(matches!(slept, None | Some(Ok(_) | Err(Errno::INTR))), "poll: {slept:?}");
        let [rang, knocked] = watched.map(|it| !it.revents().is_empty());
        if knocked {
            rustix::io::read(&self.knock.0, &mut [0; 8]).expect("only we read it");
        }
        match rang.then(|| recv(&self.bell.0, &mut [0], RecvFlags::DONTWAIT)) {
            None | Some(Ok((1, _))) => Ok(()),
            _ => Err(HungUp),
        }
    }

    /// There must be a message. Waits, by calling `sleep`, for the handler to have seen what was
    /// sent before it.
    pub fn receive<T: DeserializeOwned>(&mut self, sleep: impl Fn(Duration)) -> Result<T, HungUp> {
        let (Postmark { stamp, sent }, message) =
            decode(self.slate.read()).expect("the same build wrote it");
        let shared = &*self.mesh.0;
        let has_caught_up = || shared.channel(self.route).tally.handled.load(Acquire) >= sent;
        // Seldom needed, and for long only while a connection is being mended.
        let mut pause = Duration::from_micros(10);
        while !has_caught_up() && !shared.is_closed() {
            if !tessellate_sys::idle::poll(&mut || has_caught_up()) {
                sleep(pause);
                pause = (pause * 2).min(Duration::from_millis(10));
            }
        }
        shared.clock.witness(stamp);
        if shared.is_closed() { Err(HungUp) } else { Ok(message) }
    }
}
