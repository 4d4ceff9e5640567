//! The program's file locks stay held while its launcher lives. Any that were lost are taken again
//! before a file changes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use rustix::fs::{self, FlockOperation, OFlags};
use tessellate_hostfs::{Inode, Location, examine, inode_of, reopen_as_owner};
use tessellate_rollback::{Key, LockedFile, Mark, Unclosed};
use tessellate_sys::descriptor::lock_range;

use super::kernel::Info;
use super::{Index, Lock, Object, SavedDescription, SavedDescriptors};
use crate::Host;
use crate::files::{Description, Files, Rollback};

/// A checkpoint's locks, as a restore begins.
#[derive(Default)]
pub struct HeldLocks {
    /// The descriptions that have them.
    pub(super) holders: BTreeMap<Index, Unclosed>,
    /// The checkpoint's files that others may have had locked since.
    pub lost: BTreeSet<Key>,
}

impl HeldLocks {
    /// The holder, if the program can have it back. It cannot if the program has since removed the
    /// name by which it was opened: it would never show that name again, nor follow a rename.
    pub(super) fn serving(&self, index: Index, saved: &SavedDescription) -> Option<&Unclosed> {
        let holder = self.holders.get(&index)?;
        if saved.name().is_some() && Location::of(holder).is_none() {
            release_own_locks(holder.as_fd());
            return None;
        }
        Some(holder)
    }
}

impl Files {
    /// For when an epoch is over, and the program is not. Its deleted files are kept too.
    pub fn keep_locks(&self) {
        let Some(Rollback { host, tracker }) = &self.rollback else { return };
        let mut all = self.kept_open.lock().clone();
        for table in self.tables.read().values() {
            all.extend(table.lock().iter().map(|it| it.1.file.clone()));
        }
        all.extend(
            self.mapped.all().0.into_values().flat_map(|it| [Some(it.reader), it.writer]).flatten(),
        );
        all.sort_by_key(|it| it.as_raw_fd());
        all.dedup_by_key(|it| it.as_raw_fd());
        let deleted = all.iter().filter_map(|file| {
            let held = file.held.get().filter(|it| it.state.lock().is_orphan)?;
            Some((held.key, file.clone() as Unclosed))
        });
        let deleted = BTreeMap::from_iter(deleted);
        if !deleted.is_empty() {
            tracker.ledger.lock().deleted = deleted;
        }
        if !self.has_locks.load(Relaxed) {
            return;
        }
        let can_keep = |it: &&Arc<Description>| {
            host.locks.are_kept_on(it.inode) || host.locks.has_room(all.len())
        };
        for file in all.iter().filter(can_keep).filter(|it| !locks_of(it.as_fd()).is_empty()) {
            let locked_in = file.held.get().and_then(|it| it.state.lock().watch.locked_in);
            host.locks.keep(file.inode, locked_in);
        }
        all.into_iter().for_each(|file| host.locks.close(file.inode, file));
    }
}

impl SavedDescriptors {
    pub fn open_files(&self) -> BTreeSet<Key> {
        self.descriptions.iter().filter_map(SavedDescription::key).collect()
    }

