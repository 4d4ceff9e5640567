use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use rayon::prelude::*;
use tessellate_sim::recovery::{Bug, SCENARIOS, Verdict, exhaust, simulate};

/// The known limit shows 4 times in a million. A new bug must not hide behind it.
const SEEDS_PER_EXCUSE: u64 = 50_000;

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
    let verdicts: Vec<_> = verdicts.collect::<Result<_, _>>()?;
    let count = |wanted| verdicts.iter().filter(|&&verdict| verdict == wanted).count();
    println!(
        "{seeds} seeds from {first}: {} confirmed a checkpoint, and {} broke a promise through \
         the combination of failures that docs/failures.md excepts",
        count(Verdict::Confirmed),
        count(Verdict::Excused)
    );
    let is_rare = count(Verdict::Excused) as u64 <= seeds.div_ceil(SEEDS_PER_EXCUSE);
    is_rare.then_some(()).ok_or("that is too many for the known limit to explain".into())
}
