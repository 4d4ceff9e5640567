//! Makes a node a sharer of pages whose bytes it has by other means, as after a recovery.
//!
//! No thread may run and no transfer be under way on any node, as for a cut, until all three steps are done.
//! Their outcome is that of an ordinary read.

use tessellate_types::{Extent, NodeId, PageSet};

use super::super::{Host, Revocation, Shard};

impl<C> Shard<C> {
    /// At the sharer. Returns the pages that it has installed, for [`Shard::list_sharer`].
    pub fn restore_copy(
        &mut self,
        host: &mut impl Host<Content = C>,
        extent: Extent,
        pages: PageSet,
        content: &C,
    ) -> PageSet {
        self.with_extent(host, extent, |state, cx| {
            assert!(state.is_settled(), "a copy is restored during a transfer");
            let pages = cx.reserve(pages - state.has.held, PageSet::EMPTY).unwrap_or_default();
            state.has.held |= pages;
            state.install(cx, pages, content);
            pages
        })
    }

    /// At the home. Returns the owners, each with the pages for [`Shard::share`]. The sharer must
    /// [drop](Shard::drop_spares) any others: nobody owns them, or the home has yet to hear who does.
    pub fn list_sharer(
        &mut self,
        extent: Extent,
        sharer: NodeId,
        pages: PageSet,
    ) -> Vec<(NodeId, PageSet)> {
        self.directory.get_mut(&extent).map_or(Vec::new(), |it| it.list_sharer(sharer, pages))
    }

    /// At the owner.
    pub fn share(&mut self, host: &mut impl Host<Content = C>, extent: Extent, pages: PageSet) {
        self.with_extent(host, extent, |state, cx| {
            assert!(state.has.owned.covers(pages), "asked to share a page that it does not own");
            cx.shoot_down(Revocation::Protect, state.forbid_writes(pages));
        });
    }
}

#[cfg(test)]
mod tests;
