//! Files that others have put in a directory which the job made or moved after the cut, or at a
//! name that it had freed.
//!
//! What the job did to them is undone too. They stay in a directory that is moved back, and are
//! set aside from one that goes. None is deleted, since nothing shows for certain who made it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};

use anyhow::Result;
use tessellate_hostfs::{Location, Time, is_set_aside};

use super::content::has_directory;
use super::{Plan, Wanted};
use crate::log::{Deed, Record};
use crate::observer::Observer;
use crate::saved::{Entry, Key};

/// The names that the job had touched when it last started a child, and those since.
#[derive(Default)]
pub struct Visits {
    before: BTreeSet<Location>,
    since: Vec<Location>,
}

impl Visits {
    pub fn note(&mut self, record: &Record) {
        match record {
            Record::Name(name, _) => self.since.push(name.clone()),
            Record::Child(_) => self.before.extend(self.since.drain(..)),
            _ => {}
        }
    }

    pub fn may_have_made(&self, name: &Location) -> bool {
        !self.before.is_empty() && name.ancestors().any(|it| self.before.contains(&it.into()))
    }
}

/// The topmost directory above the name that was none at the cut.
fn lost_ancestor(names: &BTreeMap<Location, Entry>, name: &Location) -> Option<Location> {
    let is_lost = |it: &Location| !matches!(names.get(it), None | Some(Entry::Directory(_)));
    name.ancestors().skip(1).map(Location::from).filter(is_lost).last()
}

/// Takes the names out of the plan, and returns those of files.
pub fn take(names: &mut BTreeMap<Location, Entry>) -> BTreeSet<(Location, Key)> {
    let present = names.iter().filter(|(_, entry)| **entry != Entry::Absent).map(|it| it.0);
    let adrift = Vec::from_iter(present.filter(|it| lost_ancestor(names, it).is_some()).cloned());
    let file = |name| match names.remove(&name) {
        Some(Entry::File(key)) => Some((name, key)),
        _ => None,
    };
    adrift.into_iter().filter_map(file).collect()
}

/// Those that came after the cut, to names that are to lead elsewhere.
pub fn displaced(files: &BTreeMap<Key, Wanted>) -> impl Iterator<Item = (Location, Key)> {
    let is_others = |it: &Wanted| !it.saved.is_written && it.saved.content.is_none();
    let displaced = files.iter().filter(move |(_, it)| is_others(it) && it.names.is_empty());
    let displaced = displaced.filter(|(_, it)| it.saved.given.is_none());
    displaced.filter_map(|(&key, it)| Some((it.last_name.clone()?, key)))
}

impl Plan<'_> {
    /// Directories are in place. Each name is logged, so that the next restore keeps to it.
    pub(super) fn place_adrift(&mut self, observer: &dyn Observer) -> Result<()> {
        let (mut homes, mut reaches, mut childs) = (Vec::new(), BTreeMap::new(), 0);
        for (name, key) in std::mem::take(&mut self.adrift) {
            let wanted = &self.files[&key];
            let is_changed = wanted.has_copy() || wanted.deeds.contains(&Deed::Moved);
            if !is_changed || !wanted.names.is_empty() {
                continue;
            }
            let born = wanted.saved.attributes.real.born;
            let is_old = born != Time::default() && self.image.is_some_and(|it| born < it.cut_at);
            let lost = lost_ancestor(&self.names, &name);
            let mut beside = lost.clone().unwrap_or(name.clone());
            while !has_directory(&beside)? {
                beside = beside.parent().expect("the root is a directory").into();
            }
            // The child will make it again, so it does not belong among the results.
            let goes_to_job_dir = wanted.may_be_childs
                && !is_old
                && *reaches
                    .entry(beside.parent().map(Location::from))
                    .or_insert_with(|| self.can_move_to_job_dir(&beside));
            let mut home = name.clone();
            let is_taken = self.names.contains_key(&name) || self.left_to_others.contains(&name);
            if goes_to_job_dir {
                home = self.scratch.aside(&self.fence.directory().into(), key);
                childs += 1;
            } else if lost.is_some() || beside != name || is_taken {
                home = self.scratch.aside(&beside, key);
                observer.warn(&format!(
                    "{} was not made by the job, and is now {}",
                    name.display(),
                    home.display()
                ));
            }
            if home != name && !is_taken {
                homes.push((name, Entry::Absent));
            }
            self.files.entry(key).and_modify(|it| it.names.push(home.clone()));
            homes.push((home, Entry::File(key)));
        }
        if childs > 0 {
            let all = self.scratch.aside(&self.fence.directory().into(), "*");
            observer.warn(&format!(
                "files that were most likely a child's are kept as {}",
                all.display()
            ));
        }
        self.names.extend(homes.iter().cloned());
        self.scratch.will_place(homes)
    }

    /// Only trying tells: mounts are not the only bounds to a rename.
    fn can_move_to_job_dir(&self, beside: &Location) -> bool {
        let draft = self.scratch.draft(beside, "trial");
        let (from, to) = (self.fence.through(&draft), self.fence.own("trial"));
        let can_move = self.fence.is_durable
            && self.scratch.will_make([draft]).is_ok()
            && File::create_new(&from).is_ok()
            && fs::rename(&from, &to).is_ok();
        let _ = fs::remove_file(if can_move { to } else { from });
        can_move
    }

    /// What has been set aside is not needed for the job to go on.
    pub(super) fn forget_what_the_user_took(&mut self) {
        for (key, wanted) in &mut self.files {
            let is_aside = |it: &mut Location| it.file_name().is_some_and(is_set_aside);
            if wanted.is_only_copy() && !self.survivors.contains_key(key) {
                wanted.names.extract_if(.., is_aside).for_each(|it| drop(self.names.remove(&it)));
            }
        }
    }
}
