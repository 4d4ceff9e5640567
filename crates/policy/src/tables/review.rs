//! When to stop lending lines. Each node that borrows judges by what its own keeper has done, and speaks for all.

use std::time::Duration;

use tessellate_types::JobTime;

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// So many reviews in a row must agree.
const PATIENCE: u32 = 2;
/// It doubles each time.
const FIRST_BAN: Duration = Duration::from_secs(4);
const MOST_DOUBLINGS: u32 = 6;

/// What one keeper has done since the epoch began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub pages_kept: u64,
    pub pages_closed: u64,
    /// Loans that have ended, and visits.
    pub lines_read: u64,
    pub lines_written: u64,
}

#[derive(Default)]
pub struct Review {
    last: (JobTime, Tally),
    thrashing: u32,
    only_read: u32,
    bans: u32,
}

impl Review {
    pub fn is_due(&self, now: JobTime) -> bool {
        now >= self.last.0 + REVIEW_EVERY
    }

    /// If all tables should be forgotten, returns for how long none may be found again.
    pub fn hold(&mut self, now: JobTime, tally: Tally, could_copy: bool) -> Option<Duration> {
        let (_, before) = std::mem::replace(&mut self.last, (now, tally));
        let more = |count: fn(&Tally) -> u64| count(&tally) - count(&before);
        let (read, written) = (more(|it| it.lines_read), more(|it| it.lines_written));
        // Each such page has moved twice. Without lines, each access would have moved one.
        let bounced = more(|it| it.pages_kept).min(more(|it| it.pages_closed));
        self.thrashing = if 2 * bounced > read + written { self.thrashing + 1 } else { 0 };
        self.only_read =
            if could_copy && read > 0 && written == 0 { self.only_read + 1 } else { 0 };
        let ban = match (self.thrashing, self.only_read) {
            (PATIENCE, _) => FIRST_BAN * (1 << self.bans.min(MOST_DOUBLINGS)),
            (_, PATIENCE) => REVIEW_EVERY,
            _ => return None,
        };
        self.bans += u32::from(self.thrashing == PATIENCE);
        (self.thrashing, self.only_read) = (0, 0);
        Some(ban)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds of each ban in six reviews, between which the counts grow by so much.
    fn bans([kept, closed, read, written]: [u64; 4], could_copy: bool) -> Vec<u64> {
        let mut review = Review::default();
        let hold = |nth: u64| {
            let [pages_kept, pages_closed, lines_read, lines_written] =
                [kept, closed, read, written].map(|it| it * nth);
            let tally = Tally { pages_kept, pages_closed, lines_read, lines_written };
            review.hold(JobTime(nth << 30), tally, could_copy)
        };
        (1..=6).filter_map(hold).map(|ban| ban.as_secs()).collect()
    }

    #[test]
    fn lines_are_given_up_if_pages_bounce_or_if_a_copy_would_do() {
        assert_eq!(bans([9000, 8000, 0, 5000], false), [4, 8, 16]);
        assert_eq!(bans([0, 0, 5000, 0], true), [1, 1, 1]);
        for counts in [[9000, 10, 0, 100], [10, 9000, 0, 100], [50, 50, 0, 5000]] {
            assert_eq!(bans(counts, true), []);
        }
        assert_eq!(bans([0, 0, 5000, 0], false), []);
    }
}
