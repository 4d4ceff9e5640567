//! Calls through shared memory. Every other test uses that too, for the threads on node 0.

use std::fs;

use serde_json::Value;
use tessellate_harness::Run;

use crate::support::TESSELLATE;

/// Compares two files under the shell's `setup`. Returns the calls on lines, and all that were made.
fn calls(setup: &str) -> [u64; 2] {
    let script =
        format!("seq 500000 | tee a > b; {setup}; {TESSELLATE} run --stats stats -- cmp a b");
    let outcome = Run::native("/bin/bash").args(["-c", &script]).finish().unwrap();
    assert!(outcome.succeeded(), "{outcome}");
    let stats = fs::read(outcome.directory().join("stats")).unwrap();
    let stats: Value = serde_json::from_slice(&stats).unwrap();
    ["calls_on_lines", "origin_calls"].map(|name| stats[name].as_u64().unwrap())
}

#[test]
fn node_0_uses_lines_where_it_can() {
    let [on_lines, all] = calls("true");
    assert!(on_lines > 0 && on_lines + 1 >= all, "{on_lines} of {all}");
    assert_eq!(calls("ulimit -f 1000")[0], 0);
}
