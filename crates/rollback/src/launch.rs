//! One launcher's time with a job: what it was given, and its place in the undo directory.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tempfile::TempDir;
use tessellate_hostfs::{boot_id, is_set_aside};
use tessellate_sys::child::Mark;
use tessellate_sys::ours;
use tessellate_types::Epoch;

use crate::awaited::Awaited;
use crate::given::{Given, Settings};
use crate::locks::Locks;
use crate::log::{Fence, Tally};
use crate::standing::Standing;
use crate::tracker::Tracker;

/// A launcher has one for all its epochs.
pub struct Launch {
    pub settings: Settings,
    pub given: Given,
    pub locks: Locks,
    pub awaited: Awaited,
    /// No thread has run since the last checkpoint, as when the members change.
    pub has_only_paused: Mutex<bool>,
    directory: PathBuf,
    /// Its name, and a lock that lasts as long as this launcher does.
    sign_of_life: (PathBuf, File),
    earlier_signs: Vec<PathBuf>,
    /// What restores have had to say about our standard error, by the cut that it went back to.
    pub(crate) late_warnings: Mutex<BTreeMap<(u32, u32), Vec<String>>>,
    /// Those that the last restore found in the log.
    pub logged_signals: Mutex<Vec<crate::LoggedSignal>>,
    /// See [`crate::SavedFiles::left_standing`].
    pub(crate) left_standing: Standing,
    last_tracker: Mutex<Option<Arc<Tracker>>>,
}

impl Drop for Launch {
    fn drop(&mut self) {
        self.remove_temporary();
    }
}

