//! Random bytes must never stop the interpreter, and what it claims to know must be what this
//! machine's CPU computes.

use iced_x86::{FlowControl, Mnemonic as M};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tessellate_sys::{Trap, Vcpu, Window};
use tessellate_types::{Addr, CpuModel, Extent, PAGE_SIZE, PageSet, Prot, Span};

use super::*;
use crate::{Interpreter, Peek, Present};

const CODE: Addr = Addr(0x40_0800);
const DATA: Span = Span { start: Addr(0x40_2000), end: Addr(0x40_6000) };

impl Peek for &Window {
    fn present(&mut self, _: Extent) -> Present {
        Present { readable: PageSet::ALL, ..Present::default() }
    }

    fn load(&mut self, word: Addr) -> Option<u64> {
        let mut bytes = [0; 8];
        self.try_read(word, &mut bytes).ok().map(|()| u64::from_le_bytes(bytes))
    }
}

/// Many point into the data, are small enough to index it, or are about to overflow.
#[rustfmt::skip]
fn registers(rng: &mut StdRng) -> Registers {
    let rflags = 0x202 | rng.random::<u64>() & 0x8d5;
    let mut any = || {
        let edge = 1_u64 << [0, 7, 8, 15, 16, 31, 32, 63].choose(rng).unwrap();
        let (small, pointer) = (rng.random_range(0..16), DATA.start.0 + rng.random_range(0..8192));
        *[edge, edge - 1, edge.wrapping_neg(), rng.random(), small, pointer, pointer].choose(rng).unwrap()
    };
    Registers {
        rax: any(), rbx: any(), rcx: any(), rdx: any(), rsi: any(), rdi: any(), rbp: any(),
        rsp: any(), r8: any(), r9: any(), r10: any(), r11: any(), r12: any(), r13: any(),
        r14: any(), r15: any(), rip: CODE.0, rflags, fs_base: 0x800, gs_base: 0,
    }
}

fn code(rng: &mut StdRng) -> Vec<u8> {
    let prefixes = [(0xf3, 0.05), (0x66, 0.2), (0x67, 0.05), (0x64, 0.05)];
    let mut code: Vec<u8> =
        prefixes.iter().filter(|(_, chance)| rng.random_bool(*chance)).map(|it| it.0).collect();
    code.extend(rng.random_bool(0.6).then(|| rng.random_range(0x40..=0x4f)));
    code.extend(rng.random_bool(0.3).then_some(0x0f));
    code.extend(rng.random::<[u8; 32]>());
    code
}

#[test]
fn the_interpreter_and_the_cpu_agree() {
    let (window, mut rng) = (Window::reserve().unwrap(), StdRng::seed_from_u64(1));
    let text = Span::at(CODE.page_floor(), PAGE_SIZE);
    for (span, prot) in [(text, Prot::READ_WRITE.0 | Prot::EXEC.0), (DATA, Prot::READ_WRITE.0)] {
        window.set_prot(span, Prot(prot)).unwrap();
        window.install(span.start, &Vec::from_iter((0..span.len()).map(|_| rng.random())), true);
    }
    let (mut vcpu, mut computed) = (Vcpu::new(&CpuModel::default()), 0);

    for _ in 0..60_000 {
        let mut real = registers(&mut rng);
        let before = real.general();
        window.try_write(CODE, &code(&mut rng)).unwrap();
        let mut interpreter = Interpreter::default();
        let mut peek = &window;
        let mut run = interpreter.start(&real, &mut peek);
        let is_alive = run.step();
        let cpu = run.cpu;
        run.advance(10);
        if !is_alive {
            continue;
        }
        let instruction = interpreter.code[0].decoded.instruction;
        let is_plain = instruction.flow_control() == FlowControl::Next
            && !instruction.is_string_instruction()
            && !instruction.op0_register().is_segment_register()
            && !matches!(instruction.mnemonic(), M::Cmpxchg | M::Popf | M::Popfq | M::Lfs | M::Lgs);
        // A step over an instruction that the kernel emulates takes in the next one too.
        if !is_plain
            || !matches!(vcpu.step(&window, &mut real), Trap::Stepped)
            || real.rip != cpu.rip
        {
            continue;
        }
        for (number, value) in real.general().into_iter().enumerate() {
            let claimed = cpu.whole(number);
            assert!(claimed.is_none_or(|it| it == value), "{:?}, {number}", instruction.code());
            computed += u32::from(claimed.is_some_and(|it| it != before[number]));
        }
        if matches!(instruction.mnemonic(), M::Add | M::Sub | M::Cmp | M::And | M::Test) {
            for condition in ConditionCode::values() {
                let (claimed, truth) = (cpu.holds(condition), Cpu::new(&real).holds(condition));
                assert!(claimed.is_none() || claimed == truth, "{:?}", instruction.code());
            }
        }
    }
    assert!(computed > 5000, "only {computed} results were known");
}
