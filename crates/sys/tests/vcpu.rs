mod common;

use std::hint::black_box;
use std::sync::Barrier;
use std::time::Duration;

use common::{PAGE, pages, window};
use tessellate_sys::{Cause, InvalidVectorState, PageFault, Trap, Vcpu, cpu};
use tessellate_types::{Access, Addr, CpuModel, Prot, Registers, VectorState};

const TRAP_FLAG: u64 = 1 << 8;

fn vcpu() -> Vcpu {
    Vcpu::new(&CpuModel::default())
}

#[track_caller]
fn signal_of(trap: Trap) -> i32 {
    let Trap::Exception(exception) = trap else { panic!("{trap:?} is not an exception") };
    exception.signal
}

#[test]
#[rustfmt::skip]
fn every_register_reaches_the_guest_and_comes_back() {
    let start = guest!(
        "add rax, 1", "add rbx, 2", "add rcx, 3", "add rdx, 4", "add rsi, 5", "add rdi, 6",
        "add rbp, 7", "add r8, 8", "add r9, 9", "add r10, 10", "add r11, 11", "add r12, 12",
        "add r13, 13", "add r14, 14", "add r15, 15", "sub rsp, 16", "int3",
    );
    let numbered = |n: u64| Registers {
        rax: n, rbx: 2 * n, rcx: 3 * n, rdx: 4 * n, rsi: 5 * n, rdi: 6 * n, rbp: 7 * n, r8: 8 * n,
        r9: 9 * n, r10: 10 * n, r11: 11 * n, r12: 12 * n, r13: 13 * n, r14: 14 * n, r15: 15 * n,
        fs_base: 0x1234, gs_base: 0x5678, ..start
    };
    let mut registers = numbered(1 << 40);
    assert_eq!(signal_of(vcpu().run(&mut registers)), libc::SIGTRAP);
    let (rip, rsp) = (start.rip + 16 * 4 + 1, start.rsp - 16);
    assert_eq!(registers, Registers { rip, rsp, rflags: registers.rflags, ..numbered((1 << 40) + 1) });
}

#[test]
fn a_system_call_is_trapped_whatever_its_number() {
    let (mut vcpu, start) = (vcpu(), guest!("syscall"));
    for rax in [231, 15, 1 << 40, -1, -512, -513, -514, -516].map(|number: i64| number as u64) {
        let mut registers = Registers { rax, ..start };
        assert_eq!(vcpu.run(&mut registers), Trap::Syscall);
        assert_eq!((registers.rax, registers.rip), (rax, start.rip + 2));
    }
}

#[test]
fn thirty_two_bit_code_is_not_mistaken_for_ours() {
    let mut vcpu = vcpu();
    // A kernel without 32-bit support raises SIGSEGV itself.
    let signal = signal_of(vcpu.run(&mut guest!("mov eax, 1", "int 0x80")));
    assert!([libc::SIGSYS, libc::SIGSEGV].contains(&signal));
    let mut far = guest!("lea rax, [rip + 2f]", "push 0x23", "push rax", "retfq", "2: ud2");
    signal_of(vcpu.run(&mut far));
    assert_eq!(vcpu.run(&mut guest!("inc r8", "syscall")), Trap::Syscall);
}

#[test]
fn a_fault_can_be_served_and_retried() {
    let (mut vcpu, data) = (vcpu(), pages(1, Prot::NONE));
    let addr = data.start + 8;
    let mut registers = guest!("mov rax, fs:[8]", "add gs:[8], rax", "syscall");
    (registers.fs_base, registers.gs_base) = (data.start.0, data.start.0);
    let fault = |access, cause| Trap::Fault(PageFault { addr, access, fetch: false, cause });

    assert_eq!(vcpu.run(&mut registers), fault(Access::Read, Cause::Denied));
    window().set_prot(data, Prot::READ_WRITE).unwrap();
    assert_eq!(vcpu.run(&mut registers), fault(Access::Read, Cause::Absent));
    window().install(data.start, &[1; PAGE], false);
    assert_eq!(vcpu.run(&mut registers), fault(Access::Write, Cause::Absent));
    // The runtime's own faults must leave the guest's saved state alone.
    assert!(window().try_write(addr, &[0]).is_err());
    window().unprotect(data);
    assert_eq!(vcpu.run(&mut registers), Trap::Syscall);
    assert_eq!(window().try_load_u32(addr), Ok(0x0202_0202));
}

#[test]
fn fetching_code_is_told_apart_from_reading() {
    let mut vcpu = vcpu();
    for (prot, cause) in [(Prot::EXEC, Cause::Absent), (Prot::NONE, Cause::Denied)] {
        let addr = pages(1, prot).start;
        let trap = vcpu.run(&mut Registers { rip: addr.0, ..Registers::default() });
        assert_eq!(trap, Trap::Fault(PageFault { addr, access: Access::Read, fetch: true, cause }));
    }
}

