//! Sorts instructions by how they are translated, and finds what memory they touch.

use iced_x86::{
    Code, Decoder, DecoderError, DecoderOptions, EncodingKind, FlowControl, Instruction,
    InstructionInfoFactory, MemoryOperand, Mnemonic, OpAccess, OpKind, Register,
};
use tessellate_types::{Access, Addr, Registers, Span};

use crate::{LINE_BITS, LONGEST_ACCESS};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// It has one operand in memory, and touches nothing else there.
    Operand {
        len: u64,
        access: Access,
    },
    Push,
    Pop,
    Leave,
    Jump,
    Call,
    Return,
    /// `Jcc`, `loop` or `jrcxz`.
    Conditional,
    /// It goes on to the next instruction, and either touches no memory or has no check.
    Other,
    /// It is rare, and could upset translated code or reveal it. The thread goes back to run it.
    Native,
}

impl Form {
    pub fn of(instruction: &Instruction, info: &mut InstructionInfoFactory) -> Form {
        let is_on_rsp = instruction.op0_register() == Register::RSP;
        match instruction.code() {
            _ if needs_native_code(instruction) => Form::Native,
            Code::Jmp_rel8_64 | Code::Jmp_rel32_64 | Code::Jmp_rm64 => Form::Jump,
            Code::Call_rel32_64 | Code::Call_rm64 => Form::Call,
            Code::Retnq | Code::Retnq_imm16 => Form::Return,
            Code::Push_r64 | Code::Push_rm64 | Code::Pushq_imm8 | Code::Pushq_imm32
                if !is_on_rsp =>
            {
                Form::Push
            }
            Code::Pop_r64 if !is_on_rsp => Form::Pop,
            Code::Leaveq => Form::Leave,
            _ => match instruction.flow_control() {
                FlowControl::Next => operand_form(instruction, info).unwrap_or(Form::Other),
                FlowControl::ConditionalBranch
                    if instruction.op0_kind() == OpKind::NearBranch64 =>
                {
                    Form::Conditional
                }
                _ => Form::Native,
            },
        }
    }
}

/// It uses GS, which is ours, or changes a segment, or could turn on single steps or alignment checks.
/// Or its address is relative to `eip`, and so wraps as no other would.
fn needs_native_code(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    instruction.segment_prefix() == Register::GS
        || instruction.memory_base() == Register::EIP
        || instruction.op0_register().is_segment_register()
        || matches!(
            instruction.mnemonic(),
            Popf | Popfq | Rdgsbase | Wrfsbase | Wrgsbase | Lfs | Lgs | Lss
        )
}

fn operand_form(instruction: &Instruction, info: &mut InstructionInfoFactory) -> Option<Form> {
    use Mnemonic::*;
    if !has_memory_operand(instruction)
        || instruction.is_vsib()
        || instruction.is_stack_instruction()
    {
        return None;
    }
    let is_unfit = match instruction.mnemonic() {
        // The number of the bit can lead anywhere.
        Bt | Btc | Btr | Bts => instruction.op1_kind() == OpKind::Register,
        // These stores could arrive after the next hazard has hidden them from a revocation.
        Movnti | Movntq | Movntdq | Movntps | Movntpd | Movntss | Movntsd | Movdiri => true,
        Vmovntdq | Vmovntps | Vmovntpd => true,
        Xlatb => true,
        _ => false,
    };
    // The moves with a 64-bit address have no form that takes a register instead.
    let is_far = (Code::Mov_AL_moffs8..=Code::Mov_moffs64_RAX).contains(&instruction.code());
    let [used] = info.info(instruction).used_memory() else { return None };
    let (len, access) = (used.memory_size().size() as u64, access_of(used.access())?);
    let is_fit = !is_unfit && !is_far && (1..=LONGEST_ACCESS).contains(&len);
    is_fit.then_some(Form::Operand { len, access })
}

