//! The inline check, which turns a guest's address into the one to use.
//!
//! It changes no flags, so its only test is `jrcxz`. Whoever revokes a permission interrupts each
//! thread whose [hazard](crate::Slots::hazard) is near, which then starts its instruction again.

use iced_x86::Register::{self, ECX, RCX};
use iced_x86::{Code, Instruction, MemoryOperand};
use tessellate_types::Access;

use crate::GRANULE_BITS;
use crate::assembler::{Assembler, JUMP_IF_RCX_IS_ZERO, at};
use crate::layout::slot;

const PART: i64 = 8;

/// Leaves in `result` the shadow of `operand` if all `len` bytes allow the access, and otherwise its
/// own address. That and `rcx` are left spilled.
pub fn check(
    a: &mut Assembler,
    operand: MemoryOperand,
    len: u64,
    access: Access,
    result: Register,
) {
    note_hazard(a, operand, result);
    find_shadow(a, operand, len, access, result);
}

/// Leaves the operand's address in `rcx` too. That and `result` are left spilled.
pub fn note_hazard(a: &mut Assembler, operand: MemoryOperand, result: Register) {
    a.spill(RCX);
    a.spill(result);
    address(a, RCX, operand);
    if operand.segment_prefix == Register::FS {
        a.load(result, slot::fs_base());
        a.lea(RCX, MemoryOperand::with_base_index(RCX, result));
    }
    a.store(slot::hazard(), RCX);
}

/// The rest of [`check`].
pub fn find_shadow(
    a: &mut Assembler,
    operand: MemoryOperand,
    len: u64,
    access: Access,
    result: Register,
) {
    let layout = a.layout;
    a.rotate_right(RCX, RCX, GRANULE_BITS);
    a.emit(Instruction::with2(Code::Mov_r32_rm32, ECX, ECX));
    a.set(result, layout.index);
    a.load(RCX, MemoryOperand::with_base_index_scale(result, RCX, 8));
    let is_ruined = |register: Register| [RCX, result].contains(&register.full_register());
    if operand.segment_prefix == Register::FS || is_ruined(operand.base) || is_ruined(operand.index)
    {
        a.load(result, slot::hazard());
    } else {
        address(a, result, operand);
    }
    let has_no_shadow = a.jump_forward(&[JUMP_IF_RCX_IS_ZERO]);
    a.lea(result, MemoryOperand::with_base_index(result, RCX));

    let permissions = i64::from(match access {
        Access::Read => layout.readable,
        Access::Write => layout.writable,
    });
    // One load covers the first bytes. A byte from each further part stands for all of that part.
    let (first_len, load, register) = match len {
        1 => (1, Code::Movsx_r32_rm8, ECX),
        2..4 => (2, Code::Movsx_r32_rm16, ECX),
        4..8 => (4, Code::Mov_r32_rm32, ECX),
        _ => (8, Code::Mov_r64_rm64, RCX),
    };
    let further = (first_len..len as i64).step_by(PART as usize);
    let mut refusals = Vec::new();
    for byte in further.map(|from| (from + PART).min(len as i64) - 1) {
        a.emit(Instruction::with2(Code::Movzx_r32_rm8, ECX, at(result, permissions + byte)));
        refusals.push(a.jump_forward(&[JUMP_IF_RCX_IS_ZERO]));
    }
    a.emit(Instruction::with2(load, register, at(result, permissions)));
    let not = if register == RCX { Code::Not_rm64 } else { Code::Not_rm32 };
    a.emit(Instruction::with1(not, register));
    let is_allowed = a.jump_forward(&[JUMP_IF_RCX_IS_ZERO]);

    refusals.into_iter().for_each(|jump| a.land(jump));
    a.load(result, slot::hazard());
    a.land(has_no_shadow);
    a.land(is_allowed);
}

/// Computes an operand's address within its segment.
pub fn address(a: &mut Assembler, to: Register, operand: MemoryOperand) {
    match is_absolute(operand) {
        true => a.set(to, operand.displacement as u64),
        false => a.lea(to, MemoryOperand { segment_prefix: Register::None, ..operand }),
    }
}

pub fn is_absolute(operand: MemoryOperand) -> bool {
    (operand.base, operand.index) == (Register::None, Register::None)
}
