//! Sets of the pieces that registers are known or unknown in.

use std::ops::{BitAnd, BitOr, BitOrAssign, Sub, SubAssign};

use iced_x86::Register;

/// A general register has four pieces: its first two bytes, and the rest of each half. A vector register
/// that SSE can name has two, since SSE leaves the upper one alone. Any other register, or flag, has one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Parts(u128);

impl Parts {
    pub const NONE: Parts = Parts(0);
    /// With the mask registers.
    pub const VECTORS: Parts = Parts(((1 << 56) - 1) << 64);
    /// What `vzeroupper` clears.
    pub(crate) const UPPER_HALVES: Parts = Parts(0xaaaa_aaaa << 64);

    #[inline]
    pub const fn general(number: usize) -> Parts {
        Parts((0xf_u64 << (4 * number)) as u128)
    }

    /// From the decoder's `RflagsBits`.
    #[inline]
    pub const fn flags(bits: u32) -> Parts {
        Parts(((bits & 0x3f) as u128) << 120)
    }

    /// None, for a register that is not kept.
    pub fn of(register: Register) -> Parts {
        let number = register.full_register().number();
        Parts(match register.size() {
            _ if (Register::AH..=Register::BH).contains(&register) => 2 << (4 * number),
            size if register.is_gpr() => (2 * size as u128 - 1) << (4 * number),
            _ if register.is_k() => 1 << (112 + number),
            _ if !register.is_vector_register() => 0,
            _ if number >= 16 => 1 << (80 + number),
            16 => 1 << (64 + 2 * number),
            _ => 3 << (64 + 2 * number),
        })
    }

    #[inline]
    pub fn meets(self, other: Parts) -> bool {
        self.0 & other.0 != 0
    }
}

impl BitOr for Parts {
    type Output = Parts;

    #[inline]
    fn bitor(self, other: Parts) -> Parts {
        Parts(self.0 | other.0)
    }
}

impl BitAnd for Parts {
    type Output = Parts;

    #[inline]
    fn bitand(self, other: Parts) -> Parts {
        Parts(self.0 & other.0)
    }
}

impl Sub for Parts {
    type Output = Parts;

    #[inline]
    fn sub(self, other: Parts) -> Parts {
        Parts(self.0 & !other.0)
    }
}

impl BitOrAssign for Parts {
    #[inline]
    fn bitor_assign(&mut self, other: Parts) {
        self.0 |= other.0;
    }
}

impl SubAssign for Parts {
    #[inline]
    fn sub_assign(&mut self, other: Parts) {
        // It seldom changes anything, and the next instruction's load would wait for the store.
        if self.meets(other) {
            self.0 &= !other.0;
        }
    }
}
