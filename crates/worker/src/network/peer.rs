//! The messages between workers.

use serde::{Deserialize, Serialize};
use tessellate_protocol::mapping::{self, Asker};
use tessellate_protocol::{Ticket, coherence};
use tessellate_types::{Extent, NodeId, PageSet, Span, Tid, Usage};
use tessellate_wire::{Down, ThreadImage, Up};

use super::query::Question;
use crate::memory::{Content, migration};
use crate::placement;

#[derive(Debug, Serialize, Deserialize)]
pub enum Peer {
    Coherence(coherence::Message<Content>),

    /// To a zone's authority.
    Mapping(Asker, mapping::Request),
    FinishMapping(Asker),
    /// From a zone's authority. Answered by `Ack`.
    Revoke(Asker, Span),
    /// From a zone's authority to its leaseholder, and back.
    RecallLease(Asker),
    LeaseReturn(mapping::LeaseReturn),

    Directory(migration::Message),
    /// Please adopt these pages, as far as there is room.
    Offer {
        asker: Asker,
        pages: Vec<(Extent, PageSet)>,
        stuck: bool,
    },
    /// For these nodes: this one, or some beyond it.
    Query(Asker, Question, Vec<NodeId>),

    Thread(Box<ThreadImage>),
    Placement(placement::Message),
    /// To the node that takes turns for forks: stop every thread but this one.
    BeginFork(Asker, Tid),
    EndFork,
    /// Answered by `Ack` once they have stopped.
    Freeze(Asker, Tid),
    Thaw,

    Reply(Ticket, PeerReply),

    /// To a child in the tree, and to a parent.
    Down(Down),
    Up(Up),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum PeerReply {
    Mapping(mapping::Reply),
    /// And how many shards of how many homes that covers, all told.
    Touched {
        extents: Vec<Extent>,
        searched: u32,
    },
    Adopting(Vec<(Extent, PageSet)>),
    Usage(Usage),
    Ack,
    /// Another thread is forking.
    Busy,
}
