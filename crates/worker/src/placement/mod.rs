//! This node's part in `--placement auto`: see [`tessellate_policy::placement`].
//!
//! Every node samples its threads and does as it is told. Node 0 also runs the controller. Nothing
//! here is saved in a checkpoint, and threads and pages move only by the ordinary means.

mod census;
mod director;
mod legacies;
mod meter;
mod profile;
mod reclaim;

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use census::Census;
use director::Director;
pub use legacies::Legacies;
pub use meter::Meter;
use parking_lot::Mutex;
pub use profile::Profile;
use reclaim::Reclaimer;
use tessellate_policy::placement::{self as policy, Move, Sample, Site, TICK, Team};
use tessellate_protocol::coherence::Goal;
use tessellate_types::{Extent, JobTime, NodeId, PAGE_SIZE, PageSet};
use tessellate_wire::{Decision, Placement};

use crate::directory::Directory;
use crate::link::Link;
use crate::mailbox::Mailbox;
use crate::memory::Memory;
use crate::messages::{Peer, PlacementMessage};
use crate::sampler::Sampler;
use crate::threads::ThreadTable;

const DIRECTOR: NodeId = NodeId(0);
/// Counting a node's pages may take one part in this many of a core.
const COUNTING_SHARE: u32 = 500;
/// But a node that is filling counts them this many times on the way.
const RECOUNTS: u64 = 32;
/// A node that threads have left offers its pages this many times, since some may be passed over.
const OFFERS: u32 = 3;
const BETWEEN_OFFERS: Duration = Duration::from_millis(200);

pub struct Placer {
    link: &'static Link,
    memory: &'static Memory,
    census: Census,
    /// Present if placement is automatic, and there is a choice.
    pub meter: Option<Meter>,
    director: Mutex<Option<Director>>,
    width: AtomicU16,
    /// Known only to the director's node, which makes nearly all threads meanwhile.
    has_scouts_out: AtomicBool,
    held_until: AtomicU64,
    /// What a test has put in the place of the controller's choice.
    pub ordered_width: Mutex<Option<u16>>,
    /// How often the width has changed.
    era: AtomicU32,
    /// The last era that began with a gathering, or zero.
    gathered_in: AtomicU32,
    reclaimer: Reclaimer,
    /// By a serial stretch. Any node but the director clears this as it offers them.
    are_blocks_wanted: AtomicBool,
    pub legacies: Legacies,
    /// Those that have come since the last tick. A node says nothing while its sample stays the same.
    reports: Mutex<Vec<(NodeId, Sample)>>,
    pub decisions: Mutex<Vec<Decision>>,
}

impl Placer {
    pub fn new(
        link: &'static Link,
        memory: &'static Memory,
        threads: &'static ThreadTable,
    ) -> Placer {
        let plan = &link.plan;
        let is_spread = plan.placement == Placement::Spread && plan.nodes > 1;
        link.cores.set_gathered(link.id == DIRECTOR && !is_spread);
        Placer {
            link,
            memory,
            census: Census(threads),
            meter: (plan.placement != Placement::Spread && plan.nodes > 1).then(Meter::default),
            director: Mutex::default(),
            width: AtomicU16::new(1),
            has_scouts_out: AtomicBool::new(false),
            held_until: AtomicU64::new(0),
            ordered_width: Mutex::default(),
            era: AtomicU32::new(0),
            gathered_in: AtomicU32::new(0),
            reclaimer: Reclaimer::default(),
            are_blocks_wanted: AtomicBool::new(false),
            legacies: Legacies::default(),
            reports: Mutex::default(),
            decisions: Mutex::default(),
        }
    }

    /// How many nodes the threads belong on.
    pub fn width(&self) -> u16 {
        self.width.load(SeqCst)
    }

    pub fn is_spread(&self) -> bool {
        self.width.load(SeqCst) > 1
    }

    fn may_widen(&self) -> bool {
        self.width.load(SeqCst) < self.link.plan.nodes
    }

    /// Where the process's `ordinal`-th thread starts.
    pub fn place(&self, ordinal: u64) -> NodeId {
        let width: usize = self.width.load(SeqCst).into();
        match self.link.plan.placement {
            Placement::Spread => policy::spread(ordinal, self.link.plan.nodes),
            Placement::Restless => policy::spread(ordinal, width as u16),
            _ => policy::deal(ordinal, &self.link.plan.capacities[..width]),
        }
    }

