//! Leaving out the zero bytes of pages, about as fast as they can be copied.
//!
//! The packed form is a bit for each byte, set if that is not zero, and then those bytes.

use std::arch::x86_64::{
    __m128i, _mm_cmpeq_epi8, _mm_cvtsi64_si128, _mm_cvtsi128_si64, _mm_movemask_epi8,
    _mm_setzero_si128, _mm_shuffle_epi8,
};

const WORD: usize = 8;
type Word = [u8; WORD];

/// For each mask, the shuffle that packs a word, and the one that unpacks it.
static SHUFFLES: [[Word; 256]; 2] = {
    const ZERO: u8 = 0x80;
    let (mut shuffles, mut index) = ([[[ZERO; WORD]; 256]; 2], 0);
    while index < 256 * WORD {
        let (mask, byte) = (index / WORD, index % WORD);
        if mask >> byte & 1 == 1 {
            let place = (mask % (1 << byte)).count_ones() as usize;
            (shuffles[0][mask][place], shuffles[1][mask][byte]) = (byte as u8, place as u8);
        }
        index += 1;
    }
    shuffles
};

/// Packs whole words, and returns how much of `into` that took, or `None` if it was too short.
pub fn pack(bytes: &[u8], into: &mut [u8]) -> Option<usize> {
    assert!(bytes.len().is_multiple_of(WORD));
    check_cpu();
    // SAFETY: the CPU has the features.
    unsafe { pack_words(bytes.as_chunks().0, into) }
}

/// Returns `None` unless `packed` is what [`pack`] made of as many bytes as `into` has.
pub fn unpack(packed: &[u8], into: &mut [u8]) -> Option<()> {
    let (words, []) = into.as_chunks_mut() else { return None };
    check_cpu();
    // SAFETY: the CPU has the features.
    unsafe { unpack_words(packed, words) }
}

pub(crate) fn check_cpu() {
    let has_both = is_x86_feature_detected!("ssse3") && is_x86_feature_detected!("popcnt");
    assert!(has_both, "this CPU lacks SSSE3 or POPCNT");
}

/// Whole words are stored and loaded, so one spare word follows the last byte.
#[target_feature(enable = "ssse3,popcnt")]
fn pack_words(words: &[Word], into: &mut [u8]) -> Option<usize> {
    let (masks, bytes) = into.split_at_mut_checked(words.len())?;
    let (last, mut at) = (bytes.len().checked_sub(WORD)?, 0);
    for (word, mask) in words.iter().zip(masks) {
        *mask = !_mm_movemask_epi8(_mm_cmpeq_epi8(vector(word), _mm_setzero_si128())) as u8;
        bytes[at..][..WORD].copy_from_slice(&shuffle(word, &SHUFFLES[0][usize::from(*mask)]));
        at = Some(at.wrapping_add(mask.count_ones() as usize)).filter(|&at| at <= last)?;
    }
    bytes[at..][..WORD].fill(0);
    Some(words.len() + at + WORD)
}

#[target_feature(enable = "ssse3,popcnt")]
fn unpack_words(packed: &[u8], words: &mut [Word]) -> Option<()> {
    let (masks, mut bytes) = packed.split_at_checked(words.len())?;
    for (word, &mask) in words.iter_mut().zip(masks) {
        *word = shuffle(bytes.first_chunk()?, &SHUFFLES[1][usize::from(mask)]);
        bytes = &bytes[mask.count_ones() as usize..];
    }
    (bytes.len() == WORD).then_some(())
}

#[target_feature(enable = "ssse3")]
fn shuffle(word: &Word, order: &Word) -> Word {
    _mm_cvtsi128_si64(_mm_shuffle_epi8(vector(word), vector(order))).to_le_bytes()
}

#[target_feature(enable = "ssse3")]
fn vector(word: &Word) -> __m128i {
    _mm_cvtsi64_si128(i64::from_le_bytes(*word))
}

#[test]
fn every_pattern_of_zeroes_comes_back_and_no_other_length_does() {
    let word =
        |mask: usize| (0..WORD).map(move |it| ((mask >> it & 1) * (mask % 200 + it + 1)) as u8);
    let bytes = Vec::from_iter((0..256).flat_map(word));
    let (mut packed, mut back) = (vec![9; bytes.len()], vec![7; bytes.len()]);
    let len = pack(&bytes, &mut packed).unwrap();
    assert_eq!(len, 256 + bytes.len() / 2 + WORD);
    assert_eq!((unpack(&packed[..len], &mut back), &back), (Some(()), &bytes));
    for short in 0..len {
        assert_eq!(unpack(&packed[..short], &mut back), None);
        assert_eq!(pack(&bytes, &mut back[..short]), None);
    }
    assert_eq!(unpack(&packed[..len + 1], &mut back), None);
}
