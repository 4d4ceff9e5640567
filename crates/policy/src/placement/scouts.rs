//! A cheap first step in spreading: a few threads go to the second node, and the rest stay.
//!
//! The first node still has a thread for every core, so it loses nothing unless the scouts get in its
//! way. If they do, that shows within a tick or two, and there is little to bring back.

use std::collections::BTreeSet;

use super::credit::{excess, stakes};
use super::trial::{PATIENCE_PER_GAIN, WORTHWHILE, thrash_weight};
use super::{Sample, Spot};

/// The scouts do well if they do this share of what they would at home.
const EFFICIENT: f64 = 0.6;
/// For how long they must do well. One tick would not do: a sample may be older than the move.
const CONVINCING: f64 = 0.05;
/// A job that keeps this speed is not being harmed.
const UNHARMED: f64 = 0.85;
/// Scouts that only do no harm may be fetching their first copies, which others could be doing too.
/// The more nodes there are, the more it costs to find out that way, and the longer it is put off.
const LONG_ENOUGH: f64 = 0.4;
const MOST_DELAY: f64 = 4.0;
/// The first node is left idle for no longer than this while the scouts wait for pages.
const STRAGGLING: f64 = 0.1;
/// On a small cluster, scouts that neither work nor copy a table wait this many times as long.
const IDLE_DELAY: f64 = 4.0;
/// The losses that are borne without credit.
const LEAST_PATIENCE: f64 = 0.04;
const MOST_GRACE: f64 = 4.0;
/// What a second counts for in which the scouts only fetch the same pages again.
const FUTILITY: f64 = 0.3;
const MOSTLY: f64 = 0.5;
/// The first node's pace is averaged over this long, and may fall this far by chance.
const PACE_MEMORY: f64 = 0.08;
const ORDINARY_DIP: f64 = 0.7;

pub struct Scouts {
    pub potential: f64,
    pub lost: f64,
    pub suspects: BTreeSet<Spot>,
    /// How much of the job's CPU time was useful before they left.
    pace: f64,
    /// The same on the first node, lately. It falls if threads there spin while they wait for scouts.
    home_pace: f64,
    strain: f64,
    /// What a crowd may yet lose to first copies without strain.
    grace: f64,
    /// How long they have done well, less how long they have not.
    promise: f64,
    /// The same, for doing no harm while more threads could work.
    calm: f64,
    /// The same, for holding up a job that has nothing else to do.
    straggling: f64,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Finding {
    Nothing,
    Gain,
    NoHarm,
    Loss,
}

/// One tick.
pub struct Sighting<'a> {
    pub seconds: f64,
    pub home: &'a Sample,
    pub away: &'a Sample,
    pub all: &'a Sample,
    pub home_cores: f64,
    pub is_crowded: bool,
}

impl Scouts {
    pub fn new(potential: f64, pace: f64, suspects: BTreeSet<Spot>) -> Scouts {
        let (lost, strain, promise, calm, straggling) = Default::default();
        let grace = (excess(potential) * PATIENCE_PER_GAIN).min(MOST_GRACE);
        Scouts {
            grace,
            potential,
            lost,
            suspects,
            pace,
            home_pace: pace,
            strain,
            promise,
            calm,
            straggling,
        }
    }

    /// Returns how much time was lost.
    pub fn observe(&mut self, sighting: Sighting) -> f64 {
        let Sighting { seconds, all, home, away, home_cores, is_crowded } = sighting;
        let speed = self.speed(&sighting);
        let lost = seconds * (1.0 - speed).max(0.0);
        let futility = FUTILITY * away.repeat_share().powi(2);
        let is_warming_up = is_crowded && all.repeat_share() < MOSTLY;
        let excused = if is_warming_up { lost.min(self.grace) } else { 0.0 };
        self.grace -= excused;
        self.lost += lost;
        self.strain += match speed >= WORTHWHILE {
            true => (seconds * (1.0 - speed)).max(-self.strain),
            false => lost * (1.0 + thrash_weight(all)) - excused + seconds * futility,
        };
        if lost > 0.0 {
            self.suspects.extend(&all.spots);
        }

        let thrives = |threads: &Sample| {
            threads.running() * threads.useful_share()
                > EFFICIENT * self.pace * (threads.awake + threads.stalled)
        };
        let is_gaining = is_crowded && thrives(away) && thrives(all);
        let is_hopeful = speed >= WORTHWHILE || away.repeat_share() < MOSTLY;
        let count = |time: f64, holds, step| (time + if holds { step } else { -seconds }).max(0.0);
        let done = away.useful / (away.awake + away.stalled).max(1.0);
        let eagerness = match away.is_copying_tables() {
            true => 1.0,
            false => (stakes(self.potential) / IDLE_DELAY + done / EFFICIENT).min(1.0),
        };
        self.promise = count(self.promise, is_gaining, seconds);
        self.calm =
            count(self.calm, is_crowded && speed >= UNHARMED && is_hopeful, seconds * eagerness);
        let is_straggling =
            home.awake + home.stalled < home_cores / 2.0 && away.stalled > away.awake;
        self.straggling = count(self.straggling, is_straggling, seconds);
        lost
    }

    /// Where one is what the job would do if gathered. This counts threads, since one tick's CPU time
    /// is too rough: its noise alone would add up to a loss.
    fn speed(&mut self, sighting: &Sighting) -> f64 {
        let Sighting { seconds, home, away, all, home_cores, .. } = *sighting;
        if home.cpu() > 0.0 {
            let weight = (seconds / PACE_MEMORY).min(1.0);
            self.home_pace += (home.useful_share() - self.home_pace) * weight;
        }
        let quality = (self.home_pace / self.pace / ORDINARY_DIP).min(1.0);
        let working = home.running().min(home_cores) * quality + away.useful / self.pace;
        let possible = (all.awake + all.stalled).min(home_cores);
        if possible > 0.0 { working / possible } else { 1.0 }
    }

    /// They may lose `allowance` more than the least.
    pub fn finding(&self, allowance: f64) -> Finding {
        if self.promise >= CONVINCING {
            Finding::Gain
        } else if self.strain >= LEAST_PATIENCE + allowance || self.straggling >= STRAGGLING {
            Finding::Loss
        } else if self.calm >= LONG_ENOUGH * stakes(self.potential).min(MOST_DELAY) {
            Finding::NoHarm
        } else {
            Finding::Nothing
        }
    }
}
