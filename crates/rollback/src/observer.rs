//! Whom a rollback tells of what it meets.

use std::time::Duration;

use tessellate_types::JobTime;

/// These are called from any thread, at times with locks held, so they must not block for long or
/// call back.
pub trait Observer: Send + Sync {
    fn now(&self) -> JobTime;
    fn warn(&self, text: &str);
    /// A checkpoint would now free some room, or spare a rollback something that it cannot repeat.
    fn wants_checkpoint(&self) {}
    /// For how long no other launcher can have the job.
    fn lease_left(&self) -> Duration {
        Duration::MAX
    }
    /// The job cannot go on, and nothing that it does from now on counts.
    fn halt(&self, why: &str);
}
