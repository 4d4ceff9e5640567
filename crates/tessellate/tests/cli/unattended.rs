//! What a job does about its nodes when nobody gives it a command.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use rustix::process::Signal;
use tempfile::TempDir;

use crate::bank::{BY_HAND, Bank, Machines};
use crate::live::{DAEMON, signal};
use crate::support::{Daemon, KeyFile, TESSELLATE, eventually};

/// Each has an address of its own, so that no other test takes its port while it is down.
fn machines(count: usize) -> Machines {
    let key = KeyFile::generate();
    let start = |_| {
        let address = format!("127.{}.{}.2:0", rand::random::<u8>(), rand::random::<u8>());
        Daemon::start_at(&address, Command::new(TESSELLATE), &key, TempDir::new().unwrap())
    };
    Machines { daemons: (0..count).map(start).collect(), key }
}

/// Two of its three nodes are lost at the same moment.
fn bank_without_quorum(machines: &Machines, options: &str) -> Bank {
    let bank = Bank::open(&format!("{} {BY_HAND} {options}", machines.hosts(0..3)));
    bank.order("checkpoint");
    let pids = [1, 2].map(|node| bank.pid(node, DAEMON));
    [Signal::STOP, Signal::KILL]
        .iter()
        .for_each(|&it| pids.iter().for_each(|&pid| signal(pid, it)));
    bank
}

#[test]
fn a_job_says_which_nodes_it_waits_for_and_goes_on_when_enough_are_back() {
    let mut machines = machines(3);
    let mut bank = bank_without_quorum(&machines, "");
    let last = machines.daemons.pop().unwrap();
    let names_it = |stall: &str| stall.starts_with("waiting for") && stall.contains(&last.address);
    bank.await_that("the wait", |bank| bank.status()["stall"].as_str().is_some_and(names_it));
    machines.daemons.push(last.restart(&machines.key));
    bank.await_recoveries(1);
    bank.close();
}

#[test]
fn the_users_limit_ends_the_wait() {
    bank_without_quorum(&machines(3), "--max-wait 1s").assert_halts("cannot recover");
}

#[test]
fn a_warned_node_is_drained_before_it_ends_and_is_taken_back_with_no_work_lost() {
    let mut machines = machines(2);
    let mut bank = Bank::open(&format!("{} {BY_HAND}", machines.hosts(0..2)));
    let mut warned = machines.daemons.remove(0);
    signal(warned.process.0.id(), Signal::TERM);
    let ending = eventually("the daemon's end", || warned.process.0.try_wait().unwrap());
    assert_eq!((ending.signal(), bank.nodes().len()), (Some(libc::SIGTERM), 1));
    bank.await_progress();

    machines.daemons.push(warned.restart(&machines.key));
    bank.await_that("its return", |bank| bank.nodes().len() == 2);
    bank.await_progress();
    let status = bank.status();
    assert_eq!([&status["recoveries"], &status["checkpoints_committed"]], [0, 2]);
    // The newcomer must hold all of that checkpoint.
    signal(bank.pid(0, DAEMON), Signal::KILL);
    bank.await_recoveries(1);
    assert!(bank.read("stderr").contains("going on from checkpoint 2"));
    bank.close();
}
