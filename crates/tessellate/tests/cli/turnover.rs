//! Threads that node 0 makes and ends without waiting for the launcher.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::NamedTempFile;

use crate::live::{LiveJob, WORKER, signal};
use crate::support::{eventually, guest, tessellate};

/// Each of its 2,000 threads would otherwise make three.
#[test]
fn a_gathered_job_makes_its_threads_without_calls() {
    let stats = NamedTempFile::new().unwrap();
    let (path, program) = (stats.path().to_str().unwrap(), guest("turnover"));
    let outcome =
        tessellate(["run", "--nodes", "1", "--stats", path, "--", program.to_str().unwrap()]);
    assert!(outcome.succeeded() && outcome.stdout == "ready\nagreed\n", "{outcome}");
    let stats: Value = serde_json::from_slice(&fs::read(&stats).unwrap()).unwrap();
    assert!(stats["origin_calls"].as_u64().unwrap() < 6000, "{stats}");
}

#[test]
fn status_lists_threads_that_no_call_has_followed() {
    let job = LiveJob::of("sleepers", &["--nodes", "1"]);
    let count = || job.of_each_node::<Vec<i32>>("threads")[0].len();
    eventually("five threads", || (count() == 5).then_some(()));
}

/// Each checkpoint, move and spread ends a deal, at whatever moment it comes.
#[test]
fn every_thread_runs_once_though_nodes_are_killed() {
    for options in ["auto", "auto --migrate-every 20ms", "restless"] {
        let options = format!("--nodes 3 --checkpoint-every 20ms --placement {options}");
        let mut job = LiveJob::of("turnover", &Vec::from_iter(options.split(' ')));
        for round in 0..2 {
            let committed = job.status()["checkpoints_committed"].as_u64().unwrap();
            let status = eventually("checkpoints in that epoch", || {
                let status = job.status();
                let has_more = status["checkpoints_committed"].as_u64() > Some(committed + 2);
                (has_more && status["epoch"] == round && status["state"] == "running")
                    .then_some(status)
            });
            let worker = &status["nodes"][round as usize]["pids"][WORKER];
            signal(worker.as_u64().unwrap() as u32, Signal::KILL);
        }
        drop(job.launcher.0.stdin.take());
        assert_eq!(job.await_exit(), 0, "{options}: {}", job.read("stderr"));
        assert_eq!(job.read("stdout"), "ready\nagreed\n", "{options}");
    }
}
