//! The running job, as the network's threads and the origin's see it.
//!
//! Calls, replies and pokes are dealt with on the thread that brings them. What changes the job's
//! course goes to the [supervisor](crate::supervisor) as an [`Event`].

use std::collections::HashSet;
use std::sync::mpsc::Sender;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IteratorRandom;
use tessellate_linux::calls::{Call, Caller};
use tessellate_net::{Handler, Lane, Loss, Mesh, decode, encoded_size};
use tessellate_origin::{CallKey, Events, Origin};
use tessellate_types::{JobTime, NodeId, Tid, Usage};
use tessellate_wire::{CallId, LEASE, NodeReport, NodeStats, Progress, ToLauncher, ToWorker};

use crate::roster::Roster;
use crate::tell_user;

/// Larger replies would hold up pokes and small calls.
const LARGEST_URGENT_REPLY: usize = 16 << 10;
/// Giving a node up halts the job, so one that may be alive is waited for this long.
const LONGEST_STALL: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub enum Event {
    Hello(NodeId, NodeReport),
    Ready(NodeId),
    Heartbeat(NodeId),
    #[expect(dead_code, reason = "the launcher starts no round yet")]
    Checkpoint(NodeId, Progress),
    /// The program has ended, with this status.
    Ended(u8),
    Finished(NodeId, NodeStats),
    Trouble(NodeId, Trouble),
}

#[derive(Debug)]
pub enum Trouble {
    /// The worker gave up, and said why.
    Failed(String),
    /// It is dead, or has long been out of reach.
    Lost(String),
    Silent,
}

pub struct Job {
    pub mesh: Mesh,
    /// Set before the program is launched.
    pub origin: OnceLock<Origin>,
    pub roster: Mutex<Roster>,
    /// As of each node's last heartbeat.
    pub usage: Mutex<Vec<Usage>>,
    warnings: Mutex<HashSet<String>>,
    events: Sender<Event>,
}

impl Job {
    pub fn new(mesh: Mesh, events: Sender<Event>) -> Job {
        Job {
            usage: Mutex::new(vec![Usage::default(); mesh.nodes().into()]),
            mesh,
            origin: OnceLock::new(),
            roster: Mutex::default(),
            warnings: Mutex::default(),
            events,
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        NodeId::all(self.mesh.nodes())
    }

    pub fn tell(&self, node: NodeId, message: ToWorker) {
        self.mesh.send(node, Lane::Urgent, &message);
    }

    /// Asks a random thread to move to a random other node.
    pub fn migrate_at_random(&self) {
        let (mut rng, nodes) = (rand::rng(), u32::from(self.mesh.nodes()));
        let chosen = self.roster.lock().threads().choose(&mut rng);
        if let Some((thread, from)) = chosen.filter(|_| nodes > 1) {
            let to = (u32::from(from.0) + rng.random_range(1..nodes)) % nodes;
            self.tell(from, ToWorker::Migrate(thread, NodeId(to as u16)));
        }
    }

    fn origin(&self) -> &Origin {
        self.origin.get().expect("no thread runs before the launch")
    }

    fn report(&self, event: Event) {
        // Once the supervisor has gone, the job is over and nothing matters.
        let _ = self.events.send(event);
    }

    fn on_loss(&self, peer: NodeId, loss: &Loss, why: String) {
        if !matches!(loss, Loss::Unreachable(silence) if *silence < LONGEST_STALL) {
            self.report(Event::Trouble(peer, Trouble::Lost(why)));
        }
    }

    fn warn(&self, text: &str) {
        if self.warnings.lock().insert(text.into()) {
            tell_user(format_args!("warning: {text}"));
        }
    }

    fn on_call(&self, from: NodeId, id: CallId, caller: Caller, call: Call) {
        let mesh = self.mesh.clone();
        self.origin().submit(CallKey(from, id.0), caller, call, move |result| {
            let reply = ToWorker::Reply(id, result);
            let is_large = encoded_size(&reply) > LARGEST_URGENT_REPLY;
            mesh.send(from, if is_large { Lane::Bulk } else { Lane::Urgent }, &reply);
        });
    }

    /// A poke may have missed the thread on its way. The roster is updated before the origin is
    /// asked, so a signal that comes meanwhile is caught by one or the other.
    fn on_arrival(&self, node: NodeId, thread: Tid, moves: u64) {
        self.roster.lock().arrived(thread, node, moves);
        if self.origin().has_pending(thread) {
            self.tell(node, ToWorker::Poke(thread));
        }
    }
}

impl Handler for Job {
    fn on_message(&self, from: NodeId, bytes: &[u8]) {
        match decode(bytes) {
            Ok(ToLauncher::Call(id, caller, call)) => self.on_call(from, id, caller, call),
            Ok(ToLauncher::Cancel(id)) => self.origin().cancel(CallKey(from, id.0)),
            Ok(ToLauncher::Arrived { thread, moves }) => self.on_arrival(from, thread, moves),
            Ok(ToLauncher::Warning(text)) => self.warn(&text),
            Ok(ToLauncher::Checkpoint(progress)) => self.report(Event::Checkpoint(from, progress)),
            Ok(ToLauncher::Heartbeat { usage, at }) => {
                self.tell(from, ToWorker::Lease { asked_at: at, term: LEASE });
                self.usage.lock()[from.index()] = usage;
                self.report(Event::Heartbeat(from));
            }
            Ok(ToLauncher::Lost(peer, loss)) => {
                self.on_loss(peer, &loss, format!("for {from}, {loss}"))
            }
            Ok(ToLauncher::Hello(report)) => self.report(Event::Hello(from, report)),
            Ok(ToLauncher::Ready) => self.report(Event::Ready(from)),
            Ok(ToLauncher::Finished(stats)) => self.report(Event::Finished(from, stats)),
            Ok(ToLauncher::Failed(why)) => self.report(Event::Trouble(from, Trouble::Failed(why))),
            Err(error) => self.report(Event::Trouble(from, Trouble::Failed(error.to_string()))),
        }
    }

    fn on_lost(&self, peer: NodeId, loss: Loss) {
        self.on_loss(peer, &loss, loss.to_string());
    }
}

/// The job, as the origin sees it.
pub struct OriginEvents(pub Arc<Job>);

impl Events for OriginEvents {
    fn now(&self) -> JobTime {
        self.0.mesh.now()
    }

    fn poke(&self, thread: Tid) {
        let node = self.0.roster.lock().node_of(thread);
        if let Some(node) = node {
            self.0.tell(node, ToWorker::Poke(thread));
        }
    }

    fn thread_exited(&self, thread: Tid) {
        self.0.roster.lock().exited(thread);
    }

    fn warn(&self, text: &str) {
        self.0.warn(text);
    }

    fn finished(&self, status: u8) {
        self.0.report(Event::Ended(status));
    }
}
