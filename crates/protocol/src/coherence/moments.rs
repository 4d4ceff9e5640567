//! Which of a node's pages have not changed since some [`Moment`].
//!
//! A page is *watched* while no store can reach it unnoticed: it has a frame here, which is a copy or
//! is write-protected. [`Shard::cut`] and [`Shard::track_writes`] begin that, and whatever lets the page
//! be written or takes its frame ends it, through [`ExtentState::before_change`]. So a page is unchanged
//! since a moment if it is watched now, and that did not begin after the moment.
//!
//! Only the beginnings are recorded for each moment. A miss clears bits in one word, however many
//! moments there are.

use std::collections::BTreeMap;

use tessellate_types::{Extent, PageSet};

use super::extent_state::ExtentState;
use super::{Context, Host, Shard};

/// A name that its user chooses, so that it can mean the same on every shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment {
    /// Keeps users apart.
    pub purpose: &'static str,
    pub number: u64,
}

/// An extent's part in all moments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Watch {
    watched: PageSet,
    /// Modified pages that are write-protected only so that the next store is noticed.
    pub write_tracked: PageSet,
}

/// For each moment, the pages that have come to be watched after it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Moments(BTreeMap<Moment, BTreeMap<Extent, PageSet>>);

impl Moments {
    /// No store may reach `pages` unnoticed by the time that the next moment is noted.
    pub fn begin_watch(&mut self, extent: Extent, watch: &mut Watch, pages: PageSet) {
        let added = pages - watch.watched;
        if !added.is_empty() {
            watch.watched |= added;
            self.0.values_mut().for_each(|late| *late.entry(extent).or_default() |= added);
        }
    }
}

impl<C> Shard<C> {
    /// From now on `moment` means this point between the shard's steps. It changes no page table, so
    /// it covers only the pages that are watched already.
    pub fn note_moment(&mut self, moment: Moment) {
        self.moments.0.insert(moment, BTreeMap::new());
    }

    /// Until then a moment keeps an entry for each extent in which a watch has begun after it.
    pub fn forget_moment(&mut self, moment: Moment) {
        self.moments.0.remove(&moment);
    }

    /// Pages that were here at `moment`, owned or not, and have stayed here with the same bytes.
    /// Others may have too. It is empty if this shard knows no such moment.
    pub fn unchanged_since(&self, moment: Moment, extent: Extent) -> PageSet {
        match (self.moments.0.get(&moment), self.stable_states.get(&extent)) {
            (Some(late), Some(stable)) => {
                stable.watch.watched - late.get(&extent).copied().unwrap_or_default()
            }
            _ => PageSet::EMPTY,
        }
    }

    /// Watches the extent's pages as a cut does, which also spares reads of them a shootdown.
    /// Returns those that could be written until now, or `None` if the extent is in use. The host must
    /// write-protect them before the shard's next step, and before a moment is noted.
    pub fn track_writes(&mut self, extent: Extent) -> Option<PageSet> {
        if !self.is_at_rest(extent) {
            return None;
        }
        let Some(stable) = self.stable_states.get_mut(&extent) else { return Some(PageSet::EMPTY) };
        let exposed = (stable.has.writable & stable.has.framed()) - stable.watch.write_tracked;
        stable.watch.write_tracked |= exposed;
        self.moments.begin_watch(extent, &mut stable.watch, stable.has.framed());
        Some(exposed)
    }

    /// The writable pages that are protected only so that the next store to them is noticed.
    pub fn tracked_and_preserved(&self, extent: Extent) -> PageSet {
        let stable = self.stable_states.get(&extent).filter(|it| !it.last_cut.owed);
        let tracked = stable.map(|it| it.watch.write_tracked & it.has.writable);
        tracked.unwrap_or_default() - self.sealed(extent)
    }

    /// All of the extent was such, and the host has unprotected it by itself. It counts as changed.
    pub fn note_unprotected(&mut self, extent: Extent) {
        assert_eq!(self.tracked_and_preserved(extent), PageSet::ALL);
        self.stable_states.get_mut(&extent).expect("it is held").watch = Watch::default();
    }
}

impl<C> ExtentState<C> {
    /// Comes before anything that lets `pages` be written, or drops them.
    pub fn before_change<H: Host>(&mut self, cx: &mut Context<H>, pages: PageSet) {
        self.preserve_if_among(cx, pages);
        self.watch.watched -= pages;
    }

    /// All at once, so that an extent which is written again costs one fault.
    pub fn stop_tracking<H: Host>(&mut self, cx: &mut Context<H>) {
        let write_tracked = self.watch.write_tracked - self.sealed();
        self.watch.write_tracked -= write_tracked;
        if !write_tracked.is_empty() {
            self.before_change(cx, write_tracked);
            cx.host.unprotect(cx.extent, write_tracked);
        }
    }
}
