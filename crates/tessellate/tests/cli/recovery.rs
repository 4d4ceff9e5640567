//! Checkpoints, and going on from them without an operator.

use std::fs;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tempfile::{NamedTempFile, TempDir};
use tessellate_harness::{Build, repository};

use crate::bank::{BY_HAND, Bank, Machines};
use crate::live::{DAEMON, LiveJob, WORKER, signal};
use crate::support::{Daemon, TESSELLATE, assert_refused, eventually, guest, is_alive, tessellate};

fn on_nodes(count: usize) -> Bank {
    Bank::open(&format!("--nodes {count} {BY_HAND}"))
}

fn store(bank: &Bank, node: usize) -> PathBuf {
    format!("{}/node-{node}", bank.job_dir).into()
}

pub fn segments(store: &Path) -> Vec<PathBuf> {
    let list = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path());
    let is_segment = |path: &PathBuf| path.file_name().unwrap().to_string_lossy().contains('-');
    list(store).flat_map(|job| list(&job)).filter(is_segment).collect()
}

fn damage(store: &Path) {
    for segment in segments(store) {
        let file = fs::File::options().write(true).open(segment).unwrap();
        let len = file.metadata().unwrap().len();
        file.write_all_at(&vec![0x5a; len as usize / 2], len / 4).unwrap();
    }
}

#[test]
fn checkpoints_come_by_themselves_and_old_ones_go() {
    let mut bank = Bank::open("--nodes 2 --checkpoint-every 20ms --migrate-every 10ms");
    bank.await_that("checkpoints", |it| it.status()["checkpoints_committed"].as_u64() > Some(12));
    let is_record = |path: &&PathBuf| path.to_string_lossy().ends_with("-record");
    assert!(segments(&store(&bank, 0)).iter().filter(is_record).count() <= 3);
    let stats = bank.close();
    assert!(stats["checkpoints_committed"].as_u64() > Some(12) && stats["recoveries"] == 0);
    assert!(stats["checkpoint_pause_ms"]["max"].as_f64() > Some(0.0), "{stats}");
}

#[test]
fn a_killed_worker_is_replaced_on_its_own_node() {
    replace_first_worker(on_nodes(3));
    // A thread that visits its lock is listed on the lock's node meanwhile.
    let staying = Bank::open(&format!("--nodes 3 --visits never {BY_HAND}"));
    let [before, after] = replace_first_worker(staying);
    assert_eq!(before, after);
}

/// Returns each node's threads, before and after.
fn replace_first_worker(mut bank: Bank) -> [Vec<serde_json::Value>; 2] {
    bank.order("checkpoint");
    let threads = |bank: &Bank| Vec::from_iter(bank.nodes().iter().map(|it| it["threads"].clone()));
    let (before, daemon, worker) = (threads(&bank), bank.pid(0, DAEMON), bank.pid(0, WORKER));
    bank.await_progress();
    let killed = Instant::now();
    signal(worker, Signal::KILL);
    bank.await_recoveries(1);
    assert!(killed.elapsed() < Duration::from_secs(10));
    let after = threads(&bank);
    assert_eq!(bank.pid(0, DAEMON), daemon);
    assert!(is_alive(bank.pid(0, WORKER)) && bank.status()["epoch"] == 1);
    assert!(bank.read("stderr").contains("going on from checkpoint 1"));
    assert_eq!(bank.close()["recoveries"], 1);
    [before, after]
}

#[test]
fn before_the_first_checkpoint_the_program_starts_again() {
    let mut bank = on_nodes(2);
    signal(bank.pid(1, DAEMON), Signal::KILL);
    bank.await_recoveries(1);
    assert!(bank.read("stderr").contains("going on from the start on 1 node"));
    bank.close();
}

#[test]
fn lost_copies_are_made_again_before_the_next_loss() {
    let mut bank = on_nodes(4);
    bank.order("checkpoint");
    // The job's files and its manifest are copied beside the nodes' parts, and may be the last.
    let is_mended = |bank: &Bank, first| {
        let kept = (first..4).flat_map(|node| segments(&store(bank, node)));
        let names = Vec::from_iter(kept.map(|it| it.file_name().unwrap().display().to_string()));
        names.iter().filter(|name| name.contains("node")).count() == 8
            && names.iter().all(|name| names.iter().filter(|other| *other == name).count() >= 2)
    };
    for lost in 0..3 {
        bank.await_that("two copies of everything", |bank| is_mended(bank, lost));
        signal(bank.pid(0, DAEMON), Signal::KILL);
        fs::remove_dir_all(store(&bank, lost)).unwrap();
        bank.await_recoveries(lost as u64 + 1);
        assert_eq!(bank.nodes().len(), 3 - lost);
    }
    assert_refused(&tessellate(["checkpoint", &bank.job_dir]), 125, &["one machine"]);
    bank.close();
}

