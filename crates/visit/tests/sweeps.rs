//! A sweep that is replayed, or that brings only some lines of a page, ends just as any other.

use tessellate_types::{Addr, JobTime, Registers, Tid, VectorState};
use tessellate_visit::{Host, Obstacle, Patch, Runner, Sweep, Terms, Visitor};

const CODE: Addr = Addr(0x10000);
const QUEUES: Addr = Addr(0x20000);
const SETTING: Addr = Addr(0x80000);
const STACK: Addr = Addr(0x90000);
const QUEUE_BYTES: usize = 200;
const COUNT: usize = 300;

/// Goes through `rdi` queues from `rbx`, until one has a task. All that it loads goes into `rdx`.
const SWEEP: &[&[u8]] = &[
    &[0xb9, 1, 0, 0, 0],               // mov ecx, 1
    &[0x87, 0x0b],                     // xchg [rbx], ecx
    &[0x41, 0x50],                     // push r8
    &[0x03, 0x53, 12],                 // add edx, [rbx + 12]
    &[0x03, 0x16],                     // add edx, [rsi]
    &[0x03, 0x54, 0x24, 8],            // add edx, [rsp + 8]
    &[0x88, 0x54, 0x24, 17],           // mov [rsp + 17], dl
    &[0x41, 0x59],                     // pop r9
    &[0xc6, 0x43, 5, 0],               // mov byte [rbx + 5], 0
    &[0x8b, 0x43, 8],                  // mov eax, [rbx + 8]
    &[0x83, 0x23, 0],                  // and dword [rbx], 0
    &[0x85, 0xc0],                     // test eax, eax
    &[0x75, 15],                       // jnz to the end
    &[0x83, 0xc2, 0],                  // add edx, a byte that the test changes
    &[0x48, 0x81, 0xc3, 200, 0, 0, 0], // add rbx, 200
    &[0x48, 0xff, 0xcf],               // dec rdi
    &[0x75, 0xcb],                     // jnz to the start
    &[0x0f, 0x0b],                     // ud2
];

#[derive(Clone, PartialEq)]
struct World {
    code: Vec<u8>,
    queues: Vec<u8>,
    setting: [u8; 8],
    stack: Vec<u8>,
    registers: Registers,
}

impl Host for World {
    fn withdrawn(&mut self, addr: Addr) -> Option<&mut [u8]> {
        let page =
            self.queues.chunks_mut(4096).nth(addr.0.checked_sub(QUEUES.0)? as usize / 4096)?;
        Some(&mut page[addr.offset_in_page() as usize..])
    }

    fn withdraw(&mut self, _: Addr) {}

    fn load(&mut self, addr: Addr, into: &mut [u8]) -> bool {
        (addr == SETTING).then(|| into.copy_from_slice(&self.setting[..into.len()])).is_some()
    }

    fn load_code(&mut self, addr: Addr, into: &mut [u8]) -> bool {
        into.copy_from_slice(&self.code[(addr - CODE) as usize..][..into.len()]);
        true
    }

    fn now(&mut self) -> JobTime {
        unreachable!("the sweep reads no clock")
    }

    fn sleepers(&mut self, _: Addr) -> u32 {
        unreachable!("the sweep wakes nobody")
    }

    fn wake(&mut self, _: Addr, _: u32) {
        unreachable!("the sweep wakes nobody")
    }

    fn hold_files(&mut self) {}

    fn write(&mut self, _: i32, _: &[u8]) -> Result<(), Obstacle> {
        unreachable!("the sweep writes no file")
    }
}

/// In as many visits as it takes. Returns how many stretches were replayed.
fn sweep(runner: &mut Runner, world: &mut World) -> u32 {
    sweep_sending(runner, world, || u64::MAX)
}

