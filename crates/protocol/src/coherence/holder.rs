//! The holder's side: sharing pages and giving them up.

use tessellate_types::PageSet;

use super::line::Line;
use super::message::{Body, Goal, Part, Recall};
use super::{Host, Site};

impl<C> Line<C> {
    /// Answers every recall that no pin stands in the way of.
    pub fn serve_recalls<H: Host<Content = C>>(&mut self, site: &mut Site<H>) {
        let mut index = 0;
        while let Some(&recall) = self.recalls.get(index) {
            let pinned = recall.pages & self.pinned_against(recall.grant.goal);
            if pinned.overlaps(recall.grant.need) {
                index += 1;
            } else {
                self.recalls.remove(index);
                self.serve(site, recall, pinned);
            }
        }
    }

    fn pinned_against(&self, goal: Goal) -> PageSet {
        let pins = self.pins.iter().filter(|pin| goal != Goal::Read || pin.goal == Goal::Write);
        pins.map(|pin| pin.pages).collect()
    }

    fn serve<H: Host<Content = C>>(&mut self, site: &mut Site<H>, recall: Recall, pinned: PageSet) {
        let grant = recall.grant;
        assert!(self.has.owned.covers(recall.send), "asked to send a page that it does not own");

        let optional = (recall.pages - grant.need) & self.has.held;
        // The home may never learn that an optional copy is gone, so one that a request of ours
        // has claimed to have must stay.
        let in_use = pinned | self.asked();
        let kept = match optional.is_empty() {
            true => optional,
            false => optional & (in_use | site.host.withhold(site.extent, optional)),
        };
        let pages = recall.pages - kept;

        let mut part = Part::empty(grant);
        part.refused = kept & self.has.owned;
        part.still_shared = kept - self.has.owned;

        // Protect before copying, or a store could land in a copy that is about to be dropped.
        let send = pages & recall.send;
        self.stop_writes(site, send);
        part.content = self.content(site, send);

        if grant.goal != Goal::Read {
            self.invalidate(site, pages);
            let queue = self.queue.take_pages(pages);
            match grant.goal {
                Goal::Discard => _ = site.wake(queue.into_waiters()),
                _ => part.queue = queue,
            }
        }
        match self.relays.iter().any(|relay| relay.grant == grant) {
            true => self.on_ack(site, grant, part.still_shared),
            false => site.send(grant.requester, Body::Part(part)),
        }
    }
}
