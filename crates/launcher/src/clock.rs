//! The job clock between epochs. A rollback does not turn it back: it reads as a long stall.

use std::time::{Instant, SystemTime};

use tessellate_net::monotonic_now;
use tessellate_types::JobTime;

use crate::commit::Manifest;

/// The last reading, and when it was taken. Before there is one it is this machine's own clock.
#[derive(Default)]
pub struct JobClock(Option<(JobTime, Instant)>);

impl JobClock {
    pub fn now(&self) -> JobTime {
        self.0.map_or_else(monotonic_now, |(time, at)| time + at.elapsed())
    }

    pub fn witness(&mut self, time: JobTime) {
        self.0 = Some((time, Instant::now()));
    }

    /// A new launcher learns from the calendar how long the job was down, so that the guest's
    /// real time is right. If the calendar has gone back, no time has passed.
    pub fn catch_up_with(&mut self, manifest: Option<&Manifest>) {
        if let (None, Some(Manifest { cluster, time, .. })) = (self.0, manifest) {
            let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            self.witness(cluster.job_time_at(since_1970).max(*time));
        }
    }
}
