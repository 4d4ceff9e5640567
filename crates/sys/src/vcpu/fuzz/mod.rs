//! Runs random instructions natively on whole pages, and then translated on split ones, or on borrowed lines.
//!
//! The translation is stopped after every host instruction, as a kick might stop it. The guest's
//! registers and memory must then be those from before the native run, or those from after it.
//!
//! `TRANSLATION_SEEDS=FROM..TO` chooses the cases.

mod case;
mod memory;

use std::collections::{BTreeMap, HashSet};
use std::sync::LazyLock;
use std::time::Instant;

use iced_x86::FlowControl;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tessellate_translate::Entrance;
use tessellate_types::{Prot, Registers, Span};

use super::pace::{BURST, Pace};
use super::translated::Next;
use super::{RESUME_FLAG, Trap, Vcpu};
use crate::{Cause, PageFault, Touch, Window, cpu, expect_whole};
use case::{ARENAS, Case};
use memory::Data;

const USUAL_SEEDS: &str = "0..12000";

/// A process has only one.
pub(super) fn window() -> &'static Window {
    static WINDOW: LazyLock<Window> = LazyLock::new(|| Window::reserve().unwrap());
    &WINDOW
}

#[derive(PartialEq)]
struct State {
    registers: Registers,
    vectors: Vec<u8>,
    data: Vec<u8>,
}

impl State {
    fn of(vcpu: &Vcpu, registers: &Registers, data: &Data) -> State {
        let mut vectors = vcpu.vector_state().0;
        // The x87 unit's note of its last instruction and operand, and which registers are in use.
        vectors[6..24].fill(0);
        vectors[512] = 0;
        let registers = Registers { rflags: registers.rflags & !RESUME_FLAG, ..*registers };
        State { registers, vectors, data: data.contents() }
    }
}

/// What the CPU makes of a case.
struct Reference {
    before: State,
    after: State,
    trap: Trap,
}

impl Reference {
    fn of(vcpu: &mut Vcpu, window: &Window, case: &Case) -> Reference {
        let (data, mut registers) =
            (Data::whole(window, case.data, &case.data_bytes), case.registers);
        vcpu.set_vector_state(&case.vectors).unwrap();
        let before = State::of(vcpu, &registers, &data);
        let mut trap = match case.instruction.is_string_instruction() {
            true => vcpu.run(&mut registers),
            false => vcpu.step(window, &mut registers),
        };
        if case.instruction.is_string_instruction() && registers.rip != case.registers.rip {
            (trap, registers.rip) = (Trap::Stepped, case.instruction.next_ip());
        }
        Reference { before, after: State::of(vcpu, &registers, &data), trap }
    }
}

