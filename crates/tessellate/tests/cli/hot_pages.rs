//! Pages that every node wants at once. The programs check their own answers.

use tessellate_harness::{Build, Run, Stats, repository};

use crate::support::guest;

fn spread(options: &str, command: &str) -> Stats {
    let (name, arguments) = command.split_once(' ').unwrap();
    let source = repository().join("workloads").join(name).with_extension("c");
    let options = ["--nodes", "4", "--placement", "spread"].into_iter().chain(options.split(' '));
    let run = Run::tessellate(options, Build::new(source).compile().unwrap());
    let outcome = run.args(arguments.split(' ')).finish().unwrap();
    assert!(outcome.succeeded(), "{outcome}");
    outcome.stats().unwrap()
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
    let stats = spread("--checkpoint-every never", "hot-page counters 4 2");
    assert!(stats.split_pages > 0 && stats.part_misses < 50 * stats.split_pages, "{stats:?}");
    assert_eq!(spread("--no-split-pages", "hot-page counters 4 1").split_pages, 0);
}

#[test]
fn arrays_of_results_survive_cuts_and_migrations() {
    let stats = spread("--checkpoint-every 200ms --migrate-every 20ms", "results 16 8000 1000");
    assert!(stats.checkpoints_committed > 0 && stats.split_pages > 0, "{stats:?}");
}

#[test]
fn unaligned_stores_do_not_spread_a_split_through_an_array() {
    let options = ["--nodes", "4", "--placement", "spread"];
    let outcome = Run::tessellate(options, guest("sweep-from-split-page")).finish().unwrap();
    assert!(outcome.succeeded(), "{outcome}");
    let stats = outcome.stats().unwrap();
    assert!((1..100).contains(&stats.split_pages), "{stats:?}");
}

#[test]
fn additions_at_a_counters_owner_are_made_once_through_cuts_and_migrations() {
    let stats = spread("--checkpoint-every 200ms --migrate-every 20ms", "tasks 16 3 1000");
    assert!(stats.remote_additions > 0 && stats.checkpoints_committed > 0, "{stats:?}");
}

#[test]
fn a_mutex_excludes_while_its_page_is_split_and_joined() {
    let stats = spread("--split-at-random --checkpoint-every 300ms", "hot-page mutex 8 2");
    assert!(stats.part_misses > 0, "{stats:?}");
}
