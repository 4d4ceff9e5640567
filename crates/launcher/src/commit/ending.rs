//! Commits the program's exit, and cleans up after it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use tessellate_hosts::slurm::send_janitors;
use tessellate_hosts::{Access, Venue};
use tessellate_origin::{Host, Origin, SavedTail, Tail};
use tessellate_rollback::{OUTPUT_LIST, Outputs, Source};
use tessellate_store::{Error, Inventory, Reader, Routine};
use tessellate_streams::Undelivered;
use tessellate_sys::ours;
use tessellate_types::{Checkpoint, Epoch, JobId};

use super::opening::{client, try_reopen};
use super::roll_call::is_silence;
use super::{Ending, Opened, Stage, Stored, Unrestorable, last_words};
use crate::job_dir::{JobDir, is_local};
use crate::options::Name;
use crate::pool::{self, Pool};
use crate::record::{self, Deposed, JobRecord, Keeper};
use crate::{Nodes, tell_user, warn_user};

/// Cleaning a store is worth only a short wait.
const PATIENCE: Duration = Duration::from_secs(2);
const UNRELEASED: &str = "the program has ended, but its output cannot be released";

/// Returns `status` once the held output has been released. The program's files are on disk already.
pub fn conclude(
    keeper: &Arc<Keeper>,
    pool: &mut Pool,
    status: u8,
    origin: &Origin,
    (outputs, tail): (Outputs, Tail),
) -> Result<u8> {
    let is_kept = match tail.is_empty() || !keeper.is_durable() {
        true => tail.is_empty(),
        false => {
            let ending = |tail| {
                Ok(Ending {
                    status,
                    tail,
                    outputs: outputs.clone(),
                    sources: origin.sources()?.into(),
                })
            };
            // Without a checkpoint, the same command would start afresh and never look.
            let record = keeper.record();
            let fence = origin.fence().filter(|_| record.standing.saved.is_some());
            let keep = |fence| last_words::keep(fence, record.job, |sink| tail.save(sink), ending);
            unless_deposed(commit_tail(keeper, pool, &tail, ending))?.is_ok()
                || fence.is_some_and(|it| keep(it).is_ok())
        }
    };
    // If no successor could finish the release, the origin makes sure that none runs the program.
    let released = if is_kept { tail.release() } else { origin.commit_exit() };
    let status = match released.as_ref().err().and_then(|it| it.downcast_ref::<Undelivered>()) {
        Some(why) if !is_kept => why.status_instead_of(status),
        _ => released.context(UNRELEASED).map(|()| status)?,
    };
    let is_recorded = record_exit(keeper, status, &outputs)?;
    if let Some(Err(error)) = is_kept.then(|| origin.commit_exit()) {
        ensure!(is_recorded || !origin.is_fenced_off(), Deposed);
        tell_user(format_args!("warning: after the program ended: {error:#}"));
    }
    close(keeper, pool, is_recorded).map(|()| status)
}

/// The same, if an earlier launcher has kept the exit. Gives the program's status, and the outcome.
pub fn conclude_if_ended(
    keeper: &Keeper,
    pool: &mut Pool,
    host: &Host,
    opened: &mut Opened,
) -> Result<Option<(u8, Result<u8>)>> {
    let client = opened.coordinator.client.clone();
    let (epoch, undo) =
        (client.epoch, undo_directory(keeper.job_dir.as_deref(), keeper.record().job));
    let (ending, mut source): (_, Box<dyn Source>) = match opened.ending.take() {
        Some(ending) => {
            (ending, Box::new(Stored(Reader::new(client, std::mem::take(&mut opened.catalog)))))
        }
        None => match undo.map_or(Ok(None), |it| last_words::find(&it))? {
            Some((ending, words)) => (ending, Box::new(words)),
            None => return Ok(None),
        },
    };
    Ok(Some((
        ending.status,
        conclude_for_another(keeper, pool, (host, epoch), ending, &mut *source),
    )))
}

fn conclude_for_another(
    keeper: &Keeper,
    pool: &mut Pool,
    (host, epoch): (&Host, Epoch),
    Ending { status, tail, outputs, sources }: Ending,
    source: &mut dyn Source,
) -> Result<u8> {
    let undo_directory = undo_directory(keeper.job_dir.as_deref(), keeper.record().job);
    outputs.check(undo_directory.as_deref()).context(finished(status)).map_err(Unrestorable)?;
    sources.check(host, epoch).map_err(Unrestorable)?;
    tail.release(host, epoch, source).context(UNRELEASED)?;
    let is_recorded = record_exit(keeper, status, &outputs)?;
    close(keeper, pool, is_recorded)?;
    // Only now, since nothing could remedy it, and the held output would be lost.
    check_complete(&outputs, status).map(|()| status)
}

