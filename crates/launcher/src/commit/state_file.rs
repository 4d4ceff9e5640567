//! A witness outside the job's directory, for a job whose stores are inside it.
//!
//! It is a file in the user's state directory that holds the record's revision. It outlives the
//! job, since a directory can come back after that too.

use std::io::{self, Write};
use std::path::PathBuf;
use std::{env, fs};

use tessellate_types::JobId;

/// `None` for a user without a home.
pub fn path(job: JobId) -> Option<PathBuf> {
    let given = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let state = given.or_else(|| Some(env::home_dir()?.join(".local/state")))?;
    Some(state.join(format!("tessellate/{:016x}", job.0)))
}

pub fn read(job: JobId) -> Option<u64> {
    fs::read_to_string(path(job)?).ok()?.parse().ok()
}

/// A late writer may lower it. That blunts the check until the next write, but fails no sound job.
pub fn write(job: JobId, revision: u64) -> io::Result<()> {
    let path = path(job).ok_or(io::ErrorKind::NotFound)?;
    let directory = path.parent().expect("it is in a directory of ours");
    fs::create_dir_all(directory)?;
    let mut draft = tempfile::NamedTempFile::new_in(directory)?;
    write!(draft, "{revision}")?;
    draft.as_file().sync_all()?;
    draft.persist(&path)?;
    fs::File::open(directory)?.sync_all()
}
