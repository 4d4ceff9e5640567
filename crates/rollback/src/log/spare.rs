//! A second copy of the undo log, outside the job's directory.
//!
//! A checkpoint brings back all that the job had touched by then, and new names can be looked for.
//! But only the log knows of an older file that the job has first changed since. From such a change
//! until the next commit, the log is kept here too, with as much of the old data as is cheap.
//!
//! It may lack its end, or be missing. So it is believed in what it says, and never taken to be all.

use std::collections::BTreeMap;
use std::fs::{self, File, FileTimes};
use std::io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::fs::statvfs;
use tessellate_formats::Kind;
use tessellate_sys::descriptor::with_own_table;
use tessellate_sys::{Disk, ours};

use super::{Fence, Record, frame, kept, remove_if_there, unframe};
use crate::log;
use crate::saved::Mark;

/// Holds the mark from which on the log is here. Without it, nothing here counts.
const START: &str = "start";
/// In bytes of old data, since a home directory's quota is small.
const ROOM: u64 = 64 << 20;
const LEAST_COST: u64 = 64 << 10;
/// With fewer bytes free, a child might need the spare's room.
const PLENTY: u64 = 1 << 30;
/// Of what a job has left that was neither resumed nor removed.
const LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);

#[derive(Default)]
pub struct Spare {
    directory: Option<PathBuf>,
    /// Where it takes room, once it does.
    disk: Option<Disk>,
    /// The last generation that changed something older.
    needed_in: Option<Mark>,
    /// How much of each log is here. It is empty until we have begun.
    logs: BTreeMap<String, u64>,
    /// What each kept file costs, and when it was last needed. One that is not here costs nothing.
    kept: BTreeMap<PathBuf, (u64, Mark)>,
    waiting: Vec<PathBuf>,
    has_failed: bool,
    is_swept: bool,
}

impl Spare {
    pub fn at(directory: Option<PathBuf>) -> Spare {
        Spare { directory, ..Spare::default() }
    }

    /// Something older is about to change. `kept` is where the undo directory has its content.
    pub fn want(&mut self, now: Mark, kept: Option<PathBuf>) {
        self.needed_in = Some(now);
        self.waiting.extend(kept);
    }

    /// For when the log of `now` has been flushed. The job does without a spare that cannot be written.
    pub fn follow(&mut self, fence: &Fence, now: Mark, has_grown: bool) {
        let waiting = std::mem::take(&mut self.waiting);
        let is_behind = has_grown || !waiting.is_empty() || self.logs.is_empty();
        let is_wanted = self.needed_in.is_some() && is_behind && !self.has_failed;
        if let Some(directory) = self.directory.clone().filter(|_| is_wanted) {
            self.has_failed = self.catch_up(fence, &directory, now, waiting).is_err();
        }
    }

    pub fn takes_room(&self) -> bool {
        self.disk.is_some()
    }

    pub fn takes_room_on(&self, disk: &Disk) -> bool {
        self.disk.as_ref().is_some_and(|it| it.may_share_room(disk))
    }

    /// The program comes first. The job does without a spare until its next commit.
    /// Returns whether there was one.
    pub fn give_way(&mut self) -> bool {
        let was_there = self.disk.take().is_some();
        if was_there {
            self.has_failed = true;
            self.remove();
        }
        was_there
    }

    /// Its writes cannot be made again once there is room.
    pub fn give_way_to_child(&mut self) {
        if self.disk.is_some() && self.directory.as_deref().and_then(free_room) < Some(PLENTY) {
            self.give_way();
        }
    }

    fn catch_up(&mut self, fence: &Fence, to: &Path, now: Mark, kept: Vec<PathBuf>) -> Result<()> {
        let mut start = None;
        if self.logs.is_empty() {
            let floor = log::floor(fence)?.unwrap_or_default();
            if floor == Mark::default() && now.cut == 0 {
                // Without a checkpoint, the job is lost with its directory.
                self.needed_in = None;
                return Ok(());
            }
            self.remove();
            ours::make_directory(to)?;
            self.disk = Some(Disk::of(File::open(to)?)?);
            to.parent().into_iter().for_each(sweep);
            to.ancestors().skip(1).take(2).try_for_each(sync_directory)?;
            start = Some(floor);
        }
        let mut has_new_names = false;
        for from in kept {
            let name = to.join(from.file_name().unwrap_or_default());
            self.kept.remove(&name);
            remove_if_there(&name)?;
            let cost = fs::metadata(&from)?.len().max(LEAST_COST);
            let room = free_room(to).map_or(ROOM, |free| ROOM.min(free / 4));
            let used: u64 = self.kept.values().map(|it| it.0).sum();
            // It may be a link to a file that the program has locked.
            let is_here = cost + used <= room
                && !self.lacks_a_copy(&name)
                && with_own_table(|| copy(&from, &name)).is_ok();
            self.kept.insert(name, (if is_here { cost } else { 0 }, now));
            has_new_names = true;
        }
        let names = if start.is_some() { log::names(fence)? } else { vec![log::name(now)] };
        for name in names {
            let done = self.logs.entry(name.clone()).or_default();
            has_new_names |= *done == 0;
            let mut from = File::open(fence.own(&name))?;
            from.seek(SeekFrom::Start(*done))?;
            let mut file = File::options().create(*done == 0).append(true).open(to.join(name))?;
            *done += io::copy(&mut from, &mut file)?;
            file.sync_all()?;
        }
        has_new_names.then(|| sync_directory(to)).transpose()?;
        Ok(start.map_or(Ok(()), |start| write_start(to, start))?)
    }

