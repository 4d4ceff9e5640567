use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A reading of the job's clock, in nanoseconds. The guest sees it as `CLOCK_MONOTONIC`.
///
/// It never runs backwards along any chain of messages.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct JobTime(pub u64);

impl JobTime {
    /// Zero if `earlier` is in fact later.
    pub fn since(self, earlier: JobTime) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Saturates, since a guest may ask to sleep for ever.
impl Add<Duration> for JobTime {
    type Output = JobTime;
    fn add(self, span: Duration) -> JobTime {
        JobTime(self.0.saturating_add(span.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}
