//! The share of the fault campaign that needs no root, and takes about half a minute.

use std::path::Path;
use std::process::Command;

use tessellate_harness::repository;

#[test]
fn the_ledger_survives_one_fault_after_another() {
    let scratch = Path::new(env!("CARGO_TARGET_TMPDIR"));
    let mut make = Command::new("make");
    make.arg("-sC").arg(repository().join("tests/ledger"));
    assert!(make.arg(format!("OUT={}", scratch.display())).status().unwrap().success());

    // The files of a trial that fails are left there.
    let directory = tempfile::tempdir_in(scratch).unwrap().keep();
    let mut campaign = Command::new(env!("CARGO_BIN_EXE_tessellate-faults"));
    let plan = "campaign --no-sandbox --workloads ledger --trials 6 --jobs 6 --faults-per-trial 2";
    campaign
        .args(plan.split(' '))
        .arg("--programs")
        .arg(scratch)
        .arg("--directory")
        .arg(&directory);
    let output = campaign.output().unwrap();
    let [report, complaint] =
        [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{report}{complaint}");
    std::fs::remove_dir(directory).unwrap();
}
