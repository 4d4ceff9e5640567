//! Compression, for bytes that are about to wait for a link or a disk.

use std::array;
use std::cell::RefCell;

use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use crate::Error;

const LEVEL: i32 = 1;
/// Records of 2, 4, 8, 12, 16 and 24 bytes all repeat at this distance.
const STRIDE: usize = 48;
const TILE: usize = size_of::<u64>();
/// Each way of packing is tried on this much, from the middle.
const SAMPLE_BYTES: usize = 128 * STRIDE;
/// Less than one part in this many is not worth saving.
const LEAST_GAIN: usize = 8;

/// How some bytes were packed. Whoever keeps them keeps this, and their length, beside them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Packing {
    None,
    Zstd,
    /// The first byte of every record, then the second, and so on. An array's numbers seldom use
    /// all their bits, and this brings the unused ones together.
    ZstdOfColumns,
}

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// `None` if the bytes are better left as they are.
pub fn pack(bytes: &[u8]) -> Option<(Packing, Vec<u8>)> {
    let sample = &bytes[bytes.len().saturating_sub(SAMPLE_BYTES) / 2..];
    let sample = &sample[..sample.len().min(SAMPLE_BYTES)];
    let (plain, in_columns) = (compress(sample).len(), compress(&to_columns(sample)).len());
    let is_worthwhile = |packed: usize, of: &[u8]| packed < of.len() - of.len() / LEAST_GAIN;
    let packed = match plain.min(in_columns) {
        best if !is_worthwhile(best, sample) => return None,
        best if best == plain => (Packing::Zstd, compress(bytes)),
        _ => (Packing::ZstdOfColumns, compress(&to_columns(bytes))),
    };
    is_worthwhile(packed.1.len(), bytes).then_some(packed)
}

/// Fails unless that gives exactly `len` bytes.
pub fn unpack(packing: Packing, packed: Vec<u8>, len: usize) -> Result<Vec<u8>, Error> {
    let decompress = |packed| DECOMPRESSOR.with_borrow_mut(|it| it.decompress(packed, len).ok());
    let bytes = match packing {
        Packing::None => Some(packed),
        Packing::Zstd => decompress(&packed),
        Packing::ZstdOfColumns => decompress(&packed).map(|columns| from_columns(&columns)),
    };
    bytes.filter(|bytes| bytes.len() == len).ok_or(Error::Malformed)
}

fn compress(bytes: &[u8]) -> Vec<u8> {
    COMPRESSOR.with_borrow_mut(|it| it.compress(bytes)).expect("it is given room for the worst")
}

/// What follows the last whole record stays where it is.
fn to_columns(bytes: &[u8]) -> Vec<u8> {
    transpose(bytes, bytes.len() / STRIDE, STRIDE)
}

fn from_columns(columns: &[u8]) -> Vec<u8> {
    transpose(columns, STRIDE, columns.len() / STRIDE)
}

fn transpose(from: &[u8], rows: usize, columns: usize) -> Vec<u8> {
    let mut to = from.to_vec();
    let (tiled_rows, tiled_columns) = (rows - rows % TILE, columns - columns % TILE);
    for row in (0..tiled_rows).step_by(TILE) {
        let lines: [&[[u8; TILE]]; TILE] =
            array::from_fn(|it| from[(row + it) * columns..][..columns].as_chunks().0);
        let bands = to[..tiled_columns * rows].chunks_exact_mut(TILE * rows);
        for (index, band) in bands.enumerate() {
            let tile = transpose_tile(array::from_fn(|it| u64::from_le_bytes(lines[it][index])));
            for (line, word) in tile.into_iter().enumerate() {
                band[line * rows + row..][..TILE].copy_from_slice(&word.to_le_bytes());
            }
        }
    }
    for row in 0..rows {
        let left = if row < tiled_rows { tiled_columns } else { 0 }..columns;
        left.for_each(|column| to[column * rows + row] = from[row * columns + column]);
    }
    to
}

/// Swaps squares of one byte across the diagonal, then of two, then of four.
fn transpose_tile(mut words: [u64; TILE]) -> [u64; TILE] {
    let mut swap = |side: usize, mask: u64, uppers: [usize; TILE / 2]| {
        for upper in uppers {
            let difference = (words[upper] >> (8 * side) ^ words[upper + side]) & mask;
            words[upper] ^= difference << (8 * side);
            words[upper + side] ^= difference;
        }
    };
    swap(1, 0x00ff_00ff_00ff_00ff, [0, 2, 4, 6]);
    swap(2, 0x0000_ffff_0000_ffff, [0, 1, 4, 5]);
    swap(4, 0x0000_0000_ffff_ffff, [0, 1, 2, 3]);
    words
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Returns how it was packed, and to how many percent.
    fn round_trip(bytes: &[u8]) -> (Packing, usize) {
        let (packing, packed) = pack(bytes).unwrap_or((Packing::None, bytes.into()));
        let percent = packed.len() * 100 / bytes.len().max(1);
        assert!(unpack(packing, packed.clone(), bytes.len() + 1).is_err());
        assert_eq!(unpack(packing, packed, bytes.len()).unwrap(), bytes);
        (packing, percent)
    }

    /// Checkpoints keep this order.
    #[test]
    fn columns_are_each_records_first_byte_then_its_second() {
        let mut rng = StdRng::seed_from_u64(1);
        for len in (0..1000).chain([99_999]) {
            let bytes: Vec<u8> = (0..len).map(|_| rng.random()).collect();
            let (records, rest) = bytes.as_chunks::<STRIDE>();
            let columns = (0..STRIDE).flat_map(|column| records.iter().map(move |it| it[column]));
            let columns = Vec::from_iter(columns.chain(rest.iter().copied()));
            assert!(to_columns(&bytes) == columns && from_columns(&columns) == bytes, "{len}");
        }
    }

    #[test]
    fn each_kind_of_data_is_packed_its_own_way_and_comes_back() {
        let mut rng = StdRng::seed_from_u64(1);
        let noise: Vec<u8> = (0..100_000).map(|_| rng.random()).collect();
        let numbers: Vec<u8> =
            (0..10_000).flat_map(|_| u128::from(rng.random::<u64>()).to_le_bytes()).collect();
        let words = ["page ", "thread ", "node ", "checkpoint "];
        let text: String = (0..10_000).map(|_| words[rng.random_range(0..4)]).collect();

        assert_eq!(round_trip(&noise), (Packing::None, 100));
        assert_eq!(round_trip(&numbers), (Packing::ZstdOfColumns, 50));
        assert_eq!(round_trip(text.as_bytes()).0, Packing::Zstd);
        (0..200).chain(6100..6200).for_each(|len| _ = round_trip(&numbers[..len]));
    }
}
