//! An instruction, in a form that is quick to interpret.

use iced_x86::{
    Code as C, ConditionCode, Decoder, DecoderOptions, FlowControl, Instruction,
    InstructionInfoFactory, Mnemonic as M, OpAccess, OpKind, Register as R,
};
use tessellate_sys::stubs::{Stub, Stubs, flags_modified};
use tessellate_types::{Access, LONGEST_INSTRUCTION};

use crate::Parts;
use crate::exact::is_integer;

pub struct Op {
    pub instruction: Instruction,
    /// What it does to its operand in memory, if anything.
    pub access: Option<Access>,
    pub writes: Parts,
    /// Not counting those that only its address needs.
    pub reads: Parts,
    /// What it defines. The rest of `writes` are flags that may be left as they were.
    pub(crate) defines: Parts,
    pub(crate) kind: Kind,
    pub(crate) address: Address,
    /// Of its operand in memory.
    pub(crate) size: usize,
    pub(crate) loads: bool,
    pub(crate) is_locked: bool,
    /// It may store to only some of its operand.
    pub(crate) is_masked: bool,
    /// A bit for each state of the flags in which its condition holds.
    pub(crate) condition: u32,
    /// The code has changed since.
    pub(crate) is_stale: bool,
    bytes: [u8; LONGEST_INSTRUCTION],
}

#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Kind {
    /// It has no operand in memory.
    Compute(Stub),
    Access(Stub),
    /// `cmov`, which needs only the input that it takes.
    Select(Stub),
    /// `bt` and its like, where a register's bit number leads away from the address.
    BitString(Stub),
    Lea(Place),
    /// `mov` between general registers and memory, of four or eight bytes.
    Move(Place, Place),
    Nothing,
    Fence,
    SetDirection(bool),
    ClearVectors,
    Push(Place),
    Pop(Place),
    Leave,
    Branch,
    /// `loop` and `jrcxz`.
    BranchOnCount,
    Jump(Place),
    Call(Place),
    Return,
    /// With the comparison of `cmps` or `scas`.
    String(Option<Stub>),
    /// Or a scatter.
    Gather,
    SystemCall,
    /// It goes on to the next, but its results cannot be had.
    Opaque,
    Unsupported,
}

/// An operand of four or eight bytes.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Place {
    Register { number: u8, is_half: bool },
    Constant(u64),
    Memory,
}

/// A term that is absent is multiplied by zero.
#[derive(Clone, Copy, Default)]
pub struct Address {
    pub needs: Parts,
    pub displacement: u64,
    /// The number of a register, and its factor.
    pub terms: [(u8, u8); 2],
    pub is_half: bool,
    /// None, FS or GS.
    pub segment: u8,
}

impl Op {
    pub(crate) fn decode(
        code: &[u8],
        rip: u64,
        factory: &mut InstructionInfoFactory,
        stubs: &mut Stubs,
    ) -> Option<Op> {
        let decode = |options| Decoder::with_ip(64, code, rip, options).decode();
        let it = Some(decode(DecoderOptions::NONE)).filter(|it| !it.is_invalid())?;
        let kind = match it.code() == decode(DecoderOptions::AMD).code() {
            true => kind(&it, stubs),
            false => Kind::Unsupported,
        };
        // Without its address, the registers that are left are the inputs.
        let (mut bare, mut bytes) = (it, [0; LONGEST_INSTRUCTION]);
        bare.set_memory_base(R::None);
        bare.set_memory_index(R::None);
        bytes[..it.len()].copy_from_slice(&code[..it.len()]);
        let info = factory.info(&bare);
        let (mut reads, mut writes) = (Parts::NONE, Parts::NONE);
        for used in info.used_registers() {
            let parts = Parts::of(used.register());
            reads |= if used.access() == OpAccess::Write { Parts::NONE } else { parts };
            writes |= if is_write(used.access()) { parts } else { Parts::NONE };
        }
        if ignores_its_inputs(&it) {
            reads = Parts::NONE;
        }
        if it.mnemonic() == M::Pause && it.len() > 2 {
            writes = Parts::of(R::RAX) | Parts::of(R::R8);
        }
        // Even through a whole turn, of which the decoder says that it does nothing.
        if matches!(it.mnemonic(), M::Rcl | M::Rcr) {
            reads |= Parts::flags(iced_x86::RflagsBits::CF);
        }
        let may_keep_flags = it.op_count() > 1 && it.op_register(it.op_count() - 1) == R::CL;
        let is_shift = matches!(
            it.mnemonic(),
            M::Shl
                | M::Sal
                | M::Shr
                | M::Sar
                | M::Rol
                | M::Ror
                | M::Rcl
                | M::Rcr
                | M::Shld
                | M::Shrd
        );
        let kept = if is_shift && may_keep_flags { !0 } else { it.rflags_undefined() };

        let in_memory = it.op_kinds().position(|kind| kind == OpKind::Memory);
        let access = in_memory.map_or(OpAccess::None, |n| info.op_access(n as u32));
        let is_masked =
            it.has_op_mask() && is_write(access) || in_memory == Some(0) && is_masked_move(&it);
        let loads = !matches!(access, OpAccess::None | OpAccess::NoMemAccess | OpAccess::Write);
        Some(Op {
            instruction: it,
            access: is_write(access).then_some(Access::Write).or(loads.then_some(Access::Read)),
            reads: reads | Parts::flags(it.rflags_read()),
            writes: writes | Parts::flags(flags_modified(&it)),
            defines: writes | Parts::flags(it.rflags_modified() & !kept),
            kind,
            address: address(&it),
            size: it.memory_size().size(),
            loads: loads && !is_masked,
            is_locked: it.has_lock_prefix() || it.mnemonic() == M::Xchg && in_memory.is_some(),
            is_masked,
            condition: truth_table(it.condition_code()),
            is_stale: false,
            bytes,
        })
    }

