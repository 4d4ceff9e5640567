//! Runs one instruction of the guest's on a copy of its operand.

use tessellate_translate::{Detached, LONGEST_ACCESS};
use tessellate_types::{Addr, PAGE_SIZE, Registers};

use super::{RESUME_FLAG, Trap, Vcpu};
use crate::mapped::Mapped;

const UD2: [u8; 2] = [0x0f, 0x0b];

impl Vcpu {
    /// It has been carried out if `rip` has moved. Any trap but `Stepped` is the guest's, even so.
    /// `None` if this node cannot run it.
    pub fn run_detached(
        &mut self,
        registers: &mut Registers,
        instruction: &Detached,
        operand: &mut [u8],
    ) -> Option<Trap> {
        if self.workbench.is_none() {
            let prot = libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC;
            self.workbench = Mapped::new(2 * PAGE_SIZE, prot).ok();
        }
        let (bench, rip) = (self.workbench.as_ref()?, registers.rip);
        // As well or as badly aligned as the real one.
        let offset = PAGE_SIZE + instruction.operand.start.0 % LONGEST_ACCESS;
        let (start, copy) = (bench.at(0, PAGE_SIZE), bench.at(offset, operand.len() as u64));
        let mut code = instruction.encode(start as u64, copy as u64)?;
        let end = start as u64 + code.len() as u64;
        code.extend(UD2);
        // SAFETY: both ranges are in our mapping, which only this thread uses.
        unsafe {
            start.copy_from_nonoverlapping(code.as_ptr(), code.len());
            copy.copy_from_nonoverlapping(operand.as_ptr(), operand.len());
        }
        registers.rip = start as u64;
        let mut trap = self.run(registers);
        // SAFETY: as above.
        unsafe { copy.copy_to_nonoverlapping(operand.as_mut_ptr(), operand.len()) };

        let stopped_at = registers.rip;
        registers.rip = if stopped_at == end { instruction.next_rip() } else { rip };
        registers.rflags &= !RESUME_FLAG;
        match &mut trap {
            Trap::Exception(it) if stopped_at == end && it.signal == libc::SIGILL => {
                trap = Trap::Stepped
            }
            Trap::Exception(it) if it.addr.0 == stopped_at => it.addr = Addr(registers.rip),
            _ => {}
        }
        Some(trap)
    }
}
