//! What all of a worker's threads share.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tessellate_net::{Batch, Lane, Mesh};
use tessellate_protocol::Ticket;
use tessellate_protocol::mapping::{Asker, Authority, Leaseholder};
use tessellate_store::Home;
use tessellate_sys::Window;
use tessellate_types::{JobTime, NodeId, PAGE_SIZE, Usage};
use tessellate_wire::{Plan, Step, ToLauncher};

use crate::checkpoint;
use crate::guest::SpareHosts;
use crate::lease::Lease;
use crate::mailbox::Mailboxes;
use crate::memory::{self, CachedMappings, Memory};
use crate::network::errands::{self, Courier};
use crate::network::peer::{Peer, PeerReply};
use crate::network::porters::Porters;
use crate::network::postponed::Postponed;
use crate::network::query::Queries;
use crate::network::relay::Relay;
use crate::origin::lines::Lines;
use crate::origin::loans::Loans;
use crate::placement::{self, Placer};
use crate::sampler::{self, Sampler};
use crate::stats::Stats;
use crate::stats::overhead;
use crate::threads::ThreadTable;

/// A message with more pages than this would hold up the faults behind it.
pub const MOST_URGENT_PAGES: u32 = 4;

pub fn lane_for(message: &Peer) -> Lane {
    match message {
        Peer::Coherence(part) if part.content_pages() > MOST_URGENT_PAGES => Lane::Bulk,
        _ => Lane::Urgent,
    }
}

/// What a worker has before it is given a plan.
#[derive(Clone)]
pub struct Surroundings {
    pub mesh: Mesh,
    pub store: Home,
    pub window: &'static Window,
    pub cores: Vec<usize>,
    pub lease: Arc<Lease>,
    pub relay: Arc<Relay>,
}

/// It lasts as long as the process.
pub struct Node {
    pub id: NodeId,
    pub plan: Plan,
    /// The host's numbers for the cores that this node may use.
    pub cores: Vec<usize>,
    pub window: &'static Window,
    pub authority: Mutex<Authority>,
    pub leaseholder: Mutex<Leaseholder>,
    pub cached_mappings: CachedMappings,
    pub memory: Memory,
    pub threads: ThreadTable,
    pub placer: Placer,
    pub mailboxes: Mailboxes,
    pub courier: Courier,
    pub porters: Porters,
    pub loans: Loans,
    pub lines: Lines,
    pub spare_hosts: SpareHosts,
    pub stats: Stats,
    pub sampler: Sampler,
    pub lease: Arc<Lease>,
    pub relay: Arc<Relay>,
    pub queries: Queries,
    pub postponed: Postponed,
    pub checkpoint_steps: Sender<Step>,
    pub sweeps: SyncSender<memory::Sweep>,
    /// What the process used in the epochs before this one.
    pub earlier_cpu_time: Mutex<Duration>,
    pub mesh: Mesh,
    warned: Mutex<FxHashSet<String>>,
}

