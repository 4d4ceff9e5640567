//! Lending an open file to the node that is using it.
//!
//! The [`Lender`] is beside the real files. Each node has a [`Borrower`], which answers small
//! calls on the descriptors that it has been lent, without waiting for the network:
//!
//! - A loan for **reading** makes the node the authority for the offset, and lets it read ahead.
//!   Each byte is served once, and the end of the file never: that is asked of the real file.
//!   A node that sees the file reads it [in place](Place) instead, as each call comes.
//! - A loan for **writing** lets the node answer a `write` first and store its bytes later. All
//!   such loans are with one node, which keeps one queue. So writes land in order, across files too.
//!
//! Whatever else could see or change what a loan covers first imposes an *exclusion*. That recalls
//! the loans in its [`Scope`], and bars new ones until it is lifted. An exclusion waits only for
//! borrowers, and a borrower only for its one request, so nothing waits in a circle.
//!
//! A node has at most one request in flight for each loan for reading, and one for all those for
//! writing. A loan is returned only when it has none, or by its last. So only `Lend` and `Recall` need
//! to keep their order, and a descriptor's number is name enough for its loan.
//!
//! A node that is about to write to a file may `Ask` for it, so that the recall from the last writer
//! overlaps its other waits.

mod asking;
mod borrower;
mod in_place;
mod lender;
mod read_ahead;
#[cfg(test)]
mod tests;
mod write_behind;

pub use borrower::{Attempt, Borrower};
pub use in_place::{Place, Plan};
pub use lender::{ExclusionId, Lender, Loan, Pledge, Scope};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_types::Tid;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Descriptor {
    pub process: Tid,
    pub number: i32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Terms {
    /// The next read is expected at `next`, which is in the file. `pread` makes the two differ.
    Reading {
        offset: u64,
        next: u64,
    },
    InPlace {
        offset: u64,
        place: Box<Place>,
    },
    Writing,
}

impl Terms {
    /// If that is lent.
    pub fn offset(&self) -> Option<u64> {
        match *self {
            Terms::Reading { offset, .. } | Terms::InPlace { offset, .. } => Some(offset),
            Terms::Writing => None,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToBorrower {
    Lend(Terms),
    /// Ignored if it has crossed the loan's return. It also declines an `Ask`.
    Recall,
    /// Answers `Fetch`. It is short at the end of the file, or if reading failed.
    Fetched(ByteBuf),
    Stored,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToLender {
    Fetch {
        from: u64,
        len: usize,
    },
    /// Whole writes, to be made in this order at the real offsets. It goes under the first one's name.
    /// Then the `returned` loans end, each having served so many calls.
    Store {
        runs: Vec<(Descriptor, ByteBuf)>,
        returned: Vec<(Descriptor, u64)>,
    },
    /// For a loan for writing. Always followed by `Lend` or `Recall`.
    Ask,
    /// With the offset if that was lent, and the number of calls that the loan served.
    Return {
        offset: Option<u64>,
        calls: u64,
    },
}
