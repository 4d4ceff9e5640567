//! Modified pages whose content is with a keeper, which lends it out in lines.
//!
//! They are [`withdrawn`](super::withdrawn), but for as long as nobody needs them whole. Then the
//! keeper is told to *close* them, and gives them back once their lines have come home. They stay
//! with it through a cut, so the host must preserve them from there.

use tessellate_types::{Access, Extent, PageSet};

use super::extent_state::ExtentState;
use super::{Action, Context, Host, Shard};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Lent {
    pub pages: PageSet,
    /// Those that the keeper has been told to close.
    closing: PageSet,
}

impl<C> Shard<C> {
    /// Hands the keeper those of `pages` that can be [withdrawn](Shard::withdraw). Until the next cut it
    /// may change them, and the others that it has of this extent.
    pub fn lend(
        &mut self,
        host: &mut impl Host<Content = C>,
        extent: Extent,
        pages: PageSet,
    ) -> Option<(PageSet, C)> {
        self.with_extent(host, extent, |state, cx| {
            state.before_change(cx, state.withdrawn.lent.pages);
            let (pages, content) = state.withdraw(cx, pages)?;
            state.withdrawn.out -= pages;
            state.withdrawn.lent.pages |= pages;
            Some((pages, content))
        })
    }

    /// Has the keeper give these back, though nobody waits for them.
    pub fn close(&mut self, host: &mut impl Host<Content = C>, extent: Extent, pages: PageSet) {
        self.with_extent(host, extent, |state, cx| state.close(cx, pages));
    }

    /// Follows an [`Action::Close`], for some or all of its pages.
    pub fn end_loan(
        &mut self,
        host: &mut impl Host<Content = C>,
        extent: Extent,
        (pages, content): (PageSet, C),
    ) {
        self.with_extent(host, extent, |state, cx| {
            let lent = &mut state.withdrawn.lent;
            assert!(lent.closing.covers(pages), "they are not closing");
            lent.pages -= pages;
            lent.closing -= pages;
            // The last cut may still need them as they are.
            cx.host.install(extent, pages, &content, Access::Read);
            state.watch.write_tracked |= pages;
            state.run_deferred(cx);
        });
    }

    pub fn lent(&self, extent: Extent) -> PageSet {
        self.active.get(&extent).map_or(PageSet::EMPTY, |state| state.withdrawn.lent.pages)
    }
}

impl<C> ExtentState<C> {
    /// Whoever needs a lent page gets those that it only wants too, or a scan would go page by page.
    pub fn close_needed<H: Host>(&mut self, cx: &mut Context<H>) {
        let lent = self.withdrawn.lent.pages;
        if lent.is_empty() {
            return;
        }
        let recalls = self.recalls.iter().map(|it| it.recall);
        let recalls = recalls.map(|it| (it.pages & it.grant.need, it.pages));
        let all = recalls.chain(self.waiting.iter().map(|(_, it)| (it.pages, it.pages | it.want)));
        let pages = all.filter(|(needed, _)| needed.overlaps(lent)).map(|(_, all)| all).collect();
        self.close(cx, pages);
    }

    pub fn close<H: Host>(&mut self, cx: &mut Context<H>, pages: PageSet) {
        let lent = &mut self.withdrawn.lent;
        let pages = (pages & lent.pages) - lent.closing;
        if !pages.is_empty() {
            lent.closing |= pages;
            cx.host.act(Action::Close(cx.extent, pages));
        }
    }
}
