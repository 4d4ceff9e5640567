//! Finds the program that a job is to run.

use std::ffi::OsStr;
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{env, fmt, io};

use rustix::fs::Access;
use tessellate_linux::loader;

/// Why a program cannot be run, in one line, with the exit status that a shell would give.
#[derive(Debug)]
pub struct CannotRun {
    /// 127 if it was not found, else 126.
    pub status: u8,
    pub message: String,
}

impl fmt::Display for CannotRun {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for CannotRun {}

/// Searches `PATH` as a shell does, and checks that what it finds can be loaded.
pub fn resolve_program(name: &OsStr) -> Result<PathBuf, CannotRun> {
    let fail = |status, reason: &dyn fmt::Display| CannotRun {
        status,
        message: format!("{}: {reason}", name.display()),
    };
    let path =
        search(name).ok_or_else(|| fail(127, &format!("not found: {}", how_to_find(name))))?;
    check_executable(&path)
        .and_then(|()| check_format(&path))
        .map_err(|error| fail(126, &error))?;
    Ok(path)
}

fn how_to_find(name: &OsStr) -> String {
    let has = |byte| name.as_bytes().contains(&byte);
    if has(b' ') {
        "give the program and its arguments as separate words, without quotes".into()
    } else if has(b'=') {
        "set variables before `tessellate`, which passes them on".into()
    } else if has(b'/') {
        "check the path".into()
    } else if Path::new(name).is_file() {
        format!("for the file in this directory, write ./{}", name.display())
    } else {
        "give its path, or add its directory to PATH".into()
    }
}

/// The first match that is executable, or else the first that exists.
fn search(name: &OsStr) -> Option<PathBuf> {
    if name.as_bytes().contains(&b'/') {
        return Some(PathBuf::from(name)).filter(|path| path.try_exists().unwrap_or(true));
    }
    let directories = env::var_os("PATH").unwrap_or_else(|| "/bin:/usr/bin".into());
    let candidates = env::split_paths(&directories).map(|directory| directory.join(name));
    candidates.filter(|path| path.is_file()).min_by_key(|path| check_executable(path).is_err())
}

fn check_format(path: &Path) -> io::Result<()> {
    let (file, mut head) = (File::open(path)?, Vec::new());
    (&file).take(loader::HEAD_LEN as u64).read_to_end(&mut head)?;
    loader::check(&head, file.metadata()?.len()).map_err(io::Error::other)
}

fn check_executable(path: &Path) -> io::Result<()> {
    if !path.metadata()?.is_file() {
        return Err(io::Error::other("not a regular file"));
    }
    rustix::fs::access(path, Access::EXEC_OK)
        .map_err(|errno| io::Error::other(format!("{errno}: if it is a program, `chmod +x` it")))
}
