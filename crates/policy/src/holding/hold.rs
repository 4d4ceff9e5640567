//! How long a node keeps a page that others are waiting for.
//!
//! Most pages are wanted for one instruction. But a page with a lock or a counter in it keeps
//! coming back, and each visit costs round trips, so a visit should get as much done as it can.

use std::time::Duration;

use tessellate_types::{JobTime, PageSet};

/// Without some hold, a contended page would leave before its thread had run one instruction.
pub const SHORTEST_HOLD: Duration = Duration::from_micros(50);
/// No visit is longer, bar its threads' waits for other pages, so that a page gets round dozens of
/// nodes within a second.
pub const LONGEST_VISIT: Duration = Duration::from_millis(12);
/// A fault this soon after the page left shows that it was still in use.
const AT_ONCE: Duration = Duration::from_micros(150);
/// A page that is not wanted back within this time was just passing through.
const COOLED: Duration = Duration::from_secs(2);

/// The page of an extent that this node has most lately lost on its own.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bouncing {
    page: PageSet,
    taken_at: JobTime,
    /// Whether it has been asked for since then.
    asked_back: bool,
    returns: u8,
    /// The hold is this many doublings longer than the shortest.
    doublings: u8,
}

impl Bouncing {
    pub fn page(&self) -> PageSet {
        self.page
    }

    pub fn on_taken(&mut self, pages: PageSet, now: JobTime) {
        if pages == self.page {
            (self.taken_at, self.asked_back) = (now, false);
        } else if self.returns > 0 {
            // A page that has earned its place gives it up slowly.
            self.returns -= 1;
        } else if pages.count() == 1 {
            *self = Bouncing { page: pages, taken_at: now, ..Bouncing::default() };
        }
    }

    /// `is_spinning` says that the thread is only waiting for another node to change the page.
    pub fn on_fault(&mut self, pages: PageSet, is_spinning: bool, now: JobTime) {
        if pages != self.page || std::mem::replace(&mut self.asked_back, true) {
            return;
        }
        let away = now.since(self.taken_at);
        self.returns = if away < COOLED { (self.returns + 1).min(8) } else { 0 };
        self.doublings = match away < AT_ONCE && !is_spinning {
            true if self.hold(pages) * 2 <= LONGEST_VISIT => self.doublings + 1,
            true => self.doublings,
            false => self.doublings.saturating_sub(1),
        };
    }

    /// The page, if it keeps coming back.
    pub fn hot_page(&self) -> PageSet {
        if self.returns >= 2 { self.page } else { PageSet::EMPTY }
    }

    /// How long to keep the pages once their thread runs.
    pub fn hold(&self, pages: PageSet) -> Duration {
        SHORTEST_HOLD * (1 << if pages == self.page { self.doublings } else { 0 })
    }
}

/// How long a thread's faults usually take.
#[derive(Clone, Copy, Debug, Default)]
pub struct Latency(Duration);

impl Latency {
    /// Falls quickly and rises slowly, so that queueing for a hot page hardly counts.
    pub fn record(&mut self, wait: Duration) {
        self.0 = match self.0 {
            Duration::ZERO => wait,
            usual if wait < usual => (usual + wait) / 2,
            usual => wait.min(usual * 5 / 4),
        };
    }

    /// How much longer a visit may last while its thread waits for other pages. Two nodes can be
    /// waiting for each other's, and then this is what it costs.
    pub fn patience(self) -> Duration {
        (self.0 * 8).min(Duration::from_millis(100))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hold_after_visits(away_us: u64, is_spinning: bool) -> Duration {
        let (mut bouncing, page) = (Bouncing::default(), PageSet::single(3));
        for visit in 1..20 {
            let taken_at = JobTime(visit * 1_000_000_000);
            bouncing.on_taken(page, taken_at);
            bouncing.on_fault(page, is_spinning, taken_at + Duration::from_micros(away_us));
        }
        assert_eq!(bouncing.hot_page(), page);
        bouncing.hold(page)
    }

    #[test]
    fn only_a_page_in_constant_use_is_held_long() {
        assert!(hold_after_visits(20, false) > LONGEST_VISIT / 2);
        assert_eq!(hold_after_visits(5000, false), SHORTEST_HOLD);
        assert_eq!(hold_after_visits(20, true), SHORTEST_HOLD);
    }
}
