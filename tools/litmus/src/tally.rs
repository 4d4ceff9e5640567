//! Holds observed outcomes against the model, and reports how much of the model was seen.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Context, Result};

use crate::guest::{LAYOUTS, Trial};
use crate::model::Model;
use crate::program::{Outcome, Program};

pub struct Tally {
    model: Model,
    tests: Vec<Test>,
}

struct Test {
    program: Program,
    allowed: BTreeSet<Outcome>,
    serial: BTreeSet<Outcome>,
    sequential: BTreeSet<Outcome>,
    /// Trials in each layout, by outcome.
    seen: BTreeMap<Outcome, [u64; LAYOUTS.len()]>,
}

impl Test {
    fn trials_outside(&self, outcomes: &BTreeSet<Outcome>) -> u64 {
        self.seen
            .iter()
            .filter(|(outcome, _)| !outcomes.contains(outcome))
            .flat_map(|(_, trials)| trials)
            .sum()
    }

    fn counts(&self) -> Counts {
        let allowed_seen = || self.allowed.iter().filter_map(|outcome| self.seen.get(outcome));
        Counts {
            trials: self.seen.values().flatten().sum(),
            raced: self.trials_outside(&self.serial),
            not_sequential: self.trials_outside(&self.sequential),
            forbidden: self.trials_outside(&self.allowed),
            allowed: self.allowed.len(),
            seen: allowed_seen().count(),
            seen_in: std::array::from_fn(|layout| {
                allowed_seen().filter(|trials| trials[layout] > 0).count()
            }),
        }
    }
}

#[derive(Default)]
pub struct Counts {
    pub trials: u64,
    /// Trials whose outcome could not come from running the threads one after another.
    pub raced: u64,
    pub not_sequential: u64,
    pub forbidden: u64,
    /// How many outcomes the model allows, how many of them were seen, and how many in each layout.
    pub allowed: usize,
    pub seen: usize,
    pub seen_in: [usize; LAYOUTS.len()],
}

impl Counts {
    fn plus(self, other: Self) -> Self {
        Self {
            trials: self.trials + other.trials,
            raced: self.raced + other.raced,
            not_sequential: self.not_sequential + other.not_sequential,
            forbidden: self.forbidden + other.forbidden,
            allowed: self.allowed + other.allowed,
            seen: self.seen + other.seen,
            seen_in: std::array::from_fn(|layout| self.seen_in[layout] + other.seen_in[layout]),
        }
    }

    fn write_row(&self, f: &mut fmt::Formatter<'_>, name: &str) -> fmt::Result {
        let Self {
            trials,
            raced,
            not_sequential,
            forbidden,
            allowed,
            seen,
            seen_in: [page, extent, extents],
        } = self;
        write_row(
            f,
            name,
            [trials, raced, not_sequential, forbidden, allowed, seen, page, extent, extents],
        )
    }
}

fn write_row(f: &mut fmt::Formatter<'_>, name: &str, cells: [&dyn fmt::Display; 9]) -> fmt::Result {
    write!(f, "{name:<14}")?;
    cells.iter().try_for_each(|cell| write!(f, "{cell:>12}"))?;
    writeln!(f)
}

impl Tally {
    pub fn new(programs: &[Program], model: Model) -> Self {
        let test = |program: &Program| Test {
            program: program.clone(),
            allowed: model.outcomes(program),
            serial: Model::Serial.outcomes(program),
            sequential: Model::Sc.outcomes(program),
            seen: BTreeMap::new(),
        };
        Self { model, tests: programs.iter().map(test).collect() }
    }

    /// Counts a trial, and says whether the model allows its outcome.
    pub fn record(&mut self, trial: Trial) -> Result<bool> {
        let test =
            self.tests.get_mut(trial.test).context("the guest ran a test that it was not given")?;
        let allowed = test.allowed.contains(&trial.outcome);
        test.seen.entry(trial.outcome).or_default()[trial.layout] += 1;
        Ok(allowed)
    }

    pub fn total(&self) -> Counts {
        self.tests.iter().map(Test::counts).fold(Counts::default(), Counts::plus)
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [page, extent, extents] = &LAYOUTS;
        write_row(
            f,
            "test",
            [
                &"trials",
                &"raced",
                &"not SC",
                &"forbidden",
                &"allowed",
                &"seen",
                page,
                extent,
                extents,
            ],
        )?;
        self.tests.iter().try_for_each(|test| test.counts().write_row(f, &test.program.name))?;
        self.total().write_row(f, "total")?;
        for test in &self.tests {
            for (outcome, trials) in
                test.seen.iter().filter(|(outcome, _)| !test.allowed.contains(outcome))
            {
                let layouts: Vec<_> =
                    trials.iter().zip(LAYOUTS).map(|(n, name)| format!("{n} in {name}")).collect();
                writeln!(
                    f,
                    "FORBIDDEN by {}: {}\n  {outcome}: {}",
                    self.model,
                    test.program,
                    layouts.join(", ")
                )?;
            }
        }
        Ok(())
    }
}
