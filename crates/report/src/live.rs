//! A job as it is now.

use serde::{Deserialize, Serialize};
use tessellate_figures::{Doing, Totals};

use crate::run::{Event, HotRow, Node};
use crate::words::{bytes, counted, fit, host_list, ratio, time};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Live {
    pub program: String,
    pub state: String,
    pub wall_s: f64,
    pub epoch: u64,
    pub checkpoints_committed: u64,
    /// Since the last that this launcher committed.
    pub checkpoint_age_s: Option<f64>,
    pub recoveries: u64,
    /// What the job is waiting for, if it is stalled.
    pub stall: Option<String>,
    /// The children for which a checkpoint is waiting.
    pub checkpoint_awaits: Option<String>,
    pub nodes: Vec<Node>,
    /// How many of them the threads are on.
    pub nodes_in_use: usize,
    /// The last few, oldest first.
    pub events: Vec<Event>,
    /// Of the last few seconds.
    pub pages: Vec<HotRow>,
    pub locks: Vec<HotRow>,
}

pub(crate) const PAGES: [Doing; 2] = [Doing::Page, Doing::FoughtPage];

impl Node {
    /// How many threads are doing these, on average.
    pub fn now(&self, doings: &[Doing]) -> f64 {
        self.rate(|it| it.seconds(doings))
    }

    pub(crate) fn rate(&self, count: impl Fn(&Totals) -> f64) -> f64 {
        ratio(count(&self.recent), self.recent.watched_micros as f64 / 1e6)
    }
}

impl Live {
    pub fn now(&self, doings: &[Doing]) -> f64 {
        self.nodes.iter().fold(0.0, |sum, node| sum + node.now(doings))
    }

    pub fn cores(&self) -> u32 {
        self.nodes.iter().map(|node| node.cores).sum()
    }

    pub fn guest_bytes(&self) -> u64 {
        self.nodes.iter().map(|node| node.guest_bytes).sum()
    }

    /// If the threads are not on all nodes.
    pub(crate) fn restraint(&self) -> Option<String> {
        (self.nodes_in_use < self.nodes.len()).then(|| match self.nodes_in_use {
            ..=1 => "threads kept on one node".into(),
            count => format!("threads kept on {count} nodes"),
        })
    }

    pub(crate) fn last_checkpoint(&self) -> String {
        let age = self
            .checkpoint_age_s
            .map_or("not saved yet".into(), |it| format!("saved {it:.0} s ago"));
        self.checkpoint_awaits.iter().fold(age, |age, it| format!("{age} (waiting for {it})"))
    }
}

/// What a job has to work with.
pub fn resources_line(live: &Live) -> String {
    format!(
        "running on {} ({}) with {} and {} of memory",
        counted(live.nodes.len(), "node"),
        fit(&host_list(live.nodes.iter().map(|node| &*node.host)), 200),
        counted(live.cores() as usize, "core"),
        bytes(live.nodes.iter().map(|node| node.memory_bytes as f64).sum()),
    )
}

pub fn progress_line(live: &Live, width: usize) -> String {
    let news = match (&live.stall, &*live.state) {
        (Some(stall), _) => format!("STALLED: {stall}"),
        (None, "running") => format!(
            "{:.0}/{} cores busy, {}, {}, {}",
            live.now(&[Doing::Computing]),
            live.cores(),
            live.restraint().unwrap_or_else(|| {
                format!(
                    "{:.0} wait for pages, {:.0} for locks",
                    live.now(&PAGES),
                    live.now(&[Doing::Lock])
                )
            }),
            bytes(live.guest_bytes() as f64),
            live.last_checkpoint(),
        ),
        (None, state) => state.into(),
    };
    fit(&format!("[{}] {news}", time(live.wall_s)), width)
}
