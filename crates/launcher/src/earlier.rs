//! What earlier jobs have left in a directory and in a record, and whose it is.
//!
//! The two can come apart: a key in etcd is used again by a job with another directory, or a
//! directory by a command with another key. So nothing is changed until both have been looked at.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tessellate_record::Version;
use tessellate_rollback::{Mark, Originals, Outputs, peek_since};
use tessellate_rollback::{end_rivals, has_undo_log, rivals};
use tessellate_store::Store;
use tessellate_types::JobId;

use crate::client::{has_gone_back, last_status};
use crate::discard::{Title, is_its_job, is_last_job};
use crate::job_dir::{JobDir, is_local, refuse_users_files};
use crate::record::{self, JobRecord, OtherFormat, Register};
use crate::state_files::{Entry, StateFiles};
use crate::status::{State, Status};
use crate::{Recipe, Site, deputy, parameters, tell_user, warn_user};

const IN_USE: &str = "another job is running with that record";
const REMEDIES: &str = "finish that with `tessellate resume`, discard it with `tessellate remove`, \
                        or choose another --job-dir";

pub enum Way {
    /// A new record may replace this version.
    Clear(Version),
    Unfinished(Version, Box<JobRecord>),
    /// A deputy has finished this command's job, and nobody has been given its status.
    Unheard(Box<JobRecord>),
}

/// Clears up after earlier jobs, unless one has a checkpoint to go on from or files to undo.
pub fn make_way(job_dir: &Path, recipe: &Recipe, site: &Site) -> Result<(Register, Way)> {
    refuse_users_files(job_dir, names_a_job)?;
    let register = record::open(job_dir, site.record.as_deref())?;
    record_late_exit(job_dir, &register)?;
    // One key has many spellings, since any of etcd's members may be left out.
    let is_own = record::read(&register).is_ok_and(|found| {
        site.record.is_some() && found.is_some_and(|(_, it)| is_last_job(job_dir, it.job))
    });
    let former = if is_own { None } else { former_job(job_dir, site)? };
    if let Some(former) = former.as_ref().filter(|it| it.is_unfinished()) {
        let place = record::pointer(job_dir)?.unwrap_or("that directory".into());
        ensure!(
            former.standing.saved.is_none() && former.recipe.identity() != recipe.identity(),
            "{} holds an unfinished job, whose record is in {place}: {REMEDIES}",
            job_dir.display()
        );
    }
    let (version, earlier) = match record::read(&register)? {
        Some(found) if found.1.recipe.identity() == recipe.identity() => {
            // What is bound to be refused must not cost a deputy the job.
            if deputy::holds(job_dir, &found.1) && found.1.is_unfinished() {
                refuse_unknown_facts(&found.1, recipe, job_dir)?;
                refuse_other_parameters(&found.1, recipe, site)?;
                if let Some(difference) = other_start(&found.1, recipe, site)? {
                    bail!(
                        "a node is running the job, which {difference}: give the command as it was"
                    );
                }
            }
            let (version, record) =
                deputy::await_vacancy(job_dir, &register, found)?.context(IN_USE)?;
            (version, Some(record))
        }
        _ => vacant(&register)?,
    };
    let known = Vec::from_iter(former.iter().chain(&earlier).map(|it| it.job));
    refuse_past(job_dir, &known)?;
    refuse_other_job(job_dir, &known)?;
    let way = match earlier {
        Some(it)
            if deputy::has_ended(job_dir, &it) && it.recipe.identity() == recipe.identity() =>
        {
            Way::Unheard(it.into())
        }
        Some(it) if it.failed_with.is_some() && it.exit_status.is_none() => {
            ensure!(
                it.recipe.identity() == recipe.identity(),
                "the record holds the checkpoint of another command, which has failed: {REMEDIES}"
            );
            let version = register.swap(version, &record::blank())?;
            Title::of_command(site, &it).into_iter().for_each(|title| title.discard(&it));
            clear_up(job_dir, &it);
            Way::Clear(version)
        }
        // Only `resume` can use the rest of its output. A new reader wants that from the start.
        Some(it)
            if it.is_cut_off()
                && it.recipe.identity() == recipe.identity()
                && !site.output_is_log =>
        {
            let version = register.swap(version, &record::blank())?;
            tell_user("starting afresh, since the program had ended: its unread output is dropped");
            Title::of_command(site, &it).into_iter().for_each(|title| title.discard(&it));
            clear_up(job_dir, &JobRecord { holder: None, ..it });
            Way::Clear(version)
        }
        Some(it) if it.is_unfinished() && it.recipe.identity() == recipe.identity() => {
            ensure!(
                site.adoptee.is_none(),
                "an earlier run of its command is unfinished: choose another --job-dir"
            );
            refuse_unknown_facts(&it, recipe, job_dir)?;
            if !may_give_way(&it, recipe, site) {
                refuse_other_parameters(&it, recipe, site)?;
            }
            Way::Unfinished(version, it.into())
        }
        Some(it) => {
            ensure!(
                !it.is_unfinished() || it.standing.saved.is_none(),
                "the record holds another command's unfinished job: {REMEDIES}"
            );
            let version = register.swap(version, &record::blank())?;
            clear_up(job_dir, &it);
            Way::Clear(version)
        }
        None => Way::Clear(version),
    };
    former.inspect(|former| clear_up(job_dir, former));
    if !is_own && site.record != record::pointer(job_dir)? {
        record::remove_pointer(job_dir).context("cannot write in the job's directory")?;
    }
    Ok((register, way))
}

