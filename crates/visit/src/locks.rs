//! Guessing which words are locks, so that a visit does not end inside a section.
//!
//! A lock is a word that an exchange changes from zero, and that is zero again when it is free. A
//! slot of a table is claimed in the same way, and never freed. So instructions are told apart by
//! what has followed them before.

use rustc_hash::FxHashMap;
use tessellate_policy::sections::OWNER_OFFSET;
use tessellate_types::{Addr, Tid};

/// For each instruction that is known, whether it takes locks.
#[derive(Default)]
pub struct Takers(FxHashMap<u64, bool>);

pub struct Locks<'a> {
    takers: &'a mut Takers,
    /// What a lock may call the visitor: its id, or its thread pointer.
    names: (Tid, u64),
    /// The first that it took, once that is known to be a lock.
    pub outer: Option<Addr>,
    /// Each with the instruction that took it.
    taken: Vec<(Addr, u64)>,
    pub is_inside: bool,
    pub freed: Vec<Addr>,
    /// The words of the first locked instruction, and of the last.
    pub first: Option<Addr>,
    pub last: Option<Addr>,
    /// Not counting those within a section, or those of a spin.
    pub locked_accesses: u32,
    /// The first exchange that has found its word taken.
    loser: Option<u64>,
}

impl Locks<'_> {
    pub fn new(takers: &mut Takers, names: (Tid, u64)) -> Locks<'_> {
        let (taken, is_inside, freed, first, last, locked_accesses, loser) = Default::default();
        Locks {
            takers,
            names,
            outer: None,
            taken,
            is_inside,
            freed,
            first,
            last,
            locked_accesses,
            loser,
        }
    }

    /// The thread took it before this visit.
    pub fn on_arrival_with(&mut self, mutex: Addr) {
        self.takers.0.insert(0, true);
        self.taken.push((mutex, 0));
        self.review();
    }

    /// `code` begins with the instruction, which is at `rip`.
    pub fn on_locked(&mut self, word: Addr, [old, new]: [&[u8]; 2], rip: u64, code: &[u8]) {
        (self.first, self.last) = (self.first.or(Some(word)), Some(word));
        self.locked_accesses +=
            u32::from(!self.is_inside && (old != new || self.locked_accesses == 0));
        if is_exchange(code) && !is_zero(old) {
            self.loser.get_or_insert(rip);
        } else if is_exchange(code) && !is_zero(new) {
            self.taken.push((word, rip));
            self.review();
        }
    }

    #[inline]
    pub fn on_store(&mut self, addr: Addr, bytes: &[u8]) {
        if let Some(index) = self.taken.iter().position(|it| it.0 == addr && is_zero(bytes)) {
            self.confirm(index);
            self.taken.remove(index);
            self.freed.push(addr);
            self.review();
        } else if let Some(index) = self.taken.iter().position(|it| it.0 + OWNER_OFFSET == addr)
            && (bytes == self.names.0.0.to_le_bytes() || bytes == self.names.1.to_le_bytes())
        {
            self.confirm(index);
        }
    }

    fn confirm(&mut self, index: usize) {
        self.takers.0.insert(self.taken[index].1, true);
        self.review();
    }

    pub fn has_freed_first(&self) -> bool {
        self.first.is_some_and(|word| self.freed.contains(&word))
    }

    /// Nobody waits for a slot.
    pub fn on_blocked(&mut self) {
        self.takers.0.extend(self.loser.map(|rip| (rip, true)));
    }

    /// The section seems to have no end. Returns whether it is now thought not to be one.
    pub fn doubt(&mut self) -> bool {
        self.taken.iter().for_each(|&(_, rip)| _ = self.takers.0.entry(rip).or_insert(false));
        self.review();
        !self.is_inside
    }

    fn review(&mut self) {
        let is_sure = |it: &&(Addr, u64)| self.takers.0.get(&it.1) == Some(&true);
        self.outer = self.outer.or_else(|| self.taken.iter().find(is_sure).map(|it| it.0));
        self.is_inside = self.taken.iter().any(|(_, rip)| self.takers.0.get(rip) != Some(&false));
    }
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

/// `xchg`, `cmpxchg` or `bts`.
fn is_exchange(code: &[u8]) -> bool {
    let is_prefix = |byte: &&u8| matches!(byte, 0xf0 | 0x66 | 0x40..=0x4f);
    let opcode = &code[code.iter().take_while(is_prefix).count()..];
    matches!(opcode, [0x86 | 0x87, ..] | [0x0f, 0xb0 | 0xb1 | 0xab | 0xba, ..])
}
