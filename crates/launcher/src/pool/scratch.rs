//! Where local nodes keep their stores when the job has no directory.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::{env, io};

use rustix::process::geteuid;
use tempfile::TempDir;

use super::local::name_of;

const PREFIX: &str = "tessellate-stores-";
/// Says from where its lock can be seen.
const VIEW: &str = "view";

/// A private directory. It is removed when this is dropped; or, if we are killed, by the next job.
pub struct Scratch {
    directory: TempDir,
    _lock: File,
}

impl Scratch {
    pub fn new() -> io::Result<Scratch> {
        for entry in fs::read_dir(env::temp_dir())?.flatten() {
            if entry.file_name().to_string_lossy().starts_with(PREFIX) {
                // Another launcher may be at the same work.
                let _ = remove_if_abandoned(&entry.path());
            }
        }
        let private = Permissions::from_mode(0o700);
        let directory = tempfile::Builder::new().prefix(PREFIX).permissions(private).tempdir()?;
        fs::write(directory.path().join(VIEW), view_of(directory.path())?)?;
        let lock = File::open(directory.path())?;
        // Where directories cannot be locked, none is ever taken for abandoned.
        let _ = lock.lock();
        Ok(Scratch { directory, _lock: lock })
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }
}

/// On a network file system, a directory's lock is seen only through the mount by which it was taken.
fn view_of(path: &Path) -> io::Result<String> {
    let machine = fs::read_to_string("/etc/machine-id").unwrap_or_default();
    Ok(format!("{} {} {}", crate::host_name(), machine.trim(), fs::metadata(path)?.dev()))
}

/// Stores are made after the lock is taken, so a directory without one may just be new.
fn remove_if_abandoned(path: &Path) -> io::Result<()> {
    let is_ours = fs::symlink_metadata(path)?.uid() == geteuid().as_raw();
    let is_ours = is_ours && fs::read_to_string(path.join(VIEW))? == view_of(path)?;
    if is_ours && path.join(name_of(0)).exists() && File::open(path)?.try_lock().is_ok() {
        fs::remove_dir_all(path)?;
    }
    Ok(())
}
