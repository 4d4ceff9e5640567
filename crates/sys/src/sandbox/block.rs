//! Compiles the instructions from one address up to a jump.
//!
//! `rsp` points at the [`State`], and `r10` and `r11` are ours. The guest's three stay in the bank.

use std::mem::offset_of;

use iced_x86::Register::{self, AH, AL, BH, R8, R9, R10, R10D, R11, R11D, RAX, RBP, RDI, RSI, RSP};
use iced_x86::{
    Code as C, Encoder, EncodingKind, IcedError, Instruction, InstructionInfoFactory,
    MemoryOperand, Mnemonic as M, OpAccess, OpKind,
};
use tessellate_types::{Access, Addr, PAGE_SIZE};

use super::gate::{ENTRIES, State, Table};
use super::{Miss, Site, flags};
use crate::stubs::assemble::{is_in_bank, only_computes, redirect, rename};

const LONGEST_BLOCK: usize = 48;
const IN_BANK: [Register; 3] = [R10, R11, RSP];
const JUMP: &[u8] = &[0xe9];
const JUMP_IF_ABOVE: &[u8] = &[0x0f, 0x87];
const JUMP_IF_NEGATIVE: &[u8] = &[0x0f, 0x88];
const JUMP_IF_UNEQUAL: &[u8] = &[0x0f, 0x85];

pub struct Block<'a> {
    /// Of the first byte, in the sandbox's code.
    pub start: usize,
    pub bytes: Vec<u8>,
    pub sites: &'a mut Vec<Site>,
    /// For each site that it has added, the end of the jump that leads there.
    pub exits: Vec<usize>,
    pub uses_wide_vectors: bool,
    pub info: &'a mut InstructionInfoFactory,
    pub decode: &'a mut dyn FnMut(u64) -> Option<Instruction>,
}

type Emitted = Result<(), IcedError>;

