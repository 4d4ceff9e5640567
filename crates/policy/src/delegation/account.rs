//! What one page costs one node when it is whole, against what delegations cost.
//!
//! No node tells another what it has decided, but delegations work only if all use them. So every
//! deadline here is a round number on the job clock, which keeps the nodes in step.

use std::time::Duration;

use tessellate_types::{Change, JobTime};

/// The page has already bounced twice before it is watched.
const FETCHES_WATCHED: u32 = 3;
/// A page is left alone unless this many threads, on average, are waiting for it.
const LEAST_STALL: f64 = 0.05;
/// Delegations may cost this share of what fetches did.
const MARGIN: f64 = 0.75;
/// Trapping too often shows at once, so it is borne for only this long on each core.
const TRAP_GRACE: Duration = Duration::from_millis(1);
/// After this the page is watched whole again, since the program may have changed its ways.
const TERM: Duration = Duration::from_secs(4);
/// It doubles with each failure in a row.
const SHORTEST_REST: Duration = Duration::from_millis(125);
const MOST_DOUBLINGS: u32 = 8;

/// Where a thread's time went, from the end of one trap to the end of the next.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bill {
    pub work: Duration,
    pub trap: Duration,
    pub wait: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Account {
    state: State,
    /// When the state lapses into watching afresh.
    until: JobTime,
    failures: u32,
    cores: u32,
    locks: Locks,
}

#[derive(Clone, Copy, Debug)]
enum State {
    Watching(Losses),
    Trying(Trial),
    Resting,
}

#[derive(Clone, Copy, Debug, Default)]
struct Losses {
    first: JobTime,
    last: JobTime,
    fetches: u32,
    waits: u32,
    time: Duration,
}

impl Losses {
    fn add(&mut self, began: JobTime, ended: JobTime) {
        if self.waits == 0 {
            self.first = began;
        }
        // Threads that wait side by side share one fetch.
        self.fetches += u32::from(began >= self.last);
        self.last = self.last.max(ended);
        self.waits += 1;
        self.time += ended.since(began);
    }

    /// How many threads were waiting, on average.
    fn stall(&self) -> f64 {
        self.time.div_duration_f64(self.last.since(self.first).max(Duration::from_nanos(1)))
    }
}

#[derive(Clone, Copy, Debug)]
struct Trial {
    began: JobTime,
    settled: JobTime,
    /// Seconds of credit for each second that passes.
    income: f64,
    usual_wait: Duration,
    /// Filled by the passing of time.
    for_everything: Purse,
    /// Filled by the program's work, which a busy host cannot make look like more.
    for_traps: Purse,
    trap_time_per_work: f64,
}

/// It starts full.
#[derive(Clone, Copy, Debug)]
struct Purse {
    size: Duration,
    spent: Duration,
}

impl Purse {
    fn earn(&mut self, credit: Duration) {
        self.spent = self.spent.saturating_sub(credit);
    }

    fn pay(&mut self, cost: Duration) -> bool {
        self.spent += cost;
        self.spent <= self.size
    }
}

impl Trial {
    fn new(losses: Losses, cores: u32, now: JobTime) -> Trial {
        let income = MARGIN * losses.stall().min(cores.into());
        let purse = |size| Purse { size, spent: Duration::ZERO };
        Trial {
            began: now,
            settled: now,
            income,
            usual_wait: losses.time / losses.waits.max(1),
            for_everything: purse(losses.time),
            for_traps: purse(TRAP_GRACE * cores),
            trap_time_per_work: (income / (f64::from(cores) - income)).max(1.0),
        }
    }

    /// Returns whether it could.
    fn pay(&mut self, bill: Bill, now: JobTime) -> bool {
        self.for_everything.earn(now.since(self.settled).mul_f64(self.income));
        self.for_traps.earn(bill.work.mul_f64(self.trap_time_per_work));
        self.settled = self.settled.max(now);
        self.for_everything.pay(bill.trap + bill.wait) & self.for_traps.pay(bill.trap)
    }
}

/// Evidence that the page holds a lock. Delegations would stretch each critical section over several
/// round trips, and the threads asleep on the lock would be in nobody's account.
///
/// A lock takes at least two swaps for each sleep. A barrier takes one for all of its sleepers.
#[derive(Clone, Copy, Debug, Default)]
struct Locks(u32);

impl Locks {
    const SWAP: u32 = 16;
    const OTHER_ACCESS: u32 = 3;

    /// Returns whether the evidence is enough.
    fn on_access(&mut self, change: Change) -> bool {
        self.0 = match change {
            Change::Swap(_) | Change::CompareSwap { .. } => self.0 + Locks::SWAP,
            _ => self.0.saturating_sub(Locks::OTHER_ACCESS),
        };
        self.0 >= 3 * Locks::SWAP
    }
}

impl Account {
    pub fn new(cores: u32) -> Account {
        let state = State::Watching(Losses::default());
        Account { state, until: JobTime(0), failures: 0, cores, locks: Locks::default() }
    }

