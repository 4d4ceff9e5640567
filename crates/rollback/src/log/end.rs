//! The sum of the job's own bytes in a file from some offset on, its *end*.
//!
//! An end that still has that sum can be cut with no copy. A note that is old or lost only costs one.

use std::io;
use std::ops::Range;
use std::os::fd::AsFd;

use serde::{Deserialize, Serialize};
use tessellate_formats::Kind;

use super::notes::Note;
use crate::blocks::BLOCK;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct End {
    pub from: u64,
    /// The job has written nothing beyond this.
    pub to: u64,
    pub sum: Sum,
}

/// Two for each cut that a rollback may return to: before the job's last write, and after it.
impl Note for Vec<End> {
    const PREFIX: &str = "end-";
    const KIND: Kind = Kind::ENDS;
    const LEN: usize = 256;
}

/// Each word times a weight for its place. So parts add up however they are split, zeroes add
/// nothing, and it takes three multiplications for eight bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sum([u64; 2]);

impl Sum {
    fn new(value: u128) -> Sum {
        Sum([value as u64, (value >> 64) as u64])
    }

    fn value(self) -> u128 {
        u128::from(self.0[1]) << 64 | u128::from(self.0[0])
    }

    pub fn plus(self, other: Sum) -> Sum {
        Sum::new(self.value().wrapping_add(other.value()))
    }

    pub fn minus(self, other: Sum) -> Sum {
        Sum::new(self.value().wrapping_sub(other.value()))
    }

    pub fn of(bytes: &[u8], offset: u64) -> Sum {
        let weigh = |index: u64, word: [u8; 8]| {
            let spread = |it: u64| (it ^ it >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let weight = spread(spread(!index));
            u128::from(weight ^ weight >> 31 | 1) * u128::from(u64::from_le_bytes(word))
        };
        let weigh_piece = |piece: &[u8], at: u64| {
            let mut word = [0; 8];
            word[at as usize % 8..][..piece.len()].copy_from_slice(piece);
            weigh(at / 8, word)
        };
        let (first, rest) = bytes.split_at(bytes.len().min(offset.wrapping_neg() as usize % 8));
        let (words, last) = rest.as_chunks();
        let edges = [(first, offset), (last, offset + (bytes.len() - last.len()) as u64)];
        let whole = (offset.div_ceil(8)..).zip(words).map(|(index, word)| weigh(index, *word));
        let all = whole.chain(edges.map(|(piece, at)| weigh_piece(piece, at)));
        Sum::new(all.fold(0, u128::wrapping_add))
    }

    /// Of as much of that part as the file has.
    pub fn read(file: impl AsFd, mut part: Range<u64>) -> io::Result<Sum> {
        let mut bytes = vec![0; part.end.saturating_sub(part.start).min(BLOCK) as usize];
        let mut sum = Sum::default();
        while !part.is_empty() {
            let most = (part.end - part.start).min(BLOCK) as usize;
            let count @ 1.. = rustix::io::pread(&file, &mut bytes[..most], part.start)? else {
                break;
            };
            sum = sum.plus(Sum::of(&bytes[..count], part.start));
            part.start += count as u64;
        }
        Ok(sum)
    }
}

#[test]
fn a_sum_adds_up_from_any_parts_and_shows_any_changed_byte() {
    let text = Vec::from_iter(1..=40);
    for offset in 0..9 {
        let whole = Sum::of(&text, offset);
        assert_ne!(whole, Sum::of(&text, offset + 8));
        for at in 0..text.len() {
            let (front, back) = text.split_at(at);
            assert_eq!(whole, Sum::of(front, offset).plus(Sum::of(back, offset + at as u64)));
            let mut other = text.clone();
            other[at] ^= 0x80;
            assert_ne!(whole, Sum::of(&other, offset));
        }
    }
}

#[test]
fn the_format_of_the_ends_changes_only_with_its_number() {
    let saved = tessellate_harness::Format::default().of::<(crate::saved::Key, Vec<End>)>();
    saved.check(tessellate_types::CHECKPOINT_FORMAT, "ends");
}
