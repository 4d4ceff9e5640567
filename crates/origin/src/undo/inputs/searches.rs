//! What the job found when it looked for a name, or listed a directory.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::file::Complaint;
use crate::undo::{Location, is_left_by_restore};

/// How the hidden names begin that we, file systems, editors and workflow engines make by themselves.
const BY_TOOLS: &str = ".tessellate .tmp .nfs .fuse_hidden .smb .__afs ._ .DS_Store .Trash .# .~lock. \
    .git .idea .vscode .ipynb_checkpoints .Rhistory .snakemake .nextflow .command. .exitcode";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Searches {
    /// By the last look.
    names: Arc<BTreeMap<Location, Finding>>,
    /// By the first.
    listings: BTreeMap<Location, Listing>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Finding {
    /// With its length, from which the job may have planned its work.
    There(Option<u64>),
    /// The job tried once to read it, and did without.
    Lacking,
    /// The job may be waiting for it.
    NotYet,
}

/// What the job may learn of a file by looking for it.
#[derive(Clone, Copy, PartialEq)]
pub enum Look {
    /// Only that it is there.
    Test,
    Measure,
    Read,
}

impl Finding {
    /// A log's length is not kept, since it grows by itself.
    pub fn there(name: &Location, is_by_the_way: bool) -> Finding {
        let is_log = is_by_the_way || has_logs_ending(name);
        Finding::There(
            name.symlink_metadata().ok().filter(|it| it.is_file() && !is_log).map(|it| it.len()),
        )
    }

    fn complaint(self, name: &Location) -> Option<Complaint> {
        match (self, is_there(name)) {
            (Finding::There(_), false) => Some(Complaint::Missing),
            (Finding::There(len), true) => {
                let now = name.symlink_metadata().ok().map(|it| it.len());
                len.is_some_and(|len| now != Some(len)).then_some(Complaint::Changed)
            }
            (_, is_there) => is_there.then_some(Complaint::Added),
        }
    }
}

pub fn has_logs_ending(name: &Location) -> bool {
    name.extension().is_some_and(|ending| ["out", "err", "log"].iter().any(|it| ending == *it))
}

#[derive(Clone, Serialize, Deserialize)]
struct Listing {
    names: Arc<BTreeSet<OsString>>,
    /// Whether the job's command names it, or one above it.
    is_named: bool,
}

impl Searches {
    pub fn directories(&self) -> impl Iterator<Item = &Location> {
        self.listings.keys()
    }

    pub fn len(&self) -> usize {
        self.names.len() + self.listings.len()
    }

    pub fn finding(&self, name: &Location) -> Option<Finding> {
        self.names.get(name).copied()
    }

    /// `None` if it is there, and would not be missed.
    pub fn note(&mut self, name: &Location, finding: Option<Finding>) {
        let known = self.finding(name);
        match finding {
            Some(Finding::Lacking) if known.is_some() => self.note(name, Some(Finding::NotYet)),
            _ if finding == known => {}
            Some(finding) => drop(Arc::make_mut(&mut self.names).insert(name.clone(), finding)),
            None => drop(Arc::make_mut(&mut self.names).remove(name)),
        }
    }

    pub fn note_listing(&mut self, directory: &Location, is_named: bool) -> bool {
        let is_news = !self.has_listed(directory);
        let new = || (directory.clone(), Listing { names: names_in(directory).into(), is_named });
        self.listings.extend(is_news.then(new));
        is_news
    }

    pub fn has_listed(&self, directory: &Location) -> bool {
        self.listings.contains_key(directory)
    }

    pub fn forget_listing(&mut self, directory: &Location) {
        self.listings.remove(directory);
    }

    /// For when we do not know what the job has done to them.
    pub fn list_again(&mut self) {
        self.listings.iter_mut().for_each(|(directory, it)| it.names = names_in(directory).into());
    }

    /// It may have been made, removed or replaced, with all that is below it.
    pub fn was_changed_by_job(&mut self, name: &Location) {
        let below = self.names.range(name.below()).map(|it| it.0);
        for name in Vec::from_iter(below.chain([name]).cloned()) {
            if self.finding(&name).is_some_and(|it| it.complaint(&name).is_some()) {
                self.note(&name, None);
            }
        }
        if !is_there(name) {
            self.forget_listings_within(name);
        }
        let listing = name.parent().and_then(|it| self.listings.get_mut(&it.into()));
        if let (Some(Listing { names, .. }), Some(entry)) = (listing, name.file_name()) {
            match (names.contains(entry), may_be_input(name) && is_there(name)) {
                (true, false) => drop(Arc::make_mut(names).remove(entry)),
                (false, true) => drop(Arc::make_mut(names).insert(entry.into())),
                _ => {}
            }
        }
    }

    pub fn forget_listings_within(&mut self, top: &Location) {
        let below = self.listings.range(top.below()).map(|it| it.0);
        for directory in Vec::from_iter(below.chain([top]).cloned()) {
            self.listings.remove(&directory);
        }
    }

    /// Those that are no longer as they were found.
    pub fn changed_names(&self) -> impl Iterator<Item = (&Location, Finding, Complaint)> {
        self.names.iter().filter_map(|(name, &it)| Some((name, it, it.complaint(name)?)))
    }

    /// Elsewhere than among the user's files, one may be gone only because this is another machine.
    pub fn lost_directories(&self) -> impl Iterator<Item = &Location> {
        let start = std::env::current_dir().ok();
        self.listings.iter().filter_map(move |(directory, Listing { names, is_named })| {
            let is_users = *is_named || start.as_ref().is_some_and(|it| directory.starts_with(it));
            (is_users && !names.is_empty() && !directory.is_dir()).then_some(directory)
        })
    }

    /// None for a directory that has gone itself. Nobody is there to answer for a requeue, so a
    /// hidden name does not stop one.
    pub fn changed_entries(&self, is_requeue: bool) -> Vec<(Location, Complaint)> {
        let mut all = Vec::new();
        for (directory, Listing { names, is_named }) in &self.listings {
            if (*is_named || !is_requeue) && directory.is_dir() {
                let now = names_in(directory);
                let added = now.difference(names).map(|name| (name, Complaint::Added));
                let lost = names.difference(&now).map(|name| (name, Complaint::Missing));
                let changes = added.chain(lost).filter(|it| !is_requeue || !is_hidden(it.0));
                all.extend(changes.map(|(it, what)| (directory.join(it).into(), what)));
            }
        }
        all
    }

    /// Whether its directory had a name with the same ending.
    pub fn had_one_like(&self, name: &Location) -> bool {
        let listing = name.parent().and_then(|it| self.listings.get(&it.into()));
        let is_alike = |it: &OsString| Path::new(it).extension() == name.extension();
        listing.is_some_and(|it| it.names.iter().any(is_alike))
    }
}

fn names_in(directory: &Location) -> BTreeSet<OsString> {
    let entries = fs::read_dir(&**directory).into_iter().flatten().flatten();
    entries.filter(|it| may_be_input(&it.path())).map(|entry| entry.file_name()).collect()
}

/// The program does not see what a restore leaves. Any login may add a hidden name to the home directory.
fn may_be_input(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default();
    let bytes = name.as_encoded_bytes();
    let is_noise = || {
        let home = std::env::home_dir().and_then(|it| it.canonicalize().ok());
        BY_TOOLS.split(' ').any(|it| bytes.starts_with(it.as_bytes()))
            || matches!(bytes, [.., b'.', b's', b'w', _] | [.., b'~'])
            || path.parent() == home.as_deref()
    };
    !(is_left_by_restore(bytes) || is_hidden(name) && is_noise())
}

fn is_hidden(name: &OsStr) -> bool {
    name.as_encoded_bytes().starts_with(b".")
}

fn is_there(name: &Location) -> bool {
    name.symlink_metadata().is_ok()
}
