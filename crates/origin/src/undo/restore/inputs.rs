//! Holds the job's inputs against its checkpoint, once its own files are back.

use std::collections::BTreeSet;
use std::io;

use anyhow::Result;

use super::Plan;
use crate::undo::inputs::{Circumstances, Occasion};
use crate::undo::{Location, SavedFiles, Tracker};

impl Plan<'_> {
    /// `awaited` is the last epoch's, if that was this launcher's.
    pub(super) fn check_inputs(
        &self,
        image: &SavedFiles,
        tracker: &Tracker,
        awaited: Option<BTreeSet<Location>>,
    ) -> Result<()> {
        let (settings, given) = (&self.host.settings, self.host.given.slots());
        let is_same_submission = settings.submission == image.inputs.submission;
        let occasion = match settings.is_rerun {
            _ if self.is_recovery => Occasion::Recovery,
            true if settings.is_requeued && is_same_submission => Occasion::Requeue,
            true => Occasion::Rerun,
            false => Occasion::Resumption,
        };
        let is_the_jobs = |it: &Location| {
            self.names.contains_key(it) || given.values().any(|slot| it.leads_to(slot.inode))
        };
        let appeared = image.inputs.check(&Circumstances {
            occasion,
            child_ran: self.child_ran,
            changed_by_children: &self.changed_by_children,
            is_the_jobs: &is_the_jobs,
            is_launchers: &|it| self.host.is_launchers(it),
            log: Location::of(io::stderr()),
            arguments: &settings.arguments,
            changed_variables: &settings.changed_variables,
        })?;
        tracker.with_inputs(|inputs, doings| {
            inputs.accept_childrens(&self.changed_by_children, doings);
            if occasion != Occasion::Requeue {
                inputs.awaited = awaited.unwrap_or(appeared);
            }
        });
        Ok(())
    }

    pub(super) fn note_launcher(&self, tracker: &Tracker) {
        let given = self.host.given.slots();
        let names = given.values().filter_map(|slot| Location::of(&slot.file));
        let inputs = &mut tracker.ledger.lock().inputs;
        names.for_each(|name| inputs.was_given(&name));
        inputs.submission = self.host.settings.submission.clone();
    }
}
