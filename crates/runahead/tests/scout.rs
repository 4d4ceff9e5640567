//! Random programs, run by a scout and by the exact interpreter. `SCOUT_SEEDS=A..B` chooses the cases.
//!
//! A scout that can see all of memory must end with the same registers, list the lines that were used, and
//! change nothing. Each program ends by summing all its data, so a wrong store shows in a register.

#[path = "../../interpreter/tests/cases/mod.rs"]
mod cases;

use std::collections::BTreeMap;

use cases::{CODE, DATA, State, instruction, state, value};
use iced_x86::{FlowControl, Mnemonic as M};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tessellate_interpreter::{Code, Cpu, Exact, Memory, Refused, Stop};
use tessellate_runahead::scout::{Scout, Sight, Terrain};
use tessellate_sys::Window;
use tessellate_types::{Access, Addr, PAGE_SIZE, Page, Prot, Registers, Span};

const AUXILIARY_CARRY: u64 = 1 << 4;
const SYSCALL: [u8; 2] = [0x0f, 0x05];
const MOST_STEPS: usize = 20_000;

/// Control flow, which random bytes seldom get right.
const IDIOMS: &[&[u8]] = &[
    // call 1f; jmp 2f; 1: ret; 2: cmp eax, ebx
    &[0xe8, 2, 0, 0, 0, 0xeb, 1, 0xc3, 0x39, 0xd8],
    // lea r11, 1f; call r11; 1: pop r10; cmp eax, ebx
    &[0x4c, 0x8d, 0x1d, 3, 0, 0, 0, 0x41, 0xff, 0xd3, 0x41, 0x5a, 0x39, 0xd8],
    // lea rax, 1f; push rax; jmp [rsp]; 1: cmp eax, ebx
    &[0x48, 0x8d, 0x05, 4, 0, 0, 0, 0x50, 0xff, 0x24, 0x24, 0x39, 0xd8],
    // mov ecx, 5; 1: adc [rsp], ecx; dec ecx; jnz 1b
    &[0xb9, 5, 0, 0, 0, 0x11, 0x0c, 0x24, 0xff, 0xc9, 0x75, 0xf9],
];

/// `add rax, rcx; mov ecx, LEN; 1: add rax, [rcx + DATA - 8]; rol rax, 7; sub ecx, 8; jnz 1b`
fn sum_of_data() -> Vec<u8> {
    let [len, start] = [DATA.len(), DATA.start.0 - 8].map(|it| (it as u32).to_le_bytes());
    let tail = [0x48, 0xc1, 0xc0, 7, 0x83, 0xe9, 8, 0x75, 0xf0];
    [&[0x48, 0x01, 0xc8, 0xb9][..], &len, &[0x48, 0x03, 0x81], &start, &tail].concat()
}

struct Flat<'a> {
    program: &'a [u8],
    data: Vec<u8>,
    used: BTreeMap<Addr, Access>,
}

impl Flat<'_> {
    fn bytes(&mut self, addr: Addr, len: usize, access: Access) -> Result<&mut [u8], Refused> {
        let start = addr.0.wrapping_sub(DATA.start.0) as usize;
        let bytes = self.data.get_mut(start..).and_then(|it| it.get_mut(..len)).ok_or(Refused)?;
        for end in [addr, addr + (len as u64 - 1)] {
            let strongest = self.used.entry(Addr(end.0 & !63)).or_insert(access);
            *strongest = access.max(*strongest);
        }
        Ok(bytes)
    }
}

impl Memory for Flat<'_> {
    fn fetch(&mut self, addr: Addr, into: &mut [u8; 15]) -> usize {
        let rest = self.program.iter().skip(addr.0.wrapping_sub(CODE.0) as usize);
        into.iter_mut().zip(rest).map(|(to, from)| *to = *from).count()
    }

    fn load(&mut self, addr: Addr, into: &mut [u8], _: Access) -> Result<(), Refused> {
        self.bytes(addr, into.len(), Access::Read).map(|bytes| into.copy_from_slice(bytes))
    }

    fn store(&mut self, addr: Addr, bytes: &[u8], mask: u64) -> Result<(), Refused> {
        let to = self.bytes(addr, bytes.len(), Access::Write)?;
        (0..bytes.len()).filter(|nth| mask >> nth & 1 == 1).for_each(|nth| to[nth] = bytes[nth]);
        Ok(())
    }

    fn compare_exchange(&mut self, addr: Addr, _: &[u8], new: &[u8]) -> Result<bool, Refused> {
        self.store(addr, new, !0).map(|()| true)
    }

    fn fence(&mut self) {}
}

/// `None` unless it reaches the system call after the program.
fn exactly(code: &mut Code, program: &[u8], from: &State) -> Option<(Cpu, BTreeMap<Addr, Access>)> {
    let (end, program) = (CODE.0 + program.len() as u64, &[program, &SYSCALL].concat());
    let mut memory = Flat { program, data: from.data.clone(), used: BTreeMap::new() };
    let mut exact = Exact::new(&from.registers, &from.vectors);
    let stop = (0..MOST_STEPS).find_map(|_| exact.step(code, &mut memory).err())?;
    (stop == Stop::SystemCall && exact.cpu().rip == end).then(|| (exact.cpu().clone(), memory.used))
}

