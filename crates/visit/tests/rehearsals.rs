//! A rehearsal finds a section's locks and needs, whoever holds those.

use tessellate_types::{Access, Addr, JobTime, Registers, Span, Tid};
use tessellate_visit::{Lock, Rehearser, Script, Stage};

const CODE: Addr = Addr(0x10000);
const FIRST: Addr = Addr(0x20000);
const SECOND: Addr = Addr(0x20040);
const BUFFER: Addr = Addr(0x90000);

/// Takes the spin lock at `rbx` and signs it, writes 100 bytes at `rsi` to a file, and unlocks. Then takes
/// the next lock, and goes round a loop `r8` times before it counts at `rsi` and unlocks.
const SECTIONS: &[&[u8]] = &[
    &[0xb9, 1, 0, 0, 0],          // mov ecx, 1
    &[0x87, 0x0b],                // xchg [rbx], ecx
    &[0x85, 0xc9],                // test ecx, ecx
    &[0x75, 0xf5],                // jnz to the start
    &[0xc7, 0x43, 8, 7, 0, 0, 0], // mov dword [rbx + 8], 7
    &[0x0f, 0x05],                // syscall
    &[0x83, 0x23, 0],             // and dword [rbx], 0
    &[0xb9, 1, 0, 0, 0],          // mov ecx, 1
    &[0x87, 0x4b, 0x40],          // xchg [rbx + 64], ecx
    &[0x85, 0xc9],                // test ecx, ecx
    &[0x75, 0xf4],                // jnz to the last mov
    &[0x49, 0xff, 0xc8],          // dec r8
    &[0x75, 0xfb],                // jnz to that
    &[0xfe, 0x46, 0x70],          // inc byte [rsi + 112]
    &[0x83, 0x63, 0x40, 0],       // and dword [rbx + 64], 0
    &[0xeb, 0xfe],                // jmp to itself
];

/// Both locks are held.
#[derive(Default)]
struct Busy {
    loads: Vec<(Addr, Access)>,
}

impl Stage for Busy {
    fn load(&mut self, addr: Addr, into: &mut [u8], access: Access) -> bool {
        self.loads.push((addr, access));
        into.fill(0);
        into[0] = u8::from([FIRST, SECOND].contains(&addr));
        true
    }

    fn load_code(&mut self, addr: Addr, into: &mut [u8]) -> bool {
        let code = [SECTIONS.concat(), vec![0; 16]].concat();
        into.copy_from_slice(&code[(addr - CODE) as usize..][..into.len()]);
        true
    }

    fn now(&mut self) -> JobTime {
        unreachable!("the sections read no clock")
    }
}

fn rehearse(stage: &mut Busy, rsi: u64, r8: u64) -> Script {
    let (rip, rbx, rax) = (CODE.0, FIRST.0, libc::SYS_write as u64);
    let registers = Registers { rip, rbx, rsi, rax, rdx: 100, r8, ..Registers::default() };
    Rehearser::new().unwrap().run(stage, Tid(7), &registers, FIRST)
}

#[test]
fn it_passes_held_locks_and_a_write_and_ends_soon_after_the_last_unlock() {
    let mut stage = Busy::default();
    let Script { locks, needs, is_unfinished } = rehearse(&mut stage, BUFFER.0, 1000);
    let lock = |word, names_holder| Lock { word, names_holder };
    assert_eq!((locks, is_unfinished), (vec![lock(FIRST, true), lock(SECOND, false)], false));
    assert!(needs.contains(&(Span::at(BUFFER, 100), Access::Read)));
    assert!(needs.contains(&(Span::at(BUFFER + 112, 1), Access::Write)));
    assert_eq!(stage.loads, [(SECOND, Access::Write), (BUFFER + 112, Access::Write)]);
}

#[test]
fn it_gives_up_on_a_long_section_and_at_a_wild_pointer() {
    assert!(rehearse(&mut Busy::default(), BUFFER.0, 1 << 20).is_unfinished);
    for wild in [u64::MAX - 8, 1 << 63, (1 << 47) - 8] {
        let Script { locks, is_unfinished, .. } = rehearse(&mut Busy::default(), wild, 1);
        assert_eq!((locks.len(), is_unfinished), (1, true));
    }
}

#[test]
fn an_empty_write_needs_nothing() {
    let (rip, rbx, rax) = (CODE.0, FIRST.0, libc::SYS_write as u64);
    let registers = Registers { rip, rbx, rsi: BUFFER.0, rax, r8: 1, ..Registers::default() };
    let script = Rehearser::new().unwrap().run(&mut Busy::default(), Tid(7), &registers, FIRST);
    assert_eq!((script.locks.len(), script.is_unfinished), (2, false));
    assert!(script.needs.iter().all(|it| it.1 == Access::Write), "{:?}", script.needs);
}
