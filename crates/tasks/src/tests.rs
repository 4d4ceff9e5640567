//! The table, driven through orders of events that a real job meets only by chance.

use std::time::Duration;

use tessellate_linux::calls::{
    Caller, ChildEvent, Children, CpuTimes, Ending, Errand, SigAction, SigInfo, SigSet, TimerClock,
    TimerId, TimerNotice, TimerSetting, Turnover,
};
use tessellate_linux::{Cluster, Errno};
use tessellate_types::{CpuModel, JobTime, Tid};

use crate::signals::Pending;
use crate::table::{Notice, Table};

const JOB: Tid = Tid(100);
const MAIN: Caller = Caller { process: JOB, thread: JOB };
const HANDLED: SigAction = SigAction { handler: 0x1000, ..SigAction::DEFAULT };
const USR1: i32 = libc::SIGUSR1;
const SECOND: Duration = Duration::from_secs(1);

/// A job with a main thread and one other, which handles `SIGUSR1`.
fn two_threads() -> (Table, Caller) {
    let mut table = Table::new(JOB, 0, SigSet::EMPTY, Vec::new());
    table.process(JOB).swap_action((JOB, SigSet::EMPTY), USR1, Some(HANDLED));
    let thread = table.new_thread(MAIN, u32::MAX).unwrap().tid;
    (table, Caller { process: JOB, thread })
}

fn post(table: &mut Table, signal: i32) {
    table.post(JOB, None, Pending::new(SigInfo::from_kernel(signal), None)).unwrap();
}

fn take(table: &mut Table, caller: Caller, allowed: SigSet) -> Option<i32> {
    table.take(caller, allowed, SigSet::EMPTY).unwrap().signal.map(|(info, _)| info.signal)
}

fn pokes(table: &mut Table) -> Vec<Tid> {
    let poked = |notice| if let Notice::Poke(thread) = notice { Some(thread) } else { None };
    table.outbox.drain(..).filter_map(poked).collect()
}

fn statuses(table: &mut Table) -> Vec<u8> {
    let status = |notice| if let Notice::Finished(status) = notice { Some(status) } else { None };
    table.outbox.drain(..).filter_map(status).collect()
}

#[test]
fn the_main_thread_has_first_refusal() {
    let (mut table, other) = two_threads();
    post(&mut table, USR1);
    assert_eq!(pokes(&mut table), [JOB]);
    assert!(!table.has_pending(other.thread));
    assert_eq!(take(&mut table, other, SigSet::ALL), None);

    assert_eq!(take(&mut table, MAIN, SigSet::EMPTY), None);
    assert_eq!(pokes(&mut table), [other.thread]);
    assert_eq!(take(&mut table, other, SigSet::ALL), Some(USR1));
    assert_eq!(take(&mut table, MAIN, SigSet::ALL), None);
}

#[test]
fn a_main_thread_that_exits_passes_its_signals_on() {
    let (mut table, other) = two_threads();
    post(&mut table, USR1);
    table.exit_thread(MAIN, 0);
    assert_eq!(pokes(&mut table), [JOB, other.thread]);
    assert_eq!(take(&mut table, other, SigSet::ALL), Some(USR1));
    post(&mut table, USR1);
    assert_eq!(pokes(&mut table), [other.thread]);
}

#[test]
fn a_tick_wakes_one_thread_after_the_main_one_has_gone() {
    let (mut table, _) = two_threads();
    (0..100).for_each(|_| drop(table.new_thread(MAIN, u32::MAX).unwrap()));
    table.exit_thread(MAIN, 0);
    for _ in 0..3 {
        let tick = Pending::new(SigInfo::from_kernel(USR1), Some(TimerId::Alarm));
        table.post(JOB, None, tick).unwrap();
        let [thread] = pokes(&mut table)[..] else { panic!("it did not wake just one") };
        assert_eq!(take(&mut table, Caller { process: JOB, thread }, SigSet::ALL), Some(USR1));
    }
}

#[test]
fn a_signal_sent_while_ignored_never_reaches_a_later_handler() {
    let (mut table, _) = two_threads();
    post(&mut table, libc::SIGCHLD);
    table.process(JOB).swap_action((JOB, SigSet::EMPTY), libc::SIGCHLD, Some(HANDLED));
    assert_eq!(take(&mut table, MAIN, SigSet::ALL), None);
}

#[test]
fn a_fatal_signal_beats_its_sender_s_exit() {
    let (mut table, _) = two_threads();
    post(&mut table, libc::SIGTERM);
    take(&mut table, MAIN, SigSet::ALL);
    table.exit_process(MAIN, Ending::Exited(0));
    assert_eq!(statuses(&mut table), [143]);
}

#[test]
fn execve_also_waits_for_a_thread_that_is_made_meanwhile() {
    let (mut table, other) = two_threads();
    table.begin_exec(other.thread);
    let late = Caller { process: JOB, thread: table.new_thread(MAIN, u32::MAX).unwrap().tid };
    for doomed in [MAIN, late] {
        assert!(table.complete_exec(other.thread).is_none() && table.has_pending(doomed.thread));
        assert_eq!(table.take(doomed, SigSet::EMPTY, SigSet::EMPTY).unwrap_err(), Errno::ESRCH);
        assert!(table.complete_exec(other.thread).is_none(), "it has yet to leave its locks");
        table.end_exit(JOB);
    }
    assert!(table.complete_exec(other.thread).is_some());
    assert_eq!(table.process(JOB).find_thread(JOB, JOB), Some(other.thread));
    assert_eq!(table.process(JOB).actions.get(USR1), SigAction::DEFAULT);
}

