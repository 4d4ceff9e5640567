//! Random instructions, held against this machine's CPU. `INTERPRETER_SEEDS=A..B` chooses the cases.
//!
//! An exact run must leave every register and byte as the CPU does, or stop with nothing changed.
//! A run with some inputs unknown, and spoilt, must be right about all that it claims to know.

mod cases;

use std::collections::{BTreeMap, BTreeSet};

use cases::{CODE, DATA, State, instruction, state, value};
use iced_x86::{EncodingKind, Instruction, Mnemonic as M, Register};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tessellate_interpreter::{Bus, Code, Cpu, Exact, Flow, Memory, Parts, Refused, Stop};
use tessellate_sys::{Trap, Vcpu, Window};
use tessellate_types::{Access, Addr, CpuModel, PAGE_SIZE, Prot, Span};

const FLAGS: [u32; 6] = [11, 7, 6, 4, 0, 2];

struct Flat<'a> {
    code: &'a [u8],
    data: &'a mut [u8],
    /// How many times another thread gets in before a locked instruction ends.
    races: u32,
    is_read_only: bool,
}

fn within(addr: u64, len: usize) -> Option<std::ops::Range<usize>> {
    let start = addr.checked_sub(DATA.start.0).filter(|&it| it <= DATA.len() - len as u64)?;
    Some(start as usize..start as usize + len)
}

impl Memory for Flat<'_> {
    fn fetch(&mut self, _: Addr, into: &mut [u8; 15]) -> usize {
        into.copy_from_slice(&self.code[..15]);
        15
    }

    fn load(&mut self, addr: Addr, into: &mut [u8], _: Access) -> Result<(), Refused> {
        into.copy_from_slice(&self.data[within(addr.0, into.len()).ok_or(Refused)?]);
        Ok(())
    }

    fn store(&mut self, addr: Addr, bytes: &[u8], mask: u64) -> Result<(), Refused> {
        let range = within(addr.0, bytes.len()).filter(|_| !self.is_read_only).ok_or(Refused)?;
        let chosen = range.zip(bytes).enumerate().filter(|it| mask >> it.0 & 1 == 1);
        chosen.for_each(|(_, (at, &byte))| self.data[at] = byte);
        Ok(())
    }

    fn compare_exchange(&mut self, addr: Addr, old: &[u8], new: &[u8]) -> Result<bool, Refused> {
        assert_eq!(old, &self.data[within(addr.0, old.len()).unwrap()]);
        // A lock across two lines would stall the whole machine when the CPU ran it.
        if addr.0 % 64 + old.len() as u64 > 64 {
            return Err(Refused);
        }
        if self.races > 0 {
            self.races -= 1;
            return Ok(false);
        }
        self.store(addr, new, !0).map(|()| true)
    }

    fn fence(&mut self) {}
}

/// Memory in which bytes may be unknown.
struct Hazy<'a> {
    flat: Flat<'a>,
    is_known: Vec<bool>,
}

impl Bus for Hazy<'_> {
    const IS_EXACT: bool = false;

    fn load(&mut self, addr: u64, into: &mut [u8], access: Access) -> Result<bool, Stop> {
        let is_known =
            within(addr, into.len()).is_some_and(|it| !self.is_known[it].contains(&false));
        into.fill(0xa5);
        Ok(is_known && self.flat.load(Addr(addr), into, access).is_ok())
    }

    fn store(&mut self, addr: u64, bytes: &[u8], mask: u64, is_known: bool) -> Result<(), Stop> {
        let chosen = within(addr, bytes.len()).into_iter().flatten().enumerate();
        chosen.filter(|it| mask >> it.0 & 1 == 1).for_each(|it| self.is_known[it.1] = is_known);
        _ = self.flat.store(Addr(addr), bytes, mask);
        Ok(())
    }

    fn exchange(&mut self, _: u64, _: &[u8], _: &[u8]) -> Result<bool, Stop> {
        unreachable!("only an exact run exchanges")
    }

    fn fence(&mut self) {}

    fn skips(&mut self, _: Option<u64>, _: Option<u64>, _: u64) -> bool {
        false
    }
}