#[test]
fn a_silent_node_is_replaced_by_a_spare_and_then_runs_no_further() {
    let machines = Machines::start(4);
    let spare = &machines.daemons[3].address;
    let mut bank = Bank::open(&format!("{} --spare {spare} {BY_HAND}", machines.hosts(0..3)));
    bank.order("checkpoint");
    let (pids, paused) = ([DAEMON, WORKER].map(|which| bank.pid(1, which)), Instant::now());
    pids.into_iter().for_each(|pid| signal(pid, Signal::STOP));
    bank.await_recoveries(1);
    assert!((7..20).contains(&paused.elapsed().as_secs()), "{:?}", paused.elapsed());
    assert_eq!(bank.nodes()[2]["address"], **spare);

    signal(pids[WORKER], Signal::CONT);
    signal(pids[DAEMON], Signal::CONT);
    eventually("the old worker to end", || (!is_alive(pids[WORKER])).then_some(()));
    bank.order("checkpoint");
    bank.close();
    assert!(machines.daemons.iter().all(|daemon| segments(daemon.store.path()).is_empty()));
}

#[test]
fn a_second_failure_during_recovery_starts_it_over() {
    let mut bank = on_nodes(4);
    bank.order("checkpoint");
    let (first, second) = (bank.pid(0, WORKER), bank.pid(2, DAEMON));
    // The roll call waits for this one, so the first recovery cannot end before it dies.
    signal(second, Signal::STOP);
    signal(first, Signal::KILL);
    bank.await_that("recovery to begin", |bank| bank.status()["state"] == "recovering");
    signal(second, Signal::KILL);
    bank.await_recoveries(1);
    assert_eq!(bank.nodes().len(), 3);
    bank.close();
}

#[test]
fn a_damaged_copy_is_passed_over_and_replaced() {
    let mut bank = on_nodes(2);
    bank.order("checkpoint");
    damage(&store(&bank, 0));
    signal(bank.pid(1, WORKER), Signal::KILL);
    bank.await_recoveries(1);
    bank.order("checkpoint");
    [0, 1].into_iter().for_each(|node| damage(&store(&bank, node)));
    signal(bank.pid(1, WORKER), Signal::KILL);
    bank.assert_halts("damaged");
}

#[test]
fn a_damaged_ledger_is_begun_again() {
    let mut bank = on_nodes(2);
    for node in 0..2 {
        bank.order("checkpoint");
        let ledger = segments(&store(&bank, node))[0].with_file_name("ledger");
        fs::write(ledger, "X").unwrap();
    }
    bank.order("checkpoint");
    signal(bank.pid(1, DAEMON), Signal::KILL);
    bank.await_recoveries(1);
    assert!(bank.read("stderr").contains("going on from checkpoint 3"));
    bank.close();
}

#[test]
fn a_panic_costs_a_rollback_and_halts_the_job_only_if_it_recurs() {
    let source = repository().join("crates/tessellate/tests/cli/guests/broken_clock.c");
    let (mut machines, trigger) = (Machines::start(1), NamedTempFile::new().unwrap());
    trigger.as_file().set_len(1).unwrap();
    let mut command = Command::new(TESSELLATE);
    command.env("LD_PRELOAD", Build::new(source).shared_library().compile().unwrap());
    command.env("BROKEN_CLOCK", trigger.path());
    machines.daemons.push(Daemon::start_by(command, &machines.key, TempDir::new().unwrap()));
    let cause_panic = || trigger.as_file().write_all_at(&[1], 0).unwrap();

    let mut bank = Bank::open(&format!("{} {BY_HAND}", machines.hosts(0..2)));
    for recoveries in 1..=2 {
        bank.order("checkpoint");
        cause_panic();
        bank.await_recoveries(recoveries);
    }
    cause_panic();
    bank.assert_halts("internal error");
    bank.resume("");
    // Any other test fails of what this one has caused.
    let verdict = catch_unwind(AssertUnwindSafe(|| bank.close())).unwrap_err();
    assert!(verdict.downcast_ref::<String>().unwrap().contains("internal error"));
}

#[test]
fn a_job_halts_when_both_copies_are_gone_or_memory_is_short() {
    let mut bank = Bank::open(&format!("--nodes 4 --max-wait 0s {BY_HAND}"));
    bank.order("checkpoint");
    let daemons = [1, 3].map(|node| bank.pid(node, DAEMON));
    daemons.into_iter().for_each(|pid| signal(pid, Signal::STOP));
    daemons.into_iter().for_each(|pid| signal(pid, Signal::KILL));
    bank.assert_halts("cannot recover: both copies");
    assert_eq!(bank.read("stderr").lines().count(), 1);

    let mut bank = Bank::open(&format!("--nodes 2 --memory-per-node 7M --max-wait 0s {BY_HAND}"));
    assert_refused(&tessellate(["drain", &bank.job_dir, "1"]), 125, &["too little memory"]);
    bank.await_progress();
    signal(bank.pid(1, DAEMON), Signal::KILL);
    bank.assert_halts("too little memory");
}

