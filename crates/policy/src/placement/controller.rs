//! The rule. Speeds are multiples of what the job would do if it were gathered.

use tessellate_types::Capacity;

use super::phases::{Phase, recognise};
use super::{Layout, Reading, Spot, WINDOW};
use crate::Watermarks;

/// A smaller gain is not worth having, since spread threads also take more CPU time for their work.
const WORTHWHILE: f64 = 1.15;
/// What a phase's first trial may lose. Real phases that gain have lost less while they warmed up.
const FIRST_STAKE: f64 = 0.35;
/// What it costs to move a thread, with its stack, and to bring it back.
const MOVE: f64 = 0.001;
/// A page that is missed again will go on being missed, so time lost to it counts this many times.
const REPEAT_WEIGHT: f64 = 4.0;
/// The share of a phase's age, or of what a trial has gained, that is staked if it is more.
const STAKED_SHARE: f64 = 0.01;
/// A failed trial is not repeated until its phase has run for this many times what it lost.
const BACK_OFF: f64 = 30.0;
/// The speed that is expected, at best, of one node that pages a heap which does not fit it.
const PAGING_SPEED: f64 = 0.1;
/// A heap of this many times its memory is never gathered: all of it would pass through one link.
const FAR_TOO_LARGE: u64 = 3;

pub struct Controller {
    /// Threads are gathered on the first, which is the nearest to the launcher.
    nodes: Vec<Capacity>,
    width: usize,
    phases: Vec<Phase>,
    /// The phase from which the job was last spread.
    tried: Option<usize>,
    /// How far the spread job has fallen behind its best lead.
    shortfall: f64,
    /// What trials have lost, less what they have gained and a share of the time since. A new phase
    /// must last this long, or a program of ever new phases would be on trial for ever.
    debt: f64,
    window: Window,
    /// Moving averages: of the useful CPU time, of all of it, and of the speed while gathered.
    useful: f64,
    cpu: f64,
    gathered_speed: f64,
}

#[derive(Default)]
struct Window {
    seconds: f64,
    /// Threads that would get something done if each had a core and its pages, times seconds.
    demand: f64,
    spots: Vec<Spot>,
}

impl Controller {
    pub fn new(nodes: Vec<Capacity>) -> Controller {
        Controller {
            nodes,
            width: 1,
            phases: Vec::new(),
            tried: None,
            shortfall: 0.0,
            debt: 0.0,
            window: Window::default(),
            useful: 0.0,
            cpu: 0.0,
            gathered_speed: 1.0,
        }
    }

    pub fn on_tick(&mut self, now: &Reading) -> Option<Layout> {
        self.keep_score(now);
        let (width, reason) = self.decide(now).filter(|it| it.0 != self.width)?;
        (self.width, self.window) = (width, Window::default());
        Some(Layout { width: width as u16, reason })
    }

    fn keep_score(&mut self, now: &Reading) {
        let Reading { seconds, all, .. } = now;
        let weight = (seconds / WINDOW.as_secs_f64()).min(1.0);
        self.useful += weight * (all.useful - self.useful);
        self.cpu += weight * (all.useful + all.wasted - self.cpu);
        let useful_share = if self.cpu > 0.0 { self.useful / self.cpu } else { 1.0 };
        let (fits, stalled) = (all.owned_bytes <= self.room(), f64::from(all.stalled));

        self.window.seconds += seconds;
        self.window.demand += seconds * f64::from(all.awake) * useful_share;
        self.window.demand += if fits { 0.0 } else { seconds * stalled };
        self.window.spots.extend(&all.spots);

        // What the host takes from a running thread, it would take on any node. But for each thread
        // that is stalled, another may have been given a core and not yet be on it.
        let running = (now.running - stalled).max(all.useful + all.wasted);
        let on_one_node = (running + stalled).min(self.cores(1));
        let speed = if on_one_node > 0.0 { running / on_one_node } else { 1.0 };
        let gain = if self.width == 1 {
            self.gathered_speed += weight * (speed - self.gathered_speed);
            // Threads that stall here are waiting for what the last trial took away.
            if fits { seconds * (speed - 1.0) } else { 0.0 }
        } else {
            let paging = if fits { 1.0 } else { self.gathered_speed.min(PAGING_SPEED) };
            // A few threads would spin or make system calls just as much if they were gathered.
            let is_few = now.running + stalled <= self.cores(1);
            let gain = seconds * (speed * if is_few { 1.0 } else { useful_share } - paging);
            let repeats = all.repeat_waits / (all.repeat_waits + all.cold_waits).max(f64::EPSILON);
            let behind = seconds * repeats * (WORTHWHILE - 1.0) * paging - gain;
            let weight = if behind > 0.0 { 1.0 + repeats * (REPEAT_WEIGHT - 1.0) } else { 1.0 };
            self.shortfall = (self.shortfall + behind * weight).max(0.0);
            gain
        };
        if let Some(phase) = self.tried {
            self.phases[phase].gain += gain;
            self.debt = (self.debt - gain - seconds * STAKED_SHARE).max(0.0);
        }
    }

