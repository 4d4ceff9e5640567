//! Listing directories.
//!
//! An offset in a directory means nothing after a restore, which makes files again and so may move
//! their entries. So a checkpoint holds the rest of each listing that is under way.

use std::collections::VecDeque;
use std::mem::MaybeUninit;
use std::os::fd::AsFd;

use rustix::fs::{FileType, OFlags, RawDir, SeekFrom, seek, tell};
use tessellate_linux::Errno;
use tessellate_linux::calls::{Entry, Fd, FileReply};

use super::request::{Outcome, Request};
use super::{Description, Inode, Kind, reopen_as_owner};
use crate::undo::{Location, SHORTCUT, Tracker, is_left_by_restore};

const BUFFER_BYTES: usize = 64 << 10;

/// The entries that the guest has yet to get.
pub type Rest = VecDeque<Entry>;

impl Request<'_> {
    pub fn list(&self, fd: Fd, room: u32) -> Outcome {
        let (directory, room) = (self.file(fd)?, room as usize);
        self.files.will_move_offset(&directory)?;
        if directory.made_up.is_some() {
            return self.list_made_up(&directory, room);
        }
        self.files.will_list(&directory);
        Ok(FileReply::Entries(match &mut *directory.restored_listing.lock() {
            Some(rest) => take(&directory, rest, room)?,
            None => directory.list_shown(&directory, room, self.files.tracker())?,
        }))
    }
}

impl Description {
    /// `None` if no listing is under way.
    pub fn rest_of_listing(&self, tracker: &Tracker) -> anyhow::Result<Option<Rest>> {
        let is_listable = self.kind == Kind::Directory && self.made_up.is_none();
        let offset = is_listable.then(|| tell(self).ok()).flatten().filter(|&it| it != 0);
        let restored = self.restored_listing.lock().clone();
        let (None, Some(offset)) = (&restored, offset) else { return Ok(restored) };
        let (own, mut rest) = (reopen_as_owner(self, OFlags::RDONLY)?, Rest::new());
        seek(&own, SeekFrom::Start(offset))?;
        loop {
            match self.list_shown(&own, BUFFER_BYTES, Some(tracker))? {
                entries if entries.is_empty() => return Ok(Some(rest)),
                entries => rest.extend(entries),
            }
        }
    }

    /// The next entries that the guest is to see, through a descriptor of this directory.
    fn list_shown(
        &self,
        real: impl AsFd,
        room: usize,
        tracker: Option<&Tracker>,
    ) -> rustix::io::Result<Vec<Entry>> {
        let Some(tracker) = tracker else { return list_once(real, room) };
        let (undo, translation) = (tracker.fence.directory(), tracker.translation());
        let is_undo = |name: &[u8]| {
            undo.file_name().is_some_and(|it| it.as_encoded_bytes() == name)
                && undo.parent().is_some_and(|it| Location::from(it).leads_to(self.inode))
        };
        loop {
            let mut entries = list_once(&real, room)?;
            let is_at_end = entries.is_empty();
            entries.retain(|it| !is_left_by_restore(&it.name) && !is_undo(&it.name));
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

fn take(directory: &Description, rest: &mut Rest, room: usize) -> Outcome<Vec<Entry>> {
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
