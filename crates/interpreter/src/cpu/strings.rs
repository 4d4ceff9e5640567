//! String instructions. Each call does one element, or up to 64 bytes of a plain copy or fill.

use iced_x86::{OpKind, RflagsBits};
use tessellate_sys::stubs::{LONGEST_OPERAND, Stub, Stubs};
use tessellate_types::Access;

use super::{Bus, Cpu, DIRECTION_FLAG, Flow, RAX, RCX, RDI, RSI, Stop, all};
use crate::{Op, Parts};

impl Cpu {
    #[inline(never)]
    pub(super) fn string(
        &mut self,
        op: &Op,
        stubs: &Stubs,
        comparison: Option<Stub>,
        bus: &mut impl Bus,
    ) -> Result<Flow, Stop> {
        let (it, size) = (&op.instruction, op.size as u64);
        let repeats = it.has_rep_prefix() || it.has_repne_prefix();
        let count = if repeats { self.get(RCX) } else { Some(1) };
        let Some(count @ 1..) = count else {
            self.unknown |= if count.is_none() { op.writes } else { Parts::NONE };
            self.rip = it.next_ip();
            return Ok(Flow::Next);
        };
        let has = |kind| it.op_kinds().any(|it| it == kind);
        let (has_source, has_destination) = (has(OpKind::MemorySegRSI), has(OpKind::MemoryESRDI));
        let (from, to) =
            (self.get(RSI).filter(|_| has_source), self.get(RDI).filter(|_| has_destination));
        let (stores, is_down) =
            (it.op0_kind() == OpKind::MemoryESRDI, self.other_flags & DIRECTION_FLAG != 0);

        let is_plain = stores && !is_down;
        let is_skipped = is_plain && bus.skips(from, to, count.saturating_mul(size));
        // A copy that overlaps its source reads what it has just written.
        let gap = from.zip(to).map_or(u64::MAX, |(from, to)| to.wrapping_sub(from));
        let done = match () {
            () if is_skipped => count,
            () if is_plain => count.min(gap.min(LONGEST_OPERAND as u64) / size).max(1),
            () => 1,
        };
        if !is_skipped {
            let mut bytes = [0; LONGEST_OPERAND];
            let len = done as usize * op.size;
            let is_known = match from {
                Some(from) => bus.load(from, &mut bytes[..len], Access::Read)?,
                None => {
                    bytes = std::array::from_fn(|n| self.general(RAX).to_le_bytes()[n % op.size]);
                    !has_source && !self.unknown.meets(op.reads & Parts::general(RAX))
                }
            };
            let value = is_known.then(|| u64::from_le_bytes(*bytes.first_chunk().unwrap()));
            match (comparison, to) {
                (Some(stub), _) => self.compare(op, value, to, stubs, stub, bus)?,
                (None, Some(to)) => bus.store(to, &bytes[..len], all(len), is_known)?,
                (None, None) if !stores => self.set_accumulator(op, value),
                (None, None) => {}
            }
        }

        let step = done.wrapping_mul(if is_down { size.wrapping_neg() } else { size });
        for (number, is_used, pointer) in [(RSI, has_source, from), (RDI, has_destination, to)] {
            if is_used {
                self.set(number, pointer.map(|it| it.wrapping_add(step)));
            }
        }
        let mut has_ended = done == count;
        if repeats {
            self.set(RCX, Some(count - done));
        }
        if repeats && comparison.is_some() {
            has_ended |= (self.bank.flags >> 14 & 1 == 1) != it.has_rep_prefix();
            if self.unknown.meets(Parts::flags(RflagsBits::ZF)) {
                (self.unknown, has_ended) = (self.unknown | op.writes, true);
            }
        }
        self.rip = if has_ended { it.next_ip() } else { it.ip() };
        Ok(Flow::Next)
    }

    fn compare(
        &mut self,
        op: &Op,
        value: Option<u64>,
        with: Option<u64>,
        stubs: &Stubs,
        stub: Stub,
        bus: &mut impl Bus,
    ) -> Result<(), Stop> {
        let operand = &mut self.bank.operand[..op.size];
        let is_loaded = with.map_or(Ok(false), |addr| bus.load(addr, operand, Access::Read))?;
        self.unknown |= Parts::flags(!0);
        if let Some(value) = value.filter(|_| is_loaded) {
            let accumulator = std::mem::replace(&mut self.bank.general[RAX], value);
            stubs.run(stub, &mut self.bank, 0).expect("a comparison cannot trap");
            self.bank.general[RAX] = accumulator;
            self.unknown -= Parts::flags(!0);
        }
        Ok(())
    }

    /// For `lods`.
    fn set_accumulator(&mut self, op: &Op, value: Option<u64>) {
        let parts = op.writes & Parts::general(RAX);
        let kept = if op.size < 4 { self.general(RAX) & !all(8 * op.size) } else { 0 };
        self.bank.general[RAX] = kept | value.unwrap_or(0);
        self.unknown = if value.is_some() { self.unknown - parts } else { self.unknown | parts };
    }
}
