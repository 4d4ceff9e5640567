//! Returning files and names to a cut.
//!
//! Every step makes something what the plan says, whatever it was, and none changes what the plan
//! is made from. So a restore can be cut short anywhere and started again. Directories are moved
//! back, then all content is checked, and only then is anything overwritten or removed. So a
//! damaged checkpoint destroys nothing, and a file that the job has only moved always has a name.

mod adrift;
mod content;
mod directories;
mod given;
mod inputs;
mod names;
mod nodes;
mod patch;
mod scratch;
mod sharers;
mod shorten;
mod survey;
mod unlogged;
mod wanted;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::{MappedMutexGuard, MutexGuard};
use tessellate_hostfs::{Attributes, Inode, Location, Translation, examine};

use self::content::{Staged, Way};
use self::scratch::Scratch;
use self::survey::Survivor;
use self::wanted::Wanted;
use crate::bulk::Source;
use crate::file::{Held, State, Tracked};
use crate::given::Trust;
use crate::launch::Launch;
use crate::log::appends::{self, Tail};
use crate::log::{self, Fence, Record, kept};
use crate::observer::Observer;
use crate::saved::{Absences, Entry, Key, Mark, SavedFiles};
use crate::tracker::Tracker;
use crate::tracker::keeping::Kept;
use crate::tracker::ledger::Ledger;

pub struct Plan<'a> {
    launch: &'a Launch,
    fence: &'a Arc<Fence>,
    image: Option<&'a SavedFiles>,
    names: BTreeMap<Location, Entry>,
    files: BTreeMap<Key, Wanted>,
    /// Others' files, in directories that were not there at the cut.
    adrift: BTreeMap<Location, Key>,
    /// Those whose times the job has set since the cut.
    retimed: BTreeSet<Key>,
    /// Where each of the launcher's descriptors was before the job moved it.
    offsets: BTreeMap<i32, u64>,
    child_ran: bool,
    changed_by_children: BTreeSet<Location>,
    has_log: bool,
    tails: BTreeMap<Key, Tail>,
    scratch: Scratch,
    /// Whether the last epoch was this launcher's.
    is_recovery: bool,
    /// Whether nothing of an earlier epoch can still write to a file.
    is_alone: bool,
    survivors: BTreeMap<Key, Survivor>,
    descriptors: OnceCell<sharers::Descriptors>,
}

/// Modes are not set yet: the guest may have a file open in a directory that it has since locked.
pub struct Restored {
    pub tracker: Arc<Tracker>,
    files: BTreeMap<Key, (Arc<Tracked>, Way, Attributes)>,
    others: Vec<(Location, Attributes)>,
    /// `None` at the job's start, when the guest knows no file yet.
    translation: Option<Translation>,
    /// The launcher's descriptors whose offsets the job has moved since the cut, if that is known.
    moved: Option<BTreeSet<i32>>,
    /// Files that it was given and has not written since, with the lengths that they had.
    left_alone: BTreeMap<Key, u64>,
    /// About the file that is our standard error. Given sooner, they would go back with it.
    late_warnings: Vec<String>,
}

