//! Whose ends come early by a feed.
//!
//! A process is *ahead* if its pipe would not have taken all that it has written. It is kept from
//! ending until the rest of its command can go no further without it. Whoever ends before that would
//! have on Linux too. Its forebears that are left then are ahead with it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tessellate_streams::Lead;
use tessellate_sys::child::{ANY_PIPE, Leaver, Written};
use tessellate_sys::process::status;
use tessellate_tasks::Due;

use super::ahead::{Outlet, PATIENCE};

/// A command that seems to poll for so long may be looking out for the very end.
const POLLERS_PATIENCE: Duration = Duration::from_secs(3);
/// A stage that writes no more to the next need not wait for it.
const PIPE_BYTES: u64 = 64 << 10;
/// A process brings these on itself. Any other would have ended it while it waited for room, too.
pub const OWN_SIGNALS: [i32; 5] =
    [libc::SIGABRT, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGSEGV];

/// By the processes that are held.
#[derive(Default)]
pub struct Exits(BTreeMap<i32, Hold>);

struct Hold {
    since: Instant,
    /// When the command last did not seem to poll.
    last_calm: Instant,
    sleepers: BTreeSet<i32>,
}

/// These started programs end early by that feed, for what the leaver has written.
pub struct Early<'a> {
    pub feed: u32,
    pub programs: Vec<i32>,
    pub due: Due,
    /// `None` if others of the command have passed that on.
    pub written: Option<&'a Written>,
}

impl Outlet {
    fn is_own(&self, written: &Written) -> bool {
        [self.pipe, ANY_PIPE].contains(&written.pipe)
    }

    fn ahead_by<'a>(&self, leaver: &'a Leaver) -> Option<(&'a Written, u64)> {
        let is_meant = |it: &&Written| match self.is_own(it) {
            true => !self.is_earlier_stage || it.bytes > PIPE_BYTES,
            false => it.leads_to.contains(&self.pipe) && it.bytes > PIPE_BYTES,
        };
        let written =
            leaver.written.iter().filter(is_meant).max_by_key(|it| (self.is_own(it), it.at))?;
        self.feed.pump();
        let [before, after] = self.feed.history.lock().around(written.at);
        // What came after its last write may be another's.
        let needed = if written.is_last && self.has_one_command { after } else { before };
        let gauge = self.feed.gauge();
        let is_ahead = match *gauge.lead.lock() {
            Lead::Of(_) => leaver.killed_by.is_none_or(|it| OWN_SIGNALS.contains(&it)),
            Lead::Abandoned => true,
            Lead::None | Lead::Void => false,
        };
        (is_ahead && needed > gauge.reach.load(Relaxed)).then_some((written, needed))
    }
}

impl Exits {
    /// `None` if it may not end yet.
    pub fn judge<'a>(
        &mut self,
        leaver: &'a Leaver,
        outlets: &[Outlet],
        is_started_program: impl Fn(i32) -> bool,
    ) -> Option<Vec<Early<'a>>> {
        let ahead = outlets.iter().filter_map(|it| Some((it, it.ahead_by(leaver)?)));
        let ahead = Vec::from_iter(ahead);
        let held = self.0.remove(&leaver.pid);
        if ahead.is_empty() {
            return Some(Vec::new());
        }
        let line = std::iter::successors(Some(leaver.parent), |&it| Some(status(it).ok()?.ppid));
        let forebears = Vec::from_iter(line);
        let above = Vec::from_iter(forebears.iter().copied().filter(|&it| is_started_program(it)));

        let is_moot = |(it, _): &(&Outlet, _)| it.is_earlier_stage || it.feed.is_over();
        // Those that pass its output on may be waiting for the end of that.
        let is_last_stage = ahead.iter().any(|(outlet, (written, _))| outlet.is_own(written));
        let counts = |it: &i32| is_last_stage || !leaver.downstream.contains(it);
        let must_wait = !above.is_empty() && leaver.busy.iter().any(counts);
        if must_wait && !ahead.iter().all(is_moot) {
            let now = Instant::now();
            let mut hold =
                held.unwrap_or(Hold { since: now, last_calm: now, sleepers: BTreeSet::new() });
            hold.sleepers.extend(&leaver.sleepers);
            // A script polls by one `sleep` after another.
            if hold.sleepers.len() < 2 && !forebears.iter().any(|it| leaver.busy.contains(it)) {
                hold.last_calm = now;
            }
            if now - hold.since < PATIENCE && now - hold.last_calm < POLLERS_PATIENCE {
                self.0.insert(leaver.pid, hold);
                return None;
            }
        }
        let is_sure = !must_wait && !leaver.has_timer && leaver.killed_by.is_none();
        let programs = [&above[..], &[leaver.pid]].concat();
        let early = |(outlet, (written, reach)): (&Outlet, (&'a Written, _))| {
            outlet.due.fetch_max(reach, Relaxed);
            let written = Some(written).filter(|it| outlet.is_own(it));
            // A later stage may take any amount without writing.
            let due =
                Due { reach, is_sure: is_sure && written.is_some() && !outlet.is_earlier_stage };
            Early { feed: outlet.number, programs: programs.clone(), due, written }
        };
        Some(ahead.into_iter().map(early).collect())
    }
}
