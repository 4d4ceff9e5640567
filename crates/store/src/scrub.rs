//! Finds damaged segments before they are needed, while the other copy can still replace them.
//!
//! A segment never changes. So one whose size or time has is taken for damaged at once, which costs
//! a `stat`. Damage that leaves no such trace is found by *scrubbing*: reading every segment again
//! and again, in the background, against its checksums.
//!
//! Its reads pass the cache, and are timed. So they also show a drive that hangs, which a listing does not.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use tessellate_types::Segment;

use crate::Cause;
use crate::disk::{Directory, Fetched, Uncached, format};

/// Scrubbing rests this many times as long as it has worked, and so takes 2% of a disk and a core.
const REST_PER_WORK: u32 = 49;
const REST_BETWEEN_PASSES: Duration = Duration::from_secs(1);
/// Or one long stall would put it off for hours.
const LONGEST_REST: Duration = Duration::from_secs(60);
/// While it rests it reads one page this often.
const PULSE: Duration = Duration::from_secs(1);
const SLOW_READ: Duration = Duration::from_secs(2);
/// How long a disk counts as failed once it has spoiled a copy, and then the one that replaced it.
const DISGRACE: Duration = Duration::from_secs(3600);

/// What is known of the segments that this daemon has written or listed.
pub struct Scrubber {
    directory: Directory,
    findings: Mutex<BTreeMap<Segment, Finding>>,
    /// When the read that is under way began.
    reading_since: Mutex<Option<Instant>>,
    relapsed_at: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy)]
struct Finding {
    stamp: Stamp,
    is_sound: bool,
    /// This file, or an earlier one of its name, has decayed.
    decayed: Option<Stamp>,
}

#[derive(Clone, Copy, PartialEq)]
struct Stamp {
    inode: u64,
    len: u64,
    modified: (i64, i64),
}

impl Stamp {
    fn of(file: &File) -> io::Result<Stamp> {
        let status = file.metadata()?;
        let modified = (status.mtime(), status.mtime_nsec());
        Ok(Stamp { inode: status.ino(), len: status.len(), modified })
    }
}

impl Scrubber {
    /// It goes on until it is dropped.
    pub fn start(directory: Directory) -> io::Result<Arc<Scrubber>> {
        let (findings, reading_since, relapsed_at) = Default::default();
        let scrubber = Arc::new(Scrubber { directory, findings, reading_since, relapsed_at });
        let weak = Arc::downgrade(&scrubber);
        thread::Builder::new().name("scrubber".into()).spawn(move || keep_scrubbing(&weak))?;
        Ok(scrubber)
    }

    /// For a segment that has just been written, perhaps in place of a damaged one.
    pub fn note_new(&self, segment: Segment) {
        let decayed = self.findings.lock().remove(&segment).and_then(|it| it.decayed);
        self.is_sound(segment);
        self.findings.lock().entry(segment).and_modify(|it| it.decayed = decayed);
    }

    pub fn is_held_up(&self) -> bool {
        self.reading_since.lock().is_some_and(|it| it.elapsed() > SLOW_READ)
    }

    pub fn has_relapsed(&self) -> bool {
        self.relapsed_at.lock().is_some_and(|it| it.elapsed() < DISGRACE)
    }

    pub fn note_damaged(&self, segment: Segment) {
        self.findings.lock().entry(segment).and_modify(|finding| finding.is_sound = false);
    }

    /// As far as is known without reading it.
    pub fn is_sound(&self, segment: Segment) -> bool {
        let mut findings = self.findings.lock();
        let mut look = || {
            let file = self.directory.open(segment)?;
            let stamp = Stamp::of(&file)?;
            let is_sound = match findings.get(&segment) {
                Some(known) => known.is_sound && known.stamp == stamp,
                None => format::is_complete(&file, stamp.len),
            };
            let decayed = findings.get(&segment).and_then(|it| it.decayed);
            findings.insert(segment, Finding { stamp, is_sound, decayed });
            io::Result::Ok(is_sound)
        };
        look().unwrap_or(false)
    }

    fn scrub(&self, segment: Segment) -> io::Result<()> {
        let begin_read = || *self.reading_since.lock() = Some(Instant::now());
        begin_read();
        let (stamp, unopened) = (Stamp::of(&self.directory.open(segment)?)?, Cell::new(None));
        // It is closed during each rest, or a segment that is collected would keep its room from the next checkpoint.
        let open = || self.directory.open(segment).inspect_err(|it| unopened.set(Some(it.kind())));
        let mut since = Instant::now();
        let checked = format::check_while_copying(Uncached::new(open), |_| {
            if since.elapsed() * REST_PER_WORK > REST_BETWEEN_PASSES {
                self.rest(since.elapsed(), segment)?;
                since = Instant::now();
            }
            begin_read();
            Ok::<(), Cause>(())
        });
        unopened.get().map_or(Ok(()), Err)?;
        if let Some(finding) = self.findings.lock().get_mut(&segment).filter(|it| it.stamp == stamp)
        {
            let has_decayed = matches!(checked, Err(Cause::Damaged | Cause::Disk(_)));
            if finding.is_sound
                && has_decayed
                && finding.decayed.replace(stamp).is_some_and(|it| it != stamp)
            {
                *self.relapsed_at.lock() = Some(Instant::now());
            }
            finding.is_sound = checked.is_ok();
        }
        self.rest(since.elapsed(), segment)
    }

    /// It fails once the segment has been collected.
    fn rest(&self, work: Duration, segment: Segment) -> io::Result<()> {
        let end = Instant::now() + LONGEST_REST.min(work * REST_PER_WORK);
        while let Some(left) = end.checked_duration_since(Instant::now()) {
            *self.reading_since.lock() = None;
            thread::sleep(left.min(PULSE));
            *self.reading_since.lock() = Some(Instant::now());
            self.directory.read(segment, 0, 1, &mut Fetched::default())?;
        }
        Ok(())
    }
}

fn keep_scrubbing(scrubber: &Weak<Scrubber>) {
    while let Some(scrubber) = scrubber.upgrade() {
        let oldest_first = Vec::from_iter(scrubber.findings.lock().keys().copied());
        for segment in oldest_first {
            if scrubber.scrub(segment).is_err_and(|it| it.kind() == io::ErrorKind::NotFound) {
                scrubber.findings.lock().remove(&segment);
            }
        }
        *scrubber.reading_since.lock() = None;
        drop(scrubber);
        thread::sleep(REST_BETWEEN_PASSES);
    }
}