impl<'a> Plan<'a> {
    /// Changes none of the job's files, and fails if the job has done something that cannot be undone.
    pub fn read(
        launch: &'a Launch,
        fence: &'a Arc<Fence>,
        image: Option<&'a SavedFiles>,
    ) -> Result<Plan<'a>> {
        let mark = image.map_or(Mark::default(), |image| image.mark);
        let mut records = Vec::new();
        if image.is_some() && log::floor(fence)?.is_none() {
            records = fence.spare.lock().bring_back(fence, mark)?;
        }
        records.extend(log::seal_since(fence, mark)?);
        Plan::of_records(launch, fence, image, records)
    }

    fn mark(&self) -> Mark {
        self.image.map_or(Mark::default(), |image| image.mark)
    }

    /// Those of earlier returns to the same cut are among them, since this one takes them away too.
    fn late_warnings(&self) -> MappedMutexGuard<'_, Vec<String>> {
        let Mark { epoch, cut } = self.mark();
        MutexGuard::map(self.launch.late_warnings.lock(), |all| {
            all.entry((epoch, cut)).or_default()
        })
    }

    /// Returns the files to how the job first found them. From then on they are not the job's, and
    /// the log holds only what it did to streams and sockets.
    pub fn undo_everything(
        launch: &Launch,
        fence: &Arc<Fence>,
        observer: Arc<dyn Observer>,
    ) -> Result<()> {
        let records = log::seal_since(fence, Mark::default())?.into_iter();
        let (streams, files) =
            records.partition(|it| matches!(it, Record::Unrepeatable(_) | Record::Traffic(_)));
        let restored = Plan::of_records(launch, fence, None, files)?.carry_out(None, observer)?;
        let tracker = restored.tracker.clone();
        restored.finish()?;
        let mut ledger = tracker.ledger.lock();
        fence.sync_directories(&ledger.unsynced)?;
        streams.into_iter().for_each(|record| ledger.log.add(record));
        ledger.log.flush()?;
        log::discard_undone(fence, Some(ledger.log.mark))?;
        Ok(Kept::new(fence.clone()).discard_before(Mark::default())?)
    }

    fn of_records(
        launch: &'a Launch,
        fence: &'a Arc<Fence>,
        image: Option<&'a SavedFiles>,
        records: Vec<Record>,
    ) -> Result<Plan<'a>> {
        let mark = image.map_or(Mark::default(), |image| image.mark);
        let floor = log::floor(fence)?;
        ensure!(floor <= Some(mark), "the job's files have been committed at a later checkpoint");
        let mut names = image.map(|image| image.names.clone()).unwrap_or_default();
        let saved = image.into_iter().flat_map(|image| image.files.clone());
        let mut files: BTreeMap<_, _> =
            saved.map(|(key, saved)| (key, Wanted::new(saved))).collect();
        let (mut child_ran, mut retimed) = (false, BTreeSet::new());
        let mut offsets = BTreeMap::new();
        let mut changed_by_children = BTreeSet::new();
        let mut last_new = BTreeSet::new();
        let mut visits = adrift::Visits::default();
        for record in records {
            visits.note(&record);
            if let Record::Name(name, Entry::File(key)) = &record
                && let Some(file) = files.get_mut(key).filter(|it| !it.was_named)
            {
                (file.was_named, file.may_be_childs) = (true, visits.may_have_made(name));
            }
            match record {
                Record::Name(location, _) if names.contains_key(&location) => {
                    last_new.remove(&location);
                }
                Record::Name(location, entry) => {
                    last_new.extend((entry == Entry::Absent).then(|| location.clone()));
                    names.insert(location, entry);
                }
                Record::NotMade(location) => {
                    last_new.take(&location).and_then(|location| names.remove(&location));
                }
                Record::File(key, saved) => {
                    let attributes = saved.attributes.clone();
                    let file = files.entry(key).or_insert(Wanted::new(saved));
                    if file.sightings().all(|it| it.real != attributes.real) {
                        file.later.push(attributes);
                    }
                    file.is_logged = true;
                }
                Record::Offset(number, offset) => _ = offsets.entry(number).or_insert(offset),
                Record::Did(key, deed) => drop(files.entry(key).and_modify(|it| it.note(deed))),
                Record::Times(key) => drop(retimed.insert(key)),
                Record::ChildChanged(name) => drop(changed_by_children.insert(name)),
                Record::Child(_) if launch.settings.rerun_children => child_ran = true,
                Record::Child(program) => bail!(
                    "since its last checkpoint the job has run {program}, whose effects cannot be \
                     undone; if it is safe to run again, say so with --rerun-children"
                ),
                Record::Traffic(_) if launch.settings.reset_connections => {}
                Record::Traffic(what) => bail!(
                    "since its last checkpoint the job {what}, which cannot be undone; if the \
                     program can connect and send again, say so with --reset-connections"
                ),
                Record::Irreversible(what) | Record::Unrepeatable(what) => {
                    bail!("since its last checkpoint the job {what}, which cannot be undone")
                }
            }
        }
        files.retain(|_, it| !it.is_new() || it.is_appended);
        for entry in names.values_mut() {
            if matches!(entry, Entry::File(key) if files.get(key).is_none_or(Wanted::is_new)) {
                *entry = Entry::Absent;
            }
        }
        let adrift = adrift::take(&mut names);
        for (location, entry) in &names {
            if let Entry::File(key) = entry {
                files.entry(*key).and_modify(|file| file.names.push(location.clone()));
            }
        }
        Ok(Plan {
            launch,
            fence,
            image,
            names,
            files,
            adrift,
            retimed,
            offsets,
            child_ran,
            changed_by_children,
            has_log: floor.is_some() || image.is_none(),
            tails: appends::read(fence)?,
            scratch: Scratch::new(fence),
            is_recovery: false,
            is_alone: false,
            survivors: BTreeMap::new(),
            descriptors: OnceCell::new(),
        })
    }

    /// A command that is given again feeds its streams afresh, but a peer has not forgotten.
    pub fn check_traffic_since_start(launch: &Launch, fence: &Arc<Fence>) -> Result<()> {
        let mut records = log::seal_since(fence, Mark::default())?;
        records.retain(|it| matches!(it, Record::Traffic(_)));
        Plan::of_records(launch, fence, None, records).map(drop)
    }

    /// Without the log, a job that had used the network may have done so again since the cut.
    pub fn check_traffic(&self, had_used_network: bool) -> Result<()> {
        ensure!(
            self.has_log || !had_used_network || self.launch.settings.reset_connections,
            "the undo log is gone, so the job may have sent something since its last checkpoint; \
             if the program can connect and send again, say so with --reset-connections"
        );
        Ok(())
    }

    pub fn carry_out(
        mut self,
        source: Option<&mut (dyn Source + '_)>,
        observer: Arc<dyn Observer>,
    ) -> Result<Restored> {
        kept::return_to(self.fence, self.mark())?;
        if let Some(image) = self.image.filter(|_| !self.has_log) {
            self.suspect_a_launcher()?;
            let lost = self.do_without_lost_copies()?;
            if !self.launch.settings.keep_new_files {
                return Err(self.refusal_without_log(image, &lost));
            }
            observer.warn(
                "the undo log is gone, so files that the job first touched after its last \
                 checkpoint, if any, may stay as they are",
            );
        }
        let last = self.launch.take_last_tracker();
        if last.is_none() {
            // The launcher that changed them may have been on another machine.
            let inputs = self.image.into_iter().flat_map(|image| image.inputs.names());
            tessellate_sys::revalidate_paths(self.names.keys().chain(inputs).map(|it| &**it));
        }
        let absences = self.absences(last.as_deref())?;
        self.is_recovery = last.is_some();
        self.is_alone = self.is_recovery || self.launch.is_only_launcher()?;
        self.check_parents(&*observer)?;
        self.check_for_new_links()?;
        self.place_directories()?;
        self.place_adrift(&*observer)?;
        self.survivors = self.survey(last.as_deref())?;
        self.refuse_replaced_links()?;
        self.forget_what_the_user_took();
        self.clear_way_to_shared_files(&*observer)?;
        let mut staged = self.stage_all(source, &*observer)?;
        self.place_all(&mut staged, &*observer)?;
        appends::discard(self.fence)?;
        self.drop_suspicion()?;
        for (&number, &offset) in self.offsets.iter().filter(|_| self.image.is_none()) {
            self.launch.given.rewind(number, offset)?;
        }
        let awaited = last.as_ref().map(|it| it.ledger.lock().inputs.awaited.clone());
        drop(last);
        let mut restored = self.track(staged, observer)?;
        restored.tracker.ledger.lock().absences = absences;
        if let Some(image) = self.image {
            // The times that the job changed must be back first, and no others: those tell of edits.
            for (key, (file, way, _)) in &restored.files {
                let state = file.state.lock();
                let is_copied = self.files[key].has_copy();
                if !state.is_written && (is_copied || self.retimed.contains(key)) {
                    state.status.1.apply(way.open()?)?;
                }
            }
            self.check_inputs(image, &restored.tracker, awaited)?;
            let mut translation = image.translation.carried_over(&image.mounts)?;
            restored.tracker.ledger.lock().inputs.translate(&image.translation, &mut translation);
            restored.translation = Some(translation);
        }
        self.note_launcher(&restored.tracker);
        log::discard_before(self.fence, self.mark())?;
        Ok(restored)
    }

    fn absences(&self, last: Option<&Tracker>) -> Result<Absences> {
        Ok(match (last, self.image, self.launch.settings.trust) {
            (Some(last), ..) => last.ledger.lock().absences.clone(),
            (_, None, _) | (.., Trust::Vouched) => Absences::default(),
            // A child's files are not undone, and could not be told from a forgotten run's.
            (_, Some(image), Trust::Unwitnessed) if !self.child_ran => {
                let script_age = self.launch.settings.script_began.map(|it| it.elapsed());
                Absences::until_now(image, self.fence, script_age.unwrap_or_default())?
            }
            (_, Some(image), _) => image.absences.clone(),
        })
    }

    /// Each file keeps its key, so that the records of the epochs before stay true.
    fn track(
        &self,
        staged: BTreeMap<Key, Staged>,
        observer: Arc<dyn Observer>,
    ) -> Result<Restored> {
        let (mut ledger, mut files) = (Ledger::new(self.fence), BTreeMap::new());
        for (key, Staged { inode, way, given, .. }) in staged {
            let Wanted { saved, names, .. } = &self.files[&key];
            let mut state = State::default();
            state.is_written = saved.content.is_some() && !self.is_unwritten(&self.files[&key]);
            (state.given, state.is_own, state.was_read) = (given, saved.is_own, saved.was_read);
            (state.names, state.status) = (names.clone(), (saved.len, saved.attributes.clone()));
            (state.links, state.tail) =
                (saved.links, saved.is_appended.then(|| Tail::at(saved.len)));
            state.shared_tail = self.files[&key].is_shared().then(|| Tail::at(saved.len));
            state.can_be_linked = saved.can_be_linked;
            let file = ledger.insert(key, inode, state);
            ledger.named.insert(key, file.clone());
            ledger.restored.extend(saved.content.is_none().then(|| file.clone()));
            let mut attributes = saved.attributes.clone();
            let wanted = &self.files[&key];
            if self.is_left_alone(wanted) && self.is_recovery || self.is_unwritten(wanted) {
                attributes = Attributes::of(&examine(way.open()?)?, &Translation::default())
                    .with_acls(way.open()?)?;
                attributes.identity = saved.attributes.identity;
            }
            files.insert(key, (file, way, attributes));
        }
        for (&key, wanted) in &self.files {
            let link = wanted.may_have_link().then(|| self.kept_link(key)).transpose()?.flatten();
            let linked = link.as_ref().and_then(|link| {
                ledger.named.get(&key).filter(|file| file.inode == link.inode).cloned()
            });
            if link.is_some() && linked.is_none() {
                ledger.kept.unlink(key)?;
            }
            if linked.is_some() || wanted.has_copy() {
                ledger.kept.adopt(key, linked, wanted.has_copy(), ledger.log.mark);
            }
        }
        if let Some(image) = self.image {
            (ledger.names, ledger.inputs) = (image.names.clone(), image.inputs.clone());
            // A file that went to one of the launcher's descriptors may have a new name.
            for (file, way, _) in files.values().filter(|it| it.0.state.lock().given.is_some()) {
                ledger.names.retain(|_, entry| *entry != Entry::File(file.key));
                if let Some(name) = Location::of(way.open()?) {
                    file.add_name(&name);
                    ledger.names.insert(name, Entry::File(file.key));
                }
            }
        }
        ledger.unsynced =
            self.names.keys().filter_map(|it| it.parent()).map(Location::from).collect();
        let others = self.names.iter().filter_map(|(location, entry)| match entry {
            Entry::Absent | Entry::File(_) => None,
            Entry::Directory(it) | Entry::Symlink(_, it) | Entry::Special(_, it) => {
                Some((location.clone(), it.clone()))
            }
        });
        let has_past = self.image.is_some() || self.launch.settings.was_adopted;
        let tracker = Tracker::new(self.fence, ledger, has_past, observer);
        let moved = self.has_log.then(|| self.offsets.keys().copied().collect());
        let left_alone = self.files.iter().filter(|(_, it)| self.is_left_alone(it));
        let left_alone = left_alone.map(|(&key, it)| (key, it.saved.len)).collect();
        let (others, late_warnings) = (others.collect(), self.late_warnings().clone());
        Ok(Restored { tracker, files, others, translation: None, moved, left_alone, late_warnings })
    }
}

