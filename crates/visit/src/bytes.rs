//! The memory that a visitor sees, and how to undo its stores.

use std::mem;

use tessellate_interpreter::{Memory, Refused};
use tessellate_policy::sections::OWNER_OFFSET;
use tessellate_types::{Access, Addr, LONGEST_INSTRUCTION, PAGE_SIZE, Page, Span, Tid};

use crate::footprint::{Footprint, Place, Word};
use crate::lent::{Lent, use_lent};
use crate::locks::Locks;
use crate::{Host, Patch};

const PAGE: usize = PAGE_SIZE as usize;
/// Code is loaded so many bytes at a time.
const CODE_PIECE: usize = 128;
/// A load this close to the word that was missed is of the same structure.
const NEAR: u64 = 64 << 10;
const USUAL_STORES: usize = 32;

pub struct Bytes<'a, H> {
    pub host: &'a mut H,
    pub locks: Locks<'a>,
    /// Where the thread missed.
    word: Addr,
    /// It has yet to come to the lock that it was sent for.
    pub is_approaching: bool,
    lent: &'a mut [Lent],
    /// Of the host's bytes, oldest first. What they held is in `overwritten`.
    pub stored: Vec<Span>,
    overwritten: Vec<u8>,
    pub has_changed_any: bool,
    /// Whether the host's bytes have been used since this was cleared.
    pub is_of_use: bool,
    /// The byte that the last refusal was for.
    pub missing: Option<Addr>,
    /// While a stretch is recorded.
    pub footprint: Option<Footprint>,
    /// Since the last access that was recorded.
    has_loaded_mapped: bool,
    code: (Span, [u8; CODE_PIECE]),
    /// The address and first bytes of the one that is being run.
    pub instruction: (u64, [u8; 8]),
}

impl<'a, H: Host> Bytes<'a, H> {
    pub fn new(host: &'a mut H, locks: Locks<'a>, lent: &'a mut [Lent], word: Addr) -> Self {
        Bytes {
            host,
            locks,
            word,
            is_approaching: false,
            lent,
            stored: Vec::with_capacity(USUAL_STORES),
            overwritten: Vec::with_capacity(8 * USUAL_STORES),
            has_changed_any: false,
            is_of_use: false,
            missing: None,
            footprint: None,
            has_loaded_mapped: false,
            code: (Span::at(Addr::NULL, 0), [0; CODE_PIECE]),
            instruction: Default::default(),
        }
    }

    pub fn undo(&mut self) {
        while let Some(span) = self.stored.pop() {
            let start = self.overwritten.len() - span.len() as usize;
            let bytes = self.host.withdrawn(span.start).expect("it stays withdrawn");
            bytes[..span.len() as usize].copy_from_slice(&self.overwritten[start..]);
            self.overwritten.truncate(start);
        }
    }

    /// Whether the host's bytes are as they were after so many stores. A long section is taken to have changed some.
    pub fn are_as_after(&mut self, stores: usize) -> bool {
        const MOST_STORES: usize = 16;
        let later = &self.stored[stores..];
        let mut end = self.overwritten.len();
        later.len() <= MOST_STORES
            && later.iter().enumerate().rev().all(|(index, span)| {
                let old = &self.overwritten[end - span.len() as usize..end];
                end -= old.len();
                later[..index].contains(span)
                    || self.host.withdrawn(span.start).is_some_and(|it| it.starts_with(old))
            })
    }

    /// The changes to those lent pages that were used.
    pub fn patches(&self) -> Vec<(Page, Patch)> {
        self.lent.iter().filter_map(Lent::patch).collect()
    }

    pub fn is_lent(&self, addr: Addr) -> bool {
        self.lent.iter().any(|it| it.page == addr.page())
    }

    /// If it is one of glibc's, and locked.
    pub fn holder_of(&mut self, mutex: Addr) -> Option<Tid> {
        let mut owner = [0; 4];
        let is_read = self.read(mutex + OWNER_OFFSET, &mut owner).is_ok();
        self.missing = None;
        Some(Tid(i32::from_le_bytes(owner))).filter(|owner| is_read && owner.0 != 0)
    }

