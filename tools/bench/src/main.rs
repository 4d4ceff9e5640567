//! The benchmark. It knows the runtime only by its command line and its `--stats` file.

mod answer;
mod hardware;
mod milestones;
mod options;
mod phase_table;
mod phases;
mod process;
mod report;
mod spread;
mod trial;
mod tsv;
mod verdict;
mod workload;

use std::process::{Command, ExitCode};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use crate::hardware::Hardware;
use crate::options::Options;
use crate::report::Summary;
use crate::trial::Trial;
use crate::workload::Workload;

fn main() -> ExitCode {
    benchmark().unwrap_or_else(|error| {
        eprintln!("tessellate-bench: {error:#}");
        ExitCode::from(2)
    })
}

fn benchmark() -> Result<ExitCode> {
    let options = Options::from_command_line()?;
    let workloads = workload::select(&options.workloads)?;
    set_up(&workloads, &options)?;
    announce(&options);

    let measure = || Hardware::measure(&options.cluster, &options.scratch);
    let hardware = (options.phases && !options.native.native_only).then(measure).transpose()?;
    hardware.inspect(|hardware| println!("The floors are for {hardware}."));

    let trials = run_all(&workloads, &options, hardware);
    let summaries: Vec<_> = trials.iter().filter_map(Summary::of).collect();
    report::print(&summaries, &options.cluster.contenders());
    verdict::print(&trials, &options.cluster.contenders());
    println!("\n{} of {} workloads right; seed {}.", summaries.len(), trials.len(), options.seed);
    for Trial { workload, failure, .. } in &trials {
        failure.iter().for_each(|failure| println!("FAILED {workload}: {failure}"));
    }
    if let Some(path) = &options.json {
        let record = json!({ "options": options, "hardware": hardware, "summaries": summaries, "trials": trials });
        fs::write(path, format!("{record:#}\n")).with_context(|| path.display().to_string())?;
    }
    if let Some(path) = &options.tsv {
        tsv::append(path, &trials, &options).with_context(|| path.display().to_string())?;
    }
    Ok(if summaries.len() == trials.len() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn set_up(workloads: &[Workload], options: &Options) -> Result<()> {
    for needed in options.cluster.tessellate.iter().chain([&options.programs.join("simreads")]) {
        ensure!(needed.is_file(), "{} is missing: scripts/bench builds it", needed.display());
    }
    if let Some(installer) = &options.installer {
        let packages = workloads.iter().flat_map(|workload| &workload.packages);
        let status = Command::new(installer).args(packages).status();
        ensure!(status.is_ok_and(|status| status.success()), "{} failed", installer.display());
    }
    Ok(())
}

fn announce(options: &Options) {
    let Options { seed, threads, repeats, jobs, native, cluster, .. } = options;
    let cores = native.native_cores.map_or("all".into(), |cores| cores.to_string());
    let natives = if options.reuse.is_some() { ", and one kept native run" } else { "" };
    println!("Seed {seed}; {repeats} runs of each side{natives}.");
    let counts = Vec::from_iter(options.native_threads().iter().map(ToString::to_string));
    println!("Native: {} threads on {cores} cores.", counts.join(" or "));
    if !native.native_only {
        println!("Tessellate: {threads} threads, {}.", cluster.run_options(None, None).join(" "));
    }
    if jobs.get() > 1 {
        println!("{jobs} workloads run side by side: do not quote these times.");
    }
}

fn run_all(workloads: &[Workload], options: &Options, hardware: Option<Hardware>) -> Vec<Trial> {
    let trials: Vec<OnceLock<Trial>> = workloads.iter().map(|_| OnceLock::new()).collect();
    let taken = AtomicUsize::new(0);
    let take = || {
        let index = taken.fetch_add(1, Ordering::Relaxed);
        workloads.get(index).zip(trials.get(index))
    };
    thread::scope(|scope| {
        for _ in 0..options.jobs.get() {
            scope.spawn(|| {
                while let Some((workload, slot)) = take() {
                    slot.get_or_init(|| trial::run(workload, options, hardware));
                }
            });
        }
    });
    trials.into_iter().map(|slot| slot.into_inner().expect("every workload was taken")).collect()
}
