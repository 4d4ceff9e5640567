//! Tells a job's directory that has come back from an old disk from one that is up to date.
//!
//! Such a directory names an old checkpoint, or none. Even if it names the last, its undo log lacks
//! the files that the job touched later. Nothing in it can show that, so there are three rules.
//!
//! 1. No *witness* may have heard of a later revision than the record's. The stores are told it, and
//!    the user's [`StateFiles`]. If the stores are inside the directory, and one snapshot would take all
//!    those back, so are the machine's and an [`Xattr`]. A record in etcd is never old, so there the undo log
//!    has a stamp of the revision, which is held to the same rule.
//!    The undo log itself notes each of its records in one of those state files' directories.
//! 2. Every witness can lag or be lost. So a directory whose seal does not show it to be the
//!    original is used only on the user's word.
//! 3. With no witness left, its [`Trust`] has the undo log halt at a file that a forgotten run wrote.
//!
//! `journal/failures/stops-and-old-directories.md` names the test that fails without each.

mod xattr;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};
use std::{io, thread};

use anyhow::{Error, Result, anyhow};
use parking_lot::Mutex;
use tessellate_rollback::{Trust, note_lack_of_witnesses};
use tessellate_store::{Client, Routine};
use tessellate_sys::ours;
use tessellate_types::{Epoch, JobId};
pub use xattr::Xattr;

use crate::job_dir::{JobDir, is_local};
use crate::record::{BEAT, Deposed, JobRecord, Keeper};
use crate::state_files::{Entry, Rank, START, StateFiles};
use crate::warn_user;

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
    let places = [StateFiles::of_user(), StateFiles::of_machine()].into_iter().flatten();
    let noted = places.map(|files| files.revision(record.job));
    let noted = noted.chain(Xattr::find(&record).map(|it| it.revision)).max().unwrap_or(0);
    if record.revision < noted && !keeper.trusts_copy {
        return Err(Outdated(anyhow!(
            "the job's directory is older than the job's last run, as if from a backup: put the \
             newer one back; or, once the job's files are as old as it is, add --trust-copy to \
             `tessellate resume`"
        )));
    }
    let witnessed = if keeper.trusts_copy { witnessed } else { witnessed.max(noted) };
    keeper.stamp.iter().try_for_each(|stamp| stamp.check(&record, witnessed)).map_err(Outdated)?;
    if keeper.job_dir.as_deref().is_some_and(|it| JobDir::may_be_copy(it, record.job))
        && !keeper.trusts_copy
    {
        return Err(Outdated(anyhow!(
            "the job's directory is a copy, or has lost its seal, and may be out of date: if it was \
             made after the job last ran, add --trust-copy to `tessellate resume`"
        )));
    }
    if record.revision < noted {
        // The user has chosen this directory, so from now on it is the other one that is old.
        keeper.update(|record| record.revision = noted + 1).map_err(Outdated)?;
    }
    Ok(())
}

/// One snapshot may have taken the directory back along with all who would know better. Ask before
/// this launcher reports anything.
pub fn trust_in_directory(keeper: &Keeper) -> Trust {
    let record = keeper.record();
    let is_witness = |files: StateFiles| {
        files.revision(record.job) > 0
            && device(files.directory()) != keeper.job_dir.as_deref().and_then(device)
    };
    let holds_stores = record.stores.iter().any(|name| is_local(name));
    match holds_stores && !StateFiles::of_user().is_ok_and(is_witness) {
        _ if keeper.trusts_copy => Trust::Vouched,
        true => Trust::Unwitnessed,
        false => Trust::Witnessed,
    }
}

/// For a launcher that has taken a job over, before it reports anything. `has_other` is whether
/// there is a witness among the nodes.
pub fn note_if_none_is_left(keeper: &Keeper, has_other: bool) -> io::Result<()> {
    let (record, Some(job_dir)) = (keeper.record(), &keeper.job_dir) else { return Ok(()) };
    let mut places = [StateFiles::of_user(), StateFiles::of_machine()].into_iter().flatten();
    if has_other
        || device(record.recipe.working_directory.as_ref()) == device(job_dir)
        || places.any(|it| it.revision(record.job) > 0 && device(it.directory()) != device(job_dir))
        || Xattr::find(&record).is_some()
    {
        return Ok(());
    }
    note_lack_of_witnesses(&JobDir::undo_directory(job_dir, record.job))
}

/// Reports the record's present revision. One store that hears it is enough, so it cannot fail.
pub fn report(client: &Client, keeper: &Keeper, stores: &[impl AsRef<str>]) {
    if let Some(revision) = keeper.settled_revision() {
        note_outside(keeper, Some(revision));
        client.everywhere::<()>(stores, Routine::Witness(revision));
    }
}