impl Restored {
    /// Marks the file, by `name` if that leads to it.
    pub fn find(&self, key: Key, name: Option<&Location>) -> Result<(Held, OwnedFd)> {
        let (file, way, _) = &self.files[&key];
        let by_name = match name {
            Some(name) if name.try_leads_to(file.inode)? => name.find()?,
            _ => None,
        };
        let found = by_name.map_or_else(|| way.open(), Ok)?;
        Ok((Held::new(file.clone()), found))
    }

    pub fn has_moved(&self, number: i32) -> bool {
        self.moved.as_ref().is_none_or(|moved| moved.contains(&number))
    }

    /// Its length at the cut, if the job was given it and has not written it since.
    pub fn left_alone(&self, key: Key) -> Option<u64> {
        self.left_alone.get(&key).copied()
    }

    /// We then need no descriptor of our own for it.
    pub fn was_opened(&mut self, key: Key, description: Arc<dyn AsFd + Send + Sync>) {
        if let Some((_, Way::Open(own), _)) = self.files.get_mut(&key) {
            *own = description;
        }
    }

    /// Lets the guest know something that was opened again as it knew it before.
    pub fn reopened(&mut self, inode: Inode, known: &Attributes) {
        if let Some(translation) = &mut self.translation {
            translation.assign_inode(inode, known.identity.inode);
        }
    }

