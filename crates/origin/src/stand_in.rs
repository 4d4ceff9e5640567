//! What a launcher that stands in for a lost one asks of the origin.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tessellate_hostfs::world::{self, Need};
use tessellate_rollback::{Record, peek_since};

use crate::Origin;
use crate::files::Rollback;
use crate::image::OriginImage;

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
        if let Some(what) = &prospect.irreversible {
            bail!("since its last checkpoint the job {what}");
        }
        ensure!(
            reruns_children || !prospect.needs_rerun_children,
            "since its last checkpoint the job has run a command, and it lacks --rerun-children"
        );
        let streams = prospect.unfinished_inputs.join(", ");
        ensure!(streams.is_empty(), "only the launcher has {streams}");
        ensure!(
            resets_connections || !prospect.needs_reset_connections,
            "only the launcher has the job's connections"
        );
        let children = self.process.written_by_children.iter();
        Ok(self
            .files
            .own_names()
            .chain(children)
            .try_for_each(|it| world::check(it, Need::Change))?)
    }
}

impl Origin {
    /// Call it before any thread runs. It does nothing unless this launcher stands in for another.
    pub fn watch_outputs(&self) {
        self.0.files.rollback.iter().for_each(|it| self.0.files.heads.watch(it));
    }

    /// Halts the job, and fails, if others have emptied one of those.
    pub fn check_outputs(&self) -> Result<()> {
        self.0.files.heads.check()
    }

    /// Whether another launcher, with the same options, could go on from the last checkpoint.
    pub fn can_go_back(&self) -> bool {
        let Some(Rollback { host, tracker }) = &self.0.files.rollback else { return false };
        let has_connections = host.prospect.lock().needs_reset_connections;
        let ledger = tracker.ledger.lock();
        // While a cut is being saved, the ledger tells only of what has happened since.
        !(ledger.is_saving || ledger.is_irreversible || ledger.is_unrepeatable)
            && (host.settings.rerun_children || !ledger.child_ran)
            && (host.settings.reset_connections || !(ledger.has_traffic || has_connections))
    }
}
