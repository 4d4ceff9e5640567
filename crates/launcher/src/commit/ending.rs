//! Commits the program's exit, and cleans up after it.

use std::time::Duration;

use anyhow::{Context, Result};
use tessellate_origin::Origin;
use tessellate_store::at_each;

use super::opening::client;
use crate::pool::Pool;
use crate::record::Keeper;
use crate::tell_user;

/// Cleaning a store is worth only a short wait.
const PATIENCE: Duration = Duration::from_secs(2);

/// Returns `status` once the held output has been released.
pub fn conclude(keeper: &Keeper, pool: &mut Pool, status: u8, origin: &Origin) -> Result<u8> {
    origin.commit_exit().context("the program has ended, but its output cannot be released")?;
    if let Err(error) = keeper.update(|record| record.exit_status = Some(status)) {
        tell_user(format_args!("warning: after the program ended: {error:#}"));
    }
    clean(keeper, pool);
    Ok(status)
}

/// Closing each store's ledger also keeps the job from being salvaged and run again.
pub fn clean(keeper: &Keeper, pool: &mut Pool) {
    let record = keeper.record();
    if record.recipe.checkpoint_every.is_some() {
        let mut client = client(pool, &record);
        client.patience = PATIENCE;
        let hosts = record.stores.iter().filter(|name| pool.locate(name).address == **name);
        at_each(&Vec::from_iter(hosts), |store| client.forget(store));
    }
    pool.clean();
}
