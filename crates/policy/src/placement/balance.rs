//! Sharing threads among nodes in proportion to their cores.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_types::{Capacity, JobTime, NodeId};

use super::{Site, WINDOW};

/// A node with this many threads for each core hides their misses, so more would gain nothing.
const SATURATED: f64 = 1.5;
/// So few threads may be the stages of a pipeline, which make teams of their own.
const STAGES: u64 = 3;
const LARGE_TEAM: u64 = 64;
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// It outlasts a few misses.
const HOLD: Duration = Duration::from_millis(20);
const LONGEST_HOLD: Duration = Duration::from_secs(2);
/// Brief teams that follow each other closely pass for one large team, and must still be spread.
const LONGEST_ROW: u64 = 8;

/// Deals threads round the nodes. The main thread is number zero.
pub fn spread(ordinal: u64, nodes: u16) -> NodeId {
    NodeId((ordinal % u64::from(nodes)) as u16)
}

/// Gives each node in turn a thread for each of its cores. Threads that are made one after another
/// tend to use neighbouring bytes.
pub fn deal(ordinal: u64, nodes: &[Capacity]) -> NodeId {
    let mut all = (0..).zip(nodes).flat_map(|(id, node)| (0..node.cores).map(move |_| NodeId(id)));
    all.nth((ordinal % seats(nodes)) as usize).expect("there are that many seats")
}

fn seats(nodes: &[Capacity]) -> u64 {
    nodes.iter().map(|node| u64::from(node.cores)).sum()
}

/// The threads that one parent makes in one loop, as they are dealt.
#[derive(Default)]
pub struct Team {
    site: Site,
    size: u64,
    /// Of the parent's team before this one.
    last_size: u64,
    /// Of its first thread.
    ordinal: u64,
    /// Of its latest thread, and how many threads others have made since its first.
    latest: u64,
    strangers: u64,
    began: JobTime,
    at: JobTime,
    has_slept: bool,
    held_until: JobTime,
}

impl Team {
    /// Returns whether the team has just become too large for the `first` node.
    pub fn add(&mut self, site: Site, ordinal: u64, first: Capacity, now: JobTime) -> bool {
        // The maker of a large team may be held up by its own threads, or by the layout that changes for
        // them. It has not finished until it sleeps.
        let is_large = self.size.max(self.last_size) >= LARGE_TEAM;
        let pause = if is_large && !self.has_slept { LONGEST_PAUSE } else { WINDOW };
        if self.size == 0 || site != self.site || now.since(self.at) >= pause {
            *self = Team {
                site,
                last_size: self.size,
                ordinal,
                latest: ordinal,
                began: now,
                ..Team::default()
            };
            if self.last_size > first.cores.into() {
                self.start_at_first_node();
            }
        }
        self.strangers += ordinal.saturating_sub(self.latest + 1);
        (self.size, self.latest, self.at) = (self.size + 1, ordinal, now);
        self.size == u64::from(first.cores).max(STAGES) + 1
    }

    /// Its maker waits for some thread.
    pub fn on_sleep(&mut self) {
        self.has_slept = true;
    }

    /// Until when new threads should wait to start, if that is due to be put later.
    ///
    /// They read their maker's stack and the C library's lists, which it writes for every thread. Once
    /// they run on other nodes, each further thread costs it several round trips.
    pub fn hold(&mut self, nodes: &[Capacity]) -> Option<JobTime> {
        let is_large =
            self.size > STAGES && self.size.max(self.last_size).max(seats(nodes)) >= LARGE_TEAM;
        let is_brisk =
            !self.has_slept && self.strangers == 0 && self.at.since(self.began) < LONGEST_HOLD;
        let is_due = is_large
            && is_brisk
            && nodes.len() > 1
            && self.held_until.since(self.at) < HOLD * 2 / 3;
        is_due.then(|| self.at + HOLD).inspect(|&end| self.held_until = end)
    }

    /// Whether it has just become so large that its maker had better be on the first node. Each thread
    /// costs it a call to the launcher, and what they leave is listed there.
    pub fn sends_maker_home(&self) -> bool {
        self.size == LARGE_TEAM && self.strangers == 0
    }

    /// The job has been spread for this team, whose threads so far are on the first node.
    pub fn start_at_first_node(&mut self) {
        self.ordinal = 0;
    }

