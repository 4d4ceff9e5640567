use std::time::Duration;

use tessellate_types::Capacity;

use super::balance::Balancer;
use super::blame::Blame;
use super::regret::Regret;
use super::trial::{Trial, WORTHWHILE};
use super::{Layout, Orders, Sample, Spot};
use crate::Watermarks;

/// Spreading is not tried unless this many threads want each core.
const CROWDED: f64 = 1.15;
/// It is tried once a perfect spread would have won this much.
const TEMPTATION: f64 = 0.25;

const FIRST_CREDIT: f64 = 0.5;
/// Credit for each second that passes, and for each second won.
const CREDIT_PER_SECOND: f64 = 0.04;
const CREDIT_PER_GAIN: f64 = 0.1;
/// Code that has never failed may be tried with this much debt, and other code with half of it.
const OVERDRAFT: f64 = 2.0;
/// Those figures suit a job that might run this many times faster. See [`stakes`].
const ORDINARY_POTENTIAL: f64 = 4.0;

/// For the price of gathering: pages come back at about this many bytes a second, and a thread's
/// journey there and back takes about this long.
const GATHER_RATE: f64 = 5e8;
const JOURNEY: f64 = 0.001;

/// How far back the pace of a job that is paging is averaged, and the least that is believed.
const PACE_MEMORY: f64 = 0.5;
const SLOWEST_PACE: f64 = 0.05;

/// With this many times the memory that the first node has, a job is spread whatever else is seen:
/// gathered, all its pages would have to pass through that node's one link.
const FAR_TOO_LARGE: u64 = 2;

pub struct Controller {
    /// Threads are gathered on the first, which is the nearest to the launcher.
    nodes: Vec<Capacity>,
    mode: Mode,
    now: f64,
    credit: f64,
    blame: Blame,
    regret: Regret,
    balancer: Balancer,
    /// Until then, stalls are put down to the last gathering. `None` if there has been none.
    returning_until: Option<f64>,
    /// The job's speed when it was last gathered with more memory than the first node has.
    paging_pace: Option<f64>,
}

enum Mode {
    Gathered(Crowd),
    Spread(Trial),
}

/// The latest stretch in which threads had to queue for cores.
#[derive(Default)]
struct Crowd {
    forgone: f64,
    ticks: u32,
    spots: Vec<Spot>,
}

/// One tick, over all nodes.
struct Tick {
    seconds: f64,
    all: Sample,
    /// Owned by nodes other than the first.
    away_bytes: u64,
}

/// The next mode, and the reason if it is of the other kind.
type Verdict = (Mode, Option<String>);

/// The more a job might gain, the more it loses by staying gathered in error, and so the sooner it
/// tries again and the deeper into debt it may go.
fn stakes(potential: f64) -> f64 {
    (potential / ORDINARY_POTENTIAL).max(1.0)
}

impl Controller {
    pub fn new(nodes: Vec<Capacity>) -> Controller {
        Controller {
            nodes,
            mode: Mode::Gathered(Crowd::default()),
            now: 0.0,
            credit: FIRST_CREDIT,
            blame: Blame::default(),
            regret: Regret::default(),
            balancer: Balancer::default(),
            returning_until: None,
            paging_pace: None,
        }
    }

    /// `samples` has each node's latest.
    pub fn on_tick(&mut self, elapsed: Duration, samples: &[Sample]) -> Orders {
        let (seconds, all) = (elapsed.as_secs_f64(), samples.iter().sum::<Sample>());
        let tick = Tick { seconds, away_bytes: all.owned_bytes - samples[0].owned_bytes, all };
        self.now += seconds;
        self.earn(seconds * CREDIT_PER_SECOND);

        let was_restored = self.returning_until.is_none() && tick.all.movable > samples[0].movable;
        let reason;
        (self.mode, reason) =
            match std::mem::replace(&mut self.mode, Mode::Spread(Trial::default())) {
                Mode::Gathered(_) if was_restored => {
                    (Mode::Spread(Trial::default()), Some("threads were restored there".into()))
                }
                Mode::Gathered(_) if self.is_far_too_large(&tick.all) => {
                    (Mode::Spread(Trial::default()), Some("the heap needs many nodes".into()))
                }
                Mode::Spread(_) if self.is_far_too_large(&tick.all) => {
                    (Mode::Spread(Trial::default()), None)
                }
                Mode::Gathered(crowd) => self.while_gathered(crowd, &tick),
                Mode::Spread(trial) => self.while_spread(trial, &tick),
            };

        let width = if matches!(self.mode, Mode::Spread(_)) { self.nodes.len() } else { 1 };
        let busy = samples[..width].iter().map(|node| node.busy).collect();
        let moves = self.balancer.on_tick(self.now, busy, &self.nodes[..width], reason.is_some());
        Orders { layout: reason.map(|reason| Layout { width: width as u16, reason }), moves }
    }

