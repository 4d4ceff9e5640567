//! `movs`, `stos`, `cmps`, `scas` and `lods` on a direct mapping.

use iced_x86::{Decoder, DecoderOptions, Instruction, OpKind, Register};
use tessellate_sys::Detached;
use tessellate_types::{Addr, Registers};

use super::{Undone, load, number, rest_of_page, run_once, store};
use crate::guest::Guest;

const ZERO_FLAG: u64 = 1 << 6;
const DOWNWARDS: u64 = 1 << 10;

/// The instruction at the start of `code`, if it is one of those and its addresses are plain.
pub fn decode(code: &[u8], rip: u64) -> Option<Instruction> {
    let instruction = Decoder::with_ip(64, code, rip, DecoderOptions::NONE).decode();
    let is_plain = |nth| match instruction.op_kind(nth) {
        OpKind::Register => instruction.op_register(nth) != Register::DX,
        kind => matches!(kind, OpKind::MemorySegRSI | OpKind::MemoryESRDI),
    };
    let is_fit = instruction.is_string_instruction() && !instruction.has_segment_prefix();
    (is_fit && (0..2).all(is_plain)).then_some(instruction)
}

/// Carries out one element, or as many as can be stored within a page.
pub fn advance(
    guest: &mut Guest,
    registers: &mut Registers,
    it: &Instruction,
) -> Result<(), Undone> {
    let has = |kind| it.op_kinds().any(|other| other == kind);
    let (has_source, has_target) = (has(OpKind::MemorySegRSI), has(OpKind::MemoryESRDI));
    let (from, to, len) = (Addr(registers.rsi), Addr(registers.rdi), it.memory_size().size());
    let (stores, goes_up) =
        (it.op0_kind() == OpKind::MemoryESRDI, registers.rflags & DOWNWARDS == 0);
    let is_repeated = it.has_rep_prefix() || it.has_repne_prefix();

    let mut room = if stores && goes_up { rest_of_page(to) } else { len };
    if has_source {
        // What it stores may have to be loaded again.
        room = room.min(rest_of_page(from)).min(to.0.abs_diff(from.0) as usize);
    }
    let left = if is_repeated { registers.rcx } else { 1 };
    let count = ((room / len).max(1) as u64).min(left);
    let mut piece = registers.rax.to_le_bytes()[..len].repeat(count as usize);
    if has_source {
        load(guest, from, &mut piece)?;
    }
    let mut is_done = count == left;
    if stores {
        store(guest, to, &piece)?;
    } else if has_target {
        registers.rflags = compare(guest, registers, number(&piece), to, len)?;
        is_done |= (registers.rflags & ZERO_FLAG != 0) == it.has_repne_prefix();
    } else {
        let kept = if len < 4 { u64::MAX << (8 * len) } else { 0 };
        registers.rax = registers.rax & kept | number(&piece);
    }

    let step = piece.len() as i64 * if goes_up { 1 } else { -1 };
    registers.rsi = from.0.wrapping_add_signed(step * i64::from(has_source));
    registers.rdi = to.0.wrapping_add_signed(step * i64::from(has_target));
    registers.rcx -= if is_repeated { count } else { 0 };
    if is_done {
        registers.rip = it.next_ip();
    }
    Ok(())
}

/// The flags, as the CPU sets them.
fn compare(
    guest: &mut Guest,
    registers: &Registers,
    value: u64,
    with: Addr,
    len: usize,
) -> Result<u64, Undone> {
    // Each is `cmp` of the accumulator with `[rdi]`.
    let code: &[u8] = match len {
        1 => &[0x3a, 0x07],
        2 => &[0x66, 0x3b, 0x07],
        4 => &[0x3b, 0x07],
        _ => &[0x48, 0x3b, 0x07],
    };
    let (mut scratch, mut other) = (Registers { rax: value, ..*registers }, vec![0; len]);
    load(guest, with, &mut other)?;
    let instruction = Detached::decode(code, &scratch).expect("it has a plain operand");
    run_once(guest, &mut scratch, &instruction, &mut other)?;
    Ok(scratch.rflags)
}
