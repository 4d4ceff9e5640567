//! Keeps a launcher that has been replaced from changing any name, whenever it wakes.
//!
//! Each epoch has an empty directory in the undo directory, and changes names only by paths that
//! lead into it and up again to the root. A successor removes it first of all. No clock is involved:
//! the kernel checks the epoch, in the same call that makes the change.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, open};
use rustix::io::fcntl_dupfd_cloexec;
use tessellate_hostfs::{Location, SHORTCUT, disk, is_silly_name};
use tessellate_sys::ours::{self, Held};
use tessellate_sys::process::first_thread;
use tessellate_types::Epoch;

use super::spare::Spare;
use super::tally::Tally;

const PREFIX: &str = "epoch-";
/// A tool with our id, in another container, has no descriptor this high.
const HIGH_NUMBER: i32 = 700;
const LOOKOUT_PAUSE: Duration = Duration::from_millis(250);
/// A successor leaves so long for a [lookout](Fence::lookout) to see it, and to kill the children.
pub const LOOKOUT_TIME: Duration = Duration::from_secs(2);
const FINISHED: &str = "finished";
/// What the job has left, if its record has no room for the list.
pub const OUTPUT_LIST: &str = "outputs";
/// Begins the names of the copies of a finished job's redirected output.
pub const OUTPUT_COPY: &str = "output-copy-";

pub struct Fence {
    pub epoch: Epoch,
    /// Whether a launcher might need the directory after this machine has lost power.
    pub is_durable: bool,
    pub spare: Mutex<Spare>,
    pub(crate) tally: Tally,
    directory: PathBuf,
    /// The same. Its log says what the next rollback writes, so nobody else may put another in its place.
    held: Held,
    gate: PathBuf,
    /// The way to the root through the gate.
    root: PathBuf,
    /// Where that way ends, if it takes the shortcut.
    open_root: Option<OwnedFd>,
}

