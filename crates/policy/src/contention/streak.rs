//! How long a thread has wanted a page, which may be longer than it has been waiting for it.

use tessellate_types::{JobTime, Page};

use super::AT_ONCE;

/// A loop that hands out work goes round about half as many: queue, lock, task, stack and counters.
const REMEMBERED: usize = 16;

/// One thread's latest misses, with hardly any work between them.
///
/// A thread that goes round several pages loses each while it waits for the next. It would have
/// missed every one as soon as it left, had it been running.
#[derive(Default)]
pub struct Streak {
    /// The last is the latest.
    pages: [Option<Page>; REMEMBERED],
    began: JobTime,
    resumed: JobTime,
}

impl Streak {
    /// Since when the thread has wanted the page that it misses now.
    pub fn on_miss(&mut self, page: Page, now: JobTime) -> JobTime {
        if now.since(self.resumed) >= AT_ONCE {
            self.began = now;
        }
        self.resumed = now;
        if self.pages.contains(&Some(page)) { self.began } else { now }
    }

    /// That miss had to wait for another node.
    pub fn on_arrival(&mut self, page: Page, now: JobTime) {
        let oldest = self.pages.iter().position(|it| *it == Some(page)).unwrap_or(0);
        self.pages[oldest..].rotate_left(1);
        (self.pages[REMEMBERED - 1], self.resumed) = (Some(page), now);
    }
}
