//! Holds the job's inputs against its checkpoint, once its own files are back.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;

use anyhow::{Result, ensure};
use tessellate_hostfs::Location;
use tessellate_identity::{Circumstances, Comparer, Occasion, PUT_BACK};

use super::Plan;
use super::survey::regular;
use crate::saved::SavedFiles;
use crate::tracker::Tracker;

impl Plan<'_> {
    /// `awaited` is the last epoch's, if that was this launcher's. Returns the saved libraries that
    /// are no longer at their names.
    pub(super) fn check_inputs(
        &self,
        image: &SavedFiles,
        tracker: &Tracker,
        awaited: Option<BTreeSet<Location>>,
    ) -> Result<Vec<Location>> {
        let (settings, given) = (&self.launch.settings, self.launch.given.slots());
        // The launcher has held a job that noted none to the submission in its first environment.
        let is_same_submission = settings.submission == image.inputs.submission
            || image.inputs.submission == Some(tessellate_formats::UNKNOWN.into());
        let occasion = match settings.is_rerun {
            _ if self.is_recovery => Occasion::Recovery,
            true if settings.is_requeued && is_same_submission => Occasion::Requeue,
            true => Occasion::Rerun,
            false => Occasion::Resumption,
        };
        let is_the_jobs = |it: &Location| {
            self.names.contains_key(it) || given.values().any(|slot| it.leads_to(slot.inode))
        };
        let comparer = Comparer::new(self.is_recovery, &is_the_jobs);
        let appeared = image.inputs.check(&Circumstances {
            occasion,
            child_ran: self.child_ran,
            changed_by_children: &self.changed_by_children,
            is_the_jobs: &is_the_jobs,
            is_launchers: &|it| self.launch.is_launchers(it),
            comparer: &comparer,
            libraries: &self.libraries,
        })?;
        let is_replaced = |it: &&Location| image.inputs.has_changed(it, &comparer);
        let replaced = self.libraries.iter().filter(is_replaced).cloned().collect();
        tracker.with_inputs(|inputs, doings| {
            inputs.update(&comparer);
            inputs.accept_childrens(&self.changed_by_children, doings);
            if occasion != Occasion::Requeue {
                inputs.awaited = awaited.unwrap_or(appeared);
            }
        });
        Ok(replaced)
    }

    /// The job has linked an input to a name of its own, and the user has since put another file at
    /// one of the two. To join them again would delete that.
    pub(super) fn refuse_replaced_links(&self) -> Result<()> {
        for (key, wanted) in self.files.iter().filter(|_| self.has_log && !self.child_ran) {
            let is_untouched = wanted.is_only_copy() && !wanted.is_logged;
            let kept = self.survivors.get(key).filter(|_| is_untouched && wanted.names.len() > 1);
            let Some((kept, inode)) = kept.and_then(|it| Some((it.name.as_ref()?, it.inode)))
            else {
                continue;
            };
            for name in wanted.names.iter().filter(|it| !it.leads_to(inode)) {
                ensure!(
                    regular(name)?.is_none() || have_same_content(name, kept)?,
                    "the job's inputs are not as they were: {} and {} were one file, and now \
                     differ; {PUT_BACK}",
                    name.display(),
                    kept.display()
                );
            }
        }
        Ok(())
    }

    pub(super) fn note_launcher(&self, tracker: &Tracker) {
        let given = self.launch.given.slots();
        let names = given.values().filter_map(|slot| Location::of(&slot.file));
        let names = names.chain(self.launch.settings.scheduler_logs.iter().map(Location::from));
        let inputs = &mut tracker.ledger.lock().inputs;
        names.for_each(|name| inputs.was_given(&name));
        inputs.submission = self.launch.settings.submission.clone();
    }
}

fn have_same_content(one: &Location, other: &Location) -> io::Result<bool> {
    let hash = |name: &Location| {
        blake3::Hasher::new().update_reader(File::open(&**name)?).map(|it| it.finalize())
    };
    Ok(one.metadata()?.len() == other.metadata()?.len() && hash(one)? == hash(other)?)
}