#[test]
fn exceptions_carry_the_signal_that_linux_would_send() {
    let mut vcpu = vcpu();
    assert_eq!(signal_of(vcpu.run(&mut guest!("ud2"))), libc::SIGILL);
    assert_eq!(signal_of(vcpu.run(&mut guest!("div rax"))), libc::SIGFPE);
    assert_eq!(signal_of(vcpu.run(&mut guest!("hlt"))), libc::SIGSEGV);
}

#[test]
fn wild_registers_hurt_only_the_guest() {
    let (mut vcpu, start) = (vcpu(), guest!("push rax", "syscall"));
    let wild = 0xdead_beef << 32;
    assert_eq!(signal_of(vcpu.run(&mut Registers { rip: wild, ..start })), libc::SIGSEGV);
    assert_eq!(signal_of(vcpu.run(&mut Registers { rsp: wild, ..start })), libc::SIGBUS);
    assert_eq!(signal_of(vcpu.run(&mut Registers { fs_base: wild, ..start })), libc::SIGSEGV);
    assert_eq!(signal_of(vcpu.run(&mut Registers { gs_base: wild, ..start })), libc::SIGSEGV);
    assert!(matches!(vcpu.run(&mut Registers { rsp: 0, ..start }), Trap::Fault(_)));
    assert!(matches!(vcpu.run(&mut Registers { rip: !0, ..start }), Trap::Fault(_)));
    assert_eq!(vcpu.run(&mut Registers { rflags: !TRAP_FLAG, ..start }), Trap::Syscall);
}

#[test]
#[rustfmt::skip]
fn the_guests_modes_do_not_reach_the_runtime() {
    thread_local!(static LOCAL: u32 = const { 7 });
    let mut vcpu = vcpu();
    // Alignment checks, copying backwards, and every floating-point exception unmasked.
    let mut registers = guest!(
        "push 0x40602", "popfq", "push 0", "ldmxcsr [rsp]", "syscall",
        "stmxcsr [rsp]", "pop rbx", "syscall",
    );
    assert_eq!(vcpu.run(&mut registers), Trap::Syscall);

    assert_eq!(black_box(1.0) / black_box(0.0), f64::INFINITY);
    assert_eq!(LOCAL.with(|local| *black_box(local)), 7);
    let mut code = [0; 5];
    window().try_read(Addr(registers.rip), &mut code).unwrap();
    assert_eq!(code, [0x0f, 0xae, 0x1c, 0x24, 0x5b]);
    assert!(window().try_load_u32(Addr(registers.rip | 1)).is_ok());

    assert_eq!(vcpu.run(&mut registers), Trap::Syscall);
    assert_eq!((registers.rflags & 0x40400, registers.rbx), (0x40400, 0));
}

#[test]
fn a_kick_waits_for_the_guest_and_interrupts_no_host_call() {
    let (mut vcpu, start) = (vcpu(), guest!("syscall"));
    let kicker = vcpu.kicker();
    std::thread::scope(|scope| {
        scope.spawn(|| (0..1000).for_each(|_| kicker.kick()));
        // Unlike `std`, this reports an interruption.
        #[allow(unsafe_code)]
        // SAFETY: the call takes only a number.
        let result = unsafe { libc::usleep(20_000) };
        assert_eq!(result, 0);
    });
    let mut registers = start;
    assert_eq!(vcpu.run(&mut registers), Trap::Kicked);
    assert_eq!(registers, start);
    assert_eq!(vcpu.run(&mut registers), Trap::Syscall);

    kicker.kick();
    drop(vcpu);
    kicker.kick();
    assert_eq!(self::vcpu().run(&mut start.clone()), Trap::Syscall);
    assert!(kicker.cpu_time() > Duration::ZERO);
}

#[test]
fn no_kick_is_lost_among_other_traps() {
    let mut vcpu = vcpu();
    let mut registers = guest!("2: mov ecx, 300", "3: loop 3b", "inc rbx", "syscall", "jmp 2b");
    let (kicker, (seen, wait)) = (vcpu.kicker(), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        for () in std::iter::once(()).chain(wait) {
            kicker.kick();
        }
    });
    let (mut kicks, mut calls) = (0, 0);
    while kicks < 2000 {
        match vcpu.run(&mut registers) {
            Trap::Syscall => {
                calls += 1;
                assert_eq!(registers.rbx, calls);
            }
            trap => {
                assert_eq!(trap, Trap::Kicked);
                kicks += 1;
                seen.send(()).unwrap();
            }
        }
    }
}

#[test]
fn a_thousand_spinning_guests_can_be_stopped() {
    const THREADS: usize = 1024;
    let (start, ready) = (guest!("2: jmp 2b"), Barrier::new(THREADS + 1));
    let (send, kickers) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        for _ in 0..THREADS {
            scope.spawn(|| {
                let mut vcpu = vcpu();
                send.send(vcpu.kicker()).unwrap();
                ready.wait();
                assert_eq!(vcpu.run(&mut start.clone()), Trap::Kicked);
            });
        }
        // Most are kicked early, since the scheduler takes seconds to get round a thousand spinners.
        let kickers: Vec<_> = kickers.iter().take(THREADS).collect();
        kickers[4..].iter().for_each(|kicker| kicker.kick());
        ready.wait();
        for kicker in &kickers[..4] {
            while kicker.cpu_time() < Duration::from_millis(20) {
                std::thread::sleep(Duration::from_millis(1));
            }
            kicker.kick();
        }
    });
}

