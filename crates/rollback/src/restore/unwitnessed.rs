//! With no witness left, a new name in the working directory, or in one of the job's,
//! may be the work of a run that the job's
//! directory has forgotten, by going back to a snapshot. Only the user can tell.

use std::env;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use tessellate_hostfs::{Time, is_silly_name, time};

use super::Plan;
use super::unlogged::shell_word;
use crate::log::remove_if_there;
use crate::saved::{Absences, Entry, SavedFiles};

const NOTE: &str = "unwitnessed";
const MOST_SHOWN: usize = 10;

/// The launcher is about to leave new witnesses, so this must last until some restore has looked.
pub fn note_lack_of_witnesses(directory: &Path) -> io::Result<()> {
    match File::create(directory.join(NOTE)) {
        // A job that has lost its undo log halts for that.
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        made => made.and_then(|_| File::open(directory)?.sync_all()),
    }
}

impl Plan<'_> {
    pub(super) fn refuse_forgotten_names(&self, absences: &Absences) -> Result<()> {
        if !self.fence.own(NOTE).try_exists()? {
            return Ok(());
        }
        if let Some((image, absence)) = self.image.zip(absences.0.last()) {
            let own = self.fence.device()?;
            // The others would have gone back with the snapshot.
            let is_elsewhere = |it: &PathBuf| it.metadata().is_ok_and(|it| it.dev() != own);
            let made = image.names.iter().filter(|it| matches!(it.1, Entry::Directory(_)));
            let places =
                made.map(|it| it.0.to_path_buf()).filter(is_elsewhere).chain([env::current_dir()?]);
            let entries = places.flat_map(fs::read_dir).flatten().flatten();
            let entries = entries.filter(|it| !is_silly_name(&it.file_name()));
            let new = entries.map(|it| it.path()).filter(|it| self.came_in(*absence, image, it));
            let new = Vec::from_iter(new.take(MOST_SHOWN).map(|it| shell_word(&it)));
            ensure!(
                new.is_empty(),
                "nothing shows that the job's directory is not from a snapshot, and names have \
                 appeared while it says that the job was not running ({}): remove those that the \
                 job made, if any, and add --trust-copy to `tessellate resume`",
                new.join(", ")
            );
        }
        Ok(remove_if_there(&self.fence.own(NOTE))?)
    }

    fn came_in(&self, (from, to): (Time, Time), image: &SavedFiles, path: &Path) -> bool {
        if image.at_home.contains_key(&path.into()) || self.launch.is_launchers(path) {
            return false;
        }
        self.if_changed(image, path).is_some_and(|status| {
            let born = Some(time(status.stx_btime)).filter(|it| *it != Time::default());
            (from..to).contains(&born.unwrap_or(time(status.stx_ctime)))
        })
    }
}
