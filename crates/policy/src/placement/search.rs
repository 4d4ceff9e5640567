//! Looking for a smaller width at which a spread job gets more done.
//!
//! A page that all threads fight over visits each node in turn, so fewer nodes may be faster than
//! many and still faster than one.

use std::time::Duration;

use tessellate_types::JobTime;

use super::Reading;
use super::speed::WORTHWHILE;
use crate::trial::{Backoff, Progress, Setting, Standing, Terms, Trial};

/// Each step divides the width by this.
const STEP: usize = 4;
/// How long a job must have been held up before the first step. After a failure, only such time counts as rest.
const FIRST_PATIENCE: Duration = Duration::from_secs(20);
const TERMS: Terms = Terms {
    warm_up: Duration::from_secs(4),
    term: Duration::from_secs(4),
    averaged: Duration::MAX,
    worthwhile: WORTHWHILE,
    backoff: Backoff { least: FIRST_PATIENCE.saturating_mul(4), growth: 4, ..Backoff::THRIFTY },
};
/// Nodes whose cores are this busy are too few.
const SATURATED: f64 = 0.75;
/// Useful time is averaged over this long to see that.
const RECENT: f64 = 1.0;

#[derive(Default)]
pub struct Search {
    trial: Trial,
    now: JobTime,
    /// In which the fields below were measured.
    setting: Setting,
    /// For how long it has been held up, and its useful time in that.
    seconds: f64,
    work: f64,
    recent: f64,
    /// From which width, and when.
    narrowed: Option<(usize, JobTime)>,
}

impl Search {
    pub fn has_narrowed(&self, setting: Setting) -> bool {
        self.narrowed.is_some() && self.setting == setting
    }

    /// `cores` counts those of a width, and the heap needs the `narrowest`. The `setting` changes with
    /// each layout that is not the search's own.
    pub fn on_tick(
        &mut self,
        now: &Reading,
        [width, narrowest]: [usize; 2],
        setting: Setting,
        cores: impl Fn(usize) -> f64,
    ) -> Option<(usize, String)> {
        let time = Duration::from_secs_f64(now.seconds);
        self.now = self.now + time;
        let standing = self.trial.judge(now.all.progress(), time, setting, self.now);
        if std::mem::replace(&mut self.setting, setting) != setting {
            self.start_over();
        }
        self.recent += (now.all.useful - self.recent) * now.seconds / RECENT;
        match self.narrowed {
            Some(narrowed) => self.widen_if_due(standing, narrowed, cores(width)),
            None if width / STEP >= narrowest.max(2) => {
                self.narrow_if_held_up(now, width, cores(width / STEP))
            }
            None => {
                self.start_over();
                None
            }
        }
    }

    fn start_over(&mut self) {
        self.trial.end();
        (self.seconds, self.work, self.recent, self.narrowed) = Default::default();
    }

    fn patience(&self) -> Duration {
        FIRST_PATIENCE.max(self.trial.rest().length())
    }

    fn narrow_if_held_up(
        &mut self,
        now: &Reading,
        width: usize,
        fewer_cores: f64,
    ) -> Option<(usize, String)> {
        self.seconds += now.seconds;
        self.work += now.seconds * now.all.useful;
        let is_held_up = f64::from(now.all.busy) > fewer_cores && self.recent < fewer_cores / 2.0;
        if !is_held_up || now.all.is_streaming {
            (self.seconds, self.work) = (0.0, 0.0);
        } else if now.all.cold_waits > now.all.repeat_waits {
            // Bytes that have to move are better off with many links.
            let kept = (1.0 - 2.0 * now.seconds / self.seconds).max(0.0);
            (self.seconds, self.work) = (kept * self.seconds, kept * self.work);
        }
        if self.seconds < self.patience().as_secs_f64() {
            return None;
        }
        let useful_there = self.work / self.seconds;
        self.trial.begin(
            TERMS,
            Progress { useful: useful_there, ..Progress::default() },
            self.setting,
        );
        self.narrowed = Some((width, self.now));
        Some((
            width / STEP,
            format!("threads wait for each other, with {useful_there:.1} cores useful"),
        ))
    }

    fn widen_if_due(
        &mut self,
        standing: Standing,
        (from, began): (usize, JobTime),
        cores: f64,
    ) -> Option<(usize, String)> {
        let (age, useful) = (self.now.since(began), self.recent);
        // By then the program may be doing something else.
        let is_stale = age > TERMS.backoff.growth * self.patience();
        let is_saturated = age >= TERMS.warm_up && useful >= SATURATED * cores;
        if standing != Standing::Lost && !is_stale && !is_saturated {
            return None;
        }
        self.start_over();
        Some((from, format!("fewer nodes kept {useful:.1} of {cores} cores useful")))
    }
}
