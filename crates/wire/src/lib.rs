//! The messages between the launcher and the workers.
//!
//! What concerns all of them goes over a [`tree`]. The rest goes straight to or from one.
//!
//! A job starts in three steps. Each worker introduces itself with [`Answer::Hello`]. The
//! launcher sends all of them the [`Plan`], and each answers `Ready` once it can serve its peers.
//! Then node 0 is told to `Launch` the program.

mod checkpoint;
pub mod inspection;
mod shortcuts;
pub mod tree;

use std::time::Duration;

pub use checkpoint::{
    Busy, Cleaning, CutSize, DISK_PATIENCE, DRAIN_PATIENCE, DRAINED_BYTES, Load, Loaded, NodeImage,
    Progress, SavedPages, Share, Step, ThreadImage,
};
use serde::{Deserialize, Serialize};
pub use shortcuts::{Binning, Consistency, Lending, Placement, Shortcuts, Visiting};
use tessellate_linux::calls::{Call, Caller, Reply};
use tessellate_linux::{Cluster, Interrupted, Program};
use tessellate_net::{Loss, Packing};
use tessellate_protocol::loan::{Descriptor, ToBorrower, ToLender};
use tessellate_types::{Capacity, CpuModel, FanOut, NodeId, Tid, Usage};
pub use tree::{Answer, Down, Order, Up};

/// How a [`ToLauncher::Failed`] begins if more nodes would have averted it.
pub const OUT_OF_MEMORY: &str = "out of memory";
/// The same, if its host allows it no more threads.
pub const OUT_OF_THREADS: &str = "cannot start a thread";

/// Chosen by a worker, to match a reply with its call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CallId(pub u64);

