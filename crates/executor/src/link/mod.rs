//! This node's place in the job, and its way to the others.
//!
//! The [`relay`] is its place in the launcher's tree, over which a [`query`] travels too.

mod gauge;
mod query;
mod relay;

use std::process;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
pub use query::Queries;
pub use relay::Relay;
use rustc_hash::FxHashSet;
use tessellate_net::{Lane, Mesh};
use tessellate_protocol::Ticket;
use tessellate_protocol::mapping::Asker;
use tessellate_types::{JobTime, NodeId, OWN_FAILURE};
use tessellate_wire::{OUT_OF_THREADS, Plan, ToLauncher};

use crate::cores::Cores;
use crate::messages::{Peer, PeerReply};

/// How long the reason for a failure may take to reach the launcher.
pub const LAST_WORDS: Duration = Duration::from_secs(3);

pub struct Link {
    pub id: NodeId,
    pub plan: Plan,
    pub cores: &'static Cores,
    pub mesh: Mesh,
    to_self: OnceLock<Box<dyn Fn(Peer) + Send + Sync>>,
    warned: Mutex<FxHashSet<String>>,
}

impl Link {
    pub fn new(mesh: Mesh, plan: Plan, cores: &'static Cores) -> Link {
        let (to_self, warned) = Default::default();
        mesh.pace(|time| cores.set_alarm(time));
        Link { id: mesh.id(), plan, cores, mesh, to_self, warned }
    }

    /// Says what handles the messages that this node sends to itself.
    pub fn loop_back(&self, handler: impl Fn(Peer) + Send + Sync + 'static) {
        assert!(self.to_self.set(Box::new(handler)).is_ok(), "a second handler");
    }

    pub fn now(&self) -> JobTime {
        self.mesh.now()
    }

    pub fn all(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        NodeId::all(self.plan.nodes)
    }

    pub fn asker(&self, ticket: Ticket) -> Asker {
        Asker { node: self.id, ticket }
    }

    /// A message to this node is handled before this returns.
    pub fn tell(&self, to: NodeId, message: Peer) {
        if to == self.id {
            return self.to_self.wait()(message);
        }
        self.mesh.send_at_pace(to, self.lane(to, &message), &message);
    }

    pub fn lane(&self, to: NodeId, message: &Peer) -> Lane {
        match message.class().lane() {
            Lane::Bulk => self.mesh.freest_bulk_lane(to, self.cores.allowed().len()),
            lane => lane,
        }
    }

    pub fn reply(&self, asker: Asker, reply: PeerReply) {
        self.tell(asker.node, Peer::Reply(asker.ticket, reply));
    }

    pub fn tell_launcher(&self, message: &ToLauncher) {
        self.mesh.send(NodeId::LAUNCHER, Lane::Urgent, message);
    }

    pub fn warn(&self, text: &str) {
        if self.warned.lock().insert(text.into()) {
            self.tell_launcher(&ToLauncher::Warning(text.into()));
        }
    }

    /// Stops the job.
    pub fn fail(&self, reason: String) -> ! {
        fail(&self.mesh, reason)
    }

    pub fn spawn(&self, name: &str, work: impl FnOnce() + Send + 'static) {
        let cores = self.cores;
        let work = move || {
            // Its creator may have been steered. This fails only if cores have been taken from the process.
            let _ = tessellate_sys::thread::pin(cores.allowed());
            work()
        };
        if let Err(error) = tessellate_sys::thread::try_start(name, work) {
            self.fail(format!("{OUT_OF_THREADS}: {error}: raise `ulimit -u`"));
        }
    }
}

/// Stops the job, even if there is no plan yet.
pub fn fail(mesh: &Mesh, reason: String) -> ! {
    exit(mesh, &ToLauncher::Failed(reason))
}

pub fn exit(mesh: &Mesh, last_words: &ToLauncher) -> ! {
    mesh.send(NodeId::LAUNCHER, Lane::Urgent, last_words);
    mesh.flush(LAST_WORDS);
    process::exit(OWN_FAILURE.into())
}
