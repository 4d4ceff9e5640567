//! Modified pages or parts that are out of the page tables, so that only a visit can use them.
//!
//! The books do not change: the node still holds such a page, and its frame stays reserved.
//!
//! - While it is *out*, a visit has its content. Recalls, this node's threads and futex operations
//!   all wait until it is put back. So whoever has it must not wait without end for another page.
//! - While it is *kept*, its content is here, ready for the next visit. It is mapped again as soon
//!   as anybody else needs it.
//! - While it is [`lent`](super::lent), a keeper of lines has its content.

use tessellate_types::{Access, Addr, Extent, PageSet};

use super::extent_state::ExtentState;
use super::lent::Lent;
use super::{Context, Host, Revocation, Shard};
use crate::futex::{FutexRequest, Op};

/// What becomes of pages that are put back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Afterwards {
    Mapped,
    Kept,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Withdrawn<C> {
    pub out: PageSet,
    pub lent: Lent,
    kept: Vec<(PageSet, C)>,
    /// For words that are out or lent, in order of arrival.
    deferred: Vec<FutexRequest>,
}

impl<C> Default for Withdrawn<C> {
    fn default() -> Self {
        let (out, lent, kept, deferred) = Default::default();
        Withdrawn { out, lent, kept, deferred }
    }
}

impl<C> Withdrawn<C> {
    pub fn all(&self) -> PageSet {
        self.for_visits() | self.lent.pages
    }

    pub fn for_visits(&self) -> PageSet {
        self.out | self.kept()
    }

    fn kept(&self) -> PageSet {
        self.kept.iter().map(|(pages, _)| *pages).collect()
    }
}

impl<C> Shard<C> {
    /// Takes out those of `pages` that are Modified and populated, and that nobody else is using or
    /// waiting for.
    pub fn withdraw(
        &mut self,
        host: &mut impl Host<Content = C>,
        extent: Extent,
        pages: PageSet,
    ) -> Option<(PageSet, C)> {
        self.with_extent(host, extent, |state, cx| state.withdraw(cx, pages))
    }

    pub fn put_back(
        &mut self,
        host: &mut impl Host<Content = C>,
        extent: Extent,
        (pages, content): (PageSet, C),
        afterwards: Afterwards,
    ) {
        self.with_extent(host, extent, |state, cx| {
            assert!(state.withdrawn.out.covers(pages), "they are not out");
            state.withdrawn.out -= pages;
            state.withdrawn.kept.push((pages, content));
            cx.host.note_kept(extent, pages, true);
            if afterwards == Afterwards::Mapped {
                state.map_kept(cx, pages);
            }
            state.run_deferred(cx);
        });
    }

    /// Those that are out or kept.
    pub fn withdrawn(&self, extent: Extent) -> PageSet {
        self.active.get(&extent).map_or(PageSet::EMPTY, |state| state.withdrawn.all())
    }

    pub fn kept(&self, extent: Extent) -> PageSet {
        self.active.get(&extent).map_or(PageSet::EMPTY, |state| state.withdrawn.kept())
    }

    /// Each must go through [`Shard::map_kept`] before a cut.
    pub fn extents_with_kept(&self) -> impl Iterator<Item = Extent> {
        self.active.iter().filter(|(_, it)| !it.withdrawn.kept.is_empty()).map(|(at, _)| *at)
    }

    pub fn map_kept(&mut self, host: &mut impl Host<Content = C>, extent: Extent) {
        self.with_extent(host, extent, |state, cx| state.map_kept(cx, PageSet::ALL));
    }

    /// Of a word that is out, so that the number cannot change until it is put back.
    pub fn sleepers(&self, place: Addr, bitset: u32) -> u32 {
        self.active[&place.page().extent()].queue.count(place, bitset)
    }

    /// A visitor's wake of such a word. Returns how many it found.
    pub fn wake_withdrawn(
        &mut self,
        host: &mut impl Host<Content = C>,
        place: Addr,
        bitset: u32,
        count: u32,
    ) -> u32 {
        self.with_extent(host, place.page().extent(), |state, cx| {
            assert!(state.withdrawn.out.contains(place.page().slot()), "it is not out");
            cx.wake(state.queue.take(place, bitset, count, None))
        })
    }
}

impl<C> ExtentState<C> {
    pub fn withdraw<H: Host<Content = C>>(
        &mut self,
        cx: &mut Context<H>,
        pages: PageSet,
    ) -> Option<(PageSet, C)> {
        if let Some(index) = self.withdrawn.kept.iter().position(|(kept, _)| *kept == pages) {
            self.withdrawn.out |= pages;
            cx.host.note_kept(cx.extent, pages, false);
            return Some(self.withdrawn.kept.swap_remove(index));
        }
        // Otherwise one visit after another could keep them from a waiter for ever.
        let due = self.recalls.iter().filter(|it| !it.is_held).map(|it| it.recall.pages);
        let wanted: PageSet = due.chain(self.waiting.iter().map(|(_, need)| need.pages)).collect();
        let pages = (pages & self.has.writable & self.has.framed()) - self.in_use() - wanted;
        if pages.is_empty() {
            return None;
        }
        // The last cut is preserved from the page tables.
        self.stop_tracking(cx);
        cx.shoot_down(Revocation::Protect, pages);
        let content = cx.host.copy(cx.extent, pages);
        cx.shoot_down(Revocation::Drop, pages);
        self.withdrawn.out |= pages;
        Some((pages, content))
    }

    /// Maps the kept pages that a recall or a thread needs.
    pub fn map_needed<H: Host<Content = C>>(&mut self, cx: &mut Context<H>) {
        if !self.withdrawn.kept.is_empty() {
            let recalled = self.recalls.iter().map(|it| it.recall.pages & it.recall.grant.need);
            let needed = recalled.chain(self.waiting.iter().map(|(_, need)| need.pages)).collect();
            self.map_kept(cx, needed);
        }
    }

    /// Returns whether the request must wait for its word to be put back.
    pub fn defers<H: Host<Content = C>>(
        &mut self,
        cx: &mut Context<H>,
        request: FutexRequest,
    ) -> bool {
        let (page, reads_word) = (request.slot(), matches!(request.op, Op::Wait { .. }));
        let must_wait = request.op != Op::Locate && self.withdrawn.out.contains(page)
            || reads_word && self.withdrawn.lent.pages.contains(page);
        if must_wait {
            self.withdrawn.deferred.push(request);
            self.close(cx, PageSet::single(page));
        }
        must_wait
    }

    pub fn run_deferred<H: Host<Content = C>>(&mut self, cx: &mut Context<H>) {
        for request in std::mem::take(&mut self.withdrawn.deferred) {
            self.run_futex(cx, request);
        }
    }

    /// The word is installed or kept.
    pub fn load<H: Host<Content = C>>(&self, cx: &mut Context<H>, word: Addr) -> u32 {
        match self.withdrawn.kept.iter().find(|it| it.0.contains(word.page().slot())) {
            Some((_, content)) => H::word_in(content, word),
            None => cx.host.load(word),
        }
    }

    fn map_kept<H: Host<Content = C>>(&mut self, cx: &mut Context<H>, pages: PageSet) {
        for (pages, content) in self.withdrawn.kept.extract_if(.., |it| it.0.overlaps(pages)) {
            cx.host.note_kept(cx.extent, pages, false);
            cx.host.install(cx.extent, pages, &content, Access::Write);
        }
    }
}
