//! Indirect branches and returns, whose targets are guest addresses.
//!
//! The low 16 bits of the target choose an entry of a table, which leads to a chain of *pads*. Each
//! pad is for one target. It goes on to that target's translation, or else to the next pad, and the
//! last to an exit. So one store to the table adds a target, while other threads use it.

use iced_x86::Register::{self, CX, ECX, R11, RCX, RIP};
use iced_x86::{Code, Instruction, MemoryOperand};

use crate::TABLE_LEN;
use crate::assembler::{Assembler, JUMP, JUMP_IF_RCX_IS_ZERO, at};
use crate::layout::slot;

/// Compiled code keeps nothing in `r11` across a call or return, so nothing waits for it.
pub const SCRATCH: [Register; 2] = [RCX, R11];

/// Where in the table the chain for a target starts.
pub fn bucket(target: u64) -> u16 {
    target as u16
}

/// The end of every chain. It must come first in the cache, since an empty entry is zero.
pub fn last_resort(a: &mut Assembler) {
    a.reach_target(&SCRATCH);
    a.exit();
}

/// Follows a branch's commit. The target is in `rcx` and its slot, and [`SCRATCH`] is spilled.
pub fn look_up(a: &mut Assembler) {
    a.reach_target(&SCRATCH);
    a.emit(Instruction::with2(Code::Movzx_r32_rm16, ECX, CX));
    a.lea(R11, at(RIP, a.layout.code as i64));
    let entry =
        MemoryOperand::with_base_index_scale_displ_size(R11, RCX, 4, -i64::from(TABLE_LEN), 8);
    a.emit(Instruction::with2(Code::Mov_r32_rm32, ECX, entry));
    a.lea(RCX, MemoryOperand::with_base_index(R11, RCX));
    a.emit(Instruction::with1(Code::Jmp_rm64, RCX));
    a.end_path();
}

/// A pad for `target`, in front of the one at `next`.
pub fn pad(a: &mut Assembler, target: u64, next: u32) {
    a.reach_target(&SCRATCH);
    a.load(RCX, slot::target());
    a.set(R11, target.wrapping_neg());
    a.lea(RCX, MemoryOperand::with_base_index(RCX, R11));
    let is_equal = a.jump_forward(&[JUMP_IF_RCX_IS_ZERO]);
    let onwards = a.refer_forward(&[JUMP]);
    a.aim(onwards, next);

    a.land(is_equal);
    SCRATCH.into_iter().for_each(|register| a.restore(register));
    a.reach(target);
    a.link(&[JUMP], target);
}
