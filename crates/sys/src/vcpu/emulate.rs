//! Accesses to split pages that have no inline check, and cost a trap each.
//!
//! Stores are made here only to split pages. One to a whole page could fault when partly done, and
//! making it again might undo another thread's. That is left to the CPU, by the fault `whole`.

use std::sync::atomic::Ordering::Relaxed;

use tessellate_translate::{Entrance, LONGEST_ACCESS, StringMove, Touch};
use tessellate_types::{Access, Addr, PAGE_SIZE, Registers, USER_SPACE};

use super::translated::Stay;
use super::{RESUME_FLAG, Trap, Vcpu};
use crate::{Cause, PageFault, Window, rest_of_page};

const BND_PREFIX: u8 = 0xf2;

impl Vcpu {
    /// Runs an instruction on a copy of its operand, which lies in two pages. The CPU does not make
    /// such an access atomic either. After an error it is either done or not begun.
    pub(super) fn bounce(
        &mut self,
        window: &Window,
        registers: &mut Registers,
        touch: Touch,
        reads: bool,
        next_rip: u64,
        whole: PageFault,
    ) -> Result<(), Trap> {
        let (mut copy, len) = ([0; LONGEST_ACCESS as usize], touch.span.len() as usize);
        if reads {
            window
                .try_read(touch.span.start, &mut copy[..len])
                .map_err(|it| Trap::Fault(PageFault { access: touch.access, ..it.fault }))?;
        }
        self.run_on_copy(window, registers, (touch, next_rip), copy, |bytes| {
            let straddles = Err(PageFault { cause: Cause::Straddles, ..whole });
            window.split().write_whole(touch.span.start, bytes).unwrap_or(straddles)
        })
    }

    /// If the instruction writes its operand and `store` then fails, it is undone.
    pub(super) fn run_on_copy(
        &mut self,
        window: &Window,
        registers: &mut Registers,
        (touch, next_rip): (Touch, u64),
        mut copy: [u8; LONGEST_ACCESS as usize],
        store: impl FnOnce(&[u8]) -> Result<(), PageFault>,
    ) -> Result<(), Trap> {
        for (slot, word) in self.frame.runner().slots.bounce.iter().zip(copy.as_chunks().0) {
            slot.store(u64::from_le_bytes(*word), Relaxed);
        }

        let before = (*registers, self.vector_state());
        let outcome = match self.stay(window, registers, Entrance::Bounce(registers.rip), None) {
            Stay::Trap(trap) => Err(trap),
            Stay::Exit(_) | Stay::Refused => Ok(()),
        };
        if registers.rip != next_rip || touch.access == Access::Read {
            return outcome;
        }

        for (slot, word) in self.frame.runner().slots.bounce.iter().zip(copy.as_chunks_mut().0) {
            *word = slot.load(Relaxed).to_le_bytes();
        }
        let stored = store(&copy[..touch.span.len() as usize]);
        if stored.is_err() {
            *registers = before.0;
            self.set_vector_state(&before.1).expect("it was this CPU's");
        }
        // A kick must not be lost, whereas the fault will come again.
        outcome.and(stored.map_err(Trap::Fault))
    }
}

/// A call of a library goes through `jmp *slot(%rip)`. Run in the cache, that would leave its thread
/// there, however seldom it calls. Returns false if it is something else, or its part is absent.
pub fn jump_through_slot(window: &Window, registers: &mut Registers, code: &[u8]) -> bool {
    let prefix = usize::from(code.first() == Some(&BND_PREFIX));
    let [0xff, 0x25, a, b, c, d, ..] = code[prefix..] else { return false };
    let next = registers.rip + prefix as u64 + 6;
    let (slot, mut target) =
        (next.wrapping_add_signed(i32::from_le_bytes([a, b, c, d]).into()), [0; 8]);
    let is_read =
        slot.is_multiple_of(8) && window.split().try_read(Addr(slot), &mut target) == Some(Ok(()));
    let target = Addr(u64::from_le_bytes(target));
    // The CPU knows best what to make of a wild address.
    let is_done = is_read && USER_SPACE.contains(target);
    if is_done {
        (registers.rip, registers.rflags) = (target.0, registers.rflags & !RESUME_FLAG);
    }
    is_done
}

