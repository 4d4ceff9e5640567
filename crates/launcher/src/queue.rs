//! `--queue`: runs in one allocation take turns, since each counts on all of its cores and memory.
//!
//! A turn is a lock on a file of the user's, so it ends with its launcher however that ends.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::{DirBuilderExt, FileExt, FileTypeExt};
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;
use std::{env, iter, process};

use anyhow::{Context, Result};
use rustix::fs::{FileType, fstat};
use tessellate_sys::process::Stat;

use crate::state_files::StateFiles;
use crate::{host_name, tell_user, warn_user};

/// The file of an allocation that has had no turn for this long is removed.
const FORGOTTEN: Duration = Duration::from_secs(30 * 86_400);

static TURN: OnceLock<File> = OnceLock::new();

/// Returns when it is this run's turn, or at once if waiting could last for ever.
pub fn await_turn() -> Result<()> {
    if may_be_fed_by_another() {
        warn_user("this run does not queue, since what writes to its pipe may be a run too");
        return Ok(());
    }
    let files = StateFiles::of_user().ok().filter(StateFiles::can_be_written);
    let directory = files.map_or_else(StateFiles::of_machine, Ok)?.directory().join("queues");
    let failure = || format!("cannot queue in {}", directory.display());
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory).with_context(failure)?;
    let name = tessellate_hosts::job_id().unwrap_or_else(host_name).replace('/', "_");
    let mut options = File::options();
    let file = options.read(true).write(true).create(true).open(directory.join(name));
    let mut file = file.with_context(failure)?;
    if file.try_lock().is_err() {
        let mut holder = String::new();
        file.read_to_string(&mut holder).with_context(failure)?;
        let parent = |&pid: &i32| Some(Stat::of(pid)?.relatives()[0]);
        if iter::successors(Some(process::id() as i32), parent).any(|it| signature(it) == holder) {
            return Ok(());
        }
        tell_user(format_args!("waiting for its turn, after {holder}"));
        file.lock().with_context(failure)?;
    }
    let own = signature(process::id() as i32);
    file.write_all_at(own.as_bytes(), 0)
        .and_then(|()| file.set_len(own.len() as u64))
        .with_context(failure)?;
    forget_old_queues(&directory);
    TURN.get_or_init(|| file);
    Ok(())
}

fn signature(pid: i32) -> String {
    format!("process {pid} on {}", host_name())
}

/// Of two runs with a pipe between them, neither could wait for the other to end.
fn may_be_fed_by_another() -> bool {
    let is_piped =
        fstat(std::io::stdin()).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_fifo());
    let names_pipe = |word| fs::metadata(word).is_ok_and(|it| it.file_type().is_fifo());
    is_piped || env::args_os().any(names_pipe)
}

fn forget_old_queues(directory: &Path) {
    for entry in directory.read_dir().into_iter().flatten().flatten() {
        let age =
            entry.metadata().and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
        if age.is_some_and(|it| it > FORGOTTEN) {
            let _ = fs::remove_file(entry.path());
        }
    }
}
