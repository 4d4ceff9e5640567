//! The undo log: how things were before the job first changed them, a file for each generation.
//!
//! Records hold states, not operations. So a thing's state at a cut is its first record since that
//! cut, and applying the log twice is the same as applying it once.

pub mod added;
pub mod appends;
pub mod dates;
pub mod end;
mod fence;
mod frame;
pub mod front;
pub mod imprint;
pub mod kept;
pub mod notes;
mod spare;
mod tally;
mod upgrade;

use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
pub use fence::{Fence, LOOKOUT_TIME, OUTPUT_COPY, OUTPUT_LIST, remove_if_there};
pub use frame::{frame, unframe};
use rustix::fs::{AtFlags, CWD, Statx};
use serde::{Deserialize, Serialize};
pub use tally::Tally;
use tessellate_formats::{self as formats, Kind};
use tessellate_hostfs::{Attributes, FileIdentity, Location, Time, boot_id, examine_at, time};
pub use upgrade::{has_older_log, upgrade};

use self::imprint::Imprint;
use crate::saved::{Entry, Key, Mark, SavedFile};

pub const PREFIX: &str = "log-";
/// Holds the mark before which the log has been discarded, and the names of those that are left.
const FLOOR: &str = "floor";
/// Beside each log: how long it is at least. One that is cut short would pass for one that is torn.
const LENGTH: &str = "length-";

#[derive(Serialize, Deserialize)]
pub enum Record {
    Name(Location, Entry),
    /// Without its content, which is in an image, or kept, or still in place.
    File(Key, SavedFile),
    /// The job set this file's times.
    Times(Key),
    /// What the job did to that file.
    Did(Key, Deed),
    /// The call that was to change this name, for which it was last logged, has failed.
    NotMade(Location),
    /// The launcher's descriptor of this number was at this offset, which others may share.
    Offset(i32, u64),
    /// A child process was started with this program.
    Child(String),
    /// The job did this, which cannot be undone.
    Irreversible(String),
    /// The job did this to a stream, which only running its whole command again can repeat.
    Unrepeatable(String),
    /// The job did this on a socket that leads outside.
    Traffic(String),
    /// A child was about to change this name, or what it leads to.
    ChildChanged(Location),
    /// The job set or removed an extended attribute of this name, of something that it altered.
    Attribute(String),
    Signal(LoggedSignal),
    /// The signals of this number so far may have ended the program, and would do so again.
    SignalSpent(i32),
    /// The job was about to lock this, and found it so.
    Locked {
        name: Location,
        is_whole: bool,
        found: Imprint,
    },
    /// How the job left that file as it released a lock.
    Left(Key, Imprint),
    /// The job has removed a name that may have served it as a lock.
    Released(Location, Option<Removed>),
    /// The job was about to make one by this name.
    MadeDirectory(Location),
    /// The job was about to remove a symbolic link that it had not made.
    TookLink {
        name: Location,
        target: Location,
    },
    /// A restore has dealt with the locks and links so far.
    TurnsUndone,
    /// All children have ended, and files of these lengths and times have older files' names.
    ChildrenLeft(Vec<(u64, Time)>),
    /// The job has made this directory by that name, or was about to move it there.
    PlacedDirectory(Location, Attributes),
}

/// What the job has removed. A loss of power may bring it back.
#[derive(Serialize, Deserialize)]
pub struct Removed {
    identity: FileIdentity,
    boot: String,
}

impl Removed {
    pub fn new(status: &Statx) -> Removed {
        Removed { identity: FileIdentity::of(status), boot: boot_id().to_string() }
    }

    /// Under one kernel it can only be another's, that has got its number within a tick of the clock.
    pub fn is_back_at(&self, name: &Location) -> bool {
        let FileIdentity { inode, born, .. } = self.identity;
        let is_it = |it: Statx| (it.stx_ino, FileIdentity::of(&it).born) == (inode.number, born);
        self.boot != boot_id() && born != (0, 0) && name.examine().ok().flatten().is_some_and(is_it)
    }
}

/// One from outside, which a later launcher must repeat.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LoggedSignal {
    /// Or else it was the program's.
    pub child: Option<tessellate_types::Tid>,
    pub sent: tessellate_sys::child::Sent,
    pub gap: std::time::Duration,
    pub was_ready: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Deed {
    /// It has lost a name, and may have got another.
    Moved,
    /// Its old content has been kept.
    Copied,
    /// The job has only ever appended to it.
    Appended,
    Wrote,
    /// The job has cut it to nothing.
    Emptied,
    /// The job has set its mode, owner or times.
    Altered,
    /// The job has locked it or mapped it directly, for the first time.
    TookTurns,
    /// Another process has written to it.
    OthersWrote,
    /// The job has then cut it or deleted it, and what went has been kept.
    Took,
    /// A restore has begun to write to it.
    Restored,
    /// A restore has finished with it, or it is about to be copied. So it has nothing that the job has
    /// written since the cut, and nothing of others' that going back would lose.
    Settled,
    /// A child or another process may have written to it.
    SomebodyWrote,
    /// The job has changed the names of a file that it wrote, and so its time of change.
    Relinked,
    /// The job has changed or cut bytes that it had when the generation began.
    Overwrote,
    /// It is about to be copied for a cut that is to do without it, should that be committed.
    LeftOut,
    /// The job has changed it, or one of its names, while it may have had a lock.
    InTurn,
}

