//! Translates one instruction.

use iced_x86::Register::{self, R10, R11, RBP, RCX, RSP};
use iced_x86::{Code, Instruction, InstructionInfoFactory, MemoryOperand, OpKind};
use tessellate_types::Access;

use crate::assembler::{Assembler, JUMP, SHORT_JUMP, at};
use crate::check::{address, check, is_absolute};
use crate::form::{Form, has_memory_operand, memory_operand};
use crate::layout::slot;
use crate::{branch, lent};

const WORD: u64 = 8;

pub struct Translation<'a> {
    pub a: &'a mut Assembler,
    pub info: &'a mut InstructionInfoFactory,
    pub instruction: Instruction,
    pub bytes: &'a [u8],
    pub is_checked: bool,
    /// Only one that is checked does.
    pub borrows: bool,
}

impl Translation<'_> {
    /// Returns whether the instruction that follows is likely to be wanted too.
    pub fn emit(mut self) -> bool {
        let (instruction, next) = (self.instruction, self.instruction.next_ip());
        self.a.reach(instruction.ip());
        let form = Form::of(&instruction, self.info);
        match form {
            Form::Operand { len, access } if self.is_checked => {
                let scratch = self.unused_register();
                let check = if self.borrows { lent::check } else { check };
                check(self.a, memory_operand(&instruction), len, access, scratch);
                self.a.restore(RCX);
                self.with_operand(at(scratch, 0));
                self.a.restore(scratch);
            }
            Form::Push if self.is_checked => self.push(),
            Form::Pop if self.is_checked => self.pop(),
            Form::Leave if self.is_checked => self.leave(),
            Form::Operand { .. } | Form::Push | Form::Pop | Form::Leave | Form::Other => {
                self.copy()
            }
            Form::Conditional => self.conditional(),
            Form::Jump => self.jump(),
            Form::Call => self.call(),
            Form::Return => self.return_(),
            Form::Native => go_native(self.a, instruction.ip()),
        }
        self.a.reach(next);
        !matches!(form, Form::Jump | Form::Return | Form::Native)
    }

    /// Emits the instruction with another operand in memory, as the commit.
    pub fn with_operand(&mut self, operand: MemoryOperand) {
        let mut instruction = self.instruction;
        instruction.set_memory_base(operand.base);
        instruction.set_memory_index(Register::None);
        instruction.set_memory_index_scale(1);
        instruction.set_memory_displacement64(operand.displacement as u64);
        instruction.set_memory_displ_size(if is_absolute(operand) { 8 } else { 0 });
        instruction.set_segment_prefix(operand.segment_prefix);
        self.a.emit(Ok(instruction));
        self.a.reach(self.instruction.next_ip());
    }

    fn copy(&mut self) {
        let instruction = self.instruction;
        if !has_memory_operand(&instruction) || !instruction.is_ip_rel_memory_operand() {
            return self.a.raw(self.bytes);
        }
        // The cache is too far from the guest's memory for a relative address.
        let operand = memory_operand(&instruction);
        if instruction.code() == Code::Lea_r64_m {
            return address(self.a, instruction.op0_register(), operand);
        }
        if i32::try_from(operand.displacement).is_ok() {
            return self.with_operand(operand);
        }
        let scratch = self.unused_register();
        self.a.spill(scratch);
        address(self.a, scratch, operand);
        self.with_operand(MemoryOperand { base: scratch, displacement: 0, ..operand });
        self.a.restore(scratch);
    }

    /// One that the instruction does not use, and can name: `ah` and its like exclude `r8` to `r15`.
    fn unused_register(&mut self) -> Register {
        use Register::*;
        let instruction = &self.instruction;
        let has_high_byte = (0..instruction.op_count())
            .any(|nth| (AH..=BH).contains(&instruction.op_register(nth)));
        let used = self.info.info(instruction).used_registers();
        [R11, R10, R9, R8, R15, R14, RSI, RDI, RBX, RDX]
            .into_iter()
            .filter(|&candidate| !has_high_byte || candidate < R8)
            .find(|&candidate| used.iter().all(|it| it.register().full_register() != candidate))
            .expect("no instruction uses so many")
    }

    fn push(&mut self) {
        let instruction = self.instruction;
        let scratch = self.unused_register();
        if instruction.op0_kind() == OpKind::Memory {
            self.load_word(memory_operand(&instruction), scratch);
            self.a.store(slot::loaded(), scratch);
        }
        check(self.a, at(RSP, -8), WORD, Access::Write, scratch);
        let mut source = RCX;
        match instruction.op0_kind() {
            OpKind::Memory => self.a.load(RCX, slot::loaded()),
            OpKind::Register => {
                self.a.restore(RCX);
                source = instruction.op0_register();
            }
            _ => self.a.set(RCX, instruction.immediate(0)),
        }
        self.move_stack(at(RSP, -8));
        self.a.store(at(scratch, 0), source);
        self.finish(instruction.next_ip(), scratch);
    }

    fn pop(&mut self) {
        let scratch = self.unused_register();
        check(self.a, at(RSP, 0), WORD, Access::Read, scratch);
        self.a.restore(RCX);
        self.move_stack(at(RSP, 8));
        self.a.load(self.instruction.op0_register(), at(scratch, 0));
        self.finish(self.instruction.next_ip(), scratch);
    }

    fn leave(&mut self) {
        check(self.a, at(RBP, 0), WORD, Access::Read, R11);
        self.move_stack(at(RBP, 8));
        self.a.load(RBP, at(R11, 0));
        self.finish(self.instruction.next_ip(), R11);
    }

    /// Changes `rsp` ahead of the commit, in a way that can be undone.
    fn move_stack(&mut self, to: MemoryOperand) {
        self.a.spill(RSP);
        self.a.lea(RSP, to);
    }

    /// Follows the commit of an instruction that used the stack.
    fn finish(&mut self, rip: u64, scratch: Register) {
        self.a.reach(rip);
        self.a.keep(RSP);
        self.a.restore(RCX);
        self.a.restore(scratch);
    }

    fn conditional(&mut self) {
        let (instruction, target) = (self.instruction, self.instruction.near_branch64());
        if instruction.is_jcc_short_or_near() {
            // The library numbers the conditions as the CPU does, but from one.
            return self.a.link(&[0x0f, 0x80 + instruction.condition_code() as u8 - 1], target);
        }
        // The rest have only short forms.
        let is_taken = self.a.jump_forward(&self.bytes[..self.bytes.len() - 1]);
        self.a.reach(instruction.next_ip());
        let is_not_taken = self.a.jump_forward(&[SHORT_JUMP]);
        self.a.land(is_taken);
        self.a.reach(target);
        self.a.link(&[JUMP], target);
        self.a.land(is_not_taken);
    }

    fn direct_target(&self) -> Option<u64> {
        (self.instruction.op0_kind() == OpKind::NearBranch64)
            .then(|| self.instruction.near_branch64())
    }

    fn jump(&mut self) {
        match self.direct_target() {
            Some(target) => self.a.link(&[JUMP], target),
            None => {
                self.load_target();
                branch::look_up(self.a);
            }
        }
    }

    fn call(&mut self) {
        const PUSH_RELATIVE: [u8; 2] = [0xff, 0x35];
        let (target, return_address) = (self.direct_target(), self.instruction.next_ip());
        if target.is_none() {
            self.load_target();
        }
        let mut constant = None;
        if self.is_checked {
            check(self.a, at(RSP, -8), WORD, Access::Write, R10);
            self.a.set(RCX, return_address);
            self.move_stack(at(RSP, -8));
            self.a.store(at(R10, 0), RCX);
        } else {
            constant = Some(self.a.refer_forward(&PUSH_RELATIVE));
        }
        if let Some(target) = target {
            self.finish(target, R10);
            self.a.link(&[JUMP], target);
        } else {
            self.a.reach_target();
            self.a.keep(RSP);
            self.a.restore(R10);
            branch::look_up(self.a);
        }
        if let Some(reference) = constant {
            self.a.place_constant(reference, return_address);
        }
    }

    fn return_(&mut self) {
        let popped = self.instruction.stack_pointer_increment();
        branch::prepare(self.a);
        if popped == WORD as i32 && !self.is_checked {
            self.a.emit(Instruction::with1(Code::Pop_r64, branch::TARGET));
        } else {
            self.load_word(at(RSP, 0), branch::TARGET);
            self.a.lea(RSP, at(RSP, popped.into()));
        }
        branch::look_up(self.a);
    }

    fn load_target(&mut self) {
        branch::prepare(self.a);
        match self.instruction.op0_kind() {
            OpKind::Memory => self.load_word(memory_operand(&self.instruction), branch::TARGET),
            _ => self.a.lea(branch::TARGET, at(self.instruction.op0_register(), 0)),
        }
    }

    /// `to` must be spilled, unless the instruction is checked.
    fn load_word(&mut self, mut operand: MemoryOperand, to: Register) {
        if self.is_checked {
            check(self.a, operand, WORD, Access::Read, to);
            operand = at(to, 0);
        } else if is_absolute(operand) {
            address(self.a, to, operand);
            operand = MemoryOperand { segment_prefix: operand.segment_prefix, ..at(to, 0) };
        }
        self.a.load(to, operand);
    }
}

/// Jumps to the guest's own code.
pub fn go_native(a: &mut Assembler, rip: u64) {
    const JUMP_THROUGH_RELATIVE: [u8; 2] = [0xff, 0x25];
    const LOAD_GS_RELATIVE: [u8; 2] = [0x8e, 0x2d];
    const USER_DATA: u64 = 0x2b;
    a.reach(rip);
    a.emit(Instruction::with2(Code::Mov_rm8_imm8, slot::is_inside(), 0));
    // That clears GS with no register to spare. On AMD, a null selector alone would keep the base.
    let selectors = [USER_DATA, 0].map(|it| (a.refer_forward(&LOAD_GS_RELATIVE), it));
    let reference = a.refer_forward(&JUMP_THROUGH_RELATIVE);
    selectors.into_iter().for_each(|(reference, it)| a.place_constant(reference, it));
    a.place_constant(reference, rip);
}