/// The bytes of a `VectorState` that each part covers.
fn vector_parts() -> impl Iterator<Item = (Parts, std::ops::Range<usize>)> {
    let of = |first: Register, n: usize| Parts::of(first + n as u32);
    let at = |start: usize, len: usize, n: usize| start + len * n..start + len * (n + 1);
    (0..16).flat_map(move |n| {
        let (low, high) = (of(Register::XMM0, n), of(Register::ZMM0, n) - of(Register::XMM0, n));
        [
            (low, at(160, 16, n)),
            (high, at(576, 16, n)),
            (high, at(1152, 32, n)),
            (of(Register::ZMM16, n), at(1664, 64, n)),
            (of(Register::K0, n % 8), at(1088, 8, n % 8)),
        ]
    })
}

/// The number of a general register, and the bits that each part covers.
fn general_parts() -> impl Iterator<Item = (Parts, usize, u64)> {
    (0..16).flat_map(|n| {
        let of = |first: Register| Parts::of(first + n as u32);
        let byte = Parts::of(Register::AL + if n < 4 { n } else { n + 4 } as u32);
        let [word, half, whole] = [Register::AX, Register::EAX, Register::RAX].map(of);
        [(byte, 0xff), (word - byte, 0xff00), (half - word, 0xffff_0000), (whole - half, !0 << 32)]
            .map(|(parts, bits)| (parts, n, bits))
    })
}

impl State {
    fn take_from(&mut self, cpu: &Cpu) {
        self.registers = cpu.registers();
        cpu.save_vectors(&mut self.vectors);
    }

    /// The first difference in the registers, apart from those that are `unknown`.
    fn differs(&self, other: &State, unknown: Parts) -> Option<String> {
        let (a, b) = (self.registers, other.registers);
        let general = general_parts().find(|&(parts, n, bits)| {
            !unknown.meets(parts) && (a.general()[n] ^ b.general()[n]) & bits != 0
        });
        let flag = (0..6).find(|&n| {
            !unknown.meets(Parts::flags(1 << n)) && (a.rflags ^ b.rflags) >> FLAGS[n] & 1 == 1
        });
        let vector = vector_parts().find(|(parts, at)| {
            !unknown.meets(*parts) && self.vectors.0[at.clone()] != other.vectors.0[at.clone()]
        });
        (general.is_some() || flag.is_some() || vector.is_some() || a.rip != b.rip)
            .then(|| format!("{general:x?}, flag {flag:?}, {vector:?}\n{a:x?}\n{b:x?}"))
    }

    fn assert_same(&self, other: &State, case: &str) {
        assert_eq!(self.differs(other, Parts::NONE), None, "{case}");
        assert_eq!(self.registers.rflags & 0x400, other.registers.rflags & 0x400, "{case}");
        assert_eq!(self.vectors.0[24..28], other.vectors.0[24..28], "{case}: MXCSR");
        assert!(self.data == other.data, "{case}: memory");
    }
}

/// Runs to the end of a repeated instruction.
fn exactly(
    code: &mut Code,
    bytes: &[u8],
    it: &Instruction,
    before: &State,
    rng: &mut SmallRng,
) -> (State, Result<(), Stop>) {
    let (mut exact, mut after) = (Exact::new(&before.registers, &before.vectors), before.clone());
    let (races, is_read_only) = (rng.random_range(0..3), rng.random_bool(0.05));
    let mut memory = Flat { code: bytes, data: &mut after.data, races, is_read_only };
    let mut result = exact.step(code, &mut memory);
    while result.is_ok() && it.is_string_instruction() && exact.cpu().rip == CODE.0 {
        result = exact.step(code, &mut memory);
    }
    assert_eq!(exact.cpu().unknown, Parts::NONE);
    after.take_from(exact.cpu());
    (after, result)
}

