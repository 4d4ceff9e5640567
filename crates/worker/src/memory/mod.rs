//! The node's pages: the coherence protocol, driven against the window and the network.

mod content;
pub mod custody;
mod discard;
mod driver;
mod eviction;
mod frames;
mod holds;
mod hot;
mod huge;
mod reclaim;
mod view;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use antidote::{Mutex, MutexGuard};
pub use content::Content;
pub use discard::{MOST_SWEEPS, Sweep, sweep};
use driver::Driver;
pub use eviction::{adopt, evict};
use frames::Frames;
pub use holds::end_holds;
use holds::{Alarms, Hold};
use hot::HotPages;
pub use hot::by_chance;
use huge::Unsettled;
pub use huge::make_huge_pages;
pub use reclaim::reclaim;
use rustc_hash::FxHashMap;
use tessellate_policy::locks::Locks;
use tessellate_policy::{Heat, HugeBets, Lookups, Updates, Worth};
use tessellate_protocol::coherence::{Holdings, Piece, Shard};
use tessellate_types::{Access, Addr, Extent, NodeId, PAGE_SIZE, Page, Span, WINDOW};
use tessellate_wire::{Placement, Plan};
pub use view::View;

use crate::checkpoint::Saving;
use crate::network::errands::Due;
use crate::node::Node;

/// Page-table calls are made under a shard's lock, so there are many more shards than cores.
const SHARDS: usize = 128;
/// Nobody needs more pages than this at once, so the smallest budget can make room for them.
pub const MOST_NEEDED_PAGES: u32 = 16;
/// How long to give the evictor before asking for room again.
pub const ROOM_RETRY: Duration = Duration::from_micros(250);

/// What is known of an extent that has had no fault for this long can be forgotten.
const COLD: Duration = Duration::from_secs(20);
const COLD_IF_GONE: Duration = Duration::from_secs(1);

pub struct Memory {
    shards: Vec<Mutex<ShardState>>,
    pub frames: Frames,
    pub hot: HotPages,
    pub updates: Mutex<Updates>,
    pub lookups: Mutex<Lookups>,
    bets: Mutex<HugeBets>,
    alarms: Alarms,
    unsettled: Unsettled,
    /// So that no transfer starts while a cut is being made. Read under a shard's lock.
    refusing_offers: AtomicBool,
    saving: Mutex<Option<Arc<Saving>>>,
    /// On the seat: whether it wants the other homes' entries.
    keeping_directory: Mutex<bool>,
}

struct ShardState {
    protocol: Shard<Content>,
    /// Pins that no thread needs any more, kept a little longer by policy.
    holds: Vec<Hold>,
    notes: Notes,
    /// How many of this node's threads it has woken from a futex wait.
    wakes: u64,
}

/// What policy has learnt about the shard's extents.
#[derive(Default)]
struct Notes {
    /// Only for extents that the evictor has been to.
    worth: FxHashMap<Extent, Worth>,
    heat: FxHashMap<Extent, Heat>,
    locks: FxHashMap<Extent, Locks>,
}

impl Memory {
    pub fn new(me: NodeId, plan: &Plan) -> Memory {
        let seated = plan.shortcuts.custody && plan.placement != Placement::Spread;
        let shard = |_| {
            let protocol = Shard::new(me, plan.nodes, plan.fan_out);
            let protocol = if seated { protocol.seated() } else { protocol };
            Mutex::new(ShardState {
                protocol,
                holds: Vec::new(),
                notes: Notes::default(),
                wakes: 0,
            })
        };
        Memory {
            shards: (0..SHARDS).map(shard).collect(),
            frames: Frames::new(plan.memory_budget_bytes / PAGE_SIZE),
            hot: HotPages::default(),
            updates: Mutex::default(),
            lookups: Mutex::default(),
            bets: Mutex::new(HugeBets::new(
                plan.memory_budget_bytes / tessellate_sys::HUGE_PAGE_SIZE,
            )),
            alarms: Alarms::default(),
            unsettled: Unsettled::default(),
            refusing_offers: AtomicBool::new(false),
            saving: Mutex::new(None),
            keeping_directory: Mutex::new(seated),
        }
    }

    pub fn refuse_offers(&self, refuse: bool) {
        self.refusing_offers.store(refuse, Ordering::SeqCst);
    }

    pub fn awaits_nothing(&self) -> bool {
        self.shards.iter().all(|shard| shard.lock().protocol.awaits_nothing())
    }

    /// Every piece of the cut has been preserved.
    pub fn end_saving(&self) {
        *self.saving.lock() = None;
    }
}

