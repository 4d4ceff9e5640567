//! Survivors of a crash become sharers again of the pages that they still have, as the worker's `Remains` does.
//!
//! Comparing the words stands in for the checkpoint's sums. A node's own share is simply loaded, since
//! the protocol cannot tell where those bytes came from.

use std::collections::BTreeMap;

use tessellate_protocol::coherence::Holdings;
use tessellate_types::{Extent, NodeId, Page, PageSet};

use super::node::Node;
use super::page::{Content, Words, slots};
use super::{Event, Step};
use crate::coverage::Mark;
use crate::oracle::require;

/// How far a recovery that may use kept pages has got, and how many nodes have yet to answer.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Recovery {
    Loading,
    Quiescing(u16),
    Restoring(u16),
}

/// The launcher's two orders, and the messages that follow from the second. Any may overtake another.
#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Restoration {
    Quiesce,
    RestoreCopies,
    ListSharer(NodeId, Extent, PageSet),
    Owners(Extent, Vec<(NodeId, PageSet)>),
    Share(NodeId, Extent, PageSet),
    Shared,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Remains {
    /// The frames of the node that was here before.
    pages: BTreeMap<Page, Words>,
    is_quiescing: bool,
    /// The copies that have been installed, and that no home has listed.
    unlisted: BTreeMap<Extent, PageSet>,
    /// Their owners are told once all the homes have answered.
    listed: Vec<(NodeId, Extent, PageSet)>,
    awaited_replies: usize,
}

impl Remains {
    pub fn of(node: &Node) -> Remains {
        let whole = node.memory.frames.iter().filter(|(page, _)| !page.is_part());
        Remains { pages: whole.map(|(page, it)| (*page, it.words)).collect(), ..Remains::default() }
    }
}

impl Step<'_> {
    /// Every node has loaded its shares.
    pub(super) fn begin_restoring(&mut self) {
        self.order_all(Recovery::Quiescing, Restoration::Quiesce);
    }

    fn order_all(&mut self, stage: fn(u16) -> Recovery, order: Restoration) {
        self.launcher.recovery = Some(stage(self.node_count()));
        for node in NodeId::all(self.node_count()) {
            self.driver.post(Event::Restoration(node, order.clone()));
        }
    }

    pub(super) fn on_restoration(&mut self, me: NodeId, event: Restoration) {
        let Node { pager, checkpointer, remains, .. } = &mut *self.nodes[me.index()];
        match event {
            Restoration::Quiesce => {
                (checkpointer.refusing_offers, remains.is_quiescing) = (true, true)
            }
            Restoration::RestoreCopies => self.restore_copies(me),
            Restoration::ListSharer(sharer, extent, pages) => {
                let owners = pager.protocol.list_sharer(extent, sharer, pages);
                self.driver.post(Event::Restoration(sharer, Restoration::Owners(extent, owners)));
            }
            Restoration::Owners(extent, owners) => {
                for (owner, pages) in owners {
                    *remains.unlisted.entry(extent).or_default() -= pages;
                    remains.listed.push((owner, extent, pages));
                }
                remains.awaited_replies -= 1;
                self.go_on_restoring(me);
            }
            Restoration::Share(sharer, extent, pages) => {
                self.driver.note(Mark::CopyRestored);
                self.call(me, &[extent], |shard, host| shard.share(host, extent, pages));
                self.driver.post(Event::Restoration(sharer, Restoration::Shared));
            }
            Restoration::Shared => {
                remains.awaited_replies -= 1;
                self.go_on_restoring(me);
            }
        }
    }

    pub(super) fn answer_if_quiet(&mut self, me: NodeId) {
        let node = &self.nodes[me.index()];
        if node.remains.is_quiescing && node.pager.protocol.awaits_nothing() {
            self.nodes[me.index()].remains.is_quiescing = false;
            self.answer_launcher();
        }
    }

    fn restore_copies(&mut self, me: NodeId) {
        let image = self.launcher.committed.clone().expect("a crash follows a commit");
        let kept = std::mem::take(&mut self.nodes[me.index()].remains.pages);
        for (&extent, content) in image.parts.values().flatten() {
            if self.is_copy(me, &kept, extent, content) {
                let pages = self.call(me, &[extent], |shard, host| {
                    shard.restore_copy(host, extent, slots(content), content)
                });
                let remains = &mut self.nodes[me.index()].remains;
                *remains.unlisted.entry(extent).or_default() |= pages;
                remains.awaited_replies += 1;
                let home = extent.home(self.node_count());
                let message = Restoration::ListSharer(me, extent, pages);
                self.driver.post(Event::Restoration(home, message));
            }
        }
        self.go_on_restoring(me);
    }

    fn is_copy(
        &mut self,
        me: NodeId,
        kept: &BTreeMap<Page, Words>,
        extent: Extent,
        chunk: &Content,
    ) -> bool {
        let Holdings { resident, .. } = self.nodes[me.index()].pager.holdings(extent);
        let is_kept = chunk.iter().all(|(slot, _)| kept.contains_key(&extent.page(*slot)));
        if !is_kept || resident.overlaps(slots(chunk)) {
            return false;
        }
        let is_same = chunk.iter().all(|(slot, words)| kept[&extent.page(*slot)] == *words);
        self.driver.note_if(!is_same, Mark::KeptCopyHadChanged);
        is_same
    }

    fn go_on_restoring(&mut self, me: NodeId) {
        let remains = &mut self.nodes[me.index()].remains;
        if remains.awaited_replies > 0 {
            return;
        }
        if !remains.listed.is_empty() {
            remains.awaited_replies = remains.listed.len();
            for (owner, extent, pages) in std::mem::take(&mut remains.listed) {
                self.driver.post(Event::Restoration(owner, Restoration::Share(me, extent, pages)));
            }
            return;
        }
        for (extent, pages) in std::mem::take(&mut remains.unlisted) {
            self.driver.note_if(!pages.is_empty(), Mark::RestoredCopyRefused);
            self.call(me, &[extent], |shard, host| shard.drop_spares(host, extent, pages));
            let stays = self.nodes[me.index()].pager.holdings(extent).held.overlaps(pages);
            require!(self.oracle, !stays, "{me} has a copy that its home does not know of");
        }
        self.answer_launcher();
    }

    fn answer_launcher(&mut self) {
        match self.launcher.recovery.expect("an answer follows an order") {
            Recovery::Loading => unreachable!("no order has been given"),
            Recovery::Quiescing(1) => {
                self.oracle.allow_rivals();
                self.order_all(Recovery::Restoring, Restoration::RestoreCopies)
            }
            Recovery::Quiescing(left) => {
                self.launcher.recovery = Some(Recovery::Quiescing(left - 1))
            }
            Recovery::Restoring(1) => self.end_restoring(),
            Recovery::Restoring(left) => {
                self.launcher.recovery = Some(Recovery::Restoring(left - 1))
            }
        }
    }

    fn end_restoring(&mut self) {
        self.launcher.recovery = None;
        self.oracle.forbid_rivals();
        for me in NodeId::all(self.node_count()) {
            self.nodes[me.index()].checkpointer.refusing_offers = false;
            self.plan.pages.iter().for_each(|page| self.check_rivals(me, page.extent()));
        }
        self.start_threads();
    }
}