#[test]
fn a_failed_checkpoint_is_only_a_warning() {
    let mut bank = on_nodes(2);
    bank.order("checkpoint");
    let drafts = store(&bank, 1).join("drafts");
    eventually("a store that takes nothing", || {
        fs::remove_dir(&drafts).and_then(|()| fs::write(&drafts, "")).ok()
    });
    assert_refused(&tessellate(["checkpoint", &bank.job_dir]), 125, &["no checkpoint was made"]);
    bank.await_progress();
    fs::remove_file(drafts).unwrap();
    bank.order("checkpoint");
    signal(bank.pid(0, WORKER), Signal::KILL);
    bank.await_recoveries(1);
    assert!(bank.read("stderr").contains("going on from checkpoint 3"));
    assert_eq!(bank.close()["checkpoints_committed"], 2);
}

#[test]
fn a_signal_is_not_lost_to_a_rollback() {
    let bank = on_nodes(2);
    bank.order("checkpoint");
    let workers = [0, 1].map(|node| bank.pid(node, WORKER));
    workers.into_iter().for_each(|pid| signal(pid, Signal::STOP));
    signal(bank.launcher.0.id(), Signal::USR2);
    sleep(Duration::from_millis(200));
    signal(workers[0], Signal::KILL);
    assert_eq!(bank.await_end()["recoveries"], 1);
}

#[test]
fn nodes_can_be_drained_and_can_join() {
    drain_and_join("auto");
    drain_and_join("never");
}

fn drain_and_join(visits: &str) {
    let mut machines = Machines::start(4);
    let mut bank = Bank::open(&format!("{} {BY_HAND} --visits {visits}", machines.hosts(0..3)));
    let audits = bank.audits();
    bank.order("drain 0");
    assert!(bank.audits() >= audits && bank.nodes().len() == 2);
    // Losing one more at once shows that both copies had been made.
    drop(machines.daemons.drain(..2));
    bank.await_recoveries(1);

    let newcomer = &machines.daemons[1].address;
    bank.order(&format!("join {newcomer}"));
    bank.order("checkpoint");
    let thread_there = || bank.nodes()[1]["threads"].get(0).map(drop);
    // Otherwise all of them may be at a lock for a moment.
    assert!(visits != "never" || thread_there().is_some());
    eventually("a thread on the newcomer", thread_there);
    assert_refused(&tessellate(["join", &bank.job_dir, newcomer]), 125, &["already"]);
    assert_refused(&tessellate(["join", &bank.job_dir, "127.0.0.1:1"]), 125, &["refused"]);
    assert_refused(&tessellate(["drain", &bank.job_dir, "2"]), 125, &["no node 2"]);
    bank.close();
}

#[test]
fn an_unsuitable_node_cannot_halt_the_job_by_joining() {
    let machines = Machines::start(2);
    let mut command = Command::new(guest("without_userfaultfd"));
    command.arg(TESSELLATE);
    let unfit = Daemon::start_by(command, &machines.key, TempDir::new().unwrap());
    let mut bank = Bank::open(&format!("{} {BY_HAND}", machines.hosts(0..2)));
    let outcome = tessellate(["join", &bank.job_dir, &unfit.address]);
    assert_refused(&outcome, 125, &["could not be used"]);
    assert!(bank.read("stderr").contains("userfaultfd"));
    bank.await_progress();
    bank.close();
}

#[test]
fn a_local_node_can_join() {
    let bank = on_nodes(2);
    bank.order("join");
    let stores = [0, 1, 2].map(|node| store(&bank, node));
    assert!(bank.nodes().len() == 3 && stores[2].exists());
    let stats = bank.close();
    assert!(stats["recoveries"] == 0 && stats["nodes"][2]["guest_cpu_s"].is_f64(), "{stats}");
}

#[test]
fn stores_to_a_huge_frame_are_in_the_next_checkpoint() {
    let mut job = LiveJob::of("huge_advice", &["--nodes", "2", "--checkpoint-every", "50ms"]);
    let commits = |job: &LiveJob| job.status()["checkpoints_committed"].as_u64();
    eventually("checkpoints", || (commits(&job) > Some(5)).then_some(()));
    signal(job.pids[1][WORKER], Signal::KILL);
    eventually("a recovery", || (job.status()["recoveries"] == 1).then_some(()));
    drop(job.launcher.0.stdin.take());
    assert_eq!(job.await_exit(), 0, "{}", job.read("stderr"));
}
