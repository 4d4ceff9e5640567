//! Tells what the job has appended to a file from what others have, as with `>>results`, or
//! with `script >log`.
//!
//! Each append is noted first, without a sync. If a note is lost, the job's own bytes are taken
//! for somebody else's and set aside, which does no harm.

use std::io;

use serde::{Deserialize, Serialize};
use tessellate_formats::Kind;
use tessellate_hostfs::terminal;

use super::notes::Note;

const MOST_MESSAGE_BYTES: u64 = 1 << 20;

/// Of a file that the job has only appended to, or was given open.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    /// Where the job's last append ends.
    own_end: u64,
    /// Where the last bytes end that the job found added by others.
    others_end: u64,
}

impl Tail {
    /// For a file that the job has gone on to change in other ways.
    pub const ALL_OURS: Tail = Tail { own_end: u64::MAX, others_end: 0 };

    pub fn at(len: u64) -> Tail {
        Tail { own_end: len, others_end: 0 }
    }

    /// Once the job has added `count` bytes to a file of `len`.
    pub fn after(self, len: u64, count: u64) -> Tail {
        let others_end = if len > self.own_end { len } else { self.others_end };
        Tail { own_end: len.saturating_add(count), others_end }
    }

    /// Once the job has left the file no longer than this.
    pub fn within(self, len: u64) -> Tail {
        Tail { own_end: self.own_end.min(len), ..self }
    }

    /// Counts it as the job's if all that follows are messages of ours, as with `>log 2>&1`.
    /// They begin at its start if the shell has emptied it.
    pub fn past_messages(
        self,
        len: u64,
        mut read: impl FnMut(&mut [u8], u64) -> io::Result<()>,
    ) -> Tail {
        let are_messages_from = |start: u64| {
            let count = len - start;
            let mut bytes = vec![0; count.min(MOST_MESSAGE_BYTES) as usize];
            count <= MOST_MESSAGE_BYTES
                && read(&mut bytes, start).is_ok()
                && terminal::are_messages(&bytes)
        };
        let is_ours = len > self.own_end && [self.own_end, 0].into_iter().any(are_messages_from);
        if is_ours { Tail { own_end: len, ..self } } else { self }
    }

    /// Whether the job has found others' bytes in front of its own.
    pub fn is_interleaved(self) -> bool {
        self.others_end > 0
    }

    pub fn is_shared(self, len: u64) -> bool {
        self.would_lose(len, 0)
    }

    /// Whether cutting the file from `len` to `shorter` would take bytes of others.
    pub fn would_lose(self, len: u64, shorter: u64) -> bool {
        len > shorter && (len > self.own_end || self.others_end > shorter)
    }
}

impl Note for Tail {
    const PREFIX: &str = "appended-";
    const KIND: Kind = Kind::APPENDS;
    const LEN: usize = 64;
}

#[test]
fn the_format_of_the_notes_changes_only_with_its_number() {
    let saved = tessellate_harness::Format::default().of::<(crate::saved::Key, Tail)>();
    saved.check(tessellate_types::CHECKPOINT_FORMAT, "appends");
}
