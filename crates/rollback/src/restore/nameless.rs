//! Open files whose names have gone, and to which others still have a way.
//!
//! A copy does for a file that is the job's alone. It would not get what another process goes on
//! writing, nor give another link what the job does.

use std::collections::BTreeMap;
use std::fs::File;
use std::mem::take;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use rustix::fs::OFlags;
use tessellate_hostfs::{FileIdentity, examine, inode_of, unnoticed};

use super::content::{Staged, Way};
use super::sharers::Descriptors;
use super::{Plan, Wanted};
use crate::descriptors::Descriptor;
use crate::locks::Unclosed;
use crate::log::imprint::Imprint;
use crate::log::kept::{self, Form};
use crate::log::notes::Note;
use crate::log::{Deed, remove_if_there};
use crate::saved::{Key, SavedFile};
use crate::tracker::Tracker;

impl Plan<'_> {
    /// Each stays as it is, like any input that grows.
    pub(super) fn keep_fed_files(&mut self, last: Option<&Tracker>) -> Result<()> {
        let held = last.map(|it| it.ledger.lock().fed.clone()).unwrap_or_default();
        for key in Vec::from_iter(self.files.iter().filter(|it| it.1.saved.is_fed).map(|it| *it.0))
        {
            let wanted = &self.files[&key];
            let is_unchanged = wanted.last_writer.is_none() && self.knows_every_write(wanted);
            let file = held.get(&key).filter(|_| is_unchanged || self.idle.is_some());
            ensure!(
                file.is_some() || self.launch.settings.keep_new_files,
                "{}: another process could write to it, and the job would miss that; if it has written \
                 nothing since the checkpoint, and will not, add --keep-new-files to `tessellate resume`",
                wanted.restoring()
            );
            self.fed.extend(file.map(|it| (key, it.clone())));
            self.files.entry(key).and_modify(|it| it.stays |= file.is_some());
        }
        Ok(())
    }

    /// Nothing shows all who have one open, or what they will do with it. So each goes back in its own
    /// inode, if that can be reached.
    pub(super) fn keep_deleted_files(&mut self, last: Option<&Tracker>) -> Result<()> {
        let mut held = last.map(|it| take(&mut it.ledger.lock().deleted)).unwrap_or_default();
        let remnants = last.map(|it| take(&mut it.ledger.lock().remnants)).unwrap_or_default();
        let deleted =
            self.files.iter().filter(|(_, it)| it.saved.is_deleted() && it.saved.content.is_some());
        let deleted = Vec::from_iter(deleted.map(|it| *it.0));
        let imprints =
            if deleted.is_empty() { BTreeMap::new() } else { Imprint::read(self.fence)? };
        for key in deleted {
            let wanted = &self.files[&key];
            let closed =
                || Some(Arc::new(remnants.get(&key)?.get()?.try_clone().ok()?) as Unclosed);
            let file = held.remove(&key).or_else(closed).or_else(|| self.find_in_others(wanted));
            let open =
                file.as_ref().and_then(|it| self.launch.locks.reopen(it, OFlags::RDONLY).ok());
            // If the job has closed it, and the launcher has kept no way to it, that process had gone.
            ensure!(
                file.is_some()
                    || !wanted.saved.has_hidden_user
                    || self.is_recovery
                    || self.launch.settings.keep_new_files,
                "{}: another user's process had it open, and would miss what the job goes on to write; \
                 add --keep-new-files to `tessellate resume` to go on with a copy",
                wanted.restoring()
            );
            let is_unwritten = wanted.last_writer.is_none() && self.knows_every_write(wanted);
            let stays = open.is_some() && (is_unwritten || self.idle.is_some());
            let has_news = match &open {
                Some(open) if stays => {
                    FileIdentity::of(&examine(open)?) != wanted.saved.attributes.real
                        && (open.metadata()?.len() != wanted.saved.len
                            || !self.compare(open, key, wanted)?.is_empty())
                }
                Some(open) if self.knows_every_write(wanted) => {
                    !imprints.get(&key).unwrap_or(&wanted.left).fits(&examine(open)?)
                }
                _ => false,
            };
            let wanted = self.files.get_mut(&key).expect("it has just been listed");
            has_news.then(|| wanted.note(Deed::OthersWrote));
            wanted.stays = stays;
            if !stays && wanted.others_wrote() && !self.launch.settings.keep_new_files {
                // The next launcher may not find it.
                self.scratch.log_deeds([(key, Deed::OthersWrote)])?;
                bail!(
                    "{}: another process has written to it since the checkpoint; add --keep-new-files \
                     to `tessellate resume` if that can be lost",
                    wanted.restoring()
                );
            }
            self.deleted.get_mut().extend(file.filter(|_| open.is_some()).map(|it| (key, it)));
        }
        Ok(())
    }

    /// For a new launcher. Those processes are the only way to it.
    fn find_in_others(&self, wanted: &Wanted) -> Option<Unclosed> {
        let name = wanted.saved.last_name.as_ref().filter(|_| self.is_alone && self.has_log)?;
        let users = self.descriptors.get_or_init(Descriptors::list).0.get(&**name)?;
        let is_it = |found: &OwnedFd| {
            examine(found).is_ok_and(|now| {
                now.stx_nlink == 0 && wanted.sightings().any(|it| it.are_of(&now, false))
            })
        };
        Some(Arc::new(users.iter().filter_map(|it| it.find()).find(is_it)?))
    }

    pub(super) fn has_other_writer_of_deleted(&self, wanted: &Wanted, file: &File) -> bool {
        let all = &self.descriptors.get_or_init(Descriptors::list).0;
        let users = wanted.saved.last_name.iter().filter_map(|it| all.get(&**it)).flatten();
        users.filter_map(Descriptor::written).any(|it| Some(it) == inode_of(file))
    }

    /// Opens its kept link by a name that goes at once. Or the next image would take ours for the job's.
    pub(super) fn stage_without_name(&self, key: Key) -> Result<Staged> {
        let link = kept::path(self.fence, key, Form::Link);
        let passing = link.with_extension("passing");
        remove_if_there(&passing)?;
        let found = unnoticed(Way::Name(link.clone()).open()?, || {
            rustix::fs::link(&link, &passing)?;
            let found = Way::Name(passing.clone()).open()?;
            self.launch
                .locks
                .reopen(found, OFlags::RDONLY)
                .and_then(|it| rustix::fs::unlink(&passing).and(Ok(it)))
        })?;
        Staged::held_open(found)
    }
}

impl SavedFile {
    /// Whether it has lost its last name. A memfd and a file from `O_TMPFILE` never had one.
    pub(crate) fn is_deleted(&self) -> bool {
        let last = self.last_name.as_ref().and_then(|it| it.file_name());
        let last = last.map(|it| it.as_encoded_bytes());
        last.is_some_and(|it| !it.starts_with(b"memfd:") && !it.starts_with(b"#"))
            && self.links == 0
            && self.given.is_none()
            && !self.is_fed
    }
}
