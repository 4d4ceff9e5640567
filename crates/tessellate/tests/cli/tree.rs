//! Jobs whose few nodes make a deep tree, with next to no room for connections or queues.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::NamedTempFile;
use tessellate_harness::{Build, repository};

use crate::bank::{BY_HAND, Bank, Machines};
use crate::live::{DAEMON, WORKER, signal};
use crate::support::tessellate;

const CHAIN: &str = "--fan-out 1 --connections 0 --send-queue 1";

/// The nodes that the launcher has said it lost.
fn blamed(bank: &Bank) -> Vec<String> {
    let stderr = bank.read("stderr");
    let names = stderr.lines().filter_map(|line| line.strip_prefix("tessellate: lost "));
    names.map(|rest| rest.split(" (").next().unwrap().into()).collect()
}

#[test]
fn a_killed_node_is_the_one_blamed_wherever_it_is_in_the_tree() {
    let options = format!("--nodes 7 --migrate-every 20ms {BY_HAND} {CHAIN}");
    let mut bank = Bank::open(&options);
    for (count, (node, which)) in (1..).zip([(6, WORKER), (2, WORKER), (0, DAEMON), (5, DAEMON)]) {
        bank.order("checkpoint");
        signal(bank.pid(node, which), Signal::KILL);
        bank.await_recoveries(count);
    }
    assert_eq!(blamed(&bank), ["node 6", "node 2", "node 0", "node 5"]);
    bank.order("checkpoint");
    let stats = bank.close();
    assert!(stats["migrations"].as_u64() > Some(0));
}

#[test]
fn a_paused_inner_node_is_waited_for_and_then_blamed_in_place_of_its_branch() {
    let machines = Machines::start(4);
    let mut bank = Bank::open(&format!("{} {BY_HAND} {CHAIN}", machines.hosts(0..4)));
    bank.order("checkpoint");
    let pids = [DAEMON, WORKER].map(|which| bank.pid(1, which));
    let signal_both = |it| pids.into_iter().for_each(|pid| signal(pid, it));
    signal_both(Signal::STOP);
    sleep(Duration::from_secs(4));
    signal_both(Signal::CONT);
    bank.await_progress();
    assert_eq!(bank.status()["recoveries"], 0);

    signal_both(Signal::STOP);
    bank.await_recoveries(1);
    assert_eq!((blamed(&bank), bank.nodes().len()), (vec!["node 1".into()], 3));
    // The worker goes first, since its daemon ends it on waking.
    pids.into_iter().rev().for_each(|pid| signal(pid, Signal::CONT));
    bank.close();
}

#[test]
fn a_node_with_no_room_to_send_puts_readers_off_and_serves_them_all() {
    let crowd = Build::new(repository().join("workloads/crowd.c")).compile().unwrap();
    let stats = NamedTempFile::new().unwrap();
    let options = format!("--nodes 5 --placement spread --supply-pages 0 {CHAIN}");
    let (path, crowd) = (stats.path().display(), crowd.display());
    let outcome =
        tessellate(format!("run {options} --stats {path} {crowd} table 4 1 8").split(' '));
    assert!(outcome.succeeded(), "{outcome}");
    let stats: Value = serde_json::from_reader(stats.reopen().unwrap()).unwrap();
    assert!(stats["postponed_requests"].as_u64() > Some(0), "{stats}");
}
