//! Which instructions may have a stub, and its code. The stub is called with the bank in R11 and the
//! operand in R10, and returns zero in ECX.

use std::mem::offset_of;

use iced_x86::{
    Code as C, CpuidFeature, Encoder, EncodingKind, FlowControl, IcedError, Instruction,
    InstructionInfoFactory, MemoryOperand, Mnemonic as M, OpAccess, OpKind, Register as R,
    UsedRegister,
};

use super::{Bank, LONGEST_OPERAND};

/// Rust code always runs with this, but for the flags of past exceptions.
pub const HOST_MXCSR: u32 = 0x1f80;
const ARITHMETIC_FLAGS: u32 = 0x3f;

/// These only compute. There is no x87, no MMX, and nothing that reads or sets the machine's state.
#[rustfmt::skip]
const FEATURES: &[CpuidFeature] = {
    use CpuidFeature::*;
    &[
        INTEL8086, INTEL186, INTEL386, INTEL486, X64, CMOV, CX8, CMPXCHG16B, ADX, BMI1, BMI2, LZCNT,
        POPCNT, MOVBE, SSE, SSE2, SSE3, SSSE3, SSE4_1, SSE4_2, AES, VAES, PCLMULQDQ,
        VPCLMULQDQ, SHA, GFNI, AVX, AVX2, FMA, F16C, AVX_VNNI, AVX_IFMA, AVX512F, AVX512VL, AVX512BW,
        AVX512DQ, AVX512CD, AVX512_IFMA, AVX512_VBMI, AVX512_VBMI2, AVX512_VNNI, AVX512_BITALG,
        AVX512_VPOPCNTDQ, AVX512_BF16, AVX512_FP16, AVX512_VP2INTERSECT,
    ]
};
/// Those among them that do more, and yet name no other register.
const EXCEPTIONS: &[M] = {
    use M::*;
    &[Wait, Cvtpi2ps, Cvtpi2pd, Xlatb, Sgdt, Sidt, Sldt, Str, Smsw, Lar, Lsl, Vzeroall, Vzeroupper]
};

pub struct Assembler {
    factory: InstructionInfoFactory,
    /// The bytes in this CPU's vector registers.
    widest: usize,
}

impl Assembler {
    pub fn new() -> Assembler {
        Assembler { factory: InstructionInfoFactory::new(), widest: widest_vector() }
    }

    pub fn assemble(&mut self, original: &Instruction) -> Option<Vec<u8>> {
        if !only_computes(original) {
            return None;
        }
        let named = self.factory.info(original).used_registers().iter();
        let named = named.map(|it| it.register().full_register());
        // The decoder does not count the source of `xor eax, eax` as used.
        let operands = (0..original.op_count()).map(|n| original.op_register(n).full_register());
        let taken: Vec<R> = named.chain(operands).collect();
        // An instruction with AH can name no register beyond RDI.
        let mut spare = [R::RSI, R::RDI, R::R8, R::R9, R::R12, R::R13, R::R14, R::R15]
            .into_iter()
            .filter(|it| !taken.contains(it));

        let mut it = *original;
        let has_operand = it.op_kinds().any(|kind| kind == OpKind::Memory);
        let pointer = if has_operand { Some(redirect(&mut it, spare.next()?)) } else { None };
        let is_bit_string = matches!(it.mnemonic(), M::Bt | M::Btc | M::Btr | M::Bts)
            && has_operand
            && it.op1_kind() == OpKind::Register;
        // The real stack pointer is never the guest's, and the number of a bit is kept within the operand.
        let replaced = if is_bit_string { it.op1_register().full_register() } else { R::RSP };
        let stand_in = spare.next()?;
        rename(&mut it, replaced, stand_in);
        let bank = if taken.contains(&R::R11) { spare.next()? } else { R::R11 };

        let info = self.factory.info(&it);
        let mut used = info.used_registers().to_vec();
        used.retain(|it| Some(it.register()) != pointer);
        // To load the low part of a vector register clears the rest, so the widest use comes last.
        used.sort_by_key(|it| it.register().size());
        if !used
            .iter()
            .all(|it| is_in_bank(it.register()) && it.register().full_register() != R::RSP)
            || !info.used_memory().iter().all(|it| Some(it.base()) == pointer)
        {
            return None;
        }
        let plan = Plan { it, used, pointer, bank, replaced, stand_in, is_bit_string };
        plan.encode(self.widest).ok()
    }
}

