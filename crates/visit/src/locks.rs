//! Guessing which words are locks, so that a visit does not end inside a section.
//!
//! A lock is a word that an exchange changes from zero, and that is zero again when it is free. A
//! slot of a table is claimed in the same way, and never freed. So instructions are told apart by
//! what has followed them before. However long its sections are, a word is a lock too once a thread has
//! waited for it after an exchange, or has come back to free it.

use rustc_hash::{FxHashMap, FxHashSet};
use tessellate_policy::sections::OWNER_OFFSET;
use tessellate_types::{Addr, Tid};

const MOST_WORDS: usize = 4096;

#[derive(Default)]
pub struct Takers {
    /// For each that is known, whether it takes locks.
    instructions: FxHashMap<u64, bool>,
    locks: FxHashSet<Addr>,
    /// The words that sections have begun with.
    outer: FxHashSet<Addr>,
    /// The last word that a visitor took and went home with.
    carried: Option<(Addr, Tid)>,
}

impl Takers {
    fn add_lock(&mut self, word: Addr) {
        if self.locks.len() == MOST_WORDS {
            self.locks.clear();
        }
        self.locks.insert(word);
    }
}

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
    /// The word of the last locked instruction, if that was an exchange which found it taken and left it so.
    pub lost: Option<Addr>,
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
            lost: None,
        }
    }

    /// The thread took it before this visit.
    pub fn on_arrival_with(&mut self, mutex: Addr) {
        self.takers.instructions.insert(0, true);
        self.taken.push((mutex, 0));
        self.review();
    }

    /// `code` begins with the instruction, which is at `rip`.
    pub fn on_locked(&mut self, word: Addr, [old, new]: [&[u8]; 2], rip: u64, code: &[u8]) {
        (self.first, self.last) = (self.first.or(Some(word)), Some(word));
        self.locked_accesses +=
            u32::from(!self.is_inside && (old != new || self.locked_accesses == 0));
        self.lost = None;
        if is_exchange(code) && !is_zero(old) {
            self.loser.get_or_insert(rip);
            self.lost = (!is_zero(new)).then_some(word);
        } else if is_exchange(code) && !is_zero(new) {
            self.taken.push((word, rip));
            if self.takers.locks.contains(&word) {
                self.takers.instructions.insert(rip, true);
            }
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
        } else if self.takers.carried == Some((addr, self.names.0)) && is_zero(bytes) {
            self.takers.add_lock(addr);
        }
    }

    /// The visit has committed.
    pub fn on_commit(&mut self) {
        let carried = self.taken.first().map(|it| (it.0, self.names.0));
        self.takers.carried = carried.or(self.takers.carried);
    }

    /// The visitor spins, yields or sleeps.
    pub fn on_wait(&mut self) {
        self.lost.inspect(|&word| self.takers.add_lock(word));
    }

    fn confirm(&mut self, index: usize) {
        self.takers.instructions.insert(self.taken[index].1, true);
        self.review();
    }

    /// For a visitor that has only spun since it missed at `word`: the lock that it waits for, if a section has been seen there.
    pub fn awaited(&self, word: Addr) -> Option<Addr> {
        let word = if self.first.is_none() { word } else { self.lost? };
        self.takers.outer.contains(&word).then_some(word)
    }

    pub fn has_freed_first(&self) -> bool {
        self.first.is_some_and(|word| self.freed.contains(&word))
    }

    /// Nobody waits for a slot.
    pub fn on_blocked(&mut self) {
        self.on_wait();
        self.takers.instructions.extend(self.loser.map(|rip| (rip, true)));
    }

    /// The section seems to have no end. Returns whether it is now thought not to be one.
    pub fn doubt(&mut self) -> bool {
        self.taken
            .iter()
            .for_each(|&(_, rip)| _ = self.takers.instructions.entry(rip).or_insert(false));
        self.review();
        !self.is_inside
    }

    fn review(&mut self) {
        let is_sure = |it: &&(Addr, u64)| self.takers.instructions.get(&it.1) == Some(&true);
        if let (None, Some(&(word, _))) = (self.outer, self.taken.iter().find(is_sure)) {
            if self.takers.outer.len() == MOST_WORDS {
                self.takers.outer.clear();
            }
            self.takers.outer.insert(word);
            self.outer = Some(word);
        }
        self.is_inside =
            self.taken.iter().any(|(_, rip)| self.takers.instructions.get(rip) != Some(&false));
    }
}

pub fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

/// `xchg`, `cmpxchg` or `bts`.
pub fn is_exchange(code: &[u8]) -> bool {
    let is_prefix = |byte: &&u8| matches!(byte, 0xf0 | 0x66 | 0x40..=0x4f);
    let opcode = &code[code.iter().take_while(is_prefix).count()..];
    matches!(opcode, [0x86 | 0x87, ..] | [0x0f, 0xb0 | 0xb1 | 0xab | 0xba, ..])
}
