//! Whether the job may go on from a checkpoint, with its inputs as they are now.
//!
//! Nothing goes on with other bytes in the program or an input. A command that is given again asks
//! for the answer to things as they are, so it is also held to all else that the job saw.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use anyhow::{Result, bail, ensure};
use tessellate_hostfs::Location;

use crate::children::is_within;
use crate::file::{Comparer, Complaint};
use crate::searches::Finding;
use crate::{Inputs, Usage, describes_machine, is_name_cache};

const MOST_NAMED: usize = 8;
const REMEDY: &str = "`tessellate resume` goes on with what it read";
pub const PUT_BACK: &str = "put back what it had, and `tessellate resume` goes on";

type Changes = BTreeMap<Location, Complaint>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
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
    pub comparer: &'a Comparer<'a>,
    /// Those that the checkpoint has copies of.
    pub libraries: &'a BTreeSet<Location>,
}

impl Circumstances<'_> {
    /// A command that is given again may mean the user's new library, but not the machine's.
    fn keeps_own_copy(&self, name: &Location) -> bool {
        self.libraries.contains(name)
            && (self.occasion <= Occasion::Resumption || describes_machine(name))
    }

    fn is_own(&self, name: &Location) -> bool {
        (self.is_the_jobs)(name) || is_within(name, self.changed_by_children)
    }
}

impl Inputs {
    /// Returns the names that have appeared, and that the job may have been waiting for.
    pub fn check(&self, now: &Circumstances) -> Result<BTreeSet<Location>> {
        let binding = Circumstances { occasion: now.occasion.min(Occasion::Resumption), ..*now };
        complain(self.changes_since_cut(&binding), &format!("; {PUT_BACK}"))?;
        if now.occasion < Occasion::Requeue {
            return Ok(BTreeSet::new());
        }
        let (mut changes, mut awaited) = (self.changes_since_cut(now), BTreeSet::new());
        changes.extend(self.changes_since_first_use(now));
        if now.occasion == Occasion::Rerun {
            awaited = self.add_other_differences(&mut changes, now);
        }
        changes.retain(|it, _| !(now.is_launchers)(it));
        complain(changes, &format!(" since the job looked; {REMEDY}"))?;
        match self.doubt().filter(|_| now.occasion == Occasion::Rerun) {
            Some(doubt) => bail!("{doubt}; {REMEDY}"),
            None => Ok(awaited),
        }
    }

    pub fn has_changed(&self, name: &Location, comparer: &Comparer) -> bool {
        self.files.get(name).is_some_and(|it| comparer.complaint(&it.version, name).is_some())
    }

    /// One that the job has read, and that has been written with other bytes since that time.
    pub fn rewritten_since(
        &self,
        time: SystemTime,
        is_the_jobs: &dyn Fn(&Location) -> bool,
    ) -> Option<&Location> {
        let comparer = Comparer::new(false, is_the_jobs);
        let is_recent =
            |it: &Location| it.metadata().and_then(|it| it.modified()).is_ok_and(|it| it >= time);
        let mut read = self.files.iter().filter(|it| it.1.usage == Usage::Read).map(|it| it.0);
        read.find(|it| {
            !describes_machine(it)
                && !is_the_jobs(it)
                && is_recent(it)
                && self.has_changed(it, &comparer)
        })
    }

    /// For when the program has ended. If it was waiting for a name, it has looked again by now.
    pub fn check_awaited(&self) -> Result<()> {
        let is_overlooked = |it: &&Location| self.searches.finding(it) == Some(Finding::NotYet);
        let overlooked = self.awaited.iter().filter(is_overlooked).filter(|it| it.exists());
        let overlooked = overlooked.filter(|it| !self.children.may_be_changing(it));
        let rest = format!(" since the job looked, so its answer is for the old ones; {REMEDY}");
        complain(overlooked.map(|it| (it.clone(), Complaint::Added)).collect(), &rest)
    }

