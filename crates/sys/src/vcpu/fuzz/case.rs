//! A random instruction, with registers that aim it at the test's data.

use iced_x86::{
    Decoder, DecoderOptions, FlowControl, Instruction, InstructionInfoFactory, Mnemonic, OpKind,
    Register,
};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tessellate_types::{Addr, PAGE_SIZE, Registers, Span, VectorState};

use crate::cpu::host;

pub const DATA_LEN: u64 = 3 * PAGE_SIZE;
/// Each has code in its first page, and data in three that follow a gap and cross a granule's edge.
/// One can be reached by a 32-bit address.
pub const ARENAS: [Addr; 2] = [Addr(0x1000_c000), Addr(0x2000_0000_c000)];
const START: u64 = 0x800;

pub struct Case {
    pub instruction: Instruction,
    pub code: Span,
    pub code_bytes: Vec<u8>,
    pub data: Span,
    pub data_bytes: Vec<u8>,
    pub registers: Registers,
    pub vectors: VectorState,
}

pub fn data_of(arena: Addr) -> Span {
    Span::at(arena + 2 * PAGE_SIZE, DATA_LEN)
}

impl Case {
    pub fn draw(rng: &mut StdRng) -> Case {
        let arena = *ARENAS.choose(rng).unwrap();
        let (code, data, rip) = (arena.page().span(), data_of(arena), arena.0 + START);
        let (mut bytes, instruction) = loop {
            let mut bytes = draw_bytes(rng);
            aim_displacement(&mut bytes, rip, pointer(rng, data));
            let instruction = decoder(&bytes, rip).decode();
            if is_fit(&instruction) {
                break (bytes, instruction);
            }
        };
        bytes.truncate(instruction.len());
        let mut code_bytes = vec![0xcc; PAGE_SIZE as usize];
        code_bytes[START as usize..][..bytes.len()].copy_from_slice(&bytes);
        let mut data_bytes = vec![0; DATA_LEN as usize];
        rng.fill(&mut data_bytes[..]);

        let (registers, vectors) = (draw_registers(rng, rip, data), draw_vectors(rng));
        let mut case = Case { instruction, code, code_bytes, data, data_bytes, registers, vectors };
        case.aim_operand(rng);
        case.aim_branch(code.start.0 + rng.random_range(0..START));
        case
    }

    /// Whether the CPU itself can leave it partly done at a page fault.
    pub fn is_divisible(&self) -> bool {
        self.instruction.is_string_instruction()
            || self.instruction.is_vsib()
            || self.instruction.is_save_restore_instruction()
            || self.instruction.memory_size().size().count_ones() > 1
            || matches!(
                self.instruction.mnemonic(),
                Mnemonic::Enter | Mnemonic::Maskmovq | Mnemonic::Vcvtps2ph
            )
    }

    fn addresses(&self) -> Vec<Option<u64>> {
        let value = |register: Register, _, _| match register {
            Register::FS => Some(self.registers.fs_base),
            _ if register.is_segment_register() => Some(0),
            _ => register
                .is_gpr()
                .then(|| self.registers.general()[register.full_register().number()]),
        };
        let mut info = InstructionInfoFactory::new();
        let used = info.info(&self.instruction).used_memory().iter();
        used.map(|used| used.virtual_address(0, value)).collect()
    }

    fn aim_operand(&mut self, rng: &mut StdRng) {
        let base = self.instruction.memory_base();
        if let (true, Some(&Some(now))) = (base.is_gpr(), self.addresses().first()) {
            let register = &mut *self.registers.general_mut()[base.full_register().number()];
            *register = register.wrapping_add(pointer(rng, self.data).wrapping_sub(now));
        }
        if self.instruction.is_string_instruction() {
            let longest = *[3, 600, 9000].choose(rng).unwrap();
            self.registers.rcx = rng.random_range(0..longest);
            self.registers.rsi = pointer(rng, self.data);
            let overlapping = self.registers.rsi + rng.random_range(0..32) - 8;
            self.registers.rdi = if rng.random() { overlapping } else { pointer(rng, self.data) };
        }
    }

    fn aim_branch(&mut self, target: u64) {
        if self.instruction.flow_control() == FlowControl::Next {
            return;
        }
        if self.instruction.op0_register().is_gpr64() {
            *self.registers.general_mut()[self.instruction.op0_register().number()] = target;
        }
        for at in self.addresses().into_iter().flatten().map(Addr) {
            if self.data.covers(Span::at(at, 8)) {
                let word = &mut self.data_bytes[(at - self.data.start) as usize..][..8];
                word.copy_from_slice(&target.to_le_bytes());
            }
        }
    }
}

/// Often near the edge of a page, and often aligned.
fn pointer(rng: &mut StdRng, data: Span) -> u64 {
    let offset = match rng.random_range(0..4) {
        0 => rng.random_range(1..=3) * PAGE_SIZE - rng.random_range(0..40),
        _ => rng.random_range(0..DATA_LEN),
    };
    data.start.0 + (offset & !*[0, 0, 7, 63].choose(rng).unwrap())
}

