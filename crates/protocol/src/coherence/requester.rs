//! The requester's side: turning waiters into requests, and responses into pages.

use smallvec::SmallVec;
use tessellate_types::PageSet;

use super::extent_state::{ExtentState, Pin};
use super::message::{Body, Done, Goal, Grant, Need, Request, Response};
use super::{Action, Context, Host, NoRoom, Outcome};
use crate::Ticket;
use crate::futex::Queue;

/// A request that has been sent, with the responses that have come back so far.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Transfer<C> {
    need: PageSet,
    /// Unless this is a discard, a frame is reserved for each of these. That includes pages that
    /// are here now, since they may be taken away before the request's turn comes.
    pub asked: PageSet,
    discarder: Option<Ticket>,
    responses: u16,
    refused: PageSet,
    still_shared: PageSet,
    unwritten: PageSet,
    content: SmallVec<[(PageSet, C); 1]>,
    split: PageSet,
    /// For a discard of split pages: its grant, and how many extents of parts are left.
    discarding_parts: Option<(Grant, usize)>,
    queue: Queue,
}

impl<C> ExtentState<C> {
    /// Pins pages for the waiters that can have them, and sends requests for those that cannot.
    pub fn serve_waiters<H: Host<Content = C>>(&mut self, cx: &mut Context<H>) {
        if self.waiting.is_empty() {
            return;
        }
        // No new pins on a page that another node is waiting for, or it might wait for ever.
        let due = self.recalls.iter().filter(|it| !it.is_held);
        let withdrawn = self.withdrawn.all();
        let leaving = self.departing() | withdrawn | due.map(|it| it.recall.pages).collect();
        let recalled = self.recalls.iter().map(|it| it.recall.pages).collect();
        let mut blocked = self.asked() | self.departing() | withdrawn | recalled;

        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.retain(|&(ticket, need)| {
            let Need { goal, pages, .. } = need;
            if goal == Goal::Write && self.sealed().overlaps(pages) {
                blocked |= pages;
                return true;
            }
            if (self.has.meeting(goal) - leaving).covers(pages) {
                if goal == Goal::Write {
                    self.stop_tracking(cx);
                }
                self.pins.push(Pin { ticket, goal, pages });
                let is_populated = self.has.resident.covers(pages);
                cx.host.act(Action::Resolve(ticket, Outcome::Pinned { is_populated }));
                return false;
            }
            if blocked.overlaps(pages) {
                blocked |= pages;
                return true;
            }
            if goal == Goal::Discard {
                blocked |= pages;
                self.send_request(cx, goal, pages, pages, Some(ticket), false);
                return false;
            }
            match self.request(cx, goal, pages, need.want - blocked, false) {
                Ok(asked) => {
                    blocked |= asked;
                    true
                }
                Err(NoRoom) => {
                    cx.host.act(Action::Resolve(ticket, Outcome::NoRoom));
                    false
                }
            }
        });
        self.waiting = waiting;
    }

    pub fn prefetch<H: Host>(
        &mut self,
        cx: &mut Context<H>,
        need: Need,
        is_chained: bool,
    ) -> PageSet {
        let awaited = self.waiting.iter().map(|(_, need)| need.pages).collect();
        let busy = self.asked() | self.departing() | awaited;
        let pages = (need.pages | need.want) - self.has.meeting(need.goal) - busy;
        let needed = if need.pages.is_empty() { pages.take(1) } else { pages & need.pages };
        if needed.is_empty() {
            return needed;
        }
        self.request(cx, need.goal, needed, pages, is_chained).unwrap_or_default()
    }

    /// Returns the pages that it asked for.
    fn request<H: Host>(
        &mut self,
        cx: &mut Context<H>,
        goal: Goal,
        need: PageSet,
        want: PageSet,
        is_chained: bool,
    ) -> Result<PageSet, NoRoom> {
        let asked = cx.reserve(need, want - self.has.meeting(goal))?;
        self.send_request(cx, goal, need, asked, None, is_chained);
        Ok(asked)
    }

    fn send_request<H: Host>(
        &mut self,
        cx: &mut Context<H>,
        goal: Goal,
        need: PageSet,
        asked: PageSet,
        discarder: Option<Ticket>,
        is_chained: bool,
    ) {
        assert!(!asked.overlaps(self.asked()));
        self.transfers.push(Transfer {
            need,
            asked,
            discarder,
            responses: 0,
            refused: PageSet::EMPTY,
            still_shared: PageSet::EMPTY,
            unwritten: PageSet::EMPTY,
            content: SmallVec::new(),
            split: PageSet::EMPTY,
            discarding_parts: None,
            queue: Queue::default(),
        });
        let request =
            Request { goal, need, want: asked - need, has: asked & self.has.held, is_chained };
        cx.send(cx.home, Body::Request(request));
    }