impl Node {
    pub fn start(surroundings: Surroundings, plan: Plan) -> &'static Node {
        let Surroundings { mesh, store, window, cores, lease, relay } = surroundings;
        let (id, (checkpoint_steps, steps)) = (mesh.id(), mpsc::channel());
        let (sweeps, to_sweep) = mpsc::sync_channel(memory::MOST_SWEEPS);
        let node: &Node = Box::leak(Box::new(Node {
            id,
            cores,
            window,
            authority: Mutex::new(Authority::new(id, plan.nodes)),
            leaseholder: Mutex::default(),
            cached_mappings: CachedMappings::new(window),
            memory: Memory::new(id, &plan),
            threads: ThreadTable::new(plan.nodes),
            placer: Placer::new(&plan),
            mailboxes: Mailboxes::default(),
            porters: Porters::default(),
            courier: Courier::default(),
            loans: Loans::default(),
            spare_hosts: SpareHosts::default(),
            lines: Lines::new(mesh.clone()),
            stats: Stats::default(),
            sampler: Sampler::default(),
            lease,
            relay,
            queries: Queries::default(),
            postponed: Postponed::default(),
            checkpoint_steps,
            sweeps,
            plan,
            mesh,
            earlier_cpu_time: Mutex::default(),
            warned: Mutex::default(),
        }));
        node.prepare_host();
        node.start_threads(store, steps, to_sweep);
        node
    }

    fn prepare_host(&self) {
        let (offset_ns, realtime) =
            (self.mesh.clock_offset_ns(), self.plan.cluster.realtime_at_zero);
        if let Err(error) = tessellate_sys::vdso::open_gate(offset_ns, realtime) {
            self.fail(format!("cannot map the program's clock: {error}"));
        }
        if self.plan.shortcuts.polling
            && let Err(error) = tessellate_sys::idle::allow_polling()
        {
            self.fail(format!("cannot watch for idle cores: {error}"));
        }
    }

    fn start_threads(
        &'static self,
        store: Home,
        steps: Receiver<Step>,
        to_sweep: Receiver<memory::Sweep>,
    ) {
        self.plan.is_traced.then(|| self.spawn("trace", crate::tracing::start(&self.mesh)));
        self.start_porters();
        self.spawn("courier", move || errands::carry(self));
        self.spawn("holds", move || memory::end_holds(self));
        self.spawn("huge-pages", move || memory::make_huge_pages(self));
        self.spawn("sweeper", move || memory::sweep(self, to_sweep));
        self.spawn("evictor", move || memory::evict(self));
        self.spawn("placement", move || placement::watch(self));
        if self.plan.shortcuts.sampling {
            self.spawn("sampler", move || sampler::watch(self));
        }
        self.spawn("checkpoints", move || checkpoint::serve(self, store, steps));
    }

    pub fn spawn(&self, name: &str, work: impl FnOnce() + Send + 'static) {
        if let Err(error) = thread::Builder::new().name(name.into()).spawn(work) {
            self.fail(format!("cannot start a thread: {error}: raise `ulimit -u`"));
        }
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
    pub fn tell(&'static self, to: NodeId, message: Peer) {
        if to == self.id {
            return self.on_peer(to, message);
        }
        self.mesh.send(to, lane_for(&message), &message);
    }

    pub fn queue(&self, batch: &mut Batch, to: NodeId, message: &Peer) {
        self.mesh.queue(batch, to, lane_for(message), message);
    }

    pub fn send_batch(&self, batch: &mut Batch) {
        self.mesh.send_batch(batch);
    }

    /// Whether threads are waiting for a core at this moment.
    pub fn is_crowded(&self) -> bool {
        self.mailboxes.awake() > self.cores.len()
    }

    pub fn probe(&self, peer: NodeId) {
        self.mesh.probe(peer);
    }

    pub fn respond(&'static self, asker: Asker, response: PeerReply) {
        self.tell(asker.node, Peer::Reply(asker.ticket, response));
    }

    pub fn tell_launcher(&self, message: &ToLauncher) {
        self.tell_launcher_on(Lane::Urgent, message);
    }

    pub fn tell_launcher_on(&self, lane: Lane, message: &ToLauncher) {
        self.mesh.send(NodeId::LAUNCHER, lane, message);
    }

    pub fn warn(&self, text: &str) {
        if self.warned.lock().insert(text.into()) {
            self.tell_launcher(&ToLauncher::Warning(text.into()));
        }
    }

    /// Stops the job.
    pub fn fail(&self, reason: String) -> ! {
        crate::fail(&self.mesh, reason)
    }

    /// For the guest, whose CPU clock must not go back when it is restored.
    pub fn lifetime_usage(&self) -> Usage {
        let usage = self.usage();
        Usage { cpu: usage.cpu + *self.earlier_cpu_time.lock(), ..usage }
    }

    /// In this epoch.
    pub fn usage(&self) -> Usage {
        let (resident, peak) = self.memory.frames.resident_and_peak();
        Usage {
            cpu: self.threads.cpu_time(),
            resident_bytes: resident * PAGE_SIZE,
            peak_resident_bytes: peak * PAGE_SIZE,
            peak_overhead: *self.stats.peak_overhead.lock(),
        }
    }

    pub fn note_overhead(&self) {
        let now = overhead::measure(|| self.memory.frames.resident_and_peak().0 * PAGE_SIZE);
        let mut peak = self.stats.peak_overhead.lock();
        *peak = peak.combine(now.unwrap_or_default(), u64::max);
    }
}
