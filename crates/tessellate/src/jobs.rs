//! `tessellate jobs`, and finding the job that another command means.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs};

use anyhow::{Result, bail, ensure};
use clap::Args;
use tessellate_launcher::{
    DEFAULT_JOB_DIRS, Recipe, Site, State, Status, find_again, is_job, is_own_job, known_jobs,
    last_status, program_of_unknown_script, status, tell_user,
};
use tessellate_report::{fit, host_list};
use tessellate_types::{OWN_FAILURE, Size};
use tessellate_wrap::Choice;

use crate::cli::values;
use crate::show;

#[derive(Args)]
pub struct JobsArguments {
    /// Look only at the jobs in this directory [default: all of yours]
    #[arg(value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Remove those that have not run for this long, such as 30d, with their checkpoints. Their output stays
    #[arg(long, value_name = "TIME", value_parser = values::time, conflicts_with = "json")]
    remove_older_than: Option<Duration>,
    /// Also those whose launcher has fallen silent on another machine. You vouch that it has ended
    #[arg(long, requires = "remove_older_than")]
    force: bool,
    /// For scripts: each one's `status --json`, with its `directory`
    #[arg(long)]
    json: bool,
}

struct Job {
    directory: PathBuf,
    status: Status,
}

/// Returns the exit status.
pub fn run(arguments: &JobsArguments) -> Result<u8> {
    let jobs = arguments.directory.as_deref().map(in_or_under).map_or_else(all, examine);
    if let Some(age) = arguments.remove_older_than {
        return remove_older(&jobs, age, arguments.force);
    }
    if arguments.json {
        let describe = |job: &Job| {
            let mut fields = serde_json::json!(job.status);
            fields["directory"] = job.directory.to_string_lossy().into();
            fields
        };
        show(serde_json::to_string_pretty(&Vec::from_iter(jobs.iter().map(describe)))?)?;
    } else if jobs.is_empty() {
        tell_user("there is no running or stopped job");
    } else {
        show(table(&jobs))?;
    }
    Ok(0)
}

fn remove_older(jobs: &[Job], age: Duration, force: bool) -> Result<u8> {
    let mut exit_status = 0;
    let is_old = |it: &Status| !it.state.is_active() && it.age() >= age;
    // One may run while those before it are being removed.
    let is_still_old = |it: &&Job| last_status(&it.directory).is_ok_and(|it| it.age() >= age);
    for job in jobs.iter().filter(|it| is_old(&it.status)).filter(is_still_old) {
        let (name, size) = (shown(&job.directory), Size(bytes_in(&job.directory)));
        match crate::run::remove(&job.directory, force) {
            Ok(()) => show(format!("removed {name} ({size})"))?,
            Err(error) => {
                tell_user(format_args!("cannot remove {name}: {error:#}"));
                exit_status = OWN_FAILURE;
            }
        }
    }
    Ok(exit_status)
}

fn table(jobs: &[Job]) -> String {
    let row = |Job { directory, status }: &Job| {
        [
            status.word(),
            status.slurm_job.clone().unwrap_or("-".into()),
            if status.state.is_active() { "now".into() } else { ago(status.age()) },
            fit(&host_list(status.nodes.iter().map(|node| &*node.host)), 20),
            Size(bytes_in(directory)).to_string(),
            shown(directory),
            fit(&status.command.join(" "), 60),
        ]
    };
    let headings = ["STATE", "BATCH ID", "LAST RAN", "NODES", "ON DISK", "DIRECTORY", "COMMAND"];
    let rows = Vec::from_iter([headings.map(String::from)].into_iter().chain(jobs.iter().map(row)));
    tessellate_types::columns(&rows)
}

fn ago(age: Duration) -> String {
    match age.as_secs() {
        seconds @ ..120 => format!("{seconds} s ago"),
        seconds @ ..7200 => format!("{} min ago", seconds / 60),
        seconds @ ..172_800 => format!("{} h ago", seconds / 3600),
        seconds => format!("{} days ago", seconds / 86_400),
    }
}

/// As short as it can be typed here.
fn shown(directory: &Path) -> String {
    let here = env::current_dir().unwrap_or_default();
    let below = directory.strip_prefix(here).ok().filter(|it| !it.as_os_str().is_empty());
    below.unwrap_or(directory).display().to_string()
}