/// Returns how it went, for the tally.
fn try_case(
    vcpu: &mut Vcpu,
    window: &Window,
    case: &Case,
    lends: bool,
    rng: &mut StdRng,
) -> &'static str {
    window.drop_pages(case.code);
    window.install(case.code.start, &case.code_bytes, false);
    let Reference { before, after, trap: expected } = Reference::of(vcpu, window, case);
    let is_branch = case.instruction.flow_control() != FlowControl::Next;
    match expected {
        // A branch to an impossible address faults at its target in translated code.
        Trap::Exception(_) if is_branch => return "skipped",
        // The CPU may do more or less of it before the fault.
        Trap::Fault(_) if case.is_divisible() => return "skipped",
        _ => {}
    }

    let (mut data, mut registers) =
        (Data::whole(window, case.data, &case.data_bytes), case.registers);
    match lends {
        true => vcpu.set_lines(Some(data.lend_at_random(rng))),
        false => data.split_at_random(rng),
    }
    vcpu.set_vector_state(&case.vectors).unwrap();
    // With the pace fixed, the clock cannot change what a seed does.
    vcpu.pace = Pace::default();
    let now = Instant::now();
    (0..BURST).for_each(|_| vcpu.pace.note_fault(now, window.split().reviews()));
    let (mut outcome, mut is_done) = ("held", false);
    let trap = loop {
        let mut watcher = |vcpu: &Vcpu, registers: &Registers| {
            is_done |= registers.rip != before.registers.rip;
            let (now, due) =
                (State::of(vcpu, registers, &data), if is_done { &after } else { &before });
            if is_done || !case.is_divisible() {
                assert_eq!(now.registers, due.registers);
                assert!(now == *due, "memory or vector registers differ");
            }
            true
        };
        let checked = if lends { Entrance::Lent } else { Entrance::Checked };
        let entrance = [Entrance::Plain, checked, Entrance::Once][rng.random_range(0..3)];
        let next = Next::Enter(entrance(registers.rip));
        let trap = vcpu.go_on(window, &mut registers, next, Some(&mut watcher));
        // What follows the instruction is an `int3`, or no code at all.
        if registers.rip != after.registers.rip + 1 {
            watcher(vcpu, &registers);
        }
        let Trap::Fault(fault) = trap else { break trap };
        match fault.cause {
            Cause::Parts { len } => {
                assert!(data.allow(Span::at(fault.addr, len.into()), fault.access), "a false miss");
                outcome = "missed";
            }
            Cause::NeedsWholePage | Cause::Straddles => {
                data.join(fault.addr.page());
                outcome = "joined";
            }
            Cause::Absent | Cause::Line { .. } if data.is_kept(fault.addr.page()) => {
                let touch = vcpu.lendable(window, &registers, fault);
                if let Some(Touch { span, access }) = touch
                    && let ends = [span.start, span.end - 1]
                    && ends.iter().all(|end| data.is_kept(end.page()))
                {
                    assert!(ends.map(|end| data.lend(end, access)).contains(&true), "a false miss");
                    outcome = "missed";
                } else {
                    data.make_whole(fault.addr.page());
                    outcome = "joined";
                }
            }
            Cause::Line { .. } => expect_whole(fault.addr.page(), true),
            Cause::Absent | Cause::Denied => break trap,
        }
    };

    match (expected, trap) {
        (Trap::Stepped, _) => assert!(is_done, "it ended with {trap:?}"),
        // The CPU may name any byte of the operand that is in the page.
        (Trap::Fault(due), Trap::Fault(fault)) if due.addr.page() == fault.addr.page() => {
            assert_eq!(PageFault { addr: due.addr, ..fault }, due);
        }
        _ => assert_eq!(trap, expected),
    }
    if expected == Trap::Stepped { outcome } else { "trapped" }
}

static ARENAS_IN_USE: parking_lot::Mutex<()> = parking_lot::Mutex::new(());

fn prepare() -> (&'static Window, Vcpu) {
    let (window, vcpu) = (window(), Vcpu::new(&cpu::detect()));
    for arena in ARENAS {
        window.set_prot(arena.page().span(), Prot::EXEC).unwrap();
        window.set_prot(case::data_of(arena), Prot::READ_WRITE).unwrap();
    }
    window.split().add(ARENAS[0].page()).unwrap();
    window.split().remove(ARENAS[0].page());
    (window, vcpu)
}

