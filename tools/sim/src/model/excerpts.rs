//! Excerpts, whose readers are as slow as they may be: each could load from its copy until it is recalled, and for a while after.

use std::collections::BTreeMap;

use tessellate_protocol::Ticket;
use tessellate_protocol::mapping::Asker;
use tessellate_types::{Access, Extent, NodeId, Page, PageSet};

use super::node::Node;
use super::page::{Words, pages_of, word};
use super::{Event, Step};
use crate::coverage::Mark;
use crate::oracle::require;

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Loan {
    pub reader: u64,
    pub extent: Extent,
    pub pages: PageSet,
}

/// What a node has lent to each reader.
pub type Excerpts = BTreeMap<(u64, Extent), BTreeMap<Page, Words>>;

fn asker(reader: u64) -> Asker {
    Asker { node: NodeId(0), ticket: Ticket(reader) }
}

impl Step<'_> {
    pub(super) fn lend_excerpt(&mut self, me: NodeId, Loan { reader, extent, pages }: Loan) {
        self.nodes[me.index()].memory.has_protected_ahead = true;
        let sealed =
            self.call(me, &[extent], |it, host| it.seal(host, extent, asker(reader), pages));
        let Node { memory, excerpts, .. } = &mut *self.nodes[me.index()];
        for page in pages_of(extent, sealed) {
            let Some(frame) = memory.frames.get(&page) else {
                return self.oracle.fail(format!("{me} has sealed {page:?}, which it lacks"));
            };
            excerpts.entry((reader, extent)).or_default().entry(page).or_insert(frame.words);
            self.driver.note(Mark::ExcerptLent);
        }
    }

    pub(super) fn recall_excerpt(&mut self, me: NodeId, reader: Asker) {
        self.driver.note(Mark::ExcerptRecalled);
        self.driver.post(Event::ExcerptBack(me, reader));
    }

    pub(super) fn end_excerpt(&mut self, me: NodeId, reader: Asker) {
        let lent = self.nodes[me.index()].excerpts.extract_if(.., |it, _| it.0 == reader.ticket.0);
        for ((_, extent), _) in Vec::from_iter(lent) {
            self.call(me, &[extent], |it, host| it.unseal(host, extent, reader));
        }
    }

    /// A store on another node would show when it is next this one's turn, or as two copies of the page.
    pub(super) fn check_excerpts(&mut self, me: NodeId) {
        let Node { pager, memory, excerpts, .. } = &*self.nodes[me.index()];
        for (&page, words) in excerpts.values().flatten() {
            let is_latest =
                (0..words.len()).all(|it| self.oracle.latest(word(page, it)) == Some(words[it]));
            let has = pager.holdings(page.extent());
            let is_safe = (has.owned & has.framed()).contains(page.slot())
                && !memory.is_usable(page.addr(), Access::Write);
            require!(
                self.oracle,
                is_latest && is_safe,
                "an excerpt of {page:?} at {me} can be stale"
            );
            let is_shared = |node: &super::Memo<Node>| {
                node.pager.holdings(page.extent()).held.contains(page.slot())
            };
            let copies = self.nodes.iter().filter(|it| is_shared(it)).count();
            self.driver.note_if(copies > 1, Mark::SealedPageCopied);
        }
    }
}
