//! The event trace, from `run --trace` to what `tessellate trace` makes of it.

use std::fs;

use serde_json::Value;
use tessellate_harness::{Build, Outcome, Run, repository};

use crate::policy;
use crate::support::{TESSELLATE, assert_refused, tessellate};

/// Two threads on two nodes, which fight over the variable `hot`.
fn trace(time_limit: &str, pattern: &str, seconds: &str) -> Outcome {
    let program = Build::new(repository().join("workloads/hot-page.c")).compile().unwrap();
    let run =
        Run::native("timeout").args(["--foreground", "--signal=KILL", time_limit, TESSELLATE]);
    // The page stays whole and is not visited, so that it is fought over for the whole run.
    let options = "run --nodes 2 --placement spread --no-split-pages --visits never --trace events";
    let run = run.args(options.split(' '));
    run.args([program]).args([pattern, "2", seconds]).finish().unwrap()
}

fn look(run: &Outcome, options: &[&str]) -> String {
    let file = run.directory().join("events");
    let outcome = tessellate(["trace", file.to_str().unwrap()].iter().chain(options));
    assert!(outcome.succeeded(), "{outcome}");
    outcome.stdout
}

/// The "true" column of the page that holds `hot`.
fn percent_truly_shared(summary: &str) -> u32 {
    let (before, _) = summary.split_once("  hot+0x").expect(summary);
    let (before, _) = before.rsplit_once("%  page").expect(summary);
    before.rsplit(' ').next().unwrap().parse().unwrap()
}

#[test]
fn a_trace_tells_false_sharing_from_true() {
    let [counters, tickets] = ["counters", "tickets"].map(|pattern| trace("60", pattern, "1"));
    let summary = look(&counters, &["--rows", "100"]);
    assert!(percent_truly_shared(&summary) < 50 && summary.contains("write bump_own"), "{summary}");
    let summary = look(&tickets, &["--rows", "100"]);
    assert!(percent_truly_shared(&summary) > 50, "{summary}");

    let path = tickets.directory().join("perfetto.json");
    look(&tickets, &["--perfetto", path.to_str().unwrap()]);
    let events: Vec<Value> = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    for name in ["fault", "miss", "sent request", "handled recall", "wake-up", "arrival"] {
        let is_on = |pid| events.iter().any(|it| it["name"] == name && it["pid"] == pid);
        assert!(is_on(1) && is_on(2), "a node has no {name}");
    }
}

#[test]
fn a_killed_job_leaves_its_trace() {
    let run = trace("5", "tickets", "60");
    assert!(!run.succeeded(), "{run}");
    assert!(look(&run, &["--events"]).contains("in the stack of thread"));
    assert!(look(&run, &["--rows", "100"]).contains("take_ticket"));
}

#[test]
fn another_file_is_refused() {
    assert_refused(&tessellate(["trace", "/etc/passwd"]), 125, &["not a trace"]);
}

#[test]
fn an_array_that_threads_stride_through_is_split_ahead_of_them() {
    let program = Build::new(repository().join("workloads/results.c")).compile().unwrap();
    let options =
        format!("--nodes 4 --placement spread --trace events {}", policy::forced_splits());
    let run = Run::tessellate(options.split_whitespace(), program);
    let run = run.args(["16", "4000", "2000"]).finish().unwrap();
    assert!(run.succeeded(), "{run}");
    let summary = look(&run, &[]);
    assert!(summary.contains("split for a stride"), "{summary}");
}
