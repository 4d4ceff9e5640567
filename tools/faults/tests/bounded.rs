//! The share of the fault campaign that needs no root, and takes about a minute.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use tessellate_harness::{lacks, repository};

static PROGRAMS: LazyLock<PathBuf> = LazyLock::new(|| {
    let out = Path::new(env!("CARGO_TARGET_TMPDIR")).join("fault-workloads");
    for sources in ["workloads", "tests/ledger"] {
        let mut make = Command::new("make");
        make.arg("-sC").arg(repository().join(sources)).arg(format!("OUT={}", out.display()));
        assert!(make.status().unwrap().success());
    }
    out
});

const PLAIN: &str = "--placements spread --trees flat";

fn passes(arguments: &str) {
    // Some trials keep their record in etcd.
    if lacks(&["make", "etcd"]) {
        return;
    }
    // The files of a trial that fails are left there.
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap().keep();
    let mut campaign = Command::new(env!("CARGO_BIN_EXE_tessellate-faults"));
    campaign.args(["campaign", "--no-sandbox"]).args(arguments.split_whitespace());
    campaign.arg("--programs").arg(&*PROGRAMS).arg("--directory").arg(&directory);
    let output = campaign.output().unwrap();
    let [report, complaint] =
        [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{report}{complaint}");
    std::fs::remove_dir(directory).unwrap();
}

#[test]
fn the_ledger_survives_one_fault_after_another() {
    passes(&format!("{PLAIN} --workloads ledger --trials 6 --jobs 6 --faults-per-trial 2"));
}

#[test]
fn it_does_so_when_gathered_or_restless_or_under_a_deep_tree() {
    let settings = "--placements auto,restless --trees flat,deep,deep,flat";
    passes(&format!("{settings} --workloads ledger --trials 4 --jobs 4 --faults-per-trial 2"));
}

#[test]
fn it_does_so_with_the_thresholds_of_a_large_job() {
    let settings = "--placements auto,restless,spread --trees narrow";
    passes(&format!("{settings} --workloads ledger --trials 3 --jobs 3 --faults-per-trial 2"));
}

#[test]
fn it_is_stopped_and_goes_on_and_outlasts_old_and_damaged_disks() {
    let kinds = "--kinds stop,hang-up,rerun,old-directory,damage-then-loss,damaged-ledger";
    passes(&format!("{PLAIN} --workloads ledger --trials 3 --jobs 3 --faults-per-trial 2 {kinds}"));
}

#[test]
fn it_may_fork_read_in_bulk_talk_to_a_server_or_be_adopted() {
    let workloads = "--workloads forking-ledger,reading-ledger,talking-ledger,adopted-ledger";
    let faults = "--faults-per-trial 2 --kinds kill-worker,stop";
    passes(&format!("{PLAIN} {workloads} --trials 4 --jobs 4 {faults}"));
}

#[test]
fn the_stand_in_gives_its_native_answer_though_nodes_die() {
    let faults = "--faults-per-trial 2 --kinds kill-worker,empty-disk";
    passes(&format!("{PLAIN} --workloads standin --trials 1 {faults}"));
}

/// The ledger has a timer, so only the stand-in is dealt thread ids.
#[test]
fn so_it_does_when_gathered_or_restless() {
    let faults = "--faults-per-trial 2 --kinds kill-worker,stop";
    passes(&format!(
        "--placements auto,restless --trees flat --workloads standin --trials 2 {faults}"
    ));
}

#[test]
fn state_of_every_kind_and_sqlite_survive() {
    if lacks(&["python3"]) {
        return;
    }
    passes(&format!("{PLAIN} --workloads inventory,sqlite --trials 2 --faults-per-trial 2"));
}