pub fn widest_vector() -> usize {
    match () {
        () if is_x86_feature_detected!("avx512f") => 64,
        () if is_x86_feature_detected!("avx") => 32,
        () => 16,
    }
}

pub fn is_in_bank(it: R) -> bool {
    it.is_gpr() || it.is_vector_register() || it.is_k()
}

/// As the decoder's `RflagsBits`. It overlooks that a rotation through a whole turn may set overflow.
pub fn flags_modified(it: &Instruction) -> u32 {
    let is_rotation = matches!(it.mnemonic(), M::Rcl | M::Rcr);
    it.rflags_modified() | if is_rotation { iced_x86::RflagsBits::OF } else { 0 }
}

pub fn only_computes(it: &Instruction) -> bool {
    let has_operand = it.op_kinds().any(|kind| kind == OpKind::Memory);
    it.cpuid_features().iter().all(|it| FEATURES.contains(it))
        && !EXCEPTIONS.contains(&it.mnemonic())
        && it.flow_control() == FlowControl::Next
        && !(it.is_privileged() || it.is_stack_instruction() || it.is_string_instruction())
        && !it.is_vsib()
        && (it.rflags_read() | flags_modified(it)) & !ARITHMETIC_FLAGS == 0
        && (!has_operand || (1..=LONGEST_OPERAND).contains(&it.memory_size().size()))
        // A stray prefix may make it an instruction that is newer than the decoder.
        && (it.has_lock_prefix() || !it.has_rep_prefix() && !it.has_repne_prefix())
}

pub fn redirect(it: &mut Instruction, pointer: R) -> R {
    // These have room only for an absolute address.
    it.set_code(match it.code() {
        C::Mov_AL_moffs8 => C::Mov_r8_rm8,
        C::Mov_AX_moffs16 => C::Mov_r16_rm16,
        C::Mov_EAX_moffs32 => C::Mov_r32_rm32,
        C::Mov_RAX_moffs64 => C::Mov_r64_rm64,
        C::Mov_moffs8_AL => C::Mov_rm8_r8,
        C::Mov_moffs16_AX => C::Mov_rm16_r16,
        C::Mov_moffs32_EAX => C::Mov_rm32_r32,
        C::Mov_moffs64_RAX => C::Mov_rm64_r64,
        code => code,
    });
    it.set_memory_base(pointer);
    it.set_memory_index(R::None);
    it.set_memory_index_scale(1);
    it.set_segment_prefix(R::None);
    it.set_memory_displ_size(0);
    it.set_memory_displacement64(0);
    it.set_has_lock_prefix(false);
    it.set_has_rep_prefix(false);
    it.set_has_repne_prefix(false);
    pointer
}

/// `to` is RSI or above.
pub fn rename(it: &mut Instruction, from: R, to: R) {
    for n in 0..it.op_count() {
        let register = it.op_register(n);
        if it.op_kind(n) == OpKind::Register && register.full_register() == from {
            let number = to.number() as u32;
            let renamed = match register.size() {
                1 => R::SPL + (number - 4),
                2 => R::AX + number,
                4 => R::EAX + number,
                _ => to,
            };
            it.set_op_register(n, renamed);
        }
    }
}

/// To swap MXCSR is slow, and moves and packed integers do not need it.
fn uses_mxcsr(it: &Instruction, used: &[UsedRegister]) -> bool {
    if used.iter().any(|it| it.register().is_vector_register()) {
        let name = format!("{:?}", it.mnemonic());
        return !["P", "Vp", "Mov", "Vmov"].iter().any(|it| name.starts_with(it));
    }
    it.op_kinds().any(|kind| kind == OpKind::Memory)
        && it.cpuid_features().iter().any(|it| {
            use CpuidFeature::*;
            matches!(it, SSE | SSE2 | AVX | AVX512F | AVX512DQ | AVX512_FP16)
        })
}

struct Plan {
    it: Instruction,
    used: Vec<UsedRegister>,
    pointer: Option<R>,
    bank: R,
    /// The guest's `replaced` is in `stand_in`.
    replaced: R,
    stand_in: R,
    is_bit_string: bool,
}

