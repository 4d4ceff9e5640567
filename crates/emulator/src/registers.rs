//! General registers by name, with x86's rules for writing a part of one.

use iced_x86::Register;
use tessellate_types::Registers;

pub fn accumulator(bits: u32) -> Register {
    match bits {
        8 => Register::AL,
        16 => Register::AX,
        32 => Register::EAX,
        _ => Register::RAX,
    }
}

pub fn read(registers: &Registers, register: Register) -> u64 {
    let (mask, shift) = field(register);
    *whole(&mut { *registers }, register) >> shift & mask
}

pub fn write(registers: &mut Registers, register: Register, value: u64) {
    let ((mask, shift), whole) = (field(register), whole(registers, register));
    let kept = if register.is_gpr32() { 0 } else { *whole & !(mask << shift) };
    *whole = kept | (value & mask) << shift;
}

fn field(register: Register) -> (u64, u32) {
    let is_high = matches!(register, Register::AH | Register::BH | Register::CH | Register::DH);
    (u64::MAX >> (64 - 8 * register.size()), if is_high { 8 } else { 0 })
}

fn whole(registers: &mut Registers, register: Register) -> &mut u64 {
    match register.full_register() {
        Register::RAX => &mut registers.rax,
        Register::RBX => &mut registers.rbx,
        Register::RCX => &mut registers.rcx,
        Register::RDX => &mut registers.rdx,
        Register::RSI => &mut registers.rsi,
        Register::RDI => &mut registers.rdi,
        Register::RBP => &mut registers.rbp,
        Register::RSP => &mut registers.rsp,
        Register::R8 => &mut registers.r8,
        Register::R9 => &mut registers.r9,
        Register::R10 => &mut registers.r10,
        Register::R11 => &mut registers.r11,
        Register::R12 => &mut registers.r12,
        Register::R13 => &mut registers.r13,
        Register::R14 => &mut registers.r14,
        Register::R15 => &mut registers.r15,
        other => panic!("{other:?} is not a general register"),
    }
}
