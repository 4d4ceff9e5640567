//! Holds the job's inputs against its checkpoint: before any file changes, and the rest once they are back.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use tessellate_hostfs::Location;
use tessellate_identity::{Circumstances, Comparer, Inputs, Occasion, PUT_BACK};

use super::survey::regular;
use super::{Plan, Wanted};
use crate::launch::Launch;
use crate::saved::{Entry, SavedFiles};
use crate::tracker::Tracker;

impl Launch {
    /// For a job whose program has ended, so that no file goes back.
    pub fn check_final_inputs(&self, inputs: &Inputs) -> Result<()> {
        tessellate_sys::revalidate_paths(inputs.names().map(|it| &**it));
        let given = self.given.slots();
        let is_the_jobs = &|it: &Location| given.values().any(|slot| it.leads_to(slot.inode));
        let (comparer, is_launchers) =
            (Comparer::new(false, is_the_jobs), &|it: &Location| self.is_launchers(it));
        let usual = self.circumstances(inputs, &comparer);
        inputs.check(&Circumstances { is_the_jobs, is_launchers, ..usual }).map(drop)
    }

    /// Those of a new launcher, with nothing excused.
    fn circumstances<'a>(&'a self, inputs: &Inputs, comparer: &'a Comparer) -> Circumstances<'a> {
        static NONE: BTreeSet<Location> = BTreeSet::new();
        let settings = &self.settings;
        // The launcher has held a job that noted none to the submission in its first environment.
        let is_same_submission = settings.submission == inputs.submission
            || inputs.submission == Some(tessellate_formats::UNKNOWN.into());
        Circumstances {
            occasion: match settings.is_rerun {
                true if settings.is_requeued && is_same_submission => Occasion::Requeue,
                true => Occasion::Rerun,
                false => Occasion::Resumption,
            },
            child_ran: false,
            changed_by_children: &NONE,
            is_the_jobs: &|_| false,
            is_launchers: &|_| false,
            comparer,
            libraries: &NONE,
            other_scratch: &settings.other_scratch,
            script_began: settings.script_began.map(|it| SystemTime::now() - it.elapsed()),
            is_vouched_for: settings.keep_new_files,
        }
    }
}

impl Plan<'_> {
    pub(super) fn names_of_the_job(&self) -> impl Fn(&Location) -> bool + use<> {
        let (names, given) =
            (BTreeSet::from_iter(self.names.keys().cloned()), self.launch.given.slots());
        move |it| names.contains(it) || given.values().any(|slot| it.leads_to(slot.inode))
    }

    /// All but those that are `put_off`. Returns the names that the job is waiting for, and that have appeared.
    pub(super) fn check_inputs(
        &self,
        comparer: &Comparer,
        put_off: impl Fn(&Location) -> bool,
    ) -> Result<BTreeSet<Location>> {
        let Some(image) = self.image else { return Ok(BTreeSet::new()) };
        let usual = self.launch.circumstances(&image.inputs, comparer);
        image.inputs.check(&Circumstances {
            occasion: if self.is_recovery { Occasion::Recovery } else { usual.occasion },
            child_ran: self.child_ran,
            changed_by_children: &self.changed_by_children,
            is_the_jobs: &self.names_of_the_job(),
            is_launchers: &|it| self.launch.is_launchers(it) || put_off(it),
            libraries: &self.libraries,
            ..usual
        })
    }

    /// `awaited` is the last epoch's, if that was this launcher's. Returns the saved libraries that
    /// are no longer at their names.
    pub(super) fn accept_inputs(
        &self,
        image: &SavedFiles,
        (tracker, comparer): (&Tracker, &Comparer),
        awaited: Option<BTreeSet<Location>>,
    ) -> Result<Vec<Location>> {
        let appeared = self.check_inputs(comparer, |_| false)?;
        let is_replaced = |it: &&Location| image.inputs.has_changed(it, comparer);
        let replaced = self.libraries.iter().filter(is_replaced).cloned().collect();
        tracker.with_inputs(|inputs, doings| {
            inputs.update(comparer);
            inputs.accept_childrens(&self.changed_by_children, doings);
            inputs.awaited = awaited.unwrap_or(appeared);
        });
        *self.launch.pollers.lock() = image.inputs.waiting_threads();
        Ok(replaced)
    }

    /// The job has rewritten or removed an input, and the command now has another there.
    fn refuse_new_input(&self) -> Result<()> {
        let is_command = self.launch.settings.is_rerun && !self.is_recovery;
        let Some(image) = self.image.filter(|_| is_command) else { return Ok(()) };
        image.inputs.check_used_up(|name| {
            let Some(entry) = self.names.get(name) else {
                return Ok(name
                    .ancestors()
                    .any(|it| self.changed_by_children.contains(&it.into())));
            };
            let Entry::File(key) = entry else { return Ok(true) };
            let (wanted, Some(status)) = (&self.files[key], name.examine()?) else {
                return Ok(false);
            };
            let is_among = |it: &Wanted| it.sightings().any(|it| it.are_of(&status, false));
            let is_as_at_cut = || -> Result<bool> {
                Ok(status.stx_size == wanted.saved.len
                    && wanted.saved.content.is_some()
                    && self.compare(&*self.open_named(name)?, *key, wanted)?.is_empty())
            };
            let may_have_changed = wanted.is_logged || self.child_ran || wanted.is_only_copy();
            // If it has moved the file since the cut, what it has put in its place may be new.
            let may_have_replaced = self.kept_link(*key)?.is_some() || self.child_ran;
            Ok(may_have_changed && (is_among(wanted) || may_have_replaced) || is_as_at_cut()?)
        })
    }

    /// The job has linked an input to a name of its own, and the user has since put another file at
    /// one of the two. To join them again would delete that.
    pub(super) fn refuse_replaced_links(&self) -> Result<()> {
        self.refuse_new_input()?;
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