    /// Of the same file as `name`. A restore would take this one in its place.
    fn lacks_a_copy(&self, name: &Path) -> bool {
        let copies = self.kept.range(name.with_extension("copy")..);
        copies.take_while(|it| it.0.file_stem() == name.file_stem()).any(|(_, it)| it.0 == 0)
    }

    /// No rollback will go back further. Also removes what an earlier launcher left.
    pub fn discard_before(&mut self, mark: Mark) -> io::Result<()> {
        let Some(directory) = self.directory.clone() else { return Ok(()) };
        if self.needed_in.is_none_or(|it| it < mark) {
            if self.needed_in.is_some() || !self.is_swept {
                self.remove();
            }
            *self = Spare { is_swept: true, ..Spare::at(Some(directory)) };
        } else if !self.logs.is_empty() && !self.has_failed {
            write_start(&directory, mark)?;
            for (name, _) in self.logs.extract_if(..log::name(mark), |_, _| true) {
                remove_if_there(&directory.join(name))?;
            }
            for (path, _) in self.kept.extract_if(.., |_, (_, needed_in)| *needed_in < mark) {
                remove_if_there(&path)?;
            }
        }
        Ok(())
    }

    pub fn remove(&self) {
        if let Some(directory) = self.directory.as_ref().filter(|it| ours::check(it).is_ok()) {
            let _ = fs::remove_file(directory.join(START));
            let _ = fs::remove_dir_all(directory);
        }
    }

    /// For an undo directory that has lost its log. Puts the old data there, and returns the records.
    pub fn bring_back(&self, fence: &Fence, mark: Mark) -> Result<Vec<Record>> {
        let Some(directory) = &self.directory else { return Ok(Vec::new()) };
        let remedy = || {
            format!(
                "remove {} and give --keep-new-files to go on without that spare log",
                directory.display()
            )
        };
        Spare::read(directory, fence, mark).with_context(remedy)
    }

    fn read(directory: &Path, fence: &Fence, mark: Mark) -> Result<Vec<Record>> {
        match fs::metadata(directory.join(START)).map_err(|error| (error.kind(), error)) {
            // None could have been made there either.
            Err((NotFound | NotADirectory | PermissionDenied, _)) => return Ok(Vec::new()),
            found => found.map_err(|(_, error)| error)?,
        };
        ours::check(directory)?;
        if unframe::<Mark>(Kind::UNDO_MARK, &fs::read(directory.join(START))?)
            .is_none_or(|it| it.0 > mark)
        {
            return Ok(Vec::new());
        }
        let mut names = Vec::new();
        for entry in fs::read_dir(directory)? {
            names.push(entry?.file_name().to_string_lossy().into_owned());
        }
        names.sort();
        let mut records = Vec::new();
        for name in names {
            let from = directory.join(&name);
            if name.starts_with(log::PREFIX) && name >= log::name(mark) {
                records.extend(log::read(&fs::read(from)?, 0, &name)?.0);
            } else if name.starts_with(kept::PREFIX) && !fence.own(&name).try_exists()? {
                copy(&from, &fence.own(name))?;
            }
        }
        fence.sync_directory()?;
        Ok(records)
    }
}

/// `None` if the file system does not say.
fn free_room(directory: &Path) -> Option<u64> {
    let disk = statvfs(directory).ok().filter(|it| it.f_blocks > 0)?;
    Some(disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// The name leads to all of it, or to nothing.
fn copy(from: &Path, to: &Path) -> io::Result<()> {
    let (mut from, draft) = (File::open(from)?, to.with_file_name("draft"));
    remove_if_there(&draft)?;
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    let written = io::copy(&mut from, &mut file).and_then(|_| {
        file.set_times(FileTimes::new().set_modified(from.metadata()?.modified()?))?;
        file.sync_all()
    });
    written.and_then(|()| fs::rename(&draft, to)).inspect_err(|_| drop(fs::remove_file(&draft)))
}

fn write_start(directory: &Path, start: Mark) -> io::Result<()> {
    let draft = directory.join("draft");
    fs::write(&draft, frame(&start))?;
    File::open(&draft)?.sync_all()?;
    fs::rename(draft, directory.join(START))?;
    sync_directory(directory)
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    tessellate_hostfs::disk::sync(File::open(directory)?)
}

fn sweep(all: &Path) {
    for entry in fs::read_dir(all).into_iter().flatten().flatten() {
        let age = entry.metadata().and_then(|it| it.modified()).map(|it| it.elapsed());
        if matches!(age, Ok(Ok(age)) if age > LIFETIME) {
            let _ = fs::remove_dir_all(entry.path()).or_else(|_| fs::remove_file(entry.path()));
        }
    }
}