/// For a trusted launcher. It renews the seal and the job's state file, or retires that at the end.
pub fn report_outside(keeper: &Keeper) {
    let is_over = keeper.record().exit_status.is_some();
    note_outside(keeper, (!is_over).then(|| keeper.settled_revision()).flatten());
}

/// For when no program runs. It reaches a launcher on another machine, if one snapshot could take
/// back every other witness but not the job's output.
pub fn leave_revision(keeper: &Keeper) {
    let (record, own) = (keeper.record(), keeper.job_dir.as_deref().and_then(device));
    if record.stores.iter().any(|name| is_local(name))
        && record.recipe.checkpoint_every.is_some()
        && device(record.recipe.working_directory.as_ref()) != own
        && !StateFiles::of_user().is_ok_and(|it| device(it.directory()) != own)
        && let Some(revision) = keeper.settled_revision()
    {
        let _ = Xattr { revision }.leave(&record);
    }
}

/// The state file must never be ahead of the job's directory, so it is told only what is `settled`.
fn note_outside(keeper: &Keeper, settled: Option<u64>) {
    static WARNING: Once = Once::new();
    // Or a late report could bring the file back.
    static IN_TURN: Mutex<()> = Mutex::new(());
    let (_turn, record) = (IN_TURN.lock(), keeper.record());
    let Some(job_dir) = keeper.job_dir.clone() else { return };
    let holds_stores =
        record.recipe.checkpoint_every.is_some() && record.stores.iter().any(|name| is_local(name));
    if holds_stores {
        let _ = note_on_machine(&record, &job_dir, settled);
    }
    if record.exit_status.is_some() {
        Xattr::remove(&record);
    }
    let written = match record.exit_status {
        Some(_) => StateFiles::of_user().and_then(|files| files.retire(record.job, true)),
        None => {
            keeper.renew_seal();
            StateFiles::of_user().and_then(|files| {
                let revision = || settled.unwrap_or_else(|| files.revision(record.job));
                let revision =
                    if record.recipe.checkpoint_every.is_some() { revision() } else { 0 };
                let checkpoint = rank(&record);
                files.write(&Entry { job: record.job, revision, checkpoint, job_dir })
            })
        }
    };
    if let Some(error) = written.err().filter(|_| holds_stores) {
        WARNING.call_once(|| {
            warn_user(&format!(
                "cannot write in ~/.local/state ({error}), so an old snapshot of the job's \
                 directory would go unnoticed: set XDG_STATE_HOME"
            ))
        });
    }
}

/// Only if nothing else would outlast a rollback of the job's file system.
fn note_on_machine(record: &JobRecord, job_dir: &Path, settled: Option<u64>) -> io::Result<()> {
    let (files, own) = (StateFiles::of_machine()?, device(job_dir));
    let is_apart = |files: &StateFiles| device(files.directory()) != own;
    match settled {
        _ if record.exit_status.is_some() => files.retire(record.job, true),
        Some(revision)
            if is_apart(&files) && !StateFiles::of_user().is_ok_and(|it| is_apart(&it)) =>
        {
            ours::make_directory(files.directory())?;
            ours::check_owner(files.directory())?;
            files.write(&Entry {
                job: record.job,
                revision,
                checkpoint: rank(record),
                job_dir: job_dir.into(),
            })
        }
        _ => Ok(()),
    }
}

/// Where the undo log can note how far it has come, out of reach of a snapshot of the job's directory.
pub fn tallies(job_dir: &Path, job: JobId) -> Vec<PathBuf> {
    let places = [StateFiles::of_user(), StateFiles::of_machine()].into_iter().flatten();
    let apart =
        places.filter(|it| device(it.directory()) != device(job_dir) && it.can_be_written());
    // The first is written, and anybody could make the machine's while it is not there.
    let is_ours = |it: &Path| ours::make_directory(it).and_then(|_| ours::check_owner(it)).is_ok();
    apart.skip_while(|it| !is_ours(it.directory())).map(|it| it.tally(job)).collect()
}

/// That of the nearest directory, if it is not there yet.
fn device(path: &Path) -> Option<u64> {
    path.ancestors().find_map(|it| it.metadata().ok()).map(|it| it.dev())
}

pub fn rank(record: &JobRecord) -> Rank {
    record.standing.saved.map_or(START, |it| (it.manifest.segment.epoch, it.checkpoint))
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
        while goes_on() && !keeper.update(|_| ()).is_err_and(|error| error.is::<Deposed>()) {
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
