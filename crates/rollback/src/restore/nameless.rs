//! Open files whose names have gone, and to which others still have a way.
//!
//! A copy does for a file that is the job's alone. It would not get what another process goes on
//! writing, nor give another link what the job does.

use anyhow::{Result, ensure};
use rustix::fs::OFlags;
use tessellate_hostfs::unnoticed;

use super::Plan;
use super::content::{Staged, Way};
use crate::log::kept::{self, Form};
use crate::log::remove_if_there;
use crate::saved::Key;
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
