//! One guest process's descriptors.

use std::collections::BTreeMap;
use std::ops::{RangeBounds, RangeInclusive};
use std::os::fd::AsFd;
use std::sync::Arc;

use tessellate_hostfs::Inode;
use tessellate_linux::Errno;
use tessellate_linux::calls::Fd;
use tessellate_sys::process::first_thread;
use tessellate_types::Tid;

use super::Description;
use super::named_pipes::WaitingReaders;
use super::views::Views;

/// The hidden numbers below those of any thread's call.
pub const FOR_MAPPINGS: RangeInclusive<Fd> = Fd(i32::MIN)..=Fd(i32::MIN / 2);

const STANDARD: [Fd; 3] = [Fd(0), Fd(1), Fd(2)];

#[derive(Clone)]
pub struct Slot {
    pub file: Arc<Description>,
    pub close_on_exec: bool,
}

/// What is removed is handed back, to be dropped outside the table's lock: closing can be slow.
#[derive(Clone)]
pub struct Table {
    /// Those with negative numbers are out of the guest's sight: see [`Table::keep_for`].
    slots: BTreeMap<Fd, Slot>,
    /// Change it by [`Table::enter`].
    pub cwd: Arc<Description>,
    pub umask: u32,
    /// Every new number is below this.
    pub limit: u64,
    /// Whether the process has ever asked for a lock that closing any descriptor releases.
    pub has_posix_locks: bool,
    pub waiting_readers: WaitingReaders,
    pub views: Views,
    /// Whether it is the program's, whose pid is the launcher's, so that `/proc/PID` must follow it.
    is_shown: bool,
}

impl Table {
    pub fn new(cwd: Arc<Description>, umask: u32, limit: u64) -> Table {
        Table {
            slots: BTreeMap::new(),
            cwd,
            umask,
            limit,
            has_posix_locks: false,
            waiting_readers: WaitingReaders::default(),
            views: Views::default(),
            is_shown: false,
        }
    }

    pub fn shown(mut self) -> Table {
        self.is_shown = true;
        self.show(STANDARD);
        self.enter(self.cwd.clone());
        self
    }

    /// For when the program has gone.
    pub fn hide(&mut self) {
        if std::mem::take(&mut self.is_shown) {
            STANDARD.into_iter().for_each(|fd| show(fd, None));
        }
    }

    fn show(&self, changed: impl IntoIterator<Item = Fd>) {
        for fd in changed.into_iter().filter(|fd| self.is_shown && STANDARD.contains(fd)) {
            show(fd, self.slots.get(&fd));
        }
    }

    pub fn enter(&mut self, directory: Arc<Description>) -> Arc<Description> {
        if self.is_shown {
            // A program may have been started in a directory that it could not enter.
            let _ = first_thread::show_directory(directory.as_fd());
        }
        std::mem::replace(&mut self.cwd, directory)
    }

    pub fn forked(&self) -> Table {
        self.waiting_readers.open_for_child();
        let mut slots = self.slots.clone();
        slots.retain(|fd, _| fd.0 >= 0 || FOR_MAPPINGS.contains(fd));
        Table {
            slots,
            has_posix_locks: false,
            waiting_readers: WaitingReaders::default(),
            views: self.views.forked(),
            is_shown: false,
            cwd: self.cwd.clone(),
            ..*self
        }
    }

    /// Holds the files of a thread's unfinished call, as the kernel would, checkpoints included.
    pub fn keep_for(&mut self, thread: Tid, files: impl Iterator<Item = Arc<Description>>) {
        hidden(thread).zip(files).for_each(|(fd, file)| drop(self.put(fd, file, true)));
    }

    pub fn take_kept(&mut self, thread: Tid) -> Vec<Arc<Description>> {
        hidden(thread).filter_map(|fd| self.slots.remove(&fd)).map(|slot| slot.file).collect()
    }

