//! Finds which of the job's new files are [awaited](crate::awaited).

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind, Seek};
use std::os::fd::AsFd;

use anyhow::Result;
use tessellate_hostfs::{Inode, Location};
use tessellate_sys::lease::Lease;

use super::patch::Whose;
use super::survey::regular;
use super::{Plan, Wanted};
use crate::awaited::PutBy;
use crate::descriptors::Descriptors;
use crate::log::Deed;
use crate::observer::Observer;
use crate::saved::{Entry, Key};
use crate::tracker::Tracker;

impl Plan<'_> {
    /// The name is about to be removed. Returns whether its file has been put by instead.
    pub(super) fn keep_for_readers(
        &self,
        name: &Location,
        observer: &dyn Observer,
    ) -> Result<bool> {
        let is_made_again = self.is_recovery && !self.is_final;
        let Some(status) = regular(name)?.filter(|_| is_made_again) else { return Ok(false) };
        let inode = Inode::of_statx(&status);
        let made = self.made_file(inode).filter(|_| status.stx_nlink == 1);
        let Some((key, wanted)) = made else { return Ok(false) };
        let readers = || self.descriptors.get_or_init(Descriptors::list).of(name).cloned();
        // The job holds no file before its first write.
        if status.stx_size > 0 && !self.launch.awaited.unfinished.lock().contains(&key) {
            // Otherwise the job's next file of that name is another than this one.
            if self.names.get(name) == Some(&Entry::Absent)
                && !wanted.deeds.contains(&Deed::Relinked)
            {
                readers().for_each(|it| self.launch.awaited.note_reader_of_closed(name, inode, it));
            }
            return Ok(false);
        }
        let Some((first_name, earlier)) = self.births.get(&key) else { return Ok(false) };
        let Ok(file) = self.open_named(name) else { return Ok(false) };
        let is_unread = !wanted.is_remote
            && !Lease::take(file.as_fd()).is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
        // Another machine may yet append to it, and it will be emptied.
        let is_log = wanted.is_remote && wanted.is_appended;
        if is_unread || is_log || self.has_anothers_file(name, &self.owners)? {
            return Ok(false);
        }
        let readers = Vec::from_iter(readers().filter(|it| self.is_stranger(it.process)));
        // First, so that nobody opens it after the proof.
        let place =
            self.move_out_of_sight(name, format!("awaited-{}", self.scratch.next_label()))?;
        if file.metadata()?.len() > 0 && !self.is_proven(&file, key, wanted) {
            let copy = |mut to: &File| {
                (&*file).rewind()?;
                io::copy(&mut &*file, &mut to).map(drop)
            };
            let (aside, _) =
                self.copy_aside(name, self.label_of_new(name), Whose::LikelyOurs, copy)?;
            self.warn_of_new(&aside, observer);
        }
        let attributes = wanted.saved.attributes.changed.clone();
        let file = PutBy { place, attributes, cut: self.mark(), earlier: *earlier, passed: 0 };
        self.launch.awaited.put_by(first_name, file);
        readers.into_iter().for_each(|it| self.launch.awaited.note_reader(name, inode, it));
        Ok(true)
    }

    /// Notes by which name the job made each new file, and how many it had made so since the cut.
    pub(super) fn count_births(&mut self, last: &Tracker) {
        let (cut, ledger) = (self.mark(), last.ledger.lock());
        let mut counts = BTreeMap::new();
        for (_, name, key) in ledger.births.iter().filter(|it| it.0 >= cut) {
            let count = counts.entry(name).or_insert(0);
            self.births.insert(*key, (name.clone(), *count));
            *count += 1;
        }
        self.launch.awaited.go_back(cut, *self.launch.has_only_paused.lock());
    }

    pub(super) fn made_file(&self, inode: Inode) -> Option<(Key, &Wanted)> {
        let &(key, _) = self.made.get(&inode)?;
        Some((key, self.files.get(&key).or(self.new_files.get(&key))?))
    }
}
