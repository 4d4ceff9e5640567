//! What a page cost while it was whole, and the credit that this gives its delegations.

use std::time::Duration;

use tessellate_types::JobTime;

/// Delegations must cut the time lost by this share, or add as much to the time used.
const MARGIN: f64 = 0.25;
/// A trial starts with what this many visits of the page cost. Until the last node has joined in,
/// delegations wait for the page just as fetches do.
const GRACE_CYCLES: u32 = 6;
/// What they have saved is remembered for this long, to outlast a hiccup.
const SAVINGS: Duration = Duration::from_millis(100);
/// However slow fetches were, traps may not take more than this many times as long as the work.
const MOST_TRAPPING: f64 = 3.0;
/// Trapping too often shows at once, so it is borne for only this long on each core.
const TRAP_GRACE: Duration = Duration::from_millis(1);

/// Where a thread's time went, from the end of one trap to the end of the next.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bill {
    pub work: Duration,
    pub trap: Duration,
    pub wait: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Losses {
    pub first: JobTime,
    pub last: JobTime,
    pub fetches: u32,
    pub waits: u32,
    pub time: Duration,
    /// Futex waits on the page.
    pub sleeps: u32,
    pub slept: Duration,
}

impl Losses {
    pub fn add(&mut self, began: JobTime, ended: JobTime) {
        if self.waits == 0 {
            self.first = began;
        }
        // Threads that wait side by side share one fetch.
        self.fetches += u32::from(began >= self.last);
        self.last = self.last.max(ended);
        self.waits += 1;
        self.time += ended.since(began);
    }

    /// What the page cost a thread from one sleep to the next, if threads mostly sleep on it.
    ///
    /// At a barrier, the first node in the queue for the page hardly waits for it. Its threads lose
    /// the same time as everybody's, but asleep.
    fn per_round(&self) -> Option<Duration> {
        let is_meeting_place = self.sleeps > 0 && self.sleeps * 4 >= self.waits;
        is_meeting_place.then(|| (self.time.mul_f64(1.0 - MARGIN) + self.slept) / self.sleeps)
    }

    pub fn total(&self) -> Duration {
        self.time + self.per_round().map_or(Duration::ZERO, |_| self.slept)
    }

    /// How many threads were waiting, on average.
    pub fn stall(&self) -> f64 {
        self.time.div_duration_f64(self.last.since(self.first).max(Duration::from_nanos(1)))
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Trial {
    pub began: JobTime,
    pub settled: JobTime,
    /// Seconds of credit for each second that passes.
    income: f64,
    /// Credit for each sleep, which takes the place of that.
    per_round: Option<Duration>,
    /// Filled by one of those two.
    for_everything: Purse,
    /// Filled by the program's work, which a busy host cannot make look like more.
    for_traps: Purse,
    trap_time_per_work: f64,
}

#[derive(Clone, Copy, Debug)]
struct Purse {
    /// In seconds.
    balance: f64,
    most: f64,
}

impl Purse {
    fn new(balance: Duration, most: Duration) -> Purse {
        Purse { balance: balance.as_secs_f64(), most: most.max(balance).as_secs_f64() }
    }

    fn earn(&mut self, credit: Duration) {
        self.balance = self.most.min(self.balance + credit.as_secs_f64());
    }

    fn pay(&mut self, cost: Duration) -> bool {
        self.balance -= cost.as_secs_f64();
        self.balance >= 0.0
    }
}

impl Trial {
    pub fn new(losses: Losses, cores: u32, now: JobTime) -> Trial {
        let stall = losses.stall().min(cores.into());
        let income = stall - MARGIN * stall.min(f64::from(cores) - stall);
        let per_round = losses.per_round();
        let grace = losses.total() * GRACE_CYCLES / losses.fetches.max(GRACE_CYCLES / 2);
        Trial {
            began: now,
            settled: now,
            income: if per_round.is_some() { 0.0 } else { income },
            per_round,
            for_everything: Purse::new(grace, SAVINGS.mul_f64(income)),
            for_traps: Purse::new(TRAP_GRACE * cores, TRAP_GRACE * cores * 10),
            trap_time_per_work: (income / (f64::from(cores) - income).max(f64::EPSILON))
                .clamp(1.0, MOST_TRAPPING),
        }
    }

    /// Returns how much of it must be paid for. A much longer one is the program's doing.
    pub fn on_sleep(&mut self, slept: Duration) -> Duration {
        let usual = self.per_round.unwrap_or_default();
        self.for_traps.earn(slept.min(TRAP_GRACE));
        self.for_everything.earn(usual);
        slept.min(usual * 2)
    }

    /// Returns whether it could.
    pub fn pay(&mut self, bill: Bill, now: JobTime) -> bool {
        self.for_everything.earn(now.since(self.settled).mul_f64(self.income));
        self.for_traps.earn(bill.work.mul_f64(self.trap_time_per_work));
        self.settled = self.settled.max(now);
        self.for_everything.pay(bill.trap + bill.wait) & self.for_traps.pay(bill.trap)
    }
}