impl Deed {
    /// Whether it does so without a write.
    pub fn moves_time_of_change(self) -> bool {
        matches!(self, Deed::Moved | Deed::Altered | Deed::Relinked)
    }
}

pub struct Log {
    fence: Arc<Fence>,
    pub mark: Mark,
    /// The log, and the note of its length.
    file: Option<(File, File)>,
    unwritten: Vec<Record>,
}

impl Log {
    pub fn new(fence: Arc<Fence>, mark: Mark) -> Log {
        Log { fence, mark, file: None, unwritten: Vec::new() }
    }

    pub fn fence(&self) -> &Fence {
        &self.fence
    }

    pub fn add(&mut self, record: Record) {
        self.unwritten.push(record);
    }

    /// The change is to something that no checkpoint holds. `kept` has its content, if that is lost.
    pub fn want_spare(&self, kept: Option<PathBuf>) {
        self.fence.spare.lock().want(self.mark, kept);
    }

    /// The change that the records describe may be made once this has succeeded.
    pub fn flush(&mut self) -> Result<()> {
        if !self.unwritten.is_empty() {
            let (file, length) = match &mut self.file {
                Some(file) => file,
                none => {
                    let path = self.fence.own(name(self.mark));
                    let opened = File::options().create(true).append(true).open(path);
                    self.fence.check()?;
                    self.fence.sync_directory()?;
                    let opened = opened?;
                    if let Some(floor) = floor(&self.fence)? {
                        set_floor(&self.fence, floor, |_| true)?;
                    }
                    let length = File::create(self.fence.own(format!("{LENGTH}{}", self.mark)))?;
                    none.insert((opened, length))
                }
            };
            file.write_all(&frame(&std::mem::take(&mut self.unwritten)))?;
            self.fence.sync(file)?;
            let synced = file.stream_position()?;
            // Only the last batch can be torn. This shows that ours is not, should it be damaged.
            file.write_all(&frame(&Vec::<Record>::new()))?;
            // No successor has sealed the log without these records. The note may lag, or be lost.
            self.fence.check()?;
            let _ = length.write_all_at(&frame(&synced), 0);
            self.fence.tally.note(self.mark, synced);
            self.fence.spare.lock().follow(&self.fence, self.mark, true);
            return Ok(());
        }
        self.fence.check()?;
        self.fence.spare.lock().follow(&self.fence, self.mark, false);
        Ok(())
    }
}

/// Returns the records, oldest first, and moves them to new inodes. A launcher that wakes late may
/// append one more before it sees the fence, and that would describe its successor's files.
pub fn seal_since(fence: &Fence, mark: Mark) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    let names = fence.list(PREFIX)?;
    for name in read_floor(fence)?.into_iter().flat_map(|(_, names)| names) {
        let is_needed = name >= mark.to_string();
        ensure!(!is_needed || names.contains(&name), "the undo log {PREFIX}{name} is missing");
    }
    for name in names.into_iter().filter(|name| *name >= mark.to_string()) {
        let note = fs::read(fence.own(format!("{LENGTH}{name}"))).unwrap_or_default();
        let bytes = fs::read(fence.own(format!("{PREFIX}{name}")))?;
        let name = format!("{PREFIX}{name}");
        let (more, len) =
            read(&bytes, unframe(Kind::UNDO_LENGTH, &note).map_or(0, |it| it.0), &name)?;
        records.extend(more);
        replace(fence, &name, &bytes[..len])?;
    }
    Ok(records)
}

/// Like [`seal_since`], for one who has no fence and must change nothing. More may follow.
pub fn peek_since(directory: &Path, mark: Mark) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    for entry in fs::read_dir(directory)? {
        let (own, path) = entry.map(|it| (it.file_name().display().to_string(), it.path()))?;
        if own.starts_with(PREFIX) && own >= name(mark) {
            records.extend(read(&fs::read(path)?, 0, &own)?.0);
        }
    }
    Ok(records)
}

