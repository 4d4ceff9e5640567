//! How the job has left each file. One that looks otherwise has been written by another process.

use std::io;
use std::ops::Range;
use std::os::fd::AsFd;

use rustix::fs::Statx;
use serde::{Deserialize, Serialize};
use tessellate_formats::Kind;
use tessellate_hostfs::{Time, boot_id, time};

use super::notes::Note;

/// Such a file is read whole while threads are stopped.
pub const LARGEST_SUMMED: u64 = 16 << 20;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Imprint {
    /// A change of the job's is under way.
    #[default]
    Unknown,
    /// Its length and time of modification.
    Dated(u64, Time),
    /// Only its length, since a server dates a write when that reaches it.
    Measured(u64),
    /// Its length and [`sum`], since a store through a mapping need not date it, and a futex may.
    Summed(u64, u64),
}

impl Imprint {
    pub fn is_empty(self) -> bool {
        matches!(self, Imprint::Dated(0, _) | Imprint::Measured(0) | Imprint::Summed(0, _))
    }

    pub fn file_len(self) -> Option<u64> {
        match self {
            Imprint::Unknown => None,
            Imprint::Dated(len, _) | Imprint::Measured(len) | Imprint::Summed(len, _) => Some(len),
        }
    }

    /// As far as the status tells.
    pub fn fits(self, status: &Statx) -> bool {
        match self {
            Imprint::Unknown => true,
            Imprint::Dated(len, at) => (len, at) == (status.stx_size, time(status.stx_mtime)),
            Imprint::Measured(len) | Imprint::Summed(len, _) => len == status.stx_size,
        }
    }
}

impl Note for Imprint {
    const PREFIX: &str = "left-";
    const KIND: Kind = Kind::IMPRINTS;
    const LEN: usize = 128;

    /// Another kernel may see an older note, and would take the job's last writes for others'.
    fn own_prefix() -> String {
        format!("{}{}-", Self::PREFIX, boot_id())
    }
}

/// A hash of a part of a file. A file's is the wrapping sum of its parts', and zeroes add nothing.
pub fn sum(file: impl AsFd, part: Range<u64>) -> io::Result<u64> {
    let (offset, mut bytes) = (part.start, vec![0; part.end.saturating_sub(part.start) as usize]);
    // Another process may have cut it short.
    let count = rustix::io::pread(file, &mut bytes[..], offset)?;
    Ok(sum_of(&bytes[..count], offset))
}

pub fn sum_of(bytes: &[u8], offset: u64) -> u64 {
    let mix = |(at, &byte): (u64, &u8)| {
        let spread = |it: u64| (it ^ it >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        spread(spread(spread(at << 8 | u64::from(byte))))
    };
    (offset..).zip(bytes).filter(|it| *it.1 != 0).map(mix).fold(0, u64::wrapping_add)
}

#[test]
fn the_format_of_the_imprints_changes_only_with_its_number() {
    let saved = tessellate_harness::Format::default().of::<(crate::saved::Key, Imprint)>();
    saved.check(tessellate_types::CHECKPOINT_FORMAT, "imprints");
}