    /// All that it reads or writes, for its address too.
    pub fn uses(&self) -> Parts {
        self.reads | self.writes | self.address.needs
    }

    /// Whether it is known to use nothing but general registers, flags and memory. [`Op::uses`]
    /// cannot say so: `cvtsd2si` from memory names no vector register, and yet uses MXCSR.
    pub fn is_general(&self) -> bool {
        use Kind::*;
        match self.kind {
            Compute(_) | Access(_) | Select(_) | BitString(_) => is_integer(&self.instruction),
            Lea(_) | Move(..) | Nothing | Fence | SetDirection(_) | String(_) => true,
            Push(_) | Pop(_) | Leave | Branch | BranchOnCount | Jump(_) | Call(_) | Return => true,
            ClearVectors | Gather | SystemCall | Opaque | Unsupported => false,
        }
    }

    /// With zeroes after them.
    #[inline]
    pub fn padded_bytes(&self) -> &[u8; LONGEST_INSTRUCTION] {
        &self.bytes
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes[..self.instruction.len()]
    }
}

fn is_write(access: OpAccess) -> bool {
    use OpAccess::*;
    matches!(access, Write | CondWrite | ReadWrite | ReadCondWrite)
}

fn is_masked_move(it: &Instruction) -> bool {
    matches!(it.mnemonic(), M::Vmaskmovps | M::Vmaskmovpd | M::Vpmaskmovd | M::Vpmaskmovq)
}

/// Ways to make all ones. The decoder knows the ways to make zero.
fn ignores_its_inputs(it: &Instruction) -> bool {
    let are_same =
        |a, b| it.op_kind(b) == OpKind::Register && it.op_register(a) == it.op_register(b);
    match it.mnemonic() {
        M::Sbb | M::Pcmpeqb | M::Pcmpeqw | M::Pcmpeqd => are_same(0, 1),
        M::Vpcmpeqb | M::Vpcmpeqw | M::Vpcmpeqd => are_same(1, 2) && !it.has_op_mask(),
        _ => false,
    }
}

fn place(it: &Instruction, n: u32) -> Option<Place> {
    let register = it.op_register(n);
    match it.op_kind(n) {
        OpKind::Register => (register.is_gpr32() || register.is_gpr64()).then(|| Place::Register {
            number: register.number() as u8,
            is_half: register.is_gpr32(),
        }),
        OpKind::Memory => Some(Place::Memory),
        OpKind::NearBranch64 => Some(Place::Constant(it.near_branch64())),
        _ => it.try_immediate(n).ok().map(Place::Constant),
    }
}