/// Returns how many cases had an outcome, among string instructions or among the rest.
fn try_cases(lends: bool) -> impl Fn(&'static str, bool) -> u64 {
    let _alone = ARENAS_IN_USE.lock();
    let usual = if lends { "0..2500" } else { USUAL_SEEDS };
    let seeds = std::env::var("TRANSLATION_SEEDS").unwrap_or(usual.into());
    let (from, to) = seeds.split_once("..").expect("a range");
    let (window, mut vcpu) = prepare();

    let (mut tally, mut forms) = (BTreeMap::<_, u64>::new(), HashSet::new());
    for seed in from.parse().unwrap()..to.parse().unwrap() {
        let mut rng = StdRng::seed_from_u64(seed);
        let case = Case::draw(&mut rng);
        let attempt =
            std::panic::AssertUnwindSafe(|| try_case(&mut vcpu, window, &case, lends, &mut rng));
        let outcome = std::panic::catch_unwind(attempt).unwrap_or_else(|_| {
            panic!("TRANSLATION_SEEDS={seed}..{}: {:?}", seed + 1, case.instruction.code())
        });
        // One that stores to a whole page is meant to be left to the CPU.
        let is_string = case.instruction.is_string_instruction();
        *tally.entry((outcome, is_string)).or_default() += 1;
        forms.extend((outcome == "missed").then_some(case.instruction.code()));
    }
    println!("{tally:?}, and {} kinds of instruction missed", forms.len());
    move |outcome, is_string| tally.get(&(outcome, is_string)).copied().unwrap_or(0)
}

#[test]
fn instructions_that_borrow_lines_do_what_the_cpu_does() {
    let count = try_cases(true);
    assert!(count("missed", false) * 6 >= count("held", false), "too few borrow a line");
}

/// The guest runs freely, so only the outcome is compared. Whatever it cannot do in the excerpt it does in the page.
#[test]
fn instructions_that_load_from_an_excerpt_do_what_the_cpu_does() {
    let _alone = ARENAS_IN_USE.lock();
    let (window, mut vcpu) = prepare();
    let (mut loads, mut straddles, mut copies) = (0, 0, 0);
    for seed in 0..12000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let case = Case::draw(&mut rng);
        window.drop_pages(case.code);
        window.install(case.code.start, &case.code_bytes, false);
        let Reference { after, trap, .. } = Reference::of(&mut vcpu, window, &case);
        if trap != Trap::Stepped || case.instruction.flow_control() != FlowControl::Next {
            continue;
        }
        let (mut data, mut registers) =
            (Data::whole(window, case.data, &case.data_bytes), case.registers);
        data.lend_at_random(&mut rng);
        let excerpt = data.excerpt_at_random(&mut rng);
        vcpu.set_excerpt(Some(excerpt.clone()));
        vcpu.set_vector_state(&case.vectors).unwrap();
        let mut used = None;
        loop {
            match vcpu.run_with(window, &mut registers) {
                Trap::Fault(it) if it.fetch => break,
                Trap::Fault(it) if data.is_kept(it.addr.page()) => {
                    used.get_or_insert(excerpt.close());
                    data.make_whole(it.addr.page());
                }
                Trap::Fault(it) => expect_whole(it.addr.page(), true),
                // It is the `int3` that follows.
                _ => break registers.rip -= 1,
            }
        }
        vcpu.set_excerpt(None);
        let now = State::of(&vcpu, &registers, &data);
        assert_eq!(now.registers, after.registers, "seed {seed}: {:?}", case.instruction.code());
        assert!(now == after, "seed {seed}: memory or vector registers differ");
        if used.unwrap_or_else(|| excerpt.close()) > 0 {
            let code = &case.code_bytes[(case.registers.rip - case.code.start.0) as usize..];
            let operand = tessellate_translate::sole_operand(code, &case.registers);
            loads += 1;
            straddles += u32::from(operand.is_some_and(|it| !it.0.is_in_one_line()));
            copies += u32::from(case.instruction.is_string_instruction());
        }
    }
    println!("{loads} loads, {straddles} in two lines, {copies} copies");
    assert!(loads > 100 && straddles > 0 && copies > 0);
}

#[test]
fn translated_instructions_do_what_the_cpu_does() {
    let count = try_cases(false);
    assert!(count("joined", false) * 7 <= count("missed", false), "too many need the whole page");
    assert!(count("joined", true) * 4 <= count("missed", true) * 5, "too few moves are emulated");
    let total = |outcome| count(outcome, false) + count(outcome, true);
    assert!(total("joined") * 4 <= total("missed"), "too many are joined in all");
}
