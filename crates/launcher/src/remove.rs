//! Discards a job that nobody means to go on with. Its own files stay as they are.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tessellate_record::Version;
use tessellate_store::Store;

use crate::control::JobDir;
use crate::pool::{self, Pool};
use crate::record::{self, JobRecord, Register};
use crate::state_files::StateFiles;
use crate::{STOPPED, Site, commit, warn_user};

const RUNNING: &str = "the job is running: stop it first";

pub fn remove(site: &Site) -> Result<()> {
    let job_dir = site.job_dir.as_deref().expect("it is what is to be removed");
    ensure!(record::is_in(job_dir), "there is no job in {}", job_dir.display());
    let register = record::locate(site)?.expect("there is a directory");
    match record::read(&register) {
        Ok(None) => {}
        Ok(Some(found)) => {
            let vacant = record::await_vacancy(&register, found)?.context(RUNNING)?;
            let record = end(&register, vacant)?;
            forget_elsewhere(&record, site);
            let _ = StateFiles::of_user().and_then(|files| files.retire(record.job));
        }
        // It may be damaged, or another build's.
        Err(error) => {
            ensure!(record::falls_silent(&register), RUNNING);
            warn_user(&format!("{error:#}; any checkpoints on the nodes' own disks are left"));
        }
    }
    clear(job_dir).with_context(|| format!("cannot empty {}", job_dir.display()))
}

/// Says in the record that the job is over, which deposes a launcher that was only paused.
fn end(register: &Register, (version, mut record): (Version, JobRecord)) -> Result<JobRecord> {
    record.standing = record.standing.successor();
    record.exit_status.get_or_insert(STOPPED);
    record.holder = None;
    register.swap(version, &record::encode(&record))?;
    Ok(record)
}

fn forget_elsewhere(record: &JobRecord, site: &Site) {
    let stores = Vec::from_iter(record.stores.iter().filter(|name| !pool::is_local(name)));
    if stores.is_empty() || record.recipe.checkpoint_every.is_none() {
        return;
    }
    let left = match Pool::start(&record.recipe.nodes, record.recipe.key.as_ref(), site, true) {
        Ok(pool) => commit::forget(&pool, record, stores),
        Err(_) => stores,
    };
    if !left.is_empty() {
        let names = Vec::from_iter(left.into_iter().cloned()).join(", ");
        warn_user(&format!("cannot reach {names}: remove {:016x} from each --store", record.job.0));
    }
}

/// The directory may be one that the user keeps other things in. The record goes last, so that
/// this can be run again if it is cut short.
fn clear(job_dir: &Path) -> Result<()> {
    for name in pool::stores_in(job_dir)? {
        Store::demolish(&job_dir.join(name));
    }
    JobDir::clear(job_dir)?;
    record::clear(job_dir)?;
    let _ = std::fs::remove_dir(job_dir);
    Ok(())
}
