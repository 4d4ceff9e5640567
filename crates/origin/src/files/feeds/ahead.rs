//! A command that a feed has let run *ahead* has got further than its pipe would have let it. On Linux
//! it may never get there, since the guest may close that pipe. So what it does for good has to wait.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tessellate_rollback::Tracker;
use tessellate_streams::{Feed, Lead, RAN_AHEAD};
use tessellate_sys::child::{Sighting, Use, kill};
use tessellate_sys::process::status;

use super::{Feeds, sigpipe};

/// A guest that reads nothing for so long may be waiting for the very act.
pub(super) const PATIENCE: Duration = Duration::from_secs(600);

/// The feeds that each command writes to, or did.
pub type ByTracer = BTreeMap<i32, Vec<Outlet>>;

#[derive(Clone)]
pub struct Outlet {
    pub feed: Arc<Feed>,
    pub number: u32,
    /// The number of the inode that the command writes to.
    pub(super) pipe: u64,
    /// That pipe leads to another command, and only the last one's to the feed.
    pub(super) is_earlier_stage: bool,
    pub(super) has_one_command: bool,
    /// The feed's reach from which no process of the command has ended early.
    pub(super) due: Arc<AtomicU64>,
    /// Otherwise the user lets commands run to their ends.
    pub(super) holds_acts: bool,
    /// They ran beside its writers when it began. Neither they nor their children get ahead.
    pub(super) bystanders: Arc<BTreeSet<i32>>,
}

impl Outlet {
    /// For when its command can be followed no further.
    pub fn lose_sight(&self) {
        if self.holds_acts && !self.is_earlier_stage {
            self.feed.lose_sight();
        }
    }

    fn concerns(&self, thread: i32) -> bool {
        let mut line = std::iter::successors(status(thread).ok(), |it| status(it.ppid).ok());
        !line.any(|it| self.bystanders.contains(&it.tgid))
    }
}

/// A started program and its descendants, which have one tracer.
pub struct Command {
    first: i32,
    tracer: i32,
    /// What it has made itself. To remove that leaves no trace.
    made: BTreeSet<PathBuf>,
    /// The leads for which it was last held, and since when.
    held: (Vec<Lead>, Instant),
}

impl Command {
    pub fn new(first: i32) -> Command {
        let tracer = status(first).map_or(0, |it| it.tracerpid);
        Command { first, tracer, made: BTreeSet::new(), held: (Vec::new(), Instant::now()) }
    }

    /// Whether a call can be made by now. If it never can, its process is killed.
    pub fn may_make(&mut self, call: &[Sighting], outlets: &[Outlet], tracker: &Tracker) -> bool {
        let Some(act) = call.iter().find(|it| self.is_act(it)) else { return true };
        let outlets = outlets.iter().filter(|it| it.holds_acts && it.concerns(act.thread));
        let (earlier, last): (Vec<_>, Vec<_>) = outlets.partition(|it| it.is_earlier_stage);
        // It may not be ahead at all, so it is not held.
        for Outlet { feed, due, .. } in earlier {
            feed.pump();
            if feed.gauge().reach.load(Relaxed) < due.load(Relaxed)
                && feed.lead() != Lead::Abandoned
            {
                feed.lose_sight();
            }
        }
        let feeds = Vec::from_iter(last.iter().map(|it| &it.feed));
        let mut leads = Vec::from_iter(feeds.iter().map(|it| it.lead()));
        if leads == [Lead::Abandoned] && sigpipe::is_spared(self.first, act.thread) {
            // Its pipe is closed by now, so from here on it does what it would on Linux.
            (*feeds[0].gauge().lead.lock(), leads[0]) = (Lead::None, Lead::None);
        }
        if leads.iter().all(|&it| it == Lead::None) {
            let is_new = |it: &&Sighting| it.usage != Use::Replace && !Path::new(&it.path).exists();
            self.made.extend(call.iter().filter(is_new).map(|it| it.path.clone().into()));
            return true;
        }
        if leads.contains(&Lead::Abandoned) {
            tracker.halt(RAN_AHEAD.into());
        }
        if leads.contains(&Lead::Abandoned) || leads.contains(&Lead::Void) {
            let _ = kill(act.thread, libc::SIGKILL);
        } else if leads != self.held.0 {
            self.held = (leads, Instant::now());
        } else if self.held.1.elapsed() > PATIENCE {
            feeds.iter().for_each(|it| it.lose_sight());
        }
        false
    }

    /// Whether it outlasts the command.
    fn is_act(&self, Sighting { usage, path, .. }: &Sighting) -> bool {
        let path = Path::new(path);
        match usage {
            Use::Seek | Use::Read | Use::List | Use::Reach => false,
            Use::Signal => true,
            Use::Replace => !self.made.contains(path),
            Use::Make => !path.exists(),
            // Such a name as `/dev/stderr` would mean our own.
            Use::Write if path.starts_with("/dev") && !path.starts_with("/dev/shm") => false,
            Use::Write => path.is_file() || !path.exists(),
        }
    }
}

impl Feeds {
    pub fn written_by(&self, command: &Command) -> Vec<Outlet> {
        self.by_tracer.lock().get(&command.tracer).cloned().unwrap_or_default()
    }

    pub fn forget(&self, command: &Command) {
        self.by_tracer.lock().remove(&command.tracer);
    }
}

/// Gives each of their commands an outlet like this.
pub fn note_writers(all: &mut ByTracer, like: Outlet, writers: &[i32]) {
    let living = writers.iter().flat_map(status).filter(|it| !it.state.starts_with('Z'));
    let tracers = BTreeSet::from_iter(living.map(|it| it.tracerpid));
    let has_one_command = tracers.len() == 1;
    for tracer in tracers {
        // A command that joins its own pipeline is judged by the last stage.
        if like.is_earlier_stage
            && all.get(&tracer).into_iter().flatten().any(|it| it.number == like.number)
        {
            continue;
        }
        if is_ours(tracer) {
            let outlet = Outlet { has_one_command, due: Arc::default(), ..like.clone() };
            all.entry(tracer).or_default().push(outlet);
        } else {
            like.lose_sight();
        }
    }
}

fn is_ours(tracer: i32) -> bool {
    status(tracer).is_ok_and(|it| it.ppid as u32 == std::process::id())
}