fn access_of(access: OpAccess) -> Option<Access> {
    match access {
        OpAccess::None | OpAccess::NoMemAccess => None,
        OpAccess::Read | OpAccess::CondRead => Some(Access::Read),
        _ => Some(Access::Write),
    }
}

pub fn has_memory_operand(instruction: &Instruction) -> bool {
    instruction.op_kinds().any(|kind| kind == OpKind::Memory)
}

/// The operand in memory, with an address that was relative to the instruction made absolute.
pub fn memory_operand(instruction: &Instruction) -> MemoryOperand {
    let is_relative = instruction.is_ip_rel_memory_operand();
    MemoryOperand::new(
        if is_relative { Register::None } else { instruction.memory_base() },
        instruction.memory_index(),
        instruction.memory_index_scale(),
        instruction.memory_displacement64() as i64,
        instruction.memory_displ_size(),
        false,
        // No other segment has a base in translated code.
        Some(instruction.segment_prefix()).filter(|&it| it == Register::FS).unwrap_or_default(),
    )
}

/// AMD obeys an operand-size prefix on a branch, and Intel ignores it. Read as AMD does, such a
/// branch is [`Form::Native`], so either CPU decides for itself.
pub fn decoder(code: &[u8], rip: u64) -> Decoder<'_> {
    Decoder::with_ip(64, code, rip, DecoderOptions::AMD)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Touch {
    pub span: Span,
    pub access: Access,
}

impl Touch {
    pub fn is_in_one_line(&self) -> bool {
        self.span.start.0 >> LINE_BITS == self.span.end.0.wrapping_sub(1) >> LINE_BITS
    }
}

/// What remains of a `movs` or `stos` that goes upwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StringMove {
    pub element_len: u64,
    /// From `rsi`, rather than from `rax`.
    pub is_copy: bool,
    pub is_repeated: bool,
    pub next_rip: u64,
}

/// How an instruction that has faulted on a split page can be carried out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// With inline checks, once it has the permissions for these. Each is in one page.
    Check(Vec<Touch>),
    /// Its operand is in two pages, so it must work on a [copy](crate::Slots::bounce).
    Bounce {
        touch: Touch,
        reads: bool,
        next_rip: u64,
    },
    /// By the runtime. A check for each element would slow the same instruction's long copies.
    Emulate(StringMove),
    WholePage,
    /// It is longer than the bytes that were given.
    MoreCode,
}

/// For the instruction at the start of `code`.
pub fn remedy(code: &[u8], registers: &Registers) -> Remedy {
    let mut decoder = decoder(code, registers.rip);
    let instruction = decoder.decode();
    if decoder.last_error() == DecoderError::NoMoreBytes {
        return Remedy::MoreCode;
    }
    let mut info = InstructionInfoFactory::new();
    let form = Form::of(&instruction, &mut info);
    if let Form::Native | Form::Other = form {
        return string_move(&instruction, registers).map_or(Remedy::WholePage, Remedy::Emulate);
    }
    let value = |register, _, _| address_part(registers, register);
    let used = info.info(&instruction).used_memory();
    let touches = used.iter().filter_map(|used| {
        let span =
            Span::at(Addr(used.virtual_address(0, value)?), used.memory_size().size() as u64);
        Some(Touch { span, access: access_of(used.access())? })
    });
    let touches: Vec<Touch> = touches.collect();
    if touches.iter().all(|touch| touch.span.start.page().span().covers(touch.span)) {
        Remedy::Check(touches)
    } else if matches!(form, Form::Operand { .. }) && can_bounce(&instruction, used[0].access()) {
        let reads = used[0].access() != OpAccess::Write;
        Remedy::Bounce { touch: touches[0], reads, next_rip: instruction.next_ip() }
    } else {
        Remedy::WholePage
    }
}

