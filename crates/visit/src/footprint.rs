//! The bytes that some instructions have used, by aligned words.

use rustc_hash::{FxBuildHasher, FxHashMap};
use tessellate_types::Addr;

const WORD: usize = size_of::<u64>();
const USUAL_WORDS: usize = 112;

/// Those bits of an aligned word that are in `mask`. The others are zero in `value`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Word {
    pub addr: Addr,
    pub mask: u64,
    pub value: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    Lent,
    Withdrawn,
    Mapped,
}

pub struct Footprint {
    /// What was loaded before any store to it, and what was stored last.
    private: FxHashMap<Addr, (Place, [Word; 2])>,
    mapped: Vec<Word>,
    /// An access lay in more than one word.
    is_incomplete: bool,
}

/// If memory holds the first three, the instructions come down to the `stores`.
#[derive(Default)]
pub struct Words {
    /// These two name every word that is stored to, if only with an empty mask.
    pub lent: Vec<Word>,
    pub withdrawn: Vec<Word>,
    /// One for each load, in order.
    pub mapped: Vec<Word>,
    pub stores: Vec<Word>,
}

impl Word {
    fn of(addr: Addr, bytes: &[u8]) -> Option<Word> {
        let (offset, mut value, mut mask) = (addr.0 as usize % WORD, [0; WORD], [0; WORD]);
        value.get_mut(offset..offset + bytes.len())?.copy_from_slice(bytes);
        mask[offset..offset + bytes.len()].fill(u8::MAX);
        let [mask, value] = [mask, value].map(u64::from_ne_bytes);
        Some(Word { addr: addr - offset as u64, mask, value })
    }

    fn over(self, under: Word) -> Word {
        Word { mask: self.mask | under.mask, value: self.laid_on(under.value), ..self }
    }

    pub fn laid_on(self, value: u64) -> u64 {
        self.value | value & !self.mask
    }
}

impl Footprint {
    pub fn with_room() -> Footprint {
        let private = FxHashMap::with_capacity_and_hasher(USUAL_WORDS, FxBuildHasher);
        Footprint { private, mapped: Vec::with_capacity(USUAL_WORDS), is_incomplete: false }
    }

    pub fn on_access(&mut self, place: Place, addr: Addr, bytes: &[u8], is_store: bool) {
        let Some(word) = Word::of(addr, bytes) else { return self.is_incomplete = true };
        if place == Place::Mapped {
            return self.mapped.push(word);
        }
        let unused = [Word { addr: word.addr, ..Word::default() }; 2];
        let (_, [loaded, stored]) = self.private.entry(word.addr).or_insert((place, unused));
        let mask = word.mask & !stored.mask;
        match is_store {
            true => *stored = word.over(*stored),
            false => *loaded = Word { mask, value: word.value & mask, ..word }.over(*loaded),
        }
    }

    pub fn finish(self) -> Option<Words> {
        let mut words = Words { mapped: self.mapped, ..Words::default() };
        let mut private = Vec::from_iter(self.private);
        private.sort_unstable_by_key(|(addr, _)| *addr);
        for (_, (place, [loaded, stored])) in private {
            // A sweep leaves the host's bytes as they were. To demand that saves their stores.
            let (list, before) = match place {
                Place::Lent => (&mut words.lent, loaded),
                _ => (&mut words.withdrawn, loaded.over(stored)),
            };
            list.push(before);
            words.stores.extend((stored.over(before) != before).then_some(stored));
        }
        (!self.is_incomplete).then_some(words)
    }
}
