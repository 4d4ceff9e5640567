//! Emits host instructions, and records what each means for the guest's registers.

use std::sync::atomic::Ordering::Relaxed;

use iced_x86::Register::{R8, R10, R11, RAX, RCX, RDI, RDX, RSI};
use iced_x86::{Code, Encoder, IcedError, Instruction, MemoryOperand, Register};
use tessellate_types::{Access, Registers};

use crate::layout::slot;
use crate::{Layout, Slots};

pub const JUMP: u8 = 0xe9;
pub const SHORT_JUMP: u8 = 0xeb;
pub const JUMP_IF_RCX_IS_ZERO: u8 = 0xe3;
/// [`Slots::call`](crate::Slots) may ruin these, and finds in `r8` where it was called from.
const RUINED_BY_CALL: [Register; 8] = [RAX, RCX, RDX, RSI, RDI, R8, R10, R11];
const LEA_R8_NEXT: [u8; 7] = [0x4c, 0x8d, 0x05, 0, 0, 0, 0];

/// The guest's state from one host instruction up to the next point.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Point {
    pub(crate) offset: u32,
    /// `None` on the way from an indirect branch, when it is in `r11`.
    rip: Option<u64>,
    /// A bit for each register whose value is in its slot.
    spilled: u16,
    /// The instruction is a `ud2` of ours, which asks for the guest's next one to be translated.
    pub is_exit: bool,
    /// It calls the runtime for want of a line: so many bytes at the hazard, for this access.
    pub wanted: Option<(u8, Access)>,
}

impl Point {
    /// Turns the registers of a thread that stopped here into the guest's own.
    pub fn recover(&self, registers: &mut Registers, slots: &Slots) {
        registers.rip = self.rip.unwrap_or(registers.r11);
        for (number, register) in registers.general_mut().into_iter().enumerate() {
            if self.spilled >> number & 1 == 1 {
                *register = slots.spilled[number].load(Relaxed);
            }
        }
    }

    /// The thread was on its way from an indirect branch.
    pub fn is_indirect(&self) -> bool {
        self.rip.is_none()
    }
}

/// A 32-bit distance in a jump, which is to lead to the translation of `target`.
#[derive(Clone, Copy)]
pub struct Link {
    pub offset: u32,
    pub target: u64,
}

/// A short jump forwards, whose distance is not yet known.
#[must_use]
pub struct Forward(usize);

pub struct Assembler {
    pub layout: Layout,
    /// Of the first byte, in the cache.
    pub start: u32,
    pub bytes: Vec<u8>,
    pub points: Vec<Point>,
    pub links: Vec<Link>,
    rip: Option<u64>,
    spilled: u16,
    wanted: Option<(u8, Access)>,
    encoder: Encoder,
}

impl Assembler {
    pub fn new(layout: Layout, start: u32) -> Assembler {
        let (bytes, points, links) = Default::default();
        let encoder = Encoder::new(64);
        Assembler {
            layout,
            start,
            bytes,
            points,
            links,
            rip: None,
            spilled: 0,
            wanted: None,
            encoder,
        }
    }

    pub fn offset(&self) -> u32 {
        self.start + self.bytes.len() as u32
    }

    /// From here on the guest is about to run the instruction at `rip`.
    pub fn reach(&mut self, rip: u64) {
        self.rip = Some(rip);
    }

    /// From here on it is about to run the one that `r11` names.
    pub fn reach_target(&mut self) {
        self.rip = None;
    }

    /// What follows is reached only by jumps, with these spilled.
    pub fn assume_spilled(&mut self, spilled: &[Register]) {
        self.spilled = spilled.iter().fold(0, |all, register| all | 1 << register.number());
    }

    pub fn spilled(&self) -> Vec<Register> {
        (0..16).filter(|nth| self.spilled >> nth & 1 == 1).map(|nth| Register::RAX + nth).collect()
    }

    pub fn spill(&mut self, register: Register) {
        if self.spilled & 1 << register.number() == 0 {
            self.store(slot::spilled(register), register);
            self.spilled |= 1 << register.number();
        }
    }

    pub fn restore(&mut self, register: Register) {
        if self.spilled & 1 << register.number() != 0 {
            self.load(register, slot::spilled(register));
            self.keep(register);
        }
    }

    /// The register's present value is the guest's from here on.
    pub fn keep(&mut self, register: Register) {
        self.spilled &= !(1 << register.number());
    }

    /// Emits one host instruction.
    pub fn raw(&mut self, bytes: &[u8]) {
        self.mark(false);
        self.bytes.extend(bytes);
    }