impl Launch {
    pub fn new(settings: Settings, descriptors: Vec<(i32, OwnedFd)>) -> Result<Launch> {
        let (directory, temporary) = match &settings.directory {
            Some(directory) => (directory.clone(), None),
            None => {
                let private = Permissions::from_mode(0o700);
                let temporary = tempfile::Builder::new()
                    .prefix("tessellate-")
                    .permissions(private)
                    .tempdir()?;
                (temporary.path().join("undo"), Some(temporary))
            }
        };
        let made = ours::make_directory(&directory);
        made.with_context(|| format!("making {}", directory.display()))?;
        let directory = directory.canonicalize()?;
        if temporary.is_none() {
            // It may be new, and so may the job's directory and the one above that.
            let mut parents = directory.ancestors().skip(1).take(3).flat_map(File::open);
            parents
                .try_for_each(tessellate_hostfs::disk::sync)
                .context("syncing the job's directory")?;
        }
        let prefix = format!("launcher-{}-", boot_id());
        let signs = fs::read_dir(&directory)?.flatten();
        let signs = signs.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix));
        let earlier_signs = signs.map(|it| it.path()).collect();
        let (lock, mut name) =
            tempfile::Builder::new().prefix(&prefix).tempfile_in(&directory)?.keep()?;
        if lock.try_lock().is_err() {
            // A successor whose locks work would take us for dead, so it must not ask.
            let unlockable = tempfile::Builder::new()
                .prefix("launcher-unlocked-")
                .tempfile_in(&directory)?
                .keep()?
                .1;
            fs::rename(std::mem::replace(&mut name, unlockable), &name)?;
        }
        let given = Given::new(descriptors, &settings)?;
        temporary.map(TempDir::keep);
        Ok(Launch {
            given,
            settings,
            locks: Locks::default(),
            awaited: Awaited::default(),
            has_only_paused: Mutex::default(),
            directory,
            sign_of_life: (name, lock),
            earlier_signs,
            late_warnings: Mutex::default(),
            logged_signals: Mutex::default(),
            left_standing: Standing::default(),
            last_tracker: Mutex::default(),
        })
    }

    /// For the end of a job. What a rollback has set aside stays, even if the job has no directory.
    pub fn remove_temporary(&self) {
        self.awaited.discard();
        if self.settings.directory.is_none() {
            let _ = fs::remove_dir_all(&self.directory);
            let _ = self.directory.parent().map(fs::remove_dir);
        }
    }

    /// For a launcher that will write nothing more.
    pub fn remove_sign_of_life(&self) -> Result<()> {
        Ok(fs::remove_file(&self.sign_of_life.0)?)
    }

    pub fn raise_fence(&self, epoch: Epoch) -> Result<Fence> {
        let Settings { directory, spare_directory, tallies, .. } = &self.settings;
        let mut fence =
            Fence::raise(&self.directory, epoch, directory.is_some(), spare_directory.clone())?;
        fence.tally = Tally::at(tallies.clone());
        Ok(fence)
    }

    /// A later launcher on this machine knows by it what an earlier one has left running.
    pub fn mark(&self, epoch: Epoch) -> Mark {
        let hash = blake3::hash(self.directory.as_os_str().as_encoded_bytes());
        Mark::new(u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]), epoch.0.into())
    }

    pub(crate) fn is_on_way_to_undo(&self, path: &Path) -> bool {
        self.directory.starts_with(path)
    }

    /// A job that walks its working directory comes across these, but they are no input.
    pub fn is_launchers(&self, path: &Path) -> bool {
        let both = self.settings.is_launchers.zip(self.directory.parent());
        both.is_some_and(|(is_launchers, job_dir)| is_launchers(job_dir, path))
            || self.is_schedulers_log(path)
    }

    /// Whether the program's listings leave it out: our own files in the job's directory, and that
    /// directory itself unless the user keeps others there.
    pub fn is_hidden(&self, path: &Path) -> bool {
        let Some(job_dir) = self.directory.parent() else { return false };
        let has_only_ours = || {
            let mut entries = fs::read_dir(job_dir).into_iter().flatten().flatten();
            entries.all(|it| self.is_launchers(&it.path()) || is_set_aside(&it.file_name()))
        };
        let is_near = job_dir.starts_with(path) || path.parent() == Some(job_dir);
        path == self.directory
            || self.left_standing.has(path)
            || is_near && self.is_launchers(path) && !self.is_schedulers_log(path)
            || path == job_dir && has_only_ours()
    }

    /// Whether the path leads into a directory that the program has yet to make again. It would take
    /// one that it found for a sign of finished work.
    pub fn is_yet_to_be_made(&self, path: impl FnOnce() -> PathBuf) -> bool {
        let standing = self.left_standing.all();
        if standing.is_empty() {
            return false;
        }
        let real = path().ancestors().find_map(|it| it.canonicalize().ok());
        real.is_some_and(|real| standing.iter().any(|it| real.starts_with(&**it)))
    }

    pub fn is_schedulers_log(&self, path: &Path) -> bool {
        self.settings.scheduler_logs.iter().any(|log| log == path)
    }

    pub fn remember(&self, tracker: Arc<Tracker>) {
        *self.has_only_paused.lock() = false;
        self.awaited.unfinished.lock().clear();
        *self.last_tracker.lock() = Some(tracker);
    }

    /// For the end of an epoch, before its files are closed.
    pub fn note_unfinished_files(&self, tracker: &Tracker) {
        let ledger = tracker.ledger.lock();
        let files = ledger.files.values().filter_map(Weak::upgrade);
        let open = files.filter(|it| it.state.lock().is_held());
        self.awaited.unfinished.lock().extend(open.map(|it| it.key));
    }

    /// For a job that has stopped unfinished, for a signal from that time on.
    pub fn remove_remade_targets(&self, since: std::time::Instant) -> Result<()> {
        Ok(self.last_tracker.lock().iter().try_for_each(|it| it.remove_remade_outputs(since))?)
    }

    /// Only once, since a restore that fails leaves files other than as the tracker knew them.
    pub(crate) fn take_last_tracker(&self) -> Option<Arc<Tracker>> {
        self.last_tracker.lock().take()
    }

    /// Whether it is certain that no other launcher of this job can wake up inside a `write`.
    pub fn is_only_launcher(&self) -> Result<bool> {
        Ok(self.other_launchers()?.is_empty())
    }

    /// Those that launchers made before ours was.
    pub(crate) fn earlier_signs_of_life(&self) -> &[PathBuf] {
        &self.earlier_signs
    }

    /// For each that may be alive, whether it is on this machine.
    pub(crate) fn other_launchers(&self) -> Result<Vec<bool>> {
        let of_this_kernel = format!("launcher-{}-", boot_id());
        Ok(self.other_signs_of_life()?.iter().map(|it| it.starts_with(&of_this_kernel)).collect())
    }

    /// Their names.
    pub(crate) fn other_signs_of_life(&self) -> Result<Vec<String>> {
        let mut others = Vec::new();
        let of_this_kernel = format!("launcher-{}-", boot_id());
        // NFS locks only a file that is open for writing.
        let open = |path: &Path| File::options().write(true).open(path);
        let is_unlocked = |path: &Path| open(path).is_ok_and(|file| file.try_lock().is_ok());
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let is_other = name.starts_with("launcher-") && path != self.sign_of_life.0;
            if is_other && !(name.starts_with(&of_this_kernel) && is_unlocked(&path)) {
                others.push(name.into());
            }
        }
        Ok(others)
    }
}
