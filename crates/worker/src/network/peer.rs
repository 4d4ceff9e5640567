//! The messages between workers.

use serde::{Deserialize, Serialize};
use tessellate_protocol::mapping::{self, Asker};
use tessellate_protocol::{Ticket, coherence};
use tessellate_types::{Extent, NodeId, PageSet, Span, Tid, Usage};
use tessellate_wire::{Down, Traveller, Up};

use super::canvass::Question;
use crate::memory::{Content, custody};
use crate::placement;

#[derive(Debug, Serialize, Deserialize)]
pub enum Peer {
    Coherence(coherence::Message<Content>),

    /// To a zone's authority.
    Mapping(Asker, mapping::Request),
    FinishMapping(Asker),
    /// From a zone's authority. Answered by `Ack`.
    Revoke(Asker, Span),
    /// From a zone's authority to its tenant, and back.
    Reclaim(Asker),
    Surrender(mapping::Surrender),

    Custody(custody::Message),
    /// Please adopt these pages, as far as there is room.
    Offer {
        asker: Asker,
        pages: Vec<(Extent, PageSet)>,
        stuck: bool,
    },
    /// For these nodes: this one, or some beyond it.
    Canvass(Asker, Question, Vec<NodeId>),

    Thread(Box<Traveller>),
    Placement(placement::Message),
    /// To the node that takes turns for forks: stop every thread but this one.
    BeginFork(Asker, Tid),
    EndFork,
    /// Answered by `Ack` once they have stopped.
    Freeze(Asker, Tid),
    Thaw,

    Response(Ticket, Response),

    /// To a child in the tree, and to a parent.
    Down(Down),
    Up(Up),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Response {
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