/// The home takes the hash's high bits, so one home's extents still use every shard.
fn shard_index(extent: Extent) -> usize {
    (extent.hash() >> 24) as usize % SHARDS
}

/// One shard, locked.
pub struct Locked {
    node: &'static Node,
    state: MutexGuard<'static, ShardState>,
    /// Dropped after the lock.
    _errands: Due,
}

impl Node {
    pub fn shard(&'static self, extent: Extent) -> Locked {
        let state = self.memory.shards[shard_index(extent)].lock();
        Locked { node: self, state, _errands: Due(self) }
    }

    /// Prepares for a heap to grow over `span`, and on to the end of its extent.
    pub fn open_ahead(&'static self, span: Span) {
        for extent in Extent::covering(span) {
            let ahead = Span { start: span.start.max(extent.span().start), ..extent.span() };
            let shard = self.shard(extent);
            if (shard.holdings(extent).resident & extent.pages_in(ahead)).is_empty() {
                self.view.set_ajar(ahead);
            }
        }
    }

    /// See [`Shard::cut`].
    pub fn cut(&self, saving: Arc<Saving>, can_reuse: impl Fn(Extent) -> bool) -> Vec<Piece> {
        *self.memory.saving.lock() = Some(saving);
        // One walk of the page tables, and one interruption of the other cores.
        self.window.write_protect(WINDOW);
        self.memory.shards.iter().flat_map(|shard| shard.lock().protocol.cut(&can_reuse)).collect()
    }

    /// The shards of two extents. The second is `None` if it is the same as the first.
    pub fn two_shards(&'static self, a: Extent, b: Extent) -> (Locked, Option<Locked>) {
        if shard_index(a) > shard_index(b) {
            let second = self.shard(b);
            return (self.shard(a), Some(second));
        }
        (self.shard(a), (shard_index(a) != shard_index(b)).then(|| self.shard(b)))
    }
}

impl Locked {
    /// Runs a step of the protocol for `extent`, and all that follows from it on this node.
    pub fn step<T>(
        &mut self,
        extent: Extent,
        step: impl FnOnce(&mut Shard<Content>, &mut Driver) -> T,
    ) -> T {
        self.release_expired_holds();
        let result = self.drive(step);
        self.release_lingering_holds(extent);
        self.watch_holds(extent);
        result
    }

    fn drive<T>(&mut self, step: impl FnOnce(&mut Shard<Content>, &mut Driver) -> T) -> T {
        let ShardState { protocol, notes, wakes, .. } = &mut *self.state;
        let mut driver = Driver {
            node: self.node,
            notes,
            wakes,
            last_taken: None,
            diverted: None,
            in_place: false,
            to_self: VecDeque::new(),
        };
        let result = step(protocol, &mut driver);
        while let Some(message) = driver.to_self.pop_front() {
            protocol.receive(&mut driver, self.node.id, message);
        }
        result
    }

    pub fn holdings(&self, extent: Extent) -> Holdings {
        self.state.protocol.holdings(extent)
    }

    /// Whether this node may access the page in this way, and has not split it.
    pub fn holds_whole(&self, page: Page, access: Access) -> bool {
        let split = self.state.protocol.split_pages(page.extent());
        (self.holdings(page.extent()).meeting(access.into()) - split).contains(page.slot())
    }

    pub fn wakes(&self) -> u64 {
        self.state.wakes
    }

    pub fn heat(&self, extent: Extent) -> Heat {
        self.state.notes.heat.get(&extent).copied().unwrap_or_default()
    }

    pub fn heat_mut(&mut self, extent: Extent) -> &mut Heat {
        self.forget_cold_before_growing();
        self.state.notes.heat.entry(extent).or_default()
    }

    pub fn locks(&mut self, extent: Extent) -> Option<&mut Locks> {
        self.state.notes.locks.get_mut(&extent)
    }

    pub fn note_lock(&mut self, word: Addr) {
        let locks = self.state.notes.locks.entry(word.page().extent()).or_default();
        locks.on_wait(word, self.node.now());
    }

    /// Or every extent that was ever here would cost memory until the job ends.
    fn forget_cold_before_growing(&mut self) {
        let ShardState { protocol, notes: Notes { heat, .. }, .. } = &mut *self.state;
        if heat.len() == heat.capacity() {
            let now = self.node.now();
            heat.retain(|&extent, heat| {
                let is_gone = protocol.holdings(extent).held.is_empty();
                now.since(heat.last_fault()) < if is_gone { COLD_IF_GONE } else { COLD }
            });
            // Otherwise a few removals would bring us straight back.
            heat.reserve(heat.len() / 4 + 1);
        }
    }
}
