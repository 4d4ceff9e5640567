//! Random instructions, run by the emulator and by this machine's CPU, must do exactly the same.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tessellate_emulator::Step;
use tessellate_sys::{Trap, Vcpu, Window};
use tessellate_types::{Addr, CpuModel, PAGE_SIZE, Prot, Registers, Span, Word};

const CODE: Addr = Addr(0x40_0800);
const DATA: Span = Span { start: Addr(0x40_2000), end: Addr(0x40_6000) };
const MIDDLE: u64 = 0x40_3000;
/// Carry, parity, half carry, zero, sign and overflow.
const ARITHMETIC_FLAGS: u64 = 0x8d5;
const RESUME_FLAG: u64 = 1 << 16;

fn edgy(rng: &mut StdRng) -> u64 {
    let edge = 1_u64 << [0, 4, 7, 8, 15, 16, 31, 32, 63].choose(rng).unwrap();
    *[edge, edge - 1, edge.wrapping_neg(), rng.random()].choose(rng).unwrap()
}

/// Many of them point into the data, or are small enough to index it.
#[rustfmt::skip]
fn registers(rng: &mut StdRng) -> Registers {
    let rflags = 0x202 | rng.random::<u64>() & ARITHMETIC_FLAGS;
    let mut any = || match rng.random_range(0..4) {
        0 => MIDDLE + rng.random_range(0..64),
        1 => rng.random_range(0..16),
        _ => edgy(rng),
    };
    Registers {
        rax: any(), rbx: any(), rcx: any(), rdx: any(), rsi: any(), rdi: any(), rbp: any(),
        rsp: any(), r8: any(), r9: any(), r10: any(), r11: any(), r12: any(), r13: any(),
        r14: any(), r15: any(), rip: CODE.0, rflags, fs_base: 0x800, gs_base: 0x1000,
    }
}

/// Any opcode at all, so that whatever the emulator accepts is tried.
fn code(rng: &mut StdRng) -> Vec<u8> {
    let mut code = Vec::new();
    for (prefix, chance) in [(0xf0, 0.1), (0x66, 0.25), (0x67, 0.1), (0xf3, 0.02), (0x2e, 0.05)] {
        code.extend(rng.random_bool(chance).then_some(prefix));
    }
    code.extend(rng.random_bool(0.1).then(|| rng.random_range(0x64..=0x65)));
    code.extend(rng.random_bool(0.6).then(|| rng.random_range(0x40..=0x4f)));
    code.extend(rng.random_bool(0.4).then_some(0x0f));
    code.extend(rng.random::<[u8; 2]>());
    code.extend(rng.random_bool(0.3).then(|| rng.random::<u8>()));
    let displacements = [rng.random_range(-100..100), 0x2800, MIDDLE as i32, rng.random()];
    code.extend(displacements.choose(rng).unwrap().to_le_bytes());
    code.extend(edgy(rng).to_le_bytes());
    code
}

fn data(window: &Window) -> Vec<u8> {
    let mut bytes = vec![0; DATA.len() as usize];
    window.copy_out(DATA.start, &mut bytes);
    bytes
}

#[test]
fn the_emulator_and_the_cpu_agree() {
    let rounds = std::env::var("EMULATOR_ROUNDS").map_or(60_000, |text| text.parse().unwrap());
    let (window, mut rng) = (Window::reserve().unwrap(), StdRng::seed_from_u64(rounds));
    let text = Span::at(CODE.page_floor(), PAGE_SIZE);
    for (span, prot) in [(text, Prot(Prot::READ_WRITE.0 | Prot::EXEC.0)), (DATA, Prot::READ_WRITE)]
    {
        window.set_prot(span, prot).unwrap();
        window.install_zeroes(span, true);
    }
    let (mut vcpu, mut changes, mut done) = (Vcpu::new(&CpuModel::default()), BTreeSet::new(), 0);

    while done < rounds {
        let (code, before) = (code(&mut rng), registers(&mut rng));
        let Some(step) = Step::decode(&code, &before) else { continue };
        // Those without an access are far more common, and would crowd out the rest.
        if step.access.map_or(rng.random_bool(0.9), |(addr, _)| !DATA.contains(addr)) {
            continue;
        }
        window.try_write(CODE, &code).unwrap();

        let (mut emulated, mut expected, mut found) = (before, data(&window), 0);
        if let Some((addr, update)) = step.access {
            let word = Word::around(addr).addr();
            // Like a register, so that comparisons often find them equal.
            let value = *[before.rax, before.rcx, edgy(&mut rng)].choose(&mut rng).unwrap();
            let mut value = value.rotate_left((addr - word) as u32 * 8);
            window.try_write(word, &value.to_le_bytes()).unwrap();
            found = update.apply(addr, &mut value);
            expected[(word - DATA.start) as usize..][..8].copy_from_slice(&value.to_le_bytes());
            let kind = format!("{:?}", update.change).replace(|c: char| !c.is_alphabetic(), "");
            changes.insert((kind, update.bytes));
        }
        step.finish(&mut emulated, found);

        let mut real = before;
        let trap = vcpu.step(&window, &mut real);
        real.rflags &= !RESUME_FLAG;
        let case = format!("{code:02x?} from {before:x?}, finding {found:#x}");
        assert_eq!(trap, Trap::Stepped, "{case}");
        assert_eq!(emulated, real, "{case}");
        assert!(expected == data(&window), "memory differs after {case}");
        done += 1;
    }
    assert_eq!(changes.len(), 8 * 4, "some change was never made at some width: {changes:?}");
}