    /// Of any length.
    pub fn read(&mut self, mut addr: Addr, mut into: &mut [u8]) -> Result<(), Refused> {
        self.check_canonical(addr)?;
        while !into.is_empty() {
            let len = self.read_some(addr, into).ok_or_else(|| self.refuse(addr))?;
            // An aligned vector is loaded at one instant, so only one half may be within others' reach.
            let is_half = (len, into.len()) == (8, 16) && addr.0.is_multiple_of(16);
            if is_half && self.private(addr).is_none() && self.private(addr + 8).is_none() {
                return Err(self.refuse(addr + 8));
            }
            (addr, into) = (addr + len as u64, &mut into[len..]);
        }
        Ok(())
    }

    fn read_some(&mut self, addr: Addr, into: &mut [u8]) -> Option<usize> {
        if let Some(bytes) = self.private(addr) {
            let len = bytes.len().min(into.len());
            into[..len].copy_from_slice(&bytes[..len]);
            return Some(len);
        }
        if self.is_lent(addr) {
            return None;
        }
        self.is_of_use |= addr.0.abs_diff(self.word.0) < NEAR;
        self.has_loaded_mapped = true;
        // The next part of a split page may be withdrawn.
        let lens = [PAGE, 8].map(|unit| into.len().min(unit - addr.0 as usize % unit));
        let tries = if lens[0] == lens[1] { 1 } else { 2 };
        lens.into_iter().take(tries).find(|&len| self.host.load(addr, &mut into[..len]))
    }

    /// Makes sure that nobody else can reach these bytes.
    #[inline(never)]
    pub fn claim(&mut self, addr: Addr, len: usize) -> Result<(), Refused> {
        self.check_canonical(addr)?;
        let (mut at, end) = (addr, addr + len as u64);
        while at < end {
            if self.private(at).is_none() && self.belongs_to_section(at) {
                self.host.withdraw(at);
            }
            at = at + self.private(at).map(|it| it.len() as u64).ok_or_else(|| self.refuse(at))?;
        }
        Ok(())
    }

    /// Otherwise the thread has gone back to its own work.
    fn belongs_to_section(&self, addr: Addr) -> bool {
        let is_beside = |word: Addr| word.page() == addr.page();
        self.locks.is_inside
            || self.is_approaching
            || is_beside(self.word)
            || self.locks.last.is_some_and(is_beside)
            || self.instruction.1[0] == 0xf0
    }

    /// From `addr` to the end of its page or part, if that is lent or withdrawn.
    #[inline(always)]
    fn private(&mut self, addr: Addr) -> Option<&mut [u8]> {
        if let Some(lent) = use_lent(self.lent, addr) {
            return lent.bytes_from(addr.offset_in_page() as usize);
        }
        self.host.withdrawn(addr).inspect(|_| self.is_of_use = true)
    }

    /// They have been claimed.
    fn write(&mut self, mut addr: Addr, mut new: &[u8]) {
        while !new.is_empty() {
            let len = new.len().min(self.private(addr).expect("it was claimed").len());
            self.write_within_unit(addr, &new[..len]);
            (addr, new) = (addr + len as u64, &new[len..]);
        }
    }

    /// Returns false unless they all lie in one page or part, which is lent or withdrawn.
    #[inline(always)]
    fn write_within_unit(&mut self, addr: Addr, new: &[u8]) -> bool {
        let offset = addr.offset_in_page() as usize;
        if let Some(lent) = use_lent(self.lent, addr) {
            let fits = lent.bytes_from(offset).is_some_and(|it| it.len() >= new.len());
            return fits.then(|| lent.write(offset, new)).is_some();
        }
        let Some(old) = self.host.withdrawn(addr).and_then(|it| it.get_mut(..new.len())) else {
            return false;
        };
        self.stored.push(Span::at(addr, new.len() as u64));
        self.overwritten.extend_from_slice(old);
        (self.has_changed_any, self.is_of_use) = (self.has_changed_any || old != new, true);
        old.copy_from_slice(new);
        true
    }

    #[inline(never)]
    fn load_in_pieces(
        &mut self,
        addr: Addr,
        into: &mut [u8],
        access: Access,
    ) -> Result<(), Refused> {
        if access == Access::Write {
            self.claim(addr, into.len())?;
        }
        self.read(addr, into)
    }

    #[inline(always)]
    fn record(&mut self, addr: Addr, bytes: &[u8], is_store: bool) {
        if self.footprint.is_some() {
            self.add_to_footprint(addr, bytes, is_store);
        }
    }

    #[inline(never)]
    fn add_to_footprint(&mut self, addr: Addr, bytes: &[u8], is_store: bool) {
        let place = match () {
            () if self.is_lent(addr) => Place::Lent,
            () if mem::take(&mut self.has_loaded_mapped) => Place::Mapped,
            () => Place::Withdrawn,
        };
        self.footprint.iter_mut().for_each(|it| it.on_access(place, addr, bytes, is_store));
    }