    fn changes_since_cut(&self, now: &Circumstances) -> Changes {
        let Circumstances { occasion, child_ran, .. } = *now;
        let is_recovery = occasion == Occasion::Recovery;
        let is_childs = |it: &Location| is_within(it, now.changed_by_children);
        let files = self.files.iter().filter_map(|(location, input)| {
            let is_excused = match input.usage {
                _ if now.keeps_own_copy(location) => true,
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
            let look = || now.comparer.complaint(&input.version, location);
            let complaint = (!is_excused).then(look)??;
            let may_be_missing = !input.is_open && !is_needed;
            (complaint != Complaint::Missing || !may_be_missing).then_some((location, complaint))
        });
        let links = self.links.iter().filter_map(|(location, link)| {
            let is_excused = is_recovery || describes_machine(location) || is_childs(location);
            let is_excused =
                is_excused || link.usage == Usage::ByChild && occasion < Occasion::Rerun;
            let is_excused =
                is_excused || link.end.as_ref().is_some_and(|it| now.keeps_own_copy(it));
            Some((location, link.complaint(location).filter(|_| !is_excused)?))
        });
        let changes = files.chain(links).filter(|it| !(now.is_launchers)(it.0));
        changes.map(|(location, it)| (location.clone(), it)).collect()
    }

    fn changes_since_first_use(&self, now: &Circumstances) -> Changes {
        let is_rerun = now.occasion == Occasion::Rerun;
        let counts = |usage| usage != Usage::ByChild || is_rerun;
        let files = self.former_files.iter().filter(|(_, it)| counts(it.0));
        let files = files.map(|(location, (_, version))| match version {
            Some(it) => (location, now.comparer.complaint(it, location)),
            None => (location, (is_rerun && location.exists()).then_some(Complaint::Unproven)),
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

    /// Those in what it listed, used up or looked for. Returns the names that it may be waiting for.
    fn add_other_differences(
        &self,
        changes: &mut Changes,
        now: &Circumstances,
    ) -> BTreeSet<Location> {
        let was_used = |it: &Location| self.has(it) || self.former_files.contains_key(it);
        let is_awaited = |it: &Location| self.searches.finding(it) == Some(Finding::NotYet);
        let entries = self.searches.changed_entries().filter(|(it, complaint)| match complaint {
            Complaint::Missing if was_used(it) => false,
            Complaint::Added if is_awaited(it) => false,
            _ => !now.is_own(it),
        });
        changes.extend(entries);
        for directory in self.searches.lost_directories() {
            let is_known = directory.ancestors().any(|it| changes.contains_key(&it.into()));
            if !is_known && !now.is_own(directory) && !is_within(directory, &self.children.made) {
                changes.insert(directory.clone(), Complaint::Missing);
            }
        }
        for (name, version) in &self.used_up {
            let counts = !now.is_own(name) && !is_awaited(name) && !was_used(name);
            let complaint = counts.then(|| now.comparer.complaint(version, name)).flatten();
            let complaint = complaint.filter(|it| *it != Complaint::Missing);
            changes.extend(complaint.map(|it| (name.clone(), it)));
        }
        let mut awaited = BTreeSet::new();
        for (name, finding, complaint) in self.searches.changed_names() {
            match finding {
                _ if now.is_own(name) || was_used(name) || changes.contains_key(name) => {}
                Finding::NotYet if (now.is_launchers)(name) => {}
                Finding::NotYet => drop(awaited.insert(name.clone())),
                _ => drop(changes.insert(name.clone(), complaint)),
            }
        }
        awaited
    }

    /// Why there may be a difference that we cannot see.
    pub fn doubt(&self) -> Option<String> {
        if let Some(pipe) = &self.named_pipe {
            return Some(format!("{} is a pipe, and may not be the same now", pipe.display()));
        }
        let why = self.unseen.as_ref()?;
        Some(format!("nothing shows that the job's inputs are the same, as {why}"))
    }
}

fn complain(changes: Changes, rest: &str) -> Result<()> {
    let all = changes.iter().map(|(name, what)| format!("{} {what}", name.display()));
    let mut list = Vec::from_iter(all);
    if list.len() > MOST_NAMED {
        let unnamed = list.split_off(MOST_NAMED);
        list.push(format!("and {} more", unnamed.len()));
    }
    ensure!(list.is_empty(), "the job's inputs are not as they were: {}{rest}", list.join(", "));
    Ok(())
}
