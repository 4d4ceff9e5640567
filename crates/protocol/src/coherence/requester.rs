//! The requester's side: turning waiters into requests, and parts into pages.

use tessellate_types::PageSet;

use super::line::{Line, Pin};
use super::message::{Body, Done, Goal, Grant, Need, Part, Request};
use super::{Host, NoRoom, Outcome, Site};
use crate::Ticket;
use crate::futex::Queue;

/// A request that has been sent, with the parts that have come back so far.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Transfer<C> {
    need: PageSet,
    /// Unless this is a discard, a frame is reserved for each of these. That includes pages that
    /// are here now, since they may be taken away before the request's turn comes.
    pub asked: PageSet,
    discarder: Option<Ticket>,
    parts: u16,
    refused: PageSet,
    still_shared: PageSet,
    content: Vec<(PageSet, C)>,
    queue: Queue,
}

impl<C> Line<C> {
    /// Pins pages for the waiters that can have them, and sends requests for those that cannot.
    pub fn serve_waiters<H: Host<Content = C>>(&mut self, site: &mut Site<H>) {
        if self.waiting.is_empty() {
            return;
        }
        // No new pins on a page that another node is waiting for, or it might wait for ever.
        let leaving: PageSet = self.recalls.iter().map(|recall| recall.pages).collect();
        let mut blocked = leaving | self.asked();

        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.retain(|&(ticket, need)| {
            let Need { goal, pages, .. } = need;
            if (self.has.meeting(goal) - leaving).covers(pages) {
                if goal == Goal::Write {
                    self.unseal(site);
                }
                self.pins.push(Pin { ticket, goal, pages });
                site.host.resolve(ticket, Outcome::Pinned);
                return false;
            }
            if blocked.overlaps(pages) {
                blocked |= pages;
                return true;
            }
            if goal == Goal::Discard {
                blocked |= pages;
                self.send_request(site, goal, pages, pages, Some(ticket));
                return false;
            }
            match self.request(site, goal, pages, need.want - blocked) {
                Ok(asked) => {
                    blocked |= asked;
                    true
                }
                Err(NoRoom) => {
                    site.host.resolve(ticket, Outcome::NoRoom);
                    false
                }
            }
        });
        self.waiting = waiting;
    }

    pub fn prefetch<H: Host>(&mut self, site: &mut Site<H>, goal: Goal, pages: PageSet) -> PageSet {
        let awaited = self.waiting.iter().map(|(_, need)| need.pages).collect();
        let pages = pages - self.has.meeting(goal) - self.asked() - awaited;
        if pages.is_empty() {
            return pages;
        }
        self.request(site, goal, pages.take(1), pages).unwrap_or_default()
    }

    /// Returns the pages that it asked for.
    fn request<H: Host>(
        &mut self,
        site: &mut Site<H>,
        goal: Goal,
        need: PageSet,
        want: PageSet,
    ) -> Result<PageSet, NoRoom> {
        let asked = site.reserve(need, want - self.has.meeting(goal))?;
        self.send_request(site, goal, need, asked, None);
        Ok(asked)
    }

    fn send_request<H: Host>(
        &mut self,
        site: &mut Site<H>,
        goal: Goal,
        need: PageSet,
        asked: PageSet,
        discarder: Option<Ticket>,
    ) {
        assert!(!asked.overlaps(self.asked()));
        self.transfers.push(Transfer {
            need,
            asked,
            discarder,
            parts: 0,
            refused: PageSet::EMPTY,
            still_shared: PageSet::EMPTY,
            content: Vec::new(),
            queue: Queue::default(),
        });
        let request = Request { goal, need, want: asked - need, has: asked & self.has.held };
        site.send(site.home, Body::Request(request));
    }

    pub fn on_part<H: Host<Content = C>>(&mut self, site: &mut Site<H>, part: Part<C>) {
        let grant = part.grant;
        assert_eq!(grant.requester, site.me);
        let index = self.transfers.iter().position(|transfer| transfer.need == grant.need);
        let index = index.expect("a part of a transfer that was not requested");

        let transfer = &mut self.transfers[index];
        transfer.parts += 1;
        transfer.refused |= part.refused;
        transfer.still_shared |= part.still_shared;
        transfer.content.extend(part.content);
        transfer.queue.append(part.queue);
        if transfer.parts == grant.parts {
            let transfer = self.transfers.remove(index);
            self.complete(site, grant, transfer);
        }
    }

    fn complete<H: Host<Content = C>>(
        &mut self,
        site: &mut Site<H>,
        grant: Grant,
        transfer: Transfer<C>,
    ) {
        let gained = grant.pages - transfer.refused;
        let sole = match grant.goal {
            Goal::Read => PageSet::EMPTY,
            _ => gained - grant.still_shared - transfer.still_shared,
        };

        if let Some(ticket) = transfer.discarder {
            site.host.resolve(ticket, Outcome::Discarded);
        } else {
            let mut spare_frames = transfer.asked;
            let had = self.has.held;
            self.has.held |= gained;
            if grant.goal != Goal::Read {
                self.has.owned |= gained;
                self.queue.append(transfer.queue);
            }
            self.allow_writes(site, sole);
            for (pages, content) in &transfer.content {
                assert!(!pages.overlaps(had) && spare_frames.covers(*pages));
                self.install(site, *pages, content);
                spare_frames -= *pages;
            }
            site.host.unreserve(spare_frames.count());
        }
        // The waiters go first: they can run while `Done` is being sent.
        self.serve_waiters(site);
        self.honour_bequests();
        site.send(site.home, Body::Done(Done { need: grant.need, gained, sole }));
    }
}
