//! Whether the job may go on from a checkpoint, with its inputs as they are now.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Result, bail, ensure};

use super::children::is_within;
use super::file::Complaint;
use super::searches::{Finding, has_logs_ending};
use super::{Inputs, Usage, Variables, describes_machine, is_name_cache};
use crate::undo::saved::Location;

const MOST_NAMED: usize = 8;
const REMEDY: &str = "`tessellate resume` goes on with what it read";

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Occasion {
    /// The same launcher goes on.
    Recovery,
    Resumption,
    /// The scheduler has started the same submission again.
    Requeue,
    /// The job's command has been given again.
    Rerun,
}

pub struct Circumstances<'a> {
    pub occasion: Occasion,
    /// Whether one has run since the cut, and will again.
    pub child_ran: bool,
    pub changed_by_children: &'a BTreeSet<Location>,
    /// Whether the job has touched the name, or was given what it leads to.
    pub is_the_jobs: &'a dyn Fn(&Location) -> bool,
    pub is_launchers: &'a dyn Fn(&Location) -> bool,
    /// Where this launcher's messages go.
    pub log: Option<Location>,
    pub arguments: &'a [OsString],
    pub changed_variables: &'a Variables,
}

impl Inputs {
    /// Returns the names that have appeared, and that the job may have been waiting for.
    pub fn check(&self, now: &Circumstances) -> Result<BTreeSet<Location>> {
        if let Err(error) = self.check_last_versions(now) {
            let resumption = Circumstances { occasion: Occasion::Resumption, log: None, ..*now };
            ensure!(
                now.occasion != Occasion::Rerun || self.check_last_versions(&resumption).is_err(),
                "{error}; {REMEDY}"
            );
            return Err(error);
        }
        if now.occasion < Occasion::Requeue {
            return Ok(BTreeSet::new());
        }
        self.check_variables(now.changed_variables)?;
        let is_rerun = now.occasion == Occasion::Rerun;
        let is_own =
            |it: &Location| (now.is_the_jobs)(it) || is_within(it, now.changed_by_children);
        let was_used = |it: &Location| self.has(it) || self.former_files.contains_key(it);
        let mut changes = self.changes_since_first_use(now);
        // Nobody knows what a child that was not seen has made.
        if is_rerun || !(now.child_ran && self.unseen.is_some()) {
            let mut entries = self.searches.changed_entries(!is_rerun);
            entries.retain(|(it, complaint)| match complaint {
                Complaint::Missing if was_used(it) => false,
                Complaint::Added if self.searches.finding(it) == Some(Finding::NotYet) => false,
                _ => !is_own(it) && !self.is_foreign_log(it, now),
            });
            changes.extend(entries);
        }
        for directory in self.searches.lost_directories().filter(|_| is_rerun) {
            let is_known = changes.iter().any(|it| directory.starts_with(&*it.0));
            if !is_known && !is_own(directory) && !is_within(directory, &self.children.made) {
                changes.push((directory.clone(), Complaint::Missing));
            }
        }
        for (name, version) in self.used_up.iter().filter(|it| is_rerun && !is_own(it.0)) {
            let is_awaited = self.searches.finding(name) == Some(Finding::NotYet);
            let complaint = version.complaint(name, false, || false);
            if complaint == Some(Complaint::Changed) && !is_awaited && !was_used(name) {
                changes.push((name.clone(), Complaint::Changed));
            }
        }
        let mut awaited = BTreeSet::new();
        for (name, finding, complaint) in self.searches.changed_names().filter(|_| is_rerun) {
            match finding {
                _ if is_own(name) || was_used(name) || changes.iter().any(|it| it.0 == *name) => {}
                Finding::NotYet => drop(awaited.insert(name.clone())),
                _ => changes.push((name.clone(), complaint)),
            }
        }
        awaited.retain(|it| !(now.is_launchers)(it));
        let changes = changes.iter().map(|(location, it)| (location, *it));
        complain(
            changes.filter(|it| !(now.is_launchers)(it.0)),
            &format!(" since the job looked; {REMEDY}"),
        )?;
        if let Some(pipe) = self.named_pipe.as_ref().filter(|_| is_rerun) {
            bail!("{} is a pipe, and may not be the same now; {REMEDY}", pipe.display());
        }
        match self.unseen.as_ref().filter(|_| is_rerun) {
            Some(why) => {
                bail!("nothing shows that the job's inputs are the same, as {why}; {REMEDY}")
            }
            None => Ok(awaited),
        }
    }

    /// For when the program has ended. If it was waiting for a name, it has looked again by now.
    pub fn check_awaited(&self) -> Result<()> {
        let is_overlooked = |it: &&Location| self.searches.finding(it) == Some(Finding::NotYet);
        let overlooked = self.awaited.iter().filter(is_overlooked).filter(|it| it.exists());
        let overlooked = overlooked.filter(|it| !self.children.may_be_changing(it));
        let rest = format!(" since the job looked, so its answer is for the old ones; {REMEDY}");
        complain(overlooked.map(|it| (it, Complaint::Added)), &rest)
    }

