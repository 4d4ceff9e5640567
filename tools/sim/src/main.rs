use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use clap::builder::PossibleValuesParser;
use tessellate_sim::failure::Failure;
use tessellate_sim::{exhaust, simulate};

/// Checks Tessellate's protocols against a model of a cluster.
///
/// Uses every core, unless RAYON_NUM_THREADS says otherwise.
#[derive(Parser)]
enum Command {
    /// Simulates one random cluster for each seed
    Simulate {
        #[arg(long, default_value_t = 1000)]
        seeds: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
    },
    /// Simulates one seed, and prints every event
    Replay { seed: u64 },
    /// Tries every order of events in the small scenarios, or in those named
    Exhaust {
        #[arg(value_parser = PossibleValuesParser::new(exhaust::scenarios().iter().map(|it| it.name)))]
        names: Vec<String>,
        /// Includes the scenarios that take minutes
        #[arg(long)]
        large: bool,
        /// Puts off every recall's changes to the page tables, in every scenario
        #[arg(long)]
        delay_shootdowns: bool,
    },
}

fn main() -> ExitCode {
    match run(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(failure) => {
            eprintln!("{failure}");
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> Result<(), Failure> {
    match command {
        Command::Simulate { seeds, first } => {
            let start = Instant::now();
            print!("{}", simulate::run_all(first..first + seeds)?);
            println!("{seeds} seeds from {first}, no violation, {:.1?}", start.elapsed());
        }
        Command::Replay { seed } => print!("{}", simulate::run(seed, true)?),
        Command::Exhaust { names, large, delay_shootdowns } => {
            let is_chosen = |scenario: &exhaust::Scenario| match names.is_empty() {
                true => large || !scenario.large,
                false => names.iter().any(|name| name == scenario.name),
            };
            for mut scenario in exhaust::scenarios().into_iter().filter(is_chosen) {
                scenario.delays_shootdowns |= delay_shootdowns;
                let (start, name) = (Instant::now(), scenario.name);
                let exhaust::Report { states, transitions, missed } = exhaust::check(&scenario)?;
                let time = start.elapsed();
                println!("{name:<32}{states:>11} states{transitions:>12} transitions {time:>8.1?}");
                if !missed.is_empty() {
                    println!("  but it never reaches {missed:?}");
                }
            }
        }
    }
    Ok(())
}
