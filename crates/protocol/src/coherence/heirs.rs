//! A page that nodes queue for goes straight from each to the next.
//!
//! ```text
//! home --Bequest--> last in line --Part--> heir --Part--> its heir ...
//! ```
//!
//! A write of one page always ends with the requester as its only holder. So the home need not
//! wait for `Done` to grant the next turn: it names an *heir*, and the requester treats that as a
//! recall once the page has come. A turn then takes one message's time, and not three.
//!
//! A bequest can overtake anything, and its receiver acts on it as soon as it owns the page. So a
//! node that may still own the page from an earlier turn is given no heir.
//!
//! The home's lists still change in turn order. An heir's turn becomes an ordinary one when the
//! turn before it is done, and a `Done` that comes sooner is kept until then.

use serde::{Deserialize, Serialize};
use tessellate_types::{NodeId, PageSet};

use super::line::Line;
use super::message::{Body, Done, Goal, Grant, Recall, Request};
use super::{Host, Site};

/// Readers share one turn, but that and the next write take as long as this many bequests.
const MOST_READERS_IN_A_ROW: usize = 6;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Heirs {
    /// In order of turn.
    named: Vec<Heir>,
    /// Futex operations have had to wait for these pages, and would wait longer behind heirs.
    visited: PageSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Heir {
    pub grant: Grant,
    pub done: Option<Done>,
}

/// Whether a request is best served by making it an heir, which gets the page to itself and nothing
/// else. `behind` is the rest of the queue.
pub(super) fn suits<'a>(request: Request, behind: impl Iterator<Item = &'a Request>) -> bool {
    let mut rivals = behind.filter(|it| it.need == request.need);
    match request.goal {
        Goal::Write => request.want.is_empty() || rivals.next().is_some(),
        // A copy would be taken away again at once.
        Goal::Read => rivals.take(MOST_READERS_IN_A_ROW).any(|it| it.goal == Goal::Write),
        Goal::Adopt | Goal::Discard => false,
    }
}

impl Heirs {
    /// Puts `node` in line behind the write that is taking a page from `owner`, if that can be done.
    pub fn name<H: Host>(
        &mut self,
        site: &mut Site<H>,
        node: NodeId,
        write: Grant,
        owner: Option<NodeId>,
    ) -> bool {
        let page = write.need;
        let heirs = || self.named.iter().map(|heir| heir.grant).filter(|grant| grant.need == page);
        let last = heirs().next_back().unwrap_or(write).requester;
        // If so, its `Done` has been overtaken.
        let is_in_line = heirs().chain([write]).any(|grant| grant.requester == node);
        let is_full = heirs().count() >= site.fan_out.heirs.into();
        if owner == Some(last) || is_in_line || is_full || self.visited.overlaps(page) {
            return false;
        }
        let (goal, still_shared) = (Goal::Write, PageSet::EMPTY);
        let grant =
            Grant { requester: node, goal, need: page, pages: page, still_shared, parts: 1 };
        self.named.push(Heir { grant, done: None });
        site.send(last, Body::Bequest(Recall { grant, pages: page, send: page }));
        true
    }

    /// Returns whether `done` was an heir's.
    pub fn keep(&mut self, from: NodeId, done: Done) -> bool {
        let is_it = |heir: &&mut Heir| (heir.grant.requester, heir.grant.need) == (from, done.need);
        self.named.iter_mut().find(is_it).map(|heir| heir.done = Some(done)).is_some()
    }

    /// The turn at `need` is over.
    pub fn take_next(&mut self, need: PageSet) -> Option<Heir> {
        let index = self.named.iter().position(|heir| heir.grant.need == need)?;
        Some(self.named.remove(index))
    }

    /// `waiting` are the pages that visits wait for. They are remembered while they are `busy`.
    pub fn note_visits(&mut self, waiting: PageSet, busy: PageSet) {
        self.visited = (self.visited | waiting) & busy;
    }
}

impl<C> Line<C> {
    /// Bequests of pages that have come are now ordinary recalls.
    pub fn honour_bequests(&mut self) {
        let owned = self.has.owned;
        self.recalls.extend(self.bequests.extract_if(.., |recall| owned.covers(recall.pages)));
    }
}
