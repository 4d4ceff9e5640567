//! Syncs files one by one, where a sync of their whole file system proves nothing: see [`Proof`].
//!
//! - The program's own file is asked when its description goes, since a closed file can forget.
//! - A name that no tracker answers for is synced, with its directory, before the next checkpoint or the exit.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::{Mutex, RwLock};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{FileType, OFlags, fdatasync, fstat};
use rustix::io::Errno;
use tessellate_hostfs::disk::{self, Proof};
use tessellate_hostfs::{Location, reopen_as_owner};
use tessellate_sys::descriptor::{take_write_error, with_own_table, write_out};

use super::LostWrite;

/// We hear of a name before the child has made its file, which it may never do.
const TIME_TO_APPEAR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Singly {
    /// Held while one is synced, so that the program cannot take its name away just before.
    names: Mutex<Unsynced>,
    /// Shared by those that may be about to hear of a failure.
    asking: RwLock<()>,
    lost: Mutex<Option<LostWrite>>,
}

#[derive(Default)]
struct Unsynced {
    /// Since the last cut.
    fresh: BTreeSet<Location>,
    /// From before it. Directories are among them.
    due: BTreeSet<Location>,
    unpinned: Vec<(Location, Instant)>,
    /// An inode that is watched stays in the cache, and with it the news of a failed write.
    /// Unlike a descriptor, a watch keeps no deleted file's room.
    pins: Option<OwnedFd>,
}

impl Singly {
    /// It is being written, made or removed.
    pub fn note(&self, name: &Location) {
        let proof = name.ancestors().skip(1).find_map(|it| Proof::at(it).ok());
        if !name.is_kernels() && !proof.is_some_and(Proof::has_whole_sync) {
            let mut names = self.names.lock();
            names.fresh.insert(name.clone());
            if proof == Some(Proof::Layer) {
                names.unpinned.push((name.clone(), Instant::now()));
            }
        }
    }

    /// For a rename or a link.
    pub fn note_alias(&self, from: &Location, to: &Location) {
        let names = self.names.lock();
        let old = [&names.fresh, &names.due].into_iter().flat_map(|it| within(it, from));
        let new = Vec::from_iter(old.map(|name| name.moved(from, to)));
        drop(names);
        new.iter().for_each(|name| self.note(name));
    }

    /// For every few seconds while children run, which is sooner than the kernel writes back.
    pub fn pin(&self) {
        let mut names = self.names.lock();
        for (name, since) in std::mem::take(&mut names.unpinned) {
            match names.pin(&name) {
                Ok(()) => {}
                Err(Errno::NOENT) if since.elapsed() > TIME_TO_APPEAR => {}
                Err(Errno::NOENT) => names.unpinned.push((name, since)),
                // There may be no watch left for us.
                Err(_) => _ = with_own_table(|| Ok(self.sync_name(&name))),
            }
        }
    }

    /// No child may be running.
    pub fn cut(&self) {
        let mut names = self.names.lock();
        for name in std::mem::take(&mut names.fresh) {
            names.due.extend(name.parent().map(Location::from));
            names.due.insert(name);
        }
    }

    /// The program runs on while a checkpoint is saved, and a rollback would bring that name back.
    pub fn will_change(&self, name: &Location) {
        let mut names = self.names.lock();
        let due = Vec::from_iter(within(&names.due, name).cloned());
        if !due.is_empty() {
            let sync = || due.iter().try_for_each(|it| self.sync_name(it));
            match with_own_table(sync) {
                Ok(()) => due.iter().for_each(|it| _ = names.due.remove(it)),
                Err(error) => self.note_lost(name, &error),
            }
        }
    }

    /// For all that came before the last cut. An error that is not a [`LostWrite`] may pass.
    pub fn sync(&self) -> Result<()> {
        let sync_due = || {
            loop {
                let mut names = self.names.lock();
                let Some(name) = names.due.first() else { return Ok(()) };
                self.sync_name(name)?;
                names.due.pop_first();
                parking_lot::MutexGuard::unlock_fair(names);
            }
        };
        if !self.names.lock().due.is_empty() {
            with_own_table(sync_due).context("cannot open a file to sync it")?;
        }
        let mut names = self.names.lock();
        if names.fresh.is_empty() && names.due.is_empty() {
            (names.unpinned, names.pins) = Default::default();
        }
        drop((names, self.asking.write()));
        self.lost.lock().clone().map_or(Ok(()), |lost| Err(lost.into()))
    }

    /// For a description that the program has opened to write, and can no longer ask itself.
    pub fn let_go(&self, writer: BorrowedFd) {
        let _under_way = self.asking.read();
        if fstat(writer).is_ok_and(|it| it.st_nlink == 0) {
            return;
        }
        if let Some(error) = await_writes(writer).err().filter(disk::is_lost_write) {
            self.note_lost(&Location::shown(writer), &error);
        }
    }

    /// Fails only if it cannot be opened. What we close must release none of the program's locks.
    fn sync_name(&self, name: &Location) -> io::Result<()> {
        let open = || {
            let Some(found) = name.find()? else { return Ok(None) };
            let kind = FileType::from_raw_mode(fstat(&found)?.st_mode);
            let open = || reopen_as_owner(&found, OFlags::RDONLY);
            (kind.is_file() || kind.is_dir()).then(open).transpose()
        };
        match open() {
            Ok(Some(file)) => disk::sync(file).unwrap_or_else(|it| self.note_lost(name, &it)),
            Ok(None) | Err(Errno::ACCESS | Errno::PERM | Errno::STALE) => {}
            Err(errno) => return Err(errno.into()),
        }
        Ok(())
    }

    fn note_lost(&self, name: &Path, error: &io::Error) {
        let text = format!("a write to {} has failed: {error}", name.display());
        self.lost.lock().get_or_insert(LostWrite(text));
    }
}

impl Unsynced {
    fn pin(&mut self, name: &Path) -> rustix::io::Result<()> {
        let pins = self.pins.take().map_or_else(|| inotify::init(CreateFlags::CLOEXEC), Ok)?;
        let events = WatchFlags::DELETE_SELF | WatchFlags::DONT_FOLLOW;
        inotify::add_watch(self.pins.insert(pins), name, events).map(drop)
    }
}

/// Fails if a write to the file has, and this description has yet to hear of it. Where nothing else
/// would tell of a later failure, it first waits for the writes that are under way.
pub fn await_writes(file: impl AsFd) -> io::Result<()> {
    match Proof::of(&file) {
        Proof::Disk => take_write_error(file.as_fd()),
        // A layer's own inode has no pages, and NFS may yet refuse what it has not committed.
        Proof::Layer | Proof::Nfs => Ok(fdatasync(file)?),
        Proof::Unknown => write_out(file.as_fd()),
    }
}

/// That name and those below it.
pub(super) fn within<'a>(
    names: &'a BTreeSet<Location>,
    top: &Location,
) -> impl Iterator<Item = &'a Location> {
    names.get(top).into_iter().chain(names.range(top.below()))
}