#[test]
fn stepping_is_invisible() {
    let mut vcpu = vcpu();
    let start = guest!("inc rax", "pushfq", "pop rbx", "pushfq", "popfq", "pushfw", "syscall");
    let (mut stepped, mut run) = (start, start);
    for _ in 0..6 {
        assert_eq!(vcpu.step(window(), &mut stepped), Trap::Stepped);
        assert_eq!(stepped.rflags & TRAP_FLAG, 0);
    }
    assert_eq!(vcpu.step(window(), &mut stepped), Trap::Syscall);
    assert_eq!(vcpu.run(&mut run), Trap::Syscall);
    assert_eq!(stepped, run);

    let mut faulting = guest!("mov rax, [rax]");
    assert!(matches!(vcpu.step(window(), &mut faulting), Trap::Fault(_)));
    assert_eq!(faulting.rflags & TRAP_FLAG, 0);
}

#[test]
fn a_guest_that_steps_itself_gets_its_exception() {
    let (mut vcpu, mut registers) = (vcpu(), guest!("push 0x302", "popfq", "nop"));
    assert_eq!(vcpu.step(window(), &mut registers), Trap::Stepped);
    assert_eq!(vcpu.step(window(), &mut registers), Trap::Stepped);
    assert_eq!(signal_of(vcpu.step(window(), &mut registers)), libc::SIGTRAP);
}

/// Runs to a system call, and then on to the next in another thread.
fn migrate(mut registers: Registers) -> (VectorState, Registers) {
    let mut vcpu = vcpu();
    assert_eq!(vcpu.run(&mut registers), Trap::Syscall);
    let state = vcpu.vector_state();
    let elsewhere = std::thread::spawn(move || {
        let mut vcpu = self::vcpu();
        vcpu.set_vector_state(&state).unwrap();
        assert_eq!(vcpu.run(&mut registers), Trap::Syscall);
        (state, registers)
    });
    elsewhere.join().unwrap()
}

#[test]
#[rustfmt::skip]
fn vector_registers_move_with_the_thread() {
    let (_, after) = migrate(guest!(
        "push 41", "fild qword ptr [rsp]", "movq xmm15, [rsp]", "push 0x7f80", "ldmxcsr [rsp]",
        "syscall",
        "movq rbx, xmm15", "fistp qword ptr [rsp]", "pop rdx", "stmxcsr [rsp]", "pop rsi",
        "syscall",
    ));
    assert_eq!((after.rbx, after.rdx, after.rsi), (41, 41, 0x7f80));

    if is_x86_feature_detected!("avx512f") {
        let (state, after) = migrate(guest!(
            "mov eax, 42", "vpbroadcastq zmm1, rax", "vmovdqa64 zmm31, zmm1", "kmovw k7, eax",
            "syscall",
            "vpaddq zmm1, zmm1, zmm31", "vmovdqu64 [rsp - 64], zmm1",
            "mov rbx, [rsp - 8]", "mov rdx, [rsp - 40]", "kmovw esi, k7",
            "syscall",
        ));
        assert_eq!((after.rbx, after.rdx, after.rsi), (84, 84, 42));
        assert_eq!(state.0[VectorState::SIZE - 8], 42);
    }
}

#[test]
fn no_vector_state_can_stop_the_guest_from_resuming() {
    let (mut vcpu, start) = (vcpu(), guest!("syscall"));
    assert_eq!(vcpu.set_vector_state(&VectorState(vec![])), Err(InvalidVectorState));
    let mut valid = VectorState::initial();
    valid.0[512] = 0b11;
    for bit in 0..576 * 8 {
        let mut state = valid.clone();
        state.0[bit / 8] ^= 1 << (bit % 8);
        let _ = vcpu.set_vector_state(&state);
        assert_eq!(vcpu.run(&mut start.clone()), Trap::Syscall, "bit {bit}");
    }
}

#[test]
fn the_guest_sees_the_jobs_cpu_and_the_runtime_sees_the_real_one() {
    let real = cpu::detect();
    if !real.can_mask {
        return eprintln!("skipped: this machine cannot trap CPUID");
    }
    let leaves = vec![(7, Some(1), [1, 2, 3, 4])];
    let mut vcpu = Vcpu::new(&CpuModel { leaves, ..real.clone() });
    assert_eq!(cpu::detect(), real);
    assert_eq!(std::thread::spawn(cpu::detect).join().unwrap(), real);

    let mut registers = Registers { rax: 7, rcx: 1, ..guest!("cpuid", "hlt") };
    let rip = registers.rip;
    assert_eq!(signal_of(vcpu.run(&mut registers)), libc::SIGSEGV);
    let Registers { rax, rbx, rcx, rdx, .. } = registers;
    assert_eq!(([rax, rbx, rcx, rdx], registers.rip), ([1, 2, 3, 4], rip + 2));
}