/// Ends a job that has not finished, and will not.
pub fn give_up(keeper: &Keeper, pool: &mut Pool, status: u8) -> Result<()> {
    keeper.update(|record| (record.exit_status, record.holder) = (Some(status), None))?;
    close(keeper, pool, true)
}

/// Whoever saw the last launcher fail may have deleted or emptied them since.
pub fn check_outputs(record: &JobRecord, job_dir: Option<&Path>, status: u8) -> Result<()> {
    let whole =
        job_dir.and_then(|it| record::decode(&ours::read(&list_of(it, record.job)).ok()?).ok());
    let outputs = whole.as_ref().unwrap_or(&record.outputs);
    outputs.check(undo_directory(job_dir, record.job).as_deref()).context(finished(status))?;
    check_complete(outputs, status)
}

/// Call it last of all: until the caller has the status, it may go on with `resume DIR >out`.
pub fn drop_copies(job_dir: Option<&Path>, job: JobId) {
    undo_directory(job_dir, job).inspect(|it| tessellate_rollback::drop_copies(it));
}

fn undo_directory(job_dir: Option<&Path>, job: JobId) -> Option<PathBuf> {
    job_dir.map(|it| JobDir::undo_directory(it, job))
}

fn list_of(job_dir: &Path, job: JobId) -> PathBuf {
    JobDir::undo_directory(job_dir, job).join(OUTPUT_LIST)
}

fn check_complete(outputs: &Outputs, status: u8) -> Result<()> {
    ensure!(
        status != 0 || !outputs.is_incomplete(),
        "{}, but not all of its files can be checked: see that they are still there",
        finished(status)
    );
    Ok(())
}

fn finished(status: u8) -> String {
    format!("the job has already finished, with status {status}")
}

/// In an epoch of its own, with no workers, so that a node that was just lost is no obstacle.
fn commit_tail(
    keeper: &Arc<Keeper>,
    pool: &mut Pool,
    tail: &Tail,
    ending: impl FnOnce(SavedTail) -> Result<Ending>,
) -> Result<()> {
    let mut coordinator = try_reopen(keeper, pool)?.coordinator;
    let checkpoint = Checkpoint(coordinator.committed().0 + 1);
    let tail = coordinator.store_bulk(checkpoint, |sink| tail.save(sink))?;
    coordinator.commit(checkpoint, &Stage::Ended(ending(tail)?))
}

/// Says whether it could.
fn record_exit(keeper: &Keeper, status: u8, outputs: &Outputs) -> Result<bool> {
    let abridged = outputs.abridged();
    if let Some(job_dir) =
        keeper.job_dir.as_ref().filter(|_| abridged.is_incomplete() && !outputs.is_incomplete())
    {
        // Without it, a later launcher only has to halt.
        let list = list_of(job_dir, keeper.record().job);
        let made = ours::make_directory(list.parent().expect("it was just joined"));
        let _ = made.and_then(|()| record::write_whole(&list, record::encode(outputs)));
    }
    let recorded = unless_deposed(keeper.update(|record| {
        (record.exit_status, record.outputs) = (Some(status), abridged.clone());
    }))?;
    if let Err(error) = &recorded {
        tell_user(format_args!("warning: after the program ended: {error:#}"));
    }
    Ok(recorded.is_ok())
}

/// Closing each store's ledger also keeps the job from being salvaged and run again.
fn close(keeper: &Keeper, pool: &mut Pool, is_recorded: bool) -> Result<()> {
    let record = keeper.record();
    if record.recipe.checkpoint_every.is_none() {
        // Nobody could go on with it.
    } else if is_recorded {
        let left = forget(pool, &record, record.stores.iter().filter(|it| !is_local(it)).collect());
        // A standing node that is down has been reported as lost.
        if matches!(record.recipe.nodes, Nodes::Hired(_)) {
            see_to_leftovers(&record, left);
        }
    } else {
        shut_successors_out(pool, &record)?;
    }
    if is_recorded {
        pool.clean();
    }
    Ok(())
}

