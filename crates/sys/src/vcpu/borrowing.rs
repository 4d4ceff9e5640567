//! Runs a guest on the lines that it has borrowed.

use std::sync::Arc;

use tessellate_translate::{Entrance, Touch};
use tessellate_types::{Addr, Registers, Span};

use super::translated::Next;
use super::{Trap, Vcpu};
use crate::{Cause, LineTable, PageFault, Window};

impl Vcpu {
    /// While it has a table, the guest runs in translated code.
    pub fn set_lines(&mut self, lines: Option<Arc<LineTable>>) {
        self.lines = lines;
    }

    /// What the instruction that has faulted touches, if that is in one line and it could use a copy.
    pub fn lendable(
        &self,
        window: &Window,
        registers: &Registers,
        fault: PageFault,
    ) -> Option<Touch> {
        if let Cause::Line { len } = fault.cause {
            let touch = Touch { span: Span::at(fault.addr, len.into()), access: fault.access };
            return touch.is_in_one_line().then_some(touch);
        }
        if fault.fetch || !self.can_translate(registers) || !window.split().can_translate() {
            return None;
        }
        let mut code = [0; 15];
        let (len, _) = window.split().fetch_instruction(Addr(registers.rip), &mut code);
        tessellate_translate::sole_operand(&code[..len], registers)
            .filter(|touch| touch.is_in_one_line() && touch.span.contains(fault.addr))
    }

    /// As [`run_with`](Vcpu::run_with), but the next instruction borrows lines from now on, in all threads.
    pub fn run_borrowing(&mut self, window: &Window, registers: &mut Registers) -> Trap {
        self.go_on(window, registers, Next::Enter(Entrance::Lent(registers.rip)), None)
    }

    /// Whether the fault was only for want of a check, or of an entry in the table, which it now has.
    pub(super) fn has_line(
        &self,
        window: &Window,
        registers: &Registers,
        fault: PageFault,
    ) -> bool {
        let Some(lines) = &self.lines else { return false };
        matches!(fault.cause, Cause::Absent | Cause::Line { .. })
            && lines.lock().refill(fault.addr, fault.access)
            && self.lendable(window, registers, fault).is_some_and(|it| it.access == fault.access)
    }
}