    fn check_last_versions(&self, now: &Circumstances) -> Result<()> {
        let Circumstances { occasion, child_ran, is_the_jobs, .. } = *now;
        let is_recovery = occasion == Occasion::Recovery;
        let is_childs = |it: &Location| is_within(it, now.changed_by_children);
        let files = self.files.iter().filter_map(|(location, input)| {
            let is_excused = match input.usage {
                _ if input.is_open => is_name_cache(location),
                _ if describes_machine(location) || is_childs(location) => true,
                Usage::ByChild => occasion != Occasion::Rerun,
                Usage::Named if occasion <= Occasion::Resumption => is_recovery || child_ran,
                _ => child_ran && is_recovery,
            };
            let is_needed = match input.usage {
                Usage::Read => !child_ran || occasion == Occasion::Rerun,
                _ => occasion == Occasion::Rerun && !self.is_childs(location),
            };
            let look = || input.version.complaint(location, is_recovery, || is_the_jobs(location));
            let complaint = (!is_excused).then(look)??;
            let may_be_missing = !input.is_open && !is_needed;
            (complaint != Complaint::Missing || !may_be_missing).then_some((location, complaint))
        });
        let links = self.links.iter().filter_map(|(location, link)| {
            let is_excused = is_recovery || describes_machine(location) || is_childs(location);
            let is_excused =
                is_excused || link.usage == Usage::ByChild && occasion < Occasion::Rerun;
            Some((location, link.complaint(location).filter(|_| !is_excused)?))
        });
        complain(files.chain(links).filter(|it| !(now.is_launchers)(it.0)), "")
    }

    fn changes_since_first_use(&self, now: &Circumstances) -> Vec<(Location, Complaint)> {
        let counts = |usage| usage != Usage::ByChild || now.occasion == Occasion::Rerun;
        let files = self.former_files.iter().filter(|(_, it)| counts(it.0));
        let files = files.map(|(location, (_, version))| match version {
            Some(it) => (location, it.complaint(location, false, || (now.is_the_jobs)(location))),
            None => (location, location.exists().then_some(Complaint::Changed)),
        });
        let links = self.former_links.iter().filter(|(_, it)| counts(it.usage));
        let links = links.map(|(location, it)| (location, it.complaint(location)));
        // What was gone by the cut is not missed, since no other data can come by that name.
        let changes = files.chain(links).filter_map(|(location, complaint)| {
            let complaint = complaint.filter(|it| *it != Complaint::Missing)?;
            (!describes_machine(location)).then(|| (location.clone(), complaint))
        });
        changes.collect()
    }

    fn check_variables(&self, changed: &Variables) -> Result<()> {
        for location in self.files.keys() {
            if let Some(name) = changed.find_in_file(location) {
                let (name, file) = (name.display(), location.display());
                bail!("the job has another ${name}, which {file} mentions; {REMEDY}");
            }
        }
        Ok(())
    }

    /// A scheduler makes one for each submission, and numbers it.
    fn is_foreign_log(&self, name: &Location, now: &Circumstances) -> bool {
        let Some(ending) = name.extension() else { return false };
        let is_alike =
            |it: &Location| it.extension() == Some(ending) && it.parent() == name.parent();
        let is_near = |it: &Location| name.parent().is_some_and(|parent| it.starts_with(parent));
        let used = || self.files.iter().filter(|it| it.1.usage != Usage::Held).map(|it| it.0);
        let pattern = [b"*.", ending.as_bytes()].concat();
        let is_asked_for =
            |it: &OsString| it.as_bytes().windows(pattern.len()).any(|it| it == pattern);
        let form = form_of(name);
        let is_like_ours = now.log.as_ref().is_some_and(|log| form_of(log) == form);
        let is_only_one =
            || has_logs_ending(name) && used().any(is_near) && !self.searches.had_one_like(name);
        form.contains(&b'0')
            && !used().any(is_alike)
            && !now.arguments.iter().any(is_asked_for)
            && (is_like_ours || form.starts_with(b"slurm-0") || is_only_one())
    }
}

/// Its stem, with a zero for each number.
fn form_of(name: &Location) -> Vec<u8> {
    let stem = name.file_stem().unwrap_or_default().as_bytes().iter();
    let mut form = Vec::from_iter(stem.map(|&it| if it.is_ascii_digit() { b'0' } else { it }));
    form.dedup_by(|a, b| (*a, *b) == (b'0', b'0'));
    form
}

fn complain<'a>(all: impl Iterator<Item = (&'a Location, Complaint)>, rest: &str) -> Result<()> {
    let mut list = Vec::from_iter(all.map(|(name, what)| format!("{} {what}", name.display())));
    if list.len() > MOST_NAMED {
        let unnamed = list.split_off(MOST_NAMED);
        list.push(format!("and {} more", unnamed.len()));
    }
    ensure!(list.is_empty(), "the job's inputs are not as they were: {}{rest}", list.join(", "));
    Ok(())
}