/// Reads as this CPU does. With an operand-size prefix, a branch's length depends on the vendor.
fn decoder(bytes: &[u8], rip: u64) -> Decoder<'_> {
    let is_intel = host::cpuid(0, 0)[1].to_le_bytes() == *b"Genu";
    let options = if is_intel { DecoderOptions::NONE } else { DecoderOptions::AMD };
    Decoder::with_ip(64, bytes, rip, options)
}

fn draw_bytes(rng: &mut StdRng) -> Vec<u8> {
    let mut bytes = Vec::new();
    while rng.random_ratio(1, 3) {
        bytes.push(*[0x66, 0x66, 0xf2, 0xf3, 0xf0, 0xf0, 0x64, 0x67, 0x3e].choose(rng).unwrap());
    }
    let [a, b, c]: [u8; 3] = rng.random();
    let (rex, map) = (0x40 | a & 0xf, rng.random_range(1..=3));
    let rex = if rng.random() { &[rex][..] } else { &[] };
    // Most instructions name no second source, and are invalid unless that field is all ones.
    let b = if rng.random() { b | 0x78 } else { b };
    bytes.extend(match rng.random_range(0..16) {
        0..3 => rex.to_vec(),
        3 => [rex, &[*[0xff, 0xc3, 0xc2, 0xc9, 0xe8, 0xa5, 0xaa].choose(rng).unwrap()]].concat(),
        4 if rng.random_ratio(1, 4) => {
            [&[0xf3], rex, &[*[0xa4, 0xa5, 0xaa, 0xab].choose(rng).unwrap()]].concat()
        }
        4..6 => [rex, &[0x0f]].concat(),
        6 => [rex, &[0x0f, *[0x38, 0x3a].choose(rng).unwrap()]].concat(),
        7..10 => vec![0xc4, a & 0xe0 | map, b],
        _ => vec![0x62, a & 0xf0 | map, b | 4, c],
    });
    bytes.extend(rng.random::<[u8; 14]>());
    bytes
}

/// Points an operand at `to`, if it has no base register that could do that.
fn aim_displacement(bytes: &mut [u8], rip: u64, to: u64) {
    let mut decoder = decoder(bytes, rip);
    let instruction = decoder.decode();
    let offsets = decoder.get_constant_offsets(&instruction);
    if !instruction.memory_base().is_gpr() {
        let from = if instruction.is_ip_rel_memory_operand() { instruction.next_ip() } else { 0 };
        let (at, len) = (offsets.displacement_offset(), offsets.displacement_size());
        bytes[at..at + len].copy_from_slice(&to.wrapping_sub(from).to_le_bytes()[..len]);
    }
}

/// Leaves out what gives another answer each time, or could harm the test itself.
fn is_fit(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    let is_far = instruction.is_jmp_far_indirect() || instruction.is_call_far_indirect();
    let loops_for_ever = instruction.op0_kind() == OpKind::NearBranch64
        && (instruction.ip()..instruction.next_ip()).contains(&instruction.near_branch64());
    // After a page fault it would copy what it has already overwritten.
    let is_nested = instruction.mnemonic() == Enter && instruction.immediate8_2nd() & 31 != 0;
    let uses_segments = instruction.op0_register().is_segment_register()
        || instruction.segment_prefix() == Register::GS;
    #[rustfmt::skip]
    let unfit = [
        INVALID, Rdtsc, Rdtscp, Rdrand, Rdseed, Rdpid, Rdpmc, Cpuid, Xgetbv, Lsl, Rdgsbase, Wrgsbase,
        Wrpkru, Xrstor, Xrstor64, Xsave, Xsave64, Xsavec, Xsavec64, Xsaveopt, Xsaveopt64, Xbegin,
        Tpause, Umwait, Sysenter, Retf, Iret, Iretd, Iretq, Lfs, Lgs, Lss, Popf, Popfq, Pushf, Pushfq,
        Syscall, Int, Int1, Int3, Sgdt, Sidt, Sldt, Smsw, Str, Vmcall, Vmmcall,
    ];
    !(is_far
        || loops_for_ever
        || is_nested
        || uses_segments
        || unfit.contains(&instruction.mnemonic()))
}

fn draw_registers(rng: &mut StdRng, rip: u64, data: Span) -> Registers {
    const ARITHMETIC_FLAGS: u64 = 0x8d5;
    let downwards = u64::from(rng.random_ratio(1, 8)) << 10;
    let rflags = 0x202 | rng.random::<u64>() & ARITHMETIC_FLAGS | downwards;
    let fs_base = rng.random_range(0..4) * 64;
    let mut registers = Registers { rip, rflags, fs_base, ..Registers::default() };
    for register in registers.general_mut() {
        *register = match rng.random_range(0..4) {
            0 => rng.random(),
            1 => rng.random_range(0..3),
            _ => pointer(rng, data),
        };
    }
    registers.rsp = pointer(rng, data);
    registers
}

fn draw_vectors(rng: &mut StdRng) -> VectorState {
    let mut state = VectorState::initial();
    let present = crate::cpu::host::xcr0() & VectorState::COMPONENTS;
    for (component, bytes) in
        [(1, 160..416), (2, 576..832), (5, 1088..1152), (6, 1152..1664), (7, 1664..2688)]
    {
        if present >> component & 1 == 1 {
            rng.fill(&mut state.0[bytes]);
        }
    }
    state.0[512] = present as u8;
    state
}
