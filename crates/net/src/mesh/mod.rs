//! One process's connections to the rest of its job.
//!
//! There is at most one TCP connection for each peer and lane, used in both directions. A message
//! costs its sender one `send`, on the calling thread, and its receiver one `epoll_wait` and one
//! `recv`, on the thread that runs the handler.
//!
//! Lock order: an [`Inbox`], then whatever the handler takes, then an [`Outbox`].

mod clock;
mod connect;
pub(crate) mod inbox;
mod outbox;
mod poller;
mod slow_link;

use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessellate_types::{Epoch, JobId, JobTime, NodeId};

pub use clock::monotonic_now;
pub use connect::Introduction;
pub use slow_link::SlowLink;

use crate::{Credentials, Error, Hatch, Session};
use clock::Clock;
use inbox::Inbox;
use outbox::Outbox;
use poller::Pollers;
use slow_link::Shaper;

/// Messages keep their order within a lane. Lanes share neither a connection nor an I/O thread,
/// so bulk traffic never queues ahead of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lane {
    Urgent,
    Bulk,
}

impl Lane {
    pub const ALL: [Lane; 2] = [Lane::Urgent, Lane::Bulk];
}

/// Called on the mesh's own threads, several at once. While it runs, other messages wait.
pub trait Handler: Send + Sync + 'static {
    fn on_message(&self, from: NodeId, bytes: &[u8]);
    /// A lane to `peer` broke, or could not be opened. What arrived on that lane has been
    /// delivered, and what is sent on it is dropped. Called at most once for each lane.
    fn on_lost(&self, peer: NodeId, why: String);
}

/// The threads that receive: `urgent` of them, which share the peers out, and one for bulk.
#[derive(Clone)]
pub struct IoThreads {
    pub urgent: usize,
    /// Runs first on each of them.
    pub on_start: Arc<dyn Fn(Lane) + Send + Sync>,
}

impl Default for IoThreads {
    fn default() -> IoThreads {
        IoThreads { urgent: 1, on_start: Arc::new(|_| ()) }
    }
}

/// Who is in a job during one epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Membership {
    pub job: JobId,
    pub epoch: Epoch,
    /// Each node's `HOST:PORT`.
    pub addresses: Vec<String>,
    /// Only for nodes on the launcher's machine: it relies on their clocks being one.
    pub slow_link: Option<SlowLink>,
}

/// Names one worker, among all that a node may run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seat {
    pub job: JobId,
    pub epoch: Epoch,
    pub node: NodeId,
}

impl Membership {
    pub fn seat(&self, node: NodeId) -> Seat {
        Seat { job: self.job, epoch: self.epoch, node }
    }
}

/// A handle: clones share the connections. Its threads last as long as the process.
#[derive(Clone)]
pub struct Mesh(Arc<Shared>);

struct Shared {
    id: NodeId,
    membership: Membership,
    credentials: Credentials,
    clock: Clock,
    shaper: Option<Shaper>,
    /// Two for each node, then two for the launcher.
    channels: Vec<Channel>,
    pollers: OnceLock<Pollers>,
    /// Where a worker's daemon hands connections in.
    hatch: Option<Hatch>,
    to_dial: mpsc::Sender<Route>,
    /// Taken by the dialling thread when it starts.
    dial_queue: Mutex<Option<mpsc::Receiver<Route>>>,
}

#[derive(Clone, Copy)]
struct Route {
    peer: NodeId,
    lane: Lane,
}

/// Both directions of one route. It outlives its connection, so that a second one could carry on
/// where the first broke.
struct Channel {
    route: Route,
    outbox: Mutex<Outbox>,
    inbox: Mutex<Option<Inbox>>,
}

impl Mesh {
    /// The launcher cannot be dialled, so it dials every worker on both lanes once it starts.
    pub fn for_launcher(membership: Membership, credentials: Credentials) -> Mesh {
        let shared = Shared::new(NodeId::LAUNCHER, membership, credentials, Clock::new(None), None);
        for node in NodeId::all(shared.nodes()) {
            for lane in Lane::ALL {
                let channel = shared.channel(Route { peer: node, lane });
                shared.demand(channel.route, &mut channel.outbox.lock());
            }
        }
        Mesh(Arc::new(shared))
    }

    /// Waits for the launcher's connections, so the launcher can be told of a failure at once.
    /// `launched` is a reading of the launcher's clock. Starts no thread.
    pub fn for_worker(
        id: NodeId,
        membership: Membership,
        credentials: Credentials,
        launched: JobTime,
        hatch: Hatch,
    ) -> Result<Mesh, Error> {
        let clock = Clock::new(membership.slow_link.is_none().then_some(launched));
        let shared = Shared::new(id, membership, credentials, clock, Some(hatch));
        let is_open =
            |lane| shared.channel(Route { peer: NodeId::LAUNCHER, lane }).outbox.lock().is_open();
        while !Lane::ALL.into_iter().all(is_open) {
            shared.accept_one()?;
        }
        Ok(Mesh(Arc::new(shared)))
    }

