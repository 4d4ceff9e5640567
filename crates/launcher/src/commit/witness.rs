//! Tells a job's directory that has come back from an old disk from one that is up to date.
//!
//! Such a directory names an old checkpoint, or none. Even if it names the last, its undo log lacks
//! the files that the job touched later. Nothing in it can show that, so the stores are told how
//! far it has come.

use std::sync::Arc;
use std::thread;

use anyhow::Result;
use tessellate_store::{Client, Routine};
use tessellate_types::Epoch;

use crate::record::{BEAT, Keeper};

/// The job's directory is older than what the stores remember of it.
#[derive(Debug, thiserror::Error)]
#[error(
    "the job's directory is older than the nodes' stores, as if from a backup: put the newer one \
     back, or move it away and use `tessellate resume --from-copies`"
)]
pub struct Outdated;

/// Reports the record's present revision. One store that hears it is enough, so it cannot fail.
pub fn report(client: &Client, keeper: &Keeper, stores: &[impl AsRef<str>]) {
    if keeper.is_durable() {
        client.everywhere::<()>(stores, Routine::Witness(keeper.record().revision));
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
