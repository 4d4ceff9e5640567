//! Listing directories.
//!
//! An offset in a directory means nothing after a restore, which makes files again and so may move
//! their entries. So a checkpoint holds a copy of each listing that is under way, and `seekdir` finds
//! its place in that.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::ffi::OsStr;
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;

use rustix::fs::{FileType, OFlags, RawDir, SeekFrom, seek, tell};
use serde::{Deserialize, Serialize};
use tessellate_hostfs::{Inode, Kind, Location, SHORTCUT, is_left_by_restore, reopen_as_owner};
use tessellate_linux::Errno;
use tessellate_linux::calls::{Entry, Fd, FileReply};

use super::request::{Outcome, Request};
use super::{Description, Rollback};

const BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RestoredListing {
    /// The guest may know offsets in the directory.
    has_begun: bool,
    /// It may know some from before a restore.
    is_restored: bool,
    /// What it has yet to get, in place of the directory's own entries, until it goes back to the start.
    rest: Option<VecDeque<Entry>>,
    /// What comes before that.
    passed: Vec<Entry>,
    /// The offsets that it has had from the directory itself, since the restore.
    sound: BTreeSet<u64>,
}

impl RestoredListing {
    /// Returns whether it is known what the offset stands for.
    fn move_to(&mut self, offset: u64) -> bool {
        if offset == 0 || !self.is_restored {
            (self.rest, self.passed) = (None, Vec::new());
            return true;
        }
        let Some(rest) = &mut self.rest else { return self.sound.contains(&offset) };
        let mut all = self.passed.iter().chain(&*rest);
        let Some(last) = all.position(|it| it.next == offset) else { return false };
        self.passed.extend(rest.drain(..));
        *rest = self.passed.split_off(last + 1).into();
        true
    }
}

impl Request<'_> {
    pub fn list(&self, fd: Fd, room: u32) -> Outcome {
        let (directory, room) = (self.file(fd)?, room as usize);
        self.files.will_move_offset(&directory)?;
        if directory.made_up.is_some() {
            return self.list_made_up(&directory, room);
        }
        self.files.will_list(&directory)?;
        let RestoredListing { has_begun, is_restored, rest, passed, sound } =
            &mut *directory.restored_listing.lock();
        *has_begun = true;
        Ok(FileReply::Entries(match rest {
            Some(rest) => {
                take(&directory, rest, room).inspect(|it| passed.extend_from_slice(it))?
            }
            None => {
                let entries =
                    directory.list_shown(&directory, room, self.files.rollback.as_ref())?;
                sound.extend(entries.iter().filter(|_| *is_restored).map(|it| it.next));
                entries
            }
        }))
    }

    /// The guest has moved the directory's offset.
    pub fn has_sought(&self, directory: &Description, offset: u64) -> Outcome<()> {
        if directory.restored_listing.lock().move_to(offset) {
            return Ok(());
        }
        Err(self.halt(&format!(
            "the program seeks to a place in the directory {} that may have moved in the rollback: \
             remove the job, and run it again",
            directory.path().unwrap_or_default().escape_ascii()
        )))
    }
}

impl Description {
    /// As it is to be after a restore.
    pub(super) fn copy_listing(&self, rollback: &Rollback) -> anyhow::Result<RestoredListing> {
        let is_listable = self.kind == Kind::Directory && self.made_up.is_none();
        let offset = is_listable.then(|| tell(self).ok()).flatten().filter(|&it| it != 0);
        let listing = self.restored_listing.lock();
        let (None, Some(offset)) = (&listing.rest, offset) else {
            let (is_restored, sound) = (listing.has_begun, BTreeSet::new());
            return Ok(RestoredListing { is_restored, sound, ..listing.clone() });
        };
        let own = reopen_as_owner(self, OFlags::RDONLY)?;
        let entries_from = |offset| -> rustix::io::Result<Vec<Entry>> {
            seek(&own, SeekFrom::Start(offset))?;
            let mut all = Vec::new();
            loop {
                match self.list_shown(&own, BUFFER_BYTES, Some(rollback))? {
                    entries if entries.is_empty() => return Ok(all),
                    entries => all.extend(entries),
                }
            }
        };
        let rest = entries_from(offset)?;
        let names = HashSet::<_>::from_iter(rest.iter().map(|it| &it.name));
        // Offsets from before an earlier restore could be mistaken for these.
        let is_sound = |it: &Entry| !listing.is_restored || listing.sound.contains(&it.next);
        let mut passed = entries_from(0)?;
        passed.retain(|it| is_sound(it) && !names.contains(&it.name));
        Ok(RestoredListing {
            has_begun: true,
            is_restored: true,
            rest: Some(rest.into()),
            passed,
            sound: BTreeSet::new(),
        })
    }

    /// The next entries that the guest is to see, through a descriptor of this directory.
    fn list_shown(
        &self,
        real: impl AsFd,
        room: usize,
        rollback: Option<&Rollback>,
    ) -> rustix::io::Result<Vec<Entry>> {
        let Some(Rollback { host, tracker }) = rollback else { return list_once(real, room) };
        let (translation, place) = (tracker.translation(), Location::shown(self));
        let is_ours = |name: &[u8]| {
            let path = place.join(OsStr::from_bytes(name));
            host.is_hidden(&path)
                || host.settings.was_adopted && super::signpost::is_signpost(&path)
        };
        loop {
            let mut entries = list_once(&real, room)?;
            let is_at_end = entries.is_empty();
            entries.retain(|it| !is_left_by_restore(&it.name) && !is_ours(&it.name));
            for entry in &mut entries {
                entry.inode = translation.inode(Inode { number: entry.inode, ..self.inode }).number;
            }
            if is_at_end || !entries.is_empty() {
                return Ok(entries);
            }
        }
    }
}

/// One real call, so that the directory's offset is where the guest expects it.
fn list_once(directory: impl AsFd, room: usize) -> rustix::io::Result<Vec<Entry>> {
    let mut buffer = vec![MaybeUninit::uninit(); room];
    let mut real = RawDir::new(directory, &mut buffer);
    let mut entries = Vec::new();
    while entries.is_empty() || !real.is_buffer_empty() {
        let Some(entry) = real.next().transpose()? else { break };
        if entry.file_name().to_bytes().starts_with(SHORTCUT.as_bytes()) {
            continue;
        }
        entries.push(Entry {
            inode: entry.ino(),
            next: entry.next_entry_cookie(),
            kind: match entry.file_type() {
                FileType::Unknown => libc::DT_UNKNOWN,
                known => (known.as_raw_mode() >> 12) as u8,
            },
            name: entry.file_name().to_bytes().to_vec().into(),
        });
    }
    Ok(entries)
}

fn take(directory: &Description, rest: &mut VecDeque<Entry>, room: usize) -> Outcome<Vec<Entry>> {
    let mut used = 0;
    let fits = |entry: &&Entry| {
        used += entry.encoded_len();
        used <= room
    };
    let count = rest.iter().take_while(fits).count();
    if count == 0 && !rest.is_empty() {
        return Err(Errno::EINVAL.into());
    }
    let entries: Vec<_> = rest.drain(..count).collect();
    if let Some(last) = entries.last() {
        seek(directory, SeekFrom::Start(last.next))?;
    }
    Ok(entries)
}
