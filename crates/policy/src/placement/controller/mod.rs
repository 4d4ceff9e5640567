//! Decides, tick by tick, whether the job is gathered, scouting or spread.
//!
//! Times are in seconds, and speeds are multiples of what the job would do if gathered.

mod estimates;

use std::collections::BTreeSet;
use std::time::Duration;

use tessellate_types::{Capacity, NodeId};

use super::balance::Balancer;
use super::blame::Blame;
use super::credit::{Credit, excess, stakes};
use super::regret::Regret;
use super::scouts::{Finding, Scouts, Sighting};
use super::trial::{Trial, WORTHWHILE};
use super::{Layout, Move, Orders, Sample, Spot};

/// Spreading is not tried unless this many threads want each core.
const CROWDED: f64 = 1.15;
/// It is tried once a perfect spread would have won this much.
const TEMPTATION: f64 = 0.25;

/// Below this speed, with threads enough stalled to fill the first node, a job is not in a mere lull.
const SWAMPED: f64 = 0.5;

/// With useful threads on this many times the first node's cores, a job cannot be losing.
const WELL_MANNED: f64 = 1.5;

/// Stalls are put down to a gathering for at least this long.
const AFTERMATH: f64 = 0.5;

/// How far back the pace of a job that is paging is averaged, and the least that is believed.
const PACE_MEMORY: f64 = 0.5;
const SLOWEST_PACE: f64 = 0.05;

pub struct Controller {
    /// Threads are gathered on the first, which is the nearest to the launcher.
    nodes: Vec<Capacity>,
    mode: Mode,
    now: f64,
    credit: Credit,
    sends_scouts: bool,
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
    Scouting(Scouts),
    Spread(Trial),
}

/// The latest stretch in which threads had to queue for cores.
#[derive(Default)]
struct Crowd {
    forgone: f64,
    ticks: u32,
    seconds: f64,
    /// CPU time, and the part of it that was useful.
    cpu: f64,
    useful: f64,
    spots: Vec<Spot>,
}

/// One tick, over all nodes.
struct Tick {
    seconds: f64,
    all: Sample,
    /// The first node, and the others.
    home: Sample,
    away: Sample,
    /// How many cores have a thread to run.
    manned: f64,
}

/// The next mode, and the reason if it is of the other kind.
type Verdict = (Mode, Option<String>);

impl Controller {
    pub fn new(nodes: Vec<Capacity>, sends_scouts: bool) -> Controller {
        Controller {
            nodes,
            mode: Mode::Gathered(Crowd::default()),
            now: 0.0,
            credit: Credit::new(),
            sends_scouts,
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
        let manned = samples
            .iter()
            .zip(&self.nodes)
            .map(|(it, node)| it.running().min(node.cores.into()))
            .sum();
        let tick = Tick {
            seconds,
            manned,
            home: samples[0].clone(),
            away: samples[1..].iter().sum(),
            all,
        };
        self.now += seconds;
        let is_spread = matches!(self.mode, Mode::Spread(_));
        self.credit
            .on_time(seconds, if is_spread { 1.0 } else { self.potential(tick.all.demand()) });

        let was_restored = self.returning_until.is_none() && tick.away.movable > 0;
        let reason;
        (self.mode, reason) =
            match std::mem::replace(&mut self.mode, Mode::Spread(Trial::default())) {
                Mode::Gathered(_) if was_restored => {
                    (Mode::Spread(Trial::restored()), Some("threads were restored there".into()))
                }
                Mode::Gathered(_) | Mode::Scouting(_) if self.is_far_too_large(&tick.all) => {
                    (Mode::Spread(Trial::default()), Some("the heap needs many nodes".into()))
                }
                Mode::Spread(_) if self.is_far_too_large(&tick.all) => {
                    (Mode::Spread(Trial::default()), None)
                }
                Mode::Gathered(crowd) => self.while_gathered(crowd, &tick),
                Mode::Scouting(scouts) => self.while_scouting(scouts, &tick),
                Mode::Spread(trial) => self.while_spread(trial, &tick),
            };

        let width = match self.mode {
            Mode::Gathered(_) => 1,
            Mode::Scouting(_) => 2,
            Mode::Spread(_) => self.nodes.len(),
        };
        let moves = match (&self.mode, reason.is_some()) {
            (Mode::Scouting(_), true) => vec![self.send_scouts(&tick.home)],
            (Mode::Scouting(_), false) => Vec::new(),
            (_, is_new) => {
                let busy = samples[..width].iter().map(|node| node.busy).collect();
                self.balancer.on_tick(self.now, busy, &self.nodes[..width], is_new)
            }
        };
        Orders { layout: reason.map(|reason| Layout { width: width as u16, reason }), moves }
    }

    /// No more than the first node can spare.
    fn send_scouts(&self, home: &Sample) -> Move {
        let spare = home.busy.saturating_sub(self.nodes[0].cores);
        Move { from: NodeId(0), to: NodeId(1), threads: spare.clamp(1, self.nodes[1].cores) }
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
        crowd.seconds += seconds;
        crowd.cpu += all.cpu();
        crowd.useful += all.useful;
        crowd.spots.extend(&all.spots);
        if crowd.forgone < TEMPTATION || crowd.ticks < 2 || crowd.seconds < self.dwell() {
            return (Mode::Gathered(crowd), None);
        }

        let is_new = self.blame.is_new(&crowd.spots);
        let is_due = self.blame.is_due(&crowd.spots, self.now);
        self.regret.add(crowd.seconds, potential, &crowd.spots, is_new);
        let overdraft = if is_new { Credit::overdraft(potential) } else { 0.0 };
        if self.credit.balance() + overdraft + self.regret.stake() < 0.0 || !is_due {
            return (Mode::Gathered(Crowd::default()), None);
        }

        let reason = Some(format!("{threads:.0} threads want {} cores", self.home_cores()));
        // A job that is paging stalls anyway, so scouts would show nothing.
        let is_sure = self.blame.is_trusted(&crowd.spots) || self.overflows(all);
        let suspects = crowd.spots.into_iter().collect();
        if is_sure || !self.sends_scouts {
            let mut trial = Trial::new(potential, suspects);
            trial.is_promising = is_sure;
            return (Mode::Spread(trial), reason);
        }
        let pace = (crowd.useful / crowd.cpu).max(SLOWEST_PACE);
        (Mode::Scouting(Scouts::new(potential, pace, suspects)), reason)
    }

    fn while_scouting(&mut self, mut scouts: Scouts, tick: &Tick) -> Verdict {
        let Tick { seconds, all, home, away, .. } = tick;
        let is_crowded = self.potential(all.demand() + all.stalled) >= CROWDED;
        let home_cores = self.home_cores();
        let sighting = Sighting { seconds: *seconds, home, away, all, home_cores, is_crowded };
        self.credit.on_loss(scouts.observe(sighting));

        let can_afford_more = self.allowance(0.0) >= self.price(tick);
        let finding = scouts.finding(self.allowance(scouts.lost));
        let reason = match finding {
            Finding::Gain => "the scouts did well",
            Finding::NoHarm if can_afford_more => "the scouts did no harm",
            Finding::NoHarm | Finding::Nothing => return (Mode::Scouting(scouts), None),
            Finding::Loss => {
                return self.gather(&scouts.suspects, scouts.lost, scouts.potential, tick);
            }
        };
        let mut trial = Trial::new(scouts.potential, scouts.suspects);
        trial.is_promising = finding == Finding::Gain || excess(trial.potential) > 0.0;
        (Mode::Spread(trial), Some(reason.into()))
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
            self.credit.on_loss(seconds * stalled_share * idle_share);
        }
    }

