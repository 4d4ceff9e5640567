//! Recognises the few instructions that a `Vcpu` must treat specially.

use tessellate_types::{Addr, LONGEST_INSTRUCTION};

use crate::PageFault;
use crate::guest_span_at;
use crate::window::access;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Instruction {
    Cpuid {
        len: u64,
    },
    /// `RDTSC`, or `RDTSCP`, which names the core too.
    ReadCounter {
        len: u64,
        names_core: bool,
    },
    PushFlags {
        len: u64,
        width: usize,
    },
    /// `POPF` or `IRET`.
    LoadFlags,
    Other,
}

/// Reads no byte that the CPU would not need too, so a fault here is one that the guest would take.
pub fn at(rip: Addr) -> Result<Instruction, PageFault> {
    let (mut narrow, mut wide) = (false, false);
    for len in 1..=LONGEST_INSTRUCTION as u64 {
        let byte = fetch(rip + (len - 1))?;
        match byte {
            0x66 => narrow = true,
            0x26 | 0x2e | 0x36 | 0x3e | 0x40..=0x4f | 0x64 | 0x65 | 0x67 | 0xf2 | 0xf3 => {}
            0x0f if fetch(rip + len)? == 0xa2 => return Ok(Instruction::Cpuid { len: len + 1 }),
            0x0f if fetch(rip + len)? == 0x31 => {
                return Ok(Instruction::ReadCounter { len: len + 1, names_core: false });
            }
            0x0f if fetch(rip + len)? == 0x01 && fetch(rip + len + 1)? == 0xf9 => {
                return Ok(Instruction::ReadCounter { len: len + 2, names_core: true });
            }
            0x9c => {
                let width = if narrow && !wide { 2 } else { 8 };
                return Ok(Instruction::PushFlags { len, width });
            }
            0x9d | 0xcf => return Ok(Instruction::LoadFlags),
            _ => break,
        }
        // REX.W counts only as the last prefix.
        wide = matches!(byte, 0x48..=0x4f);
    }
    Ok(Instruction::Other)
}

fn fetch(addr: Addr) -> Result<u8, PageFault> {
    let mut byte = [0];
    access::read(guest_span_at(addr), addr, &mut byte)
        .map_err(|copy| PageFault { fetch: true, ..copy.fault })?;
    Ok(byte[0])
}
