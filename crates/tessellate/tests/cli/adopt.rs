//! `tessellate adopt`, on `guests/veteran.c`, which checks its own state.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tessellate_harness::{Build, Linkage, lacks};

use crate::live::signal;
use crate::support::{
    NoPanicIn, Owned, TESSELLATE, assert_refused, eventually, source, tessellate,
};

const NODES: &str = "--nodes 3 --cores-per-node 1 --checkpoint-every 1000h";

struct Veteran {
    process: Owned,
    lines_given: usize,
    job_dir: String,
    _stderr: NoPanicIn,
    scratch: TempDir,
}

impl Veteran {
    fn start(holding: &[&str]) -> Veteran {
        Veteran::start_by(&["env"], Linkage::Pie, holding)
    }

    fn start_by(wrapper: &[&str], linkage: Linkage, holding: &[&str]) -> Veteran {
        let scratch = TempDir::new().unwrap();
        let create = |name| File::create(scratch.path().join(name)).unwrap();
        let program = Build::new(source("veteran")).linkage(linkage).compile().unwrap();
        let mut command = Command::new(wrapper[0]);
        command.args(&wrapper[1..]).arg(program).args(holding).current_dir(&scratch);
        command.stdin(Stdio::piped()).stdout(create("stdout")).stderr(create("stderr"));
        let (process, job_dir) = (Owned(command.spawn().unwrap()), scratch.path().join("job"));
        let _stderr = NoPanicIn(scratch.path().join("launcher"));
        let job_dir = job_dir.display().to_string();
        let mut veteran = Veteran { process, lines_given: 0, job_dir, _stderr, scratch };
        veteran.await_text("stderr", "ready", 1);
        veteran
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.scratch.path().join(name)).unwrap_or_default()
    }

    fn await_text(&mut self, name: &str, text: &str, times: usize) {
        eventually(text, || {
            let is_there = self.read(name).matches(text).count() >= times;
            let has_ended = self.process.0.try_wait().unwrap().is_some();
            assert!(!has_ended, "{}{}", self.read("stderr"), self.read("launcher"));
            assert!(!self.read("launcher").contains("cannot adopt"), "{}", self.read("launcher"));
            is_there.then_some(())
        });
    }

    fn adoption(&self, options: &str) -> Vec<String> {
        let words = format!("adopt {} --job-dir {} {options}", self.process.0.id(), self.job_dir);
        words.split_whitespace().map(Into::into).collect()
    }

    fn adopt(&mut self, options: &str) -> Owned {
        let stderr = File::create(self.scratch.path().join("launcher")).unwrap();
        let launcher = Command::new(TESSELLATE).args(self.adoption(options)).stderr(stderr).spawn();
        let launcher = Owned(launcher.unwrap());
        self.await_text("launcher", "adopted process", 1);
        launcher
    }

    /// `repeats` is how many earlier checks a rollback has blanked, and made it report again.
    fn check(&mut self, repeats: usize) {
        writeln!(self.process.0.stdin.as_ref().unwrap()).unwrap();
        self.lines_given += 1;
        self.await_text("stderr", "checked", self.lines_given);
        self.await_text("stderr", "       \n", repeats);
    }

    fn finish(&mut self) {
        let status = self.process.0.wait().unwrap().code();
        assert_eq!(status, Some(7), "{}{}", self.read("stderr"), self.read("launcher"));
        self.check_files();
    }

    fn check_files(&self) {
        let each = |line: fn(usize) -> String| String::from_iter((0..self.lines_given).map(line));
        assert_eq!(self.read("stdout"), each(|round| format!("round {round}\n")));
        assert_eq!(
            self.read("inside/log"),
            format!("native {}", each(|round| format!("{round} ")))
        );
        assert_eq!(self.read("shared"), format!("{}tored", self.lines_given as u8 as char));
    }
}

fn is_adopted_and_outlives_a_node(mut veteran: Veteran, options: &str) {
    veteran.check(0);
    let mut launcher = veteran.adopt(&format!("{NODES} {options}"));
    veteran.check(0);
    let status = tessellate(["status", &veteran.job_dir, "--json"]).stdout;
    let worker = &serde_json::from_str::<Value>(&status).unwrap()["nodes"][0]["pids"][1];
    signal(worker.as_u64().unwrap() as u32, Signal::KILL);
    veteran.await_text("launcher", "going on from checkpoint 1", 1);
    veteran.check(1);
    veteran.finish();
    assert_eq!(launcher.0.wait().unwrap().code(), Some(7));
}

