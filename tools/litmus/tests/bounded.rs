//! Short litmus runs. `scripts/campaign-memory` makes the long ones.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use tessellate_harness::{Outcome, Run, Status};

fn litmus(arguments: &str) -> Outcome {
    litmus_with(|run| run, arguments)
}

/// One run at a time: on a small machine, threads that must take turns would hardly race.
fn litmus_with(prepare: impl FnOnce(Run) -> Run, arguments: &str) -> Outcome {
    static MACHINE: Mutex<()> = Mutex::new(());
    let _machine = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
    let run = Run::native(env!("CARGO_BIN_EXE_tessellate-litmus")).args(["--timeout", "120"]);
    // Its own limit comes first, so that it is the one to end a cluster that hangs.
    prepare(run).args(arguments.split(' ')).timeout(Duration::from_secs(300)).finish().unwrap()
}

fn obeys(model: &str, arguments: &str) {
    let outcome = litmus(arguments);
    assert!(
        outcome.succeeded() && outcome.stdout.contains(&format!("obeyed {model}")),
        "{outcome}"
    );
}

#[test]
fn native_threads_obey_tso() {
    obeys("x86-TSO", "--trials 50000");
}

/// The proof that the check can fail. It stops at the first forbidden outcome, usually in the first
/// guest.
#[test]
fn native_store_buffering_is_caught_breaking_sequential_consistency() {
    let outcome = litmus("--tests SB --threads 2 --model sc --trials 5000000");
    assert_eq!(outcome.status, Status::Exited(1), "{outcome}");
    assert!(outcome.stdout.contains("FORBIDDEN by sequential consistency: SB"), "{outcome}");
    assert!(outcome.stdout.contains("read [0, 0], left X=1 Y=1"), "{outcome}");
}

#[test]
fn native_run_without_a_race_is_no_pass() {
    let outcome = litmus("--trials 0");
    assert_eq!(outcome.status, Status::Exited(1), "{outcome}");
    assert!(outcome.stderr.contains("no threads ever raced"), "{outcome}");
}

#[test]
fn cluster_with_a_node_for_each_thread_is_sequentially_consistent() {
    obeys("sequential consistency", "--trials 4000 -- --nodes 4 --placement spread");
}

#[test]
fn cluster_splitting_pages_at_random_is_sequentially_consistent() {
    obeys(
        "sequential consistency",
        "--trials 2000 -- --nodes 4 --placement spread --split-at-random",
    );
}

#[test]
fn cluster_visiting_at_random_is_sequentially_consistent() {
    obeys(
        "sequential consistency",
        "--trials 1000 -- --nodes 4 --placement spread --visits random",
    );
}

#[test]
fn cluster_lending_lines_at_random_is_sequentially_consistent() {
    obeys("sequential consistency", "--trials 1000 -- --nodes 4 --placement spread --lines random");
}

#[test]
fn cluster_lending_excerpts_at_random_is_sequentially_consistent() {
    obeys("sequential consistency", "--trials 1000 -- --nodes 4 --placement spread --bins random");
}

#[test]
fn cluster_with_shared_nodes_obeys_tso() {
    obeys("x86-TSO", "--trials 2000 -- --nodes 2 --placement spread");
}

#[test]
fn cluster_with_service_cores_obeys_tso() {
    let outcome = litmus_with(
        |run| run.env("TESSELLATE_SERVICE_CORES", "1"),
        "--trials 500 -- --nodes 2 --cores-per-node 2 --placement spread --split-at-random",
    );
    assert!(outcome.succeeded() && outcome.stdout.contains("obeyed x86-TSO"), "{outcome}");
}

#[test]
fn cluster_with_migration_obeys_tso() {
    obeys("x86-TSO", "--trials 2000 -- --nodes 4 --placement spread --migrate-every 2ms");
}

#[test]
fn cluster_in_sequential_mode_is_sequentially_consistent_even_on_shared_nodes() {
    let cluster = "--nodes 2 --placement spread --migrate-every 5ms --consistency sequential";
    obeys("sequential consistency", &format!("--trials 2000 -- {cluster}"));
}

#[test]
fn cluster_in_sequential_mode_stays_so_while_it_gathers_and_spreads() {
    let cluster = "--nodes 3 --placement restless --consistency sequential";
    // Gathered on one core, threads do not race, and get through 2,000 trials in one turn.
    obeys("sequential consistency", &format!("--trials 20000 -- {cluster}"));
}
