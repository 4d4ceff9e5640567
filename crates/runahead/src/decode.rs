//! An instruction, in a form that is quick to interpret.

use iced_x86::{
    ConditionCode, FlowControl, Instruction, InstructionInfoFactory, Mnemonic, OpAccess, OpKind,
    Register, RflagsBits,
};
use tessellate_types::Access;

pub struct Decoded {
    pub instruction: Instruction,
    pub mnemonic: Mnemonic,
    pub condition: ConditionCode,
    pub class: Class,
    pub operands: [Operand; 3],
    /// The size of each, in bytes.
    pub widths: [u32; 3],
    /// Of the operand in memory, if there is one.
    pub address: Option<Address>,
    pub size: u32,
    pub access: Option<Access>,
    /// The general registers that it writes, a bit for each.
    pub writes: u16,
    pub sets_flags: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Class {
    Plain,
    String,
    ConditionalJump,
    OtherTransfer,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operand {
    Register(Part),
    Memory,
    Constant(u64),
    /// Absent, or a register that is not modelled.
    Other,
}

/// Some bytes of a general register.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Part {
    pub number: u8,
    pub offset: u8,
    pub size: u8,
}

/// Only the usual kind: 64 bits wide, and in a flat segment or the thread's own.
#[derive(Clone, Copy)]
pub struct Address {
    pub base: Option<u8>,
    pub index: Option<u8>,
    pub scale: u8,
    pub displacement: u64,
    pub is_thread_local: bool,
}

impl Decoded {
    pub fn new(instruction: Instruction) -> Decoded {
        let mut factory = InstructionInfoFactory::new();
        let info = factory.info(&instruction);
        let is_write = |access| access_of(access) == Some(Access::Write);
        let written = info.used_registers().iter().filter(|used| is_write(used.access()));
        let size = instruction.memory_size().size() as u32;
        let operands = [0, 1, 2].map(|number| operand(&instruction, number));
        let in_memory = operands.iter().position(|&it| it == Operand::Memory);
        // With a REX.B prefix, AMD's CPUs take it for `xchg rax, r8`, and Intel's do not.
        let may_swap = instruction.mnemonic() == Mnemonic::Pause && instruction.len() > 2;
        let swapped = if may_swap { 1 | 1 << 8 } else { 0 };
        Decoded {
            instruction,
            mnemonic: instruction.mnemonic(),
            condition: instruction.condition_code(),
            class: match instruction.flow_control() {
                _ if instruction.is_jcc_short_or_near() => Class::ConditionalJump,
                _ if instruction.is_string_instruction() => Class::String,
                FlowControl::Next => Class::Plain,
                _ => Class::OtherTransfer,
            },
            operands,
            widths: operands.map(|operand| match operand {
                Operand::Register(part) => part.size.into(),
                _ => size,
            }),
            address: in_memory.and_then(|_| address(&instruction)),
            size,
            access: in_memory.and_then(|number| access_of(info.op_access(number as u32))),
            writes: written
                .filter_map(|it| part(it.register()))
                .fold(swapped, |set, it| set | 1 << it.number),
            sets_flags: instruction.rflags_modified() != RflagsBits::NONE,
        }
    }
}

fn operand(instruction: &Instruction, number: u32) -> Operand {
    match instruction.op_kind(number) {
        OpKind::Register => {
            part(instruction.op_register(number)).map_or(Operand::Other, Operand::Register)
        }
        OpKind::Memory => Operand::Memory,
        OpKind::NearBranch64 => Operand::Constant(instruction.near_branch64()),
        _ => instruction.try_immediate(number).map_or(Operand::Other, Operand::Constant),
    }
}

fn part(register: Register) -> Option<Part> {
    register.is_gpr().then(|| Part {
        number: register.full_register().number() as u8,
        offset: (Register::AH..=Register::BH).contains(&register).into(),
        size: register.size() as u8,
    })
}

fn address(instruction: &Instruction) -> Option<Address> {
    // The displacement takes the instruction's own address into account.
    let number = |register: Register| match register {
        Register::None | Register::RIP => Some(None),
        _ => register.is_gpr64().then(|| Some(register.number() as u8)),
    };
    let segment = instruction.memory_segment();
    let is_lea = instruction.mnemonic() == Mnemonic::Lea;
    (segment != Register::GS || is_lea).then_some(Address {
        base: number(instruction.memory_base())?,
        index: number(instruction.memory_index())?,
        scale: instruction.memory_index_scale() as u8,
        displacement: instruction.memory_displacement64(),
        is_thread_local: segment == Register::FS && !is_lea,
    })
}

fn access_of(access: OpAccess) -> Option<Access> {
    match access {
        OpAccess::None | OpAccess::NoMemAccess => None,
        OpAccess::Read | OpAccess::CondRead => Some(Access::Read),
        _ => Some(Access::Write),
    }
}
