//! Misses that prefetching should hide. The program checks what it reads.

use tessellate_harness::{Build, Run, Stats, repository};

use crate::policy;
use crate::support::guest;

fn misses(pattern: &str, count: u64) -> Stats {
    let program = Build::new(repository().join("workloads/paths/misses.c")).compile().unwrap();
    let options = "--nodes 2 --placement spread --link-delay 1ms".split(' ');
    let outcome = Run::tessellate(options, program).args([pattern, &count.to_string()]).finish();
    let outcome = outcome.unwrap();
    assert!(outcome.succeeded(), "{outcome}");
    let stats = outcome.stats().unwrap();
    assert!(stats.prefetch_requests > 0, "{stats:?}");
    stats
}

/// Pages that have been asked for may still be waited for, so even this cannot count on none.
#[test]
fn a_thread_that_follows_pointers_misses_many_pages_at_once() {
    let stats = misses("slices", 2000);
    policy::expect(stats.remote_faults < 2000 && stats.page_transfers < 7000, stats);
}

#[test]
fn a_table_that_is_read_at_random_comes_by_extents() {
    let stats = misses("table", 20_000);
    policy::expect(stats.remote_faults < 2000, stats);
}

#[test]
fn copies_of_a_whole_table_give_way_to_stores_and_to_checkpoints() {
    let options = "--nodes 4 --placement spread --checkpoint-every 500ms".split(' ');
    let outcome = Run::tessellate(options, guest("rewritten-table")).finish().unwrap();
    assert!(outcome.succeeded(), "{outcome}");
}

/// With so many nodes, threads wait for cohorts and messages are held back.
#[test]
fn a_shuffle_is_right_while_threads_move_and_checkpoints_are_taken() {
    let program = Build::new(repository().join("workloads/shuffle.c")).compile().unwrap();
    let options = "--nodes 5 --placement spread --checkpoint-every 500ms --migrate-every 50ms";
    let run = Run::tessellate(options.split(' '), program).args("40 300 200 700 200".split(' '));
    let outcome = run.finish().unwrap();
    assert!(outcome.succeeded(), "{outcome}");
}

#[test]
fn a_lone_thread_is_followed_by_its_working_set() {
    let options = "--nodes 3 --placement spread --migrate-every 100ms".split(' ');
    let outcome = Run::tessellate(options, guest("scattered-stores")).finish().unwrap();
    assert!(outcome.succeeded(), "{outcome}");
    let stats = outcome.stats().unwrap();
    assert!(stats.migrations > 0 && stats.prefetch_requests > 0, "{stats:?}");
    policy::expect(stats.migrations > 5 && stats.remote_faults < 60 * stats.migrations, stats);
}
