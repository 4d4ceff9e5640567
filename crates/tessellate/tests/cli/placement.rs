//! Automatic placement, as a guest sees it. Nothing here depends on how fast it runs.

use tessellate_harness::Run;

use crate::support::guest;

const PHASES: &str = "compute on 3\nscatter on 1\nshort threads on 3\nspin on 1\n0 lost\n";

/// A controller that takes spinning for work gets through about one run in two.
fn assert_each_phase_is_placed(options: &str) {
    // A job that has to fight for its cores does lose by spreading, and would wait for ever to be
    // spread. This thread's children inherit the priority, which only a privileged user can have.
    let _ = rustix::process::setpriority_process(None, -15);
    (0..2).for_each(|_| run_through_phases(options));
}

fn run_through_phases(options: &str) {
    let options = ["--nodes", "3", "--cores-per-node", "1"].into_iter().chain(options.split(' '));
    let outcome = Run::tessellate(options, guest("phases")).finish().unwrap();
    assert_eq!(outcome.stdout, PHASES, "{outcome}");
    let mut widths: Vec<_> =
        outcome.stats().unwrap().placements.iter().map(|it| it.nodes).collect();
    // Threads that are still being made may fill only two nodes.
    widths.retain(|nodes| *nodes != 2);
    widths.dedup();
    assert!(widths.starts_with(&[3, 1, 3, 1]), "{widths:?}");
}

#[test]
fn phases_that_gain_are_spread_and_those_that_thrash_are_gathered() {
    assert_each_phase_is_placed("--placement auto");
}

#[test]
fn checkpoints_do_not_mislead_it() {
    assert_each_phase_is_placed("--checkpoint-every 200ms");
}

#[test]
fn the_same_holds_on_a_slow_link() {
    assert_each_phase_is_placed("--link-delay 1ms --link-rate 200M");
}

#[test]
fn the_same_holds_when_samples_and_orders_are_passed_on() {
    assert_each_phase_is_placed("--fan-out 1");
}
