//! What an ordinary miss costs the whole job, in counts that do not depend on the machine.

use std::fs;

use serde_json::Value;
use tessellate_harness::{Build, Linkage, Outcome, Run};

use crate::policy;
use crate::support::{TESSELLATE, source};

/// On three nodes, so that some pages have a home that is neither thread's. Returns the misses too.
fn take_turns(run: Run, turns: &str) -> (Outcome, u64) {
    let program = Build::new(source("take-turns")).linkage(Linkage::Static).compile().unwrap();
    let options = "--nodes 3 --placement spread --no-read-ahead --checkpoint-every never";
    let run = run.args(options.split(' ')).args(["--stats", "stats"]).args([program]).args([turns]);
    let outcome = run.finish().unwrap();
    assert!(outcome.succeeded(), "{outcome}");
    let stats = fs::read(outcome.directory().join("stats")).unwrap();
    let misses = serde_json::from_slice::<Value>(&stats).unwrap()["remote_faults"].as_u64();
    (outcome, misses.unwrap())
}

#[test]
fn a_miss_allocates_nothing() {
    let counter = Build::new(source("count-allocations")).shared_library().compile().unwrap();
    let [short, long] = ["10", "50"].map(|turns| {
        let run = Run::native(TESSELLATE).args(["run"]).file("count", [0; 8]);
        let (outcome, misses) =
            take_turns(run.env("LD_PRELOAD", &counter).env("COUNT", "count"), turns);
        let count = fs::read(outcome.directory().join("count")).unwrap();
        (u64::from_ne_bytes(count.try_into().unwrap()), misses)
    });
    let (allocations, misses) = (long.0.saturating_sub(short.0), long.1 - short.1);
    println!("{allocations} allocations for {misses} misses");
    // Heartbeats and the futex calls between turns account for a few.
    assert!(short.0 > 0 && misses > 1000 && allocations < misses / 3);
    policy::expect(misses > 10_000 && allocations < misses / 10, [allocations, misses]);
}
