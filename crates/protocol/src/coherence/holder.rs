//! The holder's side: a recall downgrades its pages for a read, and otherwise invalidates them.

use tessellate_types::PageSet;

use super::extent_state::ExtentState;
use super::message::{Body, Goal, Recall, Response};
use super::{Context, Host};

impl<C> ExtentState<C> {
    /// Answers every recall that no pin stands in the way of.
    pub fn serve_recalls<H: Host<Content = C>>(&mut self, cx: &mut Context<H>) {
        let mut index = 0;
        while let Some(&recall) = self.recalls.get(index) {
            let pinned = recall.pages & self.pinned_against(recall.grant.goal);
            if pinned.overlaps(recall.grant.need) {
                index += 1;
            } else {
                self.recalls.remove(index);
                self.serve(cx, recall, pinned);
            }
        }
    }

    fn pinned_against(&self, goal: Goal) -> PageSet {
        let pins = self.pins.iter().filter(|pin| goal != Goal::Read || pin.goal == Goal::Write);
        pins.map(|pin| pin.pages).collect()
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
            false => optional & (in_use | cx.host.withhold(cx.extent, optional)),
        };
        let pages = recall.pages - kept;

        let mut response = Response::empty(grant);
        response.refused = kept & self.has.owned;
        response.still_shared = kept - self.has.owned;

        // Protect before copying, or a store could land in a copy that is about to be dropped.
        let send = pages & recall.send;
        self.stop_writes(cx, send);
        response.content = self.content(cx, send);

        if grant.goal != Goal::Read {
            self.invalidate(cx, pages);
            let queue = self.queue.take_pages(pages);
            match grant.goal {
                Goal::Discard => _ = cx.wake(queue.into_waiters()),
                _ => response.queue = queue,
            }
        }
        match self.pending_branches.iter().any(|pending| pending.grant == grant) {
            true => self.on_ack(cx, grant, response.still_shared),
            false => cx.send(grant.requester, Body::Response(response)),
        }
    }
}
