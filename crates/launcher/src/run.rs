//! Starts a new job.

use std::fs;

use anyhow::{Context, Result, bail};
use tessellate_record::Version;
use tessellate_store::Store;
use tessellate_types::JobId;

use crate::control::JobDir;
use crate::outlets::Outlets;
use crate::pool::{self, Pool};
use crate::record::{self, JobRecord, Keeper, Register, Standing};
use crate::{Recipe, Site, commit, tell_user};

/// Runs the program and returns its exit status. Call it on the main thread, and exit afterwards.
pub fn run(mut recipe: Recipe, site: &Site) -> Result<u8> {
    let outlets = Outlets::open(site, JobDir::claim)?;
    let register = record::locate_anew(site)?;
    let expected = register.as_ref().map_or(Ok(Version::NONE), |it| make_way(it, site))?;

    let mut pool = Pool::start(&recipe.nodes, recipe.key.as_ref(), site)?;
    let (job, mut members) = (JobId(rand::random()), pool.choose(|_| true));
    if recipe.checkpoint_every.is_some()
        && let Some(obstacle) = commit::identify(job, &pool, &mut members)?
    {
        tell_user(format_args!("warning: this job will take no checkpoints: {obstacle}"));
        recipe.checkpoint_every = None;
    }
    let record = JobRecord {
        job,
        standing: Standing::first(members.iter().map(|member| member.store.clone()).collect()),
        recipe,
        stores: pool.names(),
        checkpoints_committed: 0,
        recoveries: 0,
        holder: None,
        exit_status: None,
    };
    let keeper = Keeper::claim(register, expected, record)?;
    outlets.lead(site, &keeper, pool, |pool| Ok(commit::begin(&keeper, pool, members)))
}

/// Clears up after an earlier job, and returns the version that the new record may replace.
fn make_way(register: &Register, site: &Site) -> Result<Version> {
    if let Some(entry) = register.read()?
        && record::was_finished_by_another_build(&entry.bytes)
    {
        return Ok(entry.version);
    }
    let Some(found) = record::read(register)? else { return Ok(Version::NONE) };
    let (version, earlier) = record::await_vacancy(register, found)?
        .context("another job is running with that record")?;
    if earlier.standing.saved.is_some() && earlier.exit_status.is_none() {
        bail!("the record holds an unfinished job's checkpoint: resume it, or remove the record");
    }
    if let Some(job_dir) = &site.job_dir {
        let _ = fs::remove_dir_all(JobDir::undo_directory(job_dir, earlier.job));
        let stores = earlier.stores.iter().filter(|name| pool::is_local(name));
        stores.for_each(|name| Store::demolish(&job_dir.join(name), earlier.job));
    }
    Ok(version)
}
