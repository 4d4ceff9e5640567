//! Short runs of the memory tester. `scripts/campaign-memory` makes the long ones.

use std::fs;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use tessellate_harness::{Build, Outcome, Run, Stats, Status, repository};

fn memtest(arguments: &[&str]) -> Run {
    let main = repository().join("tests/memtest/memtest.c");
    let files = fs::read_dir(main.with_file_name("")).unwrap().map(|entry| entry.unwrap().path());
    let others = files.filter(|path| path.extension().is_some_and(|it| it == "c") && *path != main);
    let program = Build::new(&main).with(others).compile().unwrap();
    Run::native(program).args(arguments).timeout(Duration::from_secs(120))
}

/// One run at a time: on a small machine, threads that must take turns would hardly race.
fn finish(run: Run) -> Outcome {
    static MACHINE: Mutex<()> = Mutex::new(());
    let _machine = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
    run.finish().unwrap()
}

fn passes(run: Run) -> Outcome {
    let outcome = finish(run);
    assert!(outcome.succeeded() && outcome.stdout.contains("\nok: "), "{outcome}");
    outcome
}

fn passes_on_cluster(options: &str) -> Stats {
    let run = memtest(&["--seconds", "8"]).under_tessellate(options.split(' '));
    let stats = passes(run).stats().unwrap();
    assert!(stats.remote_faults > 0, "no page ever moved");
    stats
}

#[test]
fn native_memory_passes() {
    passes(memtest(&["--seconds", "3"]));
}

#[test]
fn native_sabotage_is_always_noticed() {
    for (sabotage, complaint) in [
        ("stale-read", "wrong bytes"),
        ("lost-store", "wrong bytes"),
        ("double-store", "wrong bytes"),
        ("lost-add", "wrong count"),
        ("double-add", "wrong count"),
        ("torn-add", "torn counter"),
        // Which check sees the second holder first depends on the schedule.
        ("broken-lock", ""),
        ("kept-page", "wrong page"),
        ("ignored-protection", "missing fault"),
        ("stale-page", "wrong page"),
        ("stall", "no progress"),
    ] {
        let patience = if sabotage == "stall" { "1" } else { "120" };
        let arguments = ["--sabotage", sabotage, "--stall-seconds", patience, "--seconds", "60"];
        let outcome = finish(memtest(&arguments));
        assert_eq!(outcome.status, Status::Exited(1), "{outcome}");
        assert!(outcome.stderr.contains(&format!("VIOLATION: {complaint}")), "{outcome}");
    }
}

#[test]
fn cluster_spread() {
    passes_on_cluster("--nodes 4 --placement spread");
}

#[test]
fn cluster_migrating_in_little_memory() {
    let options = "--nodes 4 --placement spread --migrate-every 2ms --memory-per-node 4M";
    assert!(passes_on_cluster(options).migrations > 0, "no thread ever moved");
}

#[test]
fn cluster_with_the_narrowest_fan_out() {
    passes_on_cluster(
        "--nodes 6 --placement spread --fan-out 1 --supply-pages 1 --memory-per-node 4M",
    );
}

#[test]
fn cluster_with_no_tree_and_no_suppliers() {
    passes_on_cluster("--nodes 4 --placement spread --fan-out 0 --supply-pages 0");
}

#[test]
fn cluster_so_crowded_that_threads_queue_for_cores() {
    passes_on_cluster("--nodes 2 --cores-per-node 1 --placement spread");
}

#[test]
fn cluster_gathering_and_spreading() {
    let stats = passes_on_cluster("--nodes 4 --placement restless --checkpoint-every 100ms");
    assert!(stats.migrations > 0 && stats.checkpoints_committed > 0, "{stats:?}");
}

#[test]
fn cluster_gathering_in_little_memory() {
    passes_on_cluster("--nodes 4 --placement restless --migrate-every 20ms --memory-per-node 4M");
}

#[test]
fn cluster_sequential() {
    passes_on_cluster("--nodes 4 --placement spread --consistency sequential");
}

#[test]
fn cluster_checkpointing_while_migrating_in_little_memory() {
    let churn = "--migrate-every 5ms --memory-per-node 4M --checkpoint-every 100ms";
    let stats = passes_on_cluster(&format!("--nodes 4 --placement spread {churn}"));
    assert!(stats.checkpoints_committed > 0, "{stats:?}");
}

#[test]
fn cluster_visiting_at_random() {
    let churn = "--migrate-every 20ms --memory-per-node 4M --checkpoint-every 500ms";
    let stats = passes_on_cluster(&format!("--nodes 4 --placement spread --visits random {churn}"));
    assert!(stats.visits > 0 && stats.checkpoints_committed > 0, "{stats:?}");
    assert!(stats.remote_additions > 0, "{stats:?}");
}

#[test]
fn cluster_splitting_pages_at_random() {
    let churn = "--migrate-every 20ms --memory-per-node 4M --checkpoint-every 500ms";
    let stats =
        passes_on_cluster(&format!("--nodes 4 --placement spread --split-at-random {churn}"));
    assert!(stats.part_misses > 0 && stats.checkpoints_committed > 0, "{stats:?}");
}

#[test]
fn cluster_with_turns_and_excerpts_at_random() {
    let options = "--nodes 4 --placement spread --bins random --checkpoint-every 500ms";
    assert!(passes_on_cluster(options).excerpts > 0);
}
