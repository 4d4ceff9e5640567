//! Kept pages, split pages and nearly full nodes, all at once and under kills.

use std::fs;
use std::io::Write;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::live::{LiveJob, WORKER, signal};
use crate::support::{eventually, tessellate};

/// `guests/mixed-heap.c`, which has 24 MiB, on four nodes. Returns the bytes that were kept, and the job's figures.
fn run_through_kills(memory: &str) -> (u64, Value) {
    let scratch = TempDir::new().unwrap();
    let [log, stats] = ["log", "stats"].map(|it| format!("{}/{it}", scratch.path().display()));
    let options = format!(
        "--nodes 4 --memory-per-node {memory} --split-at-random --checkpoint-every 1000h \
         --log {log} --stats {stats}"
    );
    let options = Vec::from_iter(options.split(' '));
    let mut job = LiveJob::with_variables("mixed-heap", &options, &[("TESSELLATE_KEEP_FROM", "0")]);
    let loads = || {
        let log = fs::read_to_string(&log).unwrap();
        let events = log.lines().flat_map(serde_json::from_str::<Value>);
        Vec::from_iter(events.filter(|it| it["event"] == "loaded"))
    };
    let mut output = String::from("ready\n");
    let mut begin_round = |job: &LiveJob| {
        job.launcher.0.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        output += &format!("{}\n", output.lines().count());
        output.clone()
    };
    for (kills, node) in [3, 0, 1].into_iter().enumerate() {
        // The checkpoint is taken during one round, and the kill comes during the next.
        let expected = begin_round(&job);
        let outcome = tessellate(["checkpoint", &job.job_dir]);
        assert!(outcome.succeeded(), "{outcome}");
        job.await_output(&expected);
        let worker = job.of_each_node::<[u32; 2]>("pids")[node][WORKER];
        let expected = begin_round(&job);
        signal(worker, Signal::KILL);
        eventually("a load", || (loads().len() > kills).then_some(()));
        job.await_output(&expected);
        eventually("threads", || (job.status()["state"] == "running").then_some(()));
    }
    let expected = begin_round(&job) + "agreed\n";
    drop(job.launcher.0.stdin.take());
    assert_eq!((job.await_exit(), job.read("stdout")), (0, expected), "{}", job.read("stderr"));
    let kept = loads().iter().map(|it| it["kept_bytes"].as_u64().unwrap()).sum();
    (kept, serde_json::from_slice(&fs::read(stats).unwrap()).unwrap())
}

#[test]
fn full_nodes_and_split_pages_give_the_same_answer() {
    let [(kept, full), (kept_with_copies, roomier)] = ["9M", "16M"].map(run_through_kills);
    assert!(kept > 0 && kept_with_copies > 0, "{kept} {kept_with_copies}");
    assert!(full["evicted_pages"].as_u64().unwrap() > 0, "{full}");
    assert!([full, roomier].iter().all(|it| it["split_pages"].as_u64().unwrap() > 0));
}