/// It follows no link, since an undo directory may keep the program's own.
fn bytes_in(path: &Path) -> u64 {
    match fs::symlink_metadata(path) {
        Ok(it) if it.is_dir() => entries(path).map(|entry| bytes_in(&entry)).sum(),
        other => other.map_or(0, |it| it.blocks() * 512),
    }
}

fn entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn in_or_under(directory: &Path) -> Vec<PathBuf> {
    if is_own_job(directory) {
        return vec![directory.into()];
    }
    let below = entries(directory).chain(entries(&directory.join(DEFAULT_JOB_DIRS)));
    below.filter(|it| is_own_job(it)).collect()
}

/// Each once, the one that ran last at the end.
fn examine(directories: Vec<PathBuf>) -> Vec<Job> {
    let directories = BTreeSet::from_iter(directories.iter().flat_map(fs::canonicalize));
    let job = |directory: PathBuf| Some(Job { status: status(&directory).ok()?, directory });
    let mut jobs = Vec::from_iter(directories.into_iter().filter_map(job));
    jobs.sort_by_key(|job| job.status.time_s);
    jobs
}

/// The kind of job that a command is for.
#[derive(Clone, Copy, PartialEq)]
pub enum Wanted {
    Running,
    Stopped,
    /// But a finished one only if there is no other.
    Any,
    /// Whatever its state, since the choice is not to be made for the user.
    Sole,
}

impl Wanted {
    fn suits(self, job: &Job) -> bool {
        match (self, job.status.state) {
            (Wanted::Running, state) => state.is_active(),
            // Its launcher was lost at the very end, and `resume` has yet to give its status.
            (Wanted::Stopped, State::Finished) => job.status.error.is_some(),
            (Wanted::Stopped, state) => matches!(state, State::Stopped | State::Halted),
            (Wanted::Any, state) => state != State::Finished,
            (Wanted::Sole, _) => true,
        }
    }
}

const NEEDS_A_DIRECTORY: &str =
    "a run with no scheduler or --hostfile can be found only if it was given --job-dir";

/// The directory of the job that `name` stands for: its own, one above it, or its batch id. Without
/// a name it is the only job here, or else the only one anywhere.
///
/// A name that stands for no job is returned as it is, and the command says what is wrong with it.
pub fn find(name: Option<PathBuf>, wanted: Wanted) -> Result<PathBuf> {
    let any_suits = |jobs: &Vec<Job>| jobs.iter().any(|job| wanted.suits(job));
    let mut jobs = match &name {
        Some(name) if is_job(name) => return Ok(crate::venue::past_link(name)),
        Some(name) if name.exists() => examine(in_or_under(name)),
        Some(name) => with_batch_id(&name.to_string_lossy())?,
        None => Some(examine(in_or_under(".".as_ref()))).filter(any_suits).unwrap_or_else(all),
    };
    if any_suits(&jobs) || name.is_none() && wanted != Wanted::Any {
        jobs.retain(|job| wanted.suits(job));
    }
    match (&jobs[..], name) {
        ([job], _) => Ok(job.directory.clone()),
        ([], Some(name)) => Ok(name),
        ([], None) if wanted == Wanted::Running => {
            bail!(
                "no job is running: under Slurm, wait until `squeue` shows that it has started; \
                 {NEEDS_A_DIRECTORY}"
            )
        }
        ([], None) => bail!("no job was found: name one by its directory; {NEEDS_A_DIRECTORY}"),
        (jobs, _) => {
            bail!(
                "that could be any of {} jobs: name one, as `tessellate jobs` lists them",
                jobs.len()
            )
        }
    }
}

fn all() -> Vec<Job> {
    examine([in_or_under(".".as_ref()), known_jobs()].concat())
}

