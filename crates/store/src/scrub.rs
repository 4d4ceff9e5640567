//! Finds damaged segments before they are needed, while the other copy can still replace them.
//!
//! A segment never changes. So one whose size or time has is taken for damaged at once, which costs
//! a `stat`. Damage that leaves no such trace is found by *scrubbing*: reading every segment again
//! and again, in the background, against its checksums.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use tessellate_types::Segment;

use crate::Cause;
use crate::disk::{Directory, Uncached, format};

/// Scrubbing rests this many times as long as it has worked, and so takes 2% of a disk and a core.
const REST_PER_WORK: u32 = 49;
const REST_BETWEEN_PASSES: Duration = Duration::from_secs(1);

/// What is known of the segments that this daemon has written or listed.
pub struct Scrubber {
    directory: Directory,
    findings: Mutex<BTreeMap<Segment, Finding>>,
}

#[derive(Clone, Copy)]
struct Finding {
    stamp: Stamp,
    is_sound: bool,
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
        let scrubber = Arc::new(Scrubber { directory, findings: Mutex::default() });
        let weak = Arc::downgrade(&scrubber);
        thread::Builder::new().name("scrubber".into()).spawn(move || keep_scrubbing(&weak))?;
        Ok(scrubber)
    }

    /// For a segment that has just been written, perhaps in place of a damaged one.
    pub fn note_new(&self, segment: Segment) {
        self.findings.lock().remove(&segment);
        self.is_sound(segment);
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
            findings.insert(segment, Finding { stamp, is_sound });
            io::Result::Ok(is_sound)
        };
        look().unwrap_or(false)
    }

    fn scrub(&self, segment: Segment) -> io::Result<()> {
        let file = self.directory.open(segment)?;
        let stamp = Stamp::of(&file)?;
        let mut since = Instant::now();
        let checked = format::check_while_copying(Uncached::new(&file), |_| {
            if since.elapsed() * REST_PER_WORK > REST_BETWEEN_PASSES {
                thread::sleep(since.elapsed() * REST_PER_WORK);
                since = Instant::now();
                // A segment that has been collected must not keep its space for our sake.
                self.directory.open(segment)?;
            }
            Ok::<(), Cause>(())
        });
        if let Some(finding) = self.findings.lock().get_mut(&segment).filter(|it| it.stamp == stamp)
        {
            finding.is_sound = checked.is_ok();
        }
        thread::sleep(since.elapsed() * REST_PER_WORK);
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
        drop(scrubber);
        thread::sleep(REST_BETWEEN_PASSES);
    }
}
