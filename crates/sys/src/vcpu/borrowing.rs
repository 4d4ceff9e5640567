//! Runs a guest on the lines that it has borrowed.

use std::sync::Arc;

use tessellate_translate::{Entrance, Touch};
use tessellate_types::{Addr, Registers};

use super::Vcpu;
use super::translated::Next;
use crate::{Cause, LineTable, PageFault, Window};

impl Vcpu {
    /// While it has a table, the guest runs in translated code.
    pub fn set_lines(&mut self, lines: Option<Arc<LineTable>>) {
        self.lines = lines;
    }

    /// What the instruction that has faulted touches, if it could use a copy. That may lie in two lines.
    pub fn lendable(
        &self,
        window: &Window,
        registers: &Registers,
        fault: PageFault,
    ) -> Option<Touch> {
        self.operand(window, registers, fault).map(|(touch, _)| touch)
    }

    /// With the address of the next instruction.
    fn operand(
        &self,
        window: &Window,
        registers: &Registers,
        fault: PageFault,
    ) -> Option<(Touch, u64)> {
        if fault.fetch || !self.can_translate(registers) || !window.split().can_translate() {
            return None;
        }
        let mut code = [0; 15];
        let (len, _) = window.split().fetch_instruction(Addr(registers.rip), &mut code);
        tessellate_translate::sole_operand(&code[..len], registers)
            .filter(|(touch, _)| touch.span.contains(fault.addr))
    }

    /// `None` unless the thread has the lines, and so lacked only a check, or an entry in its table.
    pub(super) fn use_lines(
        &mut self,
        window: &Window,
        registers: &mut Registers,
        fault: PageFault,
        is_step: bool,
    ) -> Option<Next> {
        let lines = self.lines.clone()?;
        let may_have = matches!(fault.cause, Cause::Absent | Cause::Line { .. })
            && lines.lock().refill(fault.addr, fault.access);
        let (touch, next_rip) = may_have.then(|| self.operand(window, registers, fault))??;
        let old = lines.lock().read_span(touch)?;
        // To step through a check would take a trap for each of its instructions.
        if touch.is_in_one_line() && !is_step {
            return Some(Next::Enter(Entrance::Lent(registers.rip)));
        }
        // Only this thread adds lines, so if it still has both, nobody has changed them meanwhile.
        let store = |new: &[u8]| lines.lock().write_span(touch.span.start, new).ok_or(fault);
        let outcome = self.run_on_copy(window, registers, (touch, next_rip), old, store);
        Some(outcome.map_or_else(Next::Report, |()| Next::Enter(Entrance::Plain(registers.rip))))
    }
}
