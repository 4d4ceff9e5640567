//! Pages that cannot change, because another node has an *excerpt* of them: a copy of some of their bytes.
//!
//! A *sealed* page stays with its owner, write-protected. Any node may still read it, and the directory
//! knows nothing of the seal. Whoever wants to store to it, move it or discard it waits, and the
//! excerpt is recalled. So an excerpt holds the latest stores until its reader has given it back.
//!
//! That cannot deadlock, since a reader gives an excerpt back without waiting for anything.

use tessellate_types::{Extent, PageSet};

use super::extent_state::ExtentState;
use super::{Action, Context, Goal, Host, Revocation, Shard};
use crate::mapping::Asker;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Seal {
    reader: Asker,
    pages: PageSet,
    is_recalled: bool,
}

impl<C> Shard<C> {
    /// Seals those of `pages` that this node answers for and has stored to, unless they are in use or
    /// somebody is waiting to change them. Returns those.
    pub fn seal(
        &mut self,
        host: &mut impl Host<Content = C>,
        extent: Extent,
        reader: Asker,
        pages: PageSet,
    ) -> PageSet {
        self.with_extent(host, extent, |state, cx| state.seal(cx, reader, pages))
    }

    /// The reader can use its excerpt no longer.
    pub fn unseal(&mut self, host: &mut impl Host<Content = C>, extent: Extent, reader: Asker) {
        self.with_extent(host, extent, |state, _| state.seals.retain(|it| it.reader != reader));
    }

    pub fn sealed(&self, extent: Extent) -> PageSet {
        self.active.get(&extent).map_or(PageSet::EMPTY, |state| state.sealed())
    }
}

impl<C> ExtentState<C> {
    pub fn sealed(&self) -> PageSet {
        self.seals.iter().map(|seal| seal.pages).collect()
    }

    fn seal<H: Host>(&mut self, cx: &mut Context<H>, reader: Asker, pages: PageSet) -> PageSet {
        let writing = self.pins.iter().filter(|pin| pin.goal == Goal::Write).map(|pin| pin.pages);
        let busy = self.departing() | self.withdrawn.all() | writing.collect();
        let quiet = (self.has.dirty() & self.has.framed()) - busy;
        let pages = (pages & quiet) - self.due_to_change();
        if pages.is_empty() {
            return pages;
        }
        // The other pages will be asked for too, and one shootdown serves for all.
        let exposed = (quiet & self.has.writable) - self.watch.write_tracked;
        if exposed.overlaps(pages) {
            cx.shoot_down(Revocation::Protect, exposed);
            self.watch.write_tracked |= exposed;
        }
        match self.seals.iter_mut().find(|it| it.reader == reader) {
            Some(seal) => seal.pages |= pages,
            None => self.seals.push(Seal { reader, pages, is_recalled: false }),
        }
        pages
    }

    /// Even for a page that is only wanted, or an evictor could never be rid of it.
    pub fn recall_excerpts<H: Host>(&mut self, cx: &mut Context<H>) {
        if self.seals.is_empty() {
            return;
        }
        let due = self.due_to_change();
        for seal in self.seals.iter_mut().filter(|it| !it.is_recalled && it.pages.overlaps(due)) {
            seal.is_recalled = true;
            cx.host.act(Action::RecallExcerpt(seal.reader));
        }
    }

    fn due_to_change(&self) -> PageSet {
        let recalls = self.recalls.iter().map(|it| (it.recall.grant.goal, it.recall.pages));
        let recalled = recalls.filter(|it| it.0 != Goal::Read).map(|it| it.1);
        let writers = self.waiting.iter().filter(|(_, need)| need.goal == Goal::Write);
        recalled.chain(writers.map(|(_, need)| need.pages)).collect()
    }
}
