//! An input may be read under a name that the job has given it, by a link or a rename. A command that
//! is given again would find it under the first.

use std::collections::BTreeSet;

use tessellate_hostfs::{Location, Time, time};

use crate::{Finding, Input, Inputs, describes_machine, regular_file_at};

impl Inputs {
    /// What was at `from` is at `to` now. `is_anothers` says that the job did not put it at `from`.
    pub fn note_new_name(&mut self, from: &Location, to: &Location, is_anothers: bool) {
        let source = self.source_of(from).or_else(|| is_anothers.then(|| from.clone()));
        match source.filter(|it| it != to) {
            Some(source) => self.first_names.insert(to.clone(), source),
            None => self.first_names.remove(to),
        };
    }

    /// The job has made something new there.
    pub fn forget_source(&mut self, name: &Location) {
        self.first_names.remove(name);
    }

    pub fn source_of(&self, name: &Location) -> Option<Location> {
        self.first_names.get(name).cloned()
    }

    /// The input has lost that name. It stays one if it is still, or again, at its first.
    pub(crate) fn return_to_source(&mut self, name: &Location, mut input: Input) -> bool {
        let Some(source) = self.source_of(name) else { return false };
        let Some(status) = regular_file_at(&source).filter(|it| input.is(it)) else { return false };
        input.was_altered(&status);
        input.is_open = false;
        if let Some(former) = self.former_files.remove(name) {
            self.former_files.entry(source.clone()).or_insert(former);
        }
        let known = self.files.entry(source).or_insert(input);
        known.usage = known.usage.max(input.usage);
        true
    }

    /// Where the job has linked or moved others' files to, each with where it found that.
    pub fn moves(&self) -> impl Iterator<Item = (&Location, &Location)> {
        self.first_names.iter()
    }

    /// The names of those, and of the inputs that it has used up.
    pub fn former_names(&self) -> impl Iterator<Item = &Location> {
        self.first_names.values().chain(self.used_up.keys()).filter(|it| !describes_machine(it))
    }

    /// For a cut.
    pub(crate) fn date_former_places(&mut self) {
        let places = BTreeSet::from_iter(self.former_names().filter_map(|it| it.parent()));
        let dated =
            places.into_iter().map(Location::from).filter_map(|it| Some((changed_at(&it)?, it)));
        self.former_places = dated.map(|(time, place)| (place, time)).collect();
    }

    /// The directories of the former names, as of the last cut.
    pub fn former_places(&self) -> impl Iterator<Item = &Location> {
        self.former_places.keys()
    }

    /// Those of them that a change of this name changes.
    pub fn former_places_at(&self, name: &Location) -> impl Iterator<Item = &Location> {
        let near = name.ancestors().take(2).map(Location::from);
        let near = near.filter_map(|it| self.former_places.get_key_value(&it));
        near.chain(self.former_places.range(name.below())).map(|it| it.0)
    }

    /// Those of the former names that are free, in a directory that has changed since the cut. Nothing
    /// shows whether a script has staged the inputs again, and left these out.
    pub fn maybe_dropped(&self) -> impl Iterator<Item = &Location> {
        self.former_names().filter(|it| it.symlink_metadata().is_err()).filter(|name| {
            let place = name.parent().map(Location::from);
            place.is_some_and(|it| changed_at(&it) != self.former_places.get(&it).copied())
        })
    }

    /// Whether it has taken away what had that name, and has read nothing there since.
    pub fn has_freed(&self, name: &Location) -> bool {
        (self.searches.finding(name) == Some(Finding::Lacking) || self.cleared.contains(name))
            && !self.has(name)
            && !self.former_files.contains_key(name)
    }
}

fn changed_at(place: &Location) -> Option<Time> {
    place.examine().ok()?.map(|it| time(it.stx_ctime))
}
