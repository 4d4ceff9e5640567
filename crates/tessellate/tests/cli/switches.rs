//! Off switches, both ways. `file_loans` and `capacity` test their own.

use std::fs;

use serde_json::Value;
use tessellate_harness::{Outcome, Run};

use crate::support::{TESSELLATE, guest, tessellate};

fn run(switches: &[&str]) -> Outcome {
    let run = Run::native(TESSELLATE).args(["run", "--stats", "stats"]).args(switches);
    let outcome = run.args([guest("shortcuts")]).finish().unwrap();
    assert!(outcome.succeeded(), "{outcome}");
    outcome
}

#[test]
fn a_large_mapping_gets_huge_pages_unless_they_are_off() {
    let has_huge_pages = |switches| {
        let stats = fs::read(run(switches).directory().join("stats")).unwrap();
        serde_json::from_slice::<Value>(&stats).unwrap()["huge_first_touches"] != 0
    };
    let kernel_lacks_them = tessellate(["doctor"]).stdout.contains("huge pages");
    assert_eq!(has_huge_pages(&[]), !kernel_lacks_them);
    assert!(!has_huge_pages(&["--no-huge-pages"]));
}