fn natively(
    vcpu: &mut Vcpu,
    window: &Window,
    bytes: &[u8],
    it: &Instruction,
    before: &State,
) -> (State, Trap) {
    let mut after = before.clone();
    window.try_write(CODE, bytes).unwrap();
    window.try_write(DATA.start, &before.data).unwrap();
    vcpu.set_vector_state(&before.vectors).unwrap();
    let mut trap = vcpu.step(window, &mut after.registers);
    // A gather that has made progress takes the step in place of its fault.
    let is_partial = it.is_string_instruction() || it.is_vsib();
    while trap == Trap::Stepped && is_partial && after.registers.rip == CODE.0 {
        trap = vcpu.step(window, &mut after.registers);
    }
    window.try_read(DATA.start, &mut after.data).unwrap();
    after.vectors = vcpu.vector_state();
    (after, trap)
}

/// Returns whether it had a result. `truth` is `None` if there is nothing to compare with.
fn check_hazily(
    code: &mut Code,
    bytes: &[u8],
    before: &State,
    truth: Option<&State>,
    rng: &mut SmallRng,
    case: &str,
) -> bool {
    let (mut state, mut unknown, chance) =
        (before.clone(), Parts::NONE, rng.random_range(0.0..0.4));
    for (parts, n, bits) in general_parts().filter(|_| rng.random_bool(chance / 3.)) {
        *state.registers.general_mut()[n] ^= bits & 0x5b5b_5b5b_5b5b_5b5b;
        unknown |= parts;
    }
    for (parts, at) in vector_parts().filter(|_| rng.random_bool(chance)) {
        state.vectors.0[at].iter_mut().for_each(|it| *it = it.wrapping_add(0x5b));
        unknown |= parts;
    }
    for n in (0..6).filter(|_| rng.random_bool(chance)) {
        state.registers.rflags ^= 1 << FLAGS[n];
        unknown |= Parts::flags(1 << n);
    }
    let mut cpu = Cpu::new(&state.registers);
    cpu.set_vectors(&state.vectors);
    cpu.unknown = unknown;
    let is_known = vec![!rng.random_bool(chance); state.data.len()];
    let flat = Flat { code: bytes, data: &mut state.data, races: 0, is_read_only: false };
    let mut bus = Hazy { flat, is_known };
    // The exact run has just decoded it.
    let Some(index) = code.find(CODE.0, |_| 0) else { return false };
    let (it, has_address) = (code[index].instruction, cpu.address(&code[index]).is_some());
    let mut flow = cpu.execute(code, index, &mut bus);
    for _ in 0..DATA.len() * u64::from(it.is_string_instruction() && truth.is_some()) {
        if flow.is_ok() && cpu.rip == CODE.0 {
            flow = cpu.execute(code, index, &mut bus);
        }
    }
    let is_known = bus.is_known;
    state.take_from(&cpu);
    // What it says of these is a guess.
    let is_guess = matches!(it.mnemonic(), M::Cmpxchg | M::Cmpxchg8b | M::Cmpxchg16b)
        || it.mnemonic() == M::Call && flow == Ok(Flow::Next)
        || matches!(flow, Ok(Flow::Branch(None)) | Err(Stop::Unknown));
    let Some(truth) = truth.filter(|_| !is_guess) else { return false };
    assert!(flow.is_ok(), "{case}: {flow:?} with unknowns");
    assert_eq!(state.differs(truth, cpu.unknown), None, "{case}, with {unknown:x?} unknown");
    let is_wrong = |&n: &usize| is_known[n] && state.data[n] != truth.data[n];
    // A store to an unknown address is lost.
    let is_lost = |n: usize| {
        let is_plain = !(it.is_stack_instruction() || it.is_string_instruction() || it.is_vsib());
        let is_bit = matches!(it.mnemonic(), M::Btc | M::Btr | M::Bts);
        state.data[n] == before.data[n] && !(has_address && is_plain && !is_bit)
    };
    assert!(
        state.data == truth.data || (0..state.data.len()).filter(is_wrong).all(is_lost),
        "{case}"
    );
    !cpu.unknown.meets(code[index].writes)
}

