//! The instructions that the real CPU carries out, on a copy of their operand.

use iced_x86::{Mnemonic as M, Register, RflagsBits};
use tessellate_sys::stubs::{LONGEST_OPERAND, Stub, Stubs};
use tessellate_types::Access;

use super::{Bus, Cpu, Stop, all};
use crate::{Op, Parts};

impl Cpu {
    #[inline(always)]
    pub(super) fn compute(&mut self, op: &Op, stubs: &Stubs, stub: Stub) -> Result<(), Stop> {
        if self.unknown.meets(op.reads) {
            self.unknown |= op.writes;
            return Ok(());
        }
        self.run(op, stubs, stub, 0)
    }

    #[inline(always)]
    pub(super) fn run(
        &mut self,
        op: &Op,
        stubs: &Stubs,
        stub: Stub,
        skew: usize,
    ) -> Result<(), Stop> {
        stubs.run(stub, &mut self.bank, skew).or(Err(Stop::Exception))?;
        self.unknown -= op.defines;
        Ok(())
    }

    #[inline(always)]
    pub(super) fn access<B: Bus>(
        &mut self,
        op: &Op,
        addr: Option<u64>,
        reads: Parts,
        stubs: &Stubs,
        stub: Stub,
        bus: &mut B,
    ) -> Result<(), Stop> {
        let (Some(addr), Some(access)) = (addr, op.access) else {
            self.give_up(op);
            return Ok(());
        };
        // The copy of a vector is as well or as badly aligned as the real one.
        let skew = if op.size >= 16 { addr as usize % LONGEST_OPERAND } else { 0 };
        let copy = skew..skew + op.size;
        loop {
            let is_loaded =
                !op.loads || bus.load(addr, &mut self.bank.operand[copy.clone()], access)?;
            if !is_loaded || self.unknown.meets(reads) {
                self.give_up(op);
                return match access {
                    Access::Read => Ok(()),
                    Access::Write => bus.store(addr, &self.bank.operand[copy], all(op.size), false),
                };
            }
            if access == Access::Read {
                return self.run(op, stubs, stub, skew);
            }
            let before = B::IS_EXACT.then(|| (self.scalars(), self.bank.operand));
            let mask = match op.is_masked {
                true => self.run_masked(op, stubs, stub, skew)?,
                false => self.run(op, stubs, stub, skew).map(|()| all(op.size))?,
            };
            let new = &self.bank.operand[copy.clone()];
            let Some((scalars, old)) = before else { return bus.store(addr, new, mask, true) };
            let is_stored = match op.is_locked {
                true => bus.exchange(addr, &old[copy.clone()], new),
                false => bus.store(addr, new, mask, true).map(|()| true),
            };
            if is_stored == Ok(true) {
                return Ok(());
            }
            self.restore(&scalars);
            is_stored?;
        }
    }

    /// Returns which bytes it stores: those that come out the same over zeroes and over ones.
    #[cold]
    fn run_masked(&mut self, op: &Op, stubs: &Stubs, stub: Stub, skew: usize) -> Result<u64, Stop> {
        let mut over = |byte| {
            self.bank.operand.fill(byte);
            self.run(op, stubs, stub, skew).map(|()| self.bank.operand)
        };
        let (a, b) = (over(0)?, over(0xff)?);
        Ok((0..op.size).fold(0, |mask, n| mask | u64::from(a[skew + n] == b[skew + n]) << n))
    }

    pub(super) fn select(
        &mut self,
        op: &Op,
        stubs: &Stubs,
        stub: Stub,
        bus: &mut impl Bus,
    ) -> Result<(), Stop> {
        let it = &op.instruction;
        let reads = match self.unknown.meets(op.reads).then(|| self.holds(op)) {
            Some(Some(true)) => Parts::of(it.op1_register()),
            Some(Some(false)) => Parts::of(it.op0_register()),
            _ => op.reads,
        };
        match op.access {
            Some(_) => self.access(op, self.address(op), reads, stubs, stub, bus),
            None if self.unknown.meets(reads) => {
                self.give_up(op);
                Ok(())
            }
            None => self.run(op, stubs, stub, 0),
        }
    }

    /// Its results become unknown. But a compare-and-swap is taken to succeed, since otherwise it is
    /// tried again until it does.
    #[inline]
    fn give_up(&mut self, op: &Op) {
        if matches!(op.instruction.mnemonic(), M::Cmpxchg | M::Cmpxchg8b | M::Cmpxchg16b) {
            let expected = Parts::of(Register::RAX) | Parts::of(Register::RDX);
            self.unknown = (self.unknown | (op.writes - expected)) - Parts::flags(RflagsBits::ZF);
            self.bank.flags |= 0x40 << 8;
        } else {
            self.unknown |= op.writes;
        }
    }

    /// For an instruction that has no stub.
    pub(super) fn pass_over(&mut self, op: &Op, bus: &mut impl Bus) -> Result<(), Stop> {
        let addr = self.address(op).filter(|_| op.size > 0);
        let bytes = &mut self.bank.operand[..op.size.min(LONGEST_OPERAND)];
        match addr.zip(op.access) {
            Some((addr, Access::Read)) => _ = bus.load(addr, bytes, Access::Read)?,
            Some((addr, Access::Write)) => bus.store(addr, bytes, all(bytes.len()), false)?,
            None => {}
        }
        self.unknown |= op.writes;
        Ok(())
    }
}
