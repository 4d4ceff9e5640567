//! Guests that use split pages, through translated code.

mod common;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use common::{PAGE, pages, window};
use tessellate_sys::{Cause, PageFault, Trap, Vcpu, cpu, vdso};
use tessellate_types::{Access, Addr, Prot, Registers, Span};

const PATIENCE: Duration = Duration::from_secs(30);

fn split_page() -> Span {
    let span = pages(1, Prot::READ_WRITE);
    window().split().add(span.start.page()).unwrap();
    window().split().allow(span, Access::Write);
    span
}

fn word_at(addr: Addr) -> u64 {
    let mut bytes = [0; 8];
    window().split().read(addr, &mut bytes);
    u64::from_le_bytes(bytes)
}

/// Other tests' revocations and reviews kick it too.
fn run(vcpu: &mut Vcpu, registers: &mut Registers) -> Trap {
    std::iter::repeat_with(|| vcpu.run_with(window(), registers))
        .find(|&it| it != Trap::Kicked)
        .unwrap()
}

fn run_aside(mut registers: Registers) -> mpsc::Receiver<Trap> {
    let (report, reports) = mpsc::channel();
    thread::spawn(move || report.send(run(&mut Vcpu::new(&cpu::detect()), &mut registers)));
    reports
}

fn cause_of(trap: Trap) -> Cause {
    let Trap::Fault(fault) = trap else { panic!("{trap:?}") };
    fault.cause
}

/// Adds one to the word at `rdi`, and to `rbx`, until it finds the word after that one set.
fn adder(word: Addr) -> Registers {
    let code = guest!(
        "2:",
        "add qword ptr [rdi], 1",
        "inc rbx",
        "cmp qword ptr [rdi + 8], 0",
        "je 2b",
        "syscall"
    );
    Registers { rdi: word.0, ..code }
}

#[test]
fn a_miss_names_its_bytes_and_shows_the_guests_own_registers() {
    let (mut vcpu, page) = (Vcpu::new(&cpu::detect()), split_page());
    window().split().revoke(&[Span::at(page.start + 8, 8)], None);
    let start = adder(page.start);
    let mut registers = start;
    let cause = Cause::Parts { len: 8 };
    let miss = PageFault { addr: page.start + 8, access: Access::Read, fetch: false, cause };
    assert_eq!(run(&mut vcpu, &mut registers), Trap::Fault(miss));
    let rflags = registers.rflags;
    assert_eq!(registers, Registers { rip: start.rip + 7, rbx: 1, rflags, ..start });

    window().split().write(page.start + 8, &[1]);
    window().split().allow(page, Access::Read);
    assert_eq!(run(&mut vcpu, &mut registers), Trap::Syscall);
    assert_eq!((word_at(page.start), registers.rcx), (1, registers.rip));
}

#[test]
fn no_store_arrives_after_its_revocation() {
    // More threads than cores, so that some rest between a check and its access.
    let cores = &tessellate_sys::thread::allowed_cores().unwrap()[..];
    let cores = &cores[..cores.len().min(3)];
    let page = split_page();
    let words: Vec<Addr> = (0..6).map(|nth| page.start + nth * 512).collect();
    let counters: Vec<Span> = words.iter().map(|&word| Span::at(word, 8)).collect();
    thread::scope(|scope| {
        for &word in &words {
            scope.spawn(move || {
                tessellate_sys::thread::pin(cores).unwrap();
                let (mut vcpu, mut registers) = (Vcpu::new(&cpu::detect()), adder(word));
                while run(&mut vcpu, &mut registers) != Trap::Syscall {}
                assert_eq!(word_at(word), registers.rbx);
            });
        }
        let (began, mut late) = (Instant::now(), 0);
        let counts = || words.iter().map(|&word| word_at(word)).collect::<Vec<_>>();
        for round in (0..).take_while(|_| began.elapsed() < Duration::from_secs(2)) {
            window().split().revoke(&counters, Some(Access::Read));
            let revoked = counts();
            thread::sleep(Duration::from_micros(if round % 8 == 0 { 5000 } else { 20 }));
            late += u32::from(counts() != revoked);
            window().split().allow(page, Access::Write);
            thread::sleep(Duration::from_micros(if round % 8 == 7 { 5000 } else { 20 }));
        }
        words.iter().for_each(|&word| window().split().write(word + 8, &[1]));
        assert_eq!(late, 0);
    });
}

#[test]
fn recursion_on_a_split_stack_survives_a_storm_of_kicks() {
    // Fibonacci's numbers, by direct and indirect calls.
    let start = guest!(
        "lea r12, [rip + 2f]",
        "mov edi, 29",
        "call 2f",
        "syscall",
        "2:",
        "mov rax, rdi",
        "cmp rdi, 2",
        "jb 3f",
        "push rbp",
        "mov rbp, rsp",
        "push rdi",
        "dec rdi",
        "call 2b",
        "xchg rax, [rsp]",
        "lea rdi, [rax - 2]",
        "call r12",
        "add rax, [rbp - 8]",
        "leave",
        "3:",
        "ret",
    );
    let mut registers = Registers { rsp: split_page().end.0, rcx: 11, r11: 12, ..start };
    let mut vcpu = Vcpu::new(&cpu::detect());
    let (kicker, is_done) = (vcpu.kicker(), AtomicBool::new(false));
    let mut stops = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                kicker.kick();
                thread::sleep(Duration::from_micros(1));
            }
        });
        while vcpu.run_with(window(), &mut registers) == Trap::Kicked {
            stops.push((registers.rip - start.rip < 64, registers.rcx, registers.r11));
        }
        is_done.store(true, Ordering::Relaxed);
    });
    assert_eq!(registers.rax, 514_229);
    assert!(stops.iter().all(|&stop| stop == (true, 11, 12)));
}

