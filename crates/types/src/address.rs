use std::fmt;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

use crate::Page;

pub const PAGE_SIZE: u64 = 4096;

/// An address in the guest. It is never a pointer: the page may be on another machine.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Addr(pub u64);

impl Addr {
    pub const NULL: Addr = Addr(0);

    pub fn is_null(self) -> bool {
        self == Addr::NULL
    }

    #[inline]
    pub fn page(self) -> Page {
        Page(self.0 / PAGE_SIZE)
    }

    #[inline]
    pub fn offset_in_page(self) -> u64 {
        self.0 % PAGE_SIZE
    }

    pub fn is_page_aligned(self) -> bool {
        self.offset_in_page() == 0
    }

    pub fn page_floor(self) -> Addr {
        self.page().addr()
    }

    /// Saturates at the last page, which no mapping can reach.
    pub fn page_ceil(self) -> Addr {
        Addr(self.0.saturating_add(PAGE_SIZE - 1)).page_floor()
    }
}

/// Wraps, as the CPU does: the guest chooses addresses, so a wild one must end in `EFAULT`.
impl Add<u64> for Addr {
    type Output = Addr;
    #[inline]
    fn add(self, bytes: u64) -> Addr {
        Addr(self.0.wrapping_add(bytes))
    }
}

impl Sub<u64> for Addr {
    type Output = Addr;
    #[inline]
    fn sub(self, bytes: u64) -> Addr {
        Addr(self.0.wrapping_sub(bytes))
    }
}

impl Sub for Addr {
    type Output = u64;
    #[inline]
    fn sub(self, lower: Addr) -> u64 {
        self.0 - lower.0
    }
}

impl fmt::Debug for Addr {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:#x}", self.0)
    }
}

/// The addresses from `start` up to, but not including, `end`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    pub start: Addr,
    pub end: Addr,
}

impl Span {
    /// Saturates at the top of the address space.
    #[inline]
    pub fn at(start: Addr, len: u64) -> Span {
        Span { start, end: Addr(start.0.saturating_add(len)) }
    }

    #[inline]
    pub fn len(self) -> u64 {
        self.end.0.saturating_sub(self.start.0)
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn contains(self, addr: Addr) -> bool {
        self.start <= addr && addr < self.end
    }

    #[inline]
    pub fn covers(self, other: Span) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    #[inline]
    pub fn overlaps(self, other: Span) -> bool {
        !self.intersect(other).is_empty()
    }

    #[inline]
    pub fn intersect(self, other: Span) -> Span {
        let start = self.start.max(other.start);
        Span { start, end: self.end.min(other.end).max(start) }
    }

    /// Widened to whole pages.
    pub fn page_aligned(self) -> Span {
        Span { start: self.start.page_floor(), end: self.end.page_ceil() }
    }
}

impl fmt::Debug for Span {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}..{:?}", self.start, self.end)
    }
}
