//! What translated code expects to find in memory.

use std::sync::atomic::{AtomicBool, AtomicU64};

/// The index of shadows has a word for each aligned *granule* of this many address bits.
pub const GRANULE_BITS: u32 = 16;
/// No checked access is longer.
pub const LONGEST_ACCESS: u64 = 64;
/// Of the table of indirect branches' targets, which must be aligned to it.
pub const TABLE_LEN: u32 = 8 << u16::BITS;
pub const CODE_LEN: u32 = 256 << 20;
pub const LINE_BITS: u32 = 6;
/// In a thread's table of lines. The low bits of a line's number choose its entry.
pub const LINE_ENTRIES: usize = 8192;

/// All zeroes is an empty one.
#[repr(C, align(32))]
pub struct LineEntry {
    /// The line's address with all its bits inverted, if it may be read.
    pub readable: AtomicU64,
    pub writable: AtomicU64,
    /// From the line to its copy.
    pub distance: AtomicU64,
    /// Each check that passes sets it.
    pub is_used: AtomicBool,
    /// The next line may be read too, at the same distance.
    pub goes_on: AtomicBool,
}

/// One thread's scratch memory, which must be at the base of GS.
#[repr(C, align(64))]
pub struct Slots {
    /// Stands in for an operand that lies in two pages.
    pub bounce: [AtomicU64; LONGEST_ACCESS as usize / 8],
    /// By the registers' numbers.
    pub spilled: [AtomicU64; 16],
    /// The address of the latest checked access, which is stored before its permission is read.
    pub hazard: AtomicU64,
    /// What an instruction with two accesses has loaded, or the entry of a line.
    pub loaded: AtomicU64,
    pub fs_base: AtomicU64,
    /// The address of the thread's [`LineEntry`]s.
    pub lines: AtomicU64,
    /// Where to jump when a line is not among them.
    pub call: AtomicU64,
    /// The thread is in translated code, or about to be. A jump to native code clears it.
    pub is_inside: AtomicBool,
}

#[derive(Clone, Copy, Debug)]
pub struct Layout {
    /// Where the code starts.
    pub code: u64,
    pub table: u64,
    /// The address of the index. Each word is zero, or the distance from a granule to its shadow.
    pub index: u64,
    /// The address of a byte for each page, by the low half of its number. Unless that is zero, no line of it is asked for.
    pub whole_pages: u64,
    /// From a byte of a shadow to a byte that is `0xff` if it may be read, and zero if not.
    pub readable: u32,
    /// The same for writing.
    pub writable: u32,
}

/// The slots, as operands.
pub(crate) mod slot {
    use std::mem::offset_of;

    use iced_x86::{MemoryOperand, Register};

    use super::Slots;

    pub fn bounce() -> MemoryOperand {
        at(offset_of!(Slots, bounce))
    }

    pub fn spilled(register: Register) -> MemoryOperand {
        at(offset_of!(Slots, spilled) + register.number() * 8)
    }

    pub fn hazard() -> MemoryOperand {
        at(offset_of!(Slots, hazard))
    }

    pub fn loaded() -> MemoryOperand {
        at(offset_of!(Slots, loaded))
    }

    pub fn fs_base() -> MemoryOperand {
        at(offset_of!(Slots, fs_base))
    }

    pub fn lines() -> MemoryOperand {
        at(offset_of!(Slots, lines))
    }

    pub fn call() -> MemoryOperand {
        at(offset_of!(Slots, call))
    }

    pub fn is_inside() -> MemoryOperand {
        at(offset_of!(Slots, is_inside))
    }

    fn at(offset: usize) -> MemoryOperand {
        MemoryOperand {
            segment_prefix: Register::GS,
            ..MemoryOperand::with_displ(offset as u64, 8)
        }
    }
}
