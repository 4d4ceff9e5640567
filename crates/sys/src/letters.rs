//! Packing text of four letters, such as DNA, into two bits for each, about as fast as it can be copied.
//!
//! The packed form is the letters, a [`Kind`] for each block, and then what is left of the blocks.

use std::arch::x86_64::{
    __m128i, _mm_and_si128, _mm_cmpeq_epi8, _mm_cvtsi32_si128, _mm_cvtsi128_si64,
    _mm_movemask_epi8, _mm_or_si128, _mm_set_epi64x, _mm_set1_epi8, _mm_set1_epi64x,
    _mm_shuffle_epi8, _mm_unpackhi_epi64,
};

use crate::sparse::check_cpu;

const BLOCK: usize = 64;
const VECTOR: usize = 16;
/// So many blocks, evenly spaced, are looked at for an alphabet.
const PROBES: usize = 4;
/// In one block, for each letter.
const LEAST_USES: u32 = 3;

type Block = [u8; BLOCK];
pub type Alphabet = [u8; 4];

#[repr(u8)]
enum Kind {
    /// Nothing is left.
    Zeroes,
    /// The low bit of each letter's number, and then the high bits.
    Letters,
    Other,
}

/// If some of it looks like such text.
pub fn alphabet(bytes: &[u8]) -> Option<Alphabet> {
    let blocks: &[Block] = bytes.as_chunks().0;
    let step = blocks.len() / PROBES;
    check_cpu();
    // SAFETY: the CPU has the feature.
    (0..PROBES).find_map(|nth| unsafe { alphabet_of(blocks.get(nth * step + step / 2)?) })
}

/// Packs whole blocks, and returns how much of `into` that took, or `None` if it was too short.
pub fn pack(bytes: &[u8], alphabet: Alphabet, into: &mut [u8]) -> Option<usize> {
    assert!(bytes.len().is_multiple_of(BLOCK));
    check_cpu();
    // SAFETY: the CPU has the feature.
    unsafe { pack_blocks(bytes.as_chunks().0, alphabet, into) }
}

/// Returns `None` unless `packed` is what [`pack`] made of as many bytes as `into` has.
pub fn unpack(packed: &[u8], into: &mut [u8]) -> Option<()> {
    let (blocks, []) = into.as_chunks_mut() else { return None };
    check_cpu();
    // SAFETY: the CPU has the feature.
    unsafe { unpack_blocks(packed, blocks) }
}

#[target_feature(enable = "ssse3,popcnt")]
fn alphabet_of(block: &Block) -> Option<Alphabet> {
    let (mut alphabet, mut others) = (Alphabet::default(), u64::MAX);
    for letter in &mut alphabet {
        *letter = *block.get(others.trailing_zeros() as usize)?;
        others &= !Some(places(block, *letter)).filter(|it| it.count_ones() >= LEAST_USES)?;
    }
    (others == 0).then_some(alphabet)
}

#[target_feature(enable = "ssse3,popcnt")]
fn pack_blocks(blocks: &[Block], alphabet: Alphabet, into: &mut [u8]) -> Option<usize> {
    let len = into.len();
    let (head, rest) = into.split_first_chunk_mut()?;
    let (kinds, mut rest) = rest.split_at_mut_checked(blocks.len())?;
    *head = alphabet;
    for (block, kind) in blocks.iter().zip(kinds) {
        let [a, b, c, d] = alphabet;
        let [a, b, c, d] = [places(block, a), places(block, b), places(block, c), places(block, d)];
        *kind = if a | b | c | d == u64::MAX {
            let bits = u128::from(b | d) | u128::from(c | d) << u64::BITS;
            rest.split_off_mut(..size_of::<u128>())?.copy_from_slice(&bits.to_le_bytes());
            Kind::Letters
        } else if places(block, 0) == u64::MAX {
            Kind::Zeroes
        } else {
            rest.split_off_mut(..BLOCK)?.copy_from_slice(block);
            Kind::Other
        } as u8;
    }
    Some(len - rest.len())
}

