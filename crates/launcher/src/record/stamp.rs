//! Dates the undo directory of a job whose record is kept elsewhere.
//!
//! A record in the job's directory is as old as the undo log beside it. One in etcd says nothing of
//! that, so its revision is noted in the undo directory too.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io};

use anyhow::{Result, ensure};

use super::JobRecord;
use crate::Site;
use crate::job_dir::JobDir;

/// Format 1 has one file, of just this name.
const PREFIX: &str = "revision";

pub struct Stamp {
    directory: PathBuf,
    /// Each launcher has a file of its own, so one that wakes late cannot replace its successor's.
    name: String,
    may_be_lost: bool,
    written: AtomicU64,
}

impl Stamp {
    pub fn of(site: &Site, record: &JobRecord) -> Result<Option<Stamp>> {
        let (Some(job_dir), Some(_)) = (&site.job_dir, super::location(site)?) else {
            return Ok(None);
        };
        let directory = JobDir::undo_directory(job_dir, record.job);
        let name = format!("{PREFIX}-{}", record.standing.epoch.0);
        Ok(Some(Stamp { directory, name, may_be_lost: site.keep_new_files, written: 0.into() }))
    }

    pub fn write(&self, revision: u64) -> io::Result<()> {
        super::write_whole(&self.directory.join(&self.name), revision.to_string())?;
        self.written.fetch_max(revision, Ordering::Relaxed);
        Ok(())
    }

    /// The highest that this launcher has written.
    pub fn written(&self) -> u64 {
        self.written.load(Ordering::Relaxed)
    }

    pub fn has_gone_back(&self) -> bool {
        let written = self.written();
        self.highest().is_some_and(|it| it < written)
    }

    /// Whether the job has gone on without this directory.
    pub fn is_behind(&self, record: &JobRecord) -> bool {
        self.highest().unwrap_or(0) < record.stamped
    }

    fn highest(&self) -> Option<u64> {
        let files = fs::read_dir(&self.directory).ok()?.flatten();
        let stamps = files.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX));
        stamps.filter_map(|it| fs::read_to_string(it.path()).ok()?.parse().ok()).max()
    }

    /// `witnessed` is the highest revision that any store has heard of.
    pub fn check(&self, record: &JobRecord, witnessed: u64) -> Result<()> {
        let is_good = match self.highest() {
            Some(revision) => witnessed <= revision,
            // A checkpoint can tell which files have appeared since. The start cannot.
            None => witnessed == 0 || record.standing.saved.is_some() || self.may_be_lost,
        };
        ensure!(
            is_good,
            "the undo log here is missing or out of date: give the directory that the last \
             launcher had; or remove the files that the job made since its checkpoint, and give a \
             new one with --keep-new-files"
        );
        Ok(())
    }
}