    pub fn on_response<H: Host<Content = C>>(
        &mut self,
        cx: &mut Context<H>,
        response: Response<C>,
    ) {
        let grant = response.grant;
        assert_eq!(grant.requester, cx.me);
        let index = self.transfers.iter().position(|transfer| transfer.need == grant.need);
        let index = index.expect("a response of a transfer that was not requested");

        let transfer = &mut self.transfers[index];
        transfer.responses += 1;
        transfer.refused |= response.refused;
        transfer.still_shared |= response.still_shared;
        transfer.unwritten |= response.unwritten;
        transfer.content.extend(response.content);
        transfer.split |= response.split;
        transfer.queue.append(response.queue);
        if transfer.responses == grant.responses {
            if let Some(ticket) = transfer.discarder.filter(|_| !transfer.split.is_empty()) {
                transfer.discarding_parts = Some((grant, cx.discard_parts(ticket, transfer.split)));
                return;
            }
            let transfer = self.transfers.remove(index);
            self.complete(cx, grant, transfer);
        }
    }

    pub fn on_parts_discarded<H: Host<Content = C>>(
        &mut self,
        cx: &mut Context<H>,
        ticket: Ticket,
    ) {
        if let Some(leftover) = self.pins.iter().position(|pin| pin.ticket == ticket) {
            self.pins.remove(leftover);
            return;
        }
        let index = self.transfers.iter().position(|transfer| transfer.discarder == Some(ticket));
        let index = index.expect("parts are discarded for a page");
        let (grant, left) = self.transfers[index].discarding_parts.as_mut().expect("it was split");
        *left -= 1;
        if *left == 0 {
            let (grant, transfer) = (*grant, self.transfers.remove(index));
            self.complete(cx, grant, transfer);
        }
    }

    /// The pages with content that hold no store, and that only a guess has fetched for writing.
    fn staying_clean<H: Host>(&self, cx: &mut Context<H>, transfer: &Transfer<C>) -> PageSet {
        let framed = self.has.framed() | transfer.content.iter().map(|it| it.0).collect();
        let writers = self.waiting.iter().filter(|(_, need)| need.goal == Goal::Write);
        let guessed = transfer.asked - writers.map(|(_, need)| need.pages).collect();
        let pages = guessed & framed & (transfer.unwritten | self.has.clean);
        if pages.is_empty() { pages } else { pages - cx.host.anonymous(cx.extent) }
    }

    fn complete<H: Host<Content = C>>(
        &mut self,
        cx: &mut Context<H>,
        grant: Grant,
        transfer: Transfer<C>,
    ) {
        let gained = grant.pages - transfer.refused;
        let sole = match grant.goal {
            Goal::Read => PageSet::EMPTY,
            _ => gained - grant.still_shared - transfer.still_shared,
        };

        if let Some(ticket) = transfer.discarder {
            match cx.extent.split_page() {
                Some(page) => cx.send_here(page.extent(), Body::PartsDiscarded(ticket)),
                None => cx.host.act(Action::Resolve(ticket, Outcome::Discarded)),
            }
        } else {
            let mut spare_frames = transfer.asked;
            let clean = gained & self.staying_clean(cx, &transfer);
            let had = self.has.held;
            self.has.held |= gained;
            if grant.goal != Goal::Read {
                self.has.owned |= gained;
                self.queue.append(transfer.queue);
            }
            self.allow_writes(cx, sole - clean);
            for (pages, content) in &transfer.content {
                assert!(!pages.overlaps(had) && spare_frames.covers(*pages));
                self.install(cx, *pages, content);
                spare_frames -= *pages;
            }
            self.install_markers(cx, transfer.split);
            cx.unreserve(spare_frames - transfer.split);
            self.has.clean |= clean;
            // Or this node, as their owner, might supply a file's old content.
            if grant.goal == Goal::Write && !clean.is_empty() && cx.host.doubts_copies() {
                self.drop_spares(cx, clean);
            }
        }
        // The waiters go first: they can run while `Done` is being sent.
        self.serve_waiters(cx);
        self.activate_forwarded_recalls();
        cx.send(cx.home, Body::Done(Done { need: grant.need, gained, sole }));
    }
}
