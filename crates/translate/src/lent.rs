//! The inline check of an instruction that borrows lines, which looks in its thread's table of them.
//!
//! Like the [other](crate::check) it changes no flags, and is revoked through the hazard. But when it
//! fails it calls the runtime, for a third of the cost of a fault.

use std::mem::offset_of;

use iced_x86::Register::{self, ECX, RCX};
use iced_x86::{Code, Instruction, MemoryOperand};
use tessellate_types::{Access, PAGE_SIZE};

use crate::assembler::{Assembler, JUMP, JUMP_IF_RCX_IS_ZERO, at};
use crate::check::{find_shadow, note_hazard};
use crate::layout::slot;
use crate::{LINE_BITS, LINE_ENTRIES, LineEntry};

/// Leaves in `result` the address of `operand` in the thread's copy of its line, if that allows the
/// access. Otherwise it calls the runtime, unless the page is marked as whole. `result` and `rcx` are left spilled.
pub fn check(
    a: &mut Assembler,
    operand: MemoryOperand,
    len: u64,
    access: Access,
    result: Register,
) {
    note_hazard(a, operand, result);
    find_entry(a, result);
    a.store(slot::loaded(), result);
    let tag = match access {
        Access::Read => offset_of!(LineEntry, readable),
        Access::Write => offset_of!(LineEntry, writable),
    };
    a.load(result, at(result, tag as i64));
    // The entry is the first byte's, so it never has the last byte's line if that is another.
    compare_line(a, len - 1, result);
    let is_absent = match access == Access::Read && len > 1 {
        true => allow_two_lines(a, result),
        false => vec![jump_unless_rcx_is_zero(a)],
    };

    a.load(result, slot::loaded());
    let used = at(result, offset_of!(LineEntry, is_used) as i64);
    a.emit(Instruction::with2(Code::Mov_rm8_imm8, used, 1));
    a.load(RCX, at(result, offset_of!(LineEntry, distance) as i64));
    a.load(result, slot::hazard());
    a.lea(result, MemoryOperand::with_base_index(result, RCX));
    let is_found = a.refer_forward(&[JUMP]);

    is_absent.into_iter().for_each(|link| a.aim(link, a.offset()));
    a.load(RCX, slot::hazard());
    a.rotate_right(RCX, RCX, PAGE_SIZE.ilog2());
    a.emit(Instruction::with2(Code::Mov_r32_rm32, ECX, ECX));
    a.set(result, a.layout.whole_pages);
    a.emit(Instruction::with2(
        Code::Movzx_r32_rm8,
        ECX,
        MemoryOperand::with_base_index(result, RCX),
    ));
    let is_whole = jump_unless_rcx_is_zero(a);
    let spilled = a.spilled();
    a.call(Some((len as u8, access)));

    a.aim(is_whole, a.offset());
    a.assume_spilled(&spilled);
    a.load(RCX, slot::hazard());
    find_shadow(a, operand, len, access, result);
    a.aim(is_found, a.offset());
}

/// Leaves zero in `rcx` if `tag` is that of the line of the operand's `nth` byte.
fn compare_line(a: &mut Assembler, nth: u64, tag: Register) {
    a.load(RCX, slot::hazard());
    a.lea(RCX, at(RCX, nth as i64));
    a.rotate_right(RCX, RCX, LINE_BITS);
    a.lea(RCX, times_eight(RCX));
    a.lea(RCX, MemoryOperand::with_base_index_scale_displ_size(tag, RCX, 8, 1, 1));
}

/// A load that has failed that comparison still passes if its first line's copy goes on. Returns the jumps for when not.
fn allow_two_lines(a: &mut Assembler, tag: Register) -> Vec<u32> {
    let is_in_one = a.jump_forward(&[JUMP_IF_RCX_IS_ZERO]);
    compare_line(a, 0, tag);
    let is_another = jump_unless_rcx_is_zero(a);
    a.load(RCX, slot::loaded());
    let goes_on = at(RCX, offset_of!(LineEntry, goes_on) as i64);
    a.emit(Instruction::with2(Code::Movzx_r32_rm8, ECX, goes_on));
    a.lea(RCX, at(RCX, -1));
    let ends = jump_unless_rcx_is_zero(a);
    a.land(is_in_one);
    vec![is_another, ends]
}

/// For the address in `rcx`, which is ruined.
fn find_entry(a: &mut Assembler, result: Register) {
    const { assert!(LINE_ENTRIES * 8 == 1 << u16::BITS && size_of::<LineEntry>() == 8 * 4) };
    a.rotate_right(RCX, RCX, LINE_BITS);
    a.lea(RCX, times_eight(RCX));
    a.emit(Instruction::with2(Code::Movzx_r32_rm16, ECX, Register::CX));
    a.load(result, slot::lines());
    a.lea(result, MemoryOperand::with_base_index_scale(result, RCX, 4));
}

fn times_eight(register: Register) -> MemoryOperand {
    MemoryOperand::with_index_scale_displ_size(register, 8, 0, 8)
}

fn jump_unless_rcx_is_zero(a: &mut Assembler) -> u32 {
    let is_zero = a.jump_forward(&[JUMP_IF_RCX_IS_ZERO]);
    let link = a.refer_forward(&[JUMP]);
    a.land(is_zero);
    link
}
