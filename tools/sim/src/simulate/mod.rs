//! Runs whole clusters from a seed, which decides everything: size, programs, policy and timing.
//!
//! A run starts with a *storm* of pauses, broken links, migrations, evictions, prefetches, splits and joins.
//! Then those stop, and everything that was begun must finish.

mod schedule;
mod weather;
mod workload;

use std::ops::Range;

use rand::SeedableRng;
use rand_pcg::Pcg64Mcg as Random;
use rayon::prelude::*;
use weather::Weather;

use crate::coverage::Coverage;
use crate::failure::{self, Failure};
use crate::model::{Cluster, Driver, Plan};

/// A run that needs more events than this for each instruction, after the storm, is taken to be
/// going round in circles.
const PATIENCE: usize = 2_000;

/// From this seed on, nodes also lend excerpts.
pub const WITH_EXCERPTS: u64 = 1 << 40;
/// From this one on, they also keep their pages through a crash.
pub const WITH_KEPT_PAGES: u64 = 1 << 41;

/// Runs the seeds side by side, and stops at a failure.
pub fn run_all(seeds: Range<u64>) -> Result<Coverage, Failure> {
    let runs = seeds.into_par_iter().map(|seed| run(seed, false));
    runs.try_reduce(Coverage::default, |sum, more| Ok(sum + more))
}

/// With `trace`, prints the plan and every event.
pub fn run(seed: u64, trace: bool) -> Result<Coverage, Failure> {
    let replay = format!("replay {seed}");
    failure::checking(&replay);
    let mut random = Random::seed_from_u64(seed);
    let mut plan = match seed % 500 {
        499 => workload::crowd(&mut random),
        _ => workload::mixed(&mut random),
    };
    plan.keeps_pages = seed >= WITH_KEPT_PAGES;
    if trace {
        println!("{plan:?}");
    }
    run_plan(plan, random, seed >= WITH_EXCERPTS, trace)
        .map_err(|violation| Failure { violation, replay })
}

fn run_plan(
    plan: Plan,
    random: Random,
    lends_excerpts: bool,
    trace: bool,
) -> Result<Coverage, String> {
    let instructions: usize = plan.threads.iter().map(|(_, program)| program.len()).sum();
    let mut weather = Weather::new(&plan, instructions, random);
    weather.lends_excerpts = lends_excerpts;
    plan.first_events().for_each(|event| weather.post(event));
    // A round is worth an instruction on each node, and a restart repeats everything.
    let work = (instructions + plan.rounds.len() * plan.budgets.len()) * (1 + plan.restarts.len());
    let mut cluster = Cluster::new(plan);

    for _ in 0..weather.storm_left() + PATIENCE * work {
        let Some(event) = weather.next(&cluster) else {
            return cluster.audit().map(|()| weather.coverage);
        };
        if trace {
            println!("{event:?}");
        }
        cluster.apply(&mut weather, event);
        if let Some(violation) = cluster.violation() {
            return Err(violation.to_owned());
        }
    }
    Err(format!("livelock: {}", cluster.audit().err().unwrap_or_default()))
}
