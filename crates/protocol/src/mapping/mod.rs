//! Who may touch which addresses: the guest's mappings, kept apart from its pages.
//!
//! The window is cut into zones, and each zone has one *authority*. A node maps new memory in its
//! own zones, so `mmap` and a growing `mprotect` usually send nothing.
//!
//! Other nodes learn of a region when they first touch it, and cache the rights that it gives.
//! They never cache a refusal, so giving more rights needs to tell nobody. Taking rights away is
//! done in steps, driven by the thread that asked:
//!
//! ```text
//! caller --Request--> authority --Revoke--> each node with cached rights --Revoked--> caller
//! caller discards the pages, if the old content must go
//! caller --Finish--> authority
//! ```
//!
//! Until `Finish`, other requests about those addresses wait. An authority's messages to a node
//! must arrive in order, so that a revocation cannot overtake the rights that it revokes.

mod authority;
mod regions;
mod zones;

pub use authority::{Authority, Effect};
pub use regions::Regions;
use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, Mapping, Marks, NodeId, Prot, Region, Span};
pub use zones::{COMMONS, ZONED_SPAN, authorities};

use crate::Ticket;

/// Who asked, and where the answer goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Asker {
    pub node: NodeId,
    pub ticket: Ticket,
}

/// Where an authority looks for room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Area {
    /// Its own zones.
    Own,
    Commons,
}

/// A request about a span concerns only the part of it that the authority answers for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    /// The region around an address, which the asker will cache.
    Rights(Addr),
    /// Revokes every other node's rights to the span, which spares a later change the wait for that.
    LeaveTo(Span, NodeId),
    Regions(Span),
    MapAnywhere {
        len: u64,
        mapping: Mapping,
        area: Area,
    },
    MapVacant(Region),
    /// Unmaps the span, and puts this mapping there if there is one.
    Replace(Span, Option<Mapping>),
    Protect(Span, Prot),
    /// What is mapped there loses the first marks, and gains the second.
    Mark(Span, Marks, Marks),
    /// Which parts of the span can have content.
    Exposed(Span),
    Heap,
    SetHeap(Span),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply {
    /// The asker must cache these before it handles the authority's next message.
    Rights(Option<Region>),
    Regions(Vec<Region>),
    Mapped(Addr),
    Spans(Vec<Span>),
    /// The asker must wait for this many `Revoked`, discard these spans, and send `Finish`.
    Begun {
        revocations: u32,
        discard: Vec<Span>,
    },
    Done,
    /// No room, something in the way, or nothing mapped there.
    Refused,
}