    fn while_spread(&mut self, mut trial: Trial, tick: &Tick) -> Verdict {
        let Tick { seconds, all, .. } = tick;
        let (speed, potential) = (self.speed(all), self.potential(all.demand()));
        trial.potential = trial.potential.max(potential);
        // If cores are shared with other work there may be no gain, but there is no harm either.
        let unhindered = potential >= CROWDED && all.stalled < all.demand() / 10.0;
        if speed >= WORTHWHILE || unhindered {
            let won = seconds * (speed.max(WORTHWHILE) - 1.0);
            self.credit.on_gain(won);
            if let Some(lull) = trial.win(*seconds, won) {
                self.blame.on_gain(&all.spots, lull);
                self.regret = Regret::default();
            }
            return (Mode::Spread(trial), None);
        }

        // Little CPU time for many running threads is the host's doing, and no better if gathered.
        if tick.manned * all.useful_share() >= WELL_MANNED * self.home_cores()
            && !self.overflows(all)
        {
            return (Mode::Spread(trial), None);
        }
        self.credit.on_loss(trial.lose(*seconds, speed, all));
        let is_swamped = speed < SWAMPED && all.stalled >= self.home_cores();
        if is_swamped && !self.blame.is_trusted(&all.spots) {
            trial.upset += seconds * (1.0 - speed);
        }
        if !trial.has_failed(self.allowance(trial.lost), self.price(tick)) {
            return (Mode::Spread(trial), None);
        }
        self.gather(&trial.suspects, trial.lost, trial.potential, tick)
    }

    /// What a trial that has `lost` so much could spend when it began.
    fn allowance(&self, lost: f64) -> f64 {
        (self.credit.balance() + lost).max(0.0) + self.regret.stake()
    }

    fn gather(
        &mut self,
        suspects: &BTreeSet<Spot>,
        lost: f64,
        potential: f64,
        tick: &Tick,
    ) -> Verdict {
        let all = &tick.all;
        self.regret = Regret::default();
        self.returning_until = Some(self.now + AFTERMATH.max(4.0 * self.price(tick)));
        self.blame.on_failure(suspects, lost, stakes(potential), self.now);
        let reason = format!(
            "{lost:.2} s lost; {:.1} cores useful, {:.0} threads stalled, {:.0}% of it on pages fetched before",
            all.useful,
            all.stalled,
            all.repeat_share() * 100.0,
        );
        (Mode::Gathered(Crowd::default()), Some(reason))
    }
}
