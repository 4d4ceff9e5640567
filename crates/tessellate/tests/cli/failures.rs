//! Without checkpoints a lost node halts the job. A pause only stalls it, and no process is left.

use std::fs::File;
use std::io::Write;
use std::net::TcpStream;
use std::path::Path;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::live::{DAEMON, LiveJob, WORKER, signal};
use crate::recovery::segments;
use crate::support::{is_alive, tessellate};

#[test]
fn a_killed_worker_halts_the_job() {
    for node in 0..3 {
        let mut job = LiveJob::without_checkpoints();
        signal(job.pids[node][WORKER], Signal::KILL);
        job.assert_halts(&[&format!("lost node {node}"), "SIGKILL"]);
        assert!(!job.pids.iter().flatten().copied().any(is_alive));
    }
}

#[test]
fn a_killed_daemon_halts_the_job() {
    let mut job = LiveJob::without_checkpoints();
    signal(job.pids[1][DAEMON], Signal::KILL);
    job.assert_halts(&["lost node 1", "daemon"]);
    job.await_no_process();
}

#[test]
fn a_killed_launcher_takes_even_paused_nodes_with_it() {
    let mut job = LiveJob::on_three_nodes();
    job.pids[2].into_iter().for_each(|pid| signal(pid, Signal::STOP));
    signal(job.launcher.0.id(), Signal::KILL);
    assert_eq!(job.await_exit(), -9);
    job.await_no_process();
    assert_eq!(job.status()["state"], "halted");
}

#[test]
fn a_short_pause_only_stalls_the_job() {
    let mut job = LiveJob::start(&["--nodes", "3", "--migrate-every", "20ms"]);
    for paused in [job.pids[1].to_vec(), vec![job.launcher.0.id()]] {
        paused.iter().for_each(|&pid| signal(pid, Signal::STOP));
        sleep(Duration::from_secs(5));
        paused.iter().for_each(|&pid| signal(pid, Signal::CONT));
    }
    job.assert_finishes();
}

/// A daemon that is paused without its worker is as silent as one whose disk is stuck.
#[test]
fn threads_run_on_while_a_checkpoint_waits_for_a_store() {
    let mut job = LiveJob::start(&["--nodes", "3", "--checkpoint-every", "1000h"]);
    let job_dir = job.job_dir.clone();
    assert!(tessellate(["checkpoint", &job_dir]).succeeded());
    // A checkpoint first lists the stores. Node 2's holds it there, until node 1's has answered.
    let segment = &segments(&Path::new(&job_dir).join("node-2"))[0];
    let lock = File::open(segment.with_file_name("lock")).unwrap();
    lock.lock().unwrap();
    let checkpoint = spawn(move || tessellate(["checkpoint", &job_dir]));
    sleep(Duration::from_secs(1));
    signal(job.pids[1][DAEMON], Signal::STOP);
    lock.unlock().unwrap();
    sleep(Duration::from_secs(1));
    let asked = Instant::now();
    signal(job.launcher.0.id(), Signal::USR1);
    job.await_output("ready\nUSR1\n");
    // A store is given up after 10 s.
    assert!(asked.elapsed() < Duration::from_secs(6));
    signal(job.pids[1][DAEMON], Signal::CONT);
    assert!(checkpoint.join().unwrap().succeeded());
    job.assert_finishes();
}

#[test]
fn a_node_that_is_silent_for_thirty_seconds_is_lost() {
    let mut job = LiveJob::without_checkpoints();
    let paused = Instant::now();
    job.pids[2].into_iter().for_each(|pid| signal(pid, Signal::STOP));
    job.assert_halts(&["lost node 2", "silent"]);
    assert!(paused.elapsed() > Duration::from_secs(28));
    job.await_no_process();
}

#[test]
fn the_launchers_own_long_pause_is_not_blamed_on_the_nodes() {
    let mut job = LiveJob::on_three_nodes();
    signal(job.launcher.0.id(), Signal::STOP);
    sleep(Duration::from_secs(33));
    signal(job.launcher.0.id(), Signal::CONT);
    job.assert_finishes();
}

#[test]
fn strangers_at_the_ports_do_not_disturb_a_job() {
    let mut job = LiveJob::start(&["--nodes", "3", "--migrate-every", "20ms"]);
    let mut strangers = Vec::new();
    for address in job.of_each_node::<String>("address") {
        assert!(address.starts_with("127.0.0.1:"));
        for words in [&b""[..], b"TESSELL8", &[0xff; 4096], &b"TESSELL8".repeat(100)].repeat(50) {
            let mut stranger = TcpStream::connect(&address).unwrap();
            let _ = stranger.write_all(words);
            strangers.push(stranger);
        }
    }
    assert!(job.pids.iter().flatten().copied().all(is_alive));
    job.assert_finishes();
}
