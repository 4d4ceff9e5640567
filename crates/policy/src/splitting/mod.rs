//! When a page is split, and when it is joined again.
//!
//! Only a trial shows whether sharing is false. **A page is split once this node's threads have
//! waited for it about as long as a trial would cost. It stays split for a term, provided that they
//! wait less than half as much for its parts.**
//!
//! A page that is soon whole again must cost twice as much before its next trial. One that lasts its
//! term and then needs splitting again gets twice the term. So both kinds of page lose only a small
//! share of their time to trials. Terms are needed because a page that has gone calm cannot be told
//! from one that is split well: neither causes any misses.

mod parts;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

pub use parts::PartUse;
use tessellate_types::{JobTime, Page};

/// A split, a join, and some dozens of misses in between.
const TRIAL_COST: Duration = Duration::from_millis(8);
/// Waiting for this share of one thread's time is tolerated for ever.
const TOLERATED: f64 = 0.05;
const FIRST_TERM: Duration = Duration::from_secs(1);
const MOST_RENEWALS: u32 = 3;
const MOST_FAILURES: u32 = 10;
/// A page that has not been fought over for this long is forgotten.
const MEMORY: Duration = Duration::from_secs(20);

/// The pages of one shard that this node has fought over.
#[derive(Default)]
pub struct Splitting {
    records: BTreeMap<Page, Record>,
    swept_at: JobTime,
}

#[derive(Default)]
struct Record {
    /// For the whole page or, during this node's trial, for its parts.
    waits: Waits,
    /// When this node learnt that it was split, until it finds it whole.
    split_at: Option<JobTime>,
    /// During this node's trial: how many threads may be waiting, on average.
    allowance: Option<f64>,
    failures: u32,
    renewals: u32,
}

/// A leaky bucket of waiting time.
#[derive(Clone, Copy, Default)]
struct Waits {
    level: Duration,
    last: JobTime,
    /// When it was last empty, and all that has been added since.
    since: JobTime,
    total: Duration,
}

impl Waits {
    fn add(&mut self, waited: Duration, leak: f64, now: JobTime) -> Duration {
        self.level = self.level.saturating_sub(now.since(self.last).mul_f64(leak));
        if self.level.is_zero() {
            (self.since, self.total) =
                (JobTime(now.0.saturating_sub(nanos(waited))), Duration::ZERO);
        }
        // One long wait may be a node that was paused, which is no evidence.
        self.level += waited.min(TRIAL_COST / 4);
        self.total += waited;
        self.last = now;
        self.level
    }

    /// How many threads were waiting, on average.
    fn waiters(&self) -> f64 {
        self.total.as_secs_f64() / self.last.since(self.since).as_secs_f64().max(f64::EPSILON)
    }
}

fn nanos(time: Duration) -> u64 {
    time.as_nanos() as u64
}

impl Splitting {
    /// A thread has waited for a whole page that keeps coming back. Returns whether to split it.
    pub fn on_page_wait(&mut self, page: Page, waited: Duration, now: JobTime) -> bool {
        if now.since(self.swept_at) > MEMORY {
            self.records.retain(|_, record| now.since(record.waits.last) < MEMORY);
            self.swept_at = now;
        }
        let record = self.records.entry(page).or_default();
        if let Some(split_at) = record.split_at.take() {
            record.end_split(now.since(split_at));
        }
        record.waits.add(waited, TOLERATED, now) >= TRIAL_COST * (1 << record.failures)
    }

    /// Some node has split the page.
    pub fn on_found_split(&mut self, page: Page, now: JobTime) {
        self.records.entry(page).and_modify(|record| _ = record.split_at.get_or_insert(now));
    }

    /// This node has, so it judges the trial. Returns the term.
    pub fn begin_trial(&mut self, page: Page, now: JobTime) -> Duration {
        let record = self.records.entry(page).or_default();
        record.allowance = Some((record.waits.waiters() / 2.0).max(TOLERATED));
        record.waits = Waits { last: now, ..Waits::default() };
        FIRST_TERM * (1 << record.renewals)
    }

    /// A thread has waited for parts that it has had before. Returns whether to join their page.
    pub fn on_part_wait(&mut self, page: Page, waited: Duration, now: JobTime) -> bool {
        let Some(record) = self.records.get_mut(&page) else { return false };
        let has_failed = |leak: &mut f64| record.waits.add(waited, *leak, now) >= 2 * TRIAL_COST;
        record.allowance.take_if(has_failed).is_some()
    }
}

impl Record {
    fn end_split(&mut self, lasted: Duration) {
        (self.failures, self.renewals) = match lasted < FIRST_TERM / 2 {
            true => (MOST_FAILURES.min(self.failures + 1), 0),
            false => (0, MOST_RENEWALS.min(self.renewals + 1)),
        };
        (self.waits, self.allowance) = Default::default();
    }
}
