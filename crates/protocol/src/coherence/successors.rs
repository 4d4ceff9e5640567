//! A page that nodes queue for goes straight from each to the next.
//!
//! ```text
//! home --ForwardedRecall--> last in line --Response--> successor --Response--> its successor ...
//! ```
//!
//! A write always ends with the requester as the only holder of what it needs. So the home need not
//! wait for `Done` to grant the next transaction: it names a *successor*, and the requester treats that as a
//! recall once the page has come. A transaction then takes one message's time, and not three.
//!
//! A forwarded recall can overtake anything, and its receiver acts on it as soon as it owns the page. So a
//! node that may still own the page from an earlier transaction is given no successor.
//!
//! The home's lists still change in transaction order. A successor's transaction becomes an ordinary one when the
//! transaction before it is done, and a `Done` that comes sooner is kept until then.

use serde::{Deserialize, Serialize};
use tessellate_types::{NodeId, PageSet};

use super::extent_state::ExtentState;
use super::holder::PendingRecall;
use super::message::{Body, Done, Goal, Grant, Recall, Request};
use super::{Context, Host};

/// Readers share one transaction, but that and the next write take as long as this many forwarded recalls.
const MOST_READERS_IN_A_ROW: usize = 6;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Successors {
    /// In order of transaction.
    named: Vec<Successor>,
    /// Futex operations have had to wait for these pages, and would wait longer behind successors.
    futex_pages: PageSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Successor {
    pub grant: Grant,
    pub done: Option<Done>,
}

/// Whether a request is best served by making it a successor, which gets the page to itself and nothing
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

impl Successors {
    /// Puts `node` in line behind the write that is taking a page from `owner`, if that can be done.
    pub fn name<H: Host>(
        &mut self,
        cx: &mut Context<H>,
        node: NodeId,
        write: Grant,
        owner: Option<NodeId>,
    ) -> bool {
        let page = write.need;
        let successors = || {
            self.named.iter().map(|successor| successor.grant).filter(|grant| grant.need == page)
        };
        let last = successors().next_back().unwrap_or(write).requester;
        // If so, its `Done` has been overtaken.
        let is_in_line = successors().chain([write]).any(|grant| grant.requester == node);
        let is_full = successors().count() >= cx.fan_out.successors.into();
        if owner == Some(last) || is_in_line || is_full || self.futex_pages.overlaps(page) {
            return false;
        }
        let (goal, still_shared) = (Goal::Write, PageSet::EMPTY);
        let grant =
            Grant { requester: node, goal, need: page, pages: page, still_shared, responses: 1 };
        self.named.push(Successor { grant, done: None });
        cx.send(last, Body::ForwardedRecall(Recall { grant, pages: page, send: page }));
        true
    }

    /// Returns whether `done` was a successor's.
    pub fn keep(&mut self, from: NodeId, done: Done) -> bool {
        let is_it = |successor: &&mut Successor| {
            (successor.grant.requester, successor.grant.need) == (from, done.need)
        };
        self.named.iter_mut().find(is_it).map(|successor| successor.done = Some(done)).is_some()
    }

    /// The transaction at `need` is over.
    pub fn take_next(&mut self, need: PageSet) -> Option<Successor> {
        let index = self.named.iter().position(|successor| successor.grant.need == need)?;
        Some(self.named.remove(index))
    }

    /// `waiting` are the pages that futex requests wait for. They are remembered while they are `busy`.
    pub fn note_futex_requests(&mut self, waiting: PageSet, busy: PageSet) {
        self.futex_pages = (self.futex_pages | waiting) & busy;
    }
}

impl<C> ExtentState<C> {
    /// Forwarded recalls of pages that have come are now ordinary recalls.
    pub fn activate_forwarded_recalls(&mut self) {
        let owned = self.has.owned;
        let due = self.forwarded_recalls.extract_if(.., |recall| owned.covers(recall.pages));
        self.recalls.extend(due.map(PendingRecall::from));
    }
}
