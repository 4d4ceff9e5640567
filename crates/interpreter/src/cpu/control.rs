//! The stack, and transfers of control.

use iced_x86::Mnemonic;

use super::{Bus, Cpu, Flow, RCX, RSP, Stop, load, store};
use crate::op::Place;
use crate::{Op, Parts};

/// The general registers that a function need not preserve.
const SCRATCH: [usize; 9] = [0, 1, 2, 6, 7, 8, 9, 10, 11];

/// A jump beyond the lower half of the address space may fault before it is made.
#[inline]
fn checked(target: Option<u64>) -> Result<u64, Stop> {
    Some(target.ok_or(Stop::Unknown)?).filter(|it| it >> 47 == 0).ok_or(Stop::Exception)
}

impl Cpu {
    #[inline(always)]
    pub(super) fn push(&mut self, value: Option<u64>, bus: &mut impl Bus) -> Result<(), Stop> {
        let top = self.get(RSP).map(|top| top.wrapping_sub(8));
        store::<8>(top, value, bus)?;
        self.set(RSP, top);
        Ok(())
    }

    #[inline(always)]
    pub(super) fn pop_from(
        &mut self,
        pointer: usize,
        bus: &mut impl Bus,
    ) -> Result<Option<u64>, Stop> {
        let top = self.get(pointer);
        let value = load::<8>(top, bus)?;
        self.set(RSP, top.map(|top| top.wrapping_add(8)));
        Ok(value)
    }

    #[inline]
    pub(super) fn branch(&mut self, op: &Op, is_taken: Option<bool>) -> Flow {
        let it = &op.instruction;
        self.rip = if is_taken == Some(true) { it.near_branch64() } else { it.next_ip() };
        Flow::Branch(is_taken)
    }

    pub(super) fn branch_on_count(&mut self, op: &Op) -> Flow {
        let is_loop = op.instruction.mnemonic() == Mnemonic::Loop;
        let count = self.get(RCX).map(|count| count.wrapping_sub(is_loop.into()));
        if is_loop {
            self.set(RCX, count);
        }
        self.branch(op, count.map(|count| (count != 0) == is_loop))
    }

    #[inline]
    pub(super) fn jump(&mut self, op: &Op, to: Place, bus: &mut impl Bus) -> Result<Flow, Stop> {
        self.rip = checked(self.read(op, to, bus)?)?;
        Ok(if matches!(to, Place::Constant(_)) { Flow::Branch(Some(true)) } else { Flow::Next })
    }

    #[inline]
    pub(super) fn call(&mut self, op: &Op, to: Place, bus: &mut impl Bus) -> Result<Flow, Stop> {
        let (target, next) = (self.read(op, to, bus)?, op.instruction.next_ip());
        if target.is_none() {
            // Whatever the function is, it will probably return.
            self.unknown |= Parts::VECTORS | Parts::flags(!0);
            SCRATCH.into_iter().for_each(|number| self.set(number, None));
            self.rip = next;
            return Ok(Flow::Next);
        }
        let target = checked(target)?;
        self.push(Some(next), bus)?;
        self.rip = target;
        Ok(Flow::Call)
    }

    #[inline]
    pub(super) fn ret(&mut self, bus: &mut impl Bus) -> Result<Flow, Stop> {
        let top = self.get(RSP);
        self.rip = checked(load::<8>(top, bus)?)?;
        self.set(RSP, top.map(|top| top.wrapping_add(8)));
        Ok(Flow::Return)
    }
}