    /// The same, for something that was made again.
    pub fn remade(&mut self, file: impl AsFd, known: &Attributes) -> Result<()> {
        if !known.apply(&file)?
            && let Some(name) = Location::of(&file)
        {
            self.tracker.observer.warn(&format!(
                "{} could not be given its owner, group or ACL again, so some may have lost access",
                name.display()
            ));
        }
        self.translation.as_mut().map(|it| it.assign(file, known.identity)).transpose()?;
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        self.give_late_warnings();
        self.tracker.fence.check()?;
        for (_, way, attributes) in std::mem::take(&mut self.files).into_values() {
            let found = way.open()?;
            let name = || format!("{}", Location::shown(&found).display());
            self.remade(&found, &attributes).with_context(name)?;
        }
        for (location, attributes) in std::mem::take(&mut self.others).iter().rev() {
            let applied = location.find()?.map(|found| self.remade(found, attributes)).transpose();
            applied.with_context(|| format!("restoring the mode of {}", location.display()))?;
        }
        self.tracker.ledger.lock().translation = self.translation.take().unwrap_or_default().into();
        Ok(())
    }

    fn give_late_warnings(&mut self) {
        self.late_warnings.drain(..).for_each(|text| self.tracker.observer.warn(&text));
    }
}

/// A restore that is refused must still say where the end of the log has been put.
impl Drop for Restored {
    fn drop(&mut self) {
        self.give_late_warnings();
    }
}
