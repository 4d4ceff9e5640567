//! Starts a new job, unless the same command has left one unfinished.

use std::fs;

use anyhow::{Context, Result, ensure};
use tessellate_record::Version;
use tessellate_store::Store;
use tessellate_types::{JobId, OWN_FAILURE};

use crate::control::JobDir;
use crate::outlets::Outlets;
use crate::pool::{self, Pool};
use crate::record::{self, JobRecord, Keeper, Register, Standing};
use crate::{Recipe, Site, commit, resume, tell_user};

/// Runs the program and returns its exit status. Call it on the main thread, and exit afterwards.
pub fn run(mut recipe: Recipe, site: &Site) -> Result<u8> {
    let outlets = Outlets::open(site, JobDir::claim)?;
    let register = record::locate_anew(site)?;
    let way = register.as_ref().map(|register| make_way(register, &recipe, site)).transpose()?;
    let expected = match way.unwrap_or(Way::Clear(Version::NONE)) {
        Way::Clear(version) => version,
        Way::Unfinished(version, earlier) => {
            ensure!(
                site.adoptee.is_none(),
                "an earlier run of its command is unfinished: choose another --job-dir"
            );
            let register = register.expect("it was read");
            return resume::rerun(outlets, register, (version, *earlier), recipe, site);
        }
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
        holder: None,
        exit_status: None,
        outputs: Default::default(),
    };
    let keeper = Keeper::claim(register, expected, record, site)?;
    let outcome =
        outlets.lead(site, &keeper, pool, |pool| Ok(commit::begin(&keeper, pool, members)));
    // A commit that failed may have counted all the same, and the process must not run twice.
    if site.adoptee.as_ref().is_some_and(|it| !it.is_handed_over()) {
        let _ = keeper.update(|record| record.exit_status = Some(OWN_FAILURE));
    }
    outcome
}

enum Way {
    /// A new record may replace this version.
    Clear(Version),
    Unfinished(Version, Box<JobRecord>),
}

/// Clears up after an earlier job, unless it has a checkpoint to go on from or files to undo.
fn make_way(register: &Register, recipe: &Recipe, site: &Site) -> Result<Way> {
    if let Some(entry) = register.read()?
        && record::was_finished_in_another_format(&entry.bytes)
    {
        return Ok(Way::Clear(entry.version));
    }
    let Some(found) = record::read(register)? else { return Ok(Way::Clear(Version::NONE)) };
    let (version, earlier) = record::await_vacancy(register, found)?
        .context("another job is running with that record")?;
    // An adoption that was cut short has done nothing.
    let has_begun = earlier.recipe.adopted_spans.is_none() || earlier.standing.saved.is_some();
    if has_begun && earlier.recipe.checkpoint_every.is_some() && earlier.exit_status.is_none() {
        if earlier.recipe.identity() == recipe.identity() {
            return Ok(Way::Unfinished(version, earlier.into()));
        }
        ensure!(
            earlier.standing.saved.is_none(),
            "the record holds another command's unfinished job: finish that with `tessellate \
             resume`, discard it with `tessellate remove`, or choose another --job-dir"
        );
        if earlier.holder.is_some() {
            tell_user("warning: another command was cut short here, and its files are not undone");
        }
    }
    if let Some(job_dir) = &site.job_dir {
        let _ = fs::remove_dir_all(JobDir::undo_directory(job_dir, earlier.job));
        let stores = earlier.stores.iter().filter(|name| pool::is_local(name));
        stores.for_each(|name| Store::demolish(&job_dir.join(name)));
    }
    Ok(Way::Clear(version))
}