impl Block<'_> {
    pub fn compile(&mut self, mut rip: u64) -> Emitted {
        let mut cost_at = 0;
        self.keeping_flags(rip, |a| {
            a.emit(Instruction::with2(C::Sub_rm64_imm8, field(offset_of!(State, budget)), 1))?;
            cost_at = a.bytes.len() - 1;
            a.exit(JUMP_IF_NEGATIVE, |resume| Site::Spent { resume })
        })?;
        for count in 1.. {
            let Some(it) = (self.decode)(rip).filter(|_| count <= LONGEST_BLOCK) else {
                self.link(JUMP, rip)?;
                break;
            };
            self.bytes[cost_at] = count as u8;
            if !self.instruction(it)? {
                break;
            }
            rip = it.next_ip();
        }
        for (site, end) in (self.sites.len() - self.exits.len()..).zip(self.exits.clone()) {
            let distance = (self.bytes.len() - end) as u32;
            self.bytes[end - 4..end].copy_from_slice(&distance.to_le_bytes());
            self.emit(Instruction::with2(C::Mov_r32_imm32, R10D, site as u32))?;
            self.emit(Instruction::with1(C::Jmp_rm64, field(offset_of!(State, leave))))?;
        }
        Ok(())
    }

    /// Returns whether the block goes on.
    fn instruction(&mut self, it: Instruction) -> Result<bool, IcedError> {
        let (rip, next, target) = (it.ip(), it.next_ip(), it.near_branch64());
        match it.code() {
            _ if is_hint(&it) => {}
            _ if it.is_jcc_short_or_near() => {
                // The library numbers the conditions as the CPU does, but from one.
                self.link(&[0x0f, 0x7f + it.condition_code() as u8], target)?;
                if target < next {
                    return self.link(JUMP, next).map(|()| false);
                }
            }
            C::Jmp_rel8_64 | C::Jmp_rel32_64 => return self.link(JUMP, target).map(|()| false),
            C::Call_rel32_64 => {
                self.push(rip, |a| a.set(R10, next))?;
                return self.link(JUMP, target).map(|()| false);
            }
            C::Jmp_rm64 | C::Call_rm64 => {
                self.stash_operand(&it)?;
                if it.code() == C::Call_rm64 {
                    self.push(rip, |a| a.set(R10, next))?;
                }
                self.load(R11, spilled(R11))?;
                return self.jump_indirectly().map(|()| false);
            }
            C::Retnq => {
                self.pop(rip, RSP)?;
                return self.jump_indirectly().map(|()| false);
            }
            C::Pushq_imm8 | C::Pushq_imm32 => self.push(rip, |a| a.set(R10, it.immediate(0)))?,
            C::Push_r64 => self.push(rip, |a| a.read_register(R10, it.op0_register()))?,
            C::Pop_r64 => {
                self.pop(rip, RSP)?;
                self.write_register(it.op0_register(), R11)?;
            }
            C::Leaveq => {
                self.pop(rip, RBP)?;
                self.write_register(RBP, R11)?;
            }
            _ if self.can_compute(&it) => self.compute(it)?,
            _ => return self.exit(JUMP, |_| Site::Unsupported { rip }).map(|()| false),
        }
        Ok(true)
    }

    /// Whether it touches nothing but the bank's registers and the bytes of one operand.
    fn can_compute(&mut self, it: &Instruction) -> bool {
        let info = self.info.info(it);
        match it.mnemonic() {
            M::Lea | M::Vzeroupper => true,
            M::Ldmxcsr | M::Vldmxcsr | M::Stmxcsr | M::Vstmxcsr => false,
            M::Bt | M::Btc | M::Btr | M::Bts
                if has_operand(it) && it.op1_kind() == OpKind::Register =>
            {
                false
            }
            _ => {
                only_computes(it)
                    && info.used_memory().len() == usize::from(has_operand(it))
                    && (0..it.op_count()).all(|n| !it.op_register(n).is_segment_register())
                    && info.used_registers().iter().all(|used| {
                        is_in_bank(used.register())
                            || (used.register(), used.access()) == (Register::FS, OpAccess::Read)
                    })
            }
        }
    }

    fn compute(&mut self, mut it: Instruction) -> Emitted {
        let info = self.info.info(&it);
        let is_read = |access| matches!(access, OpAccess::Read | OpAccess::CondRead);
        let reads_only = info.used_memory().first().map(|used| is_read(used.access()));
        self.uses_wide_vectors |= it.encoding() != EncodingKind::Legacy
            && info.used_registers().iter().any(|used| !used.register().is_gpr());
        let named = Vec::from_iter((0..it.op_count()).map(|n| it.op_register(n).full_register()));
        let written = (0..it.op_count()).filter(|&n| !is_read(info.op_access(n)));
        let written = Vec::from_iter(written.map(|n| named[n as usize]));

        // An instruction with AH can name no register beyond RDI. None uses these without naming them.
        let has_high_byte = (0..it.op_count()).any(|n| (AH..=BH).contains(&it.op_register(n)));
        let mut spare = [R10, RSI, RDI, R8, R9]
            .into_iter()
            .filter(|register| !(named.contains(register) || has_high_byte && *register >= R8));
        let mut borrowed = Vec::new();
        let mut borrow = |a: &mut Self| {
            let register = spare.next().expect("no instruction names so many");
            if register != R10 {
                borrowed.push(register);
                a.store(spilled(register), register)?;
            }
            Ok(register)
        };
        let uses_pointer = has_operand(&it);
        if uses_pointer {
            self.address(&it)?;
            if let Some(reads_only) = reads_only {
                let access = if reads_only { Access::Read } else { Access::Write };
                self.check(it.ip(), it.memory_size().size(), access)?;
            }
            let pointer = if has_high_byte { borrow(self)? } else { R11 };
            if pointer != R11 {
                self.write_register(pointer, R11)?;
            }
            redirect(&mut it, pointer);
        }
        let mut results = Vec::new();
        for register in IN_BANK.into_iter().filter(|register| named.contains(register)) {
            let is_taken = register == RSP || register == R11 && uses_pointer;
            let stand_in = if is_taken { borrow(self)? } else { register };
            self.read_register(stand_in, register)?;
            rename(&mut it, register, stand_in);
            results.extend(written.contains(&register).then_some((register, stand_in)));
        }
        self.emit(Ok(it))?;
        results.into_iter().try_for_each(|(to, from)| self.write_register(to, from))?;
        borrowed.into_iter().try_for_each(|register| self.load(register, spilled(register)))
    }

    /// Leaves in `r11` the guest's address of the operand.
    fn address(&mut self, it: &Instruction) -> Emitted {
        let (mut base, mut index) = (it.memory_base(), it.memory_index());
        let displacement = it.memory_displacement64();
        if it.is_ip_rel_memory_operand() || (base, index) == (Register::None, Register::None) {
            self.set(R11, displacement)?;
        } else {
            for (term, ours, half) in [(&mut base, R11, R11D), (&mut index, R10, R10D)] {
                if IN_BANK.contains(&term.full_register()) {
                    self.read_register(ours, term.full_register())?;
                    *term = if term.is_gpr32() { half } else { ours };
                }
            }
            let (scale, size) = (it.memory_index_scale(), it.memory_displ_size().min(1));
            let displacement = i64::from(displacement as i32);
            let sum =
                MemoryOperand::new(base, index, scale, displacement, size, false, Register::None);
            self.emit(Instruction::with2(C::Lea_r64_m, R11, sum))?;
        }
        if it.segment_prefix() == Register::FS && it.mnemonic() != M::Lea {
            self.load(R10, field(offset_of!(State, fs_base)))?;
            let sum = MemoryOperand::with_base_index(R11, R10);
            self.emit(Instruction::with2(C::Lea_r64_m, R11, sum))?;
        }
        Ok(())
    }

    /// Turns the guest's address in `r11` into the host's, of `len` bytes that allow the access.
    fn check(&mut self, rip: u64, len: usize, access: Access) -> Emitted {
        let [page, copy] = entry(match access {
            Access::Read => offset_of!(State, readable),
            Access::Write => offset_of!(State, writable),
        });
        let miss = Miss { instruction: Addr(rip), len: len as u8, access };
        self.keeping_flags(rip, |a| {
            a.emit(Instruction::with2(C::Mov_r32_rm32, R10D, R11D))?;
            a.emit(Instruction::with2(C::Shr_rm32_imm8, R10D, PAGE_SIZE.ilog2()))?;
            a.emit(Instruction::with2(C::And_rm32_imm32, R10D, ENTRIES as u32 - 1))?;
            a.store(spilled(R10), R11)?;
            a.emit(Instruction::with2(C::Sub_r64_rm64, R11, page))?;
            a.emit(Instruction::with2(C::Cmp_rm64_imm32, R11, PAGE_SIZE as i32 - len as i32))?;
            a.exit(JUMP_IF_ABOVE, |resume| Site::Miss { miss, resume })?;
            a.emit(Instruction::with2(C::Add_r64_rm64, R11, copy))?;
            let resume = a.start + a.bytes.len();
            *a.sites.last_mut().expect("it was just added") = Site::Miss { miss, resume };
            Ok(())
        })
    }

    /// `value` leaves it in `r10`.
    fn push(&mut self, rip: u64, value: impl FnOnce(&mut Self) -> Emitted) -> Emitted {
        self.offset_register(R11, RSP, -8)?;
        self.check(rip, 8, Access::Write)?;
        value(self)?;
        self.store(MemoryOperand::with_base(R11), R10)?;
        self.offset_register(R10, RSP, -8)?;
        self.write_register(RSP, R10)
    }

    /// Into `r11`.
    fn pop(&mut self, rip: u64, top: Register) -> Emitted {
        self.read_register(R11, top)?;
        self.load_through(rip)?;
        self.offset_register(R10, top, 8)?;
        self.write_register(RSP, R10)
    }

    fn load_through(&mut self, rip: u64) -> Emitted {
        self.check(rip, 8, Access::Read)?;
        self.load(R11, MemoryOperand::with_base(R11))
    }

    /// Leaves it where `r11` would be spilled.
    fn stash_operand(&mut self, it: &Instruction) -> Emitted {
        if has_operand(it) {
            self.address(it)?;
            self.load_through(it.ip())?;
        } else {
            self.read_register(R11, it.op0_register())?;
        }
        self.store(spilled(R11), R11)
    }

    /// To the guest's address in `r11`.
    fn jump_indirectly(&mut self) -> Emitted {
        let [target, block] = entry(offset_of!(State, targets));
        self.emit(Instruction::with2(C::Mov_r32_rm32, R10D, R11D))?;
        self.emit(Instruction::with2(C::And_rm32_imm32, R10D, ENTRIES as u32 - 1))?;
        self.emit(Instruction::with2(C::Cmp_r64_rm64, R11, target))?;
        self.exit(JUMP_IF_UNEQUAL, |_| Site::Indirect)?;
        self.emit(Instruction::with1(C::Jmp_rm64, block))
    }

    fn keeping_flags(&mut self, rip: u64, body: impl FnOnce(&mut Self) -> Emitted) -> Emitted {
        if !flags::are_live(rip, self.decode) {
            return body(self);
        }
        self.store(spilled(RAX), RAX)?;
        self.emit(Ok(Instruction::with(C::Lahf)))?;
        self.emit(Instruction::with1(C::Seto_rm8, AL))?;
        body(self)?;
        self.emit(Instruction::with2(C::Add_AL_imm8, AL, 0x7f))?;
        self.emit(Ok(Instruction::with(C::Sahf)))?;
        self.load(RAX, spilled(RAX))
    }

    fn link(&mut self, opcode: &[u8], target: u64) -> Emitted {
        self.exit(opcode, |end| Site::Link { end, target })
    }

    /// Emits a jump to a way out. `site` is told where the jump ends.
    fn exit(&mut self, opcode: &[u8], site: impl FnOnce(usize) -> Site) -> Emitted {
        self.bytes.extend(opcode.iter().chain(&[0; 4]));
        self.exits.push(self.bytes.len());
        self.sites.push(site(self.start + self.bytes.len()));
        Ok(())
    }

    fn offset_register(&mut self, ours: Register, guests: Register, by: i64) -> Emitted {
        self.read_register(ours, guests)?;
        self.emit(Instruction::with2(C::Lea_r64_m, ours, MemoryOperand::with_base_displ(ours, by)))
    }

    fn read_register(&mut self, ours: Register, guests: Register) -> Emitted {
        match IN_BANK.contains(&guests) {
            true => self.load(ours, in_bank(guests)),
            false => self.emit(Instruction::with2(C::Mov_r64_rm64, ours, guests)),
        }
    }

    fn write_register(&mut self, guests: Register, ours: Register) -> Emitted {
        match IN_BANK.contains(&guests) {
            true => self.store(in_bank(guests), ours),
            false => self.emit(Instruction::with2(C::Mov_r64_rm64, guests, ours)),
        }
    }

    fn set(&mut self, to: Register, value: u64) -> Emitted {
        self.emit(Instruction::with2(C::Mov_r64_imm64, to, value))
    }

    fn load(&mut self, to: Register, from: MemoryOperand) -> Emitted {
        self.emit(Instruction::with2(C::Mov_r64_rm64, to, from))
    }

    fn store(&mut self, to: MemoryOperand, from: Register) -> Emitted {
        self.emit(Instruction::with2(C::Mov_rm64_r64, to, from))
    }

    fn emit(&mut self, instruction: Result<Instruction, IcedError>) -> Emitted {
        let mut encoder = Encoder::new(64);
        encoder.set_buffer(std::mem::take(&mut self.bytes));
        encoder.encode(&instruction?, 0)?;
        self.bytes = encoder.take_buffer();
        Ok(())
    }
}

/// It has no effect on one thread's private memory.
fn is_hint(it: &Instruction) -> bool {
    use M::*;
    matches!(it.mnemonic(), Nop | Endbr64 | Pause | Lfence | Sfence | Mfence)
        || matches!(it.mnemonic(), Prefetcht0 | Prefetcht1 | Prefetcht2 | Prefetchnta | Prefetchw)
}

fn has_operand(it: &Instruction) -> bool {
    it.op_kinds().any(|kind| kind == OpKind::Memory)
}

fn field(offset: usize) -> MemoryOperand {
    MemoryOperand::with_base_displ(RSP, offset as i64)
}

fn in_bank(register: Register) -> MemoryOperand {
    field(offset_of!(State, bank.general) + 8 * register.number())
}

fn spilled(register: Register) -> MemoryOperand {
    field(offset_of!(State, spilled) + 8 * register.number())
}

/// The key and the value that `r10` chooses.
fn entry(table: usize) -> [MemoryOperand; 2] {
    [offset_of!(Table, keys), offset_of!(Table, values)].map(|offset| {
        MemoryOperand::with_base_index_scale_displ_size(RSP, R10, 8, (table + offset) as i64, 1)
    })
}
