//! Pages that every node wants at once. The programs check their own answers.

use std::fs;

use rustix::process::Signal;
use tempfile::TempDir;
use tessellate_harness::{Build, Run, Stats, lacks, repository};

use crate::live::{LiveJob, WORKER, signal};
use crate::policy;
use crate::support::{eventually, tessellate};

fn spread(options: &str, command: &str) -> Stats {
    let (name, arguments) = command.split_once(' ').unwrap();
    let source = repository().join("workloads").join(name).with_extension("c");
    let options =
        ["--nodes", "4", "--placement", "spread"].into_iter().chain(options.split_whitespace());
    let run = Run::tessellate(options, Build::new(source).compile().unwrap());
    let outcome = run.args(arguments.split(' ')).finish().unwrap();
    assert!(outcome.succeeded(), "{outcome}");
    outcome.stats().unwrap()
}

/// Runs it with cuts and migrations, as the policy would have it, and then with options that force `count` up.
fn assert_survives(command: &str, forcing: &str, count: fn(&Stats) -> u64) {
    let options = "--checkpoint-every 200ms --migrate-every 20ms";
    let stats = spread(options, command);
    assert!(stats.checkpoints_committed > 0, "{stats:?}");
    policy::expect(count(&stats) > 0, stats);
    let stats = spread(&format!("{options} {forcing}"), command);
    assert!(stats.checkpoints_committed > 0 && count(&stats) > 0, "{stats:?}");
}

#[test]
fn counters_in_one_page_survive_cuts_and_migrations() {
    let stats = spread("--checkpoint-every 200ms --migrate-every 50ms", "hot-page counters 4 2");
    assert!(stats.checkpoints_committed > 0, "{stats:?}");
}

#[test]
fn a_barrier_holds_while_its_threads_migrate() {
    let stats = spread("--migrate-every 5ms", "crowd barrier 12 50");
    assert!(stats.migrations > 0, "{stats:?}");
}

#[test]
fn a_page_of_counters_is_split_and_then_hardly_missed() {
    let forced = policy::forced_splits();
    let stats = spread(&format!("{forced} --checkpoint-every never"), "hot-page counters 4 2");
    assert!(stats.split_pages > 0, "{stats:?}");
    policy::expect(stats.part_misses < 50 * stats.split_pages, stats);
    let stats = spread(&format!("{forced} --no-split-pages"), "hot-page counters 4 1");
    assert_eq!(stats.split_pages, 0);
}

#[test]
fn arrays_of_results_survive_cuts_and_migrations() {
    assert_survives("results 16 8000 1000", "--split-at-random", |stats| stats.split_pages);
}

#[test]
fn unaligned_stores_do_not_spread_a_split_through_an_array() {
    let scratch = TempDir::new().unwrap();
    let [events, stats] =
        ["events", "stats"].map(|it| format!("{}/{it}", scratch.path().display()));
    let options = ["--nodes", "4", "--trace", &events, "--stats", &stats];
    let mut job = LiveJob::of("sweep-from-split-page", &options);
    // Forced splits would fall all over the array, and they pass over the weighing of evidence.
    let is_split = || tessellate(["trace", &events]).stdout.contains("split on evidence");
    eventually("the first page to be split", || is_split().then_some(()));
    drop(job.launcher.0.stdin.take());
    assert_eq!(job.await_exit(), 0, "{}", job.read("stderr"));
    let stats: Stats = serde_json::from_slice(&fs::read(stats).unwrap()).unwrap();
    // The array has 1,000 pages.
    assert!((1..500).contains(&stats.split_pages), "{stats:?}");
    policy::expect(stats.split_pages < 100, stats);
}

#[test]
fn additions_at_a_counters_owner_are_made_once_through_cuts_and_migrations() {
    assert_survives("tasks 16 3 1000", "--split-at-random --visits random", |stats| {
        stats.remote_additions
    });
}

#[test]
fn visitors_write_a_file_in_order_through_cuts_and_migrations() {
    let directory = TempDir::new().unwrap();
    let command = format!("output rounds 16 40 1 {}", directory.path().join("out").display());
    let stats = spread("--visits random --checkpoint-every 100ms --migrate-every 10ms", &command);
    assert!(stats.visits > 0, "{stats:?}");
    let stats = spread("--link-delay 1ms", &command);
    policy::expect(stats.visits > 16 * 40 / 2, stats);
}

#[test]
fn stays_at_two_locks_in_a_row_survive_cuts_and_migrations() {
    if lacks(&["g++"]) {
        return;
    }
    let (directory, source) = (TempDir::new().unwrap(), repository().join("workloads/tally.cc"));
    let (program, out) = (Build::new(source).compile().unwrap(), directory.path().join("out"));
    let options = "--nodes 4 --placement spread --visits random --checkpoint-every 200ms --migrate-every 20ms";
    for lock in ["mutex", "spin-futex", "ticket"] {
        let run =
            Run::tessellate(options.split(' '), &program).env("LOCK", lock).env("CHATTY", "1");
        let outcome = run.args(["32", "4", "5", "2", out.to_str().unwrap()]).finish().unwrap();
        assert!(outcome.succeeded(), "{outcome}");
    }
}

#[test]
fn threads_go_to_nested_locks_on_any_node() {
    let scratch = TempDir::new().unwrap();
    let events = format!("{}/events", scratch.path().display());
    let options = ["--nodes", "3", "--visits", "random", "--trace", &events];
    let mut job = LiveJob::of("nested-locks", &options);
    // Nothing else moves a thread that has started, and a stay on node 0 begins or ends there.
    let has_stayed_elsewhere = || {
        let trace = tessellate(["trace", &events, "--events"]).stdout;
        trace.lines().any(|it| it.contains("\tnode 1\t") && it.ends_with("departure\tto node 2"))
    };
    eventually("a stay on another node", || has_stayed_elsewhere().then_some(()));
    job.assert_finishes();
}

#[test]
fn nested_locks_on_many_hosts_survive_cuts_migrations_and_a_lost_host() {
    let options = "--nodes 3 --visits random --checkpoint-every 200ms --migrate-every 20ms";
    let mut job = LiveJob::of("nested-locks", &Vec::from_iter(options.split(' ')));
    let count = |job: &LiveJob, what: &str| job.status()[what].as_u64().unwrap();
    let await_cuts = |job: &LiveJob| {
        let enough = count(job, "checkpoints_committed") + 3;
        eventually("cuts", || (count(job, "checkpoints_committed") >= enough).then_some(()));
    };
    await_cuts(&job);
    signal(job.pids[1][WORKER], Signal::KILL);
    eventually("a recovery", || (count(&job, "recoveries") == 1).then_some(()));
    await_cuts(&job);
    drop(job.launcher.0.stdin.take());
    assert_eq!(job.await_exit(), 0, "{}", job.read("stderr"));
    assert_eq!(job.read("stdout"), "ready\nagreed\n");
}

#[test]
fn a_mutex_excludes_while_its_page_is_split_and_joined() {
    let stats = spread("--split-at-random --checkpoint-every 300ms", "hot-page mutex 8 2");
    assert!(stats.part_misses > 0, "{stats:?}");
}
