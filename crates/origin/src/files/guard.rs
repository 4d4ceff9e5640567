//! Tells the undo tracker what a call is about to change. Without checkpoints it does nothing.

use std::ffi::OsStr;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use rustix::fs::{self, Access, AtFlags, FileType, OFlags};
use tessellate_hostfs::{Kind, Location, Translation, magic_link, reopen};
use tessellate_linux::Errno;
use tessellate_rollback::{
    EVERYTHING, Held, Ledger, Part, Renaming, Retiming, Role, State, Tail, Tracker,
};
use tessellate_sys::descriptor::truncate_by_path;

use super::look::locate;
use super::request::Outcome;
use super::resolve::Name;
use super::{Description, Files, Rollback};

/// What a call does with a name.
#[derive(Clone, Copy, PartialEq)]
pub enum Intent {
    /// Makes something new there.
    Create,
    /// The same, and the guest is told if the name is taken.
    Claim,
    /// The same, for a directory.
    MakeDirectory,
    /// Makes it lead to a file that exists.
    Link,
    Remove,
    /// Either side of a rename.
    Move,
    /// Either side of one that swaps two names.
    Exchange,
    /// Changes the attributes or link count of what it leads to.
    Alter,
}

pub enum LockCall {
    /// `is_whole` if it is exclusive, and begins at the file's start.
    Take {
        is_whole: bool,
    },
    Release,
    Ask,
}

/// Which bytes a call changes.
#[derive(Clone)]
pub enum Extent {
    Bytes(Range<u64>),
    /// Up to this many, at the descriptor's offset.
    AtOffset(u64),
    /// Up to this many, at the end.
    Appended(u64),
}

impl Description {
    /// Before an `fcntl` lock, which the tracker must not release by closing the file.
    pub fn will_lock(&self, tracker: &Tracker) -> anyhow::Result<()> {
        if self.file_type.is_file() {
            tracker.will_lock(self.hold(tracker)?);
        }
        Ok(())
    }

    pub fn hold(&self, tracker: &Tracker) -> anyhow::Result<&Held> {
        if let Some(held) = self.held.get() {
            return Ok(held);
        }
        let held = tracker.hold(self)?;
        Ok(self.held.get_or_init(|| held))
    }
}

impl Files {
    pub fn translation(&self) -> Arc<Translation> {
        self.tracker().map(Tracker::translation).unwrap_or_default()
    }

    pub fn tracker(&self) -> Option<&Tracker> {
        self.rollback.as_ref().map(|rollback| &*rollback.tracker)
    }

    pub fn let_guest_sync(&self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let synced = match self.tracker() {
            Some(tracker) => tracker.let_guest_sync(sync),
            None => sync(),
        };
        if synced.as_ref().is_err_and(tessellate_hostfs::disk::is_lost_write) {
            self.disks.note_told();
        }
        synced
    }

    pub fn has_opened(&self, file: &Description, how: OFlags) -> Result<(), Errno> {
        let Some(Rollback { host, tracker }) = &self.rollback else { return Ok(()) };
        if how.contains(OFlags::TMPFILE) && file.file_type.is_file() {
            // The kernel does not tell afterwards.
            let held = tracker.or_halt(|| file.hold(tracker))?;
            let mut state = held.state.lock();
            (state.can_be_linked, state.is_own) = (!how.contains(OFlags::EXCL), true);
        }
        if file.file_type == FileType::Fifo
            && host.given.passed(file.inode).is_none()
            && let Some(name) = Location::of(file)
        {
            file.named_pipe.get_or_init(|| self.named_pipes.open());
            // As STAR has its decompressor write. To run that again repeats all that passes.
            if host.settings.rerun_children
                && tracker.has_made(&name)
                && tracker.ledger.lock().child_ran
            {
                return Ok(());
            }
            tracker.unrepeatable(format!("has used the named pipe {}", name.display()))?;
            // No checkpoint will release output, which its other end may be waiting for.
            host.streams.let_flow(true);
        }
        Ok(())
    }

