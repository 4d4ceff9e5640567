//! Deletes what a job has outside its directory, once it is shown that the job is the caller's to end.
//!
//! A directory proves little by naming a job. It may be a copy, or the job may have gone on from another.

use std::fs;
use std::path::Path;

use tessellate_store::seal;
use tessellate_types::JobId;

use crate::client::last_status;
use crate::job_dir::{JobDir, is_local};
use crate::pool::Pool;
use crate::record::{JobRecord, Stamp};
use crate::state_files::StateFiles;
use crate::{Site, commit, warn_user, witness};

pub const LEFT: &str = "any checkpoints on the nodes' own disks are left";

/// The site's directory is the job's present one, or the user has named the job's only record.
pub struct Title<'a>(&'a Site);

impl<'a> Title<'a> {
    /// Without one, the record in etcd and the nodes' stores are another directory's, which may be running.
    pub fn of_directory(site: &'a Site, record: &JobRecord) -> Option<Title<'a>> {
        let job_dir = site.job_dir.as_deref().expect("a record needs one");
        let entries = StateFiles::of_user().map(|files| files.unfinished()).unwrap_or_default();
        let last_used = entries.into_iter().find(|it| it.job == record.job).map(|it| it.job_dir);
        let is_this = |other: &Path| fs::canonicalize(other).ok() == fs::canonicalize(job_dir).ok();
        let is_original = |other: &Path| is_its_job(other, record.job) && !is_this(other);
        let is_over = record.exit_status.is_some();
        let flaw = if JobDir::may_be_copy(job_dir, record.job)
            || last_used.as_deref().is_some_and(is_original)
        {
            "is a copy"
        } else if seal::is_ambiguous(job_dir) && !last_used.as_deref().is_some_and(is_this) {
            "may be a copy"
        } else if !is_over
            && !Stamp::of(site, record).is_ok_and(|it| it.is_none_or(|it| !it.is_behind(record)))
        {
            "is not where the job last ran"
        } else {
            return Some(Title(site));
        };
        if !is_over {
            warn_user(&format!("{} {flaw}, so {LEFT}", job_dir.display()));
        }
        None
    }

    /// For a command that replaces the record. One in etcd has no copies, so its job ends with it.
    pub fn of_command(site: &'a Site, record: &JobRecord) -> Option<Title<'a>> {
        site.record.as_ref().map(|_| Title(site)).or_else(|| Title::of_directory(site, record))
    }

    pub fn discard(self, record: &JobRecord) {
        forget_elsewhere(record, self.0);
        for files in [StateFiles::of_user(), StateFiles::of_machine()].into_iter().flatten() {
            let _ = files.retire(record.job, true);
        }
        StateFiles::remove_spare_log(record.job);
        witness::Xattr::remove(record);
    }
}

fn forget_elsewhere(record: &JobRecord, site: &Site) {
    let stores = Vec::from_iter(record.stores.iter().filter(|name| !is_local(name)));
    if stores.is_empty() || record.recipe.checkpoint_every.is_none() {
        return;
    }
    let site = &Site { may_lack_hosts: true, ..site.clone() };
    let left = match Pool::start(&record.recipe.nodes, record.recipe.key.as_ref(), site, true) {
        Ok(pool) if commit::is_outdated(&pool, record) => {
            return warn_user(&format!("the job has run since from another directory, so {LEFT}"));
        }
        Ok(mut pool) => commit::forget(&mut pool, record, stores),
        Err(_) => stores,
    };
    commit::see_to_leftovers(record, left);
}

/// Whether a launcher of that job has used the directory.
pub fn is_its_job(job_dir: &Path, job: JobId) -> bool {
    is_last_job(job_dir, job) || JobDir::undo_directory(job_dir, job).exists()
}

pub fn is_last_job(job_dir: &Path, job: JobId) -> bool {
    last_status(job_dir).is_ok_and(|it| it.is_of(job))
}
