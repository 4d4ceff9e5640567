//! Runs litmus tests as an ordinary pthreads binary, natively or on a cluster, and checks every
//! outcome against an enumeration of the memory model. It knows Tessellate only by its command
//! line.

mod campaign;
mod generate;
mod guest;
mod model;
mod program;
mod promise;
mod shapes;
mod tally;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use clap::builder::RangedU64ValueParser;

use crate::campaign::Campaign;
use crate::guest::Guest;
use crate::model::Model;
use crate::program::Program;
use crate::tally::Tally;

/// Checks the memory model with litmus tests.
///
/// Fails on a forbidden outcome, on a guest that crashes or hangs, and if no threads ever raced. In
/// the report, "raced" counts trials whose outcome needs threads to overlap; "allowed" counts the
/// model's outcomes; and the columns after it count those that were seen, in all and by where the
/// variables lay.
#[derive(Parser)]
struct Options {
    /// Trials in all, dealt round the tests and layouts
    #[arg(long, default_value_t = 100_000)]
    trials: u64,
    /// Guests to run side by side
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    jobs: u64,
    /// Threads in each guest; tests that need more are left out, and spare threads disturb the
    /// pages
    #[arg(long, default_value_t = 4, value_parser = RangedU64ValueParser::<usize>::new().range(2..=64))]
    threads: usize,
    /// Run only these tests, such as SB,MP+mfences
    #[arg(long, value_delimiter = ',')]
    tests: Vec<String>,
    /// Check against this model instead of the one promised for the configuration
    #[arg(long)]
    model: Option<Model>,
    /// Decides each trial's roles, layout, starting copies and skew
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Seconds after which one guest, of at most 10,000 trials, counts as hung
    #[arg(long, default_value_t = 600)]
    timeout: u64,
    /// Options for `tessellate run`, with any paths absolute; without options, the guest runs
    /// natively. The binary is $TESSELLATE, or else the one beside this program
    #[arg(last = true)]
    run_options: Vec<String>,
}

impl Options {
    fn programs(&self) -> Result<Vec<Program>> {
        let fits = |program: &Program| program.threads.len() <= self.threads;
        if self.tests.is_empty() {
            return Ok(shapes::catalogue().into_iter().filter(fits).collect());
        }
        let find = |name: &String| {
            let program =
                shapes::named(name).with_context(|| format!("there is no test named {name}"))?;
            ensure!(fits(&program), "{name} needs {} threads", program.threads.len());
            Ok(program)
        };
        self.tests.iter().map(find).collect()
    }
}

fn run(options: &Options) -> Result<()> {
    let programs = options.programs()?;
    let model = options
        .model
        .unwrap_or_else(|| promise::promised_model(&options.run_options, options.threads));
    let timeout = Duration::from_secs(options.timeout);
    let guest = Guest::build(&programs, options.threads, &options.run_options, timeout)?;
    let mut tally = Tally::new(&programs, model);
    let start = Instant::now();
    let result = Campaign { trials: options.trials, jobs: options.jobs, seed: options.seed }
        .run(&guest, &mut tally);
    let total = tally.total();
    if total.trials > 0 {
        print!("{tally}");
    }
    result?;
    ensure!(total.raced > 0, "no threads ever raced, so these trials prove nothing");
    println!(
        "ok: {} trials in {:.1?} obeyed {model}; {} raced; saw {} of {} allowed outcomes",
        total.trials,
        start.elapsed(),
        total.raced,
        total.seen,
        total.allowed
    );
    Ok(())
}

fn main() -> ExitCode {
    match run(&Options::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("tessellate-litmus: {error:#}");
            ExitCode::FAILURE
        }
    }
}
