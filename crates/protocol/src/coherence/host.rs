use tessellate_types::{Access, Addr, Extent, NodeId, PageSet};

use super::Message;
use crate::Ticket;
use crate::futex::Answer;

/// What the protocol needs from the node that runs it. No method blocks, or calls back in.
///
/// Guest threads keep running throughout, and may store to any writable page between two calls.
/// The sets of pages passed are never empty.
pub trait Host {
    /// The bytes of some pages of one extent.
    type Content;

    /// `to` may be this node.
    fn send(&mut self, to: NodeId, message: Message<Self::Content>);

    /// An `acquire` has ended.
    fn resolve(&mut self, ticket: Ticket, outcome: Outcome);
    /// News of a futex operation that started here.
    fn answer(&mut self, ticket: Ticket, answer: Answer);

    /// Takes at least `least` and at most `most` frames from the node's budget, and says how many.
    fn reserve(&mut self, least: u32, most: u32) -> Result<u32, NoRoom>;
    /// Gives frames back, whether they were used or not.
    fn unreserve(&mut self, frames: u32);

    /// Makes absent pages appear, with no moment at which they allow more than `access`.
    fn install(&mut self, extent: Extent, pages: PageSet, content: &Self::Content, access: Access);
    /// Once this returns, no thread can store to the pages.
    fn protect(&mut self, extent: Extent, pages: PageSet);
    fn unprotect(&mut self, extent: Extent, pages: PageSet);
    fn copy(&mut self, extent: Extent, pages: PageSet) -> Self::Content;
    /// Once this returns, no thread can load from the pages.
    fn remove(&mut self, extent: Extent, pages: PageSet);
    /// The word is in an installed page.
    fn load(&mut self, word: Addr) -> u32;

    /// Saves these pages for the checkpoint that is being written. They are write-protected.
    fn preserve(&mut self, extent: Extent, pages: PageSet);

    /// Policy: which of these pages, wanted but not needed elsewhere, this node would rather keep
    /// as they are.
    fn withhold(&mut self, extent: Extent, wanted: PageSet) -> PageSet;
}

/// How an `acquire` ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    /// The pages are held, though perhaps unpopulated, and stay so until the ticket is released.
    Pinned,
    /// No copy of the pages is left anywhere.
    Discarded,
    /// The node must evict something before it asks again.
    NoRoom,
}

/// The node's memory budget is used up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct NoRoom;
