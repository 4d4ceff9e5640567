//! The jobs in a directory such as `./.tessellate`, which has one directory for each command.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use tessellate_launcher::{State, is_job, status, tell_user};

/// The job's own directory, given that or the one above it.
pub fn find(directory: &Path) -> Result<PathBuf> {
    let mut jobs = within(directory);
    if jobs.len() > 1 {
        bail!(
            "there are {} jobs in {}: name one, as `tessellate status` lists them",
            jobs.len(),
            directory.display()
        );
    }
    Ok(jobs.pop().unwrap_or(directory.into()))
}

/// None if it is itself a job's.
pub fn within(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut jobs = Vec::from_iter(entries.map(|it| it.path()).filter(|it| is_job(it)));
    jobs.retain(|_| !is_job(directory));
    jobs.sort();
    jobs
}

/// One changed argument makes another job, which starts from zero.
pub fn warn_of_stopped_twin(job_dir: &Path) {
    let program = |path: &Path| Some(path.file_name()?.to_str()?.rsplit_once('-')?.0.to_owned());
    let Some(parent) = job_dir.parent().filter(|_| !job_dir.exists()) else { return };
    let is_stopped = |path: &Path| status(path).is_ok_and(|it| it.state == State::Stopped);
    if let Some(twin) =
        within(parent).iter().find(|it| program(it) == program(job_dir) && is_stopped(it))
    {
        tell_user(format_args!(
            "warning: starting from zero, since the stopped job in {} had other arguments or \
             inputs: `tessellate resume` goes on with that one",
            twin.display()
        ));
    }
}
