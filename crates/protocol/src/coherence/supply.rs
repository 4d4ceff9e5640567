//! Reads of widely read pages, supplied by their sharers.
//!
//! ```text
//! requester --Request--> home --Supply--> sharer --Response--> requester
//!                                           \--Recall--> owner, if its copy is gone
//! ```
//!
//! Any copy will do, since no write can start until the read is done. A node is given only so many
//! reads of an extent at once. The others wait at the home, and each read that ends adds a
//! supplier, so a crowd that arrives together is served in a few waves.
//!
//! That is quickest for one extent, but the first suppliers send several copies each. So the reads
//! of a long copy are *chained*: an extent has one at a time, which is supplied by the last such
//! reader. Nodes that copy the same memory fall into line, and no link carries it twice.

use serde::{Deserialize, Serialize};
use tessellate_types::{Extent, NodeId, PageSet};

use super::extent_state::ExtentState;
use super::holders::{Holder, Holders};
use super::message::{Body, Goal, Need, Recall, Response};
use super::{Context, Host, Shard};

/// What a read costs its supplier besides the pages, in pages.
const OVERHEAD: u32 = 3;
/// A read of fewer pages is not worth opening a connection to a stranger for.
const BULK_PAGES: u32 = 16;
/// Nodes are neighbours in blocks of this many.
const NEIGHBOURHOOD: u16 = 32;

/// A node's job of sending some of one owner's pages to a reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Supply {
    pub supplier: NodeId,
    pub owner: NodeId,
    pub pages: PageSet,
}

impl Supply {
    pub fn weight(self) -> u32 {
        self.pages.count() + OVERHEAD
    }
}

impl<C> Shard<C> {
    /// As [`Shard::prefetch`], for a chained read.
    pub fn copy_along_chain(
        &mut self,
        host: &mut impl Host<Content = C>,
        extent: Extent,
        pages: PageSet,
    ) -> PageSet {
        let need = Need { extent, goal: Goal::Read, pages: PageSet::EMPTY, want: pages };
        self.with_extent(host, extent, |state, cx| state.prefetch(cx, need, true))
    }
}

impl Holders {
    /// The end of the chain, if it still has all of `pages`.
    pub fn next_link(&self, reader: NodeId, owner: NodeId, pages: PageSet) -> Option<Supply> {
        let last = self.get(self.chain_end?).filter(|it| it.node != reader)?;
        last.copies.covers(pages).then_some(Supply { supplier: last.node, owner, pages })
    }

    /// Finds a node that is free to send `needed`, and if possible all of `pages`.
    ///
    /// The home comes first, since that saves a hop. The owner comes last, since it may own all of
    /// a large table.
    pub fn choose_supplier<H: Host>(
        &self,
        cx: &Context<H>,
        reader: NodeId,
        owner: NodeId,
        (needed, pages): (PageSet, PageSet),
    ) -> Option<Supply> {
        let is_near = |node: NodeId| node.0 / NEIGHBOURHOOD == reader.0 / NEIGHBOURHOOD;
        let will_do = |node| node != owner && (pages.count() >= BULK_PAGES || is_near(node));
        let sharers = || self.round_from(reader).filter(|holder| will_do(holder.node));
        let candidates = || self.get(cx.me).into_iter().chain(sharers()).chain(self.get(owner));
        let is_free =
            |holder: &&Holder| holder.node != reader && holder.load < cx.fan_out.supplied_pages;
        let having = |pages| candidates().filter(is_free).find(|it| it.copies.covers(pages));
        let supplier = having(pages).or_else(|| having(needed))?;
        Some(Supply { supplier: supplier.node, owner, pages: pages & supplier.copies })
    }
}

impl<C> ExtentState<C> {
    /// Nothing can be in the way: a mere copy is protected already, and never pinned for writing.
    pub fn on_supply<H: Host<Content = C>>(
        &mut self,
        cx: &mut Context<H>,
        owner: NodeId,
        recall: Recall,
    ) {
        assert!(!self.has.owned.overlaps(recall.send), "asked to stand in for itself");
        if !self.has.held.covers(recall.send) || cx.host.doubts_copies() {
            return cx.send(owner, Body::Recall(recall));
        }
        let (content, split) = (self.content(cx, recall.send), recall.send & self.has.split);
        let unwritten = recall.send & self.has.clean;
        cx.send(
            recall.grant.requester,
            Body::Response(Response { content, split, unwritten, ..Response::empty(recall.grant) }),
        );
    }
}
