//! Memory that a child shares with the job.
//!
//! The job's threads may store to it at any time, so the runner may not keep it. Instead it is lent a
//! copy for one instruction. If that only loads, it took place when the copy was made. If it stores,
//! it takes place when a compare-and-swap puts the result in the job's memory. An atomic instruction
//! whose own bytes have changed meanwhile is run again. So locks work, at a fraction of a millisecond
//! an access.

use iced_x86::{Decoder, DecoderOptions, Instruction, Mnemonic, Register};
use serde_bytes::ByteBuf;
use tessellate_linux::calls::Area;
use tessellate_linux::{Errno, Machine, Place};
use tessellate_sys::Detached;
use tessellate_types::{
    Addr, Mapping, Marks, PAGE_SIZE, Prot, Region, Registers, Sharing, Span, USER_SPACE,
};

use super::runner::{Order, Runner};
use crate::faults::{Refusal, compare_exchange};
use crate::guest::Guest;

/// The shared pages that one instruction has touched.
#[derive(Default)]
pub struct Copies {
    pages: Vec<PageCopy>,
    /// What it is to find in a word, whatever that holds by now.
    known: Option<Found>,
}

#[derive(Clone, Copy)]
pub struct Found {
    word: Addr,
    value: u64,
}

pub enum Commit {
    Done,
    /// Nothing was done, and the instruction must be run again.
    Failed,
    /// It took effect on another value than it saw. Only its registers are yet to be worked out.
    Overtaken(Found),
}

struct PageCopy {
    span: Span,
    kept_at: Addr,
    /// Where the instruction touched it.
    touched: Addr,
    bytes: Vec<u8>,
}

/// An aligned word of the job's, which the instruction has changed in its copy.
pub struct Store {
    word: Addr,
    /// The child's address of it.
    at: Addr,
    old: u64,
    new: u64,
    /// Where the instruction touched the word's page.
    touched: Addr,
    /// Then that may be in the middle of its operand.
    spans_pages: bool,
}

impl Copies {
    pub fn showing(found: Found) -> Copies {
        Copies { pages: Vec::new(), known: Some(found) }
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn lend(
        &mut self,
        guest: &mut Guest,
        runner: &mut Runner,
        area: Area,
        addr: Addr,
    ) -> Result<(), Refusal> {
        let span = addr.page().span();
        if self.pages.iter().all(|copy| copy.span != span) {
            let (kept_at, mut bytes) = (area.kept_address(span.start), vec![0; PAGE_SIZE as usize]);
            guest.read(kept_at, &mut bytes).or(Err(Refusal::BeyondFile))?;
            if let Some(Found { word, value }) =
                self.known.filter(|it| it.word.page() == kept_at.page())
            {
                bytes[(word - kept_at) as usize..][..8].copy_from_slice(&value.to_ne_bytes());
            }
            runner.tell(Order::Install {
                at: span.start,
                bytes: bytes.clone().into(),
                writable: true,
            });
            self.pages.push(PageCopy { span, kept_at, touched: area.kept_address(addr), bytes });
        }
        Ok(())
    }

    pub fn take_back(self, guest: &Guest, runner: &mut Runner) -> Vec<Store> {
        let (mut stores, spans_pages) = (Vec::new(), self.pages.len() > 1);
        for PageCopy { span, kept_at, touched, bytes } in self.pages {
            let after: ByteBuf = runner.ask(&guest.mailbox, Order::Read(span));
            runner.tell(Order::Drop(span));
            let [old, new] = [&bytes[..], &after].map(|bytes| bytes.as_chunks().0.iter().copied());
            let words = old.map(u64::from_ne_bytes).zip(new.map(u64::from_ne_bytes));
            let changed = (0..).zip(words).filter(|(_, (old, new))| old != new);
            stores.extend(changed.map(|(at, (old, new))| Store {
                word: kept_at + 8 * at,
                at: span.start + 8 * at,
                old,
                new,
                touched,
                spans_pages,
            }));
        }
        stores
    }
}

/// Whether `code` starts with a compare-and-swap.
pub fn is_swap(code: &[u8]) -> bool {
    let instruction = Decoder::new(64, code, DecoderOptions::NONE).decode();
    matches!(instruction.mnemonic(), Mnemonic::Cmpxchg | Mnemonic::Cmpxchg8b)
}

/// The instruction starts `code`. The registers are those before it and after it.
pub fn commit(
    guest: &mut Guest,
    stores: &[Store],
    code: &[u8],
    registers: [&Registers; 2],
) -> Commit {
    let Some((first, rest)) = stores.split_first() else { return Commit::Done };
    let instruction = Decoder::new(64, code, DecoderOptions::NONE).decode();
    let is_atomic = instruction.has_lock_prefix() || instruction.mnemonic() == Mnemonic::Xchg;
    if instruction.mnemonic() == Mnemonic::Cmpxchg16b || is_atomic && !rest.is_empty() {
        guest.halt(
            "fork: a child's atomic access to more than one word of shared memory is not supported",
        );
    }
    let operand = first.operand(&instruction).filter(|_| !first.spans_pages);
    if is_atomic {
        return commit_atomic(guest, first, operand, instruction.mnemonic());
    }
    let span = stored_span(&instruction, code, registers);
    let element = match instruction.is_stack_instruction() {
        true => 8,
        false => instruction.memory_size().element_size().clamp(1, 8) as u64,
    };
    // Others' bytes beside it must be left as they now are.
    for store in stores {
        let whole = span.map(|it| store.bits_in(it)).filter(|bits| store.changed() & !bits == 0);
        let own = whole.unwrap_or_else(|| store.changed_elements(element));
        update(guest, store, own, |_| Some(store.new));
    }
    Commit::Done
}

/// `None` unless the instruction stores to all of one span.
fn stored_span(instruction: &Instruction, code: &[u8], registers: [&Registers; 2]) -> Option<Span> {
    if !instruction.is_string_instruction() {
        return Detached::decode(code, registers[0])
            .filter(|it| !it.is_masked)
            .map(|it| it.operand);
    }
    let ([before, after], len) =
        (registers.map(|it| Addr(it.rdi)), instruction.memory_size().size());
    let start = if after < before { after + len as u64 } else { before };
    Some(Span::at(start, after.0.abs_diff(before.0)))
}

/// A counter that the parent keeps adding to is never as the child saw it. But a sum can be made
/// without looking.
fn commit_atomic(guest: &mut Guest, store: &Store, operand: Option<u64>, what: Mnemonic) -> Commit {
    use Mnemonic::{Add, Dec, Inc, Sub, Xadd, Xchg};
    let own = operand.unwrap_or(u64::MAX);
    let is_as_seen = |seen: u64| (seen ^ store.old) & own == 0;
    let result = |seen: u64| match what {
        _ if is_as_seen(seen) => Some(store.new),
        _ if operand.is_none() => None,
        Xchg => Some(store.new),
        Add | Sub | Inc | Dec | Xadd => {
            Some((seen & own).wrapping_add((store.new & own).wrapping_sub(store.old & own)))
        }
        _ => None,
    };
    match update(guest, store, own, result) {
        None => Commit::Failed,
        Some(value) if is_as_seen(value) => Commit::Done,
        Some(value) => Commit::Overtaken(Found { word: store.word, value }),
    }
}

/// Gives the bits of `own` the value that `result` makes of the word. Returns what that held.
fn update(
    guest: &mut Guest,
    store: &Store,
    own: u64,
    result: impl Fn(u64) -> Option<u64>,
) -> Option<u64> {
    let mut seen = store.old;
    loop {
        match exchange(guest, store.word, seen, seen & !own | result(seen)? & own) {
            found if found == seen => return Some(seen),
            found => seen = found,
        }
    }
}

impl Store {
    /// The bits of the bytes that differ.
    fn changed(&self) -> u64 {
        let differences = (self.old ^ self.new).to_ne_bytes();
        u64::from_ne_bytes(differences.map(|byte| if byte == 0 { 0 } else { u8::MAX }))
    }

