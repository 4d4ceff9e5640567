//! This node's part in `--placement auto`: see [`tessellate_policy::placement`].
//!
//! Every node samples its threads and does as it is told. Node 0 also runs the controller. Nothing
//! here is saved in a checkpoint, and threads and pages move only by the ordinary means.

mod director;
mod meter;
mod route;

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32};
use std::thread;
use std::time::{Duration, Instant};

use director::Director;
pub use meter::Meter;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessellate_policy::placement::{self as policy, Move, Sample, TICK};
use tessellate_types::{Extent, NodeId, PAGE_SIZE, PageSet};
use tessellate_wire::{Decision, Placement, Plan};

use crate::memory;
use crate::network::peer::Peer;
use crate::node::Node;

const DIRECTOR: NodeId = NodeId(0);
/// Counting a node's pages may take one part in this many of a core.
const COUNTING_SHARE: u32 = 500;
/// A node that threads have left offers its pages this many times, since some may be passed over.
const OFFERS: u32 = 3;
const BETWEEN_OFFERS: Duration = Duration::from_millis(200);

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    Samples(Vec<(NodeId, Sample)>),
    /// Threads belong on this many nodes.
    Width(u16),
    Move(Move),
    /// Please take these pages, which no thread here needs any more.
    Leftovers(Vec<(Extent, PageSet)>),
}

pub struct Placer {
    /// Present if placement is automatic, and there is a choice.
    pub meter: Option<Meter>,
    width: AtomicU16,
    /// How often the width has changed.
    era: AtomicU32,
    /// The last era that began with a gathering, or zero.
    gathered_in: AtomicU32,
    /// How many nodes that gathering left out.
    deserted: AtomicU16,
    crowded: AtomicBool,
    /// Those that have come since the last tick. A node says nothing while its sample stays the same.
    reports: Mutex<Vec<(NodeId, Sample)>>,
    pub decisions: Mutex<Vec<Decision>>,
}

impl Placer {
    pub fn new(plan: &Plan) -> Placer {
        Placer {
            meter: (plan.placement != Placement::Spread && plan.nodes > 1).then(Meter::default),
            width: AtomicU16::new(1),
            era: AtomicU32::new(0),
            gathered_in: AtomicU32::new(0),
            deserted: AtomicU16::new(1),
            crowded: AtomicBool::new(false),
            reports: Mutex::default(),
            decisions: Mutex::default(),
        }
    }

    pub fn is_spread(&self) -> bool {
        self.width.load(SeqCst) > 1
    }

    /// Whether threads were waiting for a core at the last tick.
    pub fn is_crowded(&self) -> bool {
        self.crowded.load(SeqCst)
    }
}

impl Node {
    /// Where the process's `ordinal`-th thread starts.
    pub fn place(&self, ordinal: u64) -> NodeId {
        let width = self.placer.width.load(SeqCst).into();
        match self.plan.placement {
            Placement::Spread => policy::spread(ordinal, self.plan.nodes),
            Placement::Auto | Placement::Restless => {
                policy::deal(ordinal, &self.plan.capacities[..width])
            }
        }
    }

    pub fn on_placement(&'static self, message: Message) {
        let placer = &self.placer;
        match message {
            Message::Samples(samples) => placer.reports.lock().extend(samples),
            Message::Width(width) => {
                self.pass_width_down(width);
                let era = placer.era.fetch_add(1, SeqCst) + 1;
                placer.meter.iter().for_each(Meter::forget_fetches);
                self.threads.forget_hands();
                let before = placer.width.swap(width, SeqCst);
                if width < before {
                    placer.deserted.store(before - width, SeqCst);
                    placer.gathered_in.store(era, SeqCst);
                    self.send_strays_home();
                } else if self.plan.placement == Placement::Restless {
                    // Threads that sleep much would otherwise stay gathered, and test nothing.
                    self.threads.send_idle(self.id, |tid| self.place(tid.0 as u64));
                }
            }
            Message::Move(order) if order.from != self.id => self.pass_move_down(order),
            Message::Move(Move { to, threads, .. }) => self.threads.send_busy(threads, to),
            Message::Leftovers(pages) => {
                let era = placer.era.load(SeqCst);
                let still_wanted = move || {
                    placer.era.load(SeqCst) == era && placer.width.load(SeqCst) < self.plan.nodes
                };
                memory::reclaim(self, pages, placer.deserted.load(SeqCst), still_wanted);
            }
        }
    }

    /// Whether a gathering has left this node out.
    fn is_deserted(&self) -> bool {
        self.placer.gathered_in.load(SeqCst) > 0 && self.id.0 >= self.placer.width.load(SeqCst)
    }

    fn send_strays_home(&self) {
        if self.is_deserted() {
            self.threads.send_all(|tid| self.place(tid.0 as u64));
        }
    }

    fn tell_placer(&'static self, to: NodeId, message: Message) {
        self.tell(to, Peer::Placement(message));
    }
}

/// The thread that takes this node's samples.
pub fn watch(node: &'static Node) {
    let Some(meter) = &node.placer.meter else { return };
    tessellate_sys::thread::mark_latency_critical();
    let mut director = (node.id == DIRECTOR).then(|| Director::new(node));
    let (mut pages, mut last_sent) = (Pages::new(node), Sample::default());
    let mut last_tick = Instant::now();
    loop {
        thread::sleep(TICK);
        let elapsed = std::mem::replace(&mut last_tick, Instant::now()).elapsed();
        let census = node.threads.census();
        let sample = meter.read(elapsed, census.clone().unwrap_or_default());
        // Threads that a checkpoint or a fork has stopped say nothing about the program.
        if census.is_none() {
            continue;
        }
        let cores = node.plan.capacities[node.id.index()].cores;
        node.placer.crowded.store(sample.awake > cores.into(), SeqCst);
        // Some were on their way here when the order came.
        node.send_strays_home();
        if sample.movable == 0 {
            pages.offer_leftovers();
        }
        let sample = Sample { owned_bytes: pages.owned_bytes(), ..sample };
        node.send_samples((sample != last_sent).then(|| sample.clone()));
        last_sent = sample;
        if let Some(director) = &mut director {
            director.on_tick(elapsed);
        }
    }
}

/// What the watcher does about this node's pages, less often than every tick.
struct Pages {
    node: &'static Node,
    owned: u64,
    count_at: Instant,
    /// The gathering for which offers have been made, and how many.
    offered: (u32, u32),
    offer_at: Instant,
}

impl Pages {
    fn new(node: &'static Node) -> Pages {
        let now = Instant::now();
        Pages { node, owned: 0, count_at: now, offered: (0, 0), offer_at: now }
    }

    fn owned_bytes(&mut self) -> u64 {
        let began = Instant::now();
        if began >= self.count_at {
            self.owned = self.node.memory.owned_frames();
            self.count_at = began + (began.elapsed() * COUNTING_SHARE).min(Duration::from_secs(2));
        }
        self.owned * PAGE_SIZE
    }

    fn offer_leftovers(&mut self) {
        let (node, gathering) = (self.node, self.node.placer.gathered_in.load(SeqCst));
        if self.offered.0 != gathering {
            (self.offered, self.offer_at) = ((gathering, 0), Instant::now());
        }
        if node.is_deserted() && self.offered.1 < OFFERS && Instant::now() >= self.offer_at {
            self.offered.1 += 1;
            self.offer_at = Instant::now() + BETWEEN_OFFERS * self.offered.1.pow(2);
            let target = node.place(node.id.0.into());
            node.tell_placer(target, Message::Leftovers(node.memory.held_hottest_first()));
        }
    }
}
