//! Each mistake gets one clear line and the right status.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::thread;

use tempfile::TempDir;
use tessellate_harness::{Outcome, Run, Status};
use tessellate_net::{Credentials, Gate, Key};

use crate::support::{Daemon, KeyFile, TESSELLATE, assert_refused, guest, tessellate};

/// Runs a copy of a good program, after `spoil` has changed its bytes.
fn run_spoiled(mode: u32, spoil: impl FnOnce(&mut Vec<u8>)) -> Outcome {
    let mut bytes = fs::read(guest("ending")).unwrap();
    spoil(&mut bytes);
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("spoiled");
    fs::write(&path, bytes).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
    Run::tessellate(["--nodes", "2"], path).finish().unwrap()
}

fn run_on(address: &str, key: &KeyFile) -> Outcome {
    tessellate(["run", "--hosts", address, "--key", &key.path, "--", "true"])
}

fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

#[test]
fn a_missing_program() {
    for name in ["no-such-program", "./no-such-program"] {
        assert_refused(&tessellate(["run", "--", name]), 127, &[name, "not found"]);
    }
}

#[test]
fn a_program_that_is_not_executable() {
    assert_refused(&run_spoiled(0o644, |_| ()), 126, &["spoiled", "denied"]);
}

#[test]
fn a_program_for_another_cpu() {
    const MACHINE_AT: usize = 18;
    const AARCH64: u8 = 183;
    assert_refused(&run_spoiled(0o755, |elf| elf[MACHINE_AT] = AARCH64), 126, &["x86-64"]);
}

#[test]
fn a_truncated_program() {
    // In the file header, in the program headers, and in a segment.
    for length in [30, 200, 5000] {
        assert_refused(&run_spoiled(0o755, |elf| elf.truncate(length)), 126, &["truncated"]);
    }
}

#[test]
fn a_host_that_is_not_listening() {
    // Only root may listen on this port, and nothing in use today does.
    let outcome = run_on("127.0.0.1:1", &KeyFile::generate());
    assert_refused(&outcome, 125, &["127.0.0.1:1", "refused"]);
}

#[test]
fn a_host_that_never_answers() {
    let (_listener, address) = listen();
    assert_refused(&run_on(&address, &KeyFile::generate()), 125, &[&address, "did not answer"]);
}

#[test]
fn a_wrong_key() {
    let daemon = Daemon::start(&KeyFile::generate());
    let outcome = run_on(&daemon.address, &KeyFile::generate());
    assert_refused(&outcome, 125, &[&daemon.address, "wrong key"]);
}

#[test]
fn a_key_that_is_too_short() {
    let key = KeyFile::generate();
    fs::write(&key.path, "secret").unwrap();
    assert_refused(&run_on("127.0.0.1:1", &key), 125, &["too short", "keygen"]);
}

#[test]
fn a_node_of_another_version() {
    let (key, (listener, address)) = (KeyFile::generate(), listen());
    let secret = fs::read(&key.path).unwrap();
    let older = Credentials { key: Key::from_secret(&secret), version: "0.0.1+old".into() };
    thread::spawn(|| Gate::new(listener, older).unwrap().admit());
    let ours = tessellate(["--version"]).stdout;
    let ours = ours.split_whitespace().last().unwrap();
    assert_refused(&run_on(&address, &key), 125, &["version mismatch", "0.0.1+old", ours]);
}

#[test]
fn a_kernel_without_userfaultfd() {
    let command = [TESSELLATE, "run", "--nodes", "3", "--", "true"];
    let outcome = Run::native(guest("without_userfaultfd")).args(command).finish().unwrap();
    assert_refused(&outcome, 125, &["userfaultfd"]);
}

#[test]
fn a_heap_larger_than_the_cluster() {
    for nodes in ["1", "3"] {
        let run = Run::tessellate(["--nodes", nodes, "--memory-per-node", "16M"], guest("ending"));
        assert_refused(&run.args(["hoard"]).finish().unwrap(), 125, &["memory"]);
    }
}

#[test]
fn a_guest_ends_as_it_would_natively() {
    let endings =
        [("0", 0), ("42", 42), ("illegal", 132), ("abort", 134), ("divide", 136), ("segv", 139)];
    for (how, status) in endings {
        let native = Run::native(guest("ending")).args([how]);
        let spread = native.clone().under_tessellate(["--nodes", "2", "--placement", "spread"]);
        for outcome in [native, spread].map(|run| run.finish().unwrap()) {
            assert_eq!(
                (outcome.status, &*outcome.stdout),
                (Status::Exited(status), ""),
                "{outcome}"
            );
        }
    }
}

#[test]
fn options_that_make_no_sense() {
    let mistakes = [
        "--nodes 0",
        "--nodes 2 --hosts somewhere --key key",
        "--link-delay 1ms --hosts somewhere --key key",
        "--memory-per-node plenty",
        "--memory-per-node 512",
        "--migrate-every 20",
        "--checkpoint-every 15M",
    ];
    for mistake in mistakes {
        let outcome = Run::tessellate(mistake.split(' '), "true").finish().unwrap();
        assert_refused(&outcome, 125, &["run --help"]);
    }
}

#[test]
fn a_command_in_the_wrong_shape() {
    let mistakes: [(&[&str], _, _); 9] = [
        (&["run", "-np", "4", "true"], 125, "there is no -np"),
        (&["run", "--hosts", "a,b", "true"], 125, "list them in a --hostfile"),
        (&["skesa", "--cores", "4"], 125, "-- PROGRAM"),
        (&["run", "-t", "4", "skesa"], 125, "-- PROGRAM"),
        (&["run", "--node", "2", "true"], 125, "'--nodes'"),
        (&["run", "--", "skesa --cores 4"], 127, "without quotes"),
        (&["run", "--", "OMP_NUM_THREADS=4", "true"], 127, "set variables before"),
        (&["run", "true", "--nodes", "2"], 0, "--nodes goes to the program"),
        (&["run", "--memory-per-node", "6000G", "true"], 0, "lower --memory-per-node"),
    ];
    for (mistake, status, advice) in mistakes {
        assert_refused(&tessellate(mistake), status, &[advice]);
    }
    assert_eq!(tessellate(["run", "--", "true", "--nodes", "2"]).stderr, "");
}

#[test]
fn local_nodes_in_an_allocation() {
    let command = ["SLURM_JOB_ID=1", "SLURM_JOB_NODELIST=n[1-2]", TESSELLATE, "run", "-n2", "true"];
    let outcome = Run::native("env").args(command).finish().unwrap();
    assert_refused(&outcome, 0, &["only this machine", "leave it out"]);
}

#[test]
fn a_script_in_place_of_its_binary() {
    let outcome = run_spoiled(0o755, |bytes| *bytes = b"#!/bin/sh\n".into());
    assert_refused(&outcome, 0, &["is a script", "--binary"]);
}

#[test]
fn a_mistyped_job_directory_is_not_made() {
    let directory = TempDir::new().unwrap();
    let typo = format!("{}/jbo", directory.path().display());
    assert_refused(&tessellate(["resume", &typo]), 125, &[&typo, "--job-dir"]);
    assert!(!fs::exists(typo).unwrap());
}
