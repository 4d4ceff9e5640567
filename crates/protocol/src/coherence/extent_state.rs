//! A node's copy of one extent, and the only code that changes its frames.

use tessellate_types::{Access, PageSet};

use super::cut::LastCut;
use super::departure::Departure;
use super::holder::PendingRecall;
use super::message::{Goal, Need, Recall};
use super::moments::Watch;
use super::requester::Transfer;
use super::seals::Seal;
use super::tree::PendingBranch;
use super::withdrawn::Withdrawn;
use super::{Context, Host, NoRoom, Revocation, Shootdown};
use crate::Ticket;
use crate::futex::Queue;

/// The state of each page of an extent on one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Holdings {
    /// Shared or Modified.
    pub held: PageSet,
    /// Held, and this node answers for them.
    pub owned: PageSet,
    /// Modified: owned, and held nowhere else.
    pub writable: PageSet,
    /// Held, and populated.
    pub resident: PageSet,
    /// Resident, not Modified, and still as their mapping filled them. They can be filled again.
    pub clean: PageSet,
    /// Resident, but only as a marker: the content is in the page's parts.
    pub split: PageSet,
}

impl Holdings {
    /// The pages that need no transfer for this goal.
    pub fn meeting(self, goal: Goal) -> PageSet {
        match goal {
            Goal::Read => self.held,
            Goal::Write => self.writable,
            Goal::Adopt => self.owned,
            Goal::Discard => PageSet::EMPTY,
        }
    }

    /// The pages whose content would be lost with this node.
    pub fn dirty(self) -> PageSet {
        (self.owned & self.resident) - self.clean
    }

    /// The pages that are known to hold no store.
    pub fn unwritten(self) -> PageSet {
        self.unpopulated() | self.clean
    }

    /// The pages whose content is here.
    pub fn framed(self) -> PageSet {
        self.resident - self.split
    }

