//! A node's part in a checkpoint: the pages that it owned at one moment, saved while it runs on.
//!
//! A cut is made when no transfer is under way anywhere, so every page is saved by exactly one
//! node. Blank and clean pages need no saving. Whatever is about to change or drop a page of the cut has it
//! preserved first, and the same rule tells which extents the next checkpoint can skip.

use tessellate_types::{Extent, PageSet};

use super::line::Line;
use super::{Host, Shard, Site};

/// What a line remembers of the last cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct LastCut {
    pages: PageSet,
    /// The host has yet to preserve them.
    owed: bool,
    /// One of them may have changed since.
    changed: bool,
    /// Modified pages that are write-protected only so that the next store is noticed.
    pub sealed: PageSet,
}

/// One extent's share of a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Piece {
    pub extent: Extent,
    pub pages: PageSet,
    /// Exactly as in this node's previous cut, so the host will not be asked to preserve it.
    pub unchanged: bool,
}

impl<C> Shard<C> {
    /// Whether this node awaits no pages. Once that holds on every node, with nothing left to start
    /// a transfer, each page has exactly one owner.
    pub fn awaits_nothing(&self) -> bool {
        self.lines.values().all(|line| line.transfers.is_empty())
    }

    /// Makes a cut. No thread runs and no transfer is under way on any node until all have done so,
    /// and the host write-protects every resident page meanwhile.
    ///
    /// `can_reuse` says whether the host still has what it preserved of an extent before.
    pub fn cut(&mut self, can_reuse: impl Fn(Extent) -> bool) -> Vec<Piece> {
        let mut pieces = Vec::new();
        assert!(self.awaits_nothing(), "a cut during a transfer");
        for (&extent, standing) in &mut self.standings {
            let (has, last) = (standing.has, standing.last_cut);
            assert!(!last.owed, "a cut out of turn");
            let pages = has.precious();
            let unchanged = pages == last.pages && !last.changed && can_reuse(extent);
            let owed = !unchanged && !pages.is_empty();
            standing.last_cut =
                LastCut { pages, owed, changed: false, sealed: has.writable & has.resident };
            if !pages.is_empty() {
                pieces.push(Piece { extent, pages, unchanged });
            }
        }
        pieces
    }

    /// Has the host preserve this extent's piece, unless it has already. Every piece must have been
    /// through this before the next cut.
    pub fn preserve(&mut self, host: &mut impl Host<Content = C>, extent: Extent) {
        self.with_line(host, extent, Line::preserve);
    }
}

impl<C> Line<C> {
    /// Comes before anything that lets `pages` be written, or drops them.
    pub fn before_change<H: Host>(&mut self, site: &mut Site<H>, pages: PageSet) {
        if pages.overlaps(self.last_cut.pages) {
            self.preserve(site);
            self.last_cut.changed = true;
        }
    }

    /// All at once: an extent is saved whole, so more faults in it would tell us nothing.
    pub fn unseal<H: Host>(&mut self, site: &mut Site<H>) {
        let sealed = std::mem::take(&mut self.last_cut.sealed);
        if !sealed.is_empty() {
            self.before_change(site, sealed);
            site.host.unprotect(site.extent, sealed);
        }
    }

    fn preserve<H: Host>(&mut self, site: &mut Site<H>) {
        if std::mem::take(&mut self.last_cut.owed) {
            site.host.preserve(site.extent, self.last_cut.pages);
        }
    }
}
