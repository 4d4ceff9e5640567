mod common;

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use tessellate_sys::{Deadline, Trap, Vcpu, uptime};
use tessellate_types::{CpuModel, Registers};

/// A guest that makes system calls for ever, and counts their returns in `r8`.
fn caller() -> (Vcpu, Registers) {
    (Vcpu::new(&CpuModel::default()), guest!("2: syscall", "inc r8", "jmp 2b"))
}

#[test]
fn after_a_kick_during_a_call_no_instruction_runs() {
    let (mut vcpu, mut registers) = caller();
    assert_eq!(vcpu.run(&mut registers), Trap::Syscall);
    let before = registers;
    vcpu.kicker().kick();
    assert_eq!((vcpu.run(&mut registers), registers), (Trap::Kicked, before));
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
