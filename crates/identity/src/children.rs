//! What the job's children change, so that it is not taken for a change by others.
//!
//! No checkpoint has the files that they write. So those must stay as they were left, as inputs must.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessellate_hostfs::{Kind, Location};

use crate::{Doings, Inputs, MOST_SEARCHES, Usage};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Children {
    /// Names that they have made. What they find there is no input.
    pub(super) made: BTreeSet<Location>,
    /// What those that live may be changing, with all that is below.
    #[serde(skip)]
    changing: BTreeSet<Location>,
    /// Those of them that were free, and to which a whole tree may be moved.
    #[serde(skip)]
    moved_to: BTreeSet<Location>,
    #[serde(skip)]
    living: usize,
}

impl Children {
    pub(super) fn may_be_changing(&self, location: &Location) -> bool {
        is_within(location, &self.changing)
    }
}

pub fn is_within(location: &Location, tops: &BTreeSet<Location>) -> bool {
    !tops.is_empty() && location.ancestors().any(|it| tops.contains(&it.into()))
}

impl Inputs {
    /// It counts with all that it starts.
    pub fn child_begins(&mut self) {
        self.children.living += 1;
    }

    pub fn child_ends(&mut self, doings: Doings) {
        self.children.living -= 1;
        if self.children.living == 0 {
            self.settle(doings);
        }
    }

    pub fn has_child(&self) -> bool {
        self.children.living > 0
    }

    pub fn is_childs(&self, location: &Location) -> bool {
        self.children.made.contains(location)
    }

    /// Returns false if that was known.
    pub fn child_will_change(&mut self, location: &Location, is_new: bool, doings: Doings) -> bool {
        let is_news = !self.children.may_be_changing(location);
        if is_news {
            // What others have done so far must not pass for the child's doing.
            self.names_within(location).iter().for_each(|it| self.look_again(it, doings));
            self.children.changing.insert(location.clone());
        }
        let is_anothers = !is_new && !self.is_childs(location);
        self.cleared.extend(is_anothers.then(|| location.clone()));
        self.children.made.extend(is_new.then(|| location.clone()));
        is_news
    }

    pub fn child_will_move_to(&mut self, free_name: Location) {
        self.children.moved_to.insert(free_name);
    }

    /// For what those of an earlier epoch did after the cut, which no restore undoes.
    pub fn accept_childrens(&mut self, changed: &BTreeSet<Location>, doings: Doings) {
        self.children.changing.extend(changed.iter().cloned());
        self.settle(doings);
    }

    /// Takes in what they have done. Later changes are others'.
    pub(super) fn settle(&mut self, doings: Doings) {
        for top in self.children.changing.clone() {
            self.names_within(&top).iter().for_each(|it| self.look_again(it, doings));
            self.may_have_filled(&top);
            self.searches.was_changed_by_job(&top);
            self.searches.forget_listings_within(&top);
            let made = &mut self.children.made;
            let within = made.range(top.below()).chain(made.get(&top));
            for gone in Vec::from_iter(within.filter(|it| it.symlink_metadata().is_err()).cloned())
            {
                made.remove(&gone);
            }
            let is_tree = self.children.moved_to.remove(&top);
            self.note_left(&top, is_tree, doings);
        }
        self.children.changing.clear();
    }

    fn note_left(&mut self, name: &Location, is_tree: bool, doings: Doings) {
        let Ok(Some(status)) = name.status() else { return };
        if self.files.len() >= MOST_SEARCHES {
            self.lose_sight(format!("its children have written over {MOST_SEARCHES} files"));
        } else if let Kind::Regular(_) = Kind::of(&status) {
            self.add((name, &status), Usage::Left, doings);
        } else if is_tree && Kind::of(&status) == Kind::Directory {
            let entries = std::fs::read_dir(&**name).into_iter().flatten().flatten();
            entries.for_each(|it| self.note_left(&it.path().into(), true, doings));
        }
    }

    fn names_within(&self, top: &Location) -> Vec<Location> {
        let files = self.files.range(top.below()).map(|it| it.0);
        let links = self.links.range(top.below()).map(|it| it.0);
        files.chain(links).chain([top]).cloned().collect()
    }
}
