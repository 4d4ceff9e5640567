//! An instruction that is made to work on a copy of its operand, which is in no page of the node's.

use iced_x86::{
    Code, Encoder, FlowControl, Instruction, InstructionInfoFactory, Mnemonic, OpAccess, OpKind,
    Register,
};
use tessellate_types::{Addr, Registers, Span};

use crate::LONGEST_ACCESS;
use crate::form::{address_part, decoder};

#[derive(Clone, Copy, Debug)]
pub struct Detached {
    instruction: Instruction,
    pub operand: Span,
    pub loads: bool,
    pub stores: bool,
    pub is_atomic: bool,
    /// It may touch only some of its operand.
    pub is_masked: bool,
}

impl Detached {
    /// The instruction at the start of `code`, if it has one plain operand in memory and is no branch.
    pub fn decode(code: &[u8], registers: &Registers) -> Option<Detached> {
        use Mnemonic::*;
        let instruction = decoder(code, registers.rip).decode();
        let nth = instruction.op_kinds().position(|kind| kind == OpKind::Memory)? as u32;
        let len = instruction.memory_size().size() as u64;
        let value = |register| match register {
            Register::GS => Some(registers.gs_base),
            _ => address_part(registers, register),
        };
        let is_unfit = match instruction.mnemonic() {
            // The number of the bit can lead anywhere.
            Bt | Btc | Btr | Bts if instruction.op1_kind() == OpKind::Register => {
                value(instruction.op1_register())? & u64::MAX >> (64 - 8 * len) >= 8 * len
            }
            Xlatb | Pop | Movdir64b => true,
            _ => (Code::Mov_AL_moffs8..=Code::Mov_moffs64_RAX).contains(&instruction.code()),
        };
        if is_unfit
            || instruction.flow_control() != FlowControl::Next
            || instruction.is_vsib()
            || !(1..=LONGEST_ACCESS).contains(&len)
        {
            return None;
        }
        let start = instruction.virtual_address(nth, 0, |register, _, _| value(register))?;
        let access = InstructionInfoFactory::new().info(&instruction).op_access(nth);
        let mnemonic = instruction.mnemonic();
        Some(Detached {
            instruction,
            operand: Span::at(Addr(start), len),
            loads: !matches!(access, OpAccess::Write | OpAccess::CondWrite),
            stores: !matches!(access, OpAccess::Read | OpAccess::CondRead),
            is_atomic: instruction.has_lock_prefix() || mnemonic == Xchg,
            is_masked: instruction.has_op_mask()
                || matches!(mnemonic, Vmaskmovps | Vmaskmovpd | Vpmaskmovd | Vpmaskmovq),
        })
    }

    pub fn next_rip(&self) -> u64 {
        self.instruction.next_ip()
    }

    /// Its bytes, if it is to be at `rip` and its operand nearby, at `operand`.
    pub fn encode(&self, rip: u64, operand: u64) -> Option<Vec<u8>> {
        let (mut instruction, mut encoder) = (self.instruction, Encoder::new(64));
        instruction.set_segment_prefix(Register::None);
        instruction.set_memory_base(Register::RIP);
        instruction.set_memory_index(Register::None);
        instruction.set_memory_index_scale(1);
        instruction.set_memory_displacement64(operand);
        instruction.set_memory_displ_size(8);
        encoder.encode(&instruction, rip).ok()?;
        Some(encoder.take_buffer())
    }
}
