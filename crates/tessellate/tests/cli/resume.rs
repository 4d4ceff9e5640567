//! Losing the launcher.

use std::fs;
use std::mem::replace;

use rustix::process::Signal;

use crate::bank::{BY_HAND, Bank, Machines};
use crate::live::signal;
use crate::support::{assert_refused, eventually, tessellate};

#[test]
fn a_job_is_resumed_on_more_nodes_and_on_fewer() {
    let mut bank = Bank::open(&format!("--nodes 3 {BY_HAND}"));
    assert_refused(&tessellate(["resume", &bank.job_dir]), 125, &["still driving"]);
    bank.kill_launcher();
    for (options, nodes) in [("", 3), ("--nodes 5", 5), ("--nodes 2", 2), ("", 2)] {
        bank.resume(options);
        assert_eq!(bank.nodes().len(), nodes);
        bank.order("checkpoint");
        bank.await_progress();
        bank.kill_launcher();
    }
    assert_refused(&tessellate(["run", "--job-dir", &bank.job_dir, "true"]), 125, &["unfinished"]);
    bank.resume("--nodes 1");
    assert_eq!(bank.close()["checkpoints_committed"], 4);
}

#[test]
fn a_finished_job_is_not_run_again() {
    let scratch = tempfile::TempDir::new().unwrap();
    let job_dir = scratch.path().to_str().unwrap();
    let first = tessellate(["run", "-n", "2", "--job-dir", job_dir, "sh", "-c", "echo hi; exit 3"]);
    assert_eq!(first.stdout, "hi\n", "{first}");
    assert!(!scratch.path().join("node-0").exists());
    assert_refused(&tessellate(["resume", job_dir]), 3, &["already finished"]);
}

#[test]
fn a_paused_launcher_is_replaced_and_halts_when_it_wakes() {
    let machines = Machines::start(2);
    let mut bank = Bank::open(&format!("{} --checkpoint-every 200ms", machines.hosts(0..2)));
    bank.order("checkpoint");
    let standby = bank.start_resuming("--standby");
    let mut old = replace(&mut bank.launcher, standby);
    bank.await_progress();
    signal(old.0.id(), Signal::STOP);
    bank.await_own_epoch();

    signal(old.0.id(), Signal::CONT);
    let status = eventually("the old launcher to exit", || old.0.try_wait().unwrap());
    assert!(status.code() == Some(125) && bank.read("stderr").contains("taken the job over"));
    bank.order("checkpoint");
    bank.close();
}

#[test]
fn the_nodes_copies_stand_in_for_a_lost_directory() {
    let machines = Machines::start(4);
    let mut bank = Bank::open(&format!("{} {BY_HAND}", machines.hosts(0..3)));
    bank.order("checkpoint");
    bank.await_progress();
    bank.kill_launcher();
    fs::remove_dir_all(&bank.job_dir).unwrap();
    assert_refused(&tessellate(["resume", &bank.job_dir]), 125, &["--from-copies"]);

    // One node is away, and another has come back empty.
    let stores = [1, 2].map(|node| machines.daemons[node].store.path());
    let hidden = stores.map(|store| store.with_extension("hidden"));
    (0..2).for_each(|it| fs::rename(stores[it], &hidden[it]).unwrap());
    let options =
        format!("--from-copies {} --output-received {}", machines.hosts([0, 3]), bank.received());
    bank.launcher = bank.start_resuming(&options);
    bank.assert_halts("cannot rule out a newer checkpoint");

    fs::rename(&hidden[0], stores[0]).unwrap();
    fs::remove_dir_all(&hidden[1]).unwrap();
    bank.resume(&options);
    assert_eq!(bank.nodes().len(), 2);
    bank.order("checkpoint");
    bank.close();
}
