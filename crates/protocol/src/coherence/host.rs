use std::time::Duration;

use tessellate_types::{Access, Addr, Extent, NodeId, PART_EXTENTS, Page, PageSet};

use super::{Goal, Message};
use crate::Ticket;
use crate::futex::Answer;
use crate::mapping::Asker;

/// What the protocol needs from the node that runs it. No method blocks, or calls back in.
///
/// Guest threads keep running throughout, and may store to any writable page between two calls.
/// The sets of pages passed are never empty. If their extent [is of parts](Extent::is_parts), so are they.
pub trait Host {
    /// The bytes of some pages of one extent.
    type Content;

    /// The parts of a page, for each of their extents. A model may have fewer.
    const PARTS: &'static [PageSet] = &[PageSet::ALL; PART_EXTENTS];

    /// Only notes it. Actions are carried out once the step is over, and may overtake each other.
    fn act(&mut self, action: Action<Self::Content>);

    /// Takes at least `least` and at most `most` frames from the node's budget, and says how many.
    fn reserve(&mut self, least: u32, most: u32) -> Result<u32, NoRoom>;
    /// Gives frames back, whether they were used or not.
    fn unreserve(&mut self, frames: u32);

    /// Makes absent pages appear, with no moment at which they allow more than `access`.
    fn install(&mut self, extent: Extent, pages: PageSet, content: &Self::Content, access: Access);
    /// For an eviction, a split or a join, whose thread waits anyway. It is done when this returns.
    fn shoot_down(&mut self, shootdown: Shootdown);
    fn unprotect(&mut self, extent: Extent, pages: PageSet);
    fn copy(&mut self, extent: Extent, pages: PageSet) -> Self::Content;
    /// The word is in an installed page or [part](Addr::in_parts).
    fn load(&mut self, word: Addr) -> u32;
    fn word_in(content: &Self::Content, word: Addr) -> u32;

    /// Pages that are out of the page tables begin or cease to be kept here, which fills their frames.
    fn note_kept(&mut self, _: Extent, _: PageSet, _are_kept: bool) {}

    /// The markers of these split pages come or go. Each takes up a frame that was reserved.
    fn mark_split(&mut self, extent: Extent, pages: PageSet, is_marked: bool);
    /// One extent of the parts of a page, whose content is given.
    fn parts_from_page(page: &Self::Content, parts: Extent) -> Self::Content;
    /// The opposite, given each extent in order.
    fn page_from_parts(page: Page, parts: Vec<Self::Content>) -> Self::Content;

    /// Saves these pages for the checkpoint that is being written. They are write-protected.
    fn preserve(&mut self, extent: Extent, pages: PageSet);

    /// Pages that are known to have no file, so that a guess may make them Modified.
    fn anonymous(&self, _: Extent) -> PageSet {
        PageSet::EMPTY
    }

    /// Whether this node's copies may be older than their files, so that only owners may supply them.
    fn doubts_copies(&self) -> bool {
        false
    }

    /// Policy: which of these pages, wanted for `goal` but not needed, this node would rather keep
    /// as they are.
    fn withhold(&mut self, extent: Extent, wanted: PageSet, goal: Goal) -> PageSet;
    /// Policy: how much longer this node would rather keep these pages, which another node needs
    /// for `goal`. It is asked again then, until [`LONGEST_HOLD`](super::LONGEST_HOLD) is used up.
    fn hold(&mut self, extent: Extent, needed: PageSet, goal: Goal) -> Duration;
}

/// What follows from a step, besides what the [`Host`] does at once.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action<C> {
    /// Perhaps to this node.
    Send(NodeId, Message<C>),
    /// An `acquire` has ended.
    Resolve(Ticket, Outcome),
    /// News of a futex operation that started here.
    Answer(Ticket, Answer),
    /// Call [`Shard::on_timer`](super::Shard::on_timer) after this long.
    SetTimer(Extent, Duration),
    /// Carry it out, and then call [`Shard::on_shootdown`](super::Shard::on_shootdown).
    Shootdown(Shootdown),
    /// Have the keeper of these pages recall their lines, and then call [`Shard::end_loan`](super::Shard::end_loan).
    Close(Extent, PageSet),
    /// Have that reader give its excerpt back, and then call [`Shard::unseal`](super::Shard::unseal).
    RecallExcerpt(Asker),
}

/// A change to the page tables that every core must have seen before it counts as done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Shootdown {
    pub extent: Extent,
    pub pages: PageSet,
    pub revocation: Revocation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Revocation {
    /// No thread can store to the pages.
    Protect,
    /// No thread can load from them either, and their frames are gone.
    Drop,
}

/// How an `acquire` ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    /// The pages are held, and stay so until the ticket is released. Some may have to be filled.
    Pinned { is_populated: bool },
    /// No copy of the pages is left anywhere.
    Discarded,
    /// The node must evict something before it asks again.
    NoRoom,
}

/// The node's memory budget is used up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct NoRoom;
