use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use rayon::prelude::*;
use tessellate_sim::recovery::{Bug, SCENARIOS, Verdict, exhaust, simulate};

/// Each comes with all its events.
const MOST_FAILURES_SHOWN: usize = 20;

/// Checks commit, fencing and recovery: in every order, and then by seed.
///
/// Uses every core, unless RAYON_NUM_THREADS says otherwise.
#[derive(Parser)]
struct Arguments {
    /// Includes the scenarios that take minutes
    #[arg(long)]
    large: bool,
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Makes a mistake on purpose
    #[arg(long, value_enum)]
    bug: Option<Bug>,
}

fn main() -> ExitCode {
    run(Arguments::parse()).inspect_err(|why| eprintln!("{why}")).map_or(1, |()| 0).into()
}

fn run(Arguments { large, seeds, first, bug }: Arguments) -> Result<(), String> {
    for scenario in SCENARIOS.iter().filter(|scenario| large || !scenario.large) {
        let (start, name) = (Instant::now(), scenario.name);
        let states = exhaust(scenario, bug).map_err(|why| format!("{name}: {why}"))?;
        println!("{name:<32}{states:>11} states {:>8.1?}", start.elapsed());
    }
    let verdicts = (first..first + seeds).into_par_iter().map(|seed| simulate(seed, bug));
    let verdicts: Vec<_> = verdicts.collect();
    let confirmed = verdicts.iter().filter(|it| **it == Ok(Verdict::Confirmed)).count();
    let mut failures: Vec<_> = verdicts.into_iter().filter_map(Result::err).collect();
    println!(
        "{seeds} seeds from {first}: {confirmed} confirmed a checkpoint, and {} broke a promise",
        failures.len()
    );
    failures.truncate(MOST_FAILURES_SHOWN);
    failures.is_empty().then_some(()).ok_or(failures.join("\n"))
}
