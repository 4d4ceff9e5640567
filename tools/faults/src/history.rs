//! What was seen from outside a job, with times. It is all that the checker is given.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::fault::Fault;

const FILE: &str = "history.jsonl";
/// A launcher whose predecessor died inside a write to the pipe halts, and names this option.
pub const ASKS_FOR_COUNT: &str = "--output-received";
/// One that has lost the undo log names this, and may list files after [`LISTS_FILES`].
pub const ASKS_FOR_REMOVAL: &str = "--keep-new-files";
pub const LISTS_FILES: &str = "after the checkpoint: ";
/// One that rebuilds the record names this, if a majority of the stores vouch for it but not all.
pub const ASKS_FOR_TRUST: &str = "--trust-copy";
/// One that would have to go back past traffic, or on without a connection, names this.
pub const ASKS_FOR_RESET: &str = "--reset-connections";

/// An old directory's refusal names it too, and there it would be false.
pub fn asks_for_trust(words: &str) -> bool {
    words.contains(ASKS_FOR_TRUST) && words.contains("cannot rule out a newer checkpoint")
}

/// The warning at the first traffic names it too.
pub fn asks_for_reset(words: &str) -> bool {
    words.contains(ASKS_FOR_RESET) && !words.contains("warning")
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// See [`now`].
    pub at: f64,
    #[serde(flatten)]
    pub event: Event,
}

/// Launchers are numbered in the order in which they were started.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// `native` is what a native run left behind. The ledger has none: no two runs are alike.
    Began {
        native: Option<Remains>,
    },
    Launched {
        launcher: usize,
        arguments: Vec<String>,
    },
    Piped {
        launcher: usize,
        text: String,
    },
    Stderr {
        launcher: usize,
        line: String,
    },
    /// `None` if a signal ended it.
    Exited {
        launcher: usize,
        status: Option<i32>,
    },
    /// Noted whenever `tessellate status` says something new.
    Status {
        state: String,
        epoch: u64,
        members: Vec<String>,
    },
    /// `tessellate checkpoint` succeeded, and `status` then showed this epoch.
    Confirmed {
        asked_at: f64,
        epoch: Option<u64>,
    },
    /// The notary was shown a receipt, which is the last that it gave unless the job went back.
    Notarized {
        is_last_receipt: bool,
        is_new_connection: bool,
    },
    /// A command to the job failed.
    Refused {
        command: String,
        why: String,
    },
    /// A second fault is one that came before the job had got over the first.
    Struck {
        fault: Fault,
        target: String,
        is_second: bool,
    },
    /// A machine's disk has been emptied, or has gone back to a backup.
    Forgot {
        machine: usize,
    },
    Healed {
        fault: Fault,
    },
    /// A worker's threads had begun to run by one time, and still ran after another.
    Ran {
        epoch: u64,
        node: String,
        by: f64,
        after: f64,
    },
    /// The most that any store held, the most guest memory, and files that others could read.
    Stored {
        store_bytes: u64,
        guest_bytes: u64,
        exposed: Vec<String>,
    },
    GaveUp {
        waiting_for: String,
    },
    /// Workers that outlived the job.
    Strays {
        pids: Vec<u32>,
    },
    Ended {
        remains: Remains,
    },
}

/// What a run left on disk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Remains {
    /// The working directory: each file's hash, or `None` for a directory.
    pub tree: BTreeMap<String, Option<String>>,
    /// The ledger's file of that name.
    pub journal: String,
    /// Standard output, if it was a file.
    pub stdout: Option<String>,
}

/// Seconds since 1970, from a clock that does not jump.
pub fn now() -> f64 {
    static START: LazyLock<(Instant, SystemTime)> =
        LazyLock::new(|| (Instant::now(), SystemTime::now()));
    (START.1.duration_since(UNIX_EPOCH).unwrap_or_default() + START.0.elapsed()).as_secs_f64()
}

pub struct History(Mutex<File>);

impl History {
    pub fn create(directory: &Path) -> Result<History> {
        Ok(History(Mutex::new(File::create_new(directory.join(FILE))?)))
    }

    pub fn note(&self, event: Event) {
        let mut file = self.0.lock();
        let line = serde_json::to_string(&Entry { at: now(), event }).expect("it is plain data");
        file.write_all((line + "\n").as_bytes()).expect("cannot write the history");
    }

    pub fn load(directory: &Path) -> Result<Vec<Entry>> {
        let path = directory.join(FILE);
        let text = fs::read_to_string(&path).with_context(|| path.display().to_string())?;
        Ok(text.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
    }
}

pub const FNV_START: u64 = 0xcbf2_9ce4_8422_2325;

/// FNV-1a, as the ledger computes it.
pub fn fnv(hash: u64, bytes: &[u8]) -> u64 {
    bytes.iter().fold(hash, |hash, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}
