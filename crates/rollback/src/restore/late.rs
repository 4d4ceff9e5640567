//! Others may write to a file between the proof that it is the job's and the loss of its last name.

use std::fs::File;
use std::io::{self, ErrorKind, Seek};
use std::os::fd::AsFd;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use tessellate_hostfs::{Inode, Location, disk, examine, time};
use tessellate_sys::lease::Lease;

use super::Plan;
use super::patch::Whose;
use super::survey::regular;
use crate::descriptors::Descriptors;
use crate::observer::Observer;

/// For one who has opened the file, to write and close it.
const MOST_LOOKS: usize = 20;

impl Plan<'_> {
    /// Lets `remove` prove the name's file, and take the name away. It is held open meanwhile, and is
    /// copied if it has changed. On a server it is not: that would keep its directory from going.
    pub(super) fn discard(
        &self,
        name: &Location,
        observer: &dyn Observer,
        remove: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let is_local = || name.find().is_ok_and(|it| it.is_some_and(|it| !disk::may_be_remote(it)));
        let found = regular(name)?.filter(|it| it.stx_nlink == 1 && is_local());
        let Some((before, Ok(file))) = found.map(|it| (it, self.open_named(name))) else {
            return remove();
        };
        let inode = Inode::of_statx(&before);
        // One that stays open with no name has been written by this restore.
        let known = self.owners.get(&inode).and_then(|it| self.files.get(it));
        let as_judged = known.filter(|it| it.is_new() || !it.names.is_empty());
        let as_judged = as_judged.and_then(|it| it.as_judged);
        remove()?;
        if examine(&*file)?.stx_nlink > 0 || self.launch.given.has(inode) {
            return Ok(());
        }
        for _ in (0..MOST_LOOKS).take_while(|_| self.may_have_other_writer(&file, inode)) {
            sleep(Duration::from_millis(1));
        }
        let now = examine(&*file)?;
        let stamp = as_judged.unwrap_or((before.stx_size, time(before.stx_mtime)));
        if now.stx_size > 0 && (now.stx_size, time(now.stx_mtime)) != stamp {
            let copy = |mut to: &File| {
                (&*file).rewind()?;
                io::copy(&mut &*file, &mut to).map(drop)
            };
            let (aside, _) = self.copy_aside(name, self.label_of_new(name), Whose::Others, copy)?;
            let (name, aside) = (name.display(), aside.display());
            observer.warn(&format!("{name} was written just as it went, and is kept as {aside}"));
        }
        Ok(())
    }

    /// Whether another process has opened it to write, since this restore first looked for those.
    pub(super) fn has_late_writer(&self, name: &Location, file: &File, inode: Inode) -> bool {
        self.may_have_other_writer(file, inode)
            && Descriptors::list().writers(name).any(|it| self.is_stranger(it.process))
    }

    fn may_have_other_writer(&self, file: &File, inode: Inode) -> bool {
        self.is_alone
            && !self.launch.locks.are_kept_on(inode)
            && Lease::probe(file.as_fd()).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
    }
}