#[test]
fn indirect_targets_with_the_same_low_bits_are_told_apart() {
    let far = pages(33, Prot::EXEC).start;
    for nth in 0..3 {
        let mut page = vec![0x48, 0x83, 0x07, 1 << (2 * nth), 0xc3]; // add qword ptr [rdi], N; ret
        page.resize(PAGE, 0xcc);
        window().install(far + (nth << 16), &page, false);
    }
    let start = guest!("2:", "call r8", "call r9", "call r10", "dec ebx", "jnz 2b", "syscall");
    let (word, [r8, r9, r10]) = (split_page().start, [0, 1, 2].map(|nth| far.0 + (nth << 16)));
    let mut registers = Registers { rdi: word.0, rbx: 100_000, r8, r9, r10, ..start };
    assert_eq!(run(&mut Vcpu::new(&cpu::detect()), &mut registers), Trap::Syscall);
    assert_eq!(word_at(word), 100_000 * (1 + 4 + 16));
}

/// Does `change` to the code of a thread that is running it, and returns what stops the thread.
fn stop_after(change: impl FnOnce(Span)) -> Option<Trap> {
    let word = split_page().start;
    let registers = adder(word);
    let code = Addr(registers.rip).page().span();
    let reports = run_aside(registers);
    while word_at(word) < 100_000 {
        thread::yield_now();
    }
    change(code);
    let count = word_at(word);
    let trap = reports.recv_timeout(PATIENCE).ok();
    assert_eq!(word_at(word), count, "it ran on");
    trap
}

#[test]
fn code_that_leaves_the_node_is_run_no_more() {
    let trap = stop_after(|code| window().drop_pages(code));
    assert!(matches!(trap, Some(Trap::Fault(PageFault { fetch: true, cause: Cause::Absent, .. }))));
}

#[test]
fn code_that_is_no_longer_executable_is_run_no_more() {
    let trap = stop_after(|code| window().set_prot(code, Prot::READ).unwrap());
    assert!(matches!(trap, Some(Trap::Fault(PageFault { fetch: true, cause: Cause::Denied, .. }))));
}

#[test]
fn code_that_can_be_written_needs_whole_pages() {
    let writable = Prot(Prot::EXEC.0 | Prot::READ_WRITE.0);
    let trap = stop_after(|code| window().set_prot(code, writable).unwrap());
    assert_eq!(trap.map(cause_of), Some(Cause::NeedsWholePage));
}

#[test]
fn a_guest_that_uses_gs_needs_whole_pages() {
    let mut registers = Registers { gs_base: 0x1000, ..adder(split_page().start) };
    assert_eq!(
        cause_of(run(&mut Vcpu::new(&cpu::detect()), &mut registers)),
        Cause::NeedsWholePage
    );
}

#[test]
fn a_single_step_can_use_a_split_page() {
    let (mut vcpu, word) = (Vcpu::new(&cpu::detect()), split_page().start);
    let start = adder(word);
    let mut registers = start;
    while registers.rip == start.rip {
        assert!(matches!(vcpu.step(window(), &mut registers), Trap::Stepped | Trap::Kicked));
    }
    assert_eq!((registers.rip, registers.rbx, word_at(word)), (start.rip + 4, 0, 1));
}

/// Adds to a split word so many times. Then it waits until it is in native code, and `flag` is set.
fn finds_itself_native(word: Addr, adds: u64, flag: Addr) -> mpsc::Receiver<Trap> {
    // The x87 unit notes where its last instruction was.
    let start = guest!(
        "2:",
        "add qword ptr [rdi], 1",
        "loop 2b",
        "3:",
        "fld1",
        "fstp st(0)",
        "fxsave64 [rsp - 512]",
        "cmp [rsp - 504], rbx",
        "ja 3b",
        "cmp byte ptr [rsi], 0",
        "je 3b",
        "syscall",
    );
    let rbx = start.rip + PAGE as u64;
    run_aside(Registers { rdi: word.0, rcx: adds, rsi: flag.0, rbx, ..start })
}

#[test]
fn a_thread_goes_back_to_native_code_at_once_or_else_at_a_review() {
    let (page, flags) = (split_page(), pages(1, Prot::READ_WRITE));
    window().install_zeroes(flags, true);
    window().try_write(flags.start, &[1]).unwrap();
    let seldom = finds_itself_native(page.start, 3, flags.start);
    assert_eq!(seldom.recv_timeout(PATIENCE), Ok(Trap::Syscall));

    let (word, flag) = (page.start + 8, flags.start + 1);
    let often = finds_itself_native(word, 100_000, flag);
    while word_at(word) < 100_000 {
        thread::yield_now();
    }
    assert!(window().split().review().contains(&word));
    window().try_write(flag, &[1]).unwrap();
    assert_eq!(often.recv_timeout(PATIENCE), Ok(Trap::Syscall));
}

#[test]
fn reading_the_clock_on_a_split_stack_needs_no_whole_page() {
    vdso::open_gate(Default::default(), Duration::ZERO).unwrap();
    let start =
        guest!("lea rax, [rip + 2f]", "movq xmm0, rax", "xor eax, eax", "jmp rdi", "2:", "syscall");
    let gate = vdso::GATE;
    let mut registers = Registers { rdi: gate, rsp: split_page().end.0, ..start };
    assert_eq!(run(&mut Vcpu::new(&cpu::detect()), &mut registers), Trap::Syscall);
    assert_ne!(registers.rax, 0);
}