/// If the record does not say that the job is over, so many stores must that no epoch can be opened.
/// Otherwise a successor could put the files back under whoever reads them next.
fn shut_successors_out(pool: &Pool, record: &JobRecord) -> Result<()> {
    // First only a look, since a successor needs what they hold.
    let inventories = ask_briefly::<Inventory>(pool, record, record.stores.iter(), Routine::List);
    let is_ours = |it: &Inventory| it.ledger.admit(record.standing.epoch).is_ok();
    ensure!(inventories.iter().flatten().all(is_ours), Deposed);
    let answers = ask_briefly::<()>(pool, record, record.stores.iter(), Routine::Forget);
    ensure!(!answers.iter().any(|it| it.as_ref().is_err_and(Error::is_fenced)), Deposed);
    let both = inventories.into_iter().zip(answers);
    let closed = both.filter_map(|(inventory, answer)| Some(answer.and(inventory).ok()?.identity));
    ensure!(
        record.standing.has_majority_in(&closed.collect()),
        "the program has ended, but neither its record nor its nodes can be told"
    );
    Ok(())
}

/// Empties these stores of the job for good. Returns those that did not answer.
pub fn forget<'a>(pool: &mut Pool, record: &JobRecord, stores: Vec<&'a Name>) -> Vec<&'a Name> {
    pool.recall_former_stores(&stores);
    let failures = |pool: &Pool, stores: Vec<&'a Name>| {
        let answers = ask_briefly::<()>(pool, record, stores.iter().copied(), Routine::Forget);
        Vec::from_iter(
            stores.into_iter().zip(answers).filter_map(|(it, answer)| Some((it, answer.err()?))),
        )
    };
    // A host that is down would take long to call on.
    let (silent, dead): (Vec<_>, Vec<_>) =
        failures(pool, stores).into_iter().partition(|(_, error)| is_silence(error));
    let dead = Vec::from_iter(dead.into_iter().map(|it| it.0));
    if !dead.is_empty() {
        pool.recall_dead_stores(&dead);
    }
    silent.into_iter().chain(failures(pool, dead)).map(|it| it.0).collect()
}

/// For stores that could not be emptied. Under Slurm that is left to small jobs on their nodes.
pub fn see_to_leftovers(record: &JobRecord, mut left: Vec<&Name>) {
    let hosts = Vec::from_iter(left.iter().copied().filter_map(|it| pool::host_with(it)));
    if let Nodes::Hired(Venue { access: Access::Srun, store, .. }) = &record.recipe.nodes
        && !hosts.is_empty()
    {
        let sent = send_janitors(&hosts, (record.job, record.standing.epoch), store.as_deref());
        left.retain(|it| pool::host_with(it).is_none_or(|host| !sent.contains(&host)));
        if !sent.is_empty() {
            let list = tessellate_report::host_list(sent);
            tell_user(format_args!(
                "old checkpoints are still on {list}: Slurm has a job `tessellate-forget` for each, to remove them"
            ));
        }
    }
    if !left.is_empty() {
        let place = match left.iter().all(|name| pool::is_mirror(name)) {
            true => "tessellate-* in /var/tmp or /tmp there",
            false => "each --store",
        };
        let names = Vec::from_iter(left.into_iter().cloned()).join(", ");
        warn_user(&format!("cannot reach {names}: remove {:016x} from {place}", record.job.0));
    }
}

/// Whether some store knows that the job is over, though its record may not.
pub fn is_closed(pool: &Pool, record: &JobRecord) -> bool {
    let inventories = ask_briefly::<Inventory>(pool, record, record.stores.iter(), Routine::List);
    inventories.iter().flatten().any(|inventory| inventory.ledger.closed)
}

/// Whether some store has heard of a later record than this one.
pub fn is_outdated(pool: &Pool, record: &JobRecord) -> bool {
    let inventories = ask_briefly::<Inventory>(pool, record, record.stores.iter(), Routine::List);
    inventories.iter().flatten().any(|inventory| inventory.ledger.witnessed > record.revision)
}

fn ask_briefly<'a, T: DeserializeOwned + Send>(
    pool: &Pool,
    record: &JobRecord,
    stores: impl Iterator<Item = &'a Name>,
    routine: Routine,
) -> Vec<Result<T, Error>> {
    let mut client = client(pool, record);
    client.patience = client.limits.stretch(PATIENCE);
    let addresses = Vec::from_iter(stores.map(|name| pool.locate(name).address));
    client.everywhere(&addresses, routine)
}

/// The program's work is done, so its status stands after any other failure.
fn unless_deposed<T>(outcome: Result<T>) -> Result<Result<T>> {
    match outcome {
        Err(error) if error.is::<Deposed>() => Err(error),
        outcome => Ok(outcome),
    }
}
