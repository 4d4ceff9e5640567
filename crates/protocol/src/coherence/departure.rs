//! A recall's way from the decision to serve it to its answer.
//!
//! ```text
//! protect --done--> copy, drop --done--> answer
//! ```
//!
//! Each of the two [`Shootdown`]s interrupts the node's other cores, so the host may gather many and
//! carry them out together. The books change first, so they never allow more than the page tables do.
//! Until the answer leaves, its pages are neither pinned, asked for, evicted nor recalled again.

use tessellate_types::PageSet;

use super::extent_state::ExtentState;
use super::message::{Body, Goal, Response};
use super::{Action, Context, Host, Revocation, Shootdown};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Departure<C> {
    /// Those of the recall that this node does not keep back.
    pub pages: PageSet,
    /// Those of them that the requester has no copy of.
    pub send: PageSet,
    pub response: Response<C>,
}

impl<C> ExtentState<C> {
    /// Protects before copying, or a store could land in a copy that is about to be dropped.
    pub fn depart<H: Host<Content = C>>(&mut self, cx: &mut Context<H>, departure: Departure<C>) {
        let exposed = self.forbid_writes(departure.send);
        match exposed.is_empty() {
            true => self.copy_and_drop(cx, departure),
            false => self.await_shootdown(cx, departure, Revocation::Protect, exposed),
        }
    }

    pub fn on_shootdown<H: Host<Content = C>>(&mut self, cx: &mut Context<H>, done: Shootdown) {
        let index = self.departures.iter().position(|(awaited, _)| *awaited == done);
        let (_, departure) = self.departures.remove(index.expect("nobody awaits that shootdown"));
        match done.revocation {
            Revocation::Protect => self.copy_and_drop(cx, departure),
            Revocation::Drop => {
                cx.unreserve(done.pages);
                self.answer(cx, departure.response);
            }
        }
    }

    pub fn departing(&self) -> PageSet {
        self.departures.iter().map(|(_, departure)| departure.pages).collect()
    }

    fn copy_and_drop<H: Host<Content = C>>(
        &mut self,
        cx: &mut Context<H>,
        mut departure: Departure<C>,
    ) {
        let Departure { pages, send, ref mut response } = departure;
        let grant = response.grant;
        response.content = self.content(cx, send);
        response.split = self.has.split & if grant.goal == Goal::Discard { pages } else { send };
        response.unwritten = (pages & self.has.owned) - self.has.dirty();
        if grant.goal == Goal::Read {
            return self.answer(cx, departure.response);
        }

        let mapped = self.give_up(cx, pages);
        let queue = self.queue.take_pages(pages);
        match grant.goal {
            Goal::Discard => _ = cx.wake(queue.into_waiters()),
            _ => response.queue = queue,
        }
        match mapped.is_empty() {
            true => self.answer(cx, departure.response),
            false => self.await_shootdown(cx, departure, Revocation::Drop, mapped),
        }
    }

    fn await_shootdown<H: Host>(
        &mut self,
        cx: &mut Context<H>,
        departure: Departure<C>,
        revocation: Revocation,
        pages: PageSet,
    ) {
        let shootdown = Shootdown { extent: cx.extent, pages, revocation };
        self.departures.push((shootdown, departure));
        cx.host.act(Action::Shootdown(shootdown));
    }

    fn answer<H: Host<Content = C>>(&mut self, cx: &mut Context<H>, response: Response<C>) {
        let grant = response.grant;
        match self.pending_branches.iter().any(|pending| pending.grant == grant) {
            true => self.on_ack(cx, grant, response.still_shared),
            false => cx.send(grant.requester, Body::Response(response)),
        }
    }
}
