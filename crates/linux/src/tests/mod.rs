//! Moments that a real guest cannot be made to hit on demand, such as a signal that arrives
//! between a call's interruption and its restart.

mod fake;

use std::time::Duration;

use fake::{Fake, MEMORY_END};
use tessellate_types::{Addr, JobTime, Registers, Tid};

use crate::calls::{Caller, SigAction, SigSet};
use crate::table::Sysno;
use crate::{Flow, Machine, Thread};

const SYSCALL_AT: u64 = 0x40_0000;
const HANDLER: u64 = 0x50_0000;
const DATA: u64 = 0x100;
const MORE_DATA: u64 = 0x200;
const SECOND: Duration = Duration::from_secs(1);

struct Rig {
    thread: Thread,
    fake: Fake,
}

impl Rig {
    fn new() -> Rig {
        let id = Caller { process: Tid(1), thread: Tid(1) };
        let registers = Registers { rsp: MEMORY_END, ..Registers::default() };
        let thread = Thread::new(id, registers, Default::default());
        Rig { thread, fake: Fake::new() }
    }

    fn store(&mut self, at: u64, words: &[u64]) {
        (&mut self.fake as &mut dyn Machine).write_value(Addr(at), words).unwrap();
    }

    fn load(&mut self, at: u64) -> u64 {
        (&mut self.fake as &mut dyn Machine).read_value(Addr(at)).unwrap()
    }

    fn call(&mut self, number: Sysno, arguments: &[u64]) -> Flow {
        let Registers { rax, rip, rdi, rsi, rdx, r10, r8, r9, .. } = &mut self.thread.registers;
        (*rax, *rip) = (number.id() as u64, SYSCALL_AT);
        [rdi, rsi, rdx, r10, r8, r9].into_iter().zip(arguments).for_each(|(to, from)| *to = *from);
        self.execute_syscall()
    }

    /// As for a migration: no signal is pending.
    fn interrupted_call(&mut self, number: Sysno, arguments: &[u64]) {
        self.fake.interrupt_after = Some(SECOND);
        assert_eq!(self.call(number, arguments), Flow::Resume);
        assert!(self.is_wound_back());
    }

    fn execute_syscall(&mut self) -> Flow {
        self.thread.registers.rip += 2;
        self.thread.on_syscall(&mut self.fake)
    }

    fn signal(&mut self, flags: i32) -> Flow {
        let flags = flags as u64 | 0x0400_0000; // With a restorer.
        self.fake.send(libc::SIGUSR1, SigAction { handler: HANDLER, flags, ..SigAction::DEFAULT });
        self.thread.on_poke(&mut self.fake)
    }

    fn return_from_handler(&mut self) {
        assert_eq!(self.thread.registers.rip, HANDLER);
        self.thread.registers.rsp += 8;
        assert_eq!(self.call(Sysno::rt_sigreturn, &[]), Flow::Resume);
    }

    fn run_handler(&mut self, flags: i32) {
        assert_eq!(self.signal(flags), Flow::Resume);
        self.return_from_handler();
    }

    fn is_wound_back(&self) -> bool {
        self.thread.registers.rip == SYSCALL_AT
    }

    fn result(&self) -> i32 {
        assert_eq!(self.thread.registers.rip, SYSCALL_AT + 2);
        self.thread.registers.rax as i32
    }
}

#[test]
fn a_restarted_sleep_keeps_its_deadline_and_leaves_no_trace() {
    let mut rig = Rig::new();
    rig.store(DATA, &[5, 0]);
    rig.interrupted_call(Sysno::nanosleep, &[DATA, MORE_DATA]);
    assert_eq!(rig.execute_syscall(), Flow::Resume);
    assert_eq!((rig.result(), rig.load(MORE_DATA)), (0, 0));
    assert_eq!(rig.fake.now, JobTime(0) + 5 * SECOND);

    assert_eq!(rig.call(Sysno::nanosleep, &[DATA, 0]), Flow::Resume);
    assert_eq!(rig.fake.now, JobTime(0) + 10 * SECOND, "the next sleep starts afresh");
}

#[test]
fn a_signal_before_the_restart_still_ends_a_sleep() {
    let mut rig = Rig::new();
    rig.store(DATA, &[5, 0]);
    rig.interrupted_call(Sysno::nanosleep, &[DATA, MORE_DATA]);
    rig.run_handler(libc::SA_RESTART);
    assert_eq!((rig.result(), rig.load(MORE_DATA)), (-libc::EINTR, 4));
}

#[test]
fn only_a_futex_wait_without_a_time_out_obeys_sa_restart() {
    for (timeout, flags, restarts) in
        [(0, libc::SA_RESTART, true), (0, 0, false), (DATA, libc::SA_RESTART, false)]
    {
        let mut rig = Rig::new();
        rig.store(DATA, &[5, 0]);
        rig.interrupted_call(Sysno::futex, &[MORE_DATA, libc::FUTEX_WAIT as u64, 0, timeout]);
        rig.run_handler(flags);
        assert_eq!(rig.is_wound_back(), restarts);
        let rax = if restarts { Sysno::futex.id() } else { -libc::EINTR };
        assert_eq!(rig.thread.registers.rax as i32, rax);
    }
}

