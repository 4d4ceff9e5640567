//! A job as it is now.

use serde::{Deserialize, Serialize};
use tessellate_figures::{Doing, Totals};

use crate::run::{HotRow, Node};
use crate::summary::table;
use crate::words::{bytes, counted, fit, ratio, time};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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
    pub nodes: Vec<Node>,
    /// Of the last few seconds.
    pub pages: Vec<HotRow>,
    pub locks: Vec<HotRow>,
}

const PAGES: [Doing; 2] = [Doing::Page, Doing::FoughtPage];
const IDLE: [Doing; 2] = [Doing::Threads, Doing::Sleep];

impl Node {
    /// How many threads are doing these, on average.
    pub fn now(&self, doings: &[Doing]) -> f64 {
        self.rate(|it| it.seconds(doings))
    }

    fn rate(&self, count: impl Fn(&Totals) -> f64) -> f64 {
        ratio(count(&self.recent), self.recent.watched_micros as f64 / 1e6)
    }
}

impl Live {
    pub fn now(&self, doings: &[Doing]) -> f64 {
        self.nodes.iter().fold(0.0, |sum, node| sum + node.now(doings))
    }
}

pub fn progress_line(live: &Live, width: usize) -> String {
    let cores: u32 = live.nodes.iter().map(|node| node.cores).sum();
    let news = match (&live.stall, &*live.state) {
        (Some(stall), _) => format!("STALLED: {stall}"),
        (None, "running") => format!(
            "{:.0}/{cores} cores busy, {:.0} wait for pages, {:.0} for locks, {}, {}",
            live.now(&[Doing::Computing]),
            live.now(&PAGES),
            live.now(&[Doing::Lock]),
            bytes(live.nodes.iter().map(|node| node.guest_bytes as f64).sum()),
            live.checkpoint_age_s.map_or("not saved".into(), |it| format!("saved {it:.0} s ago")),
        ),
        (None, state) => state.into(),
    };
    fit(&format!("[{}] {news}", time(live.wall_s)), width)
}

/// If the nodes do not fit in `height` lines, the silent come first and then those that wait most.
pub fn top(live: &Live, width: usize, height: usize) -> String {
    let mut lines = vec![
        format!(
            "{}: {} on {}, epoch {}, {}, {} recoveries",
            live.program,
            live.state,
            counted(live.nodes.len(), "node"),
            live.epoch,
            counted(live.checkpoints_committed as usize, "checkpoint"),
            live.recoveries
        ),
        progress_line(live, usize::MAX),
        // The end of a stall's reason, for which the line above has no room.
        live.stall.as_ref().and_then(|it| it.split_once("; ")).map_or("", |it| it.1).into(),
        format!("{:24}---------- threads ----------", ""),
        "node address            all  run core page lock idle    memory faults/s pages/s".into(),
    ];
    let (mut nodes, room) = (Vec::from_iter(live.nodes.iter().enumerate()), height.max(8) - 7);
    if nodes.len() > room {
        let urgency = |node: &Node| (is_silent(node), node.now(&PAGES) as u64);
        nodes.sort_by_key(|(_, node)| std::cmp::Reverse(urgency(node)));
    }
    lines.extend(nodes.iter().take(room).map(|&(index, node)| row(index, node)));
    lines.extend((nodes.len() > room).then(|| format!("and {} more", nodes.len() - room)));
    for (title, rows) in [("Hottest pages just now", &live.pages), ("Hottest locks", &live.locks)] {
        let table = table(title, rows, true);
        lines.extend((!table.is_empty()).then(String::new).into_iter().chain(table));
    }
    Vec::from_iter(lines.iter().take(height).map(|line| fit(line, width))).join("\n")
}

fn is_silent(node: &Node) -> bool {
    node.silent_s >= Node::SILENT_S
}

fn row(index: usize, node: &Node) -> String {
    let head = format!("{index:>4} {:<17} {:>4}", fit(&node.address, 17), node.threads);
    if is_silent(node) {
        return format!("{head}  silent for {}", time(node.silent_s));
    }
    let kinds: [&[Doing]; 5] = [&[Doing::Computing], &[Doing::Core], &PAGES, &[Doing::Lock], &IDLE];
    format!(
        "{head}{} {:>9} {:>8.0} {:>7.0}",
        kinds.map(|doings| format!(" {:>4.0}", node.now(doings))).concat(),
        bytes(node.guest_bytes as f64),
        node.rate(|it| it.remote_faults as f64),
        node.rate(|it| it.pages_sent as f64)
    )
}
