//! The requests that policy shapes.

use smallvec::SmallVec;
use tessellate_policy::prefetch::Visit;
use tessellate_policy::splitting::neighbours;
use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{Action, Need};
use tessellate_protocol::futex::{Answer, Op, Whom};
use tessellate_types::{Access, Addr, Extent, JobTime, Page, PageSet, Span};

use super::{Glimpse, Notes};
use crate::{Context, Machine, Pager};

impl<C> Pager<C, Notes> {
    /// Whether any of these pages keeps coming back.
    pub fn is_fought(&self, need: Need) -> bool {
        self.policy.contention.hot_pages(need.extent).overlaps(need.pages)
    }

    /// What an access that is foreseen says about its instruction.
    pub fn foresee(&mut self, page: Page, access: Access, now: JobTime) -> Visit {
        let Pager { protocol, policy: Notes { extents, .. }, .. } = self;
        extents.forget_cold_before_growing(now, &|extent| protocol.holdings(extent));
        extents.heat_mut(page.extent()).foresee(page.slot(), access, now)
    }

    /// What to ask for when the parts of `span` are missed, and whether they keep being missed.
    ///
    /// The access that was `made` may be served as another. A thread that strides wants only the
    /// neighbours within its `reach`.
    pub fn parts_to_ask(
        &mut self,
        span: Span,
        [made, access]: [Access; 2],
        reach: Option<u32>,
        now: JobTime,
    ) -> (SmallVec<[Need; 2]>, bool) {
        let mut is_repeat = false;
        let need = |(extent, pages): (Extent, PageSet)| {
            let missing = pages - self.holdings(extent).meeting(access.into());
            let used = self.policy.part_use(extent).filter(|_| !missing.is_empty());
            let (want, again) =
                used.map(|it| it.on_miss(missing, [made, access], now)).unwrap_or_default();
            is_repeat |= again;
            let want = reach.map_or(want, |reach| want & neighbours(pages, reach));
            Need { extent, goal: access.into(), pages, want }
        };
        (span.parts().map(need).collect(), is_repeat)
    }

    /// Wakes waiters on `word`. Returns whether it is a mutex whose page keeps moving, and
    /// other nodes should be roused, since all of their threads may be asleep on it.
    pub fn wake<M: Machine<Content = C> + Glimpse>(
        &mut self,
        cx: &mut Context<M>,
        ticket: Ticket,
        word: Addr,
        count: u32,
        bitset: u32,
    ) -> bool {
        let (place, contention) = (self.protocol.place_of(word), &mut self.policy.contention);
        let whom = if contention.may_wake_locally() { Whom::NeighboursFirst } else { Whom::Oldest };
        let is_hot_mutex = count == 1 && contention.on_wake(place, |it| cx.machine.peek(it));
        let earlier = cx.actions.len();
        self.on_futex(cx, ticket, word, Op::Wake { count, bitset, whom });
        let wakes_here =
            cx.actions[earlier..].iter().any(|it| matches!(it, Action::Answer(_, Answer::Woken)));
        if wakes_here {
            self.policy.contention.on_resume(place.page(), Access::Write, cx.now);
            self.policy.contention.on_handover(place, cx.now);
        }
        let Pager { protocol, policy: Notes { contention, .. }, .. } = self;
        is_hot_mutex
            && (!wakes_here
                || protocol.has_sleepers_elsewhere(place) && contention.may_rouse(place))
    }
}
