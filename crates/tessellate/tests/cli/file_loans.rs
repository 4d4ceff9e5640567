//! Files that are read ahead and written behind, as seen from outside the job.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tessellate_harness::{Outcome, Run, Status};

use crate::live::{WORKER, signal};
use crate::policy;
use crate::support::{NoPanicIn, Owned, TESSELLATE, eventually, guest, tessellate};

const BYTES_PER_TURN: u64 = 10_000;
const TURNS: u64 = 400;

/// `guests/copier.c`.
struct Copier {
    launcher: Owned,
    _stderr: NoPanicIn,
    home: TempDir,
}

impl Copier {
    fn start(options: &str, turns_before_stop: u64) -> Copier {
        let home = TempDir::new().unwrap();
        let words = (0..(TURNS * BYTES_PER_TURN / 4) as u32).flat_map(u32::to_le_bytes);
        fs::write(home.path().join("in"), Vec::from_iter(words)).unwrap();
        fs::write(home.path().join("hold"), "").unwrap();
        let mut command = Command::new(TESSELLATE);
        command.args("run --placement spread --job-dir job --stats stats".split(' '));
        command.args(options.split(' ')).arg("--").arg(guest("copier"));
        command.arg(turns_before_stop.to_string()).current_dir(&home).stdin(Stdio::null());
        let _stderr = NoPanicIn(home.path().join("stderr"));
        command.stderr(fs::File::create(&_stderr.0).unwrap());
        Copier { launcher: Owned(command.spawn().unwrap()), _stderr, home }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    fn await_turns(&self, turns: u64) {
        let len = || fs::metadata(self.path("out")).map_or(0, |file| file.len());
        eventually("more output", || (len() >= turns * BYTES_PER_TURN).then_some(()));
    }

    fn await_status(&self, is_wanted: impl Fn(&Value) -> bool) -> Value {
        let status = || tessellate(["status", self.path("job").to_str().unwrap(), "--json"]);
        eventually("a status", || serde_json::from_str(&status().stdout).ok().filter(&is_wanted))
    }

    /// Checks the copy, and returns the job's figures.
    fn finish(mut self) -> Value {
        fs::remove_file(self.path("hold")).unwrap();
        let status = eventually("the end", || self.launcher.0.try_wait().unwrap());
        assert!(status.success(), "{:?}", fs::read_to_string(self.path("stderr")));
        let read = |name| fs::read(self.path(name)).unwrap();
        assert!(read("in") == read("out"), "the copy differs");
        serde_json::from_slice(&read("stats")).unwrap()
    }
}

#[test]
fn most_calls_stay_on_their_node_unless_that_is_switched_off() {
    let calls = |options| {
        let stats = Copier::start(options, 0).finish();
        ["calls_on_loan", "origin_calls"].map(|name| stats[name].as_u64().unwrap())
    };
    let [on_loan, forwarded] = calls("--nodes 3");
    assert!(on_loan > 5 * forwarded, "{on_loan} calls on loan, {forwarded} forwarded");
    assert_eq!(calls("--nodes 3 --no-file-loans")[0], 0);
}

#[test]
fn others_see_an_idle_jobs_writes_and_it_sees_theirs() {
    let copier = Copier::start("--nodes 2", 3);
    copier.await_turns(3);
    let input = fs::File::options().write(true).open(copier.path("in")).unwrap();
    input.write_all_at(b"changed", 3 * BYTES_PER_TURN).unwrap();
    sleep(Duration::from_secs(2));
    copier.finish();
}

#[test]
fn loans_survive_checkpoints_migration_and_killed_workers() {
    let copier = Copier::start("--nodes 3 --checkpoint-every 20ms --migrate-every 10ms", TURNS);
    for round in 0..3 {
        copier.await_turns(100 * (round + 1));
        let status = copier.await_status(|it| it["epoch"] == round && it["state"] == "running");
        let worker = &status["nodes"][round as usize]["pids"][WORKER];
        signal(worker.as_u64().unwrap() as u32, Signal::KILL);
    }
    copier.await_status(|it| it["epoch"] == 3);
    let stats = copier.finish();
    assert!(stats["recoveries"] == 3 && stats["calls_on_loan"].as_u64() > Some(0), "{stats}");
    assert!(stats["checkpoints_committed"].as_u64() > Some(0), "{stats}");
}

/// Runs `script` in an empty directory, with `$RUN` for a job that has checkpoints.
fn shell(script: &str) -> Outcome {
    let script =
        format!("RUN='{TESSELLATE} run --nodes 2 --stats stats'; set -o pipefail; {script}");
    Run::native("/bin/bash").args(["-c", &script]).finish().unwrap()
}

#[test]
fn held_output_and_the_null_device_are_written_behind() {
    for sink in ["| cmp - <(seq 1000000)", "> /dev/null"] {
        let outcome = shell(&format!("$RUN --checkpoint-every 50ms -- seq 1000000 {sink}"));
        assert!(outcome.succeeded(), "{outcome}");
        let stats = fs::read(outcome.directory().join("stats")).unwrap();
        let stats: Value = serde_json::from_slice(&stats).unwrap();
        assert!(stats["calls_on_loan"].as_u64() > Some(0), "{stats}");
        policy::expect(stats["calls_on_loan"].as_u64() > Some(500), stats);
    }
}

/// The kernel names a deleted file "in (deleted)", so the node finds a decoy there.
#[test]
fn a_node_reads_input_itself_only_if_the_name_leads_to_the_same_file() {
    let decoy = "{ head -c 4096 in; head -c 9995904 /dev/zero; } > 'in (deleted)'; rm in";
    for (change, read_directly) in [(":", 10_000_000), (decoy, 0)] {
        let outcome = shell(&format!(
            "head -c 10000000 /dev/urandom > in; cp in copy
             {{ {change}; $RUN --migrate-every 2ms -- dd bs=3M status=none; }} < in | cmp - copy"
        ));
        assert!(outcome.succeeded(), "{outcome}");
        let stats = fs::read(outcome.directory().join("stats")).unwrap();
        let stats: Value = serde_json::from_slice(&stats).unwrap();
        assert_eq!(stats["input_bytes_read_directly"], read_directly, "{stats}");
    }
}

/// The job waits in its read of a pipe while another process changes the bytes that it will read next.
#[test]
fn a_file_that_is_read_in_large_pieces_is_lent_in_place_and_shows_a_change() {
    let job = r#"open F, "in"; sysread F, $piece, 131072 for 1..300; mkdir "begun"; <STDIN>;
                 sysread F, $piece, 131072; print substr $piece, 0, 4"#;
    let outcome = shell(&format!(
        "head -c 50000000 /dev/zero > in; sync in; sleep .1
         {{ until [ -d begun ]; do sleep .01; done
            printf news | dd of=in bs=131072 seek=300 conv=notrunc status=none; echo; }} |
         $RUN --checkpoint-every never -- perl -e '{job}'"
    ));
    assert!(outcome.succeeded() && outcome.stdout == "news", "{outcome}");
    let stats = fs::read(outcome.directory().join("stats")).unwrap();
    let stats: Value = serde_json::from_slice(&stats).unwrap();
    assert_eq!(stats["input_bytes_read_directly"], 301 * 131_072, "{stats}");
    policy::expect(stats["calls_on_loan"].as_u64() > Some(200), stats);
}

#[test]
fn inherited_descriptors_keep_their_shared_offset() {
    let job = format!("$RUN --checkpoint-every never -- {} 3<&0", guest("twins").display());
    let outcome = shell(&format!("seq 100000 > in; {{ {job}; cat; }} < in | cmp - in"));
    assert!(outcome.succeeded() && outcome.stderr.is_empty(), "{outcome}");
}

#[test]
fn a_reader_that_leaves_still_ends_the_program() {
    let outcome = shell("$RUN --checkpoint-every 50ms -- seq 1000000000 | head -1");
    assert_eq!((outcome.status, &*outcome.stdout), (Status::Exited(141), "1\n"), "{outcome}");
}

/// The launcher's limit is lowered under a job that has already been lent the file.
#[test]
fn a_late_write_error_halts_the_job() {
    let outcome = shell(
        "trap '' XFSZ; $RUN --checkpoint-every never -- yes > out &
         until test $(stat -c %s out) -gt 2000000; do sleep 0.01; done
         prlimit --pid $! --fsize=1000000; wait $!",
    );
    // Unless the loan was recalled just in time, so that the program heard of it.
    let halted = outcome.status == Status::Exited(125) && outcome.stderr.contains("was told");
    assert!(halted || outcome.status == Status::Exited(1), "{outcome}");
    assert!(outcome.stderr.contains("File too large"), "{outcome}");
}