    fn while_gathered(&mut self, mut crowd: Crowd, tick: &Tick) -> Verdict {
        let Tick { seconds, all, .. } = tick;
        self.watch_gathered(tick);
        if all.cpu() == 0.0 && all.awake > 0.0 {
            // Other work has had the cores, and we have learnt nothing.
            return (Mode::Gathered(crowd), None);
        }
        let threads = all.demand() + if self.overflows(all) { all.stalled } else { 0.0 };
        let potential = self.potential(threads);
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
        let is_due = self.blame.is_due(&crowd.spots, self.now);
        self.regret.add(if is_due { crowd.forgone } else { 0.0 }, &crowd.spots);
        let debt_allowed = OVERDRAFT * stakes(potential) * trust + self.regret.stake();
        if self.credit < -debt_allowed || !is_due {
            return (Mode::Gathered(Crowd::default()), None);
        }
        let reason = format!("{threads:.0} threads want {} cores", self.home_cores());
        (Mode::Spread(Trial::new(potential, crowd.spots.into_iter().collect())), Some(reason))
    }

    fn watch_gathered(&mut self, tick: &Tick) {
        let Tick { seconds, all, .. } = tick;
        if self.overflows(all) {
            let (pace, weight) = (self.paging_pace.unwrap_or(1.0), seconds / PACE_MEMORY);
            self.paging_pace =
                Some(pace + (self.efficiency(all).min(1.0) - pace) * weight.min(1.0));
        } else if self.returning_until > Some(self.now) && all.stalled > 0.0 {
            // Waiting for pages to come back is part of what the last trial cost.
            let stalled_share = all.stalled / (all.stalled + all.awake);
            let idle_share = 1.0 - (all.awake / self.home_cores()).min(1.0);
            self.credit -= seconds * stalled_share * idle_share;
        }
    }

    fn while_spread(&mut self, mut trial: Trial, tick: &Tick) -> Verdict {
        let Tick { seconds, all, away_bytes } = tick;
        let (speed, potential) = (self.speed(all), self.potential(all.demand()));
        trial.potential = trial.potential.max(potential);
        // If cores are shared with other work there may be no gain, but there is no harm either.
        let unhindered = potential >= CROWDED && all.stalled < all.demand() / 10.0;
        if speed >= WORTHWHILE || unhindered {
            let won = seconds * (speed.max(WORTHWHILE) - 1.0);
            self.earn(won * CREDIT_PER_GAIN);
            if trial.win(won) {
                self.blame.on_gain(&all.spots);
                self.regret = Regret::default();
            }
            return (Mode::Spread(trial), None);
        }

        self.credit -= trial.lose(*seconds, speed, all);
        let returning_bytes = self.home_room().min(*away_bytes);
        let price = returning_bytes as f64 / GATHER_RATE + f64::from(all.movable) * JOURNEY;
        if !trial.has_failed(self.credit.max(-trial.lost) + self.regret.stake(), price) {
            return (Mode::Spread(trial), None);
        }
        self.regret = Regret::default();
        self.returning_until = Some(self.now + 4.0 * price);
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

    fn earn(&mut self, seconds: f64) {
        let most = FIRST_CREDIT + self.now * CREDIT_PER_SECOND;
        self.credit = (self.credit + seconds).min(most);
    }

    /// The job's speed, where one is what it would do if gathered.
    fn speed(&self, all: &Sample) -> f64 {
        let pace = match self.overflows(all) {
            true => self.paging_pace.unwrap_or(self.home_room() as f64 / all.owned_bytes as f64),
            false => 1.0,
        };
        self.efficiency(all) / pace.max(SLOWEST_PACE)
    }

    /// The same, if the first node had memory enough.
    fn efficiency(&self, all: &Sample) -> f64 {
        let possible = (all.cpu() + all.stalled).min(self.home_cores());
        if possible > 0.0 { all.useful / possible } else { 1.0 }
    }

    /// How many times faster this many threads might run if spread.
    fn potential(&self, threads: f64) -> f64 {
        let cores: f64 = self.nodes.iter().map(|node| f64::from(node.cores)).sum();
        threads.min(cores) / self.home_cores()
    }

    fn overflows(&self, all: &Sample) -> bool {
        all.owned_bytes > self.home_room()
    }

    fn is_far_too_large(&self, all: &Sample) -> bool {
        all.owned_bytes / FAR_TOO_LARGE > self.home_room()
    }

    fn home_cores(&self) -> f64 {
        self.nodes[0].cores.into()
    }

    fn home_room(&self) -> u64 {
        Watermarks { budget: self.nodes[0].memory_bytes }.low()
    }
}
