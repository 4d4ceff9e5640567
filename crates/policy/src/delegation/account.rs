//! What one page costs one node when it is whole, against what delegations cost.
//!
//! No node tells another what it has decided, but delegations work only if all use them. So every
//! deadline here is a round number on the job clock, which keeps the nodes in step.

use std::time::Duration;

use tessellate_types::{Change, JobTime};

use super::trial::{Bill, Losses, Trial};

/// The page has already bounced twice before it is watched.
const FETCHES_WATCHED: u32 = 3;
/// A page is left alone unless this many threads, on average, are waiting for it.
const LEAST_STALL: f64 = 0.05;
/// Or before they have waited this long in all: most pages that bounce soon stop.
const LEAST_LOSS: Duration = Duration::from_millis(50);
/// By then every node has joined a trial.
const SETTLING: Duration = Duration::from_millis(100);
/// After this the page is watched whole again, since the program may have changed its ways.
const TERM: Duration = Duration::from_secs(4);
/// It doubles with each failure in a row.
const SHORTEST_REST: Duration = Duration::from_millis(125);
const MOST_DOUBLINGS: u32 = 8;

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
        self.0 = match change.is_swap() {
            true => self.0 + Locks::SWAP,
            false => self.0.saturating_sub(Locks::OTHER_ACCESS),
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
                // Only whole cycles count, with every thread that waited in them.
                let cycles = Losses { last: began, ..*losses };
                let is_enough = began >= losses.last && losses.fetches >= FETCHES_WATCHED;
                if is_enough && cycles.stall() >= LEAST_STALL && cycles.total() >= LEAST_LOSS {
                    self.state = State::Trying(Trial::new(cycles, self.cores, ended));
                } else {
                    losses.add(began, ended);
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

    /// Whether the page stalls half the node, and delegation has not yet had its chance.
    pub fn may_soon_be_cured(&mut self, now: JobTime) -> bool {
        let half = f64::from(self.cores) / 2.0;
        match (self.failures, self.state(now)) {
            (0, State::Watching(losses)) => losses.stall() >= half,
            (0, State::Trying(trial)) => now.since(trial.began) < SETTLING,
            _ => false,
        }
    }

    pub fn on_bill(&mut self, bill: Bill, now: JobTime) {
        if let State::Trying(trial) = self.state(now)
            && !trial.pay(bill, now)
        {
            self.give_up(now);
        }
    }

    /// A futex wait on the page has ended.
    pub fn on_sleep(&mut self, slept: Duration, now: JobTime) {
        self.locks.0 = self.locks.0.saturating_sub(Locks::SWAP);
        match self.state(now) {
            State::Watching(losses) => {
                (losses.sleeps, losses.slept) = (losses.sleeps + 1, losses.slept + slept);
            }
            State::Trying(trial) => {
                let wait = trial.on_sleep(slept);
                self.on_bill(Bill { wait, ..Bill::default() }, now);
            }
            State::Resting => {}
        }
    }

    /// Another node has begun its trial, and this one is the owner. Returns whether it joins in.
    pub fn on_asked_to_split(&mut self, now: JobTime) -> bool {
        if let State::Watching(losses) = *self.state(now) {
            self.state = State::Trying(Trial::new(losses, self.cores, now));
        }
        self.is_trying(now)
    }

    pub fn give_up(&mut self, now: JobTime) {
        if !matches!(self.state(now), State::Resting) {
            let rest = SHORTEST_REST * (1 << self.failures.min(MOST_DOUBLINGS));
            (self.state, self.until) = (State::Resting, next_multiple(rest, now + rest / 2));
            self.failures += 1;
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

    /// Eight threads on eight cores have waited this much of every 7 ms.
    fn watched(wait_us: u64) -> Account {
        let mut account = Account::new(8);
        for began in [0, 7000, 14_000, 21_000] {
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
        assert_eq!(lasts(watched(5250), &adds, [20, 4, 0]), 1000);
        assert_eq!(lasts(watched(5250), &adds, [1000, 4, 100]), 1000);
        assert!(lasts(watched(5250), &adds, [0, 4, 0]) < 10);
        assert!(lasts(watched(5250), &adds, [20, 4, 1000]) < 250);
        assert!(lasts(watched(2500), &adds, [100, 4, 200]) < 60);
    }

    #[test]
    fn a_page_that_costs_little_or_holds_a_lock_is_left_whole() {
        assert!(!watched(20).is_trying(at(30_000)));
        let section = [Change::Swap(1), Change::Keep, Change::Set(7), Change::Swap(0)];
        assert_eq!(lasts(watched(5250), &section, [1000, 4, 100]), 0);
    }

    #[test]
    fn a_barrier_is_judged_by_its_rounds_even_on_a_node_that_hardly_waited_for_the_page() {
        let survives = |round_us: u32| {
            let mut account = Account::new(8);
            for began in [0, 40_000, 80_000, 120_000] {
                account.on_fetch(at(began), at(began + 2000));
                account.on_sleep(MICROSECOND * 38_000, at(began + 2000));
            }
            (1..50).all(|round| {
                let (now, wait) = (at(130_000 + u64::from(round * round_us)), MICROSECOND * 8000);
                account.on_bill(Bill { wait, ..Bill::default() }, now);
                account.on_sleep(MICROSECOND * round_us - wait, now);
                account.is_trying(now)
            })
        };
        assert!(survives(12_000) && !survives(50_000));
    }

    #[test]
    fn nodes_that_give_up_at_about_the_same_time_start_again_together() {
        let until = |micros| {
            let mut account = watched(5250);
            account.give_up(at(micros));
            assert!(!account.on_asked_to_split(at(micros)));
            account.until
        };
        assert_eq!(until(30_000), until(50_000));
    }
}
