//! Futexes across nodes.
//!
//! A page's queue of waiters is kept by the page's owner and moves with ownership, so comparing
//! the word and queueing are one step there. A thread that waits or wakes has usually just written
//! the word, so it is usually the owner and sends nothing. Otherwise its operation goes to the
//! owner; the page does not move. [`crate::coherence`] does the routing.

mod queue;
mod sleeper;

pub use queue::{Queue, Waiter};
use serde::{Deserialize, Serialize};
pub use sleeper::{End, Sleeper, Step};
use tessellate_types::{Addr, NodeId};

use crate::Ticket;

pub const ANY_BITSET: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Op {
    /// A [`Sleeper`] makes sense of the answers.
    Wait { expected: u32, bitset: u32 },
    /// Answered by `Woke`.
    Wake { count: u32, bitset: u32, whom: Whom },
    /// Takes back the wait with the same ticket. Answered only if it was still queued.
    Cancel,
    /// Answered by `Owner`, or by `Declined` if there is none.
    Locate,
}

/// Which waiters a wake takes. Linux promises no order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Whom {
    Oldest,
    /// Those on the waker's node, and then the oldest.
    NeighboursFirst,
    /// Only the oldest of each node but the waker's.
    OneOfEachOther,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Answer {
    /// The waiter is in this word's queue, having been requeued `hops` times.
    Queued {
        word: Addr,
        hops: u32,
    },
    Mismatch,
    /// The owner cannot compare the word, since the page has no content yet. The waiter should
    /// acquire it for writing, fill it and try again.
    Unpopulated,
    Woken,
    /// Says how many times the waiter had been requeued.
    Cancelled {
        hops: u32,
    },
    /// How many waiters a wake found.
    Woke(u32),
    /// And whether the page has been stored to.
    Owner(NodeId, bool),
    /// The page has no owner.
    Declined,
}

/// An operation on its way to the page's owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FutexRequest {
    pub node: NodeId,
    pub ticket: Ticket,
    pub word: Addr,
    pub op: Op,
}

impl FutexRequest {
    pub fn slot(self) -> u32 {
        self.word.page().slot()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Requeue {
    pub from: Addr,
    pub expected: Option<u32>,
    /// How many to wake.
    pub wake: u32,
    /// How many more to move.
    pub limit: u32,
}