    /// Starts delivery, once. Until then only the launcher can be reached.
    /// The mesh's threads inherit the caller's signal mask and cores.
    pub fn start(&self, handler: Arc<dyn Handler>, threads: IoThreads) -> io::Result<()> {
        poller::start(&self.0, &handler, &threads)?;
        connect::start(&self.0, &handler)
    }

    pub fn id(&self) -> NodeId {
        self.0.id
    }

    pub fn nodes(&self) -> u16 {
        self.0.nodes()
    }

    /// No earlier than any reading that was taken before a delivered message was sent.
    pub fn now(&self) -> JobTime {
        self.0.clock.now()
    }

    /// Never waits for the network and never calls the handler. `to` is not this process.
    pub fn send(&self, to: NodeId, lane: Lane, message: &impl Serialize) {
        let (shared, route) = (&*self.0, Route { peer: to, lane });
        assert_ne!(to, shared.id, "a message to oneself does not belong on the network");
        let mut outbox = shared.channel(route).outbox.lock();
        outbox.push(message, |bytes| match shared.shaper_for(to) {
            None => shared.clock.now(),
            Some(shaper) => shaper.depart(lane, shared.clock.now(), bytes),
        });
        shared.demand(route, &mut outbox);
    }

    /// Waits until the kernel has everything that was sent, and says whether that was in time.
    pub fn flush(&self, patience: Duration) -> bool {
        let deadline = Instant::now() + patience;
        let pending = |channel: &&Channel| !channel.outbox.lock().write();
        while self.0.channels.iter().filter(pending).count() > 0 {
            if Instant::now() > deadline {
                return false;
            }
            thread::sleep(Duration::from_millis(1));
        }
        true
    }

    /// Breaks every connection, as the end of the process would.
    pub fn close(&self) {
        self.0.channels.iter().for_each(|channel| channel.outbox.lock().close());
    }
}

impl Shared {
    fn new(
        id: NodeId,
        membership: Membership,
        credentials: Credentials,
        clock: Clock,
        hatch: Option<Hatch>,
    ) -> Shared {
        let nodes = membership.addresses.len().try_into().expect("node ids have 16 bits");
        let channels = NodeId::all(nodes)
            .chain([NodeId::LAUNCHER])
            .flat_map(|peer| Lane::ALL.map(|lane| Route { peer, lane }))
            .map(|route| Channel { route, outbox: Mutex::default(), inbox: Mutex::default() })
            .collect();
        let (to_dial, dial_queue) = mpsc::channel();
        Shared {
            id,
            shaper: membership.slow_link.map(Shaper::new),
            membership,
            credentials,
            clock,
            channels,
            pollers: OnceLock::new(),
            hatch,
            to_dial,
            dial_queue: Mutex::new(Some(dial_queue)),
        }
    }

    fn nodes(&self) -> u16 {
        self.membership.addresses.len() as u16
    }

    fn is_member(&self, peer: NodeId) -> bool {
        peer == NodeId::LAUNCHER || peer.0 < self.nodes()
    }

    fn index(&self, Route { peer, lane }: Route) -> usize {
        assert!(self.is_member(peer), "{peer} is not in this job");
        peer.index().min(self.nodes().into()) * Lane::ALL.len() + lane as usize
    }

    fn channel(&self, route: Route) -> &Channel {
        &self.channels[self.index(route)]
    }

    /// The launcher counts as being on node 0's machine.
    fn shaper_for(&self, peer: NodeId) -> Option<&Shaper> {
        let machine = |node| if node == NodeId::LAUNCHER { NodeId(0) } else { node };
        self.shaper.as_ref().filter(|_| machine(peer) != machine(self.id))
    }

    /// Has the route dialled, unless that is done or under way.
    fn demand(&self, route: Route, outbox: &mut Outbox) {
        if outbox.begin_dialling() {
            self.to_dial.send(route).expect("the dialling thread never ends");
        }
    }

    /// Makes `session` the route's connection.
    fn attach(&self, route: Route, outbox: &mut Outbox, session: Session) {
        let socket = Arc::new(session.socket);
        // Against the lock order, but no one looks at an inbox before its socket is watched.
        *self.channel(route).inbox.lock() = Some(Inbox::new(socket.clone(), session.opener));
        outbox.open(socket, session.sealer);
        if let Some(pollers) = self.pollers.get() {
            outbox.watch(pollers.watch_for(route, self.index(route)));
        }
    }
}
