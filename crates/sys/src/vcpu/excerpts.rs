//! Runs a guest on its excerpt.

use std::sync::Arc;

use tessellate_translate::{Entrance, Remedy, StringMove};
use tessellate_types::{Access, Addr, PAGE_SIZE, Registers};

use super::translated::Next;
use super::{RESUME_FLAG, Trap, Vcpu};
use crate::mapped::Mapped;
use crate::{Cause, ExcerptTable, PageFault, Window};

/// `rep movsb` and `rep movsq`, each followed by `ud2`.
const COPY_BYTES: &[u8] = &[0xf3, 0xa4, 0x0f, 0x0b];
const COPY_WORDS: &[u8] = &[0xf3, 0x48, 0xa5, 0x0f, 0x0b];

impl Vcpu {
    /// While it has one, the guest runs in translated code. It is not used while the guest has lines.
    pub fn set_excerpt(&mut self, excerpt: Option<Arc<ExcerptTable>>) {
        self.excerpt = excerpt;
    }

    /// Whether the instruction that has faulted could load from an excerpt instead.
    pub fn can_use_excerpt(
        &self,
        window: &Window,
        registers: &Registers,
        fault: PageFault,
    ) -> bool {
        let is_load =
            || self.lendable(window, registers, fault).map(|it| it.access == Access::Read);
        self.lines.is_none()
            && is_load().unwrap_or_else(|| self.copy_at(window, registers, fault).is_some())
    }

    /// Gives back a trap that the excerpt is no help with, which may be a later one.
    pub(super) fn use_excerpt(
        &mut self,
        window: &Window,
        registers: &mut Registers,
        trap: Trap,
    ) -> Result<Next, Trap> {
        let (Some(excerpt), None, Trap::Fault(fault)) = (&self.excerpt, &self.lines, trap) else {
            return Err(trap);
        };
        if fault.access != Access::Read
            || !matches!(fault.cause, Cause::Absent | Cause::Line { .. })
        {
            return Err(trap);
        }
        if let Some(touch) = self.lendable(window, registers, fault) {
            let is_there = touch.access == Access::Read && excerpt.refill(touch.span);
            return is_there.then_some(Next::Enter(Entrance::Lent(registers.rip))).ok_or(trap);
        }
        let string = self.copy_at(window, registers, fault).ok_or(trap)?;
        let (source, len) = excerpt.rest_of_block(Addr(registers.rsi)).ok_or(trap)?;
        match self.copy_from(source, len, string, registers).ok_or(trap)? {
            Trap::Stepped => Ok(Next::Enter(Entrance::Plain(registers.rip))),
            other => Err(other),
        }
    }

    /// A repeated copy of bytes or words, which has faulted at its source.
    fn copy_at(&self, window: &Window, registers: &Registers, at: PageFault) -> Option<StringMove> {
        if at.fetch || !self.can_translate(registers) || !window.split().can_translate() {
            return None;
        }
        let mut code = [0; 15];
        let (len, _) = window.split().fetch_instruction(Addr(registers.rip), &mut code);
        let Remedy::Emulate(string) = tessellate_translate::remedy(&code[..len], registers) else {
            return None;
        };
        let suits = string.is_copy && string.is_repeated && matches!(string.element_len, 1 | 8);
        (suits && at.access == Access::Read).then_some(string)
    }

    /// The CPU makes the stores, so that a fault leaves them exactly as the guest's own instruction would.
    /// The loads count as made just before: those of one string instruction are in no order with its stores.
    fn copy_from(
        &mut self,
        source: u64,
        len: u64,
        string: StringMove,
        registers: &mut Registers,
    ) -> Option<Trap> {
        let count = Some(registers.rcx.min(len / string.element_len)).filter(|&it| it > 0)?;
        if self.workbench.is_none() {
            let prot = libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC;
            self.workbench = Mapped::new(2 * PAGE_SIZE, prot).ok();
        }
        let code = if string.element_len == 1 { COPY_BYTES } else { COPY_WORDS };
        let start = self.workbench.as_ref()?.at(0, code.len() as u64);
        // SAFETY: the range is in our mapping, which only this thread uses. To change code is slow.
        unsafe {
            if std::slice::from_raw_parts(start, code.len()) != code {
                start.copy_from_nonoverlapping(code.as_ptr(), code.len());
            }
        }
        let mut host = Registers { rip: start as u64, rsi: source, rcx: count, ..*registers };
        let trap = self.run(&mut host);
        let done = count - host.rcx;
        registers.rsi += done * string.element_len;
        (registers.rdi, registers.rcx) = (host.rdi, registers.rcx - done);
        registers.rflags &= !RESUME_FLAG;
        if registers.rcx == 0 {
            registers.rip = string.next_rip;
        }
        let has_ended = matches!(trap, Trap::Exception(it) if it.signal == libc::SIGILL);
        Some(if has_ended { Trap::Stepped } else { trap })
    }
}
