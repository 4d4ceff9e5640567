//! Where threads should run: gathered on the first few nodes, or spread over all of them.
//!
//! A job starts gathered, where it runs as it would on one machine. When more threads could work
//! than there are cores, it is spread on trial. From then on each tick compares the *useful* CPU
//! time with what the same threads could do if gathered, and books the difference as seconds won or
//! lost. A run of losses gathers the job again: soon if the same pages keep coming back, and later
//! if nodes are only getting their first copies.
//!
//! Losses are paid from a *credit* that grows with the run time and with what spreading has won, and
//! a trial needs credit. So whatever the program does, failed trials take a bounded share of the run.
//!
//! All times here are in seconds.

mod balance;
mod blame;
mod restless;
mod sample;
mod spin;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

pub use balance::{Move, deal, spread};
use blame::Blame;
pub use restless::Restless;
pub use sample::{Sample, Spot};
pub use spin::{Spinning, has_pause, stood_still};
use tessellate_types::Capacity;

use crate::Watermarks;

/// How often nodes take a [`Sample`] and the controller looks at them.
pub const TICK: Duration = Duration::from_millis(20);

/// Spreading is not tried unless this many threads want each core.
const CROWDED: f64 = 1.15;
/// It is tried once a perfect spread would have won this much.
const TEMPTATION: f64 = 0.25;
/// A spread job that is not this much faster counts as losing: it has costs that we do not see.
const WORTHWHILE: f64 = 1.1;

/// The losses in a row that are borne for each time over that the job might run faster.
const PATIENCE_PER_GAIN: f64 = 0.3;
const PATIENCE: std::ops::RangeInclusive<f64> = 0.3..=4.0;
/// Losses to pages that keep coming back use up patience this many times as fast.
const THRASH_WEIGHT: f64 = 8.0;
/// Losses are also borne until they match the price of gathering. For that, pages come back at about
/// this many bytes a second, and a thread's journey there and back takes about this long.
const GATHER_RATE: f64 = 5e8;
const JOURNEY: f64 = 0.001;

const FIRST_CREDIT: f64 = 0.5;
/// Credit for each second that passes, and for each second won.
const CREDIT_PER_SECOND: f64 = 0.04;
const CREDIT_PER_GAIN: f64 = 0.1;
/// Code that has never failed may be tried with this much debt, and other code with half of it.
const OVERDRAFT: f64 = 2.0;
/// Those figures suit a job that might run this many times faster. See [`stakes`].
const ORDINARY_POTENTIAL: f64 = 4.0;

/// Samples take this long to show the effect of a move.
const SETTLING: f64 = 0.1;
/// An imbalance is left alone until it has lasted this long.
const LASTING: f64 = 0.06;
/// Between nodes with no idle core, a smaller difference in load is not worth a thread's pages.
const TOLERATED_RATIO: f64 = 1.25;

/// What the nodes should do now.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Orders {
    pub layout: Option<Layout>,
    pub moves: Vec<Move>,
}

/// From now on threads, old and new, belong on the first `width` nodes.
#[derive(Clone, Debug, PartialEq)]
pub struct Layout {
    pub width: u16,
    pub reason: String,
}

pub struct Controller {
    nodes: Vec<Capacity>,
    /// How many nodes the job's memory needs.
    home: usize,
    mode: Mode,
    now: f64,
    credit: f64,
    blame: Blame,
    has_gathered: bool,
    /// Until then, stalls are put down to the last gathering.
    returning_until: f64,
    /// No threads are moved until then.
    balance_at: f64,
}

enum Mode {
    Gathered(Crowd),
    Spread(Trial),
}

/// The latest run of ticks in which threads had to queue for cores.
#[derive(Default)]
struct Crowd {
    forgone: f64,
    ticks: u32,
    spots: Vec<Spot>,
}

/// The latest run of losses.
#[derive(Default)]
struct Trial {
    /// How many times faster the job might be, at the most that it has shown.
    potential: f64,
    lost: f64,
    /// The same, counted from a worthwhile speed, and less what has been won back.
    behind: f64,
    /// The same again, weighted by how little hope there is that it will end.
    strain: f64,
    suspects: BTreeSet<Spot>,
}