#[test]
fn the_interpreter_and_the_cpu_agree() {
    let seeds = std::env::var("INTERPRETER_SEEDS").unwrap_or("0..60000".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let (window, text) = (Window::reserve().unwrap(), Span::at(CODE.page_floor(), PAGE_SIZE));
    for (span, prot) in [(text, Prot::READ_WRITE.0 | Prot::EXEC.0), (DATA, Prot::READ_WRITE.0)] {
        window.set_prot(span, Prot(prot)).unwrap();
        window.install(span.start, &vec![0; span.len() as usize], true);
    }
    let (mut vcpu, has) = (Vcpu::new(&CpuModel::default()), tessellate_sys::cpu::detect().xcr0);
    let mut rng = SmallRng::seed_from_u64(0);
    let data = Vec::from_iter((0..DATA.len() / 8).flat_map(|_| value(&mut rng).to_le_bytes()));
    let (mut agreed, mut trapped, mut known) = (BTreeMap::<_, u64>::new(), 0, 0);
    let (mut forms, mut unsupported) = (BTreeSet::new(), BTreeSet::new());
    let mut code = Code::new().unwrap();

    for seed in seeds.clone() {
        // Every case is at one address, so each also shows that changed code is noticed.
        if seed % 256 == 0 {
            code = Code::new().unwrap();
        }
        let rng = &mut SmallRng::seed_from_u64(seed);
        let ((bytes, it), before) = (instruction(rng), state(rng, &data, has));
        let case = format!("seed {seed}, {:?}, {:02x?}", it.code(), &bytes[..it.len()]);
        let (ours, result) = exactly(&mut code, &bytes, &it, &before, rng);
        let is_partial = it.is_string_instruction() || it.is_vsib();
        let mut truth = None;
        match result {
            Ok(()) => {
                let (real, trap) = natively(&mut vcpu, &window, &bytes, &it, &before);
                assert_eq!(trap, Trap::Stepped, "{case}");
                ours.assert_same(&real, &case);
                *agreed.entry(it.encoding()).or_default() += 1;
                forms.insert(it.code());
                truth = Some(real);
            }
            // The CPU must be able to finish what was begun.
            Err(Stop::Refused { .. }) if is_partial => {
                let (real, trap) = natively(&mut vcpu, &window, &bytes, &it, &before);
                let (resumed, resumed_trap) = natively(&mut vcpu, &window, &bytes, &it, &ours);
                assert_eq!(trap, resumed_trap, "{case}");
                if trap == Trap::Stepped {
                    resumed.assert_same(&real, &case);
                }
            }
            Err(stop) => ours.assert_same(&before, &format!("{case}, {stop:?}")),
        }
        match result {
            Err(Stop::Exception) if it.flow_control() == iced_x86::FlowControl::Next => {
                let (_, trap) = natively(&mut vcpu, &window, &bytes, &it, &before);
                assert!(matches!(trap, Trap::Exception(_) | Trap::Fault(_)), "{case}: {trap:?}");
                trapped += 1;
            }
            Err(Stop::Unsupported) => _ = unsupported.insert(it.mnemonic()),
            _ => {}
        }
        known += u64::from(check_hazily(&mut code, &bytes, &before, truth.as_ref(), rng, &case));
        // The runtime's own arithmetic is as it was.
        assert_eq!(std::hint::black_box(1_f32) / 3., 0.333_333_34, "{case}");
    }

    forms.iter().for_each(|it| _ = unsupported.remove(&it.mnemonic()));
    println!(
        "agreed: {agreed:?}, in {} forms; {trapped} traps; {known} known despite unknowns",
        forms.len()
    );
    println!("never run: {unsupported:?}");
    let count = seeds.end - seeds.start;
    for (encoding, component) in
        [(EncodingKind::Legacy, 1), (EncodingKind::VEX, 2), (EncodingKind::EVEX, 7)]
    {
        let least = if has >> component & 1 == 1 { count / 20 } else { 0 };
        assert!(
            agreed.get(&encoding).copied().unwrap_or(0) >= least,
            "too few of {encoding:?} ran"
        );
    }
    assert!(known >= count / 10 && trapped >= count / 1000, "{known} known, {trapped} traps");
}