impl Fence {
    pub fn raise(
        directory: &Path,
        epoch: Epoch,
        is_durable: bool,
        spare: Option<PathBuf>,
    ) -> Result<Fence> {
        let mut held =
            ours::hold(directory).with_context(|| format!("using {}", directory.display()))?;
        // So that it serves a thread with a table of descriptors of its own too.
        if let Ok(rest) = held.path.strip_prefix("/proc/thread-self") {
            let holder = first_thread::holder_of_descriptors()?;
            held.path = Path::new("/proc/self/task").join(holder).join(rest);
        }
        let gate = held.path.join(format!("{PREFIX}{}", epoch.0));
        let root = gate.join(PathBuf::from_iter(directory.iter().map(|_| "..")));
        let (directory, spare) = (directory.to_owned(), Spare::at(spare).into());
        let (tally, open_root) = Default::default();
        let mut fence =
            Fence { epoch, is_durable, spare, tally, directory, held, gate, root, open_root };
        match fs::create_dir(&fence.gate) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            made => made.with_context(|| format!("making {}", fence.gate.display()))?,
        }
        if let Err(error) = fence.remove_others() {
            let _ = fs::remove_dir(&fence.gate);
            return Err(error);
        }
        if fence.held.path != fence.directory {
            fence.take_shortcut()?;
        }
        super::upgrade(&fence).context("converting the undo log of an earlier release")?;
        Ok(fence)
    }

    /// Whoever can move the directory deeper would make a climb from it end in a tree of their own.
    /// This link leads to the root wherever it is, and nowhere for any other process that walks here.
    fn take_shortcut(&mut self) -> Result<()> {
        let is_older = |name: &String| {
            let epoch = name.split('-').next().and_then(|it| it.parse::<u32>().ok());
            epoch.is_some_and(|it| it < self.epoch.0)
        };
        for name in self.list(SHORTCUT)?.into_iter().filter(is_older) {
            remove_if_there(&self.own(format!("{SHORTCUT}{name}")))?;
        }
        let root = open("/", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let root = fcntl_dupfd_cloexec(&root, HIGH_NUMBER).unwrap_or(root);
        let (thread, number) = (first_thread::holder_of_descriptors()?, root.as_raw_fd());
        let target = Path::new("/proc/self/task").join(&thread).join(format!("fd/{number}"));
        let link = self.own(format!("{SHORTCUT}{}-{}-{number}", self.epoch.0, thread.display()));
        // Where none can be made, as on a full disk, the climb must do.
        if symlink(target, &link).is_ok() || link.is_symlink() {
            (self.root, self.open_root) = (link, Some(root));
        }
        Ok(())
    }

    /// Ours is there already, so of two launchers that race, at least one sees the other.
    fn remove_others(&self) -> Result<()> {
        let ensure_unfinished = || {
            ensure!(!self.held.path.join(FINISHED).try_exists()?, "the job has already ended");
            Ok(())
        };
        ensure_unfinished()?;
        let epochs: Vec<u32> = self.list(PREFIX)?.iter().flat_map(|it| it.parse()).collect();
        ensure!(epochs.iter().all(|&it| it <= self.epoch.0), "another launcher has taken over");
        for older in epochs.iter().filter(|&&it| it < self.epoch.0) {
            remove_if_there(&self.held.path.join(format!("{PREFIX}{older}")))?;
        }
        ensure_unfinished()
    }

    /// If this passes, any successor will see all that we wrote to the directory before it.
    pub fn check(&self) -> Result<()> {
        tessellate_sys::revalidate(&self.directory);
        fs::symlink_metadata(&self.gate).context("another launcher has taken over")?;
        // A successor would go by the name.
        let inode = |path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
        let is_in_place =
            self.held.path == self.directory || inode(&self.held.path) == inode(&self.directory);
        ensure!(is_in_place, "{} has been moved or replaced", self.directory.display());
        Ok(())
    }

    /// Returns what waits until a later epoch has raised its fence. It needs no descriptor or lock of ours.
    pub fn lookout(&self) -> Option<impl FnOnce() + Send + use<>> {
        let (directory, own) = (self.directory.clone(), self.epoch.0);
        let is_later = move |it: fs::DirEntry| {
            let epoch =
                it.file_name().to_str().and_then(|it| it.strip_prefix(PREFIX)?.parse().ok());
            epoch > Some(own)
        };
        let gate = directory.join(format!("{PREFIX}{own}"));
        self.is_durable.then_some(move || {
            // A disk that is only away for a while must cost no child its life.
            while gate.exists()
                || !fs::read_dir(&directory).into_iter().flatten().flatten().any(is_later)
            {
                sleep(LOOKOUT_PAUSE);
                tessellate_sys::revalidate(&directory);
            }
        })
    }

    /// The way to an absolute path.
    pub fn through(&self, path: &Path) -> PathBuf {
        let mut fenced = self.root.clone().into_os_string();
        fenced.push(path);
        fenced.into()
    }

    /// The way to a file in the undo directory.
    pub fn own(&self, name: impl AsRef<Path>) -> PathBuf {
        self.gate.join("..").join(name)
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// What follows `prefix` in the directory's names, sorted.
    pub fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.held.path)? {
            let name = entry?.file_name();
            names.extend(name.to_string_lossy().strip_prefix(prefix).map(String::from));
        }
        names.sort();
        Ok(names)
    }

    pub fn scratch_file(&self) -> io::Result<File> {
        tempfile::tempfile_in(&self.held.path)
    }

    pub fn device(&self) -> io::Result<u64> {
        Ok(fs::metadata(&self.held.path)?.dev())
    }

    pub fn sync(&self, file: &File) -> io::Result<()> {
        if self.is_durable { file.sync_all() } else { Ok(()) }
    }

    pub fn sync_directory(&self) -> io::Result<()> {
        if self.is_durable { File::open(&self.held.path)?.sync_all() } else { Ok(()) }
    }

    /// Those that have gone, or that we may not read, cannot be synced.
    pub fn sync_directories(&self, paths: &BTreeSet<Location>) -> io::Result<()> {
        use ErrorKind::{InvalidFilename, NotADirectory, NotFound, PermissionDenied};
        for path in paths.iter().filter(|_| self.is_durable) {
            match File::open(path.join(".")).map_err(|error| (error.kind(), error)) {
                Err((NotFound | NotADirectory | PermissionDenied | InvalidFilename, _)) => {}
                Err((_, error)) if error.raw_os_error() == Some(libc::ELOOP) => {}
                directory => disk::sync(directory.map_err(|(_, error)| error)?)?,
            }
        }
        Ok(())
    }

    /// From now on nobody rolls the job back.
    pub fn mark_finished(&self) -> Result<()> {
        self.check()?;
        File::create(self.own(FINISHED))?;
        self.sync_directory()?;
        self.check()
    }

    /// The mark, the list and the output's copies stay, for a launcher that comes after the job has ended.
    pub fn clear_directory(&self) -> Result<()> {
        self.spare.lock().remove();
        self.tally.remove();
        let can_go = |name: &String| {
            name != FINISHED
                && name != OUTPUT_LIST
                && !name.starts_with(OUTPUT_COPY)
                && !is_silly_name(name.as_ref())
        };
        for name in self.list("")?.into_iter().filter(can_go) {
            remove_if_there(&self.held.path.join(name))?;
        }
        Ok(())
    }
}

pub fn remove_if_there(path: &Path) -> io::Result<()> {
    let is_gate = path.file_name().is_some_and(|it| it.to_string_lossy().starts_with(PREFIX));
    // In format 1 it is a link to the root.
    match if is_gate && !path.is_symlink() { fs::remove_dir(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;
    use std::process::Command;

    use super::*;

    #[test]
    fn a_fence_that_others_move_deeper_leads_to_the_same_names_until_it_is_taken_over() {
        let scratch = tempfile::tempdir().unwrap();
        let [home, deeper, file] = ["job", "a/b/job", "file"].map(|it| scratch.path().join(it));
        fs::set_permissions(&scratch, fs::Permissions::from_mode(0o777)).unwrap();
        ours::make_directory(&home).and(ours::make_directory(&deeper)).unwrap();
        let fence = Fence::raise(&home, Epoch(0), false, None).unwrap();
        fs::rename(&home, &deeper).unwrap();
        fs::write(fence.through(&file), "").unwrap();
        assert!(file.exists() && fence.check().is_err());

        let walk = ["-mindepth", "1", "-maxdepth", "1", "-type", "d", "!", "-name", "epoch-0"];
        let found = Command::new("find").arg("-L").arg(&deeper).args(walk).output().unwrap();
        assert_eq!(found.stdout, b"");

        let _successor = Fence::raise(&deeper, Epoch(1), false, None).unwrap();
        fs::remove_file(fence.through(&file)).unwrap_err();
    }
}
