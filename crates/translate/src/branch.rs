//! Indirect branches and returns, whose targets are guest addresses.
//!
//! The low 16 bits of the target choose an entry of a table, which leads to a chain of *pads*. Each
//! pad is for one target. It goes on to that target's translation, or else to the next pad, and the
//! last to an exit. So one store to the table adds a target, while other threads use it.

use iced_x86::Register::{self, CX, R11, R11W, RCX};
use iced_x86::{Code, Instruction, MemoryOperand};

use crate::assembler::{Assembler, JUMP, JUMP_IF_RCX_IS_ZERO};

/// Holds the target on the way. Compiled code keeps nothing in it across a call or a return, so
/// nothing waits for it to be restored.
pub const TARGET: Register = R11;
const SCRATCH: [Register; 2] = [RCX, TARGET];

/// Where in the table the chain for a target starts.
pub fn bucket(target: u64) -> u16 {
    target as u16
}

/// Comes before anything is loaded into [`TARGET`].
pub fn prepare(a: &mut Assembler) {
    SCRATCH.into_iter().for_each(|register| a.spill(register));
}

/// The end of every chain.
pub fn last_resort(a: &mut Assembler) {
    a.reach_target();
    a.assume_spilled(&SCRATCH);
    a.exit();
}

/// Follows a branch's commit.
pub fn look_up(a: &mut Assembler) {
    a.reach_target();
    a.set(RCX, a.layout.table / 8);
    a.emit(Instruction::with2(Code::Mov_r16_rm16, CX, R11W));
    let entry = MemoryOperand::with_index_scale_displ_size(RCX, 8, 0, 8);
    a.emit(Instruction::with1(Code::Jmp_rm64, entry));
    a.assume_spilled(&[]);
}

/// A pad for `target`, in front of the one at `next`.
pub fn pad(a: &mut Assembler, target: u64, next: u32) {
    a.reach_target();
    a.assume_spilled(&SCRATCH);
    a.set(RCX, target.wrapping_neg());
    a.lea(RCX, MemoryOperand::with_base_index(RCX, TARGET));
    let is_equal = a.jump_forward(&[JUMP_IF_RCX_IS_ZERO]);
    let onwards = a.refer_forward(&[JUMP]);
    a.aim(onwards, next);

    a.land(is_equal);
    a.reach(target);
    SCRATCH.into_iter().for_each(|register| a.restore(register));
    a.link(&[JUMP], target);
}
