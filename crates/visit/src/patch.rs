//! The lines in which one page, or less, differs from another.

use std::fmt;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

pub const LINE: usize = 64;

#[derive(Serialize, Deserialize)]
pub struct Patch {
    lines: u64,
    bytes: ByteBuf,
    /// Lines that it says nothing about.
    pub(crate) left_out: u64,
}

impl Patch {
    pub fn from_zeroes(new: &[u8]) -> Patch {
        Patch::excerpt(new, u64::MAX)
    }

    /// The same, for only these lines.
    pub fn excerpt(new: &[u8], lines: u64) -> Patch {
        let differs = |n: usize, line: &[u8; LINE]| lines >> n & 1 == 1 && *line != [0; LINE];
        Patch { left_out: !lines, ..Patch::of_lines(new, differs) }
    }

    pub fn between(old: &[u8], new: &[u8]) -> Patch {
        Patch::of_lines(new, |n, line| *line != old.as_chunks().0[n])
    }

    pub(crate) fn of_lines(new: &[u8], differs: impl Fn(usize, &[u8; LINE]) -> bool) -> Patch {
        let all = || new.as_chunks().0.iter().enumerate();
        let lines = all().fold(0, |lines, (n, line)| lines | u64::from(differs(n, line)) << n);
        let mut bytes = Vec::with_capacity(lines.count_ones() as usize * LINE);
        all().filter(|(n, _)| lines >> n & 1 == 1).for_each(|(_, it)| bytes.extend_from_slice(it));
        Patch { lines, bytes: bytes.into(), left_out: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.lines == 0
    }

    pub fn apply(&self, to: &mut [u8]) {
        let lines = to.as_chunks_mut::<LINE>().0.iter_mut().enumerate();
        let changed = lines.filter(|(n, _)| self.lines >> n & 1 == 1);
        changed.zip(self.bytes.as_chunks().0).for_each(|((_, line), new)| *line = *new);
    }
}

/// Never the bytes: they are the user's data.
impl fmt::Debug for Patch {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Patch({:#x})", self.lines)
    }
}
