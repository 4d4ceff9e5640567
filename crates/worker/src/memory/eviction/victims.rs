//! The evictor's way round the node's extents. [`tessellate_policy::Worth`] explains the laps.

use tessellate_policy::Lap;
use tessellate_types::{Extent, PageSet, Region};

use crate::memory::Locked;
use crate::node::Node;

#[derive(Clone, Copy)]
pub enum Choice {
    ByWorth,
    /// Whole extents, beginning with those that have gone longest without a fault.
    Oldest,
}

/// How far a lap has got.
#[derive(Default)]
pub struct Hand {
    lap: Lap,
    /// The last is next.
    left: Vec<Extent>,
}

/// What came of visiting one extent.
pub struct Victim {
    pub extent: Extent,
    pub dropped: PageSet,
    /// These should go too, but another node must take them.
    pub dirty: PageSet,
}

/// Drops pages as it goes, and ends once every kind of page has had a turn.
pub struct Victims<'a> {
    node: &'static Node,
    hand: &'a mut Hand,
    laps_left: u64,
    /// Set if they are not chosen by worth.
    oldest: Option<Vec<Extent>>,
}

impl Victims<'_> {
    pub fn new<'a>(node: &'static Node, choice: Choice, hand: &'a mut Hand) -> Victims<'a> {
        let oldest = matches!(choice, Choice::Oldest).then(|| newest_first(node));
        Victims { node, hand, laps_left: Lap::CYCLE, oldest }
    }

    fn next_extent(&mut self) -> Option<Extent> {
        if let Some(oldest) = &mut self.oldest {
            return oldest.pop();
        }
        if self.hand.left.is_empty() {
            self.laps_left = self.laps_left.checked_sub(1)?;
            let lap = self.hand.lap.next();
            for shard in &self.node.memory.shards {
                shard.lock().notes.worth.retain(|_, worth| !worth.is_stale(lap));
            }
            *self.hand = Hand { lap, left: newest_first(self.node) };
        }
        self.hand.left.pop()
    }
}

impl Iterator for Victims<'_> {
    type Item = Victim;

    fn next(&mut self) -> Option<Victim> {
        let extent = self.next_extent()?;
        let mut shard = self.node.shard(extent);
        let has = shard.holdings(extent);
        let victims = match self.oldest {
            Some(_) => has.resident,
            None => {
                let worth = shard.state.notes.worth.entry(extent).or_default();
                worth.visit(extent, self.hand.lap, has.resident, has.dirty())
            }
        };
        let dropped = shard.step(extent, |shard, host| shard.drop_spares(host, extent, victims));
        shard.on_evicted(extent, dropped);
        Some(Victim { extent, dropped, dirty: victims & has.dirty() })
    }
}

impl Node {
    /// Whether pages of this extent are being evicted, or are bound to be, so that more of it is no
    /// bargain.
    pub fn is_squeezed(&'static self, extent: Extent, region: Region) -> bool {
        let frames = &self.memory.frames;
        self.plan.shortcuts.ranked_eviction
            && frames.reserved() > frames.marks.tight()
            && (region.span.len() > self.plan.memory_budget_bytes
                || self.shard(extent).state.notes.worth.contains_key(&extent))
    }
}

impl Locked {
    pub fn on_evicted(&mut self, extent: Extent, pages: PageSet) {
        self.state.notes.worth.entry(extent).and_modify(|worth| worth.on_evicted(pages));
    }
}

/// The extents with resident pages, by their last fault.
fn newest_first(node: &Node) -> Vec<Extent> {
    let mut extents = Vec::new();
    for shard in &node.memory.shards {
        let shard = shard.lock();
        let resident = shard.protocol.all_holdings().filter(|(_, has)| !has.resident.is_empty());
        extents.extend(resident.map(|(extent, _)| {
            (shard.notes.heat.get(&extent).copied().unwrap_or_default().last_fault(), extent)
        }));
    }
    extents.sort_unstable();
    extents.into_iter().rev().map(|(_, extent)| extent).collect()
}