    pub fn unpopulated(self) -> PageSet {
        self.held - self.resident
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Pin {
    pub ticket: Ticket,
    pub goal: Goal,
    pub pages: PageSet,
}

/// All that is left of an extent's state while nothing happens to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct StableState {
    pub has: Holdings,
    pub watch: Watch,
    pub last_cut: LastCut,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct ExtentState<C> {
    pub has: Holdings,
    /// The futex waiters, from all nodes, on the pages that are owned here.
    pub queue: Queue,
    pub pins: Vec<Pin>,
    /// In order of arrival.
    pub waiting: Vec<(Ticket, Need)>,
    /// Requested, and not yet complete. No two ask for the same page.
    pub transfers: Vec<Transfer<C>>,
    /// Waiting for a pin or a hold to end.
    pub recalls: Vec<PendingRecall>,
    /// Recalls that are being served, each with what it waits for. No two share a page.
    pub departures: Vec<(Shootdown, Departure<C>)>,
    /// Recalls of pages that have yet to come.
    pub forwarded_recalls: Vec<Recall>,
    pub pending_branches: Vec<PendingBranch>,
    pub withdrawn: Withdrawn<C>,
    pub seals: Vec<Seal>,
    pub watch: Watch,
    pub last_cut: LastCut,
}

impl<C> Default for ExtentState<C> {
    fn default() -> Self {
        ExtentState {
            has: Holdings::default(),
            queue: Queue::default(),
            pins: Vec::new(),
            waiting: Vec::new(),
            transfers: Vec::new(),
            recalls: Vec::new(),
            departures: Vec::new(),
            forwarded_recalls: Vec::new(),
            pending_branches: Vec::new(),
            withdrawn: Withdrawn::default(),
            seals: Vec::new(),
            watch: Watch::default(),
            last_cut: LastCut::default(),
        }
    }
}

impl<C> ExtentState<C> {
    pub fn fill<H: Host<Content = C>>(
        &mut self,
        cx: &mut Context<H>,
        need: PageSet,
        want: PageSet,
        content: &C,
    ) -> Result<(), NoRoom> {
        let (need, want) = (need & self.has.unpopulated(), want & self.has.unpopulated());
        let pages = cx.reserve(need, want)?;
        self.install(cx, pages, content);
        self.has.clean |= pages - self.has.writable;
        Ok(())
    }

    pub fn expect_only_reads(&mut self, pages: PageSet) {
        let writing = self.pins.iter().filter(|pin| pin.goal == Goal::Write).map(|pin| pin.pages);
        self.has.writable -= (pages & self.has.unpopulated()) - writing.collect();
    }

    pub fn drop_spares<H: Host>(&mut self, cx: &mut Context<H>, pages: PageSet) -> PageSet {
        let in_use = self.in_use();
        let spare = pages & (self.has.held - self.has.owned - in_use);
        let mapped = self.give_up(cx, spare);
        cx.shoot_down(Revocation::Drop, mapped);
        cx.unreserve(mapped);
        let unpopulateded = pages & (self.has.clean - in_use);
        self.drop_frames(cx, unpopulateded);
        spare | unpopulateded
    }

    pub fn drop_copies<H: Host>(
        &mut self,
        cx: &mut Context<H>,
        pages: PageSet,
        early_pins: &mut Option<Vec<Ticket>>,
    ) -> PageSet {
        // Whoever had a pin at first may have read the old file, and may yet fill any page nearby.
        let tickets = || self.pins.iter().map(|pin| pin.ticket);
        let early_pins = early_pins.get_or_insert_with(|| tickets().collect());
        if tickets().any(|it| early_pins.contains(&it)) {
            return pages;
        }
        self.drop_spares(cx, pages);
        (pages & self.in_use()) - self.has.dirty()
    }

    pub fn drop_unwritten<H: Host<Content = C>>(
        &mut self,
        cx: &mut Context<H>,
        pages: PageSet,
        as_mapped: impl FnOnce(&C) -> PageSet,
    ) -> PageSet {
        let pages = (pages & self.has.dirty() & self.has.framed()) - self.in_use();
        // Protect before looking, or a store could land in a page that is about to be dropped.
        cx.shoot_down(Revocation::Protect, self.forbid_writes(pages));
        let unwritten = self.content(cx, pages).map_or(pages, |(_, it)| pages & as_mapped(&it));
        self.drop_frames(cx, unwritten);
        unwritten
    }

    pub fn in_use(&self) -> PageSet {
        let pinned = self.pins.iter().map(|pin| pin.pages).collect();
        self.asked() | pinned | self.departing() | self.withdrawn.all() | self.sealed()
    }

    /// Puts content in held pages, using frames that the caller has reserved.
    pub fn install<H: Host<Content = C>>(
        &mut self,
        cx: &mut Context<H>,
        pages: PageSet,
        content: &C,
    ) {
        assert!(self.has.unpopulated().covers(pages), "new content for a page that is populated");
        let writable = pages & self.has.writable;
        for (pages, access) in [(writable, Access::Write), (pages - writable, Access::Read)] {
            if !pages.is_empty() {
                cx.host.install(cx.extent, pages, content, access);
            }
        }
        self.has.resident |= pages;
    }

    /// Copies those of `pages` that are populated. Nobody must be able to write them.
    pub fn content<H: Host<Content = C>>(
        &self,
        cx: &mut Context<H>,
        pages: PageSet,
    ) -> Option<(PageSet, C)> {
        let resident = pages & self.has.framed();
        (!resident.is_empty()).then(|| (resident, cx.host.copy(cx.extent, resident)))
    }

    pub fn allow_writes<H: Host>(&mut self, cx: &mut Context<H>, pages: PageSet) {
        let protected = (pages - self.has.writable) & self.has.framed();
        self.watch.write_tracked |= protected & self.sealed();
        let protected = protected - self.sealed();
        if !protected.is_empty() {
            self.before_change(cx, protected);
            cx.host.unprotect(cx.extent, protected);
        }
        self.has.writable |= pages;
        self.has.clean -= pages;
    }

    /// Changes only the books. Returns the pages that must be protected.
    pub fn forbid_writes(&mut self, pages: PageSet) -> PageSet {
        let exposed = (pages - self.watch.write_tracked) & self.has.writable & self.has.framed();
        self.has.writable -= pages;
        self.watch.write_tracked -= pages;
        exposed
    }

    fn drop_frames<H: Host>(&mut self, cx: &mut Context<H>, pages: PageSet) {
        let resident = pages & self.has.resident;
        self.vacate(cx, resident);
        cx.unreserve(resident);
    }

    /// Makes resident pages unpopulated. Their frames stay reserved.
    pub fn vacate<H: Host>(&mut self, cx: &mut Context<H>, pages: PageSet) {
        let mapped = self.unpopulate(cx, pages);
        cx.shoot_down(Revocation::Drop, mapped);
    }

    /// The same, but returns the pages that must be dropped.
    fn unpopulate<H: Host>(&mut self, cx: &mut Context<H>, pages: PageSet) -> PageSet {
        self.before_change(cx, pages);
        let markers = pages & self.has.split;
        if !markers.is_empty() {
            cx.host.mark_split(cx.extent, markers, false);
        }
        let Holdings { resident, clean, split, .. } = &mut self.has;
        [resident, clean, split].into_iter().for_each(|set| *set -= pages);
        pages - markers
    }

    /// Stops holding the pages. Returns those that must be dropped, whose frames stay reserved.
    pub fn give_up<H: Host>(&mut self, cx: &mut Context<H>, pages: PageSet) -> PageSet {
        let resident = pages & self.has.resident;
        let mapped = self.unpopulate(cx, resident);
        cx.unreserve(resident - mapped);
        let Holdings { held, owned, writable, .. } = &mut self.has;
        [held, owned, writable].into_iter().for_each(|set| *set -= pages);
        self.watch.write_tracked -= pages;
        mapped
    }

    /// The pages that transfers under way have asked for.
    pub fn asked(&self) -> PageSet {
        self.transfers.iter().map(|transfer| transfer.asked).collect()
    }

    pub fn check(&self) {
        let Holdings { held, owned, writable, resident, clean, split } = self.has;
        assert!(
            (resident - writable - split).covers(clean) && resident.covers(split),
            "{:?}",
            self.has
        );
        assert!(held.covers(owned | resident) && owned.covers(writable), "{:?}", self.has);
        assert!(self.pins.iter().all(|pin| self.has.meeting(pin.goal).covers(pin.pages)));
    }

    pub fn is_settled(&self) -> bool {
        self.waiting.is_empty()
            && self.transfers.is_empty()
            && self.recalls.is_empty()
            && self.departures.is_empty()
            && self.forwarded_recalls.is_empty()
            && self.pending_branches.is_empty()
    }

    /// Whether its [`StableState`] says everything.
    pub fn is_at_rest(&self) -> bool {
        // Every field is named, so that a new one cannot be overlooked.
        let ExtentState {
            has: _,
            watch: _,
            last_cut: _,
            queue,
            pins,
            waiting: _,
            transfers: _,
            recalls: _,
            departures: _,
            forwarded_recalls: _,
            pending_branches: _,
            withdrawn,
            seals,
        } = self;
        self.is_settled()
            && pins.is_empty()
            && withdrawn.all().is_empty()
            && seals.is_empty()
            && *queue == Queue::default()
    }

    pub fn is_empty(&self) -> bool {
        self.is_settled() && self.has.held.is_empty()
    }
}

impl<H: Host> Context<'_, H> {
    /// Reserves frames for all of `need` and as much of `want` as fits, and returns those pages.
    pub(super) fn reserve(&mut self, need: PageSet, want: PageSet) -> Result<PageSet, NoRoom> {
        if self.extent.is_parts() {
            return Ok(need | want);
        }
        let frames = self.host.reserve(need.count(), (need | want).count())?;
        Ok(need | (want - need).take(frames - need.count()))
    }

    pub(super) fn unreserve(&mut self, pages: PageSet) {
        if !self.extent.is_parts() && !pages.is_empty() {
            self.host.unreserve(pages.count());
        }
    }

    pub(super) fn shoot_down(&mut self, revocation: Revocation, pages: PageSet) {
        if !pages.is_empty() {
            self.host.shoot_down(Shootdown { extent: self.extent, pages, revocation });
        }
    }
}