/// The jobs that runs of a script with one of these ids have left, as they last described themselves.
/// No launcher is asked, since one may be held at its end.
pub fn of_script(
    ids: &[String],
    choice: &Choice,
    job_dir: Option<&Path>,
    visited: &[PathBuf],
) -> Vec<(PathBuf, Status)> {
    let near = in_or_under(job_dir.unwrap_or(".".as_ref()));
    let is_its = |(directory, status): &(PathBuf, Status)| match &status.script {
        Some(id) => ids.contains(id),
        None => {
            near.contains(directory)
                && program_of_unknown_script(directory).is_some_and(|it| choice.matches(&it))
        }
    };
    let directories = near
        .iter()
        .cloned()
        .chain(known_jobs())
        .chain(visited.iter().flat_map(|it| in_or_under(it)));
    directories.filter_map(|it| Some((it.clone(), last_status(&it).ok()?))).filter(is_its).collect()
}

/// Where the command's job is, or is to be, if it is given no directory of its own.
pub fn directory_for(
    recipe: &mut Recipe,
    site: &mut Site,
    former_instances: &[Vec<u8>],
) -> PathBuf {
    let usual = crate::venue::job_dir_for(recipe, site.job_dir.as_deref());
    let has_own = site.job_dir.is_some() && recipe.script.is_none();
    let others = if has_own || usual.exists() { Vec::new() } else { siblings(&usual) };
    find_again(others, recipe, site, former_instances).unwrap_or(usual)
}

/// The jobs beside it that have the same program.
fn siblings(job_dir: &Path) -> Vec<PathBuf> {
    let program = |path: &Path| Some(path.file_name()?.to_str()?.rsplit_once('-')?.0.to_owned());
    let mut siblings = job_dir.parent().map(in_or_under).unwrap_or_default();
    siblings.retain(|other| program(other) == program(job_dir));
    siblings
}

/// None if it is not a number. PBS adds its server's name, after a dot.
fn with_batch_id(id: &str) -> Result<Vec<Job>> {
    let number = |id: &str| id.split('.').next()?.parse::<u64>().ok();
    let Some(wanted) = number(id) else { return Ok(Vec::new()) };
    let mut jobs = all();
    jobs.retain(|job| job.status.slurm_job.as_deref().and_then(number) == Some(wanted));
    ensure!(
        !jobs.is_empty(),
        "no unfinished job has the batch id {id}: `tessellate jobs` lists yours"
    );
    Ok(jobs)
}

/// For a new directory whose name was made from its command. A command that differs by one argument
/// is another job, and its user may think that it is going on with the last. But a script's run
/// with another subcommand is only another of its steps.
pub fn warn_of_stopped_siblings(job_dir: &Path, command: &[OsString], is_step: bool) {
    let command = Vec::from_iter(command.iter().map(|it| it.to_string_lossy().into_owned()));
    let is_unfinished =
        |job: &&Job| Wanted::Stopped.suits(job) && job.status.checkpoints_committed > 0;
    let mut jobs = examine(siblings(job_dir));
    if let Some(own) = subcommand(&command).filter(|_| is_step) {
        jobs.retain(|job| subcommand(&job.status.command).is_none_or(|it| it == own));
    }
    let Some(Job { directory, status }) = jobs.iter().rfind(is_unfinished) else {
        return;
    };
    tell_user(format_args!(
        "warning: starting afresh, since {}. That leaves the job which stopped {}, and its {} in {}: \
         `tessellate resume {name}` goes on with it, and `tessellate remove {name}` discards it",
        difference(&status.command, &command),
        ago(status.age()),
        Size(bytes_in(directory)),
        directory.display(),
        name = shown(directory),
    ));
}

fn subcommand(command: &[String]) -> Option<&String> {
    command.get(1).filter(|word| word.chars().all(char::is_alphanumeric))
}

fn difference(old: &[String], new: &[String]) -> String {
    let same_start = old.iter().zip(new).take_while(|(a, b)| a == b).count();
    let (old, new) = (&old[same_start..], &new[same_start..]);
    let same_end = old.iter().rev().zip(new.iter().rev()).take_while(|(a, b)| a == b).count();
    match [old, new].map(|words| fit(&words[..words.len() - same_end].join(" "), 60)) {
        [old, new] if old == new => {
            "the program's path, its directory or a `<` file has changed".into()
        }
        [old, new] if old.is_empty() => format!("the command has gained `{new}`"),
        [old, new] if new.is_empty() => format!("the command has lost `{old}`"),
        [old, new] => format!("the command has `{new}` where it had `{old}`"),
    }
}
