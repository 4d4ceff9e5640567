//! What a launcher that stands in for a lost one asks of the origin.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tessellate_hostfs::world::{self, Need};
use tessellate_rollback::{Record, peek_since};

use crate::Origin;
use crate::files::Rollback;
use crate::image::OriginImage;
use crate::prospect::Prospect;

impl Prospect {
    /// Fails if a launcher with these options, and none of the last one's streams, could not go on.
    fn check(&self, reruns_children: bool, resets_connections: bool) -> Result<()> {
        if let Some(what) = &self.irreversible {
            bail!("since its last checkpoint the job {what}");
        }
        ensure!(
            reruns_children || !self.needs_rerun_children,
            "since its last checkpoint the job has run a command, and it lacks --rerun-children"
        );
        let streams = self.unfinished_inputs.join(", ");
        ensure!(streams.is_empty(), "only the launcher has {streams}");
        ensure!(
            resets_connections || !self.needs_reset_connections,
            "only the launcher has the job's connections"
        );
        Ok(())
    }
}

impl OriginImage {
    /// Fails if the job could not go on from this on our machine, without its first launcher's streams.
    pub fn check_for_stand_in(
        &self,
        undo_directory: &Path,
        reruns_children: bool,
        resets_connections: bool,
    ) -> Result<()> {
        let mut prospect = self.prospect();
        for record in
            peek_since(undo_directory, prospect.mark).context("cannot read the undo log")?
        {
            if let Record::Name(name, _) | Record::ChildChanged(name) = &record {
                world::check(name, Need::Change)?;
            }
            prospect.note(record);
        }
        prospect.check(reruns_children, resets_connections)?;
        let children = self.process.written_by_children.iter();
        Ok(self
            .files
            .own_names()
            .chain(children)
            .try_for_each(|it| world::check(it, Need::Change))?)
    }
}

impl Origin {
    /// Call it before any thread runs. From then on the job halts if others empty an output.
    pub fn watch_outputs(&self) {
        self.0.files.rollback.iter().for_each(|it| self.0.files.heads.watch(it));
    }

    /// Halts the job, and fails, if others have emptied one of those.
    pub fn check_outputs(&self) -> Result<()> {
        self.0.files.heads.check(|| self.0.has_descendant())
    }

    /// For when the user has given the job's command again, whose shell may have emptied them.
    pub fn doubt_outputs(&self) {
        self.0.files.heads.doubt();
    }

    /// Whether another launcher, with the same options, could go on from the last checkpoint.
    pub fn can_go_back(&self) -> bool {
        let Some(Rollback { host, tracker }) = &self.0.files.rollback else { return false };
        // Not the ledger, which forgets at each cut, even if that is never committed.
        let mut prospect = host.prospect.lock().clone();
        let Ok(records) = peek_since(tracker.fence.directory(), prospect.mark) else {
            return false;
        };
        records.into_iter().for_each(|record| prospect.note(record));
        prospect.check(host.settings.rerun_children, host.settings.reset_connections).is_ok()
    }
}
