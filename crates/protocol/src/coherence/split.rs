//! Split pages: a page that is falsely shared is held in *parts* of eight bytes.
//!
//! Parts need no protocol of their own. They are numbered as pages are, in extents of their own, and
//! they are requested, recalled and pinned by the same code. So each word has two places, its page
//! and its part, and both are always coherent. Only one of them has its content:
//!
//! | | The page | Its parts |
//! |---|---|---|
//! | Whole | has the content | are unpopulated |
//! | Split | is a *marker*, with no frame | have the content |
//!
//! To split a page or to join it, a node pins the page and all of its parts for writing, and moves
//! the content and the futex waiters across in one step. Nobody has to be told. Whoever asks for the
//! page is sent the marker, and turns to the parts. Whoever asks for a part and finds it
//! unpopulated turns back to the page. Futex operations are passed across in the same way.
//!
//! Parts lie above all pages, so pinning a page first keeps the order that rules out deadlock.
//!
//! A discard that has destroyed a marker goes on to discard the parts. Only then is it done, so the
//! page cannot be used again while one of its old parts is left.
//!
//! The parts of a page that is whole again are discarded, so that no record of them stays. Nobody
//! waits for that, but the page keeps a pin until each extent of parts has gone, so it stays whole.
//!
//! A marker counts as a frame, and parts as none. No cut is made of a split page.

use tessellate_types::{Addr, EXTENT_PAGES, Extent, Page, PageSet};

use super::extent_state::{ExtentState, Pin};
use super::message::{Body, Goal, Need};
use super::{Context, Host, Revocation, Shard};
use crate::Ticket;
use crate::futex::{FutexRequest, Queue};

/// What must be pinned, in this order, to split or to join a page.
pub fn conversion_needs<H: Host>(page: Page) -> impl Iterator<Item = Need> {
    let units = [(page.extent(), page.as_set())].into_iter().chain(parts_of::<H>(page));
    units.map(|(extent, pages)| Need { extent, goal: Goal::Write, pages, want: PageSet::EMPTY })
}

/// For the pins that wait for the leftovers of this slot. No host issues a ticket so high.
fn leftover_ticket(slot: u32) -> Ticket {
    Ticket(u64::MAX - u64::from(slot))
}

fn parts_of<H: Host>(page: Page) -> impl Iterator<Item = (Extent, PageSet)> {
    page.part_extents().into_iter().zip(H::PARTS.iter().copied())
}

impl<C> Shard<C> {
    /// Its [`conversion_needs`] must be pinned. Returns false, having done nothing, if the page is
    /// unpopulated or split already, or if somebody else here has pinned it and may rely on its frame.
    pub fn split<H: Host<Content = C>>(&mut self, host: &mut H, page: Page) -> bool {
        let pins = self.active[&page.extent()].pins.iter();
        let is_in_use = pins.filter(|pin| pin.pages.contains(page.slot())).count() > 1;
        if is_in_use || !self.holdings(page.extent()).framed().contains(page.slot()) {
            return false;
        }
        let (content, waiters) = self.with_extent(host, page.extent(), |state, cx| {
            let taken = state.take_out(cx, page.as_set());
            state.install_markers(cx, page.as_set());
            taken
        });
        let mut waiters = waiters.into_waiters();
        waiters.iter_mut().for_each(|waiter| waiter.word = waiter.word.in_parts());
        for (extent, parts) in parts_of::<H>(page) {
            self.with_extent(host, extent, |state, cx| {
                state.install(cx, parts, &H::parts_from_page(&content, extent));
                let here = waiters.extract_if(.., |waiter| waiter.word.page().extent() == extent);
                here.for_each(|waiter| state.queue.push(waiter));
            });
        }
        true
    }

    /// Its [`conversion_needs`] must be pinned. Returns false, having done nothing, unless the page
    /// is split. Others who have pinned its parts find them unpopulated.
    pub fn join<H: Host<Content = C>>(&mut self, host: &mut H, page: Page) -> bool {
        if !self.holdings(page.extent()).split.contains(page.slot()) {
            return false;
        }
        let take_out =
            |(extent, parts)| self.with_extent(host, extent, |state, cx| state.take_out(cx, parts));
        let (contents, queues): (Vec<C>, Vec<Queue>) = parts_of::<H>(page).map(take_out).unzip();
        self.with_extent(host, page.extent(), |state, cx| {
            state.vacate(cx, page.as_set());
            state.install(cx, page.as_set(), &H::page_from_parts(page, contents));
            for mut waiter in queues.into_iter().flat_map(Queue::into_waiters) {
                waiter.word = waiter.word.in_guest();
                state.queue.push(waiter);
            }
        });
        true
    }

