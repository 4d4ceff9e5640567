//! Builds the guest, runs it and reads its trials. Its sources are inside this binary, so only gcc
//! is needed.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use tessellate_harness::Run;

use crate::generate::tests_in_c;
use crate::program::{Outcome, Program};

/// Where a trial's two variables lie, in the order of `enum layout` in `guest/litmus.h`.
pub const LAYOUTS: [&str; 3] = ["one page", "one extent", "two extents"];

const SOURCES: [(&str, &str); 4] = [
    ("litmus.h", include_str!("../guest/litmus.h")),
    ("main.c", include_str!("../guest/main.c")),
    ("pace.c", include_str!("../guest/pace.c")),
    ("plan.c", include_str!("../guest/plan.c")),
];

pub struct Guest {
    /// Lacks only the number of trials and the seed.
    run: Run,
    _directory: TempDir,
}

pub struct Trial {
    /// Indexes the programs that the guest was built from.
    pub test: usize,
    /// Indexes `LAYOUTS`.
    pub layout: usize,
    pub outcome: Outcome,
}

impl Guest {
    /// With no `run_options` for `tessellate run`, the guest will run natively.
    pub fn build(
        programs: &[Program],
        threads: usize,
        run_options: &[String],
        timeout: Duration,
    ) -> Result<Self> {
        let directory = TempDir::with_prefix("litmus")?;
        let tests = tests_in_c(programs);
        for (name, text) in SOURCES.into_iter().chain([("tests.c", tests.as_str())]) {
            fs::write(directory.path().join(name), text)?;
        }
        let status = Command::new("gcc")
            .args([
                "-O2", "-Wall", "-pthread", "-o", "litmus", "main.c", "pace.c", "plan.c", "tests.c",
            ])
            .current_dir(&directory)
            .status()
            .context("cannot run gcc")?;
        ensure!(status.success(), "gcc could not build the guest");
        let mut run = Run::native(directory.path().join("litmus"))
            .args([threads.to_string()])
            .timeout(timeout);
        if !run_options.is_empty() {
            run = run.under_tessellate(run_options);
        }
        Ok(Self { run, _directory: directory })
    }

    /// Runs one process to its end. A crash, a hang and a missing trial are all errors.
    pub fn run(&self, seed: u64, trials: u64) -> Result<Vec<Trial>> {
        let ended = self.run.clone().args([trials.to_string(), seed.to_string()]).finish()?;
        ensure!(ended.succeeded(), "{ended}");
        let parse = |line| parse(line).with_context(|| format!("it printed {line:?}"));
        let parsed: Vec<_> = ended.stdout.lines().map(parse).collect::<Result<_>>()?;
        ensure!(parsed.len() as u64 == trials, "it reported {} of {trials} trials", parsed.len());
        Ok(parsed)
    }
}

/// Reads `TEST LAYOUT X Y REGISTER...`.
fn parse(line: &str) -> Option<Trial> {
    let numbers: Vec<i64> = line.split(' ').map(|word| word.parse().ok()).collect::<Option<_>>()?;
    let (&[test, layout, x, y], registers) = numbers.split_first_chunk()?;
    Some(Trial {
        test: test.try_into().ok()?,
        layout: layout.try_into().ok().filter(|&layout| layout < LAYOUTS.len())?,
        outcome: Outcome { registers: registers.to_vec(), memory: [x, y] },
    })
}