    /// Holds a description for the sake of its lock, as its mapping does on Linux.
    pub fn keep_for_mapping(&mut self, file: &Arc<Description>) {
        let mut kept = self.slots.range(FOR_MAPPINGS);
        if !kept.any(|(_, slot)| Arc::ptr_eq(&slot.file, file)) {
            let free = (i32::MIN..0).map(Fd).find(|fd| !self.slots.contains_key(fd));
            self.put(free.expect("no process has so many"), file.clone(), true);
        }
    }

    /// Those of the file's that no mapping holds any more.
    pub fn take_unmapped(&mut self, inode: Inode) -> Vec<Arc<Description>> {
        let is_unmapped = |it: &Slot| it.file.inode == inode && !self.views.include(&it.file);
        let gone = self.slots.extract_if(FOR_MAPPINGS, |_, slot| is_unmapped(slot));
        gone.map(|(_, slot)| slot.file).collect()
    }

    pub fn get(&self, fd: Fd) -> Result<Arc<Description>, Errno> {
        self.slots.get(&visible(fd)?).map(|slot| slot.file.clone()).ok_or(Errno::EBADF)
    }

    pub fn slot(&mut self, fd: Fd) -> Result<&mut Slot, Errno> {
        self.slots.get_mut(&visible(fd)?).ok_or(Errno::EBADF)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Fd, &Slot)> {
        self.slots.iter().map(|(&fd, slot)| (fd, slot))
    }

    pub fn allows(&self, fd: Fd) -> bool {
        u64::try_from(fd.0).is_ok_and(|number| number < self.limit)
    }

    pub fn first_free(&self, lowest: Fd) -> Result<Fd, Errno> {
        let taken =
            self.slots.range(lowest..).zip(lowest.0..).take_while(|((fd, _), n)| fd.0 == *n);
        Some(Fd(lowest.0 + taken.count() as i32)).filter(|&fd| self.allows(fd)).ok_or(Errno::EMFILE)
    }

    pub fn put(&mut self, fd: Fd, file: Arc<Description>, close_on_exec: bool) -> Option<Slot> {
        let old = self.slots.insert(fd, Slot { file, close_on_exec });
        self.show([fd]);
        old
    }

    pub fn replace_all(&mut self, old: &Arc<Description>, new: &Arc<Description>) {
        let slots = self.slots.values_mut().filter(|slot| Arc::ptr_eq(&slot.file, old));
        slots.for_each(|slot| slot.file = new.clone());
        self.show(STANDARD);
    }

    pub fn remove(&mut self, fd: Fd) -> Result<Slot, Errno> {
        let slot = self.slots.remove(&visible(fd)?).ok_or(Errno::EBADF)?;
        self.show([fd]);
        Ok(slot)
    }

    pub fn remove_range(&mut self, range: RangeInclusive<Fd>) -> Vec<Slot> {
        self.remove_if(range, |_| true)
    }

    pub fn remove_close_on_exec(&mut self) -> Vec<Slot> {
        self.remove_if(.., |slot| slot.close_on_exec)
    }

    fn remove_if(&mut self, range: impl RangeBounds<Fd>, goes: fn(&Slot) -> bool) -> Vec<Slot> {
        let (numbers, slots): (Vec<_>, _) =
            self.slots.extract_if(range, |_, slot| goes(slot)).unzip();
        self.show(numbers);
        slots
    }

    pub fn set_close_on_exec(&mut self, range: RangeInclusive<Fd>) {
        self.slots.range_mut(range).for_each(|(_, slot)| slot.close_on_exec = true);
    }
}

fn show(fd: Fd, slot: Option<&Slot>) {
    first_thread::show_descriptor(fd.0, slot.map(|it| it.file.as_fd()))
        .expect("the first thread has taken a table of its own before");
}

/// A call has at most two files.
fn hidden(thread: Tid) -> impl Iterator<Item = Fd> {
    [Fd(-2 * thread.0), Fd(-2 * thread.0 - 1)].into_iter()
}

fn visible(fd: Fd) -> Result<Fd, Errno> {
    if fd.0 < 0 { Err(Errno::EBADF) } else { Ok(fd) }
}
