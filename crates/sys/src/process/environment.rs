//! A script may have cleared a run's environment. That is meant for the program, and the launcher
//! must still find its allocation, its commands and its settings.

use std::ffi::OsString;
use std::sync::OnceLock;
use std::{env, io};

static GIVEN: OnceLock<Vec<(OsString, OsString)>> = OnceLock::new();

/// As this process was started with it.
pub fn given() -> Vec<(OsString, OsString)> {
    GIVEN.get_or_init(|| env::vars_os().collect()).clone()
}

/// Takes on those of the tracer's variables that this process lacks. `TMPDIR` says where the program's
/// files are, so it is left out. Call it before any other thread has work.
pub fn complete_from_tracer() -> io::Result<()> {
    given();
    let tracer = procfs::process::Process::new(super::status("self")?.tracerpid);
    for (name, value) in tracer.and_then(|it| it.environ()).map_err(io::Error::other)? {
        if !name.is_empty() && name != "TMPDIR" && env::var_os(&name).is_none() {
            // SAFETY: the only other thread is the first, which waits for errands.
            unsafe { env::set_var(name, value) };
        }
    }
    Ok(())
}
