//! The holder's side: a recall downgrades its pages for a read, and otherwise invalidates them.

use std::time::Duration;

use tessellate_types::PageSet;

use super::departure::Departure;
use super::extent_state::ExtentState;
use super::message::{Goal, Recall, Response};
use super::{Action, Context, Host};

/// Whatever policy says, a recall is held back for no longer than this in all.
pub const LONGEST_HOLD: Duration = Duration::from_millis(100);
/// So that it is asked only so many times.
const SHORTEST_TIMER: Duration = Duration::from_micros(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct PendingRecall {
    pub recall: Recall,
    /// A timer is running for it.
    pub is_held: bool,
    patience: Duration,
}

impl From<Recall> for PendingRecall {
    fn from(recall: Recall) -> PendingRecall {
        let patience =
            if recall.grant.goal == Goal::Discard { Duration::ZERO } else { LONGEST_HOLD };
        PendingRecall { recall, is_held: false, patience }
    }
}

impl PendingRecall {
    /// Returns whether policy holds these pages back once more.
    fn start_hold<H: Host>(&mut self, cx: &mut Context<H>, pages: PageSet) -> bool {
        if pages.is_empty() || self.patience.is_zero() {
            return false;
        }
        let wish = cx.host.hold(cx.extent, pages, self.recall.grant.goal);
        self.is_held = !wish.is_zero();
        if self.is_held {
            let time = wish.max(SHORTEST_TIMER).min(self.patience);
            self.patience -= time;
            cx.host.act(Action::SetTimer(cx.extent, time));
        }
        self.is_held
    }
}

impl<C> ExtentState<C> {
    /// Serves every recall that no pin, no hold and no other recall stands in the way of.
    pub fn serve_recalls<H: Host<Content = C>>(&mut self, cx: &mut Context<H>) {
        let mut index = 0;
        while let Some(&PendingRecall { recall, is_held, .. }) = self.recalls.get(index) {
            let pinned = recall.pages & self.pinned_against(recall.grant.goal);
            let needed = recall.pages & recall.grant.need & self.has.held;
            let may_hold = !self.is_waiting_for(recall.grant.pages);
            if pinned.overlaps(recall.grant.need)
                || recall.pages.overlaps(self.departing())
                || may_hold && (is_held || self.recalls[index].start_hold(cx, needed))
            {
                index += 1;
            } else {
                self.recalls.remove(index);
                self.serve(cx, recall, pinned);
                // That may have taken from a waiter a page which an earlier recall holds up.
                index = 0;
            }
        }
    }

    pub fn end_holds(&mut self) {
        self.recalls.iter_mut().for_each(|pending| pending.is_held = false);
    }

    /// All the pages of the transfers that nothing here stands in the way of but a hold.
    pub fn held_up_by_policy(&self) -> PageSet {
        let is_free = |Recall { grant, pages, .. }: &Recall| {
            !(*pages & self.pinned_against(grant.goal)).overlaps(grant.need)
                && !pages.overlaps(self.departing())
        };
        self.recalls.iter().map(|it| it.recall).filter(is_free).map(|it| it.grant.pages).collect()
    }

    /// A thread that needs any page of a transfer gains nothing from a hold, since its own request
    /// comes after that transfer. If it has a mutex locked, the hold would be waiting for it.
    fn is_waiting_for(&self, pages: PageSet) -> bool {
        self.waiting.iter().any(|(_, it)| (it.pages - self.has.meeting(it.goal)).overlaps(pages))
    }

    fn pinned_against(&self, goal: Goal) -> PageSet {
        let pins = self.pins.iter().filter(|pin| goal != Goal::Read || pin.goal == Goal::Write);
        let sealed = if goal == Goal::Read { PageSet::EMPTY } else { self.sealed() };
        sealed | self.withdrawn.all() | pins.map(|pin| pin.pages).collect()
    }

    fn serve<H: Host<Content = C>>(
        &mut self,
        cx: &mut Context<H>,
        recall: Recall,
        pinned: PageSet,
    ) {
        let grant = recall.grant;
        assert!(self.has.owned.covers(recall.send), "asked to send a page that it does not own");

        let optional = (recall.pages - grant.need) & self.has.held;
        // The home may never learn that an optional copy is gone, so one that a request of ours
        // has claimed to have must stay.
        let in_use = pinned | self.asked();
        let kept = match optional.is_empty() {
            true => optional,
            false => optional & (in_use | cx.host.withhold(cx.extent, optional, grant.goal)),
        };
        let pages = recall.pages - kept;

        let mut response = Response::empty(grant);
        response.refused = kept & self.has.owned;
        response.still_shared = kept - self.has.owned;
        self.depart(cx, Departure { pages, send: pages & recall.send, response });
    }
}