    fn decide(&mut self, now: &Reading) -> Option<(usize, String)> {
        let all = &now.all;
        let moves = MOVE * f64::from(all.busy);
        if all.owned_bytes / FAR_TOO_LARGE > self.room() {
            self.shortfall = 0.0;
            return Some((self.nodes.len(), "the heap needs many nodes".into()));
        }
        if self.phases.is_empty() && now.has_threads_away {
            self.phases.push(Phase::default());
            self.tried = Some(0);
            return Some((self.nodes.len(), "threads were restored there".into()));
        }
        let tried = self.tried.map(|phase| &self.phases[phase]);
        let (age, gain) = tried.map_or((0.0, 0.0), |phase| (phase.age, phase.gain));
        let first_stake = FIRST_STAKE * self.urgency(self.width) + moves;
        let stake = first_stake.max(STAKED_SHARE * (age + gain.max(0.0)));
        if self.width > 1 && self.shortfall > stake {
            let (useful, stalled) = (self.useful, all.stalled);
            let state = format!("{useful:.1} cores were useful and {stalled} threads stalled");
            return Some((1, format!("{state}; spreading had gained {gain:.2} s")));
        }

        if self.window.seconds < WINDOW.as_secs_f64() {
            return None;
        }
        let window = std::mem::take(&mut self.window);
        let threads = window.demand / window.seconds;
        if threads < WORTHWHILE * self.cores(self.width) {
            return None;
        }
        let is_enough = |&width: &usize| {
            WORTHWHILE * self.cores(width) >= threads.max(all.busy.into())
                && all.owned_bytes <= self.room()
        };
        let width = (self.width + 1..self.nodes.len()).find(is_enough).unwrap_or(self.nodes.len());
        let reason = format!("{threads:.0} threads want {} cores", self.cores(self.width));
        (self.width > 1 || self.begin_trial_if_due(&window, width, moves))
            .then_some((width, reason))
    }

    fn begin_trial_if_due(&mut self, crowded: &Window, width: usize, moves: f64) -> bool {
        if crowded.spots.is_empty() {
            return false;
        }
        let index = recognise(&mut self.phases, &crowded.spots);
        let (urgency, phase) = (self.urgency(width), &mut self.phases[index]);
        phase.age += crowded.seconds * urgency;
        let was_just_gathered = std::mem::take(&mut self.shortfall) > 0.0;
        let is_due = match phase.tried_at {
            None => phase.age >= moves * urgency + self.debt,
            Some(_) if phase.gain > 0.0 => {
                phase.age = 0.0;
                true
            }
            // The job ran into it while spread, which was as good as another trial.
            Some(_) if was_just_gathered => {
                phase.tried_at = Some(phase.age);
                false
            }
            Some(then) => phase.age - then >= then.max(BACK_OFF * -phase.gain),
        };
        if is_due {
            (phase.tried_at, phase.gain, self.tried) = (Some(phase.age), 0.0, Some(index));
        }
        is_due
    }

    /// The more there is to win, the sooner and the more is staked: but less than in proportion, so
    /// that a program which gains nothing loses little even on a large cluster.
    fn urgency(&self, width: usize) -> f64 {
        (self.cores(width) / self.cores(1)).sqrt()
    }

    fn cores(&self, width: usize) -> f64 {
        self.nodes[..width].iter().map(|node| f64::from(node.cores)).sum()
    }

    fn room(&self) -> u64 {
        Watermarks { budget: self.nodes[0].memory_bytes }.low()
    }
}
