//! A node's part in a checkpoint: the pages that it owned at one moment, saved while it runs on.
//!
//! A cut is made when no transfer is under way anywhere, so every page is saved by exactly one
//! node. Unpopulated and clean pages need no saving. Whatever is about to change or drop a page of the cut has it
//! preserved first, and the same rule tells which extents the next checkpoint can skip.

use tessellate_types::{Extent, PageSet};

use super::extent_state::ExtentState;
use super::{Context, Host, Shard};

/// What an extent remembers of the last cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct LastCut {
    pages: PageSet,
    /// The host has yet to preserve them.
    owed: bool,
    /// One of them may have changed since.
    changed: bool,
    /// Modified pages that are write-protected only so that the next store is noticed.
    pub write_tracked: PageSet,
}

impl LastCut {
    fn is_still(&self, pages: PageSet) -> bool {
        pages == self.pages && !self.changed
    }
}

/// One extent's share of a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ExtentSnapshot {
    pub extent: Extent,
    pub pages: PageSet,
    /// Exactly as in this node's previous cut, so the host will not be asked to preserve it.
    pub unchanged: bool,
}

impl<C> Shard<C> {
    /// Whether this node awaits no pages. Once that holds on every node, with nothing left to start
    /// a transfer, each page has exactly one owner.
    pub fn awaits_nothing(&self) -> bool {
        self.active.values().all(|state| {
            state.transfers.is_empty()
                && !state.has_leftovers()
                && state.withdrawn.for_visits().is_empty()
        })
    }

    /// Those that a cut would now find exactly as the last one did.
    pub fn unchanged(&self) -> impl Iterator<Item = Extent> {
        let states = self.stable_states.iter();
        states.filter(|(_, it)| it.last_cut.is_still(it.has.dirty())).map(|(&extent, _)| extent)
    }

    /// Makes a cut. No thread runs, no page is split and no transfer is under way on any node until all have done so,
    /// and have write-protected the extents that are passed to `protect`. No others can be written.
    ///
    /// `can_reuse` says whether the host still has what it preserved of an extent before.
    pub fn cut(
        &mut self,
        can_reuse: impl Fn(Extent) -> bool,
        mut protect: impl FnMut(Extent),
    ) -> Vec<ExtentSnapshot> {
        let mut snapshots = Vec::new();
        assert!(self.awaits_nothing(), "a cut during a transfer");
        for (&extent, stable) in &mut self.stable_states {
            let (has, last) = (stable.has, stable.last_cut);
            assert!(!last.owed, "a cut out of turn");
            assert!(has.split.is_empty(), "a cut of a split page");
            let pages = has.dirty();
            let unchanged = last.is_still(pages) && can_reuse(extent);
            let owed = !unchanged && !pages.is_empty();
            let lent = self.active.get(&extent).map(|it| it.withdrawn.lent.pages);
            let write_tracked = (has.writable & has.resident) - lent.unwrap_or_default();
            if !last.write_tracked.covers(write_tracked) {
                protect(extent);
            }
            stable.last_cut = LastCut { pages, owed, changed: false, write_tracked };
            if !pages.is_empty() {
                snapshots.push(ExtentSnapshot { extent, pages, unchanged });
            }
        }
        snapshots
    }

    /// Has the host preserve this extent's snapshot, unless it has already. Every snapshot must have been
    /// through this before the next cut.
    pub fn preserve(&mut self, host: &mut impl Host<Content = C>, extent: Extent) {
        self.with_extent(host, extent, ExtentState::preserve);
    }

    /// Whether nothing here has a pin in the extent, or anything else to do with it.
    pub fn is_at_rest(&self, extent: Extent) -> bool {
        !self.active.contains_key(&extent)
    }

    /// Tracks the extent's writable pages as a cut does, so that reads of them need no shootdown.
    /// Returns the pages that this adds, or `None` if the extent is in use. The host must
    /// write-protect them before the shard's next step.
    pub fn track_writes(&mut self, extent: Extent) -> Option<PageSet> {
        if !self.is_at_rest(extent) {
            return None;
        }
        let Some(stable) = self.stable_states.get_mut(&extent) else { return Some(PageSet::EMPTY) };
        let exposed = (stable.has.writable & stable.has.framed()) - stable.last_cut.write_tracked;
        stable.last_cut.write_tracked |= exposed;
        Some(exposed)
    }

    /// The writable pages that are protected only so that the next store to them is noticed.
    pub fn tracked_and_preserved(&self, extent: Extent) -> PageSet {
        let stable = self.stable_states.get(&extent).filter(|it| !it.last_cut.owed);
        stable.map(|it| it.last_cut.write_tracked & it.has.writable).unwrap_or_default()
    }

    /// All of the extent was such, and the host has unprotected it by itself. It counts as changed.
    pub fn note_unprotected(&mut self, extent: Extent) {
        assert_eq!(self.tracked_and_preserved(extent), PageSet::ALL);
        let last_cut = &mut self.stable_states.get_mut(&extent).expect("it is held").last_cut;
        (last_cut.write_tracked, last_cut.changed) = (PageSet::EMPTY, true);
    }
}

impl<C> ExtentState<C> {
    /// Comes before anything that lets `pages` be written, or drops them.
    pub fn before_change<H: Host>(&mut self, cx: &mut Context<H>, pages: PageSet) {
        if pages.overlaps(self.last_cut.pages) {
            self.preserve(cx);
            self.last_cut.changed = true;
        }
    }

    /// All at once: an extent is saved whole, so more faults in it would tell us nothing.
    pub fn stop_tracking<H: Host>(&mut self, cx: &mut Context<H>) {
        let write_tracked = std::mem::take(&mut self.last_cut.write_tracked);
        if !write_tracked.is_empty() {
            self.before_change(cx, write_tracked);
            cx.host.unprotect(cx.extent, write_tracked);
        }
    }

    fn preserve<H: Host>(&mut self, cx: &mut Context<H>) {
        if std::mem::take(&mut self.last_cut.owed) {
            cx.host.preserve(cx.extent, self.last_cut.pages);
        }
    }
}
