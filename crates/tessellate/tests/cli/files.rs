//! Whole jobs whose files and descriptors go through failures.

use rustix::process::Signal;

use crate::live::{LiveJob, WORKER, signal};
use crate::support::eventually;

/// Returns once the job runs again.
fn kill_a_worker(job: &LiveJob) {
    let epoch = job.status()["epoch"].as_u64();
    signal(job.of_each_node::<[u32; 2]>("pids")[1][WORKER], Signal::KILL);
    eventually("a recovery", || {
        let status = job.status();
        (status["epoch"].as_u64() > epoch && status["state"] == "running").then_some(())
    });
}

#[test]
fn the_other_workers_do_not_panic_when_one_fails_during_calls() {
    let mut job = LiveJob::of("callers", &["--nodes", "3", "--checkpoint-every", "20ms"]);
    for _ in 0..10 {
        kill_a_worker(&job);
        let committed = || job.status()["checkpoints_committed"].as_u64();
        let before = committed();
        eventually("a checkpoint", || (committed() > before).then_some(()));
    }
    drop(job.launcher.0.stdin.take());
    assert_eq!(job.await_exit(), 0);
    assert!(!job.read("stderr").contains("panicked"), "{}", job.read("stderr"));
}
