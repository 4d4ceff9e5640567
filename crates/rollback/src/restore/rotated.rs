//! Follows a file that the job appends to, and that others have renamed, as `logrotate` does.
//! To build it again under its old name would give its lines twice.

use std::fs;
use std::os::unix::fs::DirEntryExt;

use anyhow::{Result, ensure};
use rustix::fs::Statx;
use tessellate_hostfs::{Location, is_left_by_restore, time};

use super::survey::regular;
use super::{Plan, Wanted};
use crate::saved::{Entry, Key};

impl Plan<'_> {
    pub(super) fn follow_rotated_files(&mut self) -> Result<()> {
        // A command that is given again must leave its results where it says.
        if !self.has_log || self.begins_anew() || self.follows_script() {
            return Ok(());
        }
        let is_log = |it: &Wanted| it.is_appended && !it.is_common() && it.saved.given.is_none();
        for key in Vec::from_iter(self.files.iter().filter(|it| is_log(it.1)).map(|it| *it.0)) {
            let Some(place) = self.rotated_to(key)? else { continue };
            let wanted = self.files.get_mut(&key).expect("it has just been listed");
            for old in std::mem::replace(&mut wanted.names, vec![place.clone()]) {
                let status = regular(&old)?;
                let made =
                    self.files.values().chain(self.new_files.values()).filter(|it| it.is_new());
                if status.is_some_and(|now| {
                    made.flat_map(Wanted::sightings).any(|it| it.are_of(&now, true))
                }) {
                    self.names.insert(old, Entry::Absent);
                } else {
                    self.names.remove(&old);
                }
            }
            self.names.insert(place, Entry::File(key));
        }
        Ok(())
    }

    /// Its one name, if that is not among those that it had, and not of the job's giving.
    fn rotated_to(&self, key: Key) -> Result<Option<Location>> {
        let wanted = &self.files[&key];
        let is_at = |name: &Location| {
            let is_it = |now| wanted.sightings().any(|it| it.are_of(&now, false));
            anyhow::Ok(regular(name)?.is_some_and(is_it))
        };
        for old in wanted.names.iter().filter(|_| wanted.saved.links == 1) {
            // After `sed -i.bak` or `cp`, the old name still has the job's lines.
            let is_fresh = |now: Statx| {
                let mut met_empty = self
                    .files
                    .values()
                    .chain(self.new_files.values())
                    .filter(|it| it.saved.len == 0);
                now.stx_size == 0 || met_empty.any(|it| it.saved.attributes.are_of(&now, true))
            };
            if is_at(old)?
                || !regular(old)?.is_none_or(is_fresh)
                || self.changed_by_children.contains(old)
            {
                continue;
            }
            for entry in old.parent().into_iter().flat_map(fs::read_dir).flatten().flatten() {
                let place = Location::from(entry.path());
                if wanted.sightings().any(|it| it.real.inode.number == entry.ino())
                    && !is_left_by_restore(entry.file_name().as_encoded_bytes())
                    && self.names.get(&place).is_none_or(|it| *it == Entry::File(key))
                    && is_at(&place)?
                    && (wanted.is_only_copy() || !self.has_other_front(&place, key, wanted)?)
                {
                    // With no time of birth, it may be a new file that has got a deleted one's number.
                    let is_proven = |now: Statx| {
                        time(now.stx_mtime) == wanted.saved.attributes.modified
                            || wanted.sightings().any(|it| it.has_birth_of(&now))
                    };
                    ensure!(
                        self.is_vouched_for()
                            || self.is_recovery && self.open.contains(&key)
                            || regular(&place)?.is_some_and(is_proven),
                        "nothing shows whether {0} has been renamed to {1}, or deleted; add \
                         --keep-new-files to `tessellate resume` if it was renamed, or else move {1} \
                         to another directory for now",
                        old.display(),
                        place.display()
                    );
                    return Ok(Some(place));
                }
            }
        }
        Ok(None)
    }
}