    /// Before a call about a lock of any kind.
    pub fn will_change_lock(&self, file: &Description, call: LockCall) -> Result<(), Errno> {
        let Some(tracker) = self.tracker() else { return Ok(()) };
        tracker.or_halt(|| {
            let held = file.file_type.is_file().then(|| file.hold(tracker)).transpose()?;
            held.map(|it| tracker.will_change_lock(it)).transpose()?;
            match call {
                LockCall::Take { is_whole } => tracker.will_take_lock(file.as_fd(), is_whole),
                LockCall::Release => held.map_or(Ok(()), |it| tracker.will_end_turn(it)),
                LockCall::Ask => Ok(()),
            }
        })
    }

    /// Before each access to a direct mapping.
    pub fn will_use_mapping(&self, file: &Description) -> Result<(), Errno> {
        let Some(tracker) = self.tracker().filter(|_| file.file_type.is_file()) else {
            return Ok(());
        };
        tracker.or_halt(|| tracker.will_use_mapping(file.hold(tracker)?, file.as_fd()))
    }

    /// A file that the job was given open to write may be its input too.
    pub fn will_use_content(&self, file: &Description) -> Result<(), Errno> {
        let Some(Rollback { host, tracker }) = &self.rollback else { return Ok(()) };
        let Some(number) = file.given else { return Ok(()) };
        if host.given.get(number).is_ok_and(|it| it.role == Role::Written) {
            tracker.or_halt(|| file.hold(tracker))?.state.lock().was_read = true;
        }
        Ok(())
    }

    /// The child may write whatever it is given open.
    pub fn will_start_child(&self, program: &[u8], open: &[&Description]) -> Result<(), Errno> {
        let Some(Rollback { host, tracker }) = &self.rollback else { return Ok(()) };
        for file in open {
            self.will_read(file)?;
            self.piped_input(file).inspect(|it| it.will_be_inherited());
            file.will_share_socket();
            self.ready_to_write(file)?;
        }
        tracker
            .will_start_child(String::from_utf8_lossy(program).into(), host.settings.rerun_children)
    }

