//! What a job's threads were found doing.
//!
//! Each node looks at its threads fifty times a second, and sends what is new with its heartbeat.
//! Nodes on the way up the tree [merge](Figures::merge) what they pass on. Times, counts and
//! addresses are all that there is here: never what the guest keeps at an address.

mod hot;
mod totals;

use std::collections::BTreeMap;
use std::time::Duration;

pub use hot::{Area, Hot, Place, Spot, Subject};
use serde::{Deserialize, Serialize};
use tessellate_types::{JobTime, NodeId, Tid};
pub use totals::{Doing, Totals};

/// The timeline's resolution.
pub const SLICE: Duration = Duration::from_millis(100);
/// Traffic is counted between at most this many groups of nodes.
pub const GROUPS: u16 = 32;
/// Of each subject, in one message.
const SPOTS: usize = 48;
const WAITS: usize = 4;

/// All that is new, from some of the nodes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Figures {
    /// By the job clock, counted in [`SLICE`]s.
    pub slices: BTreeMap<u64, Totals>,
    /// The only part that grows with the number of nodes, as heartbeats do.
    pub nodes: BTreeMap<NodeId, Totals>,
    pub hot: Hot,
    /// Bytes from one [`group`] to another.
    pub traffic: BTreeMap<(u16, u16), u64>,
    /// The worst of those that are still going on.
    pub waits: Vec<LongWait>,
    pub layouts: Vec<Layout>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LongWait {
    pub node: NodeId,
    pub thread: Tid,
    pub doing: Doing,
    pub waited: Duration,
    pub data: Place,
}

/// Automatic placement spread or gathered the threads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    pub at: JobTime,
    pub nodes: u16,
    pub reason: String,
}

impl Figures {
    pub fn merge(&mut self, other: Figures) {
        other.slices.into_iter().for_each(|(at, it)| *self.slices.entry(at).or_default() += it);
        other.nodes.into_iter().for_each(|(node, it)| *self.nodes.entry(node).or_default() += it);
        other.traffic.into_iter().for_each(|(way, it)| *self.traffic.entry(way).or_default() += it);
        self.hot.merge(other.hot, SPOTS);
        self.layouts.extend(other.layouts);
        self.waits.extend(other.waits);
        keep_worst(&mut self.waits);
    }
}

/// A program may leave a thread asleep on a lock for days, but a page should come at once.
pub fn keep_worst(waits: &mut Vec<LongWait>) {
    waits.sort_by_key(|it| std::cmp::Reverse((it.doing.is_for_page(), it.waited)));
    waits.truncate(WAITS);
}

pub fn slice_at(time: JobTime) -> u64 {
    time.0 / SLICE.as_nanos() as u64
}

/// How many neighbouring nodes make a group.
pub fn group_size(nodes: u16) -> u16 {
    nodes.div_ceil(GROUPS).max(1)
}

pub fn group(node: NodeId, nodes: u16) -> u16 {
    node.0 / group_size(nodes)
}

#[cfg(test)]
mod tests {
    use tessellate_types::Addr;

    use super::*;

    fn from(node: u16) -> Figures {
        let (mut figures, mut totals) = (Figures::default(), Totals::default());
        totals[Doing::Page] = 10;
        figures.slices.insert(7, totals);
        figures.traffic.extend((0..GROUPS).map(|to| ((group(NodeId(node), 1000), to), 1)));
        let place = |addr| Place { addr: Addr(addr), area: Area::Unknown };
        for (addr, micros) in [(1 << 40, 10), (node.into(), 5)] {
            let data = place(addr);
            let spot =
                Spot { micros, fought_micros: 0, data, code: data, caller: None, slice: 7.0 };
            figures.hot.add(Subject::Page, data.addr, spot);
        }
        let doing = if node == 3 { Doing::Page } else { Doing::Lock };
        let (node, waited) = (NodeId(node), Duration::from_secs(node.into()));
        figures.waits.push(LongWait { node, thread: Tid(1), doing, waited, data: place(0) });
        figures
    }

    #[test]
    fn a_thousand_nodes_merge_into_bounded_tables_that_keep_the_worst() {
        let mut all = Figures::default();
        (0..1000).for_each(|node| all.merge(from(node)));
        assert_eq!(all.slices[&7][Doing::Page], 10_000);
        assert_eq!((all.traffic.len(), all.traffic.values().sum()), (32 * 32, 32_000u64));
        let pages = all.hot.ranked(Subject::Page);
        assert_eq!((pages.len(), pages[0].0, pages[0].1.micros), (SPOTS, Addr(1 << 40), 10_000));
        assert_eq!(Vec::from_iter(all.waits.iter().map(|it| it.node.0)), [3, 999, 998, 997]);
    }
}
