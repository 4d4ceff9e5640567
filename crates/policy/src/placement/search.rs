//! Looking for a smaller width at which a spread job gets more done.
//!
//! A page that all threads fight over visits each node in turn, so fewer nodes may be faster than
//! many and still faster than one. Widths are compared by their useful CPU time.

use super::Reading;
use super::speed::WORTHWHILE;

/// Each step divides the width by this.
const STEP: usize = 4;
/// How long a job must have been held up before the first step. Each failure makes it this much longer.
const FIRST_PATIENCE: f64 = 20.0;
const BACK_OFF: f64 = 4.0;
/// A smaller width is measured for this long, after as long for threads and pages to settle.
const PROBE: f64 = 4.0;
/// Nodes whose cores are this busy are too few.
const SATURATED: f64 = 0.75;
/// Useful time is averaged over this long to see that.
const RECENT: f64 = 1.0;

#[derive(Default)]
pub struct Search {
    failures: i32,
    /// Of the measurement in hand.
    seconds: f64,
    work: f64,
    recent: f64,
    narrowed: Option<Narrowed>,
}

#[derive(Clone, Copy)]
struct Narrowed {
    from: usize,
    useful_there: f64,
    age: f64,
}

impl Search {
    pub fn has_narrowed(&self) -> bool {
        self.narrowed.is_some()
    }

    /// The layout has changed for another reason.
    pub fn abandon(&mut self) {
        *self = Search { failures: self.failures, ..Search::default() };
    }

    /// `cores` counts those of a width, and the heap needs the `narrowest`.
    pub fn on_tick(
        &mut self,
        now: &Reading,
        [width, narrowest]: [usize; 2],
        cores: impl Fn(usize) -> f64,
    ) -> Option<(usize, String)> {
        self.seconds += now.seconds;
        self.work += now.seconds * now.all.useful;
        self.recent += (now.all.useful - self.recent) * now.seconds / RECENT;
        match self.narrowed {
            Some(narrowed) => self.judge(now.seconds, narrowed, cores(width)),
            None if width / STEP >= narrowest.max(2) => {
                self.narrow_if_held_up(now, width, cores(width / STEP))
            }
            None => {
                self.abandon();
                None
            }
        }
    }

    fn patience(&self) -> f64 {
        FIRST_PATIENCE * BACK_OFF.powi(self.failures)
    }

    fn narrow_if_held_up(
        &mut self,
        now: &Reading,
        width: usize,
        fewer_cores: f64,
    ) -> Option<(usize, String)> {
        let is_held_up = f64::from(now.all.busy) > fewer_cores && self.recent < fewer_cores / 2.0;
        if !is_held_up || now.all.is_streaming {
            (self.seconds, self.work) = (0.0, 0.0);
        } else if now.all.cold_waits > now.all.repeat_waits {
            // Bytes that have to move are better off with many links.
            let kept = (1.0 - 2.0 * now.seconds / self.seconds).max(0.0);
            (self.seconds, self.work) = (kept * self.seconds, kept * self.work);
        }
        if self.seconds < self.patience() {
            return None;
        }
        let useful_there = self.work / self.seconds;
        self.narrowed = Some(Narrowed { from: width, useful_there, age: 0.0 });
        Some((
            width / STEP,
            format!("threads wait for each other, with {useful_there:.1} cores useful"),
        ))
    }

    fn judge(&mut self, seconds: f64, narrowed: Narrowed, cores: f64) -> Option<(usize, String)> {
        let age = narrowed.age + seconds;
        self.narrowed = Some(Narrowed { age, ..narrowed });
        if age < PROBE {
            (self.seconds, self.work) = (0.0, 0.0);
            return None;
        }
        let useful = self.work / self.seconds;
        let has_failed = age >= 2.0 * PROBE && useful < WORTHWHILE * narrowed.useful_there;
        // By then the program may be doing something else.
        let is_stale = age > BACK_OFF * self.patience();
        if !has_failed && !is_stale && self.recent < SATURATED * cores {
            return None;
        }
        self.failures += i32::from(has_failed);
        self.abandon();
        Some((narrowed.from, format!("fewer nodes kept {useful:.1} of {cores} cores useful")))
    }
}