/// The more a job might gain, the more it loses by staying gathered in error, and so the sooner it
/// tries again and the deeper into debt it may go.
fn stakes(potential: f64) -> f64 {
    (potential / ORDINARY_POTENTIAL).max(1.0)
}

impl Controller {
    pub fn new(nodes: Vec<Capacity>) -> Controller {
        Controller {
            nodes,
            home: 1,
            mode: Mode::Gathered(Crowd::default()),
            now: 0.0,
            credit: FIRST_CREDIT,
            blame: Blame::default(),
            has_gathered: false,
            returning_until: 0.0,
            balance_at: 0.0,
        }
    }

    /// `samples` has each node's latest.
    pub fn on_tick(&mut self, elapsed: Duration, samples: &[Sample]) -> Orders {
        let (seconds, all) = (elapsed.as_secs_f64(), samples.iter().sum::<Sample>());
        self.now += seconds;
        self.earn(seconds * CREDIT_PER_SECOND);

        let width = self.width();
        self.home = self.nodes_for(all.owned_bytes);
        let away = samples[self.home..].iter().map(|node| node.owned_bytes).sum();
        let mode = std::mem::replace(&mut self.mode, Mode::Gathered(Crowd::default()));
        let (mode, reason) = match mode {
            Mode::Gathered(_) if self.was_found_spread(&samples[width..]) => {
                (Mode::Spread(Trial::default()), Some("threads were restored there".into()))
            }
            Mode::Gathered(crowd) => self.while_gathered(crowd, seconds, &all, away),
            Mode::Spread(trial) => self.while_spread(trial, seconds, &all, away),
        };
        self.mode = mode;

        let layout = (self.width() != width).then(|| Layout {
            width: self.width() as u16,
            reason: reason.unwrap_or_else(|| format!("{} MiB in use", all.owned_bytes >> 20)),
        });
        self.has_gathered |= self.width() < width;
        if layout.is_some() {
            self.balance_at = self.now + if self.width() < width { SETTLING } else { 0.0 };
        }
        let tolerance = if layout.is_some() { 1.0 } else { TOLERATED_RATIO };
        Orders { layout, moves: self.balance(samples, tolerance) }
    }

    fn width(&self) -> usize {
        match self.mode {
            Mode::Gathered(_) => self.home,
            Mode::Spread(_) => self.nodes.len(),
        }
    }

    fn cores(&self, width: usize) -> f64 {
        self.nodes[..width].iter().map(|node| f64::from(node.cores)).sum()
    }

    /// A node is given up only with room to spare, or a heap near the limit would come and go.
    fn nodes_for(&self, bytes: u64) -> usize {
        let fewest = |bytes: u64| {
            let mut room = 0;
            let enough = self.nodes.iter().position(|node| {
                room += Watermarks { budget: node.memory_bytes }.high();
                room >= bytes
            });
            enough.map_or(self.nodes.len(), |last| last + 1)
        };
        self.home.clamp(fewest(bytes), fewest(bytes + bytes / 4))
    }

    /// As after a recovery. The job is left so until it proves a mistake.
    fn was_found_spread(&self, outside: &[Sample]) -> bool {
        !self.has_gathered && outside.iter().any(|node| node.movable > 0)
    }

    fn earn(&mut self, seconds: f64) {
        let most = FIRST_CREDIT + self.now * CREDIT_PER_SECOND;
        self.credit = (self.credit + seconds).min(most);
    }

    /// The job's speed, where one is what it would do if gathered and left in peace.
    fn speed(&self, all: &Sample) -> f64 {
        let possible = (all.cpu() + all.stalled).min(self.cores(self.home));
        if possible > 0.0 { all.useful / possible } else { 1.0 }
    }

    fn potential(&self, threads: f64) -> f64 {
        threads.min(self.cores(self.nodes.len())) / self.cores(self.home)
    }