impl Plan {
    fn encode(&self, widest: usize) -> Result<Vec<u8>, IcedError> {
        let Plan { it, used, .. } = self;
        let mut encoder = Encoder::new(64);
        let mut emit = |it: Result<Instruction, IcedError>| encoder.encode(&it?, 0).map(drop);
        let plain = |code| Ok(Instruction::with(code));
        let flags = self.field(offset_of!(Bank, flags));
        let mxcsr = uses_mxcsr(it, used).then(|| self.field(offset_of!(Bank, mxcsr)));

        if let Some(pointer) = self.pointer {
            emit(Instruction::with2(C::Mov_r64_rm64, pointer, R::R10))?;
        }
        if self.bank != R::R11 {
            emit(Instruction::with2(C::Mov_r64_rm64, self.bank, R::R11))?;
        }
        if self.is_bit_string {
            let last = 8 * it.memory_size().size() as i32 - 1;
            emit(self.transfer(self.stand_in, widest, false))?;
            emit(Instruction::with2(C::And_rm64_imm8, self.stand_in, last))?;
        }
        // Even flags that are said to be written may be left as they were.
        if it.rflags_read() | flags_modified(it) != 0 {
            emit(Instruction::with2(C::Movzx_r32_rm16, R::EAX, flags))?;
            emit(Instruction::with2(C::Add_AL_imm8, R::AL, 0x7f))?;
            emit(plain(C::Sahf))?;
        }
        for used in used.iter().filter(|_| !self.is_bit_string) {
            if used.access() != OpAccess::Write || used.register().size() < 4 {
                emit(self.transfer(used.register(), widest, false))?;
            }
        }
        if let Some(mxcsr) = mxcsr {
            emit(Instruction::with1(C::Ldmxcsr_m32, mxcsr))?;
        }

        emit(Ok(*it))?;

        for used in used {
            if !matches!(used.access(), OpAccess::Read | OpAccess::CondRead) {
                emit(self.transfer(used.register().full_register(), widest, true))?;
            }
        }
        if flags_modified(it) != 0 {
            emit(plain(C::Lahf))?;
            emit(Instruction::with1(C::Seto_rm8, R::AL))?;
            emit(Instruction::with2(C::Mov_rm16_r16, flags, R::AX))?;
        }
        if let Some(mxcsr) = mxcsr {
            let red_zone = MemoryOperand::with_base_displ(R::RSP, -8);
            emit(Instruction::with1(C::Stmxcsr_m32, mxcsr))?;
            emit(Instruction::with2(C::Mov_rm32_imm32, red_zone, HOST_MXCSR))?;
            emit(Instruction::with1(C::Ldmxcsr_m32, red_zone))?;
        }
        // The caller's SSE code would be slow otherwise.
        if !self.is_legacy() && used.iter().any(|it| it.register().is_vector_register()) {
            emit(plain(C::VEX_Vzeroupper))?;
        }
        emit(Instruction::with2(C::Xor_r32_rm32, R::ECX, R::ECX))?;
        emit(plain(C::Retnq))?;
        Ok(encoder.take_buffer())
    }

    fn is_legacy(&self) -> bool {
        self.it.encoding() == EncodingKind::Legacy
    }

    fn field(&self, offset: usize) -> MemoryOperand {
        MemoryOperand::with_base_displ(self.bank, offset as i64)
    }

    /// Between a register and its place in the bank.
    fn transfer(&self, part: R, widest: usize, is_store: bool) -> Result<Instruction, IcedError> {
        let whole = part.full_register();
        let number = if whole == self.stand_in { self.replaced } else { whole }.number();
        let (n, vector) = (number as u32, offset_of!(Bank, vectors) + 64 * number);
        let (register, offset, load, store) = match part.size().min(widest) {
            _ if part.is_gpr() => {
                (whole, offset_of!(Bank, general) + 8 * number, C::Mov_r64_rm64, C::Mov_rm64_r64)
            }
            _ if part.is_k() => {
                let offset = offset_of!(Bank, masks) + 8 * number;
                (whole, offset, C::VEX_Kmovq_kr_km64, C::VEX_Kmovq_m64_kr)
            }
            _ if self.is_legacy() => {
                (R::XMM0 + n, vector, C::Movups_xmm_xmmm128, C::Movups_xmmm128_xmm)
            }
            16 if n < 16 => {
                (R::XMM0 + n, vector, C::VEX_Vmovups_xmm_xmmm128, C::VEX_Vmovups_xmmm128_xmm)
            }
            32 if n < 16 => {
                (R::YMM0 + n, vector, C::VEX_Vmovups_ymm_ymmm256, C::VEX_Vmovups_ymmm256_ymm)
            }
            _ => (whole, vector, C::EVEX_Vmovups_zmm_k1z_zmmm512, C::EVEX_Vmovups_zmmm512_k1z_zmm),
        };
        match is_store {
            true => Instruction::with2(store, self.field(offset), register),
            false => Instruction::with2(load, register, self.field(offset)),
        }
    }
}