/// Returns one log's records, and how many bytes they take.
pub fn read(bytes: &[u8], least_len: usize, name: &str) -> Result<(Vec<Record>, usize)> {
    let (batches, len) = batches(bytes, least_len, name)?;
    let mut records = Vec::new();
    for batch in batches {
        let batch = formats::decode::<Vec<Record>>(Kind::UNDO_BATCH, batch);
        records.extend(batch.with_context(|| format!("reading the undo log {name}"))?);
    }
    Ok((records, len))
}

fn batches<'a>(bytes: &'a [u8], least_len: usize, name: &str) -> Result<(Vec<&'a [u8]>, usize)> {
    let (mut batches, mut rest) = (Vec::new(), bytes);
    while let Some((batch, after)) = frame::split(rest) {
        batches.push(batch);
        rest = after;
    }
    // The last batch may be torn, and then its change was never made.
    let more_follows = (1..rest.len()).any(|at| frame::split(&rest[at..]).is_some());
    let len = bytes.len() - rest.len();
    ensure!(!more_follows && len >= least_len, "the undo log {name} is damaged");
    Ok((batches, len))
}

/// When a launcher last added to a log. A restore's own records come at the end of an epoch.
pub fn last_written(fence: &Fence) -> Result<Time> {
    let notes = fence.list(LENGTH)?.into_iter().filter(|it| !it.ends_with(&u32::MAX.to_string()));
    let written = |it| examine_at(CWD, fence.own(format!("{LENGTH}{it}")), AtFlags::empty());
    Ok(notes.flat_map(written).map(|it| time(it.stx_mtime)).max().unwrap_or_default())
}

pub fn name(mark: Mark) -> String {
    format!("{PREFIX}{mark}")
}

pub fn names(fence: &Fence) -> Result<Vec<String>> {
    Ok(fence.list(PREFIX)?.iter().map(|it| format!("{PREFIX}{it}")).collect())
}

fn replace(fence: &Fence, name: &str, bytes: &[u8]) -> Result<()> {
    let draft = fence.own("draft");
    remove_if_there(&draft)?;
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    fence.sync(&file)?;
    fs::rename(draft, fence.own(name))?;
    Ok(fence.sync_directory()?)
}

/// `None` if there is no log at all.
pub fn floor(fence: &Fence) -> Result<Option<Mark>> {
    Ok(read_floor(fence)?.map(|(mark, _)| mark))
}

/// Whether this undo directory has a log, if only an empty one.
pub fn has_undo_log(directory: &Path) -> io::Result<bool> {
    directory.join(FLOOR).try_exists()
}

/// For a job with no checkpoint.
pub fn begin_log(fence: &Fence) -> Result<()> {
    match floor(fence)? {
        None => set_floor(fence, Mark::default(), |_| true),
        Some(_) => Ok(()),
    }
}

fn set_floor(fence: &Fence, mark: Mark, is_to_stay: impl Fn(&String) -> bool) -> Result<()> {
    let stays = |name: &String| *name >= mark.to_string() && is_to_stay(name);
    let names = Vec::from_iter(fence.list(PREFIX)?.into_iter().filter(stays));
    replace(fence, FLOOR, &frame(&(mark, names)))
}

fn read_floor(fence: &Fence) -> Result<Option<(Mark, Vec<String>)>> {
    let path = fence.own(FLOOR);
    if !path.try_exists()? {
        return Ok(None);
    }
    Ok(Some(
        unframe(Kind::UNDO_FLOOR, &fs::read(path)?).context("the undo log's floor is damaged")?.0,
    ))
}

pub fn discard_before(fence: &Fence, mark: Mark) -> Result<()> {
    set_floor(fence, mark, |_| true)?;
    for name in fence.list(PREFIX)?.into_iter().filter(|name| *name < mark.to_string()) {
        remove(fence, &name)?;
    }
    Ok(())
}

/// For a log that has been undone. The newest go first, so that what a crash leaves is true.
pub fn discard_undone(fence: &Fence, except: Option<Mark>) -> Result<()> {
    fence.tally.forget();
    let spared = except.map(|mark| mark.to_string());
    if let Some(floor) = floor(fence)? {
        set_floor(fence, floor, |name| Some(name) == spared.as_ref())?;
    }
    for name in fence.list(PREFIX)?.into_iter().rev().filter(|it| Some(it) != spared.as_ref()) {
        remove(fence, &name)?;
        fence.sync_directory()?;
    }
    Ok(())
}

fn remove(fence: &Fence, name: &str) -> Result<()> {
    remove_if_there(&fence.own(format!("{LENGTH}{name}")))?;
    Ok(fs::remove_file(fence.own(format!("{PREFIX}{name}")))?)
}

#[test]
fn the_format_of_the_log_changes_only_with_its_number() {
    let saved = tessellate_harness::Format::default().of::<Vec<Record>>().of::<Mark>();
    saved.check(tessellate_types::CHECKPOINT_FORMAT, "undo-log");
}