#[derive(Debug, Serialize, Deserialize)]
pub enum ToWorker {
    Tree(Down),
    Launch(Program),
    Reply(CallId, Result<Reply, Interrupted>),
    Loan(Descriptor, ToBorrower),
    /// Another of these messages, which was `len` bytes long.
    Packed {
        packing: Packing,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
        len: usize,
    },
    /// A signal may be pending for this thread. Ignored if it has left: it is poked again when it
    /// arrives.
    Poke(Tid),
    /// Ignored if the thread has left.
    Migrate(Tid, NodeId),
    /// The same, for `--migrate-every`. Also ignored if the thread has had no chance to work.
    RandomMigrate(Tid, NodeId),
    /// For node 0, from `tessellate place`: use this many nodes, whatever the controller would choose.
    Place(u16),
    /// To be sent straight back, so that a slow node shows.
    Echo(tessellate_types::JobTime),
    Inspect(inspection::Inquiry),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToLauncher {
    Tree(Up),
    /// The job cannot go on. The worker exits.
    Failed(String),
    /// The worker has met a bug of ours, which a fresh one may not. It exits.
    Panicked(String),
    Call(CallId, Caller, Call),
    /// Asks for an early reply to a call that is blocked. Follows its call on the same lane.
    Cancel(CallId),
    Loan(Descriptor, ToLender),
    /// The thread now runs on the sender. Reports from different nodes can cross, so the one with
    /// the most `moves` counts.
    Arrived {
        thread: Tid,
        moves: u64,
    },
    Warning(String),
    /// A batch of the event trace.
    Trace(#[serde(with = "serde_bytes")] Vec<u8>),
    /// A peer is dead or cannot be reached. The worker stays, and whatever needs that peer stalls.
    Lost(NodeId, Loss),
    /// The saving of a cut has got no further for this long.
    SaveStalled(std::time::Duration),
    Echo(tessellate_types::JobTime),
    Finding(inspection::Finding),
}

pub const HEARTBEAT: Duration = Duration::from_secs(1);
pub const LEASE: Duration = Duration::from_secs(8);

/// What a node has to offer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub worker_pid: u32,
    /// The cores that the worker may run on.
    pub cores: u32,
    pub memory: NodeMemory,
    /// How many guest threads the host's limits leave room for.
    pub most_threads: u32,
    /// How many one worker has room for. Nodes on one host share only the former.
    pub most_threads_in_worker: u32,
    pub most_children: u32,
    /// Whether the host can run code that touches split pages.
    pub can_split_pages: bool,
    /// Whether it allows the vast writable mappings that those and our allocator need.
    pub can_reserve: bool,
    /// Going by the version of its kernel.
    pub may_lose_stores: bool,
    pub cpu_model: CpuModel,
    pub boot: Option<[u8; 16]>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NodeMemory {
    /// On the whole machine.
    pub free_bytes: u64,
    /// What the last worker here has left. It is not among the free bytes, but soon will be.
    pub kept_bytes: u64,
    /// Its cgroup's.
    pub limit_bytes: Option<u64>,
}

impl NodeMemory {
    pub fn usable_bytes(self) -> u64 {
        (self.free_bytes + self.kept_bytes).min(self.limit_bytes.unwrap_or(u64::MAX))
    }
}

/// One node's part in a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub nodes: u16,
    pub cluster: Cluster,
    /// The guest's number for this node's first core.
    pub first_cpu: u32,
    pub memory_budget_bytes: u64,
    /// Of every node.
    pub capacities: Vec<Capacity>,
    /// Of every node: what its worker may take beyond its budget, for records and page tables.
    pub margins: Vec<u64>,
    pub placement: Placement,
    pub shortcuts: Shortcuts,
    pub consistency: Consistency,
    pub fan_out: FanOut,
    pub is_traced: bool,
}

impl Plan {
    /// Plans differ only in what follows from the capacities, so one is sent to all.
    pub fn for_node(self, node: NodeId) -> Plan {
        let first_cpu = self.capacities[..node.index()].iter().map(|it| it.cores).sum();
        Plan { first_cpu, memory_budget_bytes: self.capacities[node.index()].memory_bytes, ..self }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStats {
    pub usage: Usage,
    /// Faults that waited for another node.
    pub remote_faults: u64,
    /// How long they waited: microseconds, and how many waited about that long.
    pub fault_us: Vec<(u64, u64)>,
    /// Requests that this node's part of the directory served.
    pub directory_requests: u64,
    /// Requests that this node made with no thread waiting for them.
    pub prefetch_requests: u64,
    /// Pages whose content arrived from another node.
    pub page_transfers: u64,
    pub evicted_pages: u64,
    /// How often this node split a page.
    pub split_pages: u64,
    /// Those of the remote faults that were for parts of split pages.
    pub part_misses: u64,
    pub remote_additions: u64,
    /// Those that committed.
    pub visits: u64,
    /// Sections for which a thread came here in person.
    pub stays: u64,
    /// The lines that its threads borrowed, how often one waited for a line, and how often one went to it.
    pub lines_lent: u64,
    pub line_misses: u64,
    pub line_visits: u64,
    /// With a set of locks.
    pub turns: u64,
    /// Those that it lent, and what was in them.
    pub excerpts: u64,
    pub excerpt_blocks: u64,
    pub excerpt_bytes: u64,
    /// Pages whose lines it began to lend, and those that were then needed whole.
    pub pages_kept: u64,
    pub pages_closed: u64,
    /// First touches that were answered with a huge frame.
    pub huge_first_touches: u64,
    /// Calls that waited for the origin, and those that a file on loan served instead.
    pub origin_calls: u64,
    pub calls_on_loan: u64,
    /// Input that this node took from the file itself, and not from the launcher.
    pub input_bytes_read_directly: u64,
    /// What compression took off the input that came to this node.
    pub input_bytes_saved: u64,
    /// Those of the first that went through shared memory.
    pub calls_on_lines: u64,
    /// How many extents its share of the directory has at the end.
    pub directory_entries: u64,
    /// Running threads that arrived from another node.
    pub migrations: u64,
    /// Requests for pages that had to wait for room to send them.
    pub postponed: u64,
    /// Only from the node that makes them.
    pub decisions: Vec<Decision>,
}

/// Automatic placement spread or gathered the job's threads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decision {
    /// Since the epoch began.
    pub at: Duration,
    /// How many nodes they were to use.
    pub nodes: u16,
    pub reason: String,
}
