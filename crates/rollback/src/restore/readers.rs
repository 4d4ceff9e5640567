//! Finds which of the job's new files are [awaited](crate::awaited).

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

impl Plan<'_> {
    /// The name is about to be removed. Returns whether its file has been put by instead.
    pub(super) fn keep_for_readers(
        &self,
        name: &Location,
        observer: &dyn Observer,
    ) -> Result<bool> {
        let is_made_again =
            self.is_recovery && !self.is_final && self.names.get(name) == Some(&Entry::Absent);
        let Some(status) = regular(name)?.filter(|_| is_made_again) else { return Ok(false) };
        let inode = Inode::of_statx(&status);
        let Some((key, wanted)) = self.made_file(inode) else { return Ok(false) };
        // The job's next file of that name is another than this one.
        if status.stx_nlink > 1 || wanted.deeds.contains(&Deed::Relinked) {
            return Ok(false);
        }
        // The job holds no file before its first write.
        if status.stx_size > 0 && !self.launch.awaited.unfinished.lock().contains(&key) {
            for reader in self.descriptors.get_or_init(Descriptors::list).of(name) {
                self.launch.awaited.note_reader_of_closed(name, inode, reader.clone());
            }
            return Ok(false);
        }
        let Ok(file) = self.open_named(name) else { return Ok(false) };
        let is_unread = !wanted.is_remote
            && !Lease::take(file.as_fd()).is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
        let has_namesake = || {
            let mut all = self.files.iter().chain(&self.new_files);
            // Those of earlier epochs are this very file's earlier lives.
            all.any(|(other, it)| {
                *other != key && other.epoch == key.epoch && it.last_name.as_ref() == Some(name)
            })
        };
        // Another machine may yet append to it, and it will be emptied.
        let is_log = wanted.is_remote && wanted.is_appended;
        if is_unread || is_log || has_namesake() || self.has_anothers_file(name, &self.owners)? {
            return Ok(false);
        }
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
        self.launch.awaited.put_by(name, PutBy { place, attributes });
        Ok(true)
    }

    pub(super) fn made_file(&self, inode: Inode) -> Option<(Key, &Wanted)> {
        let &(key, _) = self.made.get(&inode)?;
        Some((key, self.files.get(&key).or(self.new_files.get(&key))?))
    }
}
