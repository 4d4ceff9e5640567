//! Programs that care which file is which, through a recovery, a stop and a resume.

use std::path::Path;

use rustix::process::Signal;
use tessellate_harness::{lacks, repository};

use super::Desk;
use crate::live::{WORKER, signal};
use crate::support::{eventually, guest};

/// The program must print numbered lines until `stop` appears.
fn survives(prefix: &str, program: &str) {
    let desk = Desk::new();
    let line =
        format!("{prefix} tessellate run -n 2 --job-dir .tessellate/job -- {program} >> log");
    let launcher = desk.start(&line);
    desk.await_progress(2);
    desk.checkpoint();
    desk.await_progress(2);
    signal(desk.pids(1)[WORKER], Signal::KILL);
    eventually("a recovery", || (desk.status()["epoch"] == 1).then_some(()));
    desk.await_progress(2);
    signal(desk.launcher(), Signal::TERM);
    desk.assert_ends(launcher, 143);

    let launcher = desk.start(&line);
    desk.await_progress(2);
    desk.write("stop", "");
    desk.assert_ends(launcher, 0);
    for (number, line) in desk.read("log").lines().enumerate() {
        assert_eq!(line.split(' ').next(), Some(&*number.to_string()));
    }
}

#[test]
fn more_files_than_descriptors_keep_their_content_and_identity() {
    survives("prlimit --nofile=1024:1024", guest("many_files").to_str().unwrap());
}

#[test]
fn sqlite_keeps_its_databases() {
    if lacks(&["/usr/bin/python3"]) {
        return;
    }
    let script = repository().join("tests/ledger/database.py");
    survives("", &format!("/usr/bin/python3 {} stop", script.display()));
}

#[test]
fn state_of_every_kind_looks_the_same_after_a_restore() {
    let out = Path::new(env!("CARGO_TARGET_TMPDIR")).join("inventory").display().to_string();
    let sources = repository().join("tests/ledger");
    Desk::new().succeed(&format!("make -sC {} OUT={out} {out}/inventory", sources.display()));
    survives("", &format!("{out}/inventory stop"));
}

#[test]
fn a_program_that_takes_every_descriptor_leaves_the_launcher_enough() {
    survives("prlimit --nofile=1024:1024", guest("all_descriptors").to_str().unwrap());
}