    /// See [`Tracker::will_set_times`].
    pub fn will_set_times(&self, name: &Name) -> Result<Option<Retiming<'_>>, Errno> {
        let Some(tracker) = self.tracker() else { return Ok(None) };
        let is_regular =
            |it: &_| fs::fstat(it).is_ok_and(|it| matches!(Kind::of(&it), Kind::Regular(_)));
        let found = locate(name, OFlags::empty()).ok().filter(is_regular);
        found.map(|found| tracker.or_halt(|| tracker.will_set_times(found))).transpose()
    }

    /// `None` if what is written through this descriptor is not rolled back.
    pub fn ready_to_write<'a>(&self, file: &'a Description) -> Result<Option<&'a Held>, Errno> {
        let is_read_only = |flags: OFlags| !flags.intersects(OFlags::ACCMODE);
        self.track_writes(file, || !fs::fcntl_getfl(file).is_ok_and(is_read_only))
    }

    fn track_writes<'a>(
        &self,
        file: &'a Description,
        can_write: impl FnOnce() -> bool,
    ) -> Result<Option<&'a Held>, Errno> {
        let (Some(Rollback { host, tracker }), Kind::Regular(inode)) = (&self.rollback, file.kind)
        else {
            return Ok(None);
        };
        match file.tracked.get() {
            Some(None) => return Ok(None),
            Some(Some(known)) if known.state.lock().is_writable => return Ok(Some(known)),
            _ => {}
        }
        let can_write = file.tracked.get().is_some() || can_write();
        let tracked = match !can_write || host.given.passed(inode).is_some() {
            true => None,
            false => tracker.or_halt(|| tracker.will_write(file))?,
        };
        Ok(file.tracked.get_or_init(|| tracked).as_ref())
    }

    /// Lets `change` alter the file's content. It returns how far it moved the offset.
    pub fn on_content(
        &self,
        file: &Description,
        extent: impl FnOnce() -> Outcome<Extent>,
        change: impl FnOnce() -> rustix::io::Result<u64>,
    ) -> Outcome<u64> {
        self.put_content(file, extent, None, change)
    }

    /// The same, with the `bytes` that it writes, if those are known.
    pub fn put_content(
        &self,
        file: &Description,
        extent: impl FnOnce() -> Outcome<Extent>,
        bytes: Option<&[u8]>,
        change: impl FnOnce() -> rustix::io::Result<u64>,
    ) -> Outcome<u64> {
        let Some(tracked) = self.ready_to_write(file)? else {
            let outcome = change();
            if let (Err(rustix::io::Errno::PIPE), Some(rollback)) = (outcome, &self.rollback) {
                rollback.host.streams.has_refused_write(file.inode);
            }
            return Ok(outcome?);
        };
        let (tracker, extent) = (self.tracker().expect("it tracks the file"), extent()?);
        let change = || self.heads.around(file, &extent, change);
        let part = || match &extent {
            Extent::Appended(_) => Outcome::Ok(Part::Appended),
            Extent::Bytes(bytes) => Ok(Part::Within(bytes.clone())),
            Extent::AtOffset(len) => {
                let start = fs::tell(file)?;
                Ok(Part::Within(start..start.saturating_add(*len)))
            }
        };
        tracker.change_content((tracked, file.as_fd()), part, bytes, |state, part| {
            let note = |tail| tracker.appends.note(tracked.key, tail);
            Files::follow_change(file, state, (&extent, part), note, change)
        })
    }

    /// Keeps track of which blocks change, and of whose the file's end is.
    fn follow_change(
        file: &Description,
        state: &mut State,
        (extent, part): (&Extent, Part),
        note: impl Fn(Tail) + Copy,
        change: impl FnOnce() -> rustix::io::Result<u64>,
    ) -> Outcome<u64> {
        match (state.tail, extent) {
            (Some(tail), &Extent::Appended(most)) => {
                let len = file.len()?;
                note(tail.after(len, most));
                let count = change();
                state.tail = Some(tail.after(len, count.unwrap_or(0)));
                state.tail.filter(|_| count != Ok(most)).into_iter().for_each(note);
                return Ok(count?);
            }
            (Some(_), _) => {
                state.tail = None;
                note(Tail::ALL_OURS);
            }
            (None, _) => {}
        }
        let bytes = match part {
            Part::Within(bytes) => bytes,
            Part::Appended => 0..0,
        };
        let start = matches!(extent, Extent::AtOffset(_)).then_some(bytes.start);
        if let Some(tail) = state.shared_tail {
            let len = file.len()?;
            let read = |to: &mut [u8], at| state.read(file, |it| it.read_exact_at(to, at));
            let end = if bytes.is_empty() { EVERYTHING.end } else { bytes.end };
            state.shared_tail =
                Some(tail.past_messages(len, read).after(len, end.saturating_sub(len)));
            state.shared_tail.into_iter().for_each(note);
        }
        state.will_change(file, bytes.clone());
        let count = change();
        let is_as_noted = !bytes.is_empty() && count == Ok(bytes.end - bytes.start);
        if let Some(tail) = state.shared_tail.filter(|_| !is_as_noted) {
            state.shared_tail = Some(tail.within(file.len().unwrap_or(0)));
            state.shared_tail.into_iter().for_each(note);
        }
        let count = count?;
        // Another thread's read or seek takes no lock of ours.
        if start.is_some_and(|start| fs::tell(file) != Ok(start + count)) {
            state.lose_track();
        }
        Ok(count)
    }

    pub fn truncate(&self, file: &Description, len: u64) -> Outcome<u64> {
        self.on_length(file, len, || fs::ftruncate(file, len))
    }

    fn on_length(
        &self,
        file: &Description,
        len: u64,
        change: impl FnOnce() -> rustix::io::Result<()>,
    ) -> Outcome<u64> {
        let extent = || Ok(Extent::Bytes(len..EVERYTHING.end));
        self.on_content(file, extent, || change().map(|()| 0))?;
        if let Some((tracker, tracked)) =
            self.tracker().zip(self.ready_to_write(file)?).filter(|_| len == 0)
        {
            tracker.or_halt(|| tracker.ledger.lock().has_emptied(tracked))?;
        }
        Ok(0)
    }

    /// For a file that need not be open for writing. To open it so and close it again would
    /// release the guest's `fcntl` locks.
    pub fn truncate_unopened(&self, file: &Description, len: u64) -> Outcome<u64> {
        let place = Description::new(reopen(file, OFlags::PATH)?)?;
        let path = magic_link(&place);
        // A file that the guest may not write must not be taken for one that it wrote.
        fs::accessat(fs::CWD, &path, Access::WRITE_OK, AtFlags::EACCESS)?;
        self.track_writes(&place, || true)?;
        self.on_length(&place, len, || truncate_by_path(&path, len))
    }

    /// Returns whether a rollback has left the directory there, so that to make it must just succeed.
    pub fn takes_back_directory(&self, name: impl FnOnce() -> Option<Name>) -> Result<bool, Errno> {
        let Some(tracker) = self.tracker() else { return Ok(false) };
        tracker
            .or_halt(|| tracker.ledger.lock().takes_back(|| place(&name()?, Intent::MakeDirectory)))
    }

    /// Lets `change` alter names, which it must reach by the paths that it is given.
    pub fn on_names<const N: usize, T>(
        &self,
        names: [(Name, Intent); N],
        change: impl FnOnce([Name; N]) -> Outcome<T>,
    ) -> Outcome<T> {
        let places = || names.each_ref().map(|(name, intent)| (place(name, *intent), *intent));
        let Some(tracker) = self.tracker() else {
            let places = places();
            return change(names.map(|(name, _)| name))
                .inspect(|_| self.has_changed_names(&places));
        };
        let mut ledger = tracker.ledger.lock();
        let (places, was_irreversible) = (places(), ledger.is_irreversible);
        places.iter().flat_map(|it| &it.0).for_each(|it| self.disks.singly.will_change(it));
        let is_too_long = |it: &&Location| {
            tracker.fence.through(it).as_os_str().len() >= libc::PATH_MAX as usize - 1
        };
        let is_valid = |it: &&Location| it.iter().all(|part| part.len() <= libc::NAME_MAX as usize);
        if let Some(name) = places.iter().flat_map(|it| &it.0).filter(is_valid).find(is_too_long) {
            // Linux would make the change, so no error would be true.
            return Err(tracker.halt(format!(
                "the program changes a name whose whole path is too long to be rolled back: work in a \
                 directory that is less deep, or with --checkpoint-every never and no job directory: {}",
                name.display()
            )).into());
        }
        let (renaming, usual) = tracker.or_halt(|| {
            let mut usual = Vec::new();
            for (place, intent) in places.clone() {
                usual.push((place.map(|it| ledger.by_usual_path(it)).transpose()?, intent));
            }
            for (name, _) in names.iter().filter(|(_, intent)| *intent == Intent::Alter) {
                touch_nameless(&mut ledger, name)?;
            }
            if let [(Some(name), Intent::Remove)] | [_, (Some(name), Intent::Move)] = &usual[..] {
                tracker.move_out_set_aside(&ledger, name)?;
                if self.rollback.iter().any(|it| it.host.settings.was_adopted) {
                    super::signpost::remove_if_alone_in(name);
                }
            }
            let renaming = record(&mut ledger, &usual)?;
            ledger.log.flush().map(|()| (renaming, usual))
        })?;
        if ledger.is_irreversible && !was_irreversible {
            tracker.hasten_checkpoint();
        }
        let mut each_place = places.iter();
        let result = change(names.map(|(name, intent)| match each_place.next() {
            Some((Some(location), _)) => fenced(tracker, name, location, intent),
            _ => name,
        }));
        places.iter().flat_map(|it| &it.0).for_each(|it| ledger.date_places_at(it));
        tracker.or_halt(|| match result {
            Ok(_) => ledger.has_renamed(renaming),
            Err(_) => ledger.has_failed(renaming),
        })?;
        let result = result?;
        self.has_changed_names(&places);
        if let [(Some(location), Intent::Alter), ..] = &places[..] {
            ledger.inputs.was_altered(location);
        }
        tracker.or_halt(|| match &usual[..] {
            [(Some(location), Intent::Create)] => ledger.has_made(location),
            [(Some(location), Intent::Claim | Intent::MakeDirectory)] => {
                ledger.has_claimed(location);
                ledger.has_made(location)
            }
            [_, (Some(location), Intent::Link)] => {
                ledger.has_claimed(location);
                ledger.look(location).map(drop)
            }
            all if all.iter().all(|(place, it)| place.is_some() || *it == Intent::Alter) => Ok(()),
            _ => {
                ledger.irreversible("has changed a name whose whole path is unknown".into());
                ledger.log.flush()
            }
        })?;
        Ok(result)
    }
}

