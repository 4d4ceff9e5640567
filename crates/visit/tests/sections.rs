//! A section commits whole, or leaves no trace.

use tessellate_types::{Access, Addr, JobTime, Registers, Span, Tid, VectorState};
use tessellate_visit::{Commit, Host, Obstacle, Patch, Runner, Sweep, Terms, Visitor};

const CODE: Addr = Addr(0x10000);
const LOCK: Addr = Addr(0x20000);
const OWN: Addr = Addr(0x90000);

/// Takes the spin lock at `rbx`, counts beside it and at `rsi`, writes that byte to a file, and unlocks.
const SECTION: &[&[u8]] = &[
    &[0xb9, 1, 0, 0, 0], // mov ecx, 1
    &[0x87, 0x0b],       // xchg [rbx], ecx
    &[0x85, 0xc9],       // test ecx, ecx
    &[0x74, 4],          // jz past the next two
    &[0xf3, 0x90],       // pause
    &[0xeb, 0xf1],       // jmp to the start
    &[0xfe, 0x43, 4],    // inc byte [rbx + 4]
    &[0xfe, 0x06],       // inc byte [rsi]
    &[0x0f, 0x05],       // syscall
    &[0x83, 0x23, 0],    // and dword [rbx], 0
    &[0x0f, 0x0b],       // ud2
];

/// It has the lock's page, and the code.
#[derive(Clone, Debug, PartialEq)]
struct OnePage {
    bytes: Vec<u8>,
    /// Code that comes before the section.
    prelude: &'static [&'static [u8]],
    file: Result<Vec<u8>, Obstacle>,
}

impl Host for OnePage {
    fn withdrawn(&mut self, addr: Addr) -> Option<&mut [u8]> {
        (addr.page() == LOCK.page()).then(|| &mut self.bytes[addr.offset_in_page() as usize..])
    }

    fn withdraw(&mut self, _: Addr) {}

    fn load(&mut self, _: Addr, _: &mut [u8]) -> bool {
        false
    }

    fn load_code(&mut self, addr: Addr, into: &mut [u8]) -> bool {
        let code = [self.prelude.concat(), SECTION.concat(), vec![0; 256]].concat();
        into.copy_from_slice(&code[(addr - CODE) as usize..][..into.len()]);
        true
    }

    fn now(&mut self) -> JobTime {
        unreachable!("the section reads no clock")
    }

    fn sleepers(&mut self, _: Addr) -> u32 {
        unreachable!("the section wakes nobody")
    }

    fn wake(&mut self, _: Addr, _: u32) {
        unreachable!("the section wakes nobody")
    }

    fn hold_files(&mut self) {}

    fn write(&mut self, _: i32, bytes: &[u8]) -> Result<(), Obstacle> {
        self.file.as_mut().map(|file| file.extend(bytes)).map_err(|obstacle| *obstacle)
    }
}

fn host() -> OnePage {
    OnePage { bytes: vec![0; 4096], prelude: &[], file: Ok(Vec::new()) }
}

/// It lends these `lines` of its own page.
fn visitor(lines: u64, may_be_long: bool) -> (Visitor, Terms) {
    let (rip, rbx, rsi, rax) = (CODE.0, LOCK.0, OWN.0, libc::SYS_write as u64);
    let visitor = Visitor {
        registers: Registers { rip, rbx, rsi, rax, rdx: 1, ..Registers::default() },
        vectors: Patch::from_zeroes(&VectorState::initial().0),
        lent: Vec::from_iter((lines > 0).then(|| (OWN.page(), Patch::excerpt(&[7; 4096], lines)))),
    };
    let (thread, attempts, sweep) = (Tid(1), 0, Sweep::default());
    let terms = Terms {
        thread,
        word: LOCK,
        expects_lock: true,
        attempts,
        may_sleep: false,
        may_be_long,
        sweep,
    };
    (visitor, terms)
}

fn visit(host: &mut OnePage, lines: u64, may_be_long: bool) -> Result<Commit, Obstacle> {
    let (visitor, terms) = visitor(lines, may_be_long);
    let mut runner = Runner::new().unwrap();
    // From this it learns that the exchange takes a lock.
    assert_eq!(runner.run(&mut self::host(), &visitor, terms).is_ok(), lines & 1 == 1);
    runner.begin_batch();
    runner.run(host, &visitor, terms)
}

#[test]
fn a_section_changes_the_host_the_loan_and_the_file_once() {
    let (mut host, mut own) = (host(), [7; 4096]);
    let Commit { visitor, .. } = visit(&mut host, 1, false).unwrap();
    visitor.lent[0].1.apply(&mut own);
    assert_eq!((own[0], &own[1..]), (8, &[7; 4095][..]));
    assert_eq!(host.bytes[..5], [0, 0, 0, 0, 1]);
    assert_eq!(host.file, Ok(vec![8]));
    assert_eq!(visitor.registers.rip, CODE.0 + SECTION.concat().len() as u64 - 2);
}