    /// The same, for a thread that is being made.
    pub fn place_in(&'static self, team: &mut Team, parent: &Mailbox, ordinal: u64) -> NodeId {
        let nodes = &self.link.plan.capacities;
        let site = Site::at(parent.status.wait_state.stack_pointer());
        if team.add(site, ordinal, nodes[0], self.link.now()) {
            parent.admission().lead();
            if self.director.lock().as_mut().is_some_and(|it| it.on_team(site)) {
                team.start_at_first_node();
            }
        }
        let is_auto = self.link.plan.placement == Placement::Auto;
        if is_auto && self.link.id != DIRECTOR && team.sends_maker_home() {
            self.census.send_one(&parent.status, DIRECTOR);
        }
        let is_dealing = is_auto && self.link.id == DIRECTOR && !self.has_scouts_out.load(SeqCst);
        if is_dealing && let Some(end) = team.hold(&nodes[..self.width.load(SeqCst).into()]) {
            self.on_message(PlacementMessage::Hold(end));
        }
        match self.link.plan.placement {
            Placement::Auto if self.has_scouts_out.load(SeqCst) => DIRECTOR,
            Placement::Auto => team.deal(&nodes[..self.width.load(SeqCst).into()]),
            _ => self.place(ordinal),
        }
    }

    pub fn on_message(&'static self, message: PlacementMessage) {
        match message {
            PlacementMessage::Samples(samples) => self.reports.lock().extend(samples),
            PlacementMessage::Width(width) => {
                self.pass_down(|| PlacementMessage::Width(width));
                self.reclaimer.cancel();
                let era = self.era.fetch_add(1, SeqCst) + 1;
                self.meter.iter().for_each(Meter::forget_fetches);
                self.census.forget_hands();
                let before = self.width.swap(width, SeqCst);
                self.link.cores.set_gathered(self.link.id == DIRECTOR && width == 1);
                if width < before {
                    self.gathered_in.store(era, SeqCst);
                    self.send_strays_home();
                } else if self.link.plan.placement == Placement::Restless {
                    // Threads that sleep much would otherwise stay gathered, and test nothing.
                    self.census.send_idle(self.link.id, |tid| self.place(tid.0 as u64));
                }
            }
            PlacementMessage::Move(order) if order.from != self.link.id => {
                self.pass_move_down(order)
            }
            PlacementMessage::Move(order) => self.census.send(order),
            PlacementMessage::Hold(end) => {
                self.pass_down(|| PlacementMessage::Hold(end));
                self.held_until.fetch_max(end.0, SeqCst);
            }
            PlacementMessage::Leftovers(pages) => {
                if self.gathered_in.load(SeqCst) == self.era.load(SeqCst) {
                    self.reclaimer.add(self.link, self.memory, Goal::Write, pages);
                }
            }
            PlacementMessage::WantSmallBlocks => {
                self.pass_down(|| PlacementMessage::WantSmallBlocks);
                self.are_blocks_wanted.store(true, SeqCst);
            }
            PlacementMessage::SmallBlocks(pages) => {
                if self.are_blocks_wanted.load(SeqCst) {
                    self.reclaimer.add(self.link, self.memory, Goal::Read, pages);
                }
            }
            PlacementMessage::Legacy(pages) => self.legacies.add(pages, self.link.now()),
        }
    }

    /// For a new thread: see [`Team::hold`].
    pub fn await_rest_of_team(&self) {
        while let left = JobTime(self.held_until.load(SeqCst)).since(self.link.now())
            && !left.is_zero()
        {
            thread::sleep(left);
        }
    }

    /// A thread here is exiting, and has left blocks in these pages.
    pub fn bequeath(&self, pages: Vec<(Extent, PageSet)>) {
        self.tell(DIRECTOR, PlacementMessage::Legacy(pages));
    }

    /// Whether a gathering has left this node out.
    fn is_deserted(&self) -> bool {
        self.gathered_in.load(SeqCst) > 0 && self.link.id.0 >= self.width.load(SeqCst)
    }

    fn send_strays_home(&self) {
        if self.is_deserted() {
            self.census.send_all(|tid| self.place(tid.0 as u64));
        }
    }

    /// Samples go up the tree, with those that have come from below since the last tick.
    fn send_samples(&self, own: Option<Sample>) {
        let mut reports = self.reports.lock();
        reports.extend(own.map(|sample| (self.link.id, sample)));
        if self.link.id != DIRECTOR && !reports.is_empty() {
            let samples = PlacementMessage::Samples(std::mem::take(&mut reports));
            drop(reports);
            let parent = self.link.mesh.tree().parent(self.link.id);
            self.tell(if parent == NodeId::LAUNCHER { DIRECTOR } else { parent }, samples);
        }
    }

