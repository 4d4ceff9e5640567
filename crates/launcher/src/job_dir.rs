//! A job's directory, and the names in it that are ours.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{Access, access};
use tessellate_store::seal;
use tessellate_sys::ours;
use tessellate_types::JobId;

/// Holds the directories of jobs that were given none.
pub const DEFAULT_JOB_DIRS: &str = ".tessellate";
pub const SOCKET: &str = "control.sock";
pub const LAST_STATUS: &str = "status.json";
pub const LAST_LIVE: &str = "live.json";
const UNDO: &str = "undo-";
pub const RECORD: &str = "record";
/// Says where the record is, if it is not in the job's directory.
pub const POINTER: &str = "record-location";
pub const STORE_PREFIX: &str = "node-";
/// A deputy's standard error, and its standard output if the first launcher's was a terminal.
pub const DEPUTY_LOG: &str = "standby.log";
/// A directory for what launchers and their deputies tell each other.
pub const DEPUTY_NOTES: &str = "standby.d";
const DEPUTY_FILES: [&str; 2] = [DEPUTY_LOG, DEPUTY_NOTES];

pub struct JobDir(pub Directory);

impl JobDir {
    /// For a new job.
    pub fn claim(path: &Path) -> Result<JobDir> {
        let job_dir = JobDir::enter(path)?;
        // Where directories cannot be locked, the record still keeps two jobs apart.
        if let Err(TryLockError::WouldBlock) = job_dir.0.0.try_lock() {
            bail!(
                "cannot use {}: another job is running there; wait for it, or choose another --job-dir",
                path.display()
            );
        }
        Ok(job_dir)
    }

    /// For a job whose launcher may be paused, and so still hold the lock.
    pub fn enter(path: &Path) -> Result<JobDir> {
        tessellate_sys::revalidate_paths([path]);
        // A refusal must make nothing. The second check is for what is new.
        JobDir::check(path)?;
        let made = ours::make_directory(path).and_then(|()| check_job_dir(path));
        let writable = made.and_then(|()| Ok(access(path, Access::WRITE_OK)?));
        let opened = writable.and_then(|()| Directory::open(path)).map(JobDir);
        opened.with_context(|| unusable(path))
    }

    pub fn check(path: &Path) -> Result<()> {
        check_job_dir(path).with_context(|| unusable(path))
    }

    pub fn undo_directory(job_dir: &Path, job: JobId) -> PathBuf {
        job_dir.join(format!("{UNDO}{:016x}", job.0))
    }

    /// A launcher seals it before it makes the undo directory.
    pub fn may_be_copy(job_dir: &Path, job: JobId) -> bool {
        seal::fits(job_dir).map_or_else(|| JobDir::undo_directory(job_dir, job).exists(), |it| !it)
    }

    /// Whether it is one of our own files, there or in a default directory. The user may keep others there.
    pub fn is_launchers(job_dir: &Path, path: &Path) -> bool {
        let is_note = |name: &str| {
            let drafts = [LAST_STATUS, LAST_LIVE].map(|it| Path::new(it).with_extension("new"));
            [LAST_STATUS, LAST_LIVE].contains(&name) || drafts.contains(&name.into())
        };
        let is_ours = |name: &str| {
            [SOCKET, seal::NAME, POINTER, RECORD].contains(&name)
                || DEPUTY_FILES.contains(&name)
                || is_note(name)
                || is_undo(name)
                || is_local(name)
        };
        let is_default = |it: &Path| it.parent().is_some_and(|it| it.ends_with(DEFAULT_JOB_DIRS));
        let is_entry = |it: &Path| {
            it.parent().is_some_and(|it| it == job_dir || is_default(it))
                && it.file_name().and_then(|it| it.to_str()).is_some_and(is_ours)
        };
        (is_default(path) || path.ends_with(DEFAULT_JOB_DIRS)) && !path.is_file()
            || path.ancestors().any(is_entry)
    }

    /// Never through a link or into a file that another user has put there.
    pub fn write_anew(path: &Path, bytes: &[u8]) -> io::Result<()> {
        let _ = fs::remove_file(path);
        File::options().write(true).create_new(true).mode(0o644).open(path)?.write_all(bytes)
    }

    /// Removes the undo directories, and what a launcher leaves for other commands.
    pub fn clear(job_dir: &Path) -> io::Result<()> {
        for entry in fs::read_dir(job_dir)? {
            let (name, path) = entry.map(|it| (it.file_name(), it.path()))?;
            if name.to_str().is_some_and(is_undo) || name == DEPUTY_NOTES {
                fs::remove_dir_all(path)?;
            } else if [SOCKET, LAST_STATUS, LAST_LIVE]
                .iter()
                .chain(&DEPUTY_FILES)
                .any(|it| name == *it)
            {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

/// A launcher replaces these, so they must not be there before the first.
pub fn refuse_users_files(path: &Path, names_a_job: fn(&Path) -> bool) -> Result<()> {
    let notes = [LAST_STATUS, LAST_LIVE].map(|it| path.join(it));
    let drafts = notes.each_ref().map(|it| it.with_extension("new"));
    let is_there = |it: &PathBuf| it.symlink_metadata().is_ok() && ours::check_owner(it).is_ok();
    let Some(file) = notes.into_iter().chain(drafts).chain([path.join(seal::NAME)]).find(is_there)
    else {
        return Ok(());
    };
    let has_had_job = names_a_job(path)
        || seal::fits(path).is_some()
        || fs::read_dir(path)?.flatten().any(|it| it.file_name().to_str().is_some_and(is_undo));
    // A job's own may have been removed meanwhile.
    ensure!(
        has_had_job || !is_there(&file),
        "{}: the job would overwrite {}",
        unusable(path),
        file.display()
    );
    Ok(())
}

fn is_undo(name: &str) -> bool {
    name.strip_prefix(UNDO).is_some_and(|id| id.len() == 16 && u64::from_str_radix(id, 16).is_ok())
}

fn unusable(path: &Path) -> String {
    format!("cannot use {} (choose another --job-dir)", path.display())
}

pub fn is_local(name: &str) -> bool {
    name.strip_prefix(STORE_PREFIX).is_some_and(|number| number.parse::<usize>().is_ok())
}

/// Whoever can write a job's directory chooses what it runs, so it must be ours alone.
pub fn check_job_dir(path: &Path) -> io::Result<()> {
    path.parent().filter(|it| it.ends_with(DEFAULT_JOB_DIRS)).map_or(Ok(()), ours::check)?;
    ours::check(path)
}

/// A directory named through its descriptor, because a socket's path must fit in 108 bytes and
/// workflow engines make deep directories.
pub struct Directory(File);

impl Directory {
    fn open(path: &Path) -> io::Result<Directory> {
        File::open(path).map(Directory)
    }

    pub fn join(&self, name: &str) -> PathBuf {
        format!("/proc/thread-self/fd/{}/{name}", self.0.as_raw_fd()).into()
    }
}

/// Whether a launcher has ever used this directory.
pub fn is_job(directory: &Path) -> bool {
    tessellate_sys::revalidate_paths([directory]);
    directory.join(LAST_STATUS).exists()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn nothing_is_made_in_a_place_that_is_refused() {
        let scratch = tempfile::tempdir().unwrap();
        let place = scratch.path().join(DEFAULT_JOB_DIRS);
        fs::create_dir(&place).unwrap();
        fs::set_permissions(&place, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(JobDir::enter(&place.join("job")).is_err());
        assert!(!place.join("job").exists());
    }
}
