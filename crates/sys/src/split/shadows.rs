//! The memory that inline checks read: the shadow frames, their permissions, and the index to both.
//!
//! Addresses are grouped in aligned *granules* of 64 KiB. The index has a word for each granule:
//! zero, or the distance to its shadow. At fixed distances from each byte of a shadow are two more,
//! which are `0xff` if that byte may be read, and written. So a check needs no shift or mask to find
//! the permissions of an access of any alignment. They are zero for a granule's pages that are not split.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use tessellate_translate::GRANULE_BITS;
use tessellate_types::{Access, Addr, PAGE_SIZE, Page, Span};

use crate::mapped::Mapped;
use crate::window::access;

const GRANULE: u64 = 1 << GRANULE_BITS;
/// Leaves a gap of zeroes after each set of permissions, which refuses an access that runs over.
const STRIDE: u64 = GRANULE + PAGE_SIZE;
const MOST_GRANULES: u64 = 1 << 16;

/// From a byte of a shadow to its permission.
pub const fn permission_offset(access: Access) -> u64 {
    match access {
        Access::Read => STRIDE,
        Access::Write => 2 * STRIDE,
    }
}

pub struct Shadows {
    /// Covers all 48 bits of an address, so that a wild pointer cannot lead a check astray.
    index: Mapped,
    frames: Mapped,
    /// Where in `frames` each granule in use is.
    offsets: HashMap<Addr, u64>,
    vacant: Vec<u64>,
}

/// One page's part of a shadow.
pub struct Frame(u64);

pub fn granule_of(addr: Addr) -> Span {
    Span::at(Addr(addr.0 & !(GRANULE - 1)), GRANULE)
}

impl Shadows {
    pub fn new() -> io::Result<Shadows> {
        let prot = libc::PROT_READ | libc::PROT_WRITE;
        Ok(Shadows {
            index: Mapped::new(8 << (48 - GRANULE_BITS), prot)?,
            frames: Mapped::new(MOST_GRANULES * 3 * STRIDE, prot)?,
            offsets: HashMap::new(),
            vacant: (0..MOST_GRANULES).rev().map(|number| number * 3 * STRIDE).collect(),
        })
    }

    pub fn index_address(&self) -> u64 {
        self.index.at(0, 0) as u64
    }

    /// Gives the page's granule a shadow if it has none. False if there is no room.
    pub fn open(&mut self, page: Page) -> bool {
        let granule = granule_of(page.addr()).start;
        if !self.offsets.contains_key(&granule) {
            let Some(offset) = self.vacant.pop() else { return false };
            self.offsets.insert(granule, offset);
            // An adopted process may have pages above the shadows.
            let shadow = self.frames.at(offset, GRANULE) as u64;
            self.set_distance(granule, shadow.wrapping_sub(granule.0));
        }
        true
    }

    /// Takes a granule's shadow away. Checks under way must be stopped before the next `open`.
    pub fn close(&mut self, granule: Span) {
        self.set_distance(granule.start, 0);
        self.vacant.extend(self.offsets.remove(&granule.start));
    }

    pub fn frame_of(&self, page: Page) -> Frame {
        Frame(self.offset_of(page.span()))
    }

    /// Frees the frame, and leaves it with no permissions.
    pub fn clear(&self, Frame(frame): Frame) {
        (0..3).for_each(|nth| self.frames.discard(frame + nth * STRIDE, PAGE_SIZE));
    }

    pub fn permit(&self, part: Addr, access: Access, is_allowed: bool) {
        let offset = self.offset_of(Span::at(part, 8)) + permission_offset(access);
        // SAFETY: the word is aligned, and lives as long as we do.
        let word = unsafe { AtomicU64::from_ptr(self.frames.at(offset, 8).cast()) };
        word.store(if is_allowed { u64::MAX } else { 0 }, Ordering::Release);
    }

    /// Words are read whole, as by an instruction.
    pub fn read(&self, from: Addr, into: &mut [u8]) {
        let shadow = self.shadow_of(from, into.len());
        access::read(shadow, shadow.start, into).expect("a shadow is always present");
    }

    pub fn write(&self, to: Addr, bytes: &[u8]) {
        let shadow = self.shadow_of(to, bytes.len());
        // SAFETY: no Rust object lives in a shadow.
        unsafe { access::write(shadow, shadow.start, bytes) }.expect("a shadow is always present");
    }

    /// The word must be aligned.
    pub fn word(&self, addr: Addr) -> &AtomicU32 {
        assert!(addr.0.is_multiple_of(4), "{addr:?} is not aligned");
        // SAFETY: the word is aligned, and lives as long as we do.
        unsafe { AtomicU32::from_ptr(self.frames.at(self.offset_of(Span::at(addr, 4)), 4).cast()) }
    }

    fn shadow_of(&self, start: Addr, len: usize) -> Span {
        let len = len as u64;
        Span::at(Addr(self.frames.at(self.offset_of(Span::at(start, len)), len) as u64), len)
    }

    fn offset_of(&self, span: Span) -> u64 {
        let granule = granule_of(span.start);
        assert!(granule.covers(span), "{span:?} is in two granules");
        self.offsets[&granule.start] + (span.start - granule.start)
    }

    fn set_distance(&self, granule: Addr, distance: u64) {
        let word = self.index.at((granule.0 >> GRANULE_BITS) * 8, 8);
        // SAFETY: the word is aligned, and lives as long as we do.
        unsafe { AtomicU64::from_ptr(word.cast()) }.store(distance, Ordering::Release);
    }
}
