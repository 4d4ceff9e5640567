//! What a pager is lent for one step.

use smallvec::SmallVec;
use tessellate_protocol::coherence::{Action, Message, NoRoom, Shootdown};
use tessellate_types::{Access, Addr, Extent, JobTime, NodeId, PART_EXTENTS, Page, PageSet};

/// They are carried out once the pager is unlocked, and may overtake each other.
pub type Actions<C> = SmallVec<[Action<C>; 4]>;

pub struct Context<'a, M: Machine> {
    pub machine: M,
    pub now: JobTime,
    pub actions: &'a mut Actions<M::Content>,
}

/// A node's page tables and its budget of frames. No method blocks, or calls back in.
///
/// Those that are not described here are as in the protocol's
/// [`Host`](tessellate_protocol::coherence::Host).
pub trait Machine {
    type Content;

    const PARTS: &'static [PageSet] = &[PageSet::ALL; PART_EXTENTS];

    /// Whether to finish this within the step, or else to leave it among the actions. It is a
    /// message to this very node, or a shootdown. One that is left can share an interrupt with others.
    fn is_prompt(&mut self, action: &Action<Self::Content>) -> bool;
    /// Sees each message as it is made.
    fn on_send(&mut self, to: NodeId, message: &Message<Self::Content>);

    fn reserve(&mut self, least: u32, most: u32) -> Result<u32, NoRoom>;
    fn unreserve(&mut self, frames: u32);

    /// Threads need not be able to use parts until [`Machine::allow`] says so.
    fn install(&mut self, extent: Extent, pages: PageSet, content: &Self::Content, access: Access);
    fn unprotect(&mut self, extent: Extent, pages: PageSet);
    /// It is done when this returns.
    fn shoot_down(&mut self, shootdown: Shootdown);
    fn copy(&mut self, extent: Extent, pages: PageSet) -> Self::Content;
    fn load(&mut self, word: Addr) -> u32;
    fn word_in(content: &Self::Content, word: Addr) -> u32;
    fn preserve(&mut self, extent: Extent, pages: PageSet);
    fn doubts_copies(&self) -> bool;
    fn anonymous(&self, _: Extent) -> PageSet {
        PageSet::EMPTY
    }
    fn note_kept(&mut self, _: Extent, _: PageSet, _are_kept: bool) {}

    fn mark_split(&mut self, extent: Extent, pages: PageSet, is_marked: bool);
    /// A split page has a *shadow* frame for its parts while its marker or any of them is here.
    fn set_shadow(&mut self, page: Page, exists: bool);
    /// Lets threads use parts that are installed with at least this access.
    fn allow(&mut self, extent: Extent, parts: PageSet, access: Access);
    fn parts_from_page(page: &Self::Content, parts: Extent) -> Self::Content;
    fn page_from_parts(page: Page, parts: Vec<Self::Content>) -> Self::Content;
}
