mod common;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;
use std::{fs, thread};

use tessellate_sys::{Deadline, Trap, Vcpu, interrupt, uptime, vdso};
use tessellate_types::{CpuModel, Registers};

/// A guest that makes direct calls for ever, and counts their returns in `r8`.
fn caller() -> (Vcpu, Registers) {
    static GATE: Once = Once::new();
    GATE.call_once(|| vdso::open_gate(Arc::default(), Duration::ZERO).unwrap());
    let mut vcpu = Vcpu::new(&CpuModel::default());
    vcpu.allow_direct_calls();
    let start =
        guest!("2: lea rcx, [rip + 3f]", "jmp qword ptr [rbx]", "3: syscall", "inc r8", "jmp 2b");
    (vcpu, Registers { rbx: vdso::CALL_ENTRANCE.0, ..start })
}

/// A signal leaves kicks blocked, and a direct call does not.
fn came_directly() -> bool {
    !is_blocked(libc::SIGURG)
}

fn is_blocked(signal: i32) -> bool {
    let status = fs::read_to_string("/proc/thread-self/status").unwrap();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigBlk:\t")).unwrap();
    u64::from_str_radix(mask, 16).unwrap() & 1 << (signal - 1) != 0
}

#[test]
fn a_direct_call_leaves_what_a_trapped_one_would() {
    let (mut vcpu, start) = caller();
    let [direct, trapped] = [0, 0x1000].map(|gs_base| {
        let mut registers = Registers { gs_base, rax: 1, rdx: 2, r9: 3, r15: 4, ..start };
        for _ in 0..3 {
            assert_eq!(vcpu.run(&mut registers), Trap::Syscall);
            assert_eq!((registers.gs_base, came_directly()), (gs_base, gs_base == 0));
        }
        Registers { gs_base: 0, rflags: 0, r11: 0, ..registers }
    });
    assert_eq!((direct, direct.r8), (trapped, 2));
}

#[test]
fn after_a_kick_during_a_call_no_instruction_runs() {
    let (mut vcpu, mut registers) = caller();
    for needs_the_kernel in [false, true] {
        assert_eq!(vcpu.run(&mut registers), Trap::Syscall);
        registers.rcx += u64::from(needs_the_kernel);
        let before = registers;
        vcpu.kicker().kick();
        assert_eq!((vcpu.run(&mut registers), registers), (Trap::Kicked, before));
    }
    assert_eq!(vcpu.run(&mut registers), Trap::Syscall);
}

#[test]
fn kicks_neither_lose_a_call_nor_repeat_one() {
    let (mut vcpu, mut registers) = caller();
    let (kicker, is_done) = (vcpu.kicker(), AtomicBool::new(false));
    let (mut calls, mut kicks, mut miscounts) = (0, 0, 0);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                kicker.kick();
                thread::sleep(Duration::from_micros(1));
            }
        });
        while kicks < 2000 {
            match vcpu.run(&mut registers) {
                Trap::Kicked => kicks += 1,
                trap => {
                    miscounts += u32::from((trap, registers.r8) != (Trap::Syscall, calls));
                    calls += 1;
                }
            }
        }
        is_done.store(true, Ordering::Relaxed);
    });
    assert_eq!(miscounts, 0, "in {calls} calls");
}

/// A lease ends with one kick, so none may be lost, wherever in a call it lands.
#[test]
fn every_deadline_stops_a_guest_that_keeps_calling() {
    const PATIENCE: Duration = Duration::from_secs(5);
    let (mut vcpu, mut registers) = caller();
    let deadline = Deadline::for_this_thread().unwrap();
    for round in 0..5000 {
        let end = uptime() + Duration::from_nanos(10_000 + round * 7);
        deadline.set(end);
        while vcpu.run(&mut registers) != Trap::Kicked {
            assert!(uptime() < end + PATIENCE, "deadline {round} was lost");
        }
    }
}

/// The last guest's thread went to sleep in a call, and so stopped taking interrupts.
#[test]
fn the_next_guest_takes_interrupts_again() {
    let (mut vcpu, mut registers) = caller();
    assert_eq!(vcpu.run(&mut registers), Trap::Syscall);
    interrupt::accept(false);
    vcpu.start_afresh();
    assert_eq!(vcpu.run(&mut registers), Trap::Syscall);
    assert!(!is_blocked(libc::SIGIO));
}

/// Sends the calling thread what a socket would.
#[allow(unsafe_code)]
fn arrive() {
    // SAFETY: the call takes only a number.
    assert_eq!(unsafe { libc::raise(libc::SIGIO) }, 0);
}

#[test]
fn an_ignored_arrival_waits_however_the_guest_comes_and_goes() {
    let (mut vcpu, mut registers) = caller();
    assert_eq!(vcpu.run(&mut registers), Trap::Syscall);
    vcpu.ignore_arrivals(true);
    for _ in 0..3 {
        assert_eq!(vcpu.run(&mut registers), Trap::Syscall);
        arrive();
    }
    vcpu.ignore_arrivals(false);
    assert_eq!(vcpu.run(&mut registers), Trap::Interrupted);
    assert!(tessellate_sys::interrupt::take());
}