    /// Where its latest thread goes. A team starts at a node's first core, so if its threads take
    /// turns at an array, each node's share is aligned as the array is. If it is as large as the
    /// last, each node's threads are in one row.
    ///
    /// Parents that make threads side by side share one round. With one each, they fall into step.
    pub fn deal(&self, nodes: &[Capacity]) -> NodeId {
        if self.strangers >= self.size {
            return deal(self.latest, nodes);
        }
        // What follows a large team may be a pipeline, whose stages belong beside its files.
        if self.size <= STAGES && self.last_size >= LARGE_TEAM.max(4 * seats(nodes)) {
            return NodeId(0);
        }
        let first = seats(&nodes[..deal(self.ordinal, nodes).index()]);
        let per_core = if self.size <= self.last_size { self.last_size / seats(nodes) } else { 1 };
        let longest = (LONGEST_ROW / u64::from(nodes[0].cores)).max(1);
        deal(first + (self.size - 1) / per_core.clamp(1, longest), nodes)
    }
}

/// Some threads should change nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub from: NodeId,
    pub to: NodeId,
    pub threads: u32,
    pub are_busy: bool,
    /// The others may have stopped by the time that it is carried out, and left only the thread that collects their results.
    pub spares_oldest: bool,
}

/// The moves that even out `busy` threads. None leaves a node where it has a core to itself. Unless
/// the layout `is_new`, a thread's pages are moved only for an idle core or from a saturated node
/// to one that is not.
///
/// A node with no cores is emptied.
pub fn balance(mut busy: Vec<u32>, nodes: &[Capacity], is_new: bool) -> Vec<Move> {
    let load = |node: usize, threads: u32| match threads {
        0 => 0.0,
        _ => f64::from(threads) / f64::from(nodes[node].cores),
    };
    let mut moves: Vec<Move> = Vec::new();
    loop {
        let by_load = |extra: u32| {
            let busy = &busy;
            move |a: &usize, b: &usize| {
                load(*a, busy[*a] + extra).total_cmp(&load(*b, busy[*b] + extra))
            }
        };
        let from = (0..nodes.len()).max_by(by_load(0)).expect("there is a node");
        let to = (0..nodes.len()).min_by(by_load(1)).expect("there is a node");
        let (here, there) = (load(from, busy[from]), load(to, busy[to] + 1));
        let is_worth_it = is_new
            || nodes[from].cores == 0
            || there <= 1.0
            || (there <= SATURATED && here > SATURATED);
        if here <= there.max(1.0) || !is_worth_it {
            return moves;
        }
        busy[from] -= 1;
        busy[to] += 1;
        let (from, to) = (NodeId(from as u16), NodeId(to as u16));
        match moves.iter_mut().find(|it| (it.from, it.to) == (from, to)) {
            Some(earlier) => earlier.threads += 1,
            None => moves.push(Move {
                from,
                to,
                threads: 1,
                are_busy: true,
                spares_oldest: nodes[from.index()].cores > 0,
            }),
        }
    }
}

#[test]
fn parents_that_make_threads_side_by_side_do_not_pick_one_node() {
    let nodes = [Capacity { cores: 1, memory_bytes: 1 << 30 }; 3];
    let mut teams: [Team; 3] = Default::default();
    let mut make = |parent: usize, ordinal| {
        teams[parent].add(Site::default(), ordinal, nodes[0], JobTime::default());
        teams[parent].deal(&nodes).0
    };
    assert_eq!([make(0, 3), make(1, 6), make(2, 9)], [0; 3]);
    assert_eq!([make(0, 10), make(1, 11), make(2, 12)], [1, 2, 0]);
}

#[test]
fn a_pause_while_the_layout_changes_does_not_begin_another_team() {
    let (first, mut team) = (Capacity { cores: 8, memory_bytes: 1 << 30 }, Team::default());
    let mut announced = |site, ordinals: std::ops::Range<u64>, now| {
        ordinals.filter(|&ordinal| team.add(Site::at(site), ordinal, first, now)).count()
    };
    assert_eq!(announced(1, 1..100, JobTime(0)), 1);
    assert_eq!(announced(2, 100..110, JobTime(0)), 1);
    assert_eq!(announced(2, 110..200, JobTime(0) + 2 * WINDOW), 0);
}
