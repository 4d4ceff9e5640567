//! How far the log has come, noted on another file system before each change that it describes.
//!
//! The job's other witnesses hear from it only every few seconds. A snapshot from that time would pass
//! for the job's directory, though its log lacks the last changes. The note is not synced: one that is
//! lost or old says less, and nothing false.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Result, ensure};
use tessellate_formats::Kind;

use super::{Fence, PREFIX, floor, frame, name, unframe};
use crate::saved::Mark;

#[derive(Default)]
pub struct Tally {
    /// The first is written. An earlier launcher may have chosen another.
    places: Vec<PathBuf>,
    file: OnceLock<Option<File>>,
}

impl Tally {
    pub fn at(places: Vec<PathBuf>) -> Tally {
        Tally { places, ..Tally::default() }
    }

    /// That generation's log has been synced at that length.
    pub fn note(&self, mark: Mark, len: u64) {
        if let Some(file) = self.file.get_or_init(|| open(self.places.first()?).ok()) {
            let _ = file.write_all_at(&[frame(&mark), frame(&len)].concat(), 0);
        }
    }

    /// For when the log is to lose what it has.
    pub fn forget(&self) {
        for place in &self.places {
            let _ = File::options().write(true).truncate(true).open(place).map(|it| it.sync_all());
        }
    }

    pub fn remove(&self) {
        self.places.iter().for_each(|it| _ = fs::remove_file(it));
    }

    /// Fails if the log lacks records that it has had.
    pub fn check(&self, fence: &Fence) -> Result<()> {
        let Some(floor) = floor(fence)? else { return Ok(()) };
        let last = fence.list(PREFIX)?.pop();
        for (mark, len) in self.places.iter().filter_map(|it| read(it)) {
            // A later log shows that the directory is not from before this one's end.
            let is_past = mark < floor || last > Some(mark.to_string());
            ensure!(
                is_past || fs::metadata(fence.own(name(mark))).is_ok_and(|it| it.len() >= len),
                "the job's directory is older than the job's last run, as if from a backup: put the \
                 newer one back; or, once the job's files are as old as it is, add --trust-copy to \
                 `tessellate resume`"
            );
        }
        Ok(())
    }
}

fn open(place: &Path) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(place.parent().unwrap_or(place))?;
    File::options().write(true).create(true).truncate(false).open(place)
}

fn read(place: &Path) -> Option<(Mark, u64)> {
    let bytes = fs::read(place).ok()?;
    let (mark, rest) = unframe(Kind::UNDO_MARK, &bytes)?;
    Some((mark, unframe(Kind::UNDO_LENGTH, rest)?.0))
}
