//! What the job's own writes have done to the bytes that a file had at the cut, its *front*.
//!
//! Each changes the front's [`sum`](super::imprint::sum) by a known amount. Any other change is
//! another process's, even if it has left the length and the time alone, or the job has written over it.

use serde::{Deserialize, Serialize};
use tessellate_formats::Kind;
use tessellate_hostfs::boot_id;

use super::notes::Note;
use crate::saved::Mark;

/// Each overwrite is read twice, so a file gets no more than this in a generation.
const MOST_SUMMED: u64 = 256 << 20;
const SMALLEST_CHARGE: u64 = 1 << 10;
const LARGEST_PART: u64 = 16 << 20;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Front {
    pub generation: Mark,
    pub len: u64,
    /// `None` during a write, and once we have lost count.
    pub change: Option<u64>,
    spent: u64,
}

impl Front {
    pub fn new(generation: Mark, len: u64) -> Front {
        Front { generation, len, change: Some(0), spent: 0 }
    }

    /// Returns whether a write of so many bytes is still to be counted.
    pub fn affords(&mut self, count: u64) -> bool {
        self.spent = self.spent.saturating_add(count.max(SMALLEST_CHARGE));
        count <= LARGEST_PART && self.spent <= MOST_SUMMED
    }
}

impl Note for Front {
    const PREFIX: &str = "front-";
    const KIND: Kind = Kind::FRONTS;
    const LEN: usize = 128;

    /// Another kernel may see an older note.
    fn own_prefix() -> String {
        format!("{}{}-", Self::PREFIX, boot_id())
    }
}

#[test]
fn the_format_of_the_fronts_changes_only_with_its_number() {
    let saved = tessellate_harness::Format::default().of::<(crate::saved::Key, Front)>();
    saved.check(tessellate_types::CHECKPOINT_FORMAT, "fronts");
}