    /// `cut` is the checkpoint's. It changes no file.
    pub fn hold_locks(&self, host: &Host, cut: Mark) -> Result<HeldLocks> {
        let (mut held, mut kept) = (HeldLocks::default(), host.locks.files());
        let locked = self.descriptions.iter().enumerate().filter(|it| !it.1.locks.is_empty());
        let (mut lacking, mut lost) = (Vec::new(), Vec::new());
        for (index, saved) in locked {
            match saved.take_holder(&mut kept) {
                Some((holder, locked_in)) => {
                    let has_changed = locks_of(holder.as_fd()) != saved.locks;
                    if has_changed {
                        let taken = saved.locks.iter().try_for_each(|it| it.take(holder.as_fd()));
                        taken.with_context(|| is_taken(&Location::shown(&holder)))?;
                    }
                    lost.extend((has_changed || locked_in >= Some(cut)).then_some(saved));
                    held.holders.insert(index, holder);
                }
                None => lacking.push((index, saved)),
            }
        }
        for (index, saved) in lacking {
            lost.push(saved);
            // The program may have locked the file anew, by a description that would be in the way.
            let rivals =
                kept.values().flat_map(|it| &it.unclosed).filter(|it| saved.is_of(it.as_fd()));
            rivals.for_each(|it| release_own_locks(it.as_fd()));
            if host.locks.has_room(self.descriptions.len()) {
                held.holders.extend(saved.lock_again(host)?.map(|it| (index, it)));
            }
        }
        lost.retain(|it| {
            !host.given.slots().values().any(|slot| {
                host.given.came_locked(slot.inode)
                    && slot.is_attached
                    && it.is_of(slot.file.as_fd())
            })
        });
        held.lost = lost.iter().filter_map(|it| it.key()).collect();
        let is_whole = |it: &Lock| it.is_exclusive && (it.start, it.len) == (0, 0);
        let whole = self.descriptions.iter().filter(|it| it.locks.iter().any(is_whole));
        *host.locks.exclusive.lock() =
            whole.filter_map(|it| it.key()).filter(|it| !held.lost.contains(it)).collect();
        *host.locks.lost.lock() = lost.iter().filter_map(|it| it.name()).cloned().collect();
        Ok(held)
    }

    /// Leaves just the checkpoint's locks, once `all` have taken theirs.
    pub(super) fn drop_later_locks(
        &self,
        all: &[Arc<Description>],
        held: &HeldLocks,
        host: &Host,
    ) -> Result<()> {
        for (inode, LockedFile { unclosed, .. }) in host.locks.files() {
            let same = self.descriptions.iter().zip(all).filter(|it| it.1.inode == inode);
            let posix =
                same.flat_map(|(saved, file)| saved.locks.iter().map(move |it| (*it, file)));
            let mut posix = Vec::from_iter(posix.filter(|it| it.0.command == Some(libc::F_SETLK)));
            posix.sort_by_key(|it| it.0.start);
            let Some(&(_, file)) = posix.first() else { continue };
            let is_wanted = |it: &&Unclosed| {
                let mut holders = held.holders.iter().filter(|own| Arc::ptr_eq(own.1, it));
                holders.any(|(&index, _)| held.serving(index, &self.descriptions[index]).is_some())
            };
            // The kernel lists a lock under the description that first took it, and a checkpoint
            // asks only the program's.
            let strays =
                unclosed.iter().filter(|it| !is_wanted(it)).flat_map(|it| locks_of(it.as_fd()));
            for stray in strays.filter(|it| it.command == Some(libc::F_SETLK)) {
                set_range(file.as_fd(), libc::F_SETLK, libc::F_UNLCK, (stray.start, stray.len))?;
                let taken = posix.iter().try_for_each(|(lock, file)| lock.take(file.as_fd()));
                taken.with_context(|| {
                    format!("{}: taking its lock again", Location::shown(file).display())
                })?;
            }
            let mut free_from = Some(0);
            for (Lock { start, len, .. }, _) in posix {
                if let Some(from) = free_from.filter(|&it| it < start) {
                    set_range(file.as_fd(), libc::F_SETLK, libc::F_UNLCK, (from, start - from))?;
                }
                free_from = start.checked_add(len).filter(|_| len > 0);
            }
            free_from
                .map(|it| set_range(file.as_fd(), libc::F_SETLK, libc::F_UNLCK, (it, 0)))
                .transpose()?;
            if !host.given.has(inode) {
                unclosed
                    .iter()
                    .filter(|it| !is_wanted(it))
                    .for_each(|it| release_own_locks(it.as_fd()));
            }
            file.held.get().into_iter().for_each(|it| it.keep_open(unclosed.clone()));
        }
        Ok(())
    }
}

impl SavedDescription {
    fn key(&self) -> Option<Key> {
        if let Object::File { key, .. } = self.object { Some(key) } else { None }
    }

    fn name(&self) -> Option<&Location> {
        if let Object::Named(name) | Object::File { given: None, name: Some(name), .. } =
            &self.object
        {
            return Some(name);
        }
        None
    }

    fn is_of(&self, file: BorrowedFd) -> bool {
        examine(file).is_ok_and(|status| {
            self.attributes.are_of(&status, false)
                || self.name().is_some_and(|it| it.leads_to(Inode::of_statx(&status)))
        })
    }