/// Nine in ten can be run to their end.
fn program(code: &mut Code, from: &State, rng: &mut SmallRng) -> Vec<u8> {
    let (mut program, is_wild) = (Vec::new(), rng.random_ratio(1, 10));
    for _ in 0..rng.random_range(1..24) {
        let (mut piece, it) = instruction(rng);
        piece.truncate(it.len());
        // A scout does not keep what these read, nor any flags across a branch to a computed address.
        let is_inexact = matches!(it.mnemonic(), M::Lahf | M::Pushf | M::Pushfq)
            || matches!(it.mnemonic(), M::Ldmxcsr | M::Vldmxcsr | M::Stmxcsr | M::Vstmxcsr)
            || it.flow_control() != FlowControl::Next;
        match rng.random_range(0..12) {
            0 => piece = IDIOMS.choose(rng).unwrap().to_vec(),
            1 => _ = piece.splice(..0, [rng.random_range(0x70..0x80), it.len() as u8]),
            _ => {}
        }
        let longer = [&program[..], &piece].concat();
        if is_wild || !is_inexact && exactly(code, &longer, from).is_some() {
            program = longer;
        }
    }
    if is_wild { [program, vec![0xcc]].concat() } else { program }
}

struct Ground<'a> {
    window: &'a Window,
    /// For each page of the data.
    sights: [Sight; 2],
    stretches: u32,
}

impl Terrain for Ground<'_> {
    fn sight(&mut self, _: Addr, page: Page) -> Sight {
        let other = if page == CODE.page() { Sight::Readable } else { Sight::Absent };
        *self.sights.get(page.0.wrapping_sub(DATA.start.page().0) as usize).unwrap_or(&other)
    }

    fn read(&mut self, from: Addr, into: &mut [u8]) -> bool {
        self.window.try_read(from, into).is_ok()
    }

    fn line(&mut self, line: Addr, sight: Sight) -> Option<[u8; 64]> {
        let mut bytes = [0; 64];
        (sight == Sight::Table && self.read(line, &mut bytes)).then_some(bytes)
    }

    fn goes_on(&mut self, _: usize) -> bool {
        self.stretches += 1;
        self.stretches < 100
    }
}

fn outcome(cpu: &mut Cpu) -> (Registers, [[u8; 64]; 32], [u64; 8]) {
    let registers = cpu.registers();
    let rflags = registers.rflags & !AUXILIARY_CARRY;
    (Registers { rflags, ..registers }, cpu.bank().vectors, cpu.bank().masks)
}

#[test]
fn a_scout_and_the_interpreter_agree() {
    let seeds = std::env::var("SCOUT_SEEDS").unwrap_or("0..4000".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let (window, text) = (&Window::reserve().unwrap(), Span::at(CODE.page_floor(), PAGE_SIZE));
    let mut rng = SmallRng::seed_from_u64(0);
    let data = Vec::from_iter((0..DATA.len() / 8).flat_map(|_| value(&mut rng).to_le_bytes()));
    for span in [text, DATA] {
        window.set_prot(span, Prot::READ_WRITE).unwrap();
        window.install(span.start, &data[..span.len() as usize], true);
    }
    let (mut agreed, mut bytes_run, has) = (0, 0, tessellate_sys::cpu::detect().xcr0);
    for seed in seeds.clone() {
        let (rng, code) = (&mut SmallRng::seed_from_u64(seed), &mut Code::new().unwrap());
        let mut from = state(rng, &data, has);
        from.vectors.0[24..26].copy_from_slice(&0x1f80_u16.to_le_bytes());
        let mut program = program(code, &from, rng);
        bytes_run += program.len();
        program.extend(rng.random_bool(0.5).then(sum_of_data).unwrap_or_default());
        window.try_write(CODE, &[&program[..], &SYSCALL, &[0xcc; 512]].concat()).unwrap();

        let sights = [(); 2].map(|()| *[Sight::Readable, Sight::Table].choose(rng).unwrap());
        let (mut scout, mut ground) =
            (Scout::new().unwrap(), Ground { window, sights, stretches: 0 });
        let ours = scout.run(&from.registers, &from.vectors, 512, &mut ground);
        let mut after = vec![0; data.len()];
        window.try_read(DATA.start, &mut after).unwrap();
        assert!(after == data, "seed {seed} had effects");

        let Some((mut truth, mut used)) = exactly(code, &program, &from) else { continue };
        let case = format!("seed {seed}: {program:02x?}");
        let (ours, truth) = (outcome(&mut ours.expect(&case)), outcome(&mut truth));
        assert!(ours == truth, "{case}\n{:x?}\n{:x?}", ours.0, truth.0);
        used.retain(|line, _| ground.sight(Addr::NULL, line.page()) == Sight::Table);
        let listed = BTreeMap::from_iter(scout.listed().iter().copied());
        // A masked store may turn out to write nothing.
        assert!(used.iter().all(|(line, access)| listed.get(line) >= Some(access)), "{case}");
        agreed += 1;
    }
    println!("{agreed} programs agreed; {bytes_run} bytes of code");
    assert!(agreed * 5 >= (seeds.end - seeds.start) * 4, "only {agreed} ran to their end");
}
