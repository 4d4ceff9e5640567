//! The node's pages: the coherence protocol, driven against the window and the network.
//!
//! - Each step runs in a locked [`shard`], and the [`driver`] carries out what it asks for.
//! - The [`cached_mappings`] say which addresses may be touched, and [`frames`] how many pages may be here.
//! - Pages are kept by [`holds`], and leave by [`eviction`] or [`discard`].
//! - When a job is gathered, the directory follows by [`migration`], and that node may [`mod@reclaim`] pages.

mod cached_mappings;
mod content;
mod discard;
mod driver;
mod eviction;
mod frames;
mod holds;
mod huge;
pub mod migration;
mod reclaim;
mod shard;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use antidote::Mutex;
pub use cached_mappings::CachedMappings;
pub use content::Content;
pub use discard::{MOST_SWEEPS, Sweep, sweep};
pub use eviction::{adopt, evict};
use frames::Frames;
use holds::Alarms;
pub use holds::end_holds;
use huge::Unsettled;
pub use huge::make_huge_pages;
pub use reclaim::reclaim;
pub use shard::Locked;
use shard::{Notes, ShardState, shard_index};
use tessellate_policy::{HugeSpeculation, Lookups, Updates};
use tessellate_protocol::coherence::{ExtentSnapshot, Shard};
use tessellate_types::{Extent, NodeId, PAGE_SIZE, Span, WINDOW};
use tessellate_wire::{Placement, Plan};

use crate::checkpoint::Saving;
use crate::node::Node;

/// Page-table calls are made under a shard's lock, so there are many more shards than cores.
const SHARDS: usize = 128;
/// Nobody needs more pages than this at once, so the smallest budget can make room for them.
pub const MOST_NEEDED_PAGES: u32 = 16;
/// How long to give the evictor before asking for room again.
pub const ROOM_RETRY: Duration = Duration::from_micros(250);

pub struct Memory {
    shards: Vec<Mutex<ShardState>>,
    pub frames: Frames,
    pub updates: Mutex<Updates>,
    pub lookups: Mutex<Lookups>,
    speculations: Mutex<HugeSpeculation>,
    alarms: Alarms,
    unsettled: Unsettled,
    /// So that no transfer starts while a cut is being made. Read under a shard's lock.
    refusing_offers: AtomicBool,
    saving: Mutex<Option<Arc<Saving>>>,
    /// On the central node: whether it wants the other homes' entries.
    keeping_directory: Mutex<bool>,
}

impl Memory {
    pub fn new(me: NodeId, plan: &Plan) -> Memory {
        let centralized = plan.shortcuts.directory_migration && plan.placement != Placement::Spread;
        let shard = |_| {
            let protocol = Shard::new(me, plan.nodes, plan.fan_out);
            let protocol = if centralized { protocol.centralized() } else { protocol };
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
            updates: Mutex::default(),
            lookups: Mutex::default(),
            speculations: Mutex::new(HugeSpeculation::new(
                plan.memory_budget_bytes / tessellate_sys::HUGE_PAGE_SIZE,
            )),
            alarms: Alarms::default(),
            unsettled: Unsettled::default(),
            refusing_offers: AtomicBool::new(false),
            saving: Mutex::new(None),
            keeping_directory: Mutex::new(centralized),
        }
    }

    pub fn refuse_offers(&self, refuse: bool) {
        self.refusing_offers.store(refuse, Ordering::SeqCst);
    }

    pub fn awaits_nothing(&self) -> bool {
        self.shards.iter().all(|shard| shard.lock().protocol.awaits_nothing())
    }

    /// Every snapshot of the cut has been preserved.
    pub fn end_saving(&self) {
        *self.saving.lock() = None;
    }
}

impl Node {
    /// Prepares for a heap to grow over `span`, and on to the end of its extent.
    pub fn open_ahead(&'static self, span: Span) {
        for extent in Extent::covering(span) {
            let ahead = Span { start: span.start.max(extent.span().start), ..extent.span() };
            let shard = self.shard(extent);
            if (shard.holdings(extent).resident & extent.pages_in(ahead)).is_empty() {
                self.cached_mappings.preopen(ahead);
            }
        }
    }

    /// See [`Shard::cut`].
    pub fn cut(
        &self,
        saving: Arc<Saving>,
        can_reuse: impl Fn(Extent) -> bool,
    ) -> Vec<ExtentSnapshot> {
        *self.memory.saving.lock() = Some(saving);
        // One walk of the page tables, and one interruption of the other cores.
        self.window.write_protect(WINDOW);
        self.memory.shards.iter().flat_map(|shard| shard.lock().protocol.cut(&can_reuse)).collect()
    }
}
