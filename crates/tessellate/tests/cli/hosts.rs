//! Jobs on daemons that were started by hand.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tessellate_harness::Proxy;

use crate::live::{DAEMON, LiveJob, WORKER, signal};
use crate::support::{Daemon, KeyFile, assert_refused, eventually, is_alive, tessellate};

struct Cluster {
    key: KeyFile,
    daemons: [Daemon; 2],
}

impl Cluster {
    fn start() -> Cluster {
        let key = KeyFile::generate();
        Cluster { daemons: [(); 2].map(|()| Daemon::start(&key)), key }
    }

    fn run_job(&self) -> LiveJob {
        let hosts = self.daemons.each_ref().map(|daemon| daemon.address.as_str()).join(",");
        LiveJob::start(&["--hosts", &hosts, "--key", &self.key.path, "--checkpoint-every", "never"])
    }
}

#[test]
fn jobs_that_share_daemons_do_not_share_their_fate() {
    let cluster = Cluster::start();
    let [mut lucky, mut unlucky, orphaned] = [(); 3].map(|()| cluster.run_job());
    assert_eq!(lucky.pids[1][DAEMON], cluster.daemons[1].process.0.id());

    signal(unlucky.pids[1][WORKER], Signal::KILL);
    unlucky.assert_halts(&["lost node 1", &cluster.daemons[1].address]);
    signal(orphaned.pids[0][WORKER], Signal::STOP);
    signal(orphaned.launcher.0.id(), Signal::KILL);
    let workers = || orphaned.pids.iter().chain(&unlucky.pids).map(|node| node[WORKER]);
    eventually("the workers to end", || (!workers().any(is_alive)).then_some(()));

    lucky.assert_finishes();
    cluster.run_job().assert_finishes();
}

#[test]
fn broken_connections_only_stall_a_job() {
    let cluster = Cluster::start();
    let proxies = cluster.daemons.each_ref().map(|daemon| Proxy::to(&daemon.address));
    let hosts = proxies.each_ref().map(|proxy| proxy.address.as_str()).join(",");
    let options = ["--hosts", &hosts, "--key", &cluster.key.path, "--migrate-every", "5ms"];
    let mut job = LiveJob::start(&options);
    // For longer than a daemon waits for a launcher that does not come back.
    let (began, mut broken) = (Instant::now(), 0);
    while began.elapsed() < Duration::from_secs(20) {
        broken += proxies.iter().map(Proxy::reset).sum::<usize>();
        sleep(Duration::from_millis(50));
    }
    assert!(broken > 500, "{broken}");
    job.assert_finishes();
}

#[test]
fn a_killed_launchers_workers_are_gone_within_twenty_seconds() {
    let cluster = Cluster::start();
    let (job, killed) = (cluster.run_job(), Instant::now());
    signal(job.launcher.0.id(), Signal::KILL);
    let is_over = || !job.pids.iter().any(|node| is_alive(node[WORKER]));
    eventually("the workers to end", || is_over().then_some(()));
    assert!(killed.elapsed() < Duration::from_secs(20));
}

#[test]
fn a_new_key_is_private_and_replaces_nothing() {
    let (key, other) = (KeyFile::generate(), KeyFile::generate());
    assert_eq!(fs::metadata(&key.path).unwrap().permissions().mode() & 0o077, 0);
    assert_ne!(fs::read(&key.path).unwrap(), fs::read(&other.path).unwrap());
    assert_refused(&tessellate(["keygen", &key.path]), 125, &["exists"]);
}