fn kind(it: &Instruction, stubs: &mut Stubs) -> Kind {
    let has_operand = it.op_kinds().any(|kind| kind == OpKind::Memory);
    let (first, is_next) = (place(it, 0), it.flow_control() == FlowControl::Next);
    let special = match (it.code(), it.mnemonic()) {
        (C::Push_r64 | C::Push_rm64 | C::Pushq_imm8 | C::Pushq_imm32, _) => first.map(Kind::Push),
        (C::Pop_r64, _) => first.map(Kind::Pop),
        (C::Leaveq, _) => Some(Kind::Leave),
        (C::Jmp_rel8_64 | C::Jmp_rel32_64 | C::Jmp_rm64, _) => first.map(Kind::Jump),
        (C::Call_rel32_64 | C::Call_rm64, _) => first.map(Kind::Call),
        (C::Retnq, _) => Some(Kind::Return),
        (C::Jrcxz_rel8_64 | C::Loop_rel8_64_RCX, _) => Some(Kind::BranchOnCount),
        _ if it.is_jcc_short_or_near() => Some(Kind::Branch),
        (_, M::Syscall) => Some(Kind::SystemCall),
        (C::Lea_r16_m, _) => None,
        (_, M::Lea) => first.map(Kind::Lea),
        (_, M::Mov) if !has_operand || it.memory_size().size() >= 4 => {
            first.zip(place(it, 1)).map(|(to, from)| Kind::Move(to, from))
        }
        // With a REX.B prefix, AMD's CPUs take it for `xchg rax, r8`, and Intel's do not.
        (_, M::Pause) => (it.len() == 2).then_some(Kind::Nothing),
        (_, M::Nop | M::Endbr64 | M::Lfence | M::Sfence | M::Prefetchw) => Some(Kind::Nothing),
        (_, M::Prefetchnta | M::Prefetcht0 | M::Prefetcht1 | M::Prefetcht2) => Some(Kind::Nothing),
        (_, M::Mfence) => Some(Kind::Fence),
        (_, M::Cld | M::Std) => Some(Kind::SetDirection(it.mnemonic() == M::Std)),
        (_, M::Vzeroupper | M::Vzeroall) => Some(Kind::ClearVectors),
        _ if it.is_string_instruction() => string(it, stubs),
        // The others only prefetch.
        _ if it.is_vsib() && it.op_count() > 1 => Some(Kind::Gather),
        _ => None,
    };
    let native = || {
        stubs.compile(it).map(match it.mnemonic() {
            _ if it.condition_code() != ConditionCode::None && it.op_count() == 2 => Kind::Select,
            _ if !has_operand => Kind::Compute,
            M::Bt | M::Btc | M::Btr | M::Bts if it.op1_kind() == OpKind::Register => {
                Kind::BitString
            }
            _ => Kind::Access,
        })
    };
    let is_opaque = is_next && !it.is_privileged() && !it.is_string_instruction();
    special.or_else(native).unwrap_or(if is_opaque { Kind::Opaque } else { Kind::Unsupported })
}

fn string(it: &Instruction, stubs: &mut Stubs) -> Option<Kind> {
    let is_usual =
        |kind| matches!(kind, OpKind::Register | OpKind::MemorySegRSI | OpKind::MemoryESRDI);
    let compares = it.rflags_modified() != 0;
    if it.is_privileged()
        || !it.op_kinds().all(is_usual)
        || matches!(it.segment_prefix(), R::FS | R::GS)
        || it.has_repne_prefix() && (!compares || it.has_rep_prefix())
    {
        return None;
    }
    if !compares {
        return Some(Kind::String(None));
    }
    let (code, register) = match it.memory_size().size() {
        1 => (C::Cmp_r8_rm8, R::AL),
        2 => (C::Cmp_r16_rm16, R::AX),
        4 => (C::Cmp_r32_rm32, R::EAX),
        _ => (C::Cmp_r64_rm64, R::RAX),
    };
    let comparison = Instruction::with2(code, register, iced_x86::MemoryOperand::with_base(R::RAX));
    stubs.compile(&comparison.ok()?).map(|stub| Kind::String(Some(stub)))
}

/// A vector of indices is left out.
fn address(it: &Instruction) -> Address {
    let (base, index) = (it.memory_base(), it.memory_index());
    let needs = |it: R| if it.is_gpr() { Parts::of(it) } else { Parts::NONE };
    let term = |it: R, factor| if it.is_gpr() { (it.number() as u8, factor) } else { (0, 0) };
    Address {
        needs: needs(base) | needs(index),
        // That takes the instruction's own address into account.
        displacement: it.memory_displacement64(),
        terms: [term(base, 1), term(index, it.memory_index_scale() as u8)],
        is_half: base.size() == 4 || index.size() == 4 || it.memory_displ_size() == 4,
        segment: match it.segment_prefix() {
            _ if it.mnemonic() == M::Lea => 0,
            R::FS => 1,
            R::GS => 2,
            _ => 0,
        },
    }
}

/// Indexed by the carry, parity, zero, sign and overflow flags, from the lowest bit up.
fn truth_table(condition: ConditionCode) -> u32 {
    let [c, p, z, s, o] = [0xaaaa_aaaa, 0xcccc_cccc, 0xf0f0_f0f0, 0xff00_ff00, 0xffff_0000_u32];
    // Each is followed by its opposite.
    let Some(n) = (condition as usize).checked_sub(1) else { return 0 };
    let table = [o, c, z, c | z, s, p, s ^ o, z | (s ^ o)][n / 2];
    if n % 2 == 0 { table } else { !table }
}
