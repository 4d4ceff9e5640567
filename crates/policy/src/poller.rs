//! Threads that wake every moment, look at a flag, and go back to sleep.
//!
//! On one machine that is nearly free. Here each look may take a page from threads that have work to
//! do. A sleep is allowed to last longer than was asked, so such a thread is let oversleep.

use std::time::Duration;

use tessellate_types::JobTime;

/// A thread that runs for longer than this between two sleeps is doing more than looking.
const GLANCE: Duration = Duration::from_micros(500);
/// A poller keeps pages in transit for at most one part in this many of the time,
const TRANSIT_SHARE: u32 = 128;
/// unless that would add more than one part in this many to its wait.
const LATENESS_SHARE: u32 = 16;
const LONGEST_LIE_IN: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default)]
pub struct Poller {
    /// When it began to poll in vain.
    since: JobTime,
    /// When its last sleep ran out. `None` if that sleep ended in another way.
    woke_at: Option<JobTime>,
    /// Reading the CPU time takes a system call, which a thread is spared until it first stalls.
    cpu_at_waking: Option<Duration>,
    has_ever_stalled: bool,
    /// How long it has waited for other nodes since then.
    stalled: Duration,
}

impl Poller {
    pub fn on_stall(&mut self, time: Duration) {
        (self.stalled, self.has_ever_stalled) = (self.stalled + time, true);
    }

    /// Returns when a sleep that is beginning should end.
    pub fn on_sleep(
        &mut self,
        now: JobTime,
        deadline: JobTime,
        cpu: impl FnOnce() -> Duration,
    ) -> JobTime {
        let stalled = std::mem::take(&mut self.stalled);
        // Waiting for a page may use a core too.
        let most = stalled + GLANCE;
        let only_looked = self.woke_at.take().is_some_and(|woke_at| {
            now.since(woke_at) <= most
                || self.cpu_at_waking.is_some_and(|then| cpu() <= then + most)
        });
        if !only_looked {
            self.since = now;
        }
        let lie_in = (stalled * TRANSIT_SHARE).min(now.since(self.since) / LATENESS_SHARE);
        deadline.max(now + lie_in.min(LONGEST_LIE_IN))
    }

    pub fn on_time_out(&mut self, now: JobTime, cpu: impl FnOnce() -> Duration) {
        self.woke_at = Some(now);
        self.cpu_at_waking = self.has_ever_stalled.then(cpu);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Sleeps a millisecond at a time for a second. Returns how often it woke, and when it ended.
    fn poll(stall: Duration, work: Duration) -> (u32, Duration) {
        let (mut poller, mut now, mut looks) = (Poller::default(), JobTime(0), 0);
        while now.since(JobTime(0)) < 1000 * MS {
            now = poller.on_sleep(now, now + MS, || work * looks);
            poller.on_time_out(now, || work * looks);
            poller.on_stall(stall);
            (now, looks) = (now + stall + work, looks + 1);
        }
        (looks, now.since(JobTime(0)))
    }

    #[test]
    fn a_thread_that_only_takes_pages_looks_seldom_and_is_little_late() {
        let (looks, end) = poll(MS, Duration::ZERO);
        assert!(looks < 70 && end < 1070 * MS, "{looks} looks in {end:?}");
    }

    #[test]
    fn a_thread_that_works_or_takes_no_pages_sleeps_as_it_asked() {
        assert_eq!(poll(Duration::ZERO, Duration::ZERO).0, 1000);
        assert_eq!(poll(MS, 2 * MS).0, 250);
    }
}
