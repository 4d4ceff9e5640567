//! The parts that a page can be owned in, and what one instruction does to one of them.

use serde::{Deserialize, Serialize};

use crate::{Access, Addr};

/// Eight aligned bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Word(Addr);

impl Word {
    pub const SIZE: u64 = 8;

    pub fn around(addr: Addr) -> Word {
        Word(addr - addr.0 % Word::SIZE)
    }

    pub fn addr(self) -> Addr {
        self.0
    }
}

/// What becomes of a value in memory. Operands are cut to the value's width.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Change {
    /// A load.
    Keep,
    Set(u64),
    Add(u64),
    And(u64),
    Or(u64),
    Xor(u64),
    /// As `Set`, but the instruction wants the old value.
    Swap(u64),
    CompareSwap {
        expected: u64,
        new: u64,
    },
}

impl Change {
    /// Locks are taken and released with these.
    pub fn is_swap(self) -> bool {
        matches!(self, Change::Swap(_) | Change::CompareSwap { .. })
    }
}

/// An indivisible access to some bytes of one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Update {
    pub bytes: u8,
    pub change: Change,
}

impl Update {
    /// Whether, made at `addr`, it stays inside one word.
    pub fn fits(self, addr: Addr) -> bool {
        self.bytes > 0 && addr.0 % Word::SIZE + u64::from(self.bytes) <= Word::SIZE
    }

    pub fn access(self) -> Access {
        if self.change == Change::Keep { Access::Read } else { Access::Write }
    }

    /// What it leaves where it found `old`.
    pub fn result(self, old: u64) -> u64 {
        self.mask()
            & match self.change {
                Change::Keep => old,
                Change::Set(new) | Change::Swap(new) => new,
                Change::Add(term) => old.wrapping_add(term),
                Change::And(bits) => old & bits,
                Change::Or(bits) => old | bits,
                Change::Xor(bits) => old ^ bits,
                Change::CompareSwap { expected, new } if old == expected & self.mask() => new,
                Change::CompareSwap { .. } => old,
            }
    }

    /// Makes it in the value of the word around `addr`, and returns what it found there.
    pub fn apply(self, addr: Addr, word: &mut u64) -> u64 {
        assert!(self.fits(addr));
        let shift = addr.0 % Word::SIZE * 8;
        let old = *word >> shift & self.mask();
        *word ^= (old ^ self.result(old)) << shift;
        old
    }

    fn mask(self) -> u64 {
        u64::MAX >> (64 - 8 * u32::from(self.bytes))
    }
}