fn record(ledger: &mut Ledger, places: &[(Option<Location>, Intent)]) -> anyhow::Result<Renaming> {
    let mut renaming = Renaming::default();
    if let [(Some(from), intent @ (Intent::Move | Intent::Exchange)), (Some(to), _)] = places {
        // Each of the others fails or does nothing, whatever its flags.
        if !from.starts_with(&**to) && !to.starts_with(&**from) && from.find()?.is_some() {
            ledger.will_rename([from, to], *intent == Intent::Exchange, &mut renaming)?;
        }
        return Ok(renaming);
    }
    for (location, intent) in places {
        let Some(location) = location else { continue };
        match intent {
            Intent::Create | Intent::Claim => ledger.will_make(location, &mut renaming)?,
            Intent::Link => ledger.will_link(location, &mut renaming)?,
            Intent::MakeDirectory => ledger.will_make_directory(location, &mut renaming)?,
            // The call will fail.
            _ if location.find()?.is_none() => {}
            Intent::Remove => ledger.will_remove(location, &mut renaming)?,
            Intent::Alter => ledger.will_alter(location, places.len() > 1, &mut renaming)?,
            Intent::Move | Intent::Exchange => {}
        }
    }
    Ok(renaming)
}

fn touch_nameless(ledger: &mut Ledger, name: &Name) -> anyhow::Result<()> {
    let Ok(found) = locate(name, OFlags::empty()) else { return Ok(()) };
    if matches!(Kind::of(&fs::fstat(&found)?), Kind::Regular(_)) && Location::of(&found).is_none() {
        let file = ledger.track(found, None)?;
        ledger.will_alter_file(&file);
    }
    Ok(())
}

/// The absolute path without links. `None` if the call will fail, or is not about a name.
fn place(name: &Name, intent: Intent) -> Option<Location> {
    let location = if intent == Intent::Alter {
        Location::of(locate(name, OFlags::empty()).ok()?)?
    } else {
        let path = &name.path[..name.path.iter().rposition(|&byte| byte != b'/')? + 1];
        let last = path.rsplit(|&byte| byte == b'/').next()?;
        if matches!(last, b"." | b"..") {
            return None;
        }
        Location::of(name.directory().ok()?)?.join(OsStr::from_bytes(last)).into()
    };
    (!location.is_kernels()).then_some(location)
}

fn fenced(tracker: &Tracker, name: Name, location: &Location, intent: Intent) -> Name {
    let mut path = tracker.fence.through(location).into_os_string().into_vec();
    if intent != Intent::Alter && name.path.ends_with(b"/") {
        path.push(b'/');
    }
    Name { from: name.from, path, flags: AtFlags::SYMLINK_NOFOLLOW }
}
