//! Under `--binary`, a run that turns itself into a script is over. The script runs natively in the
//! launcher's place, so that each run of the binary in it is a job again.

use std::ffi::OsStr;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tessellate_hostfs::Kind;
use tessellate_linux::Interrupted;
use tessellate_linux::calls::{Caller, Command, SigSet};
use tessellate_protocol::loan::Scope;
use tessellate_sys::child::Recipe;

use super::exec::{locate, recipe};
use crate::files::Description;
use crate::{Origin, OriginState};

type Test = Box<dyn Fn(&Path) -> bool + Send + Sync>;

/// A launcher runs one job.
static IS_WANTED: OnceLock<Test> = OnceLock::new();
static SUCCESSOR: Mutex<Option<Recipe<OwnedFd>>> = Mutex::new(None);

impl Origin {
    /// If the program replaces itself by one that `is_wanted`, its job ends instead.
    pub fn hand_back_if(is_wanted: impl Fn(&Path) -> bool + Send + Sync + 'static) {
        assert!(IS_WANTED.set(Box::new(is_wanted)).is_ok(), "it is said once");
    }

    /// What is to take the launcher's place, now that the job has ended with `status`.
    pub fn take_successor(status: u8) -> Option<Recipe<OwnedFd>> {
        SUCCESSOR.lock().take().filter(|_| status == tessellate_linux::calls::HANDED_BACK)
    }
}

/// False if the job is to load the program as usual, as when it has what no real process could take over.
pub(super) fn offer(
    job: &OriginState,
    caller: Caller,
    command: Command,
    blocked: SigSet,
) -> Result<bool, Interrupted> {
    let is_wanted = |test: &Test| locate(job, caller, &command.path).is_ok_and(|it| test(&it));
    // The launcher's names for descriptors are not the program's.
    let is_own_name = ["/proc", "/dev/fd"]
        .iter()
        .any(|it| Path::new(OsStr::from_bytes(&command.path)).starts_with(it));
    if !IS_WANTED.get().is_some_and(is_wanted)
        || is_own_name
        || job.files.may_have_record_locks(job.pid)
        || job.has_descendant()
        || !job.table.lock().children.is_empty()
    {
        return Ok(false);
    }
    let _exclusion = job.files.loans.exclude(Scope::Everything)?;
    let successor = recipe(job, caller, command, blocked).ok().and_then(|it| {
        let real = |(number, file)| Some((number, real_file(job, &file)?));
        let descriptors = it.descriptors.into_iter().map(real).collect::<Option<_>>()?;
        Some(Recipe { settings: it.settings, descriptors, cwd: real_file(job, &it.cwd)? })
    });
    let is_taken = successor.is_some();
    *SUCCESSOR.lock() = successor;
    Ok(is_taken)
}

/// `None` for what lasts only as long as the job.
fn real_file(job: &OriginState, file: &Arc<Description>) -> Option<OwnedFd> {
    if file.made_up.is_some() || file.made.is_some() || !file.unread.lock().is_empty() {
        return None;
    }
    match job.files.rollback.as_ref().filter(|_| file.kind == Kind::Stream) {
        Some(rollback) if !rollback.host.given.has(file.inode) => {
            let (streams, given) = (&rollback.host.streams, &rollback.host.given);
            let number = streams.number_of(file.inode).filter(|_| !streams.is_ahead(file.inode))?;
            given.input(number).or(given.output(number))?.try_clone().ok()
        }
        _ => file.as_fd().try_clone_to_owned().ok(),
    }
}