fn names_a_job(job_dir: &Path) -> bool {
    last_status(job_dir).is_ok() || record::is_in(job_dir)
}

/// The directory's own, if its record is not the one that the command names.
fn former_job(job_dir: &Path, site: &Site) -> Result<Option<JobRecord>> {
    let location = record::pointer(job_dir)?;
    if location == site.record || has_finished(job_dir) {
        return Ok(None);
    }
    let register = record::open(job_dir, location.as_deref())?;
    let failure = || format!("cannot tell how the last job in {} ended", job_dir.display());
    let found = record::read(&register).with_context(failure)?;
    match found.filter(|(_, it)| location.is_none() || is_its_job(job_dir, it.job)) {
        Some(_) => Ok(vacant(&register)?.1),
        None => Ok(None),
    }
}

/// For a job that succeeded while its record could not be written. Says whether there was one.
pub fn record_late_exit(job_dir: &Path, register: &Register) -> Result<bool> {
    let has_succeeded = |it: &Status| it.state == State::Finished && it.exit_status == Some(0);
    let Some(last) = last_status(job_dir).ok().filter(has_succeeded) else { return Ok(false) };
    let is_behind = |it: &(Version, JobRecord)| last.is_of(it.1.job) && it.1.is_unfinished();
    let Some((version, mut record)) = record::read(register).ok().flatten().filter(is_behind)
    else {
        return Ok(false);
    };
    (record.exit_status, record.outputs) = (Some(0), Outputs::new(Vec::new(), true));
    register.swap(version, &record::encode(&record))?;
    Ok(true)
}

fn vacant(register: &Register) -> Result<(Version, Option<JobRecord>)> {
    let (version, found) = record::look(register)?;
    let Some(found) = found else { return Ok((version, None)) };
    let vacant = record::await_vacancy(register, (version, found))?;
    let (version, record) = vacant.context(IN_USE)?;
    Ok((version, Some(record)))
}

fn clear_up(job_dir: &Path, earlier: &JobRecord) {
    if earlier.is_unfinished() && earlier.holder.is_some() {
        warn_user("another command was cut short here, and its files are not undone");
    }
    let _ = fs::remove_dir_all(JobDir::undo_directory(job_dir, earlier.job));
    if !JobDir::may_be_copy(job_dir, earlier.job) {
        StateFiles::remove_spare_log(earlier.job);
    }
    let stores = earlier.stores.iter().filter(|name| is_local(name));
    stores.for_each(|name| Store::demolish(&job_dir.join(name)));
}

impl JobRecord {
    /// Of a program that has ended, even if it can be tried again.
    pub(crate) fn last_status(&self) -> Option<u8> {
        self.exit_status.or(self.failed_with)
    }

    fn is_cut_off(&self) -> bool {
        self.is_unfinished() && self.has_lost_reader
    }

    fn is_unfinished(&self) -> bool {
        // An adoption that was cut short has done nothing.
        let has_begun = self.recipe.adopted_spans.is_none() || self.standing.saved.is_some();
        has_begun && self.recipe.checkpoint_every.is_some() && self.last_status().is_none()
    }
}

/// A requeue is the same submission, so it need not be shown to mean the same.
fn refuse_unknown_facts(earlier: &JobRecord, now: &Recipe, job_dir: &Path) -> Result<()> {
    let is_requeue = parameters::is_requeue(&earlier.recipe, now);
    ensure!(
        !earlier.lacks_facts || earlier.standing.saved.is_none() || is_requeue,
        "an earlier release began the unfinished job in {}, so nothing shows that its inputs are \
         the same: {REMEDIES}",
        job_dir.display()
    );
    Ok(())
}

/// A script that exports a new value each time would have a requeued job start afresh for ever.
pub fn may_give_way(earlier: &JobRecord, now: &Recipe, site: &Site) -> bool {
    site.afresh_if_changed && !parameters::is_requeue(&earlier.recipe, now)
}

/// A job goes on with its old environment. But the command may mean another computation, which
/// would get this one's answer.
fn refuse_other_parameters(earlier: &JobRecord, now: &Recipe, site: &Site) -> Result<()> {
    let names = parameters::that_differ(&earlier.recipe, now, site);
    if names.is_empty() || earlier.standing.saved.is_none() {
        return Ok(());
    }
    let excuse = tessellate_rollback::ignoring(&names);
    let names = Vec::from_iter(names.iter().map(|it| format!("${}", it.display())));
    let output =
        earlier.recipe.output.as_ref().map(|it| format!(" and writes to {}", it.display()));
    bail!(
        "the unfinished job in {} has another {}{}: {REMEDIES}; if it makes no difference, \
         set {excuse}",
        site.job_dir.as_ref().expect("a record needs one").display(),
        names.join(", "),
        output.unwrap_or_default()
    )
}

