//! A rollback takes a file's end off, and the job then writes that again. What others append meanwhile
//! lands in its way, where without the failure it would have come after the job's bytes.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::fs::{AtFlags, StatxFlags, statx};
use tessellate_hostfs::{Location, SET_ASIDE, inode_of};

use super::Tracker;
use crate::file::State;

/// To ask a server for a file's length makes it take the job's writes at once.
const PAUSE_BETWEEN_QUESTIONS: Duration = Duration::from_millis(200);

impl State {
    /// Comes before a look at the file, which on a server sees only the length that this machine knows.
    pub(super) fn ask_server_while_redoing(&mut self, open: BorrowedFd) {
        let is_due = |asked: Instant| asked.elapsed() >= PAUSE_BETWEEN_QUESTIONS;
        if !self.watch.undone.is_empty() && self.watch.asked_at.is_none_or(is_due) {
            let how = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
            let _ = statx(open, "", how, StatxFlags::BASIC_STATS);
            self.watch.asked_at = Some(Instant::now());
        }
    }
}

impl Tracker {
    /// The job is about to change those `bytes` of a file of that length.
    pub(super) fn keep_lines_in_the_way(
        &self,
        (state, open): (&mut State, BorrowedFd),
        bytes: &Range<u64>,
        len: u64,
    ) -> Result<()> {
        let undone = state.watch.undone.clone();
        let is_in_the_way = bytes.start.max(undone.start) < bytes.end.min(undone.end).min(len);
        if !is_in_the_way || state.watch.takes_turns || inode_of(open) == inode_of(io::stderr()) {
            return Ok(());
        }
        let directory = self.fence.directory().parent().expect("it is in the job's");
        let mut builder = tempfile::Builder::new();
        let made = builder.prefix(SET_ASIDE).tempfile_in(self.fence.through(directory))?;
        let (copy, path) = made.keep()?;
        state.read(open, |mut file: &File| {
            file.seek(SeekFrom::Start(undone.start))?;
            io::copy(
                &mut file.take(len - undone.start),
                &mut File::options().write(true).open(&path)?,
            )
        })?;
        self.fence.sync(&copy)?;
        self.fence.sync_directories(&[directory.into()].into())?;
        state.watch.undone.start = len;
        self.observer.warn(&format!(
            "others have added to {} where the job is writing again, so that is kept in {}",
            Location::shown(open).display(),
            directory.join(path.file_name().unwrap_or_default()).display()
        ));
        Ok(())
    }
}
