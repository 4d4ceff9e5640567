//! Commands that run to their end, and daemons for them to use.

use std::ffi::OsStr;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tessellate_harness::{Build, Outcome, Run, Status, ensure_no_panic};

pub const TESSELLATE: &str = env!("CARGO_BIN_EXE_tessellate");

pub fn source(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cli/guests").join(name).with_extension("c")
}

pub fn guest(name: &str) -> PathBuf {
    Build::new(source(name)).compile().unwrap()
}

pub fn tessellate(args: impl IntoIterator<Item: AsRef<OsStr>>) -> Outcome {
    Run::native(TESSELLATE).args(args).finish().unwrap()
}

/// The status, nothing on standard output, and one line that has all of `words`.
#[track_caller]
pub fn assert_refused(outcome: &Outcome, status: i32, words: &[&str]) {
    assert_eq!((outcome.status, &*outcome.stdout), (Status::Exited(status), ""), "{outcome}");
    assert_one_line(&outcome.stderr, words);
}

#[track_caller]
pub fn assert_one_line(stderr: &str, words: &[&str]) {
    assert!(stderr.starts_with("tessellate: ") && stderr.lines().count() == 1, "{stderr}");
    assert!(words.iter().all(|word| stderr.contains(word)), "{words:?} not in {stderr}");
}

#[track_caller]
pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(started.elapsed() < Duration::from_secs(60), "waited a minute for {what}");
        sleep(Duration::from_millis(10));
    }
}

/// An orphan's zombie is not counted: reaping it is up to the machine's `init`. Nor is a thread that has
/// since got the number.
pub fn is_alive(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status"))
        .is_ok_and(|it| it.contains(&format!("\nTgid:\t{pid}\n")) && !it.contains("\nState:\tZ"))
}

/// Where a test's launchers complain. Dropping it fails the test if a worker of theirs panicked.
pub struct NoPanicIn(pub PathBuf);

impl Drop for NoPanicIn {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            let said = fs::read(&self.0).unwrap_or_default();
            ensure_no_panic(&String::from_utf8_lossy(&said)).unwrap();
        }
    }
}

/// A process that a test started, and that does not outlive it.
pub struct Owned(pub Child);

impl Drop for Owned {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub struct KeyFile {
    pub path: String,
    _directory: TempDir,
}

impl KeyFile {
    pub fn generate() -> KeyFile {
        let directory = TempDir::new().unwrap();
        let path = format!("{}/key", directory.path().display());
        assert!(tessellate(["keygen", &path]).succeeded());
        KeyFile { path, _directory: directory }
    }
}

/// `tessellate node`, on a free port of loopback. It counts as a machine of its own.
pub struct Daemon {
    pub address: String,
    pub process: Owned,
    pub store: TempDir,
}

impl Daemon {
    pub fn start(key: &KeyFile) -> Daemon {
        Daemon::start_by(Command::new(TESSELLATE), key, TempDir::new().unwrap())
    }

    /// `command` runs Tessellate.
    pub fn start_by(command: Command, key: &KeyFile, store: TempDir) -> Daemon {
        Daemon::start_at("127.0.0.1:0", command, key, store)
    }

    /// With the same address and store.
    pub fn restart(self, key: &KeyFile) -> Daemon {
        drop(self.process);
        Daemon::start_at(&self.address, Command::new(TESSELLATE), key, self.store)
    }

    pub fn start_at(address: &str, mut command: Command, key: &KeyFile, store: TempDir) -> Daemon {
        command.args(["node", "--listen", address, "--key", &key.path]);
        command.env("TESSELLATE_TRUST_STORE", "true");
        command.arg("--store").arg(store.path()).arg("--machine").arg(store.path());
        let mut process = Owned(command.stderr(Stdio::piped()).spawn().unwrap());
        let mut line = String::new();
        BufReader::new(process.0.stderr.as_mut().unwrap()).read_line(&mut line).unwrap();
        let address = line.trim().strip_prefix("tessellate: listening on ").expect(&line).into();
        Daemon { address, process, store }
    }
}