    /// `span` is in the child's addresses.
    fn bits_in(&self, span: Span) -> u64 {
        let byte = |nth: usize| if span.contains(self.at + nth as u64) { u8::MAX } else { 0 };
        u64::from_le_bytes(std::array::from_fn(byte))
    }

    /// One that came out as it was counts as stored when the copy was made.
    fn changed_elements(&self, len: u64) -> u64 {
        let len = if len.is_power_of_two() && self.touched.0.is_multiple_of(len) { len } else { 1 };
        let elements =
            (0..8).step_by(len as usize).map(|at| self.bits_in(Span::at(self.at + at, len)));
        elements.filter(|bits| bits & self.changed() != 0).sum()
    }

    /// The bits that the instruction stores to, if it has a plain operand within this word.
    fn operand(&self, instruction: &Instruction) -> Option<u64> {
        let (len, start) =
            (instruction.memory_size().size() as u64, self.touched.0.checked_sub(self.word.0)?);
        let is_plain =
            !instruction.is_string_instruction() && instruction.op_mask() == Register::None;
        let bits = (is_plain && len > 0 && start + len <= 8)
            .then(|| u64::MAX >> (64 - 8 * len) << (8 * start))?;
        (self.changed() & !bits == 0).then_some(bits)
    }
}

fn exchange(guest: &mut Guest, word: Addr, expected: u64, new: u64) -> u64 {
    let span = Span::at(word, 8);
    let found = compare_exchange(&mut guest.faults, span, expected, new);
    found.unwrap_or_else(|_| guest.halt("fork: a file that a child shares has been cut short"))
}

/// Finds or makes the job's mapping for a new shared region of a child's. Says whether it is new.
pub fn find_in_job(guest: &mut Guest, wanted: Region) -> Result<(Addr, bool), Errno> {
    let prot =
        if wanted.mapping.sharing == Sharing::Shared { Prot::READ_WRITE } else { Prot::READ };
    if let Some((file, offset)) = wanted.mapping.shared_file() {
        let bytes = Span::at(Addr(offset), wanted.span.len());
        for Region { span, mapping } in guest.regions(USER_SPACE) {
            let Some((_, start)) = mapping.shared_file().filter(|it| it.0 == file) else {
                continue;
            };
            let view = Span::at(Addr(start), span.len());
            if view.covers(bytes) && allows(mapping.prot, wanted.mapping.prot) {
                return Ok((span.start + (offset - start), false));
            }
            if view.overlaps(bytes) && Prot(prot.0 | mapping.prot.0).covers(Prot::WRITE) {
                guest.warn(
                    "mmap: sharing more of a file in a child than in its parent is not supported",
                );
                return Err(Errno::ENOMEM);
            }
        }
    }
    let marks = wanted.mapping.marks.changed(Marks::SEGMENT, Marks::UNCOUNTED);
    let mapping = Mapping { prot, marks, ..wanted.mapping };
    Ok((guest.map(Place::Anywhere, wanted.span.len(), mapping)?, true))
}

/// Whether a child can do all that its own protection allows, through a mapping of the job's.
pub fn allows(of_job: Prot, of_child: Prot) -> bool {
    of_child == Prot::NONE
        || of_job != Prot::NONE && of_job.covers(Prot(of_child.0 & Prot::WRITE.0))
}
