//! Splits a number of trials over guests that run side by side, until all are done or one fails.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result, bail};

use crate::guest::{Guest, Trial};
use crate::tally::Tally;

/// Few enough that a violation ends a campaign soon, and enough to hide the cost of starting a
/// cluster.
const MAX_TRIALS_PER_GUEST: u64 = 10_000;

pub struct Campaign {
    pub trials: u64,
    pub jobs: u64,
    /// The first guest's seed. Each later guest takes the next number.
    pub seed: u64,
}

impl Campaign {
    /// Returns the first failure. `tally` holds every trial up to that one's guest.
    pub fn run(&self, guest: &Guest, tally: &mut Tally) -> Result<()> {
        let guests = self.trials.div_ceil(MAX_TRIALS_PER_GUEST).next_multiple_of(self.jobs);
        let (started, stop) = (&AtomicU64::new(0), &AtomicBool::new(false));
        let (sender, finished) = mpsc::sync_channel(0);
        thread::scope(|scope| {
            for sender in vec![sender; self.jobs as usize] {
                scope.spawn(move || {
                    while let index = started.fetch_add(1, Relaxed)
                        && index < guests
                        && !stop.load(Relaxed)
                    {
                        let seed = self.seed.wrapping_add(index);
                        let trials = self.trials / guests + u64::from(index < self.trials % guests);
                        let result = guest.run(seed, trials);
                        stop.fetch_or(result.is_err(), Relaxed);
                        stop.fetch_or(sender.send((seed, result)).is_err(), Relaxed);
                    }
                });
            }
            finished.into_iter().try_for_each(|(seed, result)| {
                result
                    .and_then(|trials| check(trials, tally))
                    .with_context(|| format!("the guest with seed {seed}"))
            })
        })
    }
}

fn check(trials: Vec<Trial>, tally: &mut Tally) -> Result<()> {
    let allowed: Vec<bool> =
        trials.into_iter().map(|trial| tally.record(trial)).collect::<Result<_>>()?;
    match allowed.iter().position(|allowed| !allowed) {
        Some(trial) => bail!("trial {trial} had a forbidden outcome"),
        None => Ok(()),
    }
}
