//! Files that others have put in a directory which the job made or moved after the cut.
//!
//! What the job did to them is undone too. They stay in a directory that is moved back, and are
//! set aside from one that goes.

use std::collections::BTreeMap;

use anyhow::Result;

use super::Plan;
use super::content::has_directory;
use super::scratch::is_set_aside;
use crate::Events;
use crate::undo::identity::Time;
use crate::undo::log::Deed;
use crate::undo::saved::{Entry, Key, Location};

/// The topmost directory above the name that was none at the cut.
fn lost_ancestor(names: &BTreeMap<Location, Entry>, name: &Location) -> Option<Location> {
    let is_lost = |it: &Location| !matches!(names.get(it), None | Some(Entry::Directory(_)));
    name.ancestors().skip(1).map(Location::from).filter(is_lost).last()
}

/// Takes the names out of the plan, and returns those of files.
pub fn take(names: &mut BTreeMap<Location, Entry>) -> BTreeMap<Location, Key> {
    let present = names.iter().filter(|(_, entry)| **entry != Entry::Absent).map(|it| it.0);
    let adrift = Vec::from_iter(present.filter(|it| lost_ancestor(names, it).is_some()).cloned());
    let file = |name| match names.remove(&name) {
        Some(Entry::File(key)) => Some((name, key)),
        _ => None,
    };
    adrift.into_iter().filter_map(file).collect()
}

impl Plan<'_> {
    /// Directories are in place. Each name is logged, so that the next restore keeps to it.
    pub(super) fn place_adrift(&mut self, events: &dyn Events) -> Result<()> {
        let mut homes = Vec::new();
        for (name, key) in std::mem::take(&mut self.adrift) {
            let wanted = self.files.get_mut(&key).expect("a name leads to a file of the plan");
            let is_changed = wanted.has_copy() || wanted.deeds.contains(&Deed::Moved);
            // One that is newer than the cut is most likely a child's, which will make it again.
            let born = wanted.saved.attributes.real.born;
            let is_old = born != Time::default() && self.image.is_some_and(|it| born < it.cut_at);
            if !is_changed || self.child_ran && !is_old || !wanted.names.is_empty() {
                continue;
            }
            let lost = lost_ancestor(&self.names, &name);
            let mut home = name.clone();
            if lost.is_some() || !has_directory(&name) || self.names.contains_key(&name) {
                let mut above = lost.as_ref().unwrap_or(&name).ancestors().map(Location::from);
                let Some(beside) = above.find(has_directory) else { continue };
                home = self.scratch.aside(&beside, key);
                events.warn(&format!(
                    "{} was not made by the job, and is now {}",
                    name.display(),
                    home.display()
                ));
                homes.extend((!self.names.contains_key(&name)).then_some((name, Entry::Absent)));
            }
            wanted.names.push(home.clone());
            homes.push((home, Entry::File(key)));
        }
        self.names.extend(homes.iter().cloned());
        self.scratch.will_place(homes)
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