/// What the program would now be started with, and the job would not take up.
pub fn other_start(former: &JobRecord, now: &Recipe, site: &Site) -> Result<Option<String>> {
    let umasks = former.recipe.umask.zip(now.umask).filter(|(old, new)| old != new);
    let umasks = umasks.map(|(old, new)| format!("had umask {old:03o}, and this has {new:03o}"));
    let descriptors = Originals::of_launcher(site.output_is_log)?;
    if former.is_unfinished() && former.standing.saved.is_none() {
        return Ok(former.originals.difference_in_offsets(&descriptors));
    }
    Ok(umasks.or(former.originals.difference(&descriptors, site.output_is_log)))
}

/// The files are as a later job than the `known` ones has left them.
fn refuse_past(job_dir: &Path, known: &[JobId]) -> Result<()> {
    for files in [StateFiles::of_user(), StateFiles::of_machine()].into_iter().flatten() {
        let is_later = |it: &Entry| {
            it.job_dir == job_dir && !known.contains(&it.job) && has_gone_back(&files, it)
        };
        ensure!(
            !files.unfinished().iter().any(is_later),
            "{0} is a copy or a snapshot, and another job has since been left unfinished there: put \
             that one's directory back, or use `tessellate resume --from-copies` with a new one; or \
             undo what it wrote, and run `tessellate remove {0}`",
            job_dir.display()
        );
    }
    Ok(())
}

/// Another job would destroy the checkpoints of one whose record is lost, or elsewhere.
fn refuse_other_job(job_dir: &Path, known: &[JobId]) -> Result<()> {
    let Ok(last) = last_status(job_dir) else { return Ok(()) };
    let has_changes = || {
        let undo =
            u64::from_str_radix(&last.job, 16).map(|it| JobDir::undo_directory(job_dir, JobId(it)));
        undo.is_ok_and(|it| {
            it.exists() && !peek_since(&it, Mark::default()).is_ok_and(|all| all.is_empty())
        })
    };
    ensure!(
        last.state == State::Finished
            || last.checkpoints_committed == 0 && (last.state == State::Stopped || !has_changes())
            || known.iter().any(|&job| last.is_of(job)),
        "{} holds an unfinished job that is not in that record: give `tessellate resume` its \
         --record or --from-copies, discard it with `tessellate remove`, or choose another directory",
        job_dir.display()
    );
    Ok(())
}

/// For `resume`, which has found this job in the record.
pub fn check_resumption(site: &Site, job: JobId) -> Result<()> {
    let job_dir = site.job_dir.as_deref().expect("a record needs one");
    refuse_users_files(job_dir, names_a_job)?;
    if let Some(location) = record::pointer(job_dir)?.filter(|_| site.record.is_none()) {
        ensure!(
            is_its_job(job_dir, job) || last_status(job_dir).is_err(),
            "{location} now holds another job than the one in {}: name that job's directory",
            job_dir.display()
        );
    }
    if !site.trust_copy || has_finished(job_dir) {
        refuse_past(job_dir, &[job])?;
    }
    refuse_other_job(job_dir, &[job])
}

/// For a copy that the user vouches for. Its fence would not stop a launcher of the original.
pub fn rule_out_original(job_dir: &Path, job: JobId) -> Result<()> {
    let undo = JobDir::undo_directory(job_dir, job);
    let entries = StateFiles::of_user().map(|files| files.unfinished()).unwrap_or_default();
    // One whose directory has lost its name to this one could only halt.
    let has_lost_name = entries.iter().any(|it| it.job == job && it.job_dir == job_dir);
    let left = if has_lost_name { end_rivals(&undo) } else { rivals(&undo) };
    match left.first() {
        None => Ok(()),
        Some((process, theirs)) => bail!(
            "process {process} still has the job, from {}: end it first",
            theirs.parent().unwrap_or(theirs).display()
        ),
    }
}

/// Whether its program has failed, and `resume` could try again, for all that is known.
pub fn is_kept_for_retry(job_dir: &Path) -> bool {
    let found = || record::read(&record::open(job_dir, record::pointer(job_dir)?.as_deref())?);
    !last_status(job_dir).is_ok_and(|it| it.exit_status == Some(0))
        && found().map_or(true, |it| it.is_some_and(|(_, record)| record.failed_with.is_some()))
}

/// A program that has failed has not, if it can be tried again.
pub fn has_finished(job_dir: &Path) -> bool {
    let has_log = |job| has_undo_log(&JobDir::undo_directory(job_dir, JobId(job))).unwrap_or(true);
    last_status(job_dir).is_ok_and(|it| {
        it.state == State::Finished
            && (it.exit_status == Some(0) || !u64::from_str_radix(&it.job, 16).is_ok_and(has_log))
    })
}

/// Fails if the directory holds an unfinished job that only a later release can read.
pub fn refuse_other_format(job_dir: &Path) -> Result<()> {
    match record::open(job_dir, None).and_then(|register| record::read(&register)) {
        Err(error) if error.is::<OtherFormat>() => {
            Err(error.context(job_dir.display().to_string()))
        }
        _ => Ok(()),
    }
}
