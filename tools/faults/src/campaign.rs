//! Many trials, side by side, and what they add up to.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, thread};

use anyhow::Result;
use parking_lot::Mutex;

use crate::check::{self, Report};
use crate::fault::Fault;
use crate::history::History;
use crate::inject::{Bed, Plan, run_trial};

/// Returns whether every trial passed. Only a failed trial's files are kept, unless `keep`.
pub fn run(bed: &Bed, plans: Vec<Plan>, jobs: usize, directory: &Path, keep: bool) -> bool {
    let (waiting, reports) = (Mutex::new(plans.into_iter()), Mutex::new(Vec::new()));
    let next = || waiting.lock().next();
    thread::scope(|scope| {
        for _ in 0..jobs {
            scope.spawn(|| {
                while let Some(plan) = next() {
                    let report = try_one(bed, &plan, directory, keep);
                    reports.lock().push(report);
                }
            });
        }
    });
    let reports = reports.into_inner();
    summarize(&reports.iter().flatten().collect::<Vec<_>>());
    let failed = reports.iter().filter(|it| !it.as_ref().is_some_and(Report::passed)).count();
    println!("{failed} of {} trials failed", reports.len());
    failed == 0
}

fn try_one(bed: &Bed, plan: &Plan, directory: &Path, keep: bool) -> Option<Report> {
    let directory = directory.join(plan.number.to_string());
    let trial = || -> Result<Report> {
        run_trial(bed, plan, &directory)?;
        let report = check::check(&History::load(&directory)?);
        if report.passed() && !keep {
            fs::remove_dir_all(&directory)?;
        }
        Ok(report)
    };
    let Plan { number, workload, placement, tree, .. } = plan;
    let (outcome, name) =
        (trial(), format!("trial {number} ({workload:?}, {placement}, {tree:?})"));
    match &outcome {
        Ok(report) if report.passed() => println!("{name}: {report}"),
        Ok(report) => println!("{name}: {report}\n  see {}", directory.display()),
        Err(error) => println!("{name} could not be carried out: {error:#}"),
    }
    outcome.ok()
}

fn summarize(reports: &[&Report]) {
    let mut kinds: BTreeMap<Fault, (usize, usize, Vec<f64>)> = BTreeMap::new();
    for blow in reports.iter().flat_map(|report| &report.blows) {
        let (count, seconds, stalls) = kinds.entry(blow.fault).or_default();
        *count += 1;
        *seconds += usize::from(blow.is_second);
        stalls.extend(blow.stall_s);
    }
    println!("\n| Fault | Injected | As a second | Median stall, s | Longest, s |");
    println!("|---|--:|--:|--:|--:|");
    for (fault, (count, seconds, stalls)) in &mut kinds {
        stalls.sort_by(f64::total_cmp);
        let show = |stall: Option<&f64>| stall.map_or("".into(), |it| format!("{it:.1}"));
        let (median, longest) = (show(stalls.get(stalls.len() / 2)), show(stalls.last()));
        println!("| {fault} | {count} | {seconds} | {median} | {longest} |");
    }
    let sum = |figure: fn(&Report) -> usize| reports.iter().map(|it| figure(it)).sum::<usize>();
    println!(
        "\n{} faults; {} confirmed checkpoints traced to the answer; {} changes of epoch watched",
        sum(|report| report.blows.len()),
        sum(|report| report.checkpoints_traced),
        sum(|report| report.handovers_watched),
    );
}