/// What the instruction at the start of `code` touches, and where the next one is, if it has one plain
/// operand in memory for which a copy would do.
pub fn sole_operand(code: &[u8], registers: &Registers) -> Option<(Touch, u64)> {
    let (instruction, mut info) =
        (decoder(code, registers.rip).decode(), InstructionInfoFactory::new());
    let Form::Operand { len, access } = Form::of(&instruction, &mut info) else { return None };
    let used = info.info(&instruction).used_memory()[0];
    let start = used.virtual_address(0, |register, _, _| address_part(registers, register))?;
    let touch = Touch { span: Span::at(Addr(start), len), access };
    // The copy of an operand that straddles is aligned, which would hide the exception.
    (touch.is_in_one_line() || len < 16 || allows_any_alignment(&instruction))
        .then(|| (touch, instruction.next_ip()))
}

fn allows_any_alignment(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    match instruction.mnemonic() {
        Movups | Movupd | Movdqu | Lddqu => true,
        Vmovaps | Vmovapd | Vmovdqa | Vmovdqa32 | Vmovdqa64 | Vmovntdqa => false,
        _ => instruction.encoding() != EncodingKind::Legacy,
    }
}

/// A copy touches the bytes that a mask would spare. It is also loaded and stored in two steps, so
/// an operand that is both read and written is left to the CPU.
fn can_bounce(instruction: &Instruction, access: OpAccess) -> bool {
    use Mnemonic::*;
    matches!(access, OpAccess::Read | OpAccess::CondRead | OpAccess::Write)
        && !instruction.has_op_mask()
        && !matches!(instruction.mnemonic(), Vmaskmovps | Vmaskmovpd | Vpmaskmovd | Vpmaskmovq)
}

/// The whole of a general register, or a segment's base.
pub fn address_part(registers: &Registers, register: Register) -> Option<u64> {
    match register {
        Register::FS => Some(registers.fs_base),
        _ if register.is_segment_register() => Some(0),
        _ => Some(registers.general()[register.full_register().number()]),
    }
}

fn string_move(instruction: &Instruction, registers: &Registers) -> Option<StringMove> {
    const DOWNWARDS: u64 = 1 << 10;
    let is_plain = instruction.is_string_instruction()
        && instruction.op0_kind() == OpKind::MemoryESRDI
        && instruction.op1_register() != Register::DX
        && !instruction.has_segment_prefix()
        && !instruction.has_repne_prefix()
        && registers.rflags & DOWNWARDS == 0;
    let element_len = instruction.memory_size().size() as u64;
    let is_copy = instruction.op1_kind() == OpKind::MemorySegRSI;
    // It is emulated in pieces that do not overlap their source, and none is less than an element.
    let is_apart = !is_copy || registers.rdi.abs_diff(registers.rsi) >= element_len;
    (is_plain && is_apart).then(|| StringMove {
        element_len,
        is_copy,
        is_repeated: instruction.has_rep_prefix(),
        next_rip: instruction.next_ip(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operand_in_two_pages_is_copied_unless_it_is_both_read_and_written() {
        let registers = Registers { rbx: 0x10ff9, ..Registers::default() };
        // Each has `rax` and `[rbx]` as its operands.
        let [load, store, xor, exchange] =
            [0x8b, 0x89, 0x31, 0x87].map(|opcode| remedy(&[0x48, opcode, 0x03], &registers));
        assert!(matches!([load, store], [Remedy::Bounce { .. }, Remedy::Bounce { .. }]));
        assert_eq!([xor, exchange], [Remedy::WholePage, Remedy::WholePage]);
    }

    #[test]
    fn an_element_that_overlaps_its_source_needs_the_whole_page() {
        let rep_movsq = [0xf3, 0x48, 0xa5];
        let copy_from =
            |rsi| remedy(&rep_movsq, &Registers { rdi: 0x10008, rsi, ..Registers::default() });
        assert_eq!([0x10001, 0x1000f].map(copy_from), [Remedy::WholePage, Remedy::WholePage]);
        assert!(matches!(copy_from(0x10010), Remedy::Emulate(_)));
    }
}
