//! What nodes say about turns with a set of locks, and about excerpts of lists.

use serde::{Deserialize, Serialize};
use tessellate_policy::lists::Walk;
use tessellate_policy::turns::{News, Verdict};
use tessellate_protocol::Ticket;
use tessellate_protocol::mapping::Asker;
use tessellate_types::{Addr, Span};

#[derive(Debug, Serialize, Deserialize)]
pub enum TurnMessage {
    Begin(News),
    /// To the node that keeps the queue. Answered by `Ack`, or by `Busy` if turns have ended.
    Ask(Asker),
    Done(Verdict),
    /// They have lost so much time.
    End(std::time::Duration),
}

/// A loan is named by its reader's ticket.
#[derive(Debug, Serialize, Deserialize)]
pub enum ExcerptMessage {
    Ask(Ticket, Walk),
    Lent(Ticket, Box<Excerpt>),
    /// It may overtake `Lent`.
    Recall(Ticket),
    /// The reader cannot use it, whether or not it has come. This may be said more than once.
    Back(Ticket),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Excerpt {
    /// Of whole lines, in the list's order.
    pub blocks: Vec<Span>,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    /// Where the last of them points.
    pub next: Addr,
    /// The same node may well have that too.
    pub is_full: bool,
    /// Of the last block.
    pub block_len: u64,
}

/// Never the bytes: they are the user's data.
impl std::fmt::Debug for Excerpt {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "Excerpt({} blocks)", self.blocks.len())
    }
}
