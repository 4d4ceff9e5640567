//! Files that the job read and did not write. A checkpoint holds only enough to recognise them.
//!
//! What others do to an input while the job runs is past by the next checkpoint, and stops no
//! recovery. But a command that is given again asks for the answer to its inputs as they are now. So
//! we also keep how each was before others first changed it.

mod file;
mod link;
mod listing;
mod words;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use rustix::fs::{Stat, lstat, stat};
use serde::{Deserialize, Serialize};

pub use self::file::Usage;
use self::file::{Complaint, Input, Version};
use self::link::Link;
pub use self::link::links_along;
use self::listing::Listing;
pub use self::words::{Roles, possible_names, values_used};
use super::identity::{Time, Translation};
use super::saved::Location;
use crate::files::{Inode, Kind};

const MOST_NAMED: usize = 8;
/// The clock that stamps files may be a tick behind.
const TICK: Duration = Duration::from_millis(10);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Inputs {
    /// As they were when last seen, by their names without links.
    files: BTreeMap<Location, Input>,
    links: BTreeMap<Location, Link>,
    /// As the job first used them, if others have changed them since.
    former_files: BTreeMap<Location, Option<Version>>,
    former_links: BTreeMap<Location, Link>,
    /// Directories that the command names, as the job first listed them.
    listings: BTreeMap<Location, Listing>,
    first_child_at: Option<Time>,
}

/// What the job has done in this generation that would explain a change.
#[derive(Clone, Copy)]
pub struct Doings<'a> {
    pub touched: &'a BTreeSet<Location>,
    pub child_ran: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Occasion {
    /// The same launcher goes on.
    Recovery,
    Resumption,
    /// The job's command has been given again.
    Rerun,
}

impl Inputs {
    pub fn names(&self) -> impl Iterator<Item = &Location> {
        self.files
            .keys()
            .chain(self.links.keys())
            .chain(self.former_files.keys())
            .chain(self.listings.keys())
    }

    pub fn has(&self, location: &Location) -> bool {
        self.files.contains_key(location) || self.links.contains_key(location)
    }

    pub fn will_start_child(&mut self) {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(TICK);
        self.first_child_at.get_or_insert((now.as_secs() as i64, now.subsec_nanos().into()));
    }

    /// Whether a child may have made it.
    fn is_new(&self, status: &Stat) -> bool {
        self.first_child_at.is_some_and(|it| (status.st_ctime, status.st_ctime_nsec as i64) >= it)
    }

    /// `is_for_child` if all we know is that a child was told of it.
    pub fn add(
        &mut self,
        (location, status): (Location, &Stat),
        usage: Usage,
        is_for_child: bool,
        doings: Doings,
    ) {
        self.see(&location, Some(status), doings);
        let may_be_childs = is_for_child || self.is_new(status);
        let input = self.files.entry(location).or_insert(Input::new(status, usage, may_be_childs));
        input.usage = input.usage.max(usage);
        input.may_be_childs &= may_be_childs;
    }

    pub fn add_link(&mut self, location: Location, doings: Doings) {
        self.see_link(&location, doings);
        if !self.links.contains_key(&location) {
            let is_new = lstat(&*location).is_ok_and(|status| self.is_new(&status));
            self.links.extend(Link::at(&location, is_new).map(|link| (location, link)));
        }
    }

    /// A child has been told to write it.
    pub fn leave_to_child(&mut self, location: &Location) {
        self.files.get_mut(location).into_iter().for_each(|it| it.may_be_childs = true);
        self.links.get_mut(location).into_iter().for_each(|it| it.may_be_childs = true);
    }

    pub fn add_listing(&mut self, directory: Location) {
        self.listings.entry(directory).or_insert_with_key(Listing::of);
    }

    /// Notes how the input or link of that name is now, if there is one.
    pub fn look_again(&mut self, location: &Location, doings: Doings) {
        if self.files.contains_key(location) {
            self.see(location, regular_file_at(location).as_ref(), doings);
        }
        self.see_link(location, doings);
    }

