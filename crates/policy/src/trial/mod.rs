//! Trying a change, to learn whether the job is quicker with it.
//!
//! **A [`Trial`] bears a warm-up, and then compares the job's [`Progress`] with what it was before. If it
//! loses, it [`Rest`]s for a multiple of all that it cost,** with the way in and the way back. So lost
//! trials take a bounded share of a run, however dear each is.
//!
//! It is judged only in the [`Setting`] in which it began, so it gets neither credit nor blame for
//! another's change. A mechanism that sees its losses directly, and has nothing to compare, needs only a `Rest`.

mod progress;
mod rest;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use progress::Progress;
pub use rest::{Backoff, Rest};
use tessellate_types::JobTime;

/// One mechanism's rule for its trials.
#[derive(Clone, Copy)]
pub struct Terms {
    /// Progress in this time is paid for, but not judged.
    pub warm_up: Duration,
    /// It cannot lose before it has been measured for this long too.
    pub term: Duration,
    /// Progress is averaged over this long, or since the warm-up if that is shorter.
    pub averaged: Duration,
    /// It must be more than so many times the baseline.
    pub worthwhile: f64,
    pub backoff: Backoff,
}

/// Counts the changes that others have made, of those that a trial's progress depends on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Setting(u32);

impl Setting {
    pub fn change(&mut self) {
        self.0 = self.0.wrapping_add(1);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It is too early to say.
    Open,
    /// It goes on being judged until it is [ended](Trial::end).
    Ahead,
    /// It has ended and is resting. The change should be undone.
    Lost,
    /// None is under way, or its setting has changed. That ends it, with no rest.
    Void,
}

#[derive(Default)]
pub struct Trial {
    attempt: Option<Attempt>,
    rest: Rest,
}

struct Attempt {
    terms: Terms,
    setting: Setting,
    baseline: Progress,
    mean: Progress,
    age: Duration,
    /// How many seconds of the baseline's work it is behind, the way back included.
    loss: f64,
}

impl Trial {
    pub fn may_begin(&self, now: JobTime) -> bool {
        self.attempt.is_none() && self.rest.is_over(now)
    }

    pub fn begin(&mut self, terms: Terms, baseline: Progress, setting: Setting) {
        let (mean, age, loss) = Default::default();
        self.attempt = Some(Attempt { terms, setting, baseline, mean, age, loss });
    }

    /// The job has stood still for this long to make the change, or will to undo it.
    pub fn charge(&mut self, cost: Duration) {
        self.attempt.iter_mut().for_each(|it| it.loss += cost.as_secs_f64());
    }

    /// The job has made this `progress` for the `time` until `now`.
    pub fn judge(
        &mut self,
        progress: Progress,
        time: Duration,
        setting: Setting,
        now: JobTime,
    ) -> Standing {
        self.attempt.take_if(|it| it.setting != setting);
        let Some(attempt) = &mut self.attempt else { return Standing::Void };
        let Attempt { terms, baseline, .. } = *attempt;
        attempt.age += time;
        attempt.loss += time.as_secs_f64() * (1.0 - progress.over(baseline));
        let measured = attempt.age.saturating_sub(terms.warm_up);
        if measured.is_zero() {
            return Standing::Open;
        }
        attempt.mean.blend(progress, time.div_duration_f64(measured.min(terms.averaged)));
        if attempt.mean.over(baseline) > terms.worthwhile {
            return Standing::Ahead;
        }
        if measured < terms.term {
            return Standing::Open;
        }
        self.rest.begin(terms.backoff, Duration::from_secs_f64(attempt.loss.max(0.0)), now);
        self.end();
        Standing::Lost
    }

    /// Without a rest: the change is there to stay, or is undone for another reason.
    pub fn end(&mut self) {
        self.attempt = None;
    }

    pub fn rest(&self) -> Rest {
        self.rest
    }
}
