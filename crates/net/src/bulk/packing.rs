//! Compression, for bytes that are about to wait for a link or a disk.

use std::cell::RefCell;

use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use crate::Error;

const LEVEL: i32 = 1;
/// Records of 2, 4, 8, 12, 16 and 24 bytes all repeat at this distance.
const STRIDE: usize = 48;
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
    let (records, rest) = bytes.as_chunks::<STRIDE>();
    let mut columns = Vec::with_capacity(bytes.len());
    (0..STRIDE).for_each(|column| columns.extend(records.iter().map(|record| record[column])));
    columns.extend_from_slice(rest);
    columns
}

fn from_columns(columns: &[u8]) -> Vec<u8> {
    let mut bytes = columns.to_vec();
    let (records, _) = bytes.as_chunks_mut::<STRIDE>();
    for column in 0..STRIDE {
        let values = &columns[column * records.len()..];
        records.iter_mut().zip(values).for_each(|(record, value)| record[column] = *value);
    }
    bytes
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
