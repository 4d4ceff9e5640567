//! Commits the program's exit, and cleans up after it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use tessellate_origin::{Host, Origin, Tail};
use tessellate_store::{Error, Inventory, Reader, Routine};
use tessellate_types::Checkpoint;

use super::opening::{client, try_reopen};
use super::{Ending, Opened, Stage, Stored};
use crate::pool::{self, Name, Pool};
use crate::record::{Deposed, JobRecord, Keeper};
use crate::tell_user;

/// Cleaning a store is worth only a short wait.
const PATIENCE: Duration = Duration::from_secs(2);
const UNRELEASED: &str = "the program has ended, but its output cannot be released";

/// Returns `status` once the held output has been released.
pub fn conclude(keeper: &Arc<Keeper>, pool: &mut Pool, status: u8, origin: &Origin) -> Result<u8> {
    let tail = origin.tail()?;
    let is_kept = match tail.is_empty() || !keeper.is_durable() {
        true => tail.is_empty(),
        false => unless_deposed(commit_tail(keeper, pool, status, &tail))?.is_ok(),
    };
    // If no successor could finish the release, the origin makes sure that none runs the program.
    if is_kept { tail.release() } else { origin.commit_exit() }.context(UNRELEASED)?;
    close(keeper, pool, status)?;
    if let Some(Err(error)) = is_kept.then(|| origin.commit_exit()) {
        tell_user(format_args!("warning: after the program ended: {error:#}"));
    }
    Ok(status)
}

/// The same, for a launcher that finds the exit committed already.
pub fn conclude_for_another(
    keeper: &Keeper,
    pool: &mut Pool,
    host: &Host,
    Ending { status, tail }: Ending,
    Opened { scribe, catalog, .. }: Opened,
) -> Result<u8> {
    let mut source = Stored(Reader::new(scribe.client.clone(), catalog));
    tail.release(host, scribe.client.epoch, &mut source).context(UNRELEASED)?;
    close(keeper, pool, status).map(|()| status)
}

/// In an epoch of its own, with no workers, so that a node that was just lost is no obstacle.
fn commit_tail(keeper: &Arc<Keeper>, pool: &mut Pool, status: u8, tail: &Tail) -> Result<()> {
    let mut scribe = try_reopen(keeper, pool, 0)?.scribe;
    let checkpoint = Checkpoint(scribe.committed().0 + 1);
    let tail = scribe.store_bulk(checkpoint, |sink| tail.save(sink))?;
    scribe.commit(checkpoint, &Stage::Ended(Ending { status, tail }))
}

/// Closing each store's ledger also keeps the job from being salvaged and run again.
fn close(keeper: &Keeper, pool: &mut Pool, status: u8) -> Result<()> {
    let recorded = unless_deposed(keeper.update(|record| record.exit_status = Some(status)))?;
    if let Err(error) = &recorded {
        tell_user(format_args!("warning: after the program ended: {error:#}"));
    }
    let record = keeper.record();
    if record.recipe.checkpoint_every.is_some() {
        // If the record does not say that the job is over, local stores must stay to say so.
        let stay = record.stores.iter().filter(|name| recorded.is_err() || !pool::is_local(name));
        forget(pool, &record, stay.collect());
    }
    if recorded.is_ok() {
        pool.clean();
    }
    Ok(())
}

/// Empties these stores of the job for good. Returns those that did not answer.
pub fn forget<'a>(pool: &Pool, record: &JobRecord, stores: Vec<&'a Name>) -> Vec<&'a Name> {
    let answers = ask_briefly::<()>(pool, record, stores.iter().copied(), Routine::Forget);
    stores.into_iter().zip(answers).filter(|(_, answer)| answer.is_err()).map(|it| it.0).collect()
}

/// Whether some store knows that the job is over, though its record may not.
pub fn is_closed(pool: &Pool, record: &JobRecord) -> bool {
    let inventories = ask_briefly::<Inventory>(pool, record, record.stores.iter(), Routine::List);
    inventories.iter().flatten().any(|inventory| inventory.ledger.closed)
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
