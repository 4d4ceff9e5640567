//! How a route gets its connection.
//!
//! The first message to a peer has it dialled. The peer's daemon authenticates the call and hands
//! it to the worker, which answers with a [`Verdict`]. If two workers dial each other at once, the
//! lower-numbered one's call is kept. So both always use the same connection, and TCP's
//! acknowledgements ride on replies.
//!
//! A broken connection is replaced in the same way, by whichever end can dial. Streams are right
//! over any series of connections, so a welcomed call simply displaces the last. Should the two
//! ends settle on different ones, each has closed the other's, and they dial again.
//!
//! The launcher has no port. A worker that needs it *knocks*, up the tree, and is called back.

use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{fmt, io, thread};

use serde::{Deserialize, Serialize};
use tessellate_sys::thread::try_start;
use tessellate_types::NodeId;

use super::header::Kind;
use super::{Lane, Loss, OnLost, Route, Seat, Shared};
use crate::{Error, Hatch, Purpose, Session};

/// For the first attempt. Later ones get up to four times as long, in case the peer is only busy.
const PATIENCE: Duration = Duration::from_secs(2);
const LONGEST_BACK_OFF: Duration = Duration::from_millis(500);
/// On some networks the first packet to a new peer takes seconds.
const DIALS_AT_ONCE: usize = 64;

/// Who calls whom. It is part of the handshake, so every frame of a connection belongs to one job
/// and one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Introduction {
    pub from: NodeId,
    pub to: Seat,
    pub lane: Lane,
}

#[derive(Serialize, Deserialize)]
enum Verdict {
    Welcome,
    /// Our own call is on its way.
    Crossed,
    Refused(String),
}

impl Introduction {
    /// For the daemon: gives the call to the worker that it is for, if there is one.
    pub fn pass_on(self, mut session: Session, worker: Option<&Hatch>) {
        // On any failure the caller sees a hang-up, and tries again.
        let _ = match worker {
            Some(hatch) => session.hand_over(hatch, &self),
            None => session.send(&Verdict::Refused("its worker is gone".into())),
        };
    }
}

pub fn start(shared: &Arc<Shared>, on_lost: &OnLost) -> io::Result<()> {
    if shared.hatch.is_some() {
        let (shared, on_lost) = (shared.clone(), on_lost.clone());
        try_start("net-accept", move || {
            let error = std::iter::repeat_with(|| shared.accept_one()).find_map(Result::err);
            let error = error.expect("only an error ends it");
            if !shared.is_closed() {
                let why = format!("its daemon can hand it no connection: {error}");
                on_lost(shared.id, Loss::Deserted(why));
            }
        })?;
    }
    let queue = shared.dial_queue.lock().take().expect("a mesh is started once");
    let (shared, on_lost) = (shared.clone(), on_lost.clone());
    let dial_all = move || shared.dial_all(queue, &on_lost);
    try_start("net-dial", dial_all).map(drop)
}

impl Shared {
    /// Gives each dial a thread, so that one slow peer does not hold up the rest.
    fn dial_all(&self, queue: mpsc::Receiver<Option<Route>>, on_lost: &OnLost) {
        let (finished, free_slot) = mpsc::channel();
        thread::scope(|scope| {
            for (started, route) in queue.into_iter().map_while(|route| route).enumerate() {
                if started >= DIALS_AT_ONCE {
                    free_slot.recv().expect("we hold a sender");
                }
                let finished = finished.clone();
                tessellate_sys::thread::start_in(scope, move || {
                    if let Some(loss) = self.dial(route) {
                        on_lost(route.peer, loss);
                    }
                    finished.send(()).expect("the receiver outlives the scope");
                });
            }
        });
    }

    /// Makes one attempt, and orders the next if that is needed.
    fn dial(&self, route: Route) -> Option<Loss> {
        let outbox = &self.channel(route).outbox;
        if route.peer == NodeId::LAUNCHER {
            // Under way until upkeep finds it unanswered, or the launcher calls.
            if !self.is_neighbour(NodeId::LAUNCHER) {
                self.knock(self.id, route.lane);
            }
            return None;
        }
        let attempts = outbox.lock().dial.attempts;
        thread::sleep(LONGEST_BACK_OFF.min(Duration::from_millis((1 << attempts.min(10)) - 1)));
        let is_needed = outbox.lock().needs_connection();
        let outcome = if is_needed { self.call(route, attempts) } else { Ok(None) };

        let mut outbox = outbox.lock();
        outbox.dial.is_under_way = false;
        outbox.dial.attempts = outbox.dial.attempts.saturating_add(1);
        match outcome {
            Ok(Some(session)) => self.attach(route, &mut outbox, session),
            Ok(None) => self.demand(route, &mut outbox),
            Err(loss) => return outbox.close().then_some(loss),
        }
        None
    }

    pub(super) fn knock(&self, node: NodeId, lane: Lane) {
        if self.id == NodeId::LAUNCHER {
            // If we think that there is a connection, this finds out otherwise.
            return self.signal(Route { peer: node, lane }, Kind::Ping);
        }
        let upwards = Route { peer: self.tree.parent(self.id), lane: Lane::Urgent };
        self.signal(upwards, Kind::Knock(node, lane));
    }

    /// `None` if another attempt might do better.
    fn call(&self, route: Route, attempts: u32) -> Result<Option<Session>, Loss> {
        let address = &self.membership.addresses[route.peer.index()];
        let to = self.membership.seat(route.peer);
        let purpose = Purpose::Mesh(Introduction { from: self.id, to, lane: route.lane });
        let patience = PATIENCE * (1 + attempts / 4).min(4);
        let explain = |why: &dyn fmt::Display| format!("cannot connect to {address}: {why}");
        match Session::dial(address, &self.credentials, purpose, patience) {
            Ok((session, Verdict::Welcome)) => Ok(Some(session)),
            Ok((_, Verdict::Refused(why))) => Err(Loss::Ended(explain(&why))),
            Err(error @ Error::Vacant) => Err(Loss::Deserted(explain(&error))),
            // A greeting that is not understood may only have been damaged on its way.
            Ok((_, Verdict::Crossed)) | Err(_) => Ok(None),
        }
    }

    /// Waits for the daemon to hand over a call, and answers it.
    pub(super) fn accept_one(&self) -> Result<(), Error> {
        let hatch = self.hatch.as_ref().expect("only workers are dialled");
        let (Introduction { from, to, lane }, mut session) = Session::take_over(hatch)?;
        assert_eq!(to, self.membership.seat(self.id), "the daemon passed on another's call");
        if from == self.id || !self.is_member(from) {
            let _ = session.send(&Verdict::Refused(format!("{from} is not its peer")));
            return Ok(());
        }

        let route = Route { peer: from, lane };
        let mut outbox = self.channel(route).outbox.lock();
        if outbox.is_closed {
            return Ok(());
        }
        outbox.dial.is_under_way &= from != NodeId::LAUNCHER;
        let is_crossed = outbox.dial.is_under_way && outbox.needs_connection() && self.id < from;
        let verdict = if is_crossed { Verdict::Crossed } else { Verdict::Welcome };
        // A new socket has room, so this does not wait. If it fails, the caller tries again.
        if session.send(&verdict).is_ok() && matches!(verdict, Verdict::Welcome) {
            self.attach(route, &mut outbox, session);
        }
        Ok(())
    }
}