#[test]
fn a_process_keeps_its_state_and_its_parent_gets_the_jobs_status() {
    is_adopted_and_outlives_a_node(Veteran::start(&[]), "");
    is_adopted_and_outlives_a_node(Veteran::start(&[]), "--placement spread --migrate-every 5ms");
}

#[test]
fn its_pages_can_be_split() {
    is_adopted_and_outlives_a_node(Veteran::start(&[]), "--placement spread --split-at-random");
}

#[test]
fn other_layouts_of_addresses_will_do() {
    let unlimited = ["sh", "-c", "ulimit -s $(ulimit -Hs) && exec \"$@\"", "sh"];
    let mut layouts = vec![(&unlimited[..], Linkage::NoPie), (&["env"], Linkage::Static)];
    layouts.extend((!lacks(&["setarch"])).then_some((&["setarch", "-R"][..], Linkage::Pie)));
    for (wrapper, linkage) in layouts {
        is_adopted_and_outlives_a_node(
            Veteran::start_by(wrapper, linkage, &[]),
            "--placement spread",
        );
    }
}

#[test]
fn its_connection_stays_open() {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut veteran = Veteran::start(&[&server.local_addr().unwrap().port().to_string()]);
    veteran.check(0);
    let _launcher = veteran.adopt(NODES);
    veteran.check(0);
    veteran.finish();
    let mut received = String::new();
    server.accept().unwrap().0.read_to_string(&mut received).unwrap();
    assert_eq!(received, "xx");
}

#[test]
fn a_signal_to_the_process_stops_the_job_which_can_be_resumed() {
    let mut veteran = Veteran::start(&[]);
    let mut launcher = veteran.adopt(NODES);
    signal(veteran.process.0.id(), Signal::TERM);
    assert_eq!(launcher.0.wait().unwrap().code(), Some(143), "{}", veteran.read("launcher"));
    assert_eq!(veteran.process.0.wait().unwrap().code(), Some(143));
    assert!(veteran.read("launcher").contains("to go on, run `tessellate resume"));
    // It had not read its pipe to the end, so it needs one again, and to know where that begins.
    let word = Some("--input-since-adoption");
    for (input, option, status) in [
        (Stdio::null(), None, 125),
        (Stdio::null(), word, 125),
        (Stdio::piped(), None, 125),
        (Stdio::piped(), word, 7),
    ] {
        let mut resumed = Command::new(TESSELLATE);
        resumed.args(["resume", &veteran.job_dir, "--nodes", "2"]).args(option).stdin(input);
        assert_eq!(resumed.output().unwrap().status.code(), Some(status));
    }
    veteran.check_files();
}

#[test]
fn every_obstacle_is_named_and_the_process_goes_on() {
    let mut veteran = Veteran::start(&["epoll", "shared", "lock"]);
    let refusal = tessellate(veteran.adoption(NODES));
    assert_refused(&refusal, 125, &["cannot adopt", "eventpoll", "shared memory", "fcntl lock"]);
    veteran.check(0);
    veteran.finish();
}

/// These come to light only after it has made calls for us, and the last after its memory is saved.
#[test]
fn a_late_failure_leaves_the_process_as_it_was() {
    let mut veteran = Veteran::start(&["proc"]);
    for (options, reason) in [("--memory-per-node 1M", "room for"), ("", "might not open again")] {
        let refusal = tessellate(veteran.adoption(&format!("{NODES} {options}")));
        assert_refused(&refusal, 125, &["cannot adopt", reason]);
        assert_refused(&tessellate(["resume", &veteran.job_dir]), 125, &[]);
        veteran.check(0);
    }
    veteran.finish();
}

/// Without randomisation it has the very addresses that each worker gets.
#[test]
fn nodes_that_cannot_leave_its_addresses_free_are_named() {
    if lacks(&["setarch"]) {
        return;
    }
    let mut veteran = Veteran::start_by(&["setarch", "-R"], Linkage::Pie, &[]);
    let refusal =
        Command::new("setarch").args(["-R", TESSELLATE]).args(veteran.adoption(NODES)).output();
    let said = String::from_utf8(refusal.unwrap().stderr).unwrap();
    assert!(said.contains("randomize_va_space") && said.contains("cannot adopt"), "{said}");
    veteran.check(0);
    veteran.finish();
}