    /// Ends a conversion, made or not, while the page is still pinned. If the page is whole, what
    /// this node has of its parts is of no more use.
    pub fn discard_leftovers<H: Host<Content = C>>(&mut self, host: &mut H, page: Page) {
        let is_left = |it: &Extent| !(self.holdings(*it).held | self.asked(*it)).is_empty();
        if self.holdings(page.extent()).split.contains(page.slot())
            || !page.part_extents().iter().any(is_left)
        {
            return;
        }
        self.with_extent(host, page.extent(), |state, cx| {
            let (ticket, pages) = (leftover_ticket(page.slot()), page.as_set());
            assert!(state.has.writable.covers(pages), "it is not pinned");
            let pins = cx.discard_parts(ticket, pages);
            state.pins.extend(std::iter::repeat_n(Pin { ticket, goal: Goal::Read, pages }, pins));
        });
    }

    /// Whether this node holds the page's marker or any content of its parts.
    pub fn uses_parts(&self, page: Page) -> bool {
        self.holdings(page.extent()).split.contains(page.slot())
            || page.part_extents().iter().any(|it| !self.holdings(*it).resident.is_empty())
    }

    /// The split pages that this node must join before a cut.
    pub fn owned_markers(&self) -> impl Iterator<Item = Page> {
        self.all_holdings().flat_map(|(extent, has)| {
            (has.split & has.owned).slots().map(move |slot| extent.page(slot))
        })
    }

    /// The better of a word's two places to start looking.
    pub fn place_of(&self, word: Addr) -> Addr {
        let (page, part) = (word.page(), word.part());
        let is_split = self.holdings(page.extent()).split.contains(page.slot())
            || self.holdings(part.extent()).resident.contains(part.slot());
        if is_split { word.in_parts() } else { word }
    }
}

impl<C> ExtentState<C> {
    /// Takes the content and the waiters of pinned pages or parts, and leaves them unpopulated.
    fn take_out<H: Host<Content = C>>(
        &mut self,
        cx: &mut Context<H>,
        pages: PageSet,
    ) -> (C, Queue) {
        assert!((self.has.writable & self.has.framed()).covers(pages), "they are not pinned");
        cx.shoot_down(Revocation::Protect, pages);
        let content = cx.host.copy(cx.extent, pages);
        self.vacate(cx, pages);
        (content, self.queue.take_pages(pages))
    }

    /// Whether the parts of a whole page are still being discarded.
    pub fn has_leftovers(&self) -> bool {
        self.pins.iter().any(|pin| pin.ticket.0 > leftover_ticket(EXTENT_PAGES).0)
    }

    pub fn install_markers<H: Host>(&mut self, cx: &mut Context<H>, pages: PageSet) {
        assert!(self.has.unpopulated().covers(pages), "a marker for a page that is populated");
        if !pages.is_empty() {
            cx.host.mark_split(cx.extent, pages, true);
        }
        self.has.resident |= pages;
        self.has.split |= pages;
    }

    /// Whether a copy that is held here shows that the content is in the word's other place.
    pub fn is_elsewhere(&self, word: Addr) -> bool {
        let empty = if word.page().is_part() { self.has.unpopulated() } else { self.has.split };
        empty.contains(word.page().slot())
    }
}

impl<H: Host> Context<'_, H> {
    /// Passes a futex operation from a page to its part, or back.
    pub(super) fn pass_across(&mut self, request: FutexRequest) {
        let word = request.word;
        let word = if word.page().is_part() { word.in_guest() } else { word.in_parts() };
        self.send_here(word.page().extent(), Body::Futex(FutexRequest { word, ..request }));
    }

    /// Returns how many times [`Body::PartsDiscarded`] will follow.
    pub(super) fn discard_parts(&mut self, ticket: Ticket, split: PageSet) -> usize {
        for slot in split.slots() {
            for (extent, parts) in parts_of::<H>(self.extent.page(slot)) {
                self.send_here(extent, Body::DiscardParts(ticket, parts));
            }
        }
        split.count() as usize * H::PARTS.len()
    }
}
