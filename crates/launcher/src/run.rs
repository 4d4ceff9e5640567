//! The two ways in which a launcher comes by a job: it starts one, or takes one over.

use std::env;
use std::ffi::OsString;
use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tessellate_origin::{Host, Settings};
use tessellate_record::Version;
use tessellate_types::JobId;

use crate::board::Board;
use crate::commit::{self, Opened};
use crate::control::JobDir;
use crate::driver::Driver;
use crate::pool::Pool;
use crate::record::{self, Deposed, JobRecord, Keeper, Predecessor, Register, Standing};
use crate::stats::StatsFile;
use crate::{Nodes, OWN_FAILURE, Recipe, Site, tell_user};

const STANDBY_PAUSE: Duration = Duration::from_millis(200);

/// How to go on with a job. What is `None` stays as it was.
pub struct Resumption {
    pub nodes: Option<Nodes>,
    pub key: Option<OsString>,
    pub memory_per_node: Option<u64>,
    pub source: Source,
}

pub enum Source {
    Record,
    /// The record, once its launcher has fallen silent.
    Standby,
    /// The nodes' stores, since the record is gone.
    Copies(Option<JobId>),
}

/// Runs the program and returns its exit status. Call it on the main thread, and exit afterwards.
pub fn run(mut recipe: Recipe, site: &Site) -> Result<u8> {
    let outlets = Outlets::open(site, JobDir::claim)?;
    let register = record::locate_anew(site)?;
    let expected = register.as_ref().map_or(Ok(Version::NONE), make_way)?;
    outlets.job_dir.iter().for_each(JobDir::clear);

    let credentials = site.credentials_for(recipe.key.as_ref())?;
    let mut pool = Pool::start(&recipe.nodes, credentials, site.job_dir.as_deref())?;
    let (job, members) = (JobId(rand::random()), pool.choose(|_| true));
    if recipe.checkpoint_every.is_some()
        && let Some(obstacle) = commit::obstacle(job, &pool, &members)?
    {
        tell_user(format_args!("warning: this job will take no checkpoints: {obstacle}"));
        recipe.checkpoint_every = None;
    }
    let record = JobRecord {
        job,
        standing: Standing::first(members.iter().map(|member| member.name.clone()).collect()),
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

/// Finishes a job that another launcher began. Otherwise it is like [`run`].
pub fn resume(resumption: Resumption, site: &Site) -> Result<u8> {
    let outlets = Outlets::open(site, JobDir::enter)?;
    let register = record::locate(site)?.expect("there is a directory");
    let start_pool = |nodes: &Nodes, key: Option<&OsString>| -> Result<Pool> {
        let mut pool = Pool::start(nodes, site.credentials_for(key)?, site.job_dir.as_deref())?;
        pool.serve_former_stores()?;
        Ok(pool)
    };
    let (mut pool, (version, mut record)) = match resumption.source {
        Source::Record => (None, find_vacant(&register)?),
        Source::Standby => (None, stand_by(&register)),
        Source::Copies(job) => {
            ensure!(register.read()?.is_none(), "there is a record here: use a new directory");
            let nodes = resumption.nodes.as_ref().context("say where the nodes are")?;
            let pool = start_pool(nodes, resumption.key.as_ref())?;
            let record = commit::salvage(&pool, job)?;
            (Some(pool), (Version::NONE, record))
        }
    };
    if let Some(status) = record.exit_status {
        tell_user(format_args!("the job has already finished, with status {status}"));
        return Ok(status);
    }
    let is_known_dead = pool.is_none() && record.is_abandoned();
    let recipe = &mut record.recipe;
    ensure!(recipe.checkpoint_every.is_some(), "the job was run without checkpoints");
    recipe.nodes = resumption.nodes.unwrap_or(recipe.nodes.clone());
    recipe.key = resumption.key.or(recipe.key.take());
    recipe.memory_per_node = resumption.memory_per_node.or(recipe.memory_per_node);
    let directory = Path::new(&recipe.working_directory);
    env::set_current_dir(directory)
        .with_context(|| format!("cannot enter {}", directory.display()))?;
    let pool = pool.take().map_or_else(|| start_pool(&recipe.nodes, recipe.key.as_ref()), Ok)?;

    // In one swap with the claim, so that no late swap of the old epoch can follow it.
    record.standing = record.standing.successor();
    let keeper = Keeper::claim(Some(register), version, record)?;
    let predecessor = Predecessor::new(is_known_dead);
    outlets.lead(site, &keeper, pool, |pool| {
        let opened = commit::reopen(&keeper, pool).context("cannot resume")?;
        predecessor.wait_out(opened.are_all_within_reach);
        Ok(opened)
    })
}

/// Returns the version that a new job's record may replace.
fn make_way(register: &Register) -> Result<Version> {
    let Some(entry) = register.read()? else { return Ok(Version::NONE) };
    let vacant =
        record::read(register)?.map(|it| record::await_vacancy(register, it)).transpose()?;
    let (version, record) = vacant.flatten().context("another job is running with that record")?;
    if record.standing.saved.is_some() && record.exit_status.is_none() {
        bail!("the record holds an unfinished job's checkpoint: resume it, or remove the record");
    }
    Ok(version.max(entry.version))
}

fn find_vacant(register: &Register) -> Result<(Version, JobRecord)> {
    let found = record::read(register)?
        .context("there is no job's record here. If it is lost, try --from-copies with --hosts")?;
    record::await_vacancy(register, found)?.context("another launcher is still driving the job")
}

/// The record may not be there yet, and its keepers may be out of reach for a time.
fn stand_by(register: &Register) -> (Version, JobRecord) {
    let mut last_complaint = String::new();
    loop {
        let found = record::read(register);
        match found.and_then(|it| it.map_or(Ok(None), |it| record::await_vacancy(register, it))) {
            Ok(Some(vacant)) => return vacant,
            Ok(None) => {}
            Err(error) if error.to_string() == last_complaint => {}
            Err(error) => {
                tell_user(format_args!("warning: {error:#}"));
                last_complaint = error.to_string();
            }
        }
        sleep(STANDBY_PAUSE);
    }
}

/// Where a launcher reports. They are opened first, so that a bad path does not come to light late.
struct Outlets {
    started: Instant,
    stats: Option<StatsFile>,
    job_dir: Option<JobDir>,
}

impl Outlets {
    fn open(site: &Site, enter: fn(&Path) -> Result<JobDir>) -> Result<Outlets> {
        Ok(Outlets {
            started: Instant::now(),
            stats: site.stats.as_deref().map(StatsFile::create).transpose()?,
            job_dir: site.job_dir.as_deref().map(enter).transpose()?,
        })
    }

    fn lead(
        self,
        site: &Site,
        keeper: &Arc<Keeper>,
        mut pool: Pool,
        open: impl FnOnce(&mut Pool) -> Result<Opened>,
    ) -> Result<u8> {
        record::leave_pointer(site)?;
        let board = Arc::new(Board::new(keeper.clone()));
        let credentials = pool.credentials.clone();
        let control = self.job_dir.map(|it| it.serve(board.clone(), credentials)).transpose()?;
        let outcome = open(&mut pool).and_then(|opened| {
            Driver::new(pool, board.clone(), host(site, keeper)?, control.clone()).drive(opened)
        });

        let written = self
            .stats
            .filter(|_| outcome.is_ok())
            .map(|it| it.write(self.started.elapsed(), &board));
        // The program's work is done, so its status stands.
        if let Some(Err(error)) = written {
            tell_user(format_args!("warning: after the program ended: {error:#}"));
        }
        if let Some(control) =
            control.filter(|_| !outcome.as_ref().is_err_and(|it| it.is::<Deposed>()))
        {
            control.close(*outcome.as_ref().unwrap_or(&OWN_FAILURE), outcome.as_ref().err());
        }
        outcome
    }
}

fn host(site: &Site, keeper: &Keeper) -> Result<Option<Host>> {
    let JobRecord { job, recipe, .. } = keeper.record();
    let settings = Settings {
        directory: site.job_dir.as_deref().map(|job_dir| JobDir::undo_directory(job_dir, job)),
        rerun_children: recipe.rerun_children || site.rerun_children,
        output_received: site.output_received,
        keep_new_files: site.keep_new_files,
    };
    recipe.checkpoint_every.map(|_| Host::new(settings)).transpose()
}