#[target_feature(enable = "ssse3,popcnt")]
fn unpack_blocks(packed: &[u8], blocks: &mut [Block]) -> Option<()> {
    let (alphabet, rest) = packed.split_first_chunk()?;
    let (kinds, mut rest) = rest.split_at_checked(blocks.len())?;
    let alphabet = _mm_cvtsi32_si128(i32::from_le_bytes(*alphabet));
    for (block, &kind) in blocks.iter_mut().zip(kinds) {
        match [Kind::Zeroes, Kind::Letters, Kind::Other].get(usize::from(kind))? {
            Kind::Zeroes => block.fill(0),
            Kind::Other => block.copy_from_slice(rest.split_off(..BLOCK)?),
            Kind::Letters => {
                let (low, high) =
                    rest.split_off(..size_of::<u128>())?.as_chunks().0.split_at(BLOCK / VECTOR);
                for ((to, &low), &high) in block.as_chunks_mut().0.iter_mut().zip(low).zip(high) {
                    *to = bytes(_mm_shuffle_epi8(
                        alphabet,
                        _mm_or_si128(spread(low, 1), spread(high, 2)),
                    ));
                }
            }
        }
    }
    rest.is_empty().then_some(())
}

/// A bit for each byte that is this letter.
#[inline]
#[target_feature(enable = "ssse3")]
fn places(block: &Block, letter: u8) -> u64 {
    let mut places = 0;
    for (nth, &bytes) in block.as_chunks().0.iter().enumerate() {
        let both = u128::from_le_bytes(bytes);
        let vector = _mm_set_epi64x((both >> u64::BITS) as i64, both as i64);
        let are_equal = _mm_cmpeq_epi8(vector, _mm_set1_epi8(letter as i8));
        places |= u64::from(_mm_movemask_epi8(are_equal) as u16) << (nth * VECTOR);
    }
    places
}

/// A byte for each bit: `value` if that is set, and otherwise zero.
#[inline]
#[target_feature(enable = "ssse3")]
fn spread(bits: [u8; 2], value: i8) -> __m128i {
    let word = |bytes| i64::from_le_bytes(bytes);
    let bit_of_byte = _mm_set1_epi64x(word([1, 2, 4, 8, 16, 32, 64, 128]));
    let copies = _mm_shuffle_epi8(
        _mm_cvtsi32_si128(u16::from_le_bytes(bits).into()),
        _mm_set_epi64x(word([1; 8]), 0),
    );
    _mm_and_si128(
        _mm_cmpeq_epi8(_mm_and_si128(copies, bit_of_byte), bit_of_byte),
        _mm_set1_epi8(value),
    )
}

#[inline]
#[target_feature(enable = "ssse3")]
fn bytes(vector: __m128i) -> [u8; VECTOR] {
    let [low, high] = [vector, _mm_unpackhi_epi64(vector, vector)];
    (u128::from(_mm_cvtsi128_si64(low) as u64)
        | u128::from(_mm_cvtsi128_si64(high) as u64) << u64::BITS)
        .to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(alphabet: Alphabet) -> Vec<u8> {
        let letter =
            |at: u64| alphabet[((at * at).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 62) as usize];
        (0..4096).map(letter).collect()
    }

    #[test]
    fn text_comes_back_with_any_other_byte_anywhere() {
        for letters in [*b"ACGT", [0, 1, 2, 3], [255, 128, 127, 0]] {
            let (mut packed, mut back) = (vec![9; 4096], vec![7; 4096]);
            for at in 0..4096 {
                let mut bytes = text(letters);
                bytes[1000..1300].fill(0);
                bytes[at] = (at * 7) as u8;
                let len = pack(&bytes, alphabet(&bytes).unwrap(), &mut packed).unwrap();
                assert!(len < 1200, "{len}");
                assert_eq!((unpack(&packed[..len], &mut back), &back), (Some(()), &bytes));
            }
        }
    }

    #[test]
    fn no_other_length_comes_back() {
        let (bytes, mut packed, mut back) = (text(*b"ACGT"), vec![0; 4096], vec![0; 4096]);
        let len = pack(&bytes, *b"ACGT", &mut packed).unwrap();
        for short in 0..len {
            assert_eq!(unpack(&packed[..short], &mut back), None);
            assert_eq!(pack(&bytes, *b"ACGT", &mut back[..short]), None);
        }
        assert_eq!(unpack(&packed[..len + 1], &mut back), None);
    }

    #[test]
    fn other_data_has_no_alphabet() {
        for bytes in [vec![], vec![0; 4096], (0..4096).map(|it| it as u8 % 5).collect()] {
            assert_eq!(alphabet(&bytes), None);
        }
    }
}
