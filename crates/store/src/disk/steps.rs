//! Counts the steps of slow work on a file system, whatever kind that is.
//!
//! A file server has no figures of its own, and each kind puts a thread that waits for it into another state.
//! But every answer wakes that thread, and the kernel counts how often a thread has gone to sleep.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::thread::{self, ThreadId};

use parking_lot::Mutex;
use tessellate_sys::process::status;

static WORK: LazyLock<Mutex<Work>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct Work {
    /// Each one's place in `/proc`, and its sleeps at the last look.
    threads: HashMap<ThreadId, (PathBuf, Option<u64>)>,
    steps: u64,
}

/// For `work` that waits only for files, and for their locks.
pub fn at_disk<T>(work: impl FnOnce() -> T) -> T {
    let (thread, place) = (thread::current().id(), fs::read_link("/proc/thread-self"));
    WORK.lock().threads.insert(thread, (place.unwrap_or_default(), None));
    let done = work();
    WORK.lock().threads.remove(&thread);
    done
}

/// It rises if some work has got on between two looks. Work that is over sooner says nothing of other
/// work, since caches still answer for a disk that is stuck.
pub fn steps() -> u64 {
    let Work { threads, steps } = &mut *WORK.lock();
    for (place, before) in threads.values_mut() {
        let now = status(place.display()).ok().and_then(|it| it.voluntary_ctxt_switches);
        *steps += u64::from(before.is_some() && *before != now);
        *before = now;
    }
    *steps
}
