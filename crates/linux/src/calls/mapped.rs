//! What calls and replies say about shared mappings of files.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_types::{Addr, FileId, Span};

use super::Fd;

/// When a mapping is saved. It is *patched* when one of the program's calls changes its file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Occasion {
    Plain,
    /// Both have been given these bytes, so any difference from them is a later store.
    AfterPatch {
        start: u64,
        bytes: ByteBuf,
    },
}

impl Occasion {
    /// As far as it concerns this part of the file.
    pub fn within(&self, part: Range<u64>) -> Occasion {
        let Occasion::AfterPatch { start, bytes } = self else { return self.clone() };
        let [from, to] = [part.start, part.end]
            .map(|it| it.saturating_sub(*start).min(bytes.len() as u64) as usize);
        Occasion::AfterPatch {
            start: part.start.max(*start).min(part.end),
            bytes: bytes[from..to].to_vec().into(),
        }
    }
}

/// One access to a *direct* mapping, which the origin makes on the file itself, within one page.
#[derive(Debug, Serialize, Deserialize)]
#[rustfmt::skip]
pub enum DirectAccess {
    Load(u16),
    Store(ByteBuf),
    /// These two are atomic, lie in one aligned word, and get the number that they found.
    Exchange { len: u8, expected: u64, new: u64 },
    Add { len: u8, amount: u64 },
    Wait { expected: u32, bitset: u32, timeout: Option<Duration> },
    /// Gets the number that it woke.
    Wake { count: u32, bitset: u32 },
}

/// Some of the files that have been mapped shared, and are not direct.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Copies {
    All,
    /// All, unless the caller is a child, which cannot stop the job's threads.
    OfOwnProcess,
    /// Those that may hold stores which another process could look for.
    Unsaved,
    /// Those that are small enough to be direct for a child's sake.
    Small,
    /// Those that a child may have changed since they were last read afresh.
    Doubted,
    /// Those that can be stored to, and may be mapped privately too.
    AlsoPrivate,
    /// Those of `Unsaved` whose stores another process may be waiting for. Each is listed once.
    Awaited,
    /// The one that this leads to.
    Open(Fd),
}

/// The part that a call would touch of a file that is mapped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overlap {
    pub file: FileId,
    pub bytes: Range<u64>,
    /// Whether the call changes them.
    pub changes: bool,
    /// A private mapping of the file has been writable, so any of them may hold stores.
    pub was_copied: bool,
    /// Its shared mappings hold nothing.
    pub is_direct: bool,
}

/// A mapping of a file that the caller has just made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewMapping {
    pub file: FileId,
    pub span: Span,
    /// Where it began before `mremap`. Otherwise it is of the descriptor of the caller's last `Map`.
    pub moved_from: Option<Addr>,
}
