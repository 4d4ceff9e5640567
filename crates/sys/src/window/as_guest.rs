//! Accesses that act as a guest instruction would, at any address, and return the fault if it faults.

use std::ops::Range;

use tessellate_types::{Access, Addr, Span};

use super::{Window, access};
use crate::{Cause, PageFault, PartialCopy, rest_of_page};

type Outcome<T> = Result<T, PageFault>;

impl Window {
    pub fn try_read(&self, from: Addr, into: &mut [u8]) -> Result<(), PartialCopy> {
        by_pages(from, into.len(), |at, range| {
            let into = &mut into[range];
            let in_parts = self.split.try_read(at, into).map(all_or_nothing);
            in_parts.unwrap_or_else(|| access::read(self.span_at(at), at, into))
        })
    }

    pub fn try_write(&self, to: Addr, bytes: &[u8]) -> Result<(), PartialCopy> {
        by_pages(to, bytes.len(), |at, range| {
            let bytes = &bytes[range];
            let in_parts = self.split.try_write(at, bytes).map(all_or_nothing);
            // SAFETY: no Rust object lives in the reservation.
            let write = || unsafe { access::write(self.span_at(at), at, bytes) };
            in_parts.unwrap_or_else(|| self.changing(at.page().span(), write))
        })
    }

    /// The aligned word that holds `addr`, unless its page is split.
    #[inline]
    pub fn try_load_around(&self, addr: Addr) -> Option<Outcome<u64>> {
        let word = Addr(addr.0 & !7);
        (!self.split.contains(word.page())).then(|| access::load_wide(self.span_at(word), word))
    }

    /// Atomic if the word is aligned.
    pub fn try_load_u32(&self, word: Addr) -> Outcome<u32> {
        if self.split_end(word).is_none() {
            return access::load(self.span_at(word), word);
        }
        let mut bytes = [0; 4];
        self.try_read(word, &mut bytes).map_err(|copy| copy.fault)?;
        Ok(u32::from_le_bytes(bytes))
    }

    /// Returns the value that it found. It needs the word writable even if that is not `expected`.
    pub fn try_compare_exchange_u32(&self, word: Addr, expected: u32, new: u32) -> Outcome<u32> {
        let in_parts = match word.0.is_multiple_of(4) {
            true => self.split.try_compare_exchange(word, expected, new),
            false => self.split_end(word).map(|addr| Err(needs_whole_page(addr))),
        };
        // SAFETY: no Rust object lives in the reservation.
        let exchange = || unsafe { access::exchange(self.span_at(word), word, expected, new) };
        in_parts.unwrap_or_else(|| self.changing(Span::at(word, 4), exchange))
    }

    /// The same for an aligned word of eight bytes, whose page must not be split.
    pub fn try_compare_exchange_u64(&self, word: Addr, expected: u64, new: u64) -> Outcome<u64> {
        if self.split.contains(word.page()) {
            return Err(needs_whole_page(word));
        }
        // SAFETY: no Rust object lives in the reservation.
        let exchange = || unsafe { access::exchange_wide(self.span_at(word), word, expected, new) };
        self.changing(Span::at(word, 8), exchange)
    }

    /// The first or last byte of a word, if that is on a split page.
    fn split_end(&self, word: Addr) -> Option<Addr> {
        [word, word + 3].into_iter().find(|end| self.split.contains(end.page()))
    }
}

fn needs_whole_page(addr: Addr) -> PageFault {
    PageFault { addr, access: Access::Write, fetch: false, cause: Cause::NeedsWholePage }
}

/// `step` is given an address, and the part of the buffer that goes with the rest of its page. So a
/// copy that meets a split page has done all that lies before it, whatever the CPU.
fn by_pages(
    start: Addr,
    len: usize,
    mut step: impl FnMut(Addr, Range<usize>) -> Result<(), PartialCopy>,
) -> Result<(), PartialCopy> {
    let mut done = 0;
    while done < len {
        let at = start + done as u64;
        let end = len.min(done + rest_of_page(at));
        step(at, done..end).map_err(|stop| PartialCopy { done: done + stop.done, ..stop })?;
        done = end;
    }
    Ok(())
}

fn all_or_nothing(outcome: Outcome<()>) -> Result<(), PartialCopy> {
    outcome.map_err(|fault| PartialCopy { done: 0, fault })
}
