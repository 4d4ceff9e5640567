//! An addition that is made elsewhere and finished here, against the CPU.

#![allow(unsafe_code)]

use std::arch::asm;

use tessellate_sys::Addition;
use tessellate_types::Registers;

const ARITHMETIC_FLAGS: u64 = 0x8d5;
const VALUES: [u64; 9] =
    [0, 1, 15, 0x7fff_ffff, 0x8000_0000, 0xffff_ffff, i64::MAX as u64, 1 << 63, u64::MAX];

/// Runs the bytes with the word at `rdi` and the operand in `rsi`, natively and then by our means.
macro_rules! compare {
    ($($byte:literal),*) => {
        for (old, rsi) in VALUES.into_iter().flat_map(|old| VALUES.map(|operand| (old, operand))) {
            for rflags in [2, 2 | ARITHMETIC_FLAGS] {
                let (mut word, mut native) = (old, [rsi, rflags]);
                let rdi = &raw mut word as u64;
                // SAFETY: each instruction changes only the word, `rsi` and the arithmetic flags.
                unsafe {
                    asm!("push rdx", "popfq", $(concat!(".byte ", $byte),)* "pushfq", "pop rdx",
                        in("rdi") rdi, inout("rsi") native[0], inout("rdx") native[1]);
                }
                let (code, mut ours) = ([$($byte),*], Registers { rdi, rsi, rflags, ..Registers::default() });
                let addition = Addition::decode(&code, &ours).expect("it is an addition");
                let mask = u64::MAX >> (64 - 8 * addition.word.len());
                addition.finish(old & mask, &mut ours);
                assert_eq!(
                    (old & !mask | addition.result(old & mask), ours.rsi, ours.rflags & ARITHMETIC_FLAGS, ours.rip),
                    (word, native[0], native[1] & ARITHMETIC_FLAGS, code.len() as u64),
                    "{code:x?} on {old:#x} with {rsi:#x}"
                );
            }
        }
    };
}

#[test]
fn registers_and_flags_are_the_cpus() {
    // xadd, add and sub, of 32 and of 64 bits.
    compare!(0xf0, 0x0f, 0xc1, 0x37);
    compare!(0xf0, 0x48, 0x0f, 0xc1, 0x37);
    compare!(0xf0, 0x01, 0x37);
    compare!(0xf0, 0x48, 0x01, 0x37);
    compare!(0xf0, 0x29, 0x37);
    compare!(0xf0, 0x48, 0x29, 0x37);
    // add -1 and sub -128, as immediates that are extended.
    compare!(0xf0, 0x83, 0x07, 0xff);
    compare!(0xf0, 0x48, 0x83, 0x2f, 0x80);
    // inc and dec.
    compare!(0xf0, 0xff, 0x07);
    compare!(0xf0, 0x48, 0xff, 0x0f);
}

#[test]
fn other_instructions_are_left_to_the_cpu() {
    let at = |rdi| Registers { rdi, ..Registers::default() };
    // Unlocked, of 16 bits, a store, and a load.
    for code in [&[0x01, 0x37][..], &[0x66, 0xf0, 0x01, 0x37], &[0x89, 0x37], &[0x8b, 0x37]] {
        assert!(Addition::decode(code, &at(8)).is_none(), "{code:x?}");
    }
    assert!(Addition::decode(&[0xf0, 0x01, 0x37], &at(6)).is_none());
}