    /// For a file whose attributes the job has just set.
    pub fn was_altered(&mut self, location: &Location) {
        if let Some(input) = self.files.get_mut(location)
            && let Some(status) = regular_file_at(location).filter(|it| !input.is(it))
        {
            (input.version, input.inode) = (Version::of(&status), Inode::of(&status));
        }
    }

    fn see(&mut self, location: &Location, status: Option<&Stat>, doings: Doings) {
        let Some(input) = self.files.get_mut(location) else { return };
        if !status.is_some_and(|status| input.is(status)) {
            let has_moved = status.is_none_or(|status| Inode::of(status) != input.inode);
            let is_own = has_moved && doings.touched.contains(location)
                || doings.child_ran && input.may_be_childs;
            if !is_own && input.usage != Usage::Held {
                self.former_files.entry(location.clone()).or_insert(input.version_before(status));
            }
            let Some(status) = status else {
                self.files.remove(location);
                return;
            };
            input.version = Version::of(status);
        }
        input.inode = status.map_or(input.inode, Inode::of);
    }

    fn see_link(&mut self, location: &Location, doings: Doings) {
        if self.links.get(location).is_none_or(|link| link.complaint(location).is_none()) {
            return;
        }
        let former = self.links.remove(location).expect("it was just found");
        let now = Link::at(location, former.may_be_childs);
        self.links.extend(now.map(|link| (location.clone(), link)));
        if !(doings.touched.contains(location) || doings.child_ran && former.may_be_childs) {
            self.former_links.entry(location.clone()).or_insert(former);
        }
    }

    /// For a cut. It looks only at what the job may have changed, since all threads wait.
    pub fn refresh(
        &mut self,
        open: Vec<(Location, Stat)>,
        is_output: impl Fn(&Location) -> bool,
        is_the_jobs: impl Fn(&Location) -> bool,
        doings: Doings,
    ) {
        self.files.retain(|location, _| !is_output(location));
        self.former_files.retain(|location, _| !is_output(location));
        let doubtful = self.names().filter(|it| doings.child_ran || is_the_jobs(it));
        for location in Vec::from_iter(doubtful.cloned()) {
            self.look_again(&location, doings);
        }
        for (directory, listing) in self.listings.iter_mut().filter(|_| doings.child_ran) {
            *listing = Listing::of(directory);
        }
        for location in doings.touched {
            let listing = location.parent().and_then(|it| self.listings.get_mut(&it.into()));
            listing.into_iter().for_each(|it| it.forget(location));
        }
        self.files.values_mut().for_each(|input| input.is_open = false);
        for (location, status) in open {
            self.add((location.clone(), &status), Usage::Held, true, doings);
            self.files.entry(location).and_modify(|input| input.is_open = true);
        }
        self.files.retain(|_, input| input.is_open || input.usage != Usage::Held);
    }

    pub fn closed(&self) -> Vec<Location> {
        let files = self.files.iter().filter(|(_, input)| !input.is_open);
        files.map(|(location, _)| location).chain(self.links.keys()).cloned().collect()
    }

    /// Each is passed on to `live`, so that it is made only once. A file is open only while we
    /// have what `may_open` gave for it.
    pub fn add_hashes<Live: std::ops::DerefMut<Target = Inputs>, Leave>(
        &mut self,
        live: impl Fn() -> Live,
        may_open: impl Fn(Inode) -> Option<Leave>,
    ) {
        for (location, input) in &mut self.files {
            let Some(leave) = may_open(input.inode) else { return };
            let former = input.add_hash(location);
            drop(leave);
            if former.is_some() && !input.may_be_childs && input.usage != Usage::Held {
                self.former_files.entry(location.clone()).or_insert(former);
                live().former_files.entry(location.clone()).or_insert(former);
            }
            live().files.get_mut(location).into_iter().for_each(|known| known.learn(input));
        }
    }

    /// Lets the guest know the files that are at the names now as it knew those `before`.
    pub fn translate(&mut self, before: &Translation, now: &mut Translation) {
        for (location, input) in &mut self.files {
            if let Ok(status) = stat(&**location) {
                let known = before.inode(std::mem::replace(&mut input.inode, Inode::of(&status)));
                now.assign_inode(input.inode, known);
            }
        }
    }

