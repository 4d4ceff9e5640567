//! The vector registers as a whole, and gathers and scatters.

use iced_x86::{Mnemonic, OpKind};
use tessellate_types::{Access, VectorState};

use super::{Bus, Cpu, Stop, all};
use crate::{Op, Parts};

// Where a `VectorState` keeps them.
const MXCSR: usize = 24;
const PRESENT: usize = 512;
const MASKS: usize = 1088;

/// Calls `with` for each piece of the vector registers: XSAVE component, offset in the state, register, and bytes of that.
#[inline(always)]
fn for_pieces(mut with: impl FnMut(u32, usize, usize, std::ops::Range<usize>)) {
    for n in 0..16 {
        with(1, 160 + 16 * n, n, 0..16);
        with(2, 576 + 16 * n, n, 16..32);
        with(6, 1152 + 32 * n, n, 32..64);
        with(7, 1664 + 64 * n, 16 + n, 0..64);
    }
}

impl Cpu {
    pub fn set_vectors(&mut self, VectorState(state): &VectorState) {
        for_pieces(
            #[inline(always)]
            |_, offset, number, range| {
                self.bank.vectors[number][range.clone()]
                    .copy_from_slice(&state[offset..][..range.len()])
            },
        );
        let masks = state[MASKS..].as_chunks().0;
        self.bank.masks = std::array::from_fn(|n| u64::from_le_bytes(masks[n]));
        self.bank.mxcsr = u32::from_le_bytes(*state[MXCSR..].first_chunk().unwrap());
        self.unknown -= Parts::VECTORS;
    }

    /// Leaves its x87 registers as they are. Those that are unknown hold anything.
    pub fn save_vectors(&self, VectorState(state): &mut VectorState) {
        let mut put = |component: u32, offset: usize, bytes: &[u8]| {
            state[offset..][..bytes.len()].copy_from_slice(bytes);
            state[PRESENT] |= u8::from(bytes.iter().fold(0, |all, it| all | it) != 0) << component;
        };
        for_pieces(
            #[inline(always)]
            |component, offset, number, range| {
                put(component, offset, &self.bank.vectors[number][range])
            },
        );
        put(5, MASKS, self.bank.masks.map(u64::to_le_bytes).as_flattened());
        put(1, MXCSR, &self.bank.mxcsr.to_le_bytes());
    }

    pub(super) fn clear_vectors(&mut self, op: &Op) {
        let is_all = op.instruction.mnemonic() == Mnemonic::Vzeroall;
        for vector in &mut self.bank.vectors[..16] {
            vector[if is_all { 0 } else { 16 }..].fill(0);
        }
        self.unknown -= if is_all { op.writes } else { Parts::UPPER_HALVES };
    }

    /// Like the CPU, it clears each element's mask as it goes, so it can be stopped between any two.
    #[inline(never)]
    pub(super) fn gather(&mut self, op: &Op, bus: &mut impl Bus) -> Result<(), Stop> {
        let (it, size) = (&op.instruction, op.size);
        let (is_scatter, indices) = (it.op0_kind() == OpKind::Memory, it.memory_index());
        let data = it.op_register(is_scatter.into());
        let mask = if it.has_op_mask() { it.op_mask() } else { it.op2_register() };
        if self.unknown.meets(op.address.needs | Parts::of(indices) | Parts::of(mask)) {
            self.unknown |= op.writes;
            return Ok(());
        }
        let index_size = if it.is_vsib64() { 8 } else { 4 };
        let count = (indices.size() / index_size).min(data.size() / size);
        let (was_known, mut is_known, mut is_whole) =
            (!self.unknown.meets(Parts::of(data)), true, true);
        for n in 0..count {
            let element = n * size..(n + 1) * size;
            let is_wanted = match mask.is_k() {
                true => self.bank.masks[mask.number()] >> n & 1 == 1,
                false => self.bank.vectors[mask.number()][element.end - 1] >> 7 == 1,
            };
            is_whole &= is_wanted;
            if !is_wanted {
                continue;
            }
            let index = &self.bank.vectors[indices.number()][n * index_size..];
            let index = match index_size {
                8 => i64::from_le_bytes(*index.first_chunk().unwrap()),
                _ => i32::from_le_bytes(*index.first_chunk().unwrap()).into(),
            };
            let addr =
                self.address_plus(op, index.wrapping_mul(it.memory_index_scale().into()) as u64);
            let (bytes, mut loaded) =
                (&mut self.bank.vectors[data.number()][element.clone()], [0; 8]);
            if is_scatter {
                bus.store(addr, bytes, all(size), was_known)?;
            } else {
                is_known &= bus.load(addr, &mut loaded[..size], Access::Read)?;
                bytes.copy_from_slice(&loaded[..size]);
            }
            match mask.is_k() {
                true => self.bank.masks[mask.number()] &= !(1 << n),
                false => self.bank.vectors[mask.number()][element].fill(0),
            }
        }
        match mask.is_k() {
            true => self.bank.masks[mask.number()] = 0,
            false => self.bank.vectors[mask.number()].fill(0),
        }
        if !is_scatter {
            self.bank.vectors[data.number()][count * size..].fill(0);
            let (parts, is_known) =
                (Parts::of(data.full_register()), is_known && (is_whole || was_known));
            self.unknown = if is_known { self.unknown - parts } else { self.unknown | parts };
        }
        Ok(())
    }
}