/// Carries out a `movs` or `stos` until it ends, faults, or has left the split pages behind.
pub fn string_move(
    window: &Window,
    registers: &mut Registers,
    string: StringMove,
    whole: PageFault,
) -> Result<(), PageFault> {
    let element = string.element_len as usize;
    let (mut buffer, start) = ([0; PAGE_SIZE as usize], registers.rdi);
    loop {
        let (from, to) = (Addr(registers.rsi), Addr(registers.rdi));
        let mut room = rest_of_page(to);
        if string.is_copy {
            // A piece must not overlap its source: what it stores may have to be loaded again.
            let lead = to.0.abs_diff(from.0) as usize;
            room = room.min(rest_of_page(from)).min(lead);
        }
        let left = if string.is_repeated { registers.rcx as usize } else { 1 };
        // An unaligned element is kept whole only by a copy of its own.
        let is_aligned = |addr: Addr| addr.0.is_multiple_of(element as u64);
        if !is_aligned(to) || string.is_copy && !is_aligned(from) {
            room = element;
        }
        let count = (room / element).max(1).min(left);
        let piece = &mut buffer[..count * element];
        if string.is_copy {
            window.try_read(from, piece).map_err(|copy| copy.fault)?;
        } else {
            let value = &registers.rax.to_le_bytes()[..element];
            piece.chunks_mut(element).for_each(|it| it.copy_from_slice(value));
        }
        match window.split().write_whole(to, piece) {
            Some(outcome) => outcome?,
            None if to.0 == start => return Err(whole),
            // `whole` may be about a page that it has passed.
            None => return Ok(()),
        }

        registers.rdi += piece.len() as u64;
        registers.rsi += if string.is_copy { piece.len() as u64 } else { 0 };
        registers.rcx -= if string.is_repeated { count as u64 } else { 0 };
        if count == left {
            registers.rip = string.next_rip;
            registers.rflags &= !RESUME_FLAG;
            return Ok(());
        }
        let is_split = |addr| window.split().contains(Addr(addr).page());
        if !(is_split(registers.rdi) || string.is_copy && is_split(registers.rsi)) {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use tessellate_types::{Prot, Span};

    use super::*;

    /// The page was split when the instruction faulted, but has been joined since.
    #[test]
    fn a_store_to_a_whole_page_is_left_to_the_cpu() {
        let (window, page) = (crate::vcpu::fuzz::window(), Span::at(Addr(3 << 32), PAGE_SIZE));
        window.set_prot(page, Prot::READ_WRITE).unwrap();
        window.install_zeroes(page, true);
        let before = Vec::from_iter((0..PAGE_SIZE).map(|at| (at % 251) as u8));
        window.try_write(page.start, &before).unwrap();
        let (addr, cause) = (page.start, Cause::NeedsWholePage);
        let whole = PageFault { addr, access: Access::Write, fetch: false, cause };
        for is_copy in [true, false] {
            let string = StringMove { element_len: 1, is_copy, is_repeated: true, next_rip: 1 };
            let (rdi, rcx) = (addr.0, PAGE_SIZE - 64);
            let mut registers = Registers { rdi, rsi: rdi + 64, rcx, ..Registers::default() };
            assert_eq!(string_move(window, &mut registers, string, whole), Err(whole));
            assert_eq!((registers.rdi, registers.rcx, registers.rip), (rdi, rcx, 0));
            let mut after = vec![0; before.len()];
            window.try_read(addr, &mut after).unwrap();
            assert!(after == before);
        }
    }
}
