//! A command that a feed has let run *ahead* has got further than its pipe would have let it. On Linux
//! it may never get there, since the guest may close that pipe. So what it does for good has to wait.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use tessellate_rollback::Tracker;
use tessellate_streams::{Feed, Lead, RAN_AHEAD};
use tessellate_sys::child::{Sighting, Use};
use tessellate_sys::process::status;

use super::Feeds;

const PAUSE: Duration = Duration::from_millis(20);
/// A guest that reads nothing for so long may be waiting for the very act.
const PATIENCE: Duration = Duration::from_secs(600);
const ENDING: u64 = (1 << libc::SIGHUP | 1 << libc::SIGINT | 1 << libc::SIGTERM) >> 1;

/// The feeds that each command writes to, or did.
pub type ByTracer = BTreeMap<i32, Vec<Arc<Feed>>>;

/// A started program and its descendants, which have one tracer.
pub struct Command {
    first: i32,
    tracer: i32,
    /// What it has made itself. To remove that leaves no trace.
    made: BTreeSet<PathBuf>,
}

impl Command {
    pub fn new(first: i32) -> Command {
        Command { first, tracer: status(first).map_or(0, |it| it.tracerpid), made: BTreeSet::new() }
    }

    /// Whether what it is about to do outlasts it.
    pub fn will_act(&mut self, Sighting { usage, path, .. }: &Sighting) -> bool {
        let path = Path::new(path);
        match usage {
            Use::Seek | Use::Read | Use::List => false,
            Use::Signal => true,
            Use::Replace => !self.made.contains(path),
            // Such a name as `/dev/stderr` would mean our own.
            Use::Write if path.starts_with("/dev") && !path.starts_with("/dev/shm") => false,
            Use::Write | Use::Make => match path.metadata() {
                Ok(found) => *usage == Use::Write && found.is_file(),
                Err(_) => {
                    self.made.insert(path.into());
                    true
                }
            },
        }
    }

    /// Whoever has sent it a signal may be waiting for its end.
    fn is_being_ended(&self) -> bool {
        status(self.first).is_ok_and(|it| {
            it.state.starts_with('Z') || it.shdpnd & !(it.sigign | it.sigcgt) & ENDING != 0
        })
    }

    /// Returns whether it may act, once the guest has read enough. Otherwise it must be killed.
    pub fn await_readers(&self, feeds: Vec<Arc<Feed>>, tracker: &Tracker) -> bool {
        feeds.iter().all(|feed| {
            let mut last = (Lead::None, Instant::now());
            loop {
                match feed.lead() {
                    Lead::None => return true,
                    Lead::Of(_) if self.is_being_ended() => return false,
                    Lead::Abandoned => break,
                    Lead::Void => return false,
                    lead if lead != last.0 => last = (lead, Instant::now()),
                    Lead::Of(_) if last.1.elapsed() > PATIENCE => feed.lose_sight(),
                    Lead::Of(_) => sleep(PAUSE),
                }
            }
            tracker.halt(RAN_AHEAD.into());
            false
        })
    }
}

impl Feeds {
    pub fn written_by(&self, command: &Command) -> Vec<Arc<Feed>> {
        self.by_tracer.lock().get(&command.tracer).cloned().unwrap_or_default()
    }

    pub fn forget(&self, command: &Command) {
        self.by_tracer.lock().remove(&command.tracer);
    }
}

pub fn note_writers(all: &mut ByTracer, feed: &Arc<Feed>, writers: &[i32]) {
    let living = writers.iter().flat_map(status).filter(|it| !it.state.starts_with('Z'));
    for tracer in BTreeSet::from_iter(living.map(|it| it.tracerpid)) {
        match status(tracer).is_ok_and(|it| it.ppid as u32 == std::process::id()) {
            true => all.entry(tracer).or_default().push(feed.clone()),
            false => feed.lose_sight(),
        }
    }
}
