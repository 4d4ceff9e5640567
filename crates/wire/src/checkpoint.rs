//! The workers' part in saving and restoring a job.
//!
//! Each step of a round goes to every node, and the next waits for all their answers:
//!
//! | Step | Answer | Once all have answered |
//! |---|---|---|
//! | `Begin` | `Begun` | the links are nearly empty |
//! | `Stop` | `Stopped` | no thread runs, though some may be on their way to another node |
//! | `Settle` | `Settled` | every thread has arrived, and every page has exactly one owner |
//! | `Cut` | `Cut` | the moment is fixed |
//! | `Save` | `Saved`, much later | memory is on two machines |
//!
//! `Resume` lets the threads go on, and is not answered. It comes straight after `Save`, unless they are
//! to stay stopped. Before `Cut` it gives the round up. One round ends before the next begins.
//!
//! A job is restored by `Shares` and `Load`, answered by `Loaded`, and then `Start`. If any node has
//! kept pages, `Quiesce` and `RestoreCopies` come before that, and are answered in the same way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_linux::Thread;
use tessellate_store::{Catalog, Error as StoreError, Stripe};
use tessellate_types::{Block, Checkpoint, NodeId, Region, Segment, Span, Tid, VectorState};

/// With no more than this in flight on each link, a checkpoint's pause need not wait long for it.
pub const DRAINED_BYTES: u64 = 1 << 20;
/// How long threads run on while the links drain. Their own misses may keep the links full.
pub const DRAIN_PATIENCE: Duration = Duration::from_secs(3);
/// How long threads wait for a disk that takes nothing. It is well short of the silence that loses a
/// node, since whoever waits for it may be handling messages.
pub const DISK_PATIENCE: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Lets prefetches and large reads finish. No more are made until `Resume`.
    Begin,
    /// With a patience, the answer may be `Busy`.
    Stop(Option<Duration>),
    /// How many threads all nodes together said that they have sent to this one.
    Settle {
        arrivals: u64,
    },
    /// Only what differs from `base` is saved. That is the committed checkpoint, unless it cannot be relied on.
    Cut {
        checkpoint: Checkpoint,
        base: Option<Checkpoint>,
        cleaning: Cleaning,
    },
    Save {
        stripes: Vec<Stripe>,
        /// The node beside the usual store for the second copy. With a mirror, it may be this very one.
        partner: NodeId,
        /// Say so whenever saving has stood still for this long.
        patience: Duration,
    },
    Resume,
    /// If this checkpoint is still being saved, answer `Saved` without waiting for any disk.
    GiveUp(Checkpoint),
    /// What this node is to load. What does not fit its budget is passed on to others.
    Shares(Vec<Share>),
    Load(Box<Load>),
    /// Start no more transfers, and see the last ones through.
    Quiesce,
    RestoreCopies,
    Start(Vec<ThreadImage>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Progress {
    Begun,
    /// How many threads this node has sent to each node in this epoch, itself included. On the way
    /// up the tree these are added into one, which leaves the others empty.
    Stopped {
        sent: Vec<u64>,
    },
    Busy(Busy),
    Settled,
    /// With the homes of the threads that have only come for a lock.
    Cut(NodeImage, CutSize, BTreeMap<Tid, NodeId>),
    Saved(Result<SavedPages, StoreError>),
    Loaded(Result<Loaded, String>),
}

/// Bounds the unchanged pages that a node saves afresh, so that older segments can go.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cleaning {
    /// What its part's segments should hold at most, besides its pages.
    pub most_dead_bytes: u64,
    /// What it may write for that.
    pub room_bytes: u64,
    /// Threads may be held for this checkpoint, so whatever can wait for the next is left.
    pub is_in_haste: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CutSize {
    /// Of the pages that may have changed.
    pub most_bytes: u64,
    /// Of those that will be written, by a sample.
    pub likely_bytes: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Loaded {
    /// The copies that turned out to be damaged, each with its store.
    pub damaged: BTreeSet<(Segment, String)>,
    /// From the stores, and from what the last worker had left.
    pub read_bytes: u64,
    pub kept_bytes: u64,
}

/// A thread has not stopped, because its call cannot be interrupted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Busy {
    /// For all of the patience.
    Late,
    /// It is the very call that was late before, so it was not waited for again.
    Still,
}

/// The whole of a stopped thread: new, migrating, or in a checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ThreadImage {
    pub thread: Thread,
    pub vector_state: VectorState,
    pub cpu_time: Duration,
    /// How many times it has migrated.
    pub moves: u64,
    /// The user chose its node, so automatic placement leaves it there for now.
    pub placed_by_hand: bool,
}

/// All that one node holds at a cut, bar its pages. No thread is in a futex queue by then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeImage {
    pub threads: Vec<ThreadImage>,
    pub regions: Vec<Region>,
    /// Where the program has asked for huge pages.
    pub huge: Vec<Span>,
    /// Only node 0's counts.
    pub heap: Span,
    /// Its share of what the process has used since the job began.
    pub cpu_time: Duration,
    /// Its share of the process's memory at the cut, and the whole process's most as far as it knows.
    pub peak_bytes: u64,
    pub earlier_peak_bytes: u64,
}

/// The pages that one node owned at a cut.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedPages {
    /// Says where each page is.
    pub index: Block,
    /// All that must be kept, the index's own among them.
    pub segments: BTreeSet<Segment>,
    /// The memory that the pages take when loaded, without those of zeroes.
    pub resident_bytes: u64,
    pub zero_bytes: u64,
    /// What this checkpoint added to each copy.
    pub written_bytes: u64,
    /// The node's cores and link that saving took from the program, as time for the whole node.
    pub cost: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Load {
    /// Those of all the nodes that were saved.
    pub regions: Vec<Region>,
    pub huge: Vec<Span>,
    pub heap: Span,
    /// What the process had used. Node 0 carries it on.
    pub cpu_time: Duration,
    pub peak_bytes: u64,
    pub catalog: Catalog,
    /// Those of all the nodes that were saved, if kept pages are to be used.
    pub indexes: Option<Vec<Block>>,
}

/// Share `number` of a part that is cut into `of` about equal shares.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Share {
    pub index: Block,
    pub number: u16,
    pub of: u16,
}