#[test]
fn a_visit_that_meets_an_obstacle_leaves_no_trace() {
    let cases = [
        (host(), 0, Obstacle::Lacks(Span::at(OWN, 1), Access::Write)),
        (host(), !1, Obstacle::Lacks(Span::at(OWN, 1), Access::Write)),
        (OnePage { bytes: [1, 0, 0, 0].repeat(1024), ..host() }, 1, Obstacle::Locked(LOCK)),
        (OnePage { file: Err(Obstacle::FileBusy), ..host() }, 1, Obstacle::FileBusy),
        (OnePage { file: Err(Obstacle::Unsuitable), ..host() }, 1, Obstacle::Unsuitable),
    ];
    for (before, lines, obstacle) in cases {
        for may_be_long in [false, true] {
            let mut after = before.clone();
            assert_eq!(visit(&mut after, lines, may_be_long).err(), Some(obstacle));
            assert_eq!(after, before);
        }
    }
}

#[test]
fn an_addition_on_the_way_to_a_lock_that_is_held_commits() {
    const PRELUDE: &[&[u8]] = &[
        &[0xf0, 0xfe, 0x43, 16], // lock inc byte [rbx + 16]
        &[0xba, 2, 0, 0, 0],     // mov edx, 2
        &[0x89, 0xd1],           // mov ecx, edx
        &[0x87, 0x0b],           // xchg [rbx], ecx
        &[0x48, 0x89, 0xdf],     // mov rdi, rbx
        &[0x31, 0xf6],           // xor esi, esi
        &[0xb8, 202, 0, 0, 0],   // mov eax, SYS_futex
        &[0x0f, 0x05],           // syscall
    ];
    let mut host = OnePage { prelude: PRELUDE, ..host() };
    host.bytes[0] = 1;
    assert_eq!(visit(&mut host, 1, false).unwrap().visitor.registers.rip, CODE.0 + 4);
    assert_eq!([host.bytes[0], host.bytes[16]], [1, 1]);
}

/// Like libgomp's lock, with a section that is too long for a visit.
#[test]
fn a_word_that_threads_sleep_on_is_a_lock_however_long_its_sections_are() {
    const PRELUDE: &[&[u8]] = &[
        &[0x83, 0xca, 0xff],   // or edx, -1
        &[0x89, 0xd1],         // mov ecx, edx
        &[0x87, 0x0b],         // xchg [rbx], ecx
        &[0x85, 0xc9],         // test ecx, ecx
        &[0x74, 0xfe],         // jz to itself
        &[0x48, 0x89, 0xdf],   // mov rdi, rbx
        &[0x31, 0xf6],         // xor esi, esi
        &[0xb8, 202, 0, 0, 0], // mov eax, SYS_futex
        &[0x0f, 0x05],         // syscall
    ];
    let (mut host, mut runner) = (OnePage { prelude: PRELUDE, ..host() }, Runner::new().unwrap());
    let (visitor, terms) = visitor(0, false);
    // It may be a slot of a table, so the visitor goes home with it.
    assert!(runner.run(&mut host, &visitor, terms).is_ok());
    assert_eq!(runner.run(&mut host, &visitor, terms).err(), Some(Obstacle::Locked(LOCK)));
    host.bytes.fill(0);
    assert_eq!(runner.run(&mut host, &visitor, terms).err(), Some(Obstacle::Unsuitable));
    assert_eq!((runner.outer_lock(), host.bytes[0]), (Some(LOCK), 0));
}

#[test]
fn a_long_spin_for_a_lock_is_not_taken_home() {
    const SPIN: &[&[u8]] = &[
        &[0xf3, 0x90],    // pause
        &[0x83, 0x3b, 0], // cmp dword [rbx], 0
        &[0x75, 0xf9],    // jnz to the start
    ];
    let (visitor, terms) = visitor(1, false);
    let patient = Terms { may_sleep: true, ..terms };
    for prelude in [SPIN, &[]] {
        let (mut held, mut runner) = (OnePage { prelude, ..host() }, Runner::new().unwrap());
        held.bytes[0] = 1;
        // No section has been seen there, so it may be a barrier's flag.
        assert!(runner.run(&mut held, &visitor, patient).unwrap().is_dense);
        assert!(runner.run(&mut OnePage { prelude, ..host() }, &visitor, terms).is_ok());
        assert_eq!(runner.run(&mut held, &visitor, patient).err(), Some(Obstacle::Unsuitable));
        assert_eq!(runner.outer_lock(), Some(LOCK));
    }
}
