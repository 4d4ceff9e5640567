//! Destroying the pages of a span, wherever they are: at once, or behind the back of a `munmap`.

use std::sync::mpsc::Receiver;

use tessellate_protocol::coherence::{Goal, Need, Outcome};
use tessellate_protocol::mapping::Asker;
use tessellate_types::{Extent, NodeId, PageSet, Span};

use super::migration::Search;
use crate::mailbox::{Mail, Mailbox, unpack};
use crate::network::peer::{Peer, PeerReply};
use crate::network::query::Question;
use crate::node::Node;

/// Up to this many extents are assumed to be touched. For more, it pays to ask their homes.
const FEW_EXTENTS: u64 = 4;
const DISCARDS_IN_FLIGHT: usize = 256;
/// With more sweeps than this waiting, threads do their own.
pub const MOST_SWEEPS: usize = 64;

/// What is left of a `munmap` once no node has rights to its span. The authority keeps those addresses
/// from all use, and a checkpoint from being cut, until it hears that this is done.
pub struct Sweep {
    pub authority: NodeId,
    pub asker: Asker,
    pub spans: Vec<Span>,
}

/// The thread that does them. Those that have queued up share their round trips.
pub fn sweep(node: &'static Node, sweeps: Receiver<Sweep>) {
    let mailbox = node.mailboxes.open();
    while let Ok(first) = sweeps.recv() {
        let batch: Vec<Sweep> =
            [first].into_iter().chain(sweeps.try_iter().take(MOST_SWEEPS)).collect();
        let spans: Vec<Span> = batch.iter().flat_map(|sweep| &sweep.spans).copied().collect();
        node.discard(&mailbox, &spans);
        for Sweep { authority, asker, .. } in batch {
            node.tell(authority, Peer::FinishMapping(asker));
        }
    }
}

impl Node {
    pub fn discard(&'static self, mailbox: &Mailbox, spans: &[Span]) {
        let pages_of = |extent: Extent| spans.iter().map(|span| extent.pages_in(*span)).collect();
        for batch in self.maybe_touched(mailbox, spans).chunks(DISCARDS_IN_FLIGHT) {
            let ticket = mailbox.ticket();
            for &extent in batch {
                let pages = pages_of(extent);
                let need = Need { extent, goal: Goal::Discard, pages, want: PageSet::EMPTY };
                let mut shard = self.shard(extent);
                shard.cut_holds_short(extent, pages);
                shard.step(extent, |shard, host| shard.acquire(host, ticket, need));
            }
            for _ in batch {
                unpack!(mailbox.wait(), Mail::Pages(Outcome::Discarded) => ());
            }
        }
    }

    /// The extents of `spans`, less some or all of those that nobody has touched. Ascending.
    pub fn maybe_touched(&'static self, mailbox: &Mailbox, spans: &[Span]) -> Vec<Extent> {
        let (asker, mut left, mut touched) = (self.asker(mailbox.ticket()), 0, Vec::new());
        for &span in spans {
            if span.len() <= FEW_EXTENTS * Extent::SIZE {
                touched.extend(Extent::covering(span));
            } else {
                let homes = self.homes(span);
                let searches: Vec<Search> =
                    homes.iter().copied().map(|home| Search::of(home, span)).collect();
                left += Search::size(&searches);
                match homes.len() > self.mesh.limits().fan_out.into() && !self.keeps_directory() {
                    true => self.query(asker, Question::Touched(span), homes),
                    false => self.list_touched(asker, span, searches),
                }
            }
        }
        while left > 0 {
            unpack!(mailbox.response(), PeerReply::Touched { extents, searched } => {
                touched.extend(extents);
                left -= searched;
            });
        }
        touched.sort_unstable();
        touched.dedup();
        touched
    }

    /// At least those of `span`, once each.
    fn homes(&self, span: Span) -> Vec<NodeId> {
        let nodes = self.plan.nodes;
        let mut homes: Vec<NodeId> = match span.len() / Extent::SIZE < u64::from(nodes) * 4 {
            true => Extent::covering(span).map(|extent| extent.home(nodes)).collect(),
            false => self.all().collect(),
        };
        homes.sort_unstable();
        homes.dedup();
        homes
    }
}
