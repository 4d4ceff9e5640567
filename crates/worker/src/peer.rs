//! The messages between workers.

use serde::{Deserialize, Serialize};
use tessellate_protocol::mapping::{self, Asker};
use tessellate_protocol::{Ticket, coherence};
use tessellate_types::{Extent, PageSet, Span, Tid, Usage};
use tessellate_wire::Traveller;

use crate::memory::Content;
use crate::placement;

#[derive(Debug, Serialize, Deserialize)]
pub enum Peer {
    Coherence(coherence::Message<Content>),

    /// To a zone's authority.
    Mapping(Asker, mapping::Request),
    FinishMapping(Asker),
    /// From a zone's authority. Answered by `Ack`.
    Revoke(Asker, Span),

    /// Which extents of the span, of those that have their home here, have been touched?
    ListTouched(Asker, Span),
    /// Please adopt these pages, as far as there is room.
    Offer {
        asker: Asker,
        pages: Vec<(Extent, PageSet)>,
        stuck: bool,
    },
    AskUsage(Asker),

    Thread(Box<Traveller>),
    Placement(placement::Message),
    /// To the node that takes turns for forks: stop every thread but this one.
    BeginFork(Asker, Tid),
    EndFork,
    /// Answered by `Ack` once they have stopped.
    Freeze(Asker, Tid),
    Thaw,

    Response(Ticket, Response),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Response {
    Mapping(mapping::Reply),
    Touched(Vec<Extent>),
    Adopting(Vec<(Extent, PageSet)>),
    Usage(Usage),
    Ack,
    /// Another thread is forking.
    Busy,
}
