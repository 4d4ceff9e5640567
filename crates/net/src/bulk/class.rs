//! Who gets a link first. A sender names its [`Class`], and is told which lane to take and whether to wait.
//!
//! | Class | It queues behind | It is put off |
//! |---|---|---|
//! | `Miss` | Other misses | For a short [gap](super::gaps), on a route that is busy and has a queue |
//! | `File` | Files and copies that have been sent | Never: a handler may be sending it |
//! | `Copy` | The same | While files and copies have used up the allowance |
//! | `Checkpoint` | Nothing of ours: it has [streams](super::Stream) | By each stream's window, and for longer gaps while misses share a queue with it |

use crate::Lane;

/// So many can share a packet with the misses behind them. More would hold those up.
const MOST_URGENT_PAGES: u32 = 12;
/// Larger replies would hold up pokes and small calls.
const MOST_URGENT_REPLY_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// A few pages or bytes, for which a thread is probably waiting.
    Miss,
    /// Much of the program's input or output, which must stay in order.
    File,
    /// A run of pages.
    Copy,
    Checkpoint,
}

impl Class {
    /// Of a message with so many pages' content.
    pub fn of_pages(pages: u32) -> Class {
        if pages > MOST_URGENT_PAGES { Class::Copy } else { Class::Miss }
    }

    /// Of the reply to a system call.
    pub fn of_reply(bytes: usize) -> Class {
        if bytes > MOST_URGENT_REPLY_BYTES { Class::File } else { Class::Miss }
    }

    /// For its messages on a mesh.
    pub fn lane(self) -> Lane {
        if self == Class::Miss { Lane::Urgent } else { Lane::Bulk }
    }

    /// Whether it may start on more, given the bytes on a mesh's bulk lanes, and their allowance.
    /// Those are counted only if it matters, since all cores write the count.
    pub(crate) fn may_send(self, queued_bytes: impl FnOnce() -> u64, allowance: u64) -> bool {
        match self {
            Class::Miss | Class::File | Class::Checkpoint => true,
            Class::Copy => queued_bytes() < allowance,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Class::{self, Checkpoint, Copy, File, Miss};
    use super::Lane;

    const ALL: [Class; 4] = [Miss, File, Copy, Checkpoint];

    #[test]
    fn only_copies_give_way_as_a_link_fills() {
        let senders = |queued: u64| {
            Vec::from_iter(ALL.into_iter().filter(|class| class.may_send(|| queued, 100)))
        };
        assert_eq!([0, 99].map(senders), [ALL; 2]);
        assert_eq!([100, u64::MAX].map(senders), [[Miss, File, Checkpoint]; 2]);
    }

    #[test]
    fn nothing_large_shares_a_lane_with_misses() {
        assert_eq!(ALL.map(|class| class.lane() == Lane::Urgent), [true, false, false, false]);
        assert_eq!([0, 12, 13, 64].map(Class::of_pages), [Miss, Miss, Copy, Copy]);
        assert_eq!([16 << 10, (16 << 10) + 1].map(Class::of_reply), [Miss, File]);
    }
}
