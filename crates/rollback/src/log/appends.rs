//! Tells what the job has appended to a file from what others have, as with `>>results`, or
//! with `script >log`.
//!
//! Each append is noted first, without a sync. If a note is lost, the job's own bytes are taken
//! for somebody else's and set aside, which does no harm.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessellate_formats::Kind;
use tessellate_hostfs::terminal;

use super::{Fence, frame, remove_if_there, unframe};
use crate::saved::Key;

const PREFIX: &str = "appended-";
const NOTE_LEN: usize = 64;
const MOST_MESSAGE_BYTES: u64 = 1 << 20;

/// Of a file that the job has only appended to, or was given open.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    /// Where the job's last append ends.
    own_end: u64,
    /// Where the last bytes end that the job found added by others.
    others_end: u64,
}

impl Tail {
    /// For a file that the job has gone on to change in other ways.
    pub const ALL_OURS: Tail = Tail { own_end: u64::MAX, others_end: 0 };

    pub fn at(len: u64) -> Tail {
        Tail { own_end: len, others_end: 0 }
    }

    /// Once the job has added `count` bytes to a file of `len`.
    pub fn after(self, len: u64, count: u64) -> Tail {
        let others_end = if len > self.own_end { len } else { self.others_end };
        Tail { own_end: len.saturating_add(count), others_end }
    }

    /// Once the job has left the file no longer than this.
    pub fn within(self, len: u64) -> Tail {
        Tail { own_end: self.own_end.min(len), ..self }
    }

    /// Counts it as the job's if all that follows are messages of ours, as with `>log 2>&1`.
    /// They begin at its start if the shell has emptied it.
    pub fn past_messages(
        self,
        len: u64,
        mut read: impl FnMut(&mut [u8], u64) -> io::Result<()>,
    ) -> Tail {
        let are_messages_from = |start: u64| {
            let count = len - start;
            let mut bytes = vec![0; count.min(MOST_MESSAGE_BYTES) as usize];
            count <= MOST_MESSAGE_BYTES
                && read(&mut bytes, start).is_ok()
                && terminal::are_messages(&bytes)
        };
        let is_ours = len > self.own_end && [self.own_end, 0].into_iter().any(are_messages_from);
        if is_ours { Tail { own_end: len, ..self } } else { self }
    }

    pub fn is_shared(self, len: u64) -> bool {
        self.would_lose(len, 0)
    }

    /// Whether cutting the file from `len` to `shorter` would take bytes of others.
    pub fn would_lose(self, len: u64, shorter: u64) -> bool {
        len > shorter && (len > self.own_end || self.others_end > shorter)
    }
}

/// An epoch's notes, with one place for each file.
pub struct Appends {
    fence: Arc<Fence>,
    notes: Mutex<(Option<File>, BTreeMap<Key, usize>)>,
}

impl Appends {
    pub fn new(fence: Arc<Fence>) -> Appends {
        Appends { fence, notes: Mutex::default() }
    }

    pub fn note(&self, key: Key, tail: Tail) {
        let (file, places) = &mut *self.notes.lock();
        if file.is_none() {
            let name = format!("{PREFIX}{:010}", self.fence.epoch.0);
            *file = File::create(self.fence.own(name)).ok();
        }
        let next = places.len();
        let at = *places.entry(key).or_insert(next) * NOTE_LEN;
        let _ = file.as_ref().map(|file| file.write_all_at(&frame(&(key, tail)), at as u64));
    }
}

/// The last note of each file since the files last went back.
pub fn read(fence: &Fence) -> io::Result<BTreeMap<Key, Tail>> {
    let mut tails = BTreeMap::new();
    for name in fence.list(PREFIX)? {
        let notes = fs::read(fence.own(format!("{PREFIX}{name}")))?;
        let notes =
            notes.chunks(NOTE_LEN).filter_map(|it| unframe::<(Key, Tail)>(Kind::APPENDS, it));
        tails.extend(notes.map(|it| it.0));
    }
    Ok(tails)
}

pub fn discard(fence: &Fence) -> io::Result<()> {
    let remove = |name: &String| remove_if_there(&fence.own(format!("{PREFIX}{name}")));
    fence.list(PREFIX)?.iter().try_for_each(remove)
}

#[test]
fn the_format_of_the_notes_changes_only_with_its_number() {
    let saved = tessellate_harness::Format::default().of::<(Key, Tail)>();
    saved.check(tessellate_types::CHECKPOINT_FORMAT, "appends");
}