    pub fn begin_footprint(&mut self) {
        (self.footprint, self.has_loaded_mapped) = (Some(Footprint::with_room()), false);
    }

    #[inline(always)]
    pub fn holds_privately(&mut self, word: &Word) -> bool {
        let bytes = self.private(word.addr).and_then(|it| it.first_chunk());
        bytes.is_some_and(|it| u64::from_ne_bytes(*it) & word.mask == word.value)
    }

    pub fn holds_mapped(&mut self, word: &Word) -> bool {
        let mut bytes = [0; 8];
        self.host.load(word.addr, &mut bytes) && u64::from_ne_bytes(bytes) & word.mask == word.value
    }

    /// It is lent or withdrawn.
    pub fn put(&mut self, word: &Word) {
        let old = self.private(word.addr).and_then(|it| it.first_chunk()).expect("it is private");
        let new = word.laid_on(u64::from_ne_bytes(*old));
        self.write_within_unit(word.addr, &new.to_ne_bytes());
    }

    fn check_canonical(&mut self, addr: Addr) -> Result<(), Refused> {
        if addr.0 >> 47 == 0 { Ok(()) } else { Err(Refused) }
    }

    fn refuse(&mut self, addr: Addr) -> Refused {
        self.missing = Some(addr);
        Refused
    }

    fn load_code(&mut self, addr: Addr) {
        let (start, mut len) = (Addr(addr.0 & !7), 0);
        while start + (len as u64) < addr + LONGEST_INSTRUCTION as u64 {
            let at = start + len as u64;
            let end = CODE_PIECE.min(len + PAGE - at.offset_in_page() as usize);
            if !self.host.load_code(at, &mut self.code.1[len..end]) {
                break;
            }
            len = end;
        }
        self.code.0 = if len == 0 { Span::at(addr, 0) } else { Span::at(start, len as u64) };
    }
}

impl<H: Host> Memory for Bytes<'_, H> {
    fn fetch(&mut self, addr: Addr, into: &mut [u8; LONGEST_INSTRUCTION]) -> usize {
        if !self.code.0.covers(Span::at(addr, LONGEST_INSTRUCTION as u64)) {
            self.load_code(addr);
        }
        let code = &self.code.1[(addr - self.code.0.start) as usize..self.code.0.len() as usize];
        if let Some(whole) = code.first_chunk() {
            *into = *whole;
            return LONGEST_INSTRUCTION;
        }
        into[..code.len()].copy_from_slice(code);
        code.len()
    }

    #[inline(always)]
    fn load(&mut self, addr: Addr, into: &mut [u8], access: Access) -> Result<(), Refused> {
        self.check_canonical(addr)?;
        match self.private(addr).and_then(|it| it.get(..into.len())) {
            Some(bytes) => into.copy_from_slice(bytes),
            None => self.load_in_pieces(addr, into, access)?,
        }
        self.record(addr, into, false);
        Ok(())
    }

    #[inline(always)]
    fn store(&mut self, addr: Addr, bytes: &[u8], mask: u64) -> Result<(), Refused> {
        self.check_canonical(addr)?;
        if mask != u64::MAX >> (64 - bytes.len()) {
            self.claim(addr, bytes.len())?;
            let chosen = (0..bytes.len()).filter(|n| mask >> n & 1 == 1);
            for (at, byte) in chosen.map(|n| (addr + n as u64, &bytes[n..=n])) {
                self.write(at, byte);
                self.record(at, byte, true);
            }
            return Ok(());
        }
        if !self.write_within_unit(addr, bytes) {
            self.claim(addr, bytes.len())?;
            self.write(addr, bytes);
        }
        self.record(addr, bytes, true);
        self.locks.on_store(addr, bytes);
        Ok(())
    }

    /// Its load has claimed the bytes, so they cannot have changed.
    fn compare_exchange(&mut self, addr: Addr, old: &[u8], new: &[u8]) -> Result<bool, Refused> {
        self.store(addr, new, u64::MAX >> (64 - new.len()))?;
        if !self.is_lent(addr) {
            self.locks.on_locked(addr, [old, new], self.instruction.0, &self.instruction.1);
            self.is_approaching = false;
        }
        Ok(true)
    }

    /// No store is buffered, and the CPU keeps loads in order.
    fn fence(&mut self) {}
}