    /// Those of its flags that are settled when it is opened.
    fn access(&self) -> OFlags {
        OFlags::from_bits_retain(self.former.flags) & (OFlags::ACCMODE | OFlags::SYNC)
    }

    /// One that is like this but for its record locks, and when the program last changed a lock on
    /// its file. Those cannot pass to another description without a gap.
    fn take_holder(
        &self,
        kept: &mut BTreeMap<Inode, LockedFile>,
    ) -> Option<(Unclosed, Option<Mark>)> {
        let is_record = |it: &Lock| it.command == Some(libc::F_SETLK);
        let own = |all: &[Lock]| Vec::from_iter(all.iter().copied().filter(|it| !is_record(it)));
        let likeness = |it: &Unclosed| {
            let access = fs::fcntl_getfl(it).map(|it| it & (OFlags::ACCMODE | OFlags::SYNC));
            let locks = locks_of(it.as_fd());
            let is_alike =
                access == Ok(self.access()) && !locks.is_empty() && own(&locks) == own(&self.locks);
            is_alike.then(|| locks == self.locks)
        };
        let mut same = kept
            .values_mut()
            .filter(|it| it.unclosed.first().is_some_and(|it| self.is_of(it.as_fd())));
        same.find_map(|it| {
            let alike =
                it.unclosed.iter().enumerate().filter_map(|(at, it)| Some((likeness(it)?, at)));
            Some((it.unclosed.remove(alike.max()?.1), it.locked_in))
        })
    }

    /// `None` if that must wait until the file is back.
    fn lock_again(&self, host: &Host) -> Result<Option<Unclosed>> {
        let found = self.name().and_then(|name| Some((name, name.find().ok()??)));
        let is_same =
            |it: &(_, _)| examine(&it.1).is_ok_and(|it| self.attributes.are_of(&it, true));
        let Some((name, found)) = found.filter(is_same) else { return Ok(None) };
        let opened = reopen_as_owner(&found, self.access() | OFlags::NONBLOCK | OFlags::NOCTTY);
        let (Ok(file), Some(inode)) = (opened, inode_of(found)) else { return Ok(None) };
        let taken = self.locks.iter().try_for_each(|lock| lock.take(file.as_fd()));
        let file: Unclosed = Arc::new(file);
        taken.iter().for_each(|()| host.locks.keep(inode, None));
        host.locks.close(inode, file.clone());
        match taken {
            // An earlier launcher's lock stays behind with the old inode.
            Err(_) if host.given.came_locked(inode) || !host.is_only_launcher()? => Ok(None),
            taken => taken.map(|()| Some(file)).with_context(|| is_taken(name)),
        }
    }
}

impl Lock {
    pub(super) fn take(&self, file: BorrowedFd) -> io::Result<()> {
        let (kind, operation) = match self.is_exclusive {
            true => (libc::F_WRLCK, FlockOperation::NonBlockingLockExclusive),
            false => (libc::F_RDLCK, FlockOperation::NonBlockingLockShared),
        };
        match self.command {
            Some(command) => set_range(file, command, kind, (self.start, self.len)),
            None => Ok(fs::flock(file, operation)?),
        }
    }
}

fn is_taken(name: &Location) -> String {
    format!("{}: taking its lock again; go on once its holder has let go", name.display())
}

fn locks_of(file: BorrowedFd) -> Vec<Lock> {
    Info::of(&file).ok().and_then(|it| it.locks().ok()).unwrap_or_default()
}

/// Those that belong to the description, and not to the process.
fn release_own_locks(file: BorrowedFd) {
    let _ = fs::flock(file, FlockOperation::Unlock);
    let _ = set_range(file, libc::F_OFD_SETLK, libc::F_UNLCK, (0, 0));
}

fn set_range(
    file: BorrowedFd,
    command: i32,
    kind: i32,
    (l_start, l_len): (i64, i64),
) -> io::Result<()> {
    let (l_type, l_whence) = (kind as i16, libc::SEEK_SET as i16);
    lock_range(file, command, &mut libc::flock { l_type, l_whence, l_start, l_len, l_pid: 0 })
}