#[test]
fn execve_waits_until_an_exited_thread_has_cleared_its_id() {
    let (mut table, other) = two_threads();
    table.begin_exec(JOB);
    table.begin_exit(other, 0);
    assert!(table.complete_exec(JOB).is_none());
    table.end_exit(JOB);
    assert!(table.complete_exec(JOB).is_some());
}

#[test]
fn a_timer_counts_the_expiries_that_its_one_signal_stands_for() {
    let (mut table, _) = two_threads();
    let (cpu_model, realtime_at_zero) = (CpuModel::default(), Duration::ZERO);
    let cluster = Cluster {
        cpus: 1,
        memory_bytes: 0,
        most_threads: u32::MAX,
        most_children: u32::MAX,
        most_descriptors: u64::MAX,
        limits: Vec::new(),
        cpu_model,
        realtime_at_zero,
        allows_refusals: false,
        counter: Default::default(),
        has_allocator: false,
    };
    let notice = TimerNotice::Signal { signal: USR1, value: Some(9), thread: None };
    let id = table.new_timer(JOB, TimerClock::Monotonic, notice).unwrap();
    let setting = TimerSetting { first: SECOND, is_absolute: false, interval: SECOND };
    table.swap_timer(MAIN, TimerId::Posix(id), Some(setting), None, JobTime(0), &cluster).unwrap();

    table.run_timers(JobTime(0) + SECOND / 2);
    assert!(!table.has_pending(JOB));
    table.run_timers(JobTime(0) + 2 * SECOND);
    assert_eq!(table.run_timers(JobTime(1) + 5 * SECOND), Some(JobTime(0) + 6 * SECOND));
    let (info, _) = table.take(MAIN, SigSet::ALL, SigSet::EMPTY).unwrap().signal.unwrap();
    assert_eq!(info, SigInfo::from_timer(USR1, id, 4, 9));
    assert!(!table.has_pending(JOB));
}

#[test]
fn a_child_is_waited_for_once_under_the_id_that_its_parent_was_given() {
    let (mut table, other) = two_threads();
    let id = Tid(555);
    assert!(table.fork((other, SigSet::EMPTY), id, false, None));
    table.make_real(Caller { process: id, ..other }, id.0, Duration::ZERO);
    assert!(!table.fork((other, SigSet::EMPTY), id, false, None));
    assert!(table.try_wait(MAIN, Children::One(id), libc::WEXITED).unwrap().is_none());
    table.end_child(id, Ending::Exited(3), CpuTimes::default());
    let reaped = table.try_wait(MAIN, Children::Any, libc::WEXITED).unwrap().unwrap();
    assert_eq!((reaped.child, reaped.event), (id, ChildEvent::Ended(Ending::Exited(3))));
    assert_eq!(table.try_wait(MAIN, Children::Any, libc::WEXITED).unwrap_err(), Errno::ECHILD);
}

#[test]
fn a_child_that_keeps_the_job_stopped_is_told_to_separate() {
    let (mut table, other) = two_threads();
    let (child, deadline) = (Caller { process: Tid(555), ..other }, JobTime(0) + SECOND);
    table.fork((other, SigSet::EMPTY), child.process, false, Some(deadline));
    assert_eq!(table.watch_stand_ins(JobTime(0), true), Some(deadline));
    assert!(table.outbox.is_empty());
    table.watch_stand_ins(deadline, true);
    assert_eq!(pokes(&mut table), [other.thread]);
    assert_eq!(
        table.take(child, SigSet::EMPTY, SigSet::EMPTY).unwrap().errand,
        Some(Errand::Separate)
    );
}

#[test]
fn a_stopped_thread_that_missed_its_poke_still_goes_on() {
    let (mut table, other) = two_threads();
    post(&mut table, libc::SIGSTOP);
    for thread in [MAIN, other] {
        assert_eq!(
            table.take(thread, SigSet::ALL, SigSet::EMPTY).unwrap().errand,
            Some(Errand::Stop)
        );
    }
    post(&mut table, USR1);
    assert!(!table.has_pending(JOB) && !table.has_pending(other.thread));
    post(&mut table, libc::SIGCONT);
    assert!(table.has_pending(other.thread));
    assert_eq!(table.take(other, SigSet::ALL, SigSet::EMPTY).unwrap().errand, None);
}

#[test]
fn ids_are_dealt_only_to_a_node_that_has_all_threads_and_can_know_what_they_inherit() {
    let is_dealt = |change: fn(&mut Table, Caller)| {
        let (mut table, other) = two_threads();
        change(&mut table, other);
        table.deal(Some(vec![JOB, other.thread]), u32::MAX).is_ok()
    };
    assert!(is_dealt(|_, _| ()));
    assert!(!is_dealt(|table, _| drop(table.new_thread(MAIN, u32::MAX))));
    assert!(!is_dealt(|table, _| post(table, USR1)));
    assert!(!is_dealt(|table, other| drop(table.swap_affinity(other, Tid(0), Some(vec![1])))));
    assert!(!is_dealt(|table, _| table.begin_exit(MAIN, 0)));
    assert!(!is_dealt(|table, other| table.begin_exec(other.thread)));
    assert!(two_threads().0.deal(None, 100).is_err());
}

#[test]
fn a_thread_that_is_heard_of_late_is_told_to_go_like_the_others() {
    let (mut table, other) = two_threads();
    let thread = table.deal(None, u32::MAX).unwrap().ids[0];
    table.begin_exec(JOB);
    pokes(&mut table);
    table.hear_of(Turnover::Born { thread, maker: other.thread });
    table.hear_of(Turnover::Exited { thread: other.thread, code: 0 });
    table.hear_of(Turnover::Gone);
    assert_eq!(pokes(&mut table), [thread]);
    assert!(table.complete_exec(JOB).is_none());
}
