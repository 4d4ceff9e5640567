//! Spreading and gathering, as a guest sees them. The controller decides when to begin, and
//! `tessellate place` decides the rest, unless [`policy`] is checked.

use std::fs::{self, File};
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

use crate::live::LiveJob;
use crate::policy;
use crate::support::{NoPanicIn, Owned, TESSELLATE, assert_refused, eventually, guest, tessellate};

const PHASES: &str = "compute on 3\nscatter on 1\nshort threads on 3\nspin on 1\n0 lost\n";
const WIDTHS: [u64; 4] = [3, 1, 3, 1];

fn assert_each_phase_is_placed(options: &str) {
    if policy::is_checked() {
        // A job that has to fight for its cores does lose by spreading, and would wait for ever to be
        // spread. This thread's children inherit the priority, which only a privileged user can have.
        let _ = rustix::process::setpriority_process(None, -15);
        // A controller that takes spinning for work gets through about one run in two.
        run_through_phases(options);
    }
    run_through_phases(options);
}

fn run_through_phases(options: &str) {
    let scratch = TempDir::new().unwrap();
    let path = |name: &str| format!("{}/{name}", scratch.path().display());
    let read = |name| fs::read_to_string(path(name)).unwrap_or_default();
    let file = |name| File::create(path(name)).unwrap();
    let _stderr = NoPanicIn(path("stderr").into());
    let mut command = Command::new(TESSELLATE);
    command
        .args("run --nodes 3 --cores-per-node 1 --job-dir job --log log --stats stats".split(' '));
    command.args(options.split(' ')).arg(guest("phases")).current_dir(&scratch);
    let mut launcher =
        Owned(command.stdout(file("stdout")).stderr(file("stderr")).spawn().unwrap());

    if !policy::is_checked() {
        eventually("a trial of spreading", || read("log").contains("\"spread\"").then_some(()));
        for (phase, width) in WIDTHS.into_iter().enumerate() {
            // The controller may have got through some by itself.
            let is_over = || read("stdout").lines().count() > phase;
            let outcome = tessellate(["place", &path("job"), &width.to_string()]);
            assert!(outcome.succeeded() || is_over(), "{outcome}");
            eventually(&format!("phase {phase} to end"), || is_over().then_some(()));
        }
    }
    let status = eventually("the job to end", || launcher.0.try_wait().unwrap());
    assert!(status.success() && read("stdout") == PHASES, "{}{}", read("stdout"), read("stderr"));
    let stats: Value = serde_json::from_str(&read("stats")).unwrap();
    let placements = stats["placements"].as_array().unwrap();
    let mut widths = Vec::from_iter(placements.iter().map(|it| it["nodes"].as_u64().unwrap()));
    // Threads that are still being made may fill only two nodes.
    widths.retain(|nodes| *nodes != 2);
    widths.dedup();
    assert!(widths.starts_with(&WIDTHS), "{widths:?}");
}

#[test]
fn threads_are_spread_and_gathered_phase_by_phase() {
    assert_each_phase_is_placed("--placement auto");
}

#[test]
fn the_same_holds_through_checkpoints() {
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

#[test]
fn an_order_that_cannot_be_followed_is_refused() {
    let mut job = LiveJob::on_three_nodes();
    assert_refused(&tessellate(["place", &job.job_dir, "4"]), 125, &["from 1 to 3"]);
    assert_refused(&tessellate(["place", &job.job_dir, "1"]), 125, &["--placement spread"]);
    job.assert_finishes();
}
