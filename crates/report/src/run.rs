//! What is known of a run. Pipelines read its JSON: add fields freely, but rename none.

use std::fmt;

use serde::{Deserialize, Serialize};
use tessellate_figures::{Doing, Totals};

use crate::outlook::NativeRun;
use crate::words::ratio;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Run {
    /// Without its directory or its arguments, which may say whose data it read.
    pub program: String,
    pub version: String,
    pub state: String,
    pub wall_s: f64,
    /// Of the program's threads, in all epochs.
    pub cpu_s: f64,
    pub children: Children,
    pub is_always_spread: bool,
    /// For how long the threads were on more than one node.
    pub spread_s: f64,
    /// On one node's cores without Tessellate, if the user has timed that.
    pub native_s: Option<f64>,
    /// The same on another number of cores.
    pub second_native: Option<NativeRun>,
    /// What the real job takes without Tessellate, on one of the machines that are asked about.
    pub whole_job_s: Option<f64>,
    /// Between the nodes, if that is known.
    pub round_trip_s: Option<f64>,
    /// Of the last epoch.
    pub nodes: Vec<Node>,
    /// How long each part of the timeline is.
    pub slice_s: f64,
    pub timeline: Vec<Totals>,
    pub events: Vec<Event>,
    pub traffic: Traffic,
    pub pages: Vec<HotRow>,
    pub mappings: Vec<HotRow>,
    pub instructions: Vec<HotRow>,
    pub locks: Vec<HotRow>,
    pub conditions: Vec<HotRow>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Node {
    pub host: String,
    pub address: String,
    pub cores: u32,
    /// The most of the program's memory that it may hold.
    pub memory_bytes: u64,
    pub threads: usize,
    pub cpu_s: f64,
    pub guest_bytes: u64,
    pub peak_guest_bytes: u64,
    pub silent_s: f64,
    /// Since the epoch began, and in the last second or so.
    pub total: Totals,
    pub recent: Totals,
}

/// The processes that the program started, and theirs. They run natively on the launching machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Children {
    pub cpu_s: f64,
    /// The binary of the process that was seen to have used the most.
    pub busiest: String,
    pub busiest_cpu_s: f64,
    /// The programs that were last seen running, and have no children themselves.
    pub latest: Vec<String>,
    /// When that was, if they still are; and for how long any has been.
    #[serde(skip)]
    pub seen_at: Option<std::time::Instant>,
    pub running_s: f64,
    /// Those for which a checkpoint has been put off, until one is committed.
    pub holding_up: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub at_s: f64,
    pub kind: EventKind,
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Epoch,
    Spread,
    Gather,
    Checkpoint,
    Stall,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// How many neighbouring nodes share a row.
    pub group_size: u16,
    /// By sender, then by receiver.
    pub bytes: Vec<Vec<u64>>,
}

/// Something that threads waited for. All but the times describe one typical wait.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HotRow {
    pub waited_s: f64,
    pub fought_s: f64,
    /// When, on average.
    pub at_s: f64,
    pub data: Location,
    pub code: Location,
    pub caller: Option<Location>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Location {
    pub address: u64,
    pub mapping: String,
    /// The address as `addr2line` and `objdump` know it, if the mapping is of a program or library.
    pub in_file: Option<u64>,
    pub symbol: Option<String>,
}

/// The activities of a thread that has work to do.
pub const BUSY: [Doing; 5] =
    [Doing::Computing, Doing::Core, Doing::Page, Doing::FoughtPage, Doing::Lock];

impl Run {
    /// The last quarter of a job that is still running.
    pub(crate) fn latest_part(&self) -> Option<Run> {
        let slices = self.timeline.len() / 4;
        (self.state == "running" && slices > 1).then(|| {
            let timeline = self.timeline[self.timeline.len() - slices..].to_vec();
            Run { timeline, native_s: None, ..self.clone() }
        })
    }

    pub fn totals(&self) -> Totals {
        self.timeline.iter().copied().sum()
    }

    pub fn cores(&self) -> u32 {
        self.nodes.iter().map(|node| node.cores).sum()
    }

    /// The sum of the nodes' peaks, in which a copied page counts each time.
    pub fn peak_guest_bytes(&self) -> u64 {
        self.nodes.iter().map(|node| node.peak_guest_bytes).sum()
    }

    pub fn count(&self, kind: EventKind) -> usize {
        self.events.iter().filter(|event| event.kind == kind).count()
    }

    pub fn is_from_busy_host(&self) -> bool {
        self.share_of_host() < 0.6
    }

    /// How much of the time in which threads seemed to compute they really had a core.
    pub fn share_of_host(&self) -> f64 {
        (self.cpu_s / self.totals().seconds(&[Doing::Computing])).min(1.0)
    }
}

impl Children {
    /// What to tell the user, if they have used more CPU time than this.
    pub fn outweigh(&self, cpu_s: f64) -> Option<String> {
        // If the work is in many short processes, the one that was seen may be only their shell.
        let name = if self.busiest_cpu_s > self.cpu_s / 10.0 { &self.busiest } else { "NAME" };
        (self.cpu_s > cpu_s.max(1.0)).then(|| {
            format!(
                "the work is in a child process, which runs natively on the launching machine: to \
                 spread it, add --binary {}",
                crate::words::fit(name, usize::MAX)
            )
        })
    }
}

impl Traffic {
    pub fn total(&self) -> u64 {
        self.bytes.iter().flatten().sum()
    }

    /// How much of it is sent or received by one node beyond an even share, from 0 to 1.
    pub fn hub_share(&self) -> f64 {
        let sent = self.bytes.iter().map(|row| row.iter().sum::<u64>());
        let received =
            (0..self.bytes.len()).map(|to| self.bytes.iter().flat_map(|row| row.get(to)).sum());
        let most = sent.chain(received).max().unwrap_or(0);
        let even = ratio(1.0, self.bytes.len() as f64);
        ratio(ratio(most as f64, self.total() as f64) - even, 1.0 - even).max(0.0)
    }
}

impl HotRow {
    /// The instruction, and who called its library.
    pub fn site(&self) -> String {
        match &self.caller {
            Some(caller) => format!("{}, called from {caller}", self.code),
            None => self.code.to_string(),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match (&self.symbol, self.in_file) {
            (Some(symbol), _) => write!(f, "{symbol} in {}", self.mapping),
            (None, Some(address)) => write!(f, "{}+{address:#x}", self.mapping),
            (None, None) => write!(f, "{:#x} in {}", self.address, self.mapping),
        }
    }
}

impl Node {
    /// Three heartbeats have been missed.
    pub const SILENT_S: f64 = 3.0;
}