    fn while_gathered(
        &mut self,
        mut crowd: Crowd,
        seconds: f64,
        all: &Sample,
        away: u64,
    ) -> (Mode, Option<String>) {
        if self.now < self.returning_until && away > 0 && all.stalled > 0.0 {
            // Waiting for pages to come back is part of what the last trial cost.
            let stalled_share = all.stalled / (all.stalled + all.awake);
            let idle_share = 1.0 - (all.cpu() / self.cores(self.home)).min(1.0);
            self.credit -= seconds * stalled_share * idle_share;
        }
        let potential = self.potential(all.demand());
        if all.cpu() == 0.0 && all.awake > 0.0 {
            // Other work has had the cores, and we have learnt nothing.
            return (Mode::Gathered(crowd), None);
        }
        if potential < CROWDED {
            // A crowd that is fed by one of its own threads comes and goes.
            crowd.forgone -= seconds * (CROWDED - potential);
            let crowd = if crowd.forgone > 0.0 { crowd } else { Crowd::default() };
            return (Mode::Gathered(crowd), None);
        }
        crowd.forgone += seconds * (potential - 1.0);
        crowd.ticks += 1;
        crowd.spots.extend(&all.spots);
        if crowd.forgone < TEMPTATION || crowd.ticks < 2 {
            return (Mode::Gathered(crowd), None);
        }

        let trust = if self.blame.is_new(&crowd.spots) { 1.0 } else { 0.5 };
        let debt_allowed = OVERDRAFT * stakes(potential) * trust;
        if self.credit < -debt_allowed || !self.blame.is_due(&crowd.spots, self.now) {
            return (Mode::Gathered(Crowd::default()), None);
        }
        let suspects = crowd.spots.into_iter().collect();
        let reason = format!("{:.0} threads want {} cores", all.demand(), self.cores(self.home));
        (Mode::Spread(Trial { potential, suspects, ..Trial::default() }), Some(reason))
    }

    fn while_spread(
        &mut self,
        mut trial: Trial,
        seconds: f64,
        all: &Sample,
        away: u64,
    ) -> (Mode, Option<String>) {
        let speed = self.speed(all);
        trial.potential = trial.potential.max(self.potential(all.demand()));
        // If cores are shared with other work there may be no gain, but there is no harm either.
        let unhindered =
            self.potential(all.demand()) >= CROWDED && all.stalled < all.demand() / 10.0;
        if speed >= WORTHWHILE || unhindered {
            let won = seconds * (speed.max(WORTHWHILE) - 1.0);
            self.earn(won * CREDIT_PER_GAIN);
            trial.strain -= won;
            trial.behind -= won;
            if trial.behind <= 0.0 {
                trial = Trial { potential: trial.potential, ..Trial::default() };
                self.blame.on_gain(&all.spots);
            }
            return (Mode::Spread(trial), None);
        }

        let lost = seconds * (1.0 - speed).max(0.0);
        self.credit -= lost;
        trial.lost += lost;
        let behind = seconds * (WORTHWHILE - speed);
        trial.behind += behind;
        // Squared, because a few repeats are part of any warm-up.
        trial.strain += behind + lost * (THRASH_WEIGHT - 1.0) * all.repeat_share().powi(2);
        trial.suspects.extend(&all.spots);
        let price =
            (away as f64 / GATHER_RATE + f64::from(all.movable) * JOURNEY) / self.home as f64;
        if trial.strain < self.patience(&trial) || trial.behind < price {
            return (Mode::Spread(trial), None);
        }

        self.returning_until = self.now + 4.0 * price;
        self.blame.on_failure(&trial.suspects, trial.lost, stakes(trial.potential), self.now);
        let reason = format!(
            "{:.2} s lost; {:.1} cores useful, {:.0} threads stalled, {:.0}% of it on pages fetched before",
            trial.lost,
            all.useful,
            all.stalled,
            all.repeat_share() * 100.0,
        );
        (Mode::Gathered(Crowd::default()), Some(reason))
    }

    fn patience(&self, trial: &Trial) -> f64 {
        let hope = (trial.potential - 1.0) * PATIENCE_PER_GAIN;
        hope.clamp(*PATIENCE.start(), *PATIENCE.end()) + (self.credit + trial.lost).max(0.0)
    }

    fn balance(&mut self, samples: &[Sample], tolerance: f64) -> Vec<Move> {
        let busy = samples[..self.width()].iter().map(|node| node.busy).collect();
        let moves = balance::balance(busy, &self.nodes[..self.width()], tolerance);
        if moves.is_empty() {
            self.balance_at = self.balance_at.max(self.now + LASTING);
        }
        if self.now < self.balance_at {
            return Vec::new();
        }
        self.balance_at = self.now + SETTLING;
        moves
    }
}
