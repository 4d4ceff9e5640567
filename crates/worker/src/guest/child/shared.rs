//! Memory that a child shares with the job.
//!
//! The job's threads may store to it at any time, so the runner may not keep it. Instead it is lent a
//! copy for one instruction. If that only loads, it took place when the copy was made. If it stores,
//! it takes place when a compare-and-swap puts the result in the job's memory, and if that finds the
//! word changed, the instruction is run again. So locks work, at a fraction of a millisecond an access.

use iced_x86::{Decoder, DecoderOptions, Mnemonic};
use serde_bytes::ByteBuf;
use tessellate_linux::calls::Area;
use tessellate_linux::{Errno, Machine, Place};
use tessellate_types::{Addr, Mapping, PAGE_SIZE, Prot, Region, Sharing, Span, USER_SPACE};

use super::runner::{Order, Runner};
use crate::faults::Refusal;
use crate::guest::Guest;

/// The shared pages that one instruction has touched.
#[derive(Default)]
pub struct Copies(Vec<PageCopy>);

struct PageCopy {
    span: Span,
    kept_at: Addr,
    bytes: Vec<u8>,
}

/// An aligned word of the job's, which the instruction has changed in its copy.
pub struct Store {
    word: Addr,
    old: u64,
    new: u64,
}

impl Copies {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn lend(
        &mut self,
        guest: &mut Guest,
        runner: &mut Runner,
        area: Area,
        addr: Addr,
    ) -> Result<(), Refusal> {
        let span = addr.page().span();
        if self.0.iter().all(|copy| copy.span != span) {
            let (kept_at, mut bytes) = (area.kept_address(span.start), vec![0; PAGE_SIZE as usize]);
            guest.read(kept_at, &mut bytes).or(Err(Refusal::BeyondFile))?;
            runner.tell(Order::Install {
                at: span.start,
                bytes: bytes.clone().into(),
                writable: true,
            });
            self.0.push(PageCopy { span, kept_at, bytes });
        }
        Ok(())
    }

    pub fn take_back(self, guest: &Guest, runner: &mut Runner) -> Vec<Store> {
        let mut stores = Vec::new();
        for PageCopy { span, kept_at, bytes } in self.0 {
            let after: ByteBuf = runner.ask(&guest.mailbox, Order::Read(span));
            runner.tell(Order::Drop(span));
            let [old, new] = [&bytes[..], &after].map(|bytes| bytes.as_chunks().0.iter().copied());
            let words = old.map(u64::from_ne_bytes).zip(new.map(u64::from_ne_bytes));
            let changed = (0..).zip(words).filter(|(_, (old, new))| old != new);
            stores.extend(changed.map(|(at, (old, new))| Store {
                word: kept_at + 8 * at,
                old,
                new,
            }));
        }
        stores
    }
}

/// Returns false, having done nothing, if the instruction must be run again. It starts `code`.
pub fn commit(guest: &mut Guest, stores: &[Store], code: &[u8]) -> bool {
    let Some((first, rest)) = stores.split_first() else { return true };
    let instruction = Decoder::new(64, code, DecoderOptions::NONE).decode();
    let is_atomic = instruction.has_lock_prefix() || instruction.mnemonic() == Mnemonic::Xchg;
    if instruction.mnemonic() == Mnemonic::Cmpxchg16b || is_atomic && !rest.is_empty() {
        guest.halt(
            "fork: a child's atomic access to more than one word of shared memory is not supported",
        );
    }
    if exchange(guest, first.word, first.old, first.new) != first.old {
        return false;
    }
    // The rest of a wide store. Others' bytes beside it must be left as they now are.
    for &Store { word, old, new } in rest {
        let changed = (old ^ new).to_ne_bytes().map(|byte| if byte == 0 { 0 } else { u8::MAX });
        let (changed, mut seen) = (u64::from_ne_bytes(changed), old);
        loop {
            match exchange(guest, word, seen, seen & !changed | new & changed) {
                found if found == seen => break,
                found => seen = found,
            }
        }
    }
    true
}

fn exchange(guest: &mut Guest, word: Addr, expected: u64, new: u64) -> u64 {
    let span = Span::at(word, 8);
    let found = guest.faults.access(span, |it| it.try_compare_exchange_u64(word, expected, new));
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
    Ok((guest.map(Place::Anywhere, wanted.span.len(), Mapping { prot, ..wanted.mapping })?, true))
}

/// Whether a child can do all that its own protection allows, through a mapping of the job's.
pub fn allows(of_job: Prot, of_child: Prot) -> bool {
    of_child == Prot::NONE
        || of_job != Prot::NONE && of_job.covers(Prot(of_child.0 & Prot::WRITE.0))
}
