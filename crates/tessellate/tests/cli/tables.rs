//! Lent lines. The programs check their own answers.

use rustix::process::Signal;
use tessellate_harness::{Build, Run, Stats, repository};

use crate::bank::{BY_HAND, Bank};
use crate::live::{DAEMON, signal};
use crate::policy;

fn scatter(options: &str, arguments: &str) -> Stats {
    run("workloads/scatter.c", options, arguments)
}

fn run(source: &str, options: &str, arguments: &str) -> Stats {
    let program = Build::new(repository().join(source)).flags(["-lm"]).compile().unwrap();
    let options = "--nodes 4 --placement spread".split(' ').chain(options.split(' '));
    let outcome = Run::tessellate(options, program).args(arguments.split(' ')).finish().unwrap();
    assert!(outcome.succeeded(), "{outcome}");
    outcome.stats().unwrap()
}

#[test]
fn counts_in_lent_lines_survive_cuts_migrations_and_full_nodes() {
    let options =
        "--lines random --checkpoint-every 100ms --migrate-every 10ms --memory-per-node 6M";
    let stats = scatter(options, "count 16 8 1 zipf");
    assert!(stats.lines_lent > 0 && stats.pages_closed > 0, "{stats:?}");
}

#[test]
fn a_job_that_lends_lines_goes_on_without_a_node() {
    let mut bank = Bank::open(&format!("--nodes 3 --lines random {BY_HAND}"));
    bank.order("checkpoint");
    bank.await_progress();
    signal(bank.pid(1, DAEMON), Signal::KILL);
    bank.await_recoveries(1);
    bank.await_progress();
    assert!(bank.close()["lines_lent"].as_u64() > Some(0));
}

#[test]
fn a_table_that_fits_no_node_is_used_in_lines() {
    let stats = scatter("--memory-per-node 32M", "count 64 8 1 uniform");
    policy::expect(stats.lines_lent > 20 * (stats.line_misses + stats.remote_faults), stats);
}

#[test]
fn an_index_in_many_heaps_is_read_in_lines_through_cuts() {
    let stats =
        run("workloads/shards.c", "--memory-per-node 24M --checkpoint-every 300ms", "48 8 30000");
    policy::expect(stats.lines_lent > 10 * stats.line_misses, stats);
}
