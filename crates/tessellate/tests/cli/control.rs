//! Looking at a running job, steering it, and what it reports at the end.

use rustix::process::{Pid, Signal, kill_process_group};
use rustix::thread::sched_getaffinity;
use tessellate_harness::Run;

use crate::live::{LiveJob, WORKER, signal};
use crate::support::{assert_refused, eventually, guest, tessellate};

fn threads_by_node(job: &LiveJob) -> Vec<Vec<i32>> {
    let placed = || job.of_each_node::<Vec<i32>>("threads");
    eventually("five threads", || Some(placed()).filter(|nodes| nodes.concat().len() == 5))
}

/// `test` is told whether threads stay. One that visits its lock is listed on the lock's node meanwhile.
fn with_and_without_visits(test: fn(LiveJob, bool)) {
    test(LiveJob::on_three_nodes(), false);
    test(LiveJob::start(&["--nodes", "3", "--visits", "never"]), true);
}

#[test]
fn status_follows_a_job_to_its_end() {
    with_and_without_visits(follow_status);
}

fn follow_status(mut job: LiveJob, threads_stay: bool) {
    let status = job.status();
    assert_eq!(status["state"], "running");
    assert!(status["epoch"] == 0 && status["checkpoints_committed"] == 0);
    assert!(threads_by_node(&job).iter().all(|threads| !threads.is_empty()) || !threads_stay);
    let shown = tessellate(["status", &job.job_dir]).stdout;
    assert!(shown.starts_with("running, epoch 0\n"));
    let counts = shown.lines().filter_map(|line| line.split_once("B "));
    assert_eq!(counts.map(|(_, count)| count.trim().parse::<u32>().unwrap()).sum::<u32>(), 5);
    let intruder = tessellate(["run", "--job-dir", &job.job_dir, "--", "true"]);
    assert_refused(&intruder, 125, &["another job"]);

    job.assert_finishes();
    let status = job.status();
    assert!(status["state"] == "finished" && status["exit_status"] == 0, "{status}");
    assert_refused(&tessellate(["migrate", &job.job_dir, "1", "0"]), 125, &["no job"]);
    assert_refused(&tessellate(["status", "nowhere"]), 125, &["no job"]);
}

#[test]
fn migrate_returns_once_the_thread_has_moved() {
    with_and_without_visits(migrate_all);
}

fn migrate_all(mut job: LiveJob, threads_stay: bool) {
    let migrate = |tid: i32, node: usize| {
        tessellate(["migrate", &job.job_dir, &tid.to_string(), &node.to_string()])
    };
    let threads = threads_by_node(&job).concat();
    for node in [2, 0] {
        for &thread in &threads {
            let outcome = migrate(thread, node);
            assert!(outcome.succeeded(), "{outcome}");
            assert!(threads_by_node(&job)[node].contains(&thread) || !threads_stay);
        }
    }
    assert_refused(&migrate(threads[0], 3), 125, &["no node 3"]);
    assert_refused(&migrate(0, 1), 125, &["no thread 0"]);
    job.assert_finishes();
}

#[test]
fn signals_reach_the_guest_once_wherever_it_runs() {
    let mut job = LiveJob::start(&["--nodes", "3", "--migrate-every", "5ms"]);
    let group = Pid::from_child(&job.launcher.0);
    for count in 1..=20 {
        // As a terminal sends them. A node that got one would die of it.
        kill_process_group(group, Signal::USR1).unwrap();
        job.await_output(&format!("ready\n{}", "USR1\n".repeat(count)));
    }
    signal(job.launcher.0.id(), Signal::TERM);
    assert_eq!(job.await_exit(), 143);
    job.await_no_process();
}

#[test]
fn each_node_is_pinned_to_cores_of_its_own() {
    let mut job = LiveJob::start(&["--nodes", "2", "--cores-per-node", "1"]);
    let [first, second] =
        [0, 1].map(|node| sched_getaffinity(Pid::from_raw(job.pids[node][WORKER] as i32)).unwrap());
    assert_eq!((first.count(), second.count()), (1, 1));
    assert!(first != second || sched_getaffinity(None).unwrap().count() == 1);
    job.assert_finishes();
}

#[test]
fn statistics_show_the_slow_link() {
    let options = "--nodes 3 --placement spread --link-delay 2ms --link-rate 200M".split(' ');
    let outcome = Run::tessellate(options, guest("tally")).finish().unwrap();
    assert_eq!(outcome.stdout, "ready\nagreed\n", "{outcome}");
    let stats = outcome.stats().unwrap();
    assert!(stats.remote_faults > 0 && stats.page_transfers > 0, "{stats:?}");
    assert!(stats.fault_us.p99 >= 2000.0 && stats.fault_us.p50 <= stats.fault_us.p99, "{stats:?}");
    assert!(stats.wall_s > 0.0 && stats.wall_s < outcome.wall.as_secs_f64(), "{stats:?}");
    assert_eq!(stats.nodes.iter().filter(|node| node.peak_guest_bytes > 0).count(), 3);
}