    /// `child_ran` if one has run since the cut, and will again. `is_the_jobs` if it touched the name.
    pub fn check(
        &self,
        occasion: Occasion,
        child_ran: bool,
        is_the_jobs: impl Fn(&Location) -> bool,
    ) -> Result<()> {
        let is_recovery = occasion == Occasion::Recovery;
        let files = self.files.iter().filter_map(|(location, input)| {
            let is_excused = match input.usage {
                _ if input.is_open => is_name_cache(location),
                _ if describes_machine(location) => true,
                Usage::Named if is_recovery => true,
                Usage::Named if occasion == Occasion::Resumption => child_ran,
                _ => child_ran && (is_recovery || input.may_be_childs),
            };
            let may_be_missing = !input.is_open && (child_ran || input.usage != Usage::Read);
            let look = || input.version.complaint(location, is_recovery, || is_the_jobs(location));
            let complaint = (!is_excused).then(look)??;
            (complaint != Complaint::Missing || !may_be_missing).then_some((location, complaint))
        });
        let links = self.links.iter().filter_map(|(location, link)| {
            let is_excused =
                is_recovery || describes_machine(location) || child_ran && link.may_be_childs;
            Some((location, link.complaint(location).filter(|_| !is_excused)?))
        });
        complain(files.chain(links), "")?;
        if occasion != Occasion::Rerun {
            return Ok(());
        }
        let files = self.former_files.iter().map(|(location, version)| match version {
            Some(it) => (location, it.complaint(location, false, || is_the_jobs(location))),
            None => (location, location.exists().then_some(Complaint::Changed)),
        });
        let links =
            self.former_links.iter().map(|(location, it)| (location, it.complaint(location)));
        // What was gone by the cut is not missed, since no other data can come by that name.
        let changes = files.chain(links).filter_map(|(location, complaint)| {
            let complaint = complaint.filter(|it| *it != Complaint::Missing)?;
            (!describes_machine(location)).then_some((location, complaint))
        });
        let listings = self.listings.iter().filter(|_| !child_ran);
        let mut listed = Vec::from_iter(listings.flat_map(|(directory, it)| it.changes(directory)));
        listed.retain(|(location, complaint)| {
            let was_used = *complaint == Complaint::Missing
                && (self.has(location) || self.former_files.contains_key(location));
            !was_used && !is_the_jobs(location) && !self.is_foreign_log(location)
        });
        let changes = changes.chain(listed.iter().map(|(location, it)| (location, *it)));
        complain(changes, " since the job looked; `tessellate resume` goes on with what it read")
    }

    /// A scheduler makes one for each submission, and numbers it. Until the job has used a file in
    /// that directory, nothing shows that such files are not what it is after.
    fn is_foreign_log(&self, name: &Location) -> bool {
        let stem = name.file_stem().unwrap_or_default().as_encoded_bytes();
        let is_alike =
            |it: &Location| it.extension() == name.extension() && it.parent() == name.parent();
        let is_near = |it: &Location| name.parent().is_some_and(|parent| it.starts_with(parent));
        let used = || self.files.iter().filter(|it| it.1.usage != Usage::Held).map(|it| it.0);
        name.extension().is_some_and(|it| ["out", "err", "log"].iter().any(|kind| it == *kind))
            && stem.iter().any(u8::is_ascii_digit)
            && used().any(is_near)
            && !used().any(is_alike)
    }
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

/// It follows no link, which might lead to one of the job's outputs.
fn regular_file_at(location: &Location) -> Option<Stat> {
    location.status().ok()?.filter(|status| matches!(Kind::of(status), Kind::Regular(_)))
}

fn describes_machine(path: &Path) -> bool {
    ["/etc", "/run/systemd", "/run/utmp"].iter().any(|it| path.starts_with(it))
        || is_name_cache(path)
}

/// sssd's library keeps these mapped. Each machine has its own, which changes with every look-up.
pub fn is_name_cache(path: &Path) -> bool {
    path.starts_with("/var/lib/sss/mc")
}
