//! How fast the job is going, as a multiple of what it would do if it were gathered and fitted.

use super::{Reading, WINDOW};
use crate::trial::Progress;

/// A smaller gain is not worth having, since spread threads also take more CPU time for their work.
pub const WORTHWHILE: f64 = 1.15;
/// A job is copying if it waits this many times as long for first copies as for pages that bounce.
const MOSTLY: f64 = 4.0;

pub struct Speed {
    /// If all CPU time were useful. Only stalls bring it below one.
    pub unstalled: f64,
    pub now: f64,
    /// Once every node has had its first copies.
    pub warm: f64,
    /// Threads that would get something done if each had a core.
    pub demand: f64,
}

/// Moving averages, since one tick may have no sample of CPU time at all.
#[derive(Default)]
pub struct Gauge {
    progress: Progress,
    repeat_waits: f64,
    copy_waits: f64,
}

impl Gauge {
    pub fn mostly_repeats(&self) -> bool {
        self.repeat_waits > self.copy_waits
    }

    pub fn useful(&self) -> f64 {
        self.progress.useful
    }

    /// `cores` are those of the node on which the job would be gathered.
    pub fn read(&mut self, now: &Reading, cores: f64) -> Speed {
        let all = &now.all;
        let weight = (now.seconds / WINDOW.as_secs_f64()).min(1.0);
        self.progress.blend(all.progress(), weight);
        self.repeat_waits += weight * (all.repeat_waits - self.repeat_waits);
        self.copy_waits += weight * (all.copy_waits - self.copy_waits);
        let progress = self.progress;
        let (awake, stalled) = (f64::from(all.awake), f64::from(all.stalled));

        // What the host takes from a running thread, it would take on any node. But for each thread
        // that is stalled, another may have been given a core and not yet be on it.
        let running = (now.running - stalled).max(all.useful + all.wasted);
        let unstalled = if stalled > 0.0 || running > cores {
            running / (running + stalled).min(cores)
        } else {
            1.0
        };
        // A few threads would spin or make system calls just as much if they were gathered.
        let crowd = ((awake + stalled) / cores).max(1.0);
        let worth = match () {
            () if crowd > 1.0 => progress.useful_beside(progress.wasted) / WORTHWHILE,
            // But they would not be passing pages to each other.
            () if now.has_threads_away && all.busy > 1 && all.send_rate > 0.0 => {
                progress.useful_beside(progress.wasted)
            }
            () => 1.0,
        };
        let now = unstalled * worth;
        // Threads that have yet to get their copies show little useful time, but will not wait for ever.
        let copying = if self.copy_waits > MOSTLY * self.repeat_waits { 1.0 } else { 0.0 };
        let warm = now.max(crowd * progress.useful_beside(self.repeat_waits)).max(copying);
        Speed { unstalled, now, warm, demand: awake * progress.useful_beside(progress.wasted) }
    }
}