/// Each visit brings those `lines` of the stack.
fn sweep_sending(runner: &mut Runner, world: &mut World, mut lines: impl FnMut() -> u64) -> u32 {
    let (mut sweep, mut replays) = (Sweep::default(), 0);
    runner.begin_batch();
    while world.registers.rip != CODE.0 + SWEEP.concat().len() as u64 - 2 {
        let visitor = Visitor {
            registers: world.registers,
            vectors: Patch::from_zeroes(&VectorState::initial().0),
            lent: vec![(STACK.page(), Patch::excerpt(&world.stack, lines()))],
        };
        let terms = Terms {
            thread: Tid(1),
            word: Addr(world.registers.rbx),
            expects_lock: true,
            attempts: 0,
            may_sleep: false,
            may_be_long: false,
            sweep,
        };
        let commit = match runner.run(world, &visitor, terms) {
            Err(Obstacle::Lacks(span, _)) if span.start.page() == STACK.page() => continue,
            outcome => outcome.unwrap(),
        };
        commit.visitor.lent.iter().for_each(|(_, patch)| patch.apply(&mut world.stack));
        (world.registers, sweep) = (commit.visitor.registers, commit.sweep);
        replays += commit.replays;
    }
    replays
}

fn world() -> World {
    let (rip, rbx, rsi, rsp) = (CODE.0, QUEUES.0, SETTING.0, STACK.0 + 2048);
    World {
        code: [SWEEP.concat(), vec![0; 256]].concat(),
        queues: vec![0; (COUNT * QUEUE_BYTES).next_multiple_of(4096)],
        setting: [0; 8],
        stack: vec![0; 4096],
        registers: Registers { rip, rbx, rsi, rsp, rdi: COUNT as u64, ..Registers::default() },
    }
}

#[test]
fn it_makes_no_difference_which_lines_of_the_stack_are_sent() {
    // The stack's accesses lie in lines 31 and 32, and at some offsets across both.
    for (offset, left_out) in (0..16).flat_map(|offset| [1, 2, 3].map(|it| (offset, it))) {
        let mut whole = World { stack: (1..=255).cycle().take(4096).collect(), ..world() };
        whole.registers.rsp += offset;
        whole.registers.rsp -= 10;
        let (mut partial, mut lines) = (whole.clone(), [3 ^ left_out, 3].into_iter().cycle());
        sweep(&mut Runner::new().unwrap(), &mut whole);
        sweep_sending(&mut Runner::new().unwrap(), &mut partial, || lines.next().unwrap() << 31);
        assert!(partial == whole, "at offset {offset}, without lines {left_out:#b}");
    }
}

#[test]
fn any_change_to_what_a_stretch_used_is_noticed() {
    let mut world = world();
    let changes: [fn(&mut World, usize, u8); 10] = [
        |_, _, _| (),
        |world, queue, _| world.queues[queue + 8] = 1,
        |world, queue, byte| world.queues[queue + 5] = byte,
        |world, queue, byte| world.queues[queue + 13] = byte,
        |world, _, byte| world.setting[1] = byte,
        |world, _, byte| world.stack[2049] = byte,
        |world, _, byte| world.stack[2058] = byte,
        |world, _, byte| world.registers.r8 = byte.into(),
        |world, _, byte| world.registers.r12 = byte.into(),
        |world, _, byte| world.code[SWEEP[..14].concat().len() - 1] = byte,
    ];
    let (mut seasoned, mut replays) = (Runner::new().unwrap(), [0; 10]);
    for round in 0..100 {
        world.queues.iter_mut().skip(8).step_by(QUEUE_BYTES).for_each(|task| *task = 0);
        changes[round % 10](&mut world, round * 37 % COUNT * QUEUE_BYTES, round as u8);
        let (mut replayed, mut interpreted) = (world.clone(), world.clone());
        replays[round % 10] += sweep(&mut seasoned, &mut replayed);
        assert_eq!(sweep(&mut Runner::new().unwrap(), &mut interpreted), 0);
        assert!(replayed == interpreted, "in round {round}");
        world.queues = interpreted.queues;
    }
    let expected = [true, true, true, true, false, false, true, false, true, false];
    assert_eq!(replays.map(|count| count > 0), expected);
}
