//! Tells a job's directory that has come back from an old disk from one that is up to date.
//!
//! Such a directory names an old checkpoint, or none. Even if it names the last, its undo log lacks
//! the files that the job touched later. Nothing in it can show that, so the stores are told how
//! far it has come. Stores that are inside it would be as old, so then a [`state_file`] is told too.

use std::sync::{Arc, Once};
use std::thread;

use anyhow::{Error, Result, anyhow};
use tessellate_store::{Client, Routine};
use tessellate_types::Epoch;

use super::state_file;
use crate::record::{BEAT, JobRecord, Keeper};
use crate::{pool, warn_user};

/// The job's directory is older than what the stores remember of it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Outdated(Error);

/// For a launcher that has taken a job over. `witnessed` is the most that any store has heard.
pub fn check(keeper: &Keeper, witnessed: u64) -> Result<(), Outdated> {
    let record = keeper.record();
    if record.revision < witnessed {
        return Err(Outdated(anyhow!(
            "the job's record is older than the nodes' stores, as if from a backup: put the newer \
             one back, or use `tessellate resume --from-copies` with a new directory"
        )));
    }
    let noted = state_file::read(record.job).unwrap_or(0);
    if let Some(path) = state_file::path(record.job).filter(|_| record.revision < noted) {
        return Err(Outdated(anyhow!(
            "the job's directory is older than the job's last run, as if from a backup: put the \
             newer one back; or, once the job's files are as old as it is, remove {}",
            path.display()
        )));
    }
    let witnessed = witnessed.max(noted);
    keeper.stamp.iter().try_for_each(|stamp| stamp.check(&record, witnessed)).map_err(Outdated)
}

/// Reports the record's present revision. One store that hears it is enough, so it cannot fail.
pub fn report(client: &Client, keeper: &Keeper, stores: &[impl AsRef<str>]) {
    if let Some(revision) = keeper.settled_revision() {
        report_outside(&keeper.record(), revision);
        client.everywhere::<()>(stores, Routine::Witness(revision));
    }
}

fn report_outside(record: &JobRecord, revision: u64) {
    static WARNING: Once = Once::new();
    if record.stores.iter().any(|name| pool::is_local(name))
        && let Err(error) = state_file::write(record.job, revision)
    {
        WARNING.call_once(|| {
            warn_user(&format!(
                "cannot write in ~/.local/state ({error}), so an old copy of the job's directory \
                 would go unnoticed: set XDG_STATE_HOME"
            ))
        });
    }
}

/// Does so every few seconds, for as long as `goes_on`.
pub fn keep_reporting(
    client: Client,
    keeper: Arc<Keeper>,
    stores: Vec<String>,
    goes_on: impl Fn() -> bool + Send + 'static,
) -> Result<()> {
    thread::Builder::new().name("witness".into()).spawn(move || {
        // A revision of its own each time, so that none waits a whole beat to be reported.
        while goes_on() {
            let _ = keeper.update(|_| ());
            report(&client, &keeper, &stores);
            thread::sleep(BEAT);
        }
    })?;
    Ok(())
}

/// For a record that is rebuilt in `epoch`: above any that the lost one can have reached.
pub fn first_revision(epoch: Epoch) -> u64 {
    u64::from(epoch.0) << 32
}
