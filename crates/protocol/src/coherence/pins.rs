//! The order in which one thread takes and gives up pins, which is what rules out deadlock.

use smallvec::SmallVec;
use tessellate_types::{Extent, Page, PageSet};

use super::{Goal, Need};
use crate::Ticket;

/// The `acquire`s of one instruction or system call. The last may still be awaited.
///
/// Other nodes may be waiting for them, so their thread must not wait for a change of mapping or
/// for room, and for pages only through [`PinSet::add`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct PinSet(SmallVec<[(Extent, Ticket); 2]>);

impl PinSet {
    /// One need for each extent, in the order in which they must be acquired.
    pub fn needs(pages: impl IntoIterator<Item = (Page, Goal)>) -> SmallVec<[Need; 2]> {
        let mut needs = SmallVec::<[Need; 2]>::new();
        for (page, goal) in pages {
            let (extent, pages) = (page.extent(), page.as_set());
            match needs.binary_search_by_key(&extent, |need| need.extent) {
                Ok(at) => {
                    needs[at].pages |= pages;
                    needs[at].goal = needs[at].goal.max(goal);
                }
                Err(at) => needs.insert(at, Need { extent, goal, pages, want: PageSet::EMPTY }),
            }
        }
        needs
    }

    /// Notes an `acquire` that is about to be made.
    pub fn add(&mut self, extent: Extent, ticket: Ticket) {
        assert!(self.0.last().is_none_or(|(last, _)| *last < extent), "this order could deadlock");
        self.0.push((extent, ticket));
    }

    /// The next to release. The awaited one goes first, so that no other's release can resolve it.
    pub fn pop(&mut self) -> Option<(Extent, Ticket)> {
        self.0.pop()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
