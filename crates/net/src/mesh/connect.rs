//! How a route gets its connection.
//!
//! The first message to a peer has it dialled. The peer's daemon authenticates the call and hands
//! it to the worker, which answers with a [`Verdict`]. If two workers dial each other at once, the
//! lower-numbered one's call is kept. So both always use the same connection, and TCP's
//! acknowledgements ride on replies.

use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use serde::{Deserialize, Serialize};
use tessellate_types::NodeId;

use super::{Handler, Lane, Route, Seat, Shared};
use crate::{Error, Hatch, Purpose, Session};

/// Longer than the launcher waits for a silent node, so that it is the one to give up.
const PATIENCE: Duration = Duration::from_secs(60);
const DIALS_AT_ONCE: usize = 16;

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

pub fn start(shared: &Arc<Shared>, handler: &Arc<dyn Handler>) -> io::Result<()> {
    if shared.hatch.is_some() {
        let (shared, handler) = (shared.clone(), handler.clone());
        thread::Builder::new().name("net-accept".into()).spawn(move || {
            let error = std::iter::repeat_with(|| shared.accept_one()).find_map(Result::err);
            let error = error.expect("only an error ends it");
            handler.on_lost(shared.id, format!("its daemon can hand it no connection: {error}"));
        })?;
    }
    let queue = shared.dial_queue.lock().take().expect("a mesh is started once");
    let (shared, handler) = (shared.clone(), handler.clone());
    let dial_all = move || shared.dial_all(queue, &*handler);
    thread::Builder::new().name("net-dial".into()).spawn(dial_all).map(drop)
}

impl Shared {
    /// Gives each dial a thread, so that one slow peer does not hold up the rest.
    fn dial_all(&self, queue: mpsc::Receiver<Route>, handler: &dyn Handler) {
        let (finished, free_slot) = mpsc::channel();
        thread::scope(|scope| {
            for (started, route) in queue.into_iter().enumerate() {
                if started >= DIALS_AT_ONCE {
                    free_slot.recv().expect("we hold a sender");
                }
                let finished = finished.clone();
                scope.spawn(move || {
                    if let Err(why) = self.dial(route) {
                        handler.on_lost(route.peer, why);
                    }
                    finished.send(()).expect("the receiver outlives the scope");
                });
            }
        });
    }

    fn dial(&self, route: Route) -> Result<(), String> {
        let address = &self.membership.addresses[route.peer.index()];
        let to = self.membership.seat(route.peer);
        let purpose = Purpose::Mesh(Introduction { from: self.id, to, lane: route.lane });
        let outcome = Session::dial(address, &self.credentials, purpose, PATIENCE);

        let mut outbox = self.channel(route).outbox.lock();
        let error = match outcome {
            // The peer's own call got here first.
            _ if !outbox.is_dialling() => return Ok(()),
            Ok((_, Verdict::Crossed)) => return Ok(()),
            Ok((session, Verdict::Welcome)) => {
                self.attach(route, &mut outbox, session);
                return Ok(());
            }
            Ok((_, Verdict::Refused(why))) => Error::Refused(why),
            Err(error) => error,
        };
        outbox.close();
        Err(format!("cannot connect to {address}: {error}"))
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
        let verdict = if outbox.is_idle() || (outbox.is_dialling() && from < self.id) {
            Verdict::Welcome
        } else if outbox.is_dialling() || outbox.is_open() {
            Verdict::Crossed
        } else {
            Verdict::Refused("an earlier connection broke".into())
        };
        // A new socket has room, so this does not wait. If it fails, the caller tries again.
        if session.send(&verdict).is_ok() && matches!(verdict, Verdict::Welcome) {
            self.attach(route, &mut outbox, session);
        }
        Ok(())
    }
}