#[test]
fn a_partly_done_transfer_returns_its_count() {
    let mut rig = Rig::new();
    rig.interrupted_call(Sysno::futex, &[DATA, libc::FUTEX_WAIT as u64, 0, 0]);
    rig.thread.unfinished.as_mut().unwrap().progress.done = 7;
    rig.run_handler(libc::SA_RESTART);
    assert_eq!(rig.result(), 7);
}

#[test]
fn a_temporary_mask_lasts_through_restarts_and_no_longer() {
    let mut rig = Rig::new();
    let blocked = SigSet::of(&[libc::SIGUSR1]);
    rig.thread.signals.mask = blocked;
    rig.interrupted_call(Sysno::rt_sigsuspend, &[DATA, 8]);
    rig.fake.interrupt_after = Some(SECOND);
    assert_eq!(rig.execute_syscall(), Flow::Resume);
    rig.run_handler(0);
    assert_eq!((rig.result(), rig.thread.signals.mask), (-libc::EINTR, blocked));
}

#[test]
fn a_blocked_signal_is_remembered_without_a_second_poke() {
    let mut rig = Rig::new();
    rig.thread.signals.mask = SigSet::of(&[libc::SIGUSR1]);
    assert_eq!(rig.signal(0), Flow::Resume);
    assert_ne!(rig.thread.registers.rip, HANDLER);
    assert_eq!(rig.call(Sysno::rt_sigsuspend, &[DATA, 8]), Flow::Resume);
    rig.return_from_handler();
    assert_eq!(rig.result(), -libc::EINTR);
}

#[test]
fn a_handler_gets_fresh_vectors_and_gives_everything_back() {
    let mut rig = Rig::new();
    rig.thread.registers = Registers { rax: 1, rbx: 2, r11: 3, rip: 4, ..rig.thread.registers };
    rig.fake.vectors.0[512] = 0b111;
    rig.fake.vectors.0[576..832].fill(0xab);
    let before = (rig.thread.registers, rig.fake.vectors.clone());
    assert_eq!(rig.signal(0), Flow::Resume);
    assert_eq!((rig.thread.registers.rsp % 16, rig.fake.vectors.0[576]), (8, 0));
    rig.thread.registers.rbx = 0;
    rig.return_from_handler();
    assert_eq!((rig.thread.registers, rig.fake.vectors), before);
}

#[test]
fn a_stack_that_cannot_take_the_frame_is_fatal() {
    let mut rig = Rig::new();
    rig.thread.registers.rsp = 64;
    assert_eq!(rig.signal(0), Flow::Exit);
    assert!(rig.fake.has_ended);
}

#[test]
fn a_child_that_dies_gives_the_thread_back_to_its_parent() {
    let mut rig = Rig::new();
    assert_eq!(rig.call(Sysno::vfork, &[]), Flow::Resume);
    assert_eq!((rig.result(), rig.thread.caller().process), (0, Tid(2)));
    rig.thread.registers.rsp = 64;
    assert_eq!(rig.signal(0), Flow::Resume);
    assert_eq!((rig.result(), rig.thread.caller().process), (2, Tid(1)));
    assert_eq!(rig.thread.registers.rsp, MEMORY_END);
}

#[test]
fn exit_releases_its_own_robust_locks_even_from_a_cyclic_list() {
    let mut rig = Rig::new();
    let (ours, theirs, waiters) = (MORE_DATA, MORE_DATA + 16, u64::from(libc::FUTEX_WAITERS));
    rig.store(DATA, &[ours, 8, 0]);
    rig.store(ours, &[theirs, waiters | 1, ours, waiters | 9]);
    assert_eq!(rig.call(Sysno::set_robust_list, &[DATA, 24]), Flow::Resume);
    assert_eq!(rig.call(Sysno::exit, &[0]), Flow::Exit);
    assert_eq!(rig.load(ours + 8), waiters | u64::from(libc::FUTEX_OWNER_DIED));
    assert_eq!(rig.load(theirs + 8), waiters | 9);
    assert_eq!(rig.fake.woken, [Addr(ours + 8)]);
}

#[test]
fn refusals_are_named_and_probes_are_not() {
    let mut rig = Rig::new();
    for number in [Sysno::rseq, Sysno::bpf, Sysno::futex] {
        assert_eq!(rig.call(number, &[DATA, libc::FUTEX_FD as u64]), Flow::Resume);
        assert_eq!(rig.result(), -libc::ENOSYS);
    }
    let expected = ["system call bpf is not supported", "futex: operation 2 is not supported"];
    assert_eq!(rig.fake.warnings, expected);
}
