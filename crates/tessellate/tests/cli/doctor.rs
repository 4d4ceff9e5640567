//! `tessellate doctor`, on machines that really have something wrong with them.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::time::Duration;
use std::{fs, io, thread};

use tempfile::TempDir;
use tessellate_harness::{Outcome, Run, Status};

use crate::live::LiveJob;
use crate::support::{Daemon, KeyFile, TESSELLATE, guest, tessellate};

fn doctor(key: &KeyFile, addresses: &[&str], options: &[&str]) -> Outcome {
    tessellate(
        ["doctor", "--key", &key.path, "--hosts", &addresses.join(",")].iter().chain(options),
    )
}

fn daemon_after(shell_line: &str, key: &KeyFile, store: TempDir) -> Daemon {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("{shell_line}; exec \"$@\""), "sh", TESSELLATE]);
    Daemon::start_by(shell, key, store)
}

#[track_caller]
fn assert_finds(outcome: &Outcome, words: &[&str]) {
    let has_all = |line: &str| words.iter().all(|word| line.contains(word));
    assert!(outcome.stdout.lines().any(has_all), "{words:?} not in {outcome}");
}

/// Relays to `target`. What comes back goes at 16 KiB each 5 ms. Only `callers` are let through.
fn bad_link(target: &str, callers: usize) -> String {
    let (listener, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), target.to_owned());
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for caller in listener.incoming().flatten().take(callers) {
            let callee = TcpStream::connect(&target).unwrap();
            let (mut from, mut to) = (caller.try_clone().unwrap(), callee.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to));
            thread::spawn(move || {
                let mut buffer = [0; 16 << 10];
                while let Ok(count @ 1..) = (&callee).read(&mut buffer) {
                    thread::sleep(Duration::from_millis(5));
                    let _ = (&caller).write_all(&buffer[..count]);
                }
            });
        }
    });
    address
}

#[test]
fn this_host_is_fit_and_is_left_as_it_was() {
    let directory = TempDir::new().unwrap();
    let outcome = tessellate(["doctor", "--job-dir", directory.path().to_str().unwrap()]);
    assert!(outcome.succeeded(), "{outcome}");
    assert_finds(&outcome, &["localhost", "MB/s"]);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);

    let outcome = Run::native(guest("without_userfaultfd")).args([TESSELLATE, "doctor"]);
    assert_finds(&outcome.finish().unwrap(), &["fault: localhost", "userfaultfd", "seccomp"]);
}

#[test]
fn each_fault_is_laid_at_its_own_host() {
    let key = KeyFile::generate();
    let after = |line| daemon_after(line, &key, TempDir::new().unwrap());
    let [sound, cramped, stingy, diskless] = [
        "true",
        "export MALLOC_ARENA_MAX=1; ulimit -v 1000000",
        "ulimit -n 300",
        "trap '' XFSZ; ulimit -f 100",
    ]
    .map(after);
    let stranger = Daemon::start(&KeyFile::generate());
    let hosts = [&sound, &cramped, &stingy, &diskless, &stranger].map(|daemon| &*daemon.address);
    let outcome = doctor(&key, &[&hosts[..], &["127.0.0.1:1"]].concat(), &["--heap", "900T"]);

    assert_eq!(outcome.status, Status::Exited(1), "{outcome}");
    assert_finds(&outcome, &["fault", &cramped.address, "ulimit -v"]);
    assert_finds(&outcome, &["warning", &stingy.address, "300 files"]);
    assert_finds(&outcome, &["fault", &diskless.address, "cannot write"]);
    assert_finds(&outcome, &["fault", &stranger.address, "wrong key"]);
    assert_finds(&outcome, &["fault: 127.0.0.1:1", "refused"]);
    assert_finds(&outcome, &["fault", "add nodes or memory"]);
    assert_finds(&outcome, &["fault", "larger --store"]);
    let mut faults = outcome.stdout.lines().filter(|line| line.starts_with("fault"));
    assert!(!faults.any(|line| line.contains(&sound.address)), "{outcome}");
}

#[test]
fn a_slow_link_and_a_store_in_memory_are_warnings() {
    let key = KeyFile::generate();
    let near = daemon_after("true", &key, TempDir::new_in("/dev/shm").unwrap());
    let far = Daemon::start(&key);
    let outcome = doctor(&key, &[&near.address, &bad_link(&far.address, usize::MAX)], &[]);
    assert!(outcome.succeeded(), "{outcome}");
    assert_finds(&outcome, &["warning", &near.address, "takes over 2ms"]);
    assert_finds(&outcome, &["warning", &near.address, "under 50 MB/s"]);
    assert_finds(&outcome, &["warning", &near.address, "in memory"]);
}

#[test]
fn a_node_that_only_the_launcher_can_reach_is_a_fault() {
    let key = KeyFile::generate();
    let [open, walled] = [(); 2].map(|()| Daemon::start(&key));
    let wall = bad_link(&walled.address, 1);
    let outcome = doctor(&key, &[&open.address, &wall], &[]);
    assert_finds(&outcome, &[&format!("fault: {}: cannot reach {wall}", open.address), "firewall"]);
}

#[test]
fn a_running_job_is_not_disturbed() {
    let key = KeyFile::generate();
    let daemons = [(); 3].map(|()| Daemon::start(&key));
    let hosts = daemons.each_ref().map(|daemon| &*daemon.address);
    let options = ["--hosts", &hosts.join(","), "--key", &key.path, "--migrate-every", "5ms"];
    let mut job = LiveJob::start(&options);
    let outcome = doctor(&key, &hosts, &[]);
    assert!(outcome.succeeded(), "{outcome}");
    assert_eq!(job.status()["epoch"], 0, "the job had to be recovered");
    job.assert_finishes();
}
