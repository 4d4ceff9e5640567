//! Starts a new job, unless the same command has left one unfinished.

use anyhow::{Result, ensure};
use tessellate_record::Version;
use tessellate_rollback::Originals;
use tessellate_sys::ours;
use tessellate_types::{JobId, OWN_FAILURE};

use crate::earlier::{Way, make_way};
use crate::job_dir::{JobDir, is_job};
use crate::outlets::Outlets;
use crate::pool::Pool;
use crate::record::{self, JobRecord, Keeper, Standing};
use crate::state_files::StateFiles;
use crate::{Recipe, Site, commit, resume, tell_user};

/// Runs the program and returns its exit status. Call it on the main thread, and exit afterwards.
pub fn run(recipe: Recipe, site: &Site) -> Result<u8> {
    if let (Some(job_dir), Ok(files)) = (&site.job_dir, StateFiles::of_user())
        && !is_job(job_dir)
    {
        files.refuse_bare_mount_point(job_dir)?;
    }
    let enter = if is_held_by_earlier_start(site) { JobDir::enter } else { JobDir::claim };
    run_with(Outlets::open(site, enter)?, recipe, site)
}

/// Such a launcher may live on, cut off, with the directory's lock.
fn is_held_by_earlier_start(site: &Site) -> bool {
    let is_requeued = tessellate_hosts::slurm::own_start().is_some_and(|it| it.1 > 0);
    let found = || record::read(&record::locate(site).ok()??).ok()?;
    is_requeued
        && site.job_dir.as_deref().is_some_and(is_job)
        && found().is_some_and(|it| it.1.is_superseded())
}

fn run_with(outlets: Outlets, mut recipe: Recipe, site: &Site) -> Result<u8> {
    tessellate_hostfs::scratch::set(site.moves_of_pipes());
    // A container's volume is often such a place, and its user cannot change that.
    if let Some(Err(why)) = site.job_dir.as_deref().map(ours::check_above) {
        tell_user(format_args!("warning: another user could take the job's directory away: {why}"));
    }
    let (register, expected) = match &site.job_dir {
        None => (None, Version::NONE),
        Some(job_dir) => match make_way(job_dir, &recipe, site)? {
            (register, Way::Clear(version)) => (Some(register), version),
            (_, Way::Unheard(ended)) => return resume::answer_for_deputy(&ended, &recipe, site),
            (register, Way::Unfinished(version, earlier)) => {
                return match resume::rerun(
                    outlets,
                    register,
                    (version, *earlier),
                    recipe.clone(),
                    site,
                )? {
                    resume::Rerun::Ended(status) => Ok(status),
                    resume::Rerun::Superseded(outlets) => run_with(*outlets, recipe, site),
                };
            }
        },
    };

    let mut pool =
        Pool::start(&recipe.nodes, recipe.key.as_ref(), site, recipe.checkpoint_every.is_some())?;
    let (job, mut members) = (JobId(rand::random()), pool.choose(|_| true));
    if recipe.checkpoint_every.is_some()
        && let Some(obstacle) = commit::identify(job, &pool, recipe.limits, &mut members)?
    {
        ensure!(site.adoptee.is_none(), "there is nowhere to keep a checkpoint: {obstacle}");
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
        revision: 0,
        stamped: 0,
        holder: None,
        may_have_rival: false,
        may_lack_store: false,
        has_lost_reader: false,
        failed_with: None,
        exit_status: None,
        outputs: Default::default(),
        originals: Originals::of_launcher(site.output_is_log)?,
        allowance: Default::default(),
        lacks_facts: false,
        later_scratch: Vec::new(),
    };
    let keeper = Keeper::claim(register, expected, record, site)?;
    let outcome = outlets
        .lead(site, &keeper, pool, None, |pool, _| Ok(commit::begin(&keeper, pool, members)));
    // A commit that failed may have counted all the same, and the process must not run twice.
    if site.adoptee.as_ref().is_some_and(|it| !it.is_handed_over()) {
        let _ = keeper.update(|record| record.exit_status = Some(OWN_FAILURE));
    }
    outcome
}
