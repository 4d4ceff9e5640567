//! A large file that is written through the page cache without filling it.
//!
//! Left alone, the kernel lets gigabytes of dirty pages build up, and then stalls whoever writes or
//! syncs. Here a thread follows the writers: it syncs what they wrote and drops it from the cache.

use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::thread;

use parking_lot::{Condvar, Mutex};
use rustix::fs::{Advice, fadvise, fstatvfs};

use crate::Cause;

const SYNC_EVERY_BYTES: u64 = 16 << 20;
/// Where [`Spool::pace`] starts to wait.
pub const UNSYNCED_LIMIT_BYTES: u64 = 128 << 20;
/// The end of the file stays cached, or the next write would have to read half a page back.
const CACHED_TAIL_BYTES: u64 = 2 << 20;

/// How often the disk's room is looked at. So a small segment, which a recovery needs, may use the last.
const LOOK_EVERY_BYTES: u64 = 1 << 20;
/// Of a small disk, one part in 32 is left free.
const MOST_LEFT_FREE_BYTES: u64 = 256 << 20;

pub struct Spool(Arc<Shared>);

struct Shared {
    file: File,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    reserved: u64,
    written: u64,
    synced: u64,
    /// The first one. The kernel reports a failed write-back only once, and a failed write leaves
    /// a hole.
    failure: Option<Cause>,
    closing: bool,
    is_abandoned: bool,
}

impl Spool {
    pub fn new(file: File) -> io::Result<Spool> {
        let shared = Arc::new(Shared { file, state: Mutex::default(), changed: Condvar::new() });
        let follower = shared.clone();
        thread::Builder::new().name("store-sync".into()).spawn(move || follower.follow())?;
        Ok(Spool(shared))
    }

    /// Returns the position of `len` bytes, which the caller must then write.
    pub fn reserve(&self, len: usize) -> u64 {
        let mut state = self.0.state.lock();
        assert!(!state.closing, "a finished segment was written to");
        state.reserved += len as u64;
        state.reserved - len as u64
    }

    pub fn write_at(&self, position: u64, bytes: &[u8]) -> Result<(), Cause> {
        let end = position + bytes.len() as u64;
        let outcome = match position / LOOK_EVERY_BYTES < end / LOOK_EVERY_BYTES && self.is_tight()
        {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => self.0.file.write_all_at(bytes, position),
        };
        let mut state = self.0.state.lock();
        state.note(outcome);
        state.written += bytes.len() as u64;
        if state.is_sync_due() {
            self.0.changed.notify_all();
        }
        state.health()
    }

    /// The disk may also hold the program's own files, and the job's record.
    fn is_tight(&self) -> bool {
        fstatvfs(&self.0.file).is_ok_and(|disk| {
            let margin = (disk.f_blocks * disk.f_frsize / 32).min(MOST_LEFT_FREE_BYTES);
            disk.f_bavail * disk.f_frsize < margin
        })
    }

    pub fn append(&self, bytes: &[u8]) -> Result<(), Cause> {
        self.write_at(self.reserve(bytes.len()), bytes)
    }

    /// Waits while the disk is far behind.
    pub fn pace(&self) {
        self.0.changed.wait_while(&mut self.0.state.lock(), |state| {
            state.written - state.synced > UNSYNCED_LIMIT_BYTES && !state.is_abandoned
        });
    }

    /// Nobody is paced any longer, since the disk may never catch up.
    pub fn abandon(&self) {
        self.0.state.lock().is_abandoned = true;
        self.0.changed.notify_all();
    }

    /// Returns once everything is synced. Nothing more may be written.
    pub fn finish(&self) -> Result<(), Cause> {
        let mut state = self.0.state.lock();
        assert_eq!(state.reserved, state.written, "a segment was finished during a write");
        state.closing = true;
        self.0.changed.notify_all();
        self.0.changed.wait_while(&mut state, |state| state.synced < state.written);
        state.health()
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        // If it was not finished, nobody wants the rest synced.
        (state.closing, state.written) = (true, 0);
        self.0.changed.notify_all();
    }
}

impl Shared {
    fn follow(&self) {
        loop {
            let mut state = self.state.lock();
            self.changed.wait_while(&mut state, |state| !state.is_sync_due() && !state.closing);
            let target = state.written;
            if target <= state.synced {
                return;
            }
            drop(state);
            let outcome = self.file.sync_data();
            if let Some(len) = NonZeroU64::new(target.saturating_sub(CACHED_TAIL_BYTES)) {
                // It is only advice.
                let _ = fadvise(&self.file, 0, Some(len), Advice::DontNeed);
            }
            let mut state = self.state.lock();
            state.note(outcome);
            state.synced = target;
            self.changed.notify_all();
        }
    }
}

impl State {
    fn is_sync_due(&self) -> bool {
        self.written >= self.synced + SYNC_EVERY_BYTES
    }

    fn note(&mut self, outcome: io::Result<()>) {
        if let Err(error) = outcome {
            self.failure.get_or_insert(error.into());
        }
    }

    fn health(&self) -> Result<(), Cause> {
        self.failure.clone().map_or(Ok(()), Err)
    }
}