    /// A thread waited for the whole page.
    pub fn on_fetch(&mut self, began: JobTime, ended: JobTime) {
        match self.state(ended) {
            State::Watching(losses) => {
                losses.add(began, ended);
                if losses.fetches >= FETCHES_WATCHED && losses.stall() >= LEAST_STALL {
                    self.begin_trial(ended);
                }
            }
            State::Trying(trial) if began > trial.began => {
                self.on_bill(Bill { wait: ended.since(began), ..Bill::default() }, ended);
            }
            _ => {}
        }
    }

    /// Whether an access that has faulted, or is about to, should be a delegation.
    pub fn on_access(&mut self, change: Change, now: JobTime) -> bool {
        if !matches!(self.state(now), State::Resting) && self.locks.on_access(change) {
            self.give_up(now);
        }
        self.is_trying(now)
    }

    pub fn is_trying(&mut self, now: JobTime) -> bool {
        matches!(self.state(now), State::Trying(_))
    }

    pub fn on_bill(&mut self, bill: Bill, now: JobTime) {
        if let State::Trying(trial) = self.state(now)
            && !trial.pay(bill, now)
        {
            self.give_up(now);
        }
    }

    /// A thread waits for a word to change. It would have had to fetch the page again afterwards.
    pub fn on_futex_wait(&mut self, now: JobTime) {
        if let State::Trying(trial) = self.state(now) {
            trial.for_everything.earn(trial.usual_wait);
            trial.for_traps.earn(trial.usual_wait);
            self.locks.0 = self.locks.0.saturating_sub(Locks::SWAP);
        }
    }

    /// Another node has begun its trial, and this one is the owner. Returns whether it joins in.
    pub fn on_asked_to_split(&mut self, now: JobTime) -> bool {
        self.begin_trial(now);
        self.is_trying(now)
    }

    pub fn give_up(&mut self, now: JobTime) {
        if !matches!(self.state(now), State::Resting) {
            let rest = SHORTEST_REST * (1 << self.failures.min(MOST_DOUBLINGS));
            (self.state, self.until) = (State::Resting, next_multiple(rest, now + rest / 2));
            self.failures += 1;
        }
    }

    fn begin_trial(&mut self, now: JobTime) {
        if let State::Watching(losses) = *self.state(now) {
            self.state = State::Trying(Trial::new(losses, self.cores, now));
        }
    }

    fn state(&mut self, now: JobTime) -> &mut State {
        if now >= self.until {
            if matches!(self.state, State::Trying(trial) if trial.settled >= trial.began + TERM / 4)
            {
                self.failures = 0;
            }
            *self = Account { failures: self.failures, ..Account::new(self.cores) };
            self.until = next_multiple(TERM, now);
        }
        &mut self.state
    }
}

fn next_multiple(period: Duration, after: JobTime) -> JobTime {
    JobTime((after.0 + 1).next_multiple_of(period.as_nanos() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MICROSECOND: Duration = Duration::from_micros(1);

    fn at(micros: u64) -> JobTime {
        JobTime(micros * 1000)
    }

    /// Eight threads on eight cores have waited this much of every 10 ms, until 30 ms.
    fn watched(wait_us: u64) -> Account {
        let mut account = Account::new(8);
        for began in [0, 10_000, 20_000] {
            (0..8).for_each(|_| account.on_fetch(at(began), at(began + wait_us)));
        }
        account
    }

    /// For how many milliseconds of a second it lets eight threads go on like this.
    fn lasts(mut account: Account, changes: &[Change], [work, trap, wait]: [u32; 3]) -> u64 {
        let times = (30_000..1_030_000).step_by((work + trap + wait) as usize);
        let gives_up = |&(micros, &change): &(u64, &Change)| {
            (0..8).any(|_| {
                let [work, trap, wait] = [work, trap, wait].map(|it| MICROSECOND * it);
                account.on_bill(Bill { work, trap, wait }, at(micros));
                !account.on_access(change, at(micros))
            })
        };
        times.zip(changes.iter().cycle()).find(gives_up).map_or(1000, |(us, _)| us / 1000 - 30)
    }

    #[test]
    fn delegations_go_on_only_while_they_cost_less_than_fetches_did() {
        let adds = [Change::Add(1)];
        assert_eq!(lasts(watched(7500), &adds, [20, 4, 0]), 1000);
        assert_eq!(lasts(watched(7500), &adds, [1000, 4, 100]), 1000);
        assert!(lasts(watched(7500), &adds, [0, 4, 0]) < 10);
        assert!(lasts(watched(7500), &adds, [20, 4, 1000]) < 60);
        assert!(lasts(watched(500), &adds, [200, 4, 100]) < 10);
    }

    #[test]
    fn a_page_that_costs_little_or_holds_a_lock_is_left_whole() {
        assert!(!watched(20).is_trying(at(30_000)));
        let section = [Change::Swap(1), Change::Keep, Change::Set(7), Change::Swap(0)];
        assert_eq!(lasts(watched(7500), &section, [1000, 4, 100]), 0);
    }

    #[test]
    fn nodes_that_give_up_at_about_the_same_time_start_again_together() {
        let until = |micros| {
            let mut account = watched(7500);
            account.give_up(at(micros));
            assert!(!account.on_asked_to_split(at(micros)));
            account.until
        };
        assert_eq!(until(30_000), until(50_000));
    }
}
