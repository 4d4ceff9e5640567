//! What is in the files. Integers are little-endian.
//!
//! ```text
//! segment:  | "TESSSEG" version: u8 | block | block | ... | a label whose length is all ones |
//! block:    | label: length: u64, BLAKE3 of the data | data |
//! ledger:   | "TESSLDG" version: u8 | BLAKE3 of the rest | the ledger, after its format |
//! ```
//!
//! A reader needs only its [`Block`]. The labels let a store check a segment as it copies it.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;

use tessellate_formats::{self as formats, Kind};
use tessellate_protocol::commit::Ledger;
use tessellate_types::{Block, Segment};

use crate::Cause;

pub const SEGMENT_MAGIC: &[u8; 8] = b"TESSSEG\x01";
const LEDGER_MAGIC: &[u8; 8] = b"TESSLDG\x01";

pub const LABEL_BYTES: usize = 8 + blake3::OUT_LEN;
pub type Label = [u8; LABEL_BYTES];
pub const END: Label = [0xff; LABEL_BYTES];

/// Describes `data`, whose label will be at `position`.
pub fn label(segment: Segment, position: u64, data: &[u8]) -> (Label, Block) {
    let (len, blake3) = (data.len() as u64, *blake3::hash(data).as_bytes());
    let mut label = [0; LABEL_BYTES];
    label[..8].copy_from_slice(&len.to_le_bytes());
    label[8..].copy_from_slice(&blake3);
    (label, Block { segment, offset: position + LABEL_BYTES as u64, len, blake3 })
}

/// Passes a whole segment to `sink`, and fails if any of it was damaged.
pub fn check_while_copying<E: From<Cause>>(
    mut segment: impl Read,
    mut sink: impl FnMut(&[u8]) -> Result<(), E>,
) -> Result<(), E> {
    let mut pass = |bytes: &mut [u8]| {
        segment.read_exact(bytes).map_err(Cause::from)?;
        sink(bytes)
    };
    let (mut magic, mut label, mut buffer) = ([0; 8], END, vec![0; 256 << 10]);
    pass(&mut magic)?;
    if magic != *SEGMENT_MAGIC {
        return Err(Cause::Damaged.into());
    }
    loop {
        pass(&mut label)?;
        if label == END {
            return Ok(());
        }
        let (length, hash) = label.split_first_chunk().expect("a label has a length");
        let (mut left, mut hasher) = (u64::from_le_bytes(*length), blake3::Hasher::new());
        while left > 0 {
            let size = left.min(buffer.len() as u64);
            pass(&mut buffer[..size as usize])?;
            hasher.update(&buffer[..size as usize]);
            left -= size;
        }
        if hasher.finalize() != *hash {
            return Err(Cause::Damaged.into());
        }
    }
}

/// Whether a segment of `len` bytes ends as one should.
pub fn is_complete(segment: &File, len: u64) -> bool {
    let (mut label, position) = ([0; LABEL_BYTES], len.saturating_sub(LABEL_BYTES as u64));
    segment.read_exact_at(&mut label, position).is_ok() && label == END
}

pub fn encode_ledger(ledger: &Ledger) -> Vec<u8> {
    let body = formats::encode(ledger);
    [&LEDGER_MAGIC[..], blake3::hash(&body).as_bytes(), &body].concat()
}

pub fn decode_ledger(bytes: &[u8]) -> Option<Ledger> {
    let (hash, body) = bytes.strip_prefix(LEDGER_MAGIC)?.split_at_checked(blake3::OUT_LEN)?;
    formats::decode(Kind::LEDGER, body).ok().filter(|_| blake3::hash(body) == *hash)
}

#[test]
fn a_ledger_of_every_format_can_be_read() {
    let ledger: crate::Ledger = Ledger { witnessed: 7, ..Ledger::default() };
    for body in [&[0, 0, 0, 7][..], &[0, 0, 0, 7, 1, 2, 3], &formats::encode(&ledger)] {
        let bytes = [&LEDGER_MAGIC[..], blake3::hash(body).as_bytes(), body].concat();
        assert_eq!(decode_ledger(&bytes).map(|it| it.witnessed), Some(7));
    }
}