    pub fn exit(&mut self) {
        const UD2: [u8; 2] = [0x0f, 0x0b];
        self.mark(true);
        self.bytes.extend(UD2);
    }

    /// Leaves for the runtime. A virtual machine takes several times as long over an [`exit`](Assembler::exit).
    pub fn call(&mut self, wanted: Option<(u8, Access)>) {
        RUINED_BY_CALL.into_iter().for_each(|register| self.spill(register));
        self.raw(&LEA_R8_NEXT);
        self.wanted = wanted;
        self.emit(Instruction::with1(Code::Jmp_rm64, slot::call()));
        self.wanted = None;
    }

    fn mark(&mut self, is_exit: bool) {
        let Assembler { rip, spilled, wanted, .. } = *self;
        let point = Point { offset: self.offset(), rip, spilled, is_exit, wanted };
        if self.points.last().is_none_or(|last| Point { offset: point.offset, ..*last } != point) {
            self.points.push(point);
        }
    }

    pub fn emit(&mut self, instruction: Result<Instruction, IcedError>) {
        self.mark(false);
        let address = self.layout.code + u64::from(self.offset());
        self.encoder.set_buffer(std::mem::take(&mut self.bytes));
        let encoded = instruction.and_then(|it| self.encoder.encode(&it, address));
        encoded.unwrap_or_else(|error| panic!("cannot translate {:#x?}: {error}", self.rip));
        self.bytes = self.encoder.take_buffer();
    }

    pub fn load(&mut self, to: Register, from: MemoryOperand) {
        self.emit(Instruction::with2(Code::Mov_r64_rm64, to, from));
    }

    pub fn store(&mut self, to: MemoryOperand, from: Register) {
        self.emit(Instruction::with2(Code::Mov_rm64_r64, to, from));
    }

    pub fn lea(&mut self, to: Register, from: MemoryOperand) {
        self.emit(Instruction::with2(Code::Lea_r64_m, to, from));
    }

    pub fn rotate_right(&mut self, to: Register, from: Register, bits: u32) {
        self.emit(Instruction::with3(Code::VEX_Rorx_r64_rm64_imm8, to, from, bits));
    }

    pub fn set(&mut self, to: Register, value: u64) {
        self.emit(match u32::try_from(value) {
            Ok(value) => Instruction::with2(Code::Mov_r32_imm32, to.full_register32(), value),
            Err(_) => Instruction::with2(Code::Mov_r64_imm64, to, value),
        });
    }

    /// Emits a jump, conditional or not, to the translation of `target`.
    pub fn link(&mut self, opcode: &[u8], target: u64) {
        const IGNORED_PREFIX: u8 = 0x2e;
        self.mark(false);
        // It is rewritten while other cores run it, so it must lie in one aligned word.
        while (self.offset() as usize + opcode.len()) % 8 > 4 {
            self.bytes.push(IGNORED_PREFIX);
        }
        self.bytes.extend(opcode);
        self.links.push(Link { offset: self.offset(), target });
        self.bytes.extend([0; 4]);
    }

    /// Fills in a link's distance.
    pub fn aim(&mut self, link: u32, at: u32) {
        self.bytes[(link - self.start) as usize..][..4].copy_from_slice(&distance(link, at));
    }

    pub fn jump_forward(&mut self, opcode: &[u8]) -> Forward {
        self.raw(opcode);
        self.bytes.push(0);
        Forward(self.bytes.len())
    }

    pub fn land(&mut self, Forward(after): Forward) {
        let distance = i8::try_from(self.bytes.len() - after).expect("the jump is short");
        self.bytes[after - 1] = distance as u8;
    }

    /// Puts a constant here, for the instruction that `refer_forward` emitted.
    pub fn place_constant(&mut self, reference: u32, value: u64) {
        self.aim(reference, self.offset());
        self.bytes.extend(value.to_le_bytes());
    }

    /// Emits an instruction that ends with the distance to a constant, and says where that is.
    pub fn refer_forward(&mut self, opcode: &[u8]) -> u32 {
        self.raw(opcode);
        self.bytes.extend([0; 4]);
        self.offset() - 4
    }
}

/// What to put in the last four bytes of an instruction, at `link`, for it to refer to `to`.
pub fn distance(link: u32, to: u32) -> [u8; 4] {
    to.wrapping_sub(link + 4).to_le_bytes()
}

pub fn at(base: Register, displacement: i64) -> MemoryOperand {
    MemoryOperand::with_base_displ(base, displacement)
}
