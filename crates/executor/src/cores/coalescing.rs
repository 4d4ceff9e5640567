//! Adaptive interrupt coalescing, as a network card's driver does it.
//!
//! While threads that have had their replies queue for cores, a signal for each packet and a packet
//! for each message would only keep them waiting longer. So the node works in *batches*. During one,
//! guests run without the sockets' interrupts, coherence messages are only queued, and timers and
//! preemption wait. It ends with one poll and one write to each peer:
//!
//! - when a thread misses, and no other is waiting for its core;
//! - or at the first miss after its time is up, and then the next batch may be twice as long;
//! - or by the alarm, if threads have stopped missing, and then the next is short again.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use tessellate_types::JobTime;

/// About what a reply waits anyway for a thread to give way.
const SHORTEST: Duration = Duration::from_micros(100);
/// Enough for each of 32 threads on a core to miss once.
const MOST_DOUBLINGS: u32 = 3;
const NONE: u64 = 0;

#[derive(Default)]
pub struct Batch {
    began: AtomicU64,
    doublings: AtomicU32,
}

impl Batch {
    /// Returns when the alarm must ring.
    pub fn begin(&self, now: JobTime) -> JobTime {
        self.began.store(now.0, SeqCst);
        now + 2 * self.length()
    }

    pub fn is_under_way(&self) -> bool {
        self.began().is_some()
    }

    /// A thread is about to sleep. Returns whether it should end the batch first.
    pub fn is_over_at_switch(&self, is_crowded: bool, now: impl Fn() -> JobTime) -> bool {
        let Some(began) = self.began() else { return false };
        let is_time_up = now() >= began + self.length();
        if is_time_up {
            self.doublings.store(MOST_DOUBLINGS.min(self.doublings.load(Relaxed) + 1), Relaxed);
        }
        is_time_up || !is_crowded
    }

    /// A guest has been interrupted. If the batch is to go on, returns when the alarm must ring.
    pub fn on_interrupt(&self, now: JobTime) -> Option<JobTime> {
        let deadline = self.began()? + 2 * self.length();
        if now >= deadline {
            self.doublings.store(0, Relaxed);
        }
        Some(deadline).filter(|&deadline| now < deadline)
    }

    /// Returns whether there was one. The caller must then poll, and send what is queued.
    pub fn end(&self) -> bool {
        self.is_under_way() && self.began.swap(NONE, SeqCst) != NONE
    }

    fn began(&self) -> Option<JobTime> {
        Some(self.began.load(SeqCst)).filter(|&began| began != NONE).map(JobTime)
    }

    fn length(&self) -> Duration {
        SHORTEST * (1 << self.doublings.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_grow_while_threads_keep_missing_and_not_once_they_stop() {
        let (batch, start) = (Batch::default(), JobTime(1));
        for times in [1, 2, 4, 8, 8] {
            let (deadline, end) = (batch.begin(start), start + times * SHORTEST);
            assert!(batch.is_over_at_switch(false, || start));
            assert!(!batch.is_over_at_switch(true, || JobTime(end.0 - 1)));
            assert_eq!(batch.on_interrupt(end), Some(deadline));
            assert!(batch.is_over_at_switch(true, || end) && batch.end() && !batch.end());
        }
        assert_eq!(batch.on_interrupt(batch.begin(start)), None);
        assert_eq!(batch.begin(start), start + 2 * SHORTEST);
    }
}
