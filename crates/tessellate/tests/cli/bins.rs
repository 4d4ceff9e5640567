//! Turns with a set of locks, and excerpts of lists. The programs check their own answers.

use rustix::process::Signal;
use tessellate_harness::{Build, Run, Stats, repository};

use crate::bank::{BY_HAND, Bank};
use crate::live::{DAEMON, signal};
use crate::policy;

fn shelves(options: &str, variables: &[(&str, &str)], arguments: &str) -> Stats {
    let program = Build::new(repository().join("workloads/shelves.c")).compile().unwrap();
    let options = "--nodes 4 --placement spread".split(' ').chain(options.split(' '));
    let run = Run::tessellate(options, program).args(arguments.split(' '));
    let run = variables.iter().fold(run, |run, (name, value)| run.env(name, value));
    let outcome = run.finish().unwrap();
    assert!(outcome.succeeded() && outcome.stdout == "ok\n", "{outcome}");
    outcome.stats().unwrap()
}

#[test]
fn parcels_survive_turns_excerpts_cuts_and_migrations() {
    let options = "--bins random --checkpoint-every 300ms --migrate-every 20ms";
    let stats = shelves(options, &[("GOODS", "58")], "16 64 300");
    assert!(stats.turns > 0 && stats.excerpts > 0, "{stats:?}");
}

/// Those are long enough for `rep movsb`, and fill more than two of the nodes.
#[test]
fn long_parcels_are_copied_from_excerpts_on_full_nodes() {
    let variables = [("GOODS", "1500"), ("COPYING", "1")];
    let stats = shelves("--bins random --memory-per-node 12M", &variables, "8 32 240");
    assert!(stats.excerpts > 0, "{stats:?}");
}

#[test]
fn a_store_to_a_parcel_recalls_its_excerpt() {
    let stats = shelves("--bins random", &[("GOODS", "58"), ("STAMPING", "1")], "8 32 300");
    assert!(stats.excerpts > 0, "{stats:?}");
}

#[test]
fn a_job_that_lends_excerpts_goes_on_without_a_node() {
    let mut bank = Bank::open(&format!("--nodes 3 --bins random {BY_HAND}"));
    bank.order("checkpoint");
    bank.await_progress();
    signal(bank.pid(1, DAEMON), Signal::KILL);
    bank.await_recoveries(1);
    bank.await_progress();
    bank.close();
}

#[test]
fn there_are_no_turns_or_excerpts_if_they_are_off() {
    let stats = shelves("--bins never", &[], "16 64 100");
    assert_eq!([stats.turns, stats.excerpts], [0, 0]);
}

#[test]
fn shelves_are_filled_and_cleared_many_parcels_to_a_trip() {
    let (threads, parcels) = (64, 1000);
    let stats = shelves("--link-delay 1ms", &[], &format!("{threads} 256 {parcels}"));
    policy::expect(stats.remote_faults * 4 < threads * parcels, stats);
}