    /// Orders come down the launcher's tree, with the director in the launcher's place. All take that
    /// way, so a node gets them in the order in which they were given.
    fn pass_down(&self, order: impl Fn() -> PlacementMessage) {
        let tree = self.link.mesh.tree();
        let siblings = tree.children(NodeId::LAUNCHER).skip(1).filter(|_| self.link.id == DIRECTOR);
        for node in siblings.chain(tree.children(self.link.id)) {
            self.tell(node, order());
        }
    }

    /// `order` is for another node.
    fn pass_move_down(&self, order: Move) {
        self.tell(
            self.link.mesh.tree().next_hop(self.link.id, order.from),
            PlacementMessage::Move(order),
        );
    }

    fn tell(&self, to: NodeId, message: PlacementMessage) {
        self.link.tell(to, Peer::Placement(message));
    }
}

/// The thread that takes this node's samples.
pub fn watch(placer: &'static Placer, directory: &'static Directory, sampler: &'static Sampler) {
    let link = placer.link;
    let Some(meter) = &placer.meter else { return };
    tessellate_sys::thread::mark_latency_critical();
    *placer.director.lock() =
        (link.id == DIRECTOR).then(|| Director::new(placer, directory, sampler));
    let (mut pages, mut last_sent) = (Pages::new(placer), Sample::default());
    let (mut last_tick, mut pages_sent, mut line_misses) = (Instant::now(), 0, 0);
    loop {
        thread::sleep(TICK);
        let elapsed = std::mem::replace(&mut last_tick, Instant::now()).elapsed();
        let census = placer.census.take();
        let sample = meter.read(elapsed, census.clone().unwrap_or_default());
        // Threads that a checkpoint or a fork has stopped say nothing about the program.
        if census.is_none() {
            continue;
        }
        // Some were on their way here when the order came.
        placer.send_strays_home();
        if sample.movable == 0 {
            pages.offer_leftovers();
        }
        if link.id != DIRECTOR && placer.are_blocks_wanted.swap(false, SeqCst) {
            let pages = reclaim::small_blocks(placer.memory);
            placer.tell(DIRECTOR, PlacementMessage::SmallBlocks(pages));
        }
        let sent_before = std::mem::replace(&mut pages_sent, sampler.pages_sent());
        let send_rate = ((pages_sent - sent_before) * PAGE_SIZE) as f64 / elapsed.as_secs_f64();
        let owned_bytes = pages.owned_bytes();
        let is_growing = owned_bytes > last_sent.owned_bytes;
        let is_borrowing = std::mem::replace(&mut line_misses, sampler.line_misses()) < line_misses;
        let mut sample = Sample { owned_bytes, is_growing, is_borrowing, send_rate, ..sample };
        if placer.memory.bulk.intake.left_to_copy.load(SeqCst) > 0 {
            sample.note_streaming();
        }
        placer.send_samples((sample != last_sent).then(|| sample.clone()));
        last_sent = sample;
        if let Some(director) = &mut *placer.director.lock() {
            director.on_tick(elapsed);
        }
    }
}

/// What the watcher does about this node's pages, less often than every tick.
struct Pages {
    placer: &'static Placer,
    owned: u64,
    count_at: Instant,
    /// Frames in use at the last count.
    reserved: u64,
    /// The gathering for which offers have been made, and how many.
    offered: (u32, u32),
    offer_at: Instant,
}

impl Pages {
    fn new(placer: &'static Placer) -> Pages {
        let now = Instant::now();
        Pages { placer, owned: 0, count_at: now, reserved: 0, offered: (0, 0), offer_at: now }
    }

    fn owned_bytes(&mut self) -> u64 {
        let began = Instant::now();
        let frames = &self.placer.memory.frames;
        if began >= self.count_at
            || frames.reserved() > self.reserved + frames.marks.budget / RECOUNTS
        {
            self.reserved = frames.reserved();
            self.owned = self.placer.memory.dirty_frames();
            self.count_at = began + (began.elapsed() * COUNTING_SHARE).min(Duration::from_secs(2));
        }
        self.owned * PAGE_SIZE
    }

    fn offer_leftovers(&mut self) {
        let (placer, gathering) = (self.placer, self.placer.gathered_in.load(SeqCst));
        if self.offered.0 != gathering {
            (self.offered, self.offer_at) = ((gathering, 0), Instant::now());
        }
        if placer.is_deserted() && self.offered.1 < OFFERS && Instant::now() >= self.offer_at {
            self.offered.1 += 1;
            self.offer_at = Instant::now() + BETWEEN_OFFERS * self.offered.1.pow(2);
            let target = placer.place(placer.link.id.0.into());
            placer.tell(
                target,
                PlacementMessage::Leftovers(reclaim::held_hottest_first(placer.memory)),
            );
        }
    }
}
