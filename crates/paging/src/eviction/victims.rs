//! The evictor's way round the node's extents. [`tessellate_policy::Worth`] explains the laps.

use tessellate_policy::Lap;
use tessellate_protocol::coherence::Shard;
use tessellate_types::{Backing, Extent, Page, PageSet};

use crate::memory::{Driver, Memory};
use crate::messages::Content;

#[derive(Clone, Copy)]
pub enum Choice {
    ByWorth,
    /// Whole extents, beginning with those that have gone longest without a fault. Only this takes kept pages.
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
    memory: &'static Memory,
    hand: &'a mut Hand,
    laps_left: u64,
    /// Set if they are not chosen by worth.
    oldest: Option<Vec<Extent>>,
}

impl Victims<'_> {
    pub fn new<'a>(memory: &'static Memory, choice: Choice, hand: &'a mut Hand) -> Victims<'a> {
        let oldest = matches!(choice, Choice::Oldest).then(|| newest_first(memory));
        Victims { memory, hand, laps_left: Lap::CYCLE, oldest }
    }

    fn next_extent(&mut self) -> Option<Extent> {
        if let Some(oldest) = &mut self.oldest {
            return oldest.pop();
        }
        if self.hand.left.is_empty() {
            self.laps_left = self.laps_left.checked_sub(1)?;
            let lap = self.hand.lap.next();
            self.memory.forget_stale_worth(lap);
            *self.hand = Hand { lap, left: newest_first(self.memory) };
        }
        self.hand.left.pop()
    }
}

impl Iterator for Victims<'_> {
    type Item = Victim;

    fn next(&mut self) -> Option<Victim> {
        let extent = self.next_extent()?;
        let mut shard = self.memory.shard(extent);
        let has = shard.holdings(extent);
        let victims = match self.oldest {
            Some(_) => has.resident,
            None => {
                shard.policy.extents.worth(extent).visit(
                    extent,
                    self.hand.lap,
                    has.resident,
                    has.dirty(),
                ) - shard.protocol.lent(extent)
            }
        };
        drop(shard);
        let dropped =
            self.memory.step(extent, |shard, host| shard.drop_spares(host, extent, victims));
        let dropped = dropped | drop_zeroes(self.memory, extent, victims & has.dirty());
        self.memory.shard(extent).policy.extents.on_evicted(extent, dropped);
        Some(Victim { extent, dropped, dirty: (victims & has.dirty()) - dropped })
    }
}

/// A page of anonymous memory is filled as writable even for a load, or on a guess. If it is still
/// all zeroes, its mapping can supply it again. Returns those that went.
fn drop_zeroes(memory: &'static Memory, extent: Extent, mut pages: PageSet) -> PageSet {
    let (rights, mut dropped) = (&memory.cached_mappings, PageSet::EMPTY);
    send_for_rights(memory, extent, pages - rights.pages(extent, |_| true));
    pages &= rights.pages(extent, |region| region.mapping.backing == Backing::Zeroes);
    while let Some(slot) = pages.slots().next()
        && let Some(region) = rights.region(extent.page(slot).addr())
    {
        let (region, these) = (region.clip(extent.span()), pages & extent.pages_in(region.span));
        pages -= these;
        let drop = |shard: &mut Shard<Content>, host: &mut Driver| {
            // A first look, so that pages in real use keep the right to be written.
            let mapped = shard.holdings(extent).framed() - shard.withdrawn(extent);
            let here = (these & mapped).slots();
            let zeroes = here.filter(|&slot| is_zeroes(memory, extent.page(slot)));
            let zeroes: PageSet = zeroes.map(PageSet::single).collect();
            shard.drop_unwritten(host, extent, zeroes, |content| zeroes - content.stored())
        };
        if region.mapping.backing == Backing::Zeroes {
            let step = |shard: &mut _, host: &mut Driver| {
                rights.while_mapped(region, || drop(shard, host))
            };
            dropped |= memory.step(extent, step).unwrap_or_default();
        }
    }
    dropped
}

/// Rights go with any change to a mapping, and no thread here may ever ask for them again. If some
/// of these pages are zeroes, a later round must know whether they have a file.
fn send_for_rights(memory: &'static Memory, extent: Extent, unknown: PageSet) {
    if unknown.is_empty() || extent.is_parts() {
        return;
    }
    let shard = memory.shard(extent);
    let mapped = shard.holdings(extent).framed() - shard.protocol.withdrawn(extent);
    let mut here = (unknown & mapped).slots().map(|slot| extent.page(slot));
    let zeroes = here.find(|&page| is_zeroes(memory, page));
    drop(shard);
    zeroes.inspect(|page| memory.cached_mappings.send_for(page.addr(), memory.link.id));
}

/// A full node asks this of all its pages in every round, and most give themselves away at once.
fn is_zeroes(memory: &Memory, page: Page) -> bool {
    const FIRST_LOOK: usize = 128;
    let (mut start, zeroes) = ([0; FIRST_LOOK], [0; FIRST_LOOK]);
    memory.window.copy_out(page.addr(), &mut start);
    start == zeroes
        && Content::copy(memory.window, page.extent(), page.as_set()).stored().is_empty()
}

/// The extents with resident pages, by their last fault.
fn newest_first(memory: &Memory) -> Vec<Extent> {
    let mut extents =
        memory.survey(|extent, has, at| (!has.resident.is_empty()).then_some((at, extent)));
    extents.sort_unstable();
    extents.into_iter().rev().map(|(_, extent)| extent).collect()
}
