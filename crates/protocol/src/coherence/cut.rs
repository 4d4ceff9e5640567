//! A node's part in a checkpoint: the pages that it owned at one moment, saved while it runs on.
//!
//! A cut is made when no transfer is under way anywhere, so every page is saved by exactly one
//! node. Unpopulated and clean pages need no saving. Whatever is about to change or drop a page of the cut has it
//! preserved first, and the next checkpoint skips the extents that are unchanged since its [`Moment`].

mod bases;
mod copies;

use tessellate_types::{Extent, PageSet};

pub use self::bases::Bases;
use super::extent_state::{ExtentState, StableState};
use super::{Context, Host, Moment, Shard};

const LAST_CUT: Moment = Moment { purpose: "last cut", number: 0 };

/// An extent's snapshot in the last cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct LastCut {
    pages: PageSet,
    /// The host has yet to preserve them.
    pub owed: bool,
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

    /// Whether a cut would now find it exactly as the last one did.
    pub fn is_unchanged(&self, extent: Extent) -> bool {
        self.stable_states.get(&extent).is_some_and(|it| self.is_as_last_cut(extent, it))
    }

    fn is_as_last_cut(&self, extent: Extent, stable: &StableState) -> bool {
        let pages = stable.has.dirty();
        pages == stable.last_cut.pages && self.unchanged_since(LAST_CUT, extent).covers(pages)
    }

    /// Makes a cut. No thread runs, no page is split and no transfer is under way on any node until all have done so,
    /// and have write-protected the extents that are passed to `protect`. No others can be written.
    /// Every page that has a frame here is then watched, so a [`Moment`] in the same pause covers them all.
    ///
    /// `can_reuse` says whether the host still has the extent as it was in the last cut.
    pub fn cut(
        &mut self,
        can_reuse: impl Fn(Extent) -> bool,
        mut protect: impl FnMut(Extent),
    ) -> Vec<ExtentSnapshot> {
        let mut snapshots = Vec::new();
        assert!(self.awaits_nothing(), "a cut during a transfer");
        let is_reused = |(&extent, it)| self.is_as_last_cut(extent, it) && can_reuse(extent);
        let are_reused = Vec::from_iter(self.stable_states.iter().map(is_reused));
        self.forget_moment(LAST_CUT);
        for ((&extent, stable), unchanged) in self.stable_states.iter_mut().zip(are_reused) {
            let has = stable.has;
            assert!(!stable.last_cut.owed, "a cut out of turn");
            assert!(has.split.is_empty(), "a cut of a split page");
            let pages = has.dirty();
            let owed = !unchanged && !pages.is_empty();
            let lent = self.active.get(&extent).map(|it| it.withdrawn.lent.pages);
            let write_tracked = (has.writable & has.resident) - lent.unwrap_or_default();
            if !stable.watch.write_tracked.covers(write_tracked) {
                protect(extent);
            }
            stable.watch.write_tracked = write_tracked;
            self.moments.begin_watch(extent, &mut stable.watch, has.framed());
            stable.last_cut = LastCut { pages, owed };
            if !pages.is_empty() {
                snapshots.push(ExtentSnapshot { extent, pages, unchanged });
            }
        }
        self.note_moment(LAST_CUT);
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
}

impl<C> ExtentState<C> {
    /// Has the snapshot preserved now, if any of `pages` is in it.
    pub fn preserve_if_among<H: Host>(&mut self, cx: &mut Context<H>, pages: PageSet) {
        if pages.overlaps(self.last_cut.pages) {
            self.preserve(cx);
        }
    }

    fn preserve<H: Host>(&mut self, cx: &mut Context<H>) {
        if std::mem::take(&mut self.last_cut.owed) {
            cx.host.preserve(cx.extent, self.last_cut.pages);
        }
    }
}
