//! The first bytes that the job has added in this epoch to a file that is also our log.
//!
//! Our messages date that file, so only its bytes tell the job's lines from a script's of their length.

use std::io;
use std::ops::Range;
use std::os::fd::AsFd;

use serde::{Deserialize, Serialize};
use tessellate_formats::Kind;

use super::imprint::sum;
use super::notes::Note;

/// Each is read back.
const MOST_SUMMED: u64 = 1 << 20;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Added {
    start: u64,
    end: u64,
    sum: u64,
}

impl Added {
    pub fn at(len: u64) -> Added {
        Added { start: len, end: len, sum: 0 }
    }

    pub fn is_full(self) -> bool {
        self.end - self.start == MOST_SUMMED
    }

    /// For a file that now has that length.
    pub fn up_to(
        self,
        len: u64,
        sum: impl FnOnce(&Range<u64>) -> io::Result<u64>,
    ) -> io::Result<Added> {
        let end = len.clamp(self.end, self.start + MOST_SUMMED);
        Ok(Added { end, sum: self.sum.wrapping_add(sum(&(self.end..end))?), ..self })
    }

    pub fn are_in(self, file: impl AsFd) -> io::Result<bool> {
        Ok(self.end > self.start && sum(file, self.start..self.end)? == self.sum)
    }
}

impl Note for Added {
    const PREFIX: &str = "added-";
    const KIND: Kind = Kind::ADDED;
    const LEN: usize = 128;
}

#[test]
fn the_format_of_what_is_added_changes_only_with_its_number() {
    let saved = tessellate_harness::Format::default().of::<(crate::saved::Key, Added)>();
    saved.check(tessellate_types::CHECKPOINT_FORMAT, "added");
}
