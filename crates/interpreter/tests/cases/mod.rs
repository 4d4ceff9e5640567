//! Random instructions, and states in which many of them can run.

use iced_x86::{Decoder, EncodingKind, Instruction, Register};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tessellate_types::{Addr, Registers, Span, VectorState};

pub const CODE: Addr = Addr(0x40_0800);
pub const DATA: Span = Span { start: Addr(0x40_2000), end: Addr(0x40_4000) };

#[derive(Clone, PartialEq)]
pub struct State {
    pub registers: Registers,
    pub vectors: VectorState,
    pub data: Vec<u8>,
}

/// Many are small enough to be an index, or are about to overflow, or are special as floats.
pub fn value(rng: &mut SmallRng) -> u64 {
    let edge = 1_u64 << [0, 7, 8, 15, 16, 31, 32, 52, 63].choose(rng).unwrap();
    let float = f64::from(rng.random_range(-9..9)).to_bits();
    *[
        edge,
        edge - 1,
        edge.wrapping_neg(),
        rng.random(),
        rng.random(),
        rng.random_range(0..70),
        float,
    ]
    .choose(rng)
    .unwrap()
}

pub fn state(rng: &mut SmallRng, data: &[u8], has: u64) -> State {
    let rflags = 0x202 | rng.random::<u64>() & 0x8d5 | u64::from(rng.random_bool(0.2)) << 10;
    let mut registers = Registers { rip: CODE.0, rflags, fs_base: 0x800, ..Registers::default() };
    let pointers = rng.random_range(0.2..0.9);
    for register in registers.general_mut() {
        let offset = rng.random_range(0..DATA.len()) & [!0, !15, !63].choose(rng).unwrap();
        *register = if rng.random_bool(pointers) { DATA.start.0 + offset } else { value(rng) };
    }
    let (VectorState(mut vectors), are_indices) = (VectorState::initial(), rng.random_bool(0.2));
    let ranges = [(1, 160..416), (2, 576..832), (5, 1088..1152), (6, 1152..1664), (7, 1664..2688)];
    for (component, range) in ranges.into_iter().filter(|it| has >> it.0 & 1 == 1) {
        vectors[512] |= 1 << component;
        for word in vectors[range].as_chunks_mut().0 {
            let index = rng.random_range(-40..40_i64) as u64;
            *word = if are_indices { index } else { value(rng) }.to_le_bytes();
        }
    }
    let masked = if rng.random_bool(0.9) { 0x1f80 } else { 0 };
    vectors[24..26].copy_from_slice(&(rng.random::<u16>() | masked).to_le_bytes());
    State { registers, vectors: VectorState(vectors), data: data.to_vec() }
}

/// Random bytes after the start of one of the encodings.
fn bytes(rng: &mut SmallRng, encoding: EncodingKind) -> Vec<u8> {
    let prefixes = [(0xf0, 0.05), (0x67, 0.04), (0x64, 0.04), (0x65, 0.01), (0x2e, 0.01)];
    let mut code: Vec<u8> =
        prefixes.iter().filter(|it| rng.random_bool(it.1)).map(|it| it.0).collect();
    let [a, b, c] = rng.random::<[u8; 3]>();
    // Many instructions are valid only if they name no further register.
    let unused = if rng.random_bool(0.5) { 0x78 } else { 0 };
    match encoding {
        EncodingKind::Legacy => {
            let prefixes = [(0x66, 0.3), (0xf3, 0.12), (0xf2, 0.12)];
            code.extend(prefixes.iter().filter(|it| rng.random_bool(it.1)).map(|it| it.0));
            code.extend(rng.random_bool(0.5).then_some(0x40 | a & 15));
            let escapes: [&[u8]; 6] = [&[], &[], &[0x0f], &[0x0f], &[0x0f, 0x38], &[0x0f, 0x3a]];
            code.extend(*escapes.choose(rng).unwrap());
        }
        EncodingKind::VEX => code.extend([0xc4, a & 0xe0 | rng.random_range(1..4), b | unused]),
        _ => {
            let map = [1, 1, 2, 2, 3, 5, 6].choose(rng).unwrap();
            code.extend([0x62, a & 0xf0 | map, b | 4 | unused, c | unused & 8]);
        }
    }
    code.extend(rng.random::<[u8; 15]>());
    code
}

pub fn instruction(rng: &mut SmallRng) -> (Vec<u8>, Instruction) {
    use EncodingKind::*;
    let encoding = *[Legacy, Legacy, VEX, EVEX].choose(rng).unwrap();
    loop {
        let mut code = bytes(rng, encoding);
        let mut decoder = Decoder::with_ip(64, &code, CODE.0, 0);
        let it = decoder.decode();
        let offsets = decoder.get_constant_offsets(&it);
        // Few random displacements would lead to the data.
        if offsets.displacement_size() >= 4 && rng.random_bool(0.9) {
            let near = match it.memory_base() {
                Register::None => DATA.start.0,
                Register::RIP | Register::EIP => DATA.start - CODE,
                _ => 0,
            };
            let (near, size) = (near + rng.random_range(0..8) * 64, offsets.displacement_size());
            code[offsets.displacement_offset()..][..size]
                .copy_from_slice(&near.to_le_bytes()[..size]);
        }
        if !it.is_invalid() || rng.random_bool(0.0005) {
            return (code, it);
        }
    }
}
