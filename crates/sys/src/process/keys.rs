//! System V keys that this process keeps the rest of the machine from using.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Mutex, Once, PoisonError};

pub use super::segment_keys::{SEGMENTS, fill_segment, take_segment_back};
pub use super::semaphore_keys::SEMAPHORES;

/// Gives a key up.
pub(super) type Release = Box<dyn FnOnce() + Send>;

pub struct Kind {
    take: fn(i32) -> io::Result<Release>,
    is_taken: fn(i32) -> bool,
    last_user: fn(i32) -> Option<i32>,
    held: Mutex<BTreeMap<i32, Release>>,
}

impl Kind {
    pub(super) const fn new(
        take: fn(i32) -> io::Result<Release>,
        is_taken: fn(i32) -> bool,
        last_user: fn(i32) -> Option<i32>,
    ) -> Kind {
        Kind { take, is_taken, last_user, held: Mutex::new(BTreeMap::new()) }
    }

    /// Holds these keys and no others, until the process exits. Returns one that cannot be had, and why.
    pub fn hold_only(&self, keys: &BTreeSet<i32>) -> Result<(), (i32, io::Error)> {
        static AT_EXIT: Once = Once::new();
        let mut held = self.held.lock().unwrap_or_else(PoisonError::into_inner);
        held.extract_if(.., |key, _| !keys.contains(key)).for_each(|(_, release)| release());
        for &key in keys.iter().filter(|&&key| key != libc::IPC_PRIVATE) {
            // SAFETY: the function may be called from any thread.
            AT_EXIT.call_once(|| _ = unsafe { libc::atexit(release_all) });
            if let Entry::Vacant(place) = held.entry(key) {
                _ = place.insert((self.take)(key).map_err(|error| (key, error))?);
            }
        }
        Ok(())
    }

    /// A key of ours that another process has used all the same, as root's may.
    pub fn misused(&self) -> Option<i32> {
        let held = self.held.lock().unwrap_or_else(PoisonError::into_inner);
        let is_another = |user| user != std::process::id() as i32;
        held.keys().copied().find(|&key| (self.last_user)(key).is_some_and(is_another))
    }

    /// Whether the machine has something with this key that is in use.
    pub fn is_taken(&self, key: i32) -> bool {
        (self.is_taken)(key)
    }
}

/// An exit does this by itself, but `execve` does not.
pub extern "C" fn release_all() {
    for kind in [&SEMAPHORES, &SEGMENTS] {
        let _ = kind.hold_only(&BTreeSet::new());
    }
}
