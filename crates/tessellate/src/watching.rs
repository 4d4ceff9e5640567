//! Following a job: the options for that, `tessellate report` and `tessellate plan`.

use std::fs;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use tessellate_launcher::Watching;
use tessellate_report::{Machines, NativeRun, Outlook, Pipeline, Run, estimate};

use crate::cli::values;
use crate::jobs::{Wanted, find};
use crate::show;

#[derive(Args)]
#[command(next_help_heading = "Following the job")]
pub struct WatchingArguments {
    /// At exit, write a web page on where time went
    ///
    /// Its summary goes to standard error.
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Append events to this file, as lines of JSON
    #[arg(long, value_name = "FILE")]
    pub log: Option<PathBuf>,
    /// Record every fault, message and wake-up in this file, for `tessellate trace`
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,
    /// Serve metrics for Prometheus here, to anyone who can connect [default ADDR: 127.0.0.1]
    #[arg(long, value_name = "[ADDR:]PORT", value_parser = values::listening_address)]
    metrics: Option<String>,
    /// Print the threads' stacks, take a checkpoint and exit with 124, once the program has been stuck this long
    ///
    /// It is stuck while it only waits or spins, reads and writes nothing, and has no child at work.
    #[arg(long, value_name = "TIME", env = "TESSELLATE_STOP_IF_STUCK", value_parser = values::interval)]
    stop_if_stuck: Option<Duration>,
    /// Show no progress line, even on a terminal
    ///
    /// This also leaves out the lines on what the job has, and on what it used.
    #[arg(long)]
    no_progress: bool,
}

#[derive(Args)]
pub struct ReportArguments {
    /// The page that `run --report` wrote, or a running job's directory or batch id [default: the only job]
    #[arg(value_name = "FILE|JOB")]
    source: Option<PathBuf>,
    /// How long the same input takes without Tessellate, on as many cores as one node had
    #[arg(long, value_name = "TIME", value_parser = values::interval)]
    native: Option<Duration>,
    /// The same on another number of cores, such as 32=2m5s. This gives the program's own ceiling
    #[arg(long, value_name = "CORES=TIME", value_parser = native_run, requires = "native")]
    native_on: Option<NativeRun>,
    /// How long the real job takes without Tessellate on one of the machines. This gives the time to expect
    #[arg(long, value_name = "TIME", value_parser = values::interval)]
    whole_job: Option<Duration>,
    #[command(flatten)]
    machines: MachineArguments,
    /// Also show the timeline, and where in the program the waits were
    #[arg(long)]
    details: bool,
    /// Also write the page
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Print all figures as JSON instead of the summary
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
struct MachineArguments {
    /// Estimate the speed-up on this many machines [default: 32]
    #[arg(long, value_name = "N")]
    machines: Option<NonZeroU32>,
    /// The cores of each [default: as many as a node of this run had]
    #[arg(long, value_name = "C")]
    cores: Option<NonZeroU32>,
    /// Between two of them [default: 200us]
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    round_trip: Option<Duration>,
    /// The bytes a second that each can send [default: 1G]
    #[arg(long, value_name = "RATE", value_parser = values::rate)]
    bandwidth: Option<NonZeroU64>,
}

#[derive(Args)]
pub struct PlanArguments {
    /// The page that `run --report` wrote for each step
    #[arg(value_name = "FILE", required = true)]
    pages: Vec<PathBuf>,
    /// The real input is this many times as large as the trial's
    #[arg(long, value_name = "N", default_value = "1")]
    scale: NonZeroU32,
    /// How long the real job's other steps take, which are not spread
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    other_steps: Option<Duration>,
    /// Of each machine [default: enough]
    #[arg(long, value_name = "SIZE", value_parser = values::memory)]
    memory: Option<u64>,
    #[command(flatten)]
    machines: MachineArguments,
}

impl MachineArguments {
    fn or_like(&self, run: &Run) -> Machines {
        let usual = Machines::like(run);
        Machines {
            count: self.machines.map_or(usual.count, NonZeroU32::get),
            cores: self.cores.map_or(usual.cores, NonZeroU32::get),
            round_trip_s: self.round_trip.map_or(usual.round_trip_s, |it| it.as_secs_f64()),
            bytes_per_s: self.bandwidth.map_or(usual.bytes_per_s, |it| it.get() as f64),
        }
    }
}

impl WatchingArguments {
    pub fn watching(&self) -> Watching {
        let (report, log, metrics) = (self.report.clone(), self.log.clone(), self.metrics.clone());
        Watching {
            report,
            log,
            metrics,
            trace: self.trace.clone(),
            progress: !self.no_progress,
            stop_if_stuck: self.stop_if_stuck,
        }
    }
}

pub fn report(arguments: &ReportArguments) -> Result<()> {
    let mut run = load(arguments.source.as_deref())?;
    run.native_s = arguments.native.map(|it| it.as_secs_f64()).or(run.native_s);
    run.second_native = arguments.native_on.or(run.second_native);
    run.whole_job_s = arguments.whole_job.map(|it| it.as_secs_f64()).or(run.whole_job_s);
    let usual = Machines::like(&run);
    ensure!(
        run.second_native.is_none_or(|it| it.cores != usual.cores),
        "--native-on needs another number of cores than {}, which --native is for",
        usual.cores
    );
    let machines = arguments.machines.or_like(&run);
    if let Some(path) = &arguments.html {
        let written = fs::write(path, tessellate_report::page(&run, machines));
        written.with_context(|| format!("cannot write {}", path.display()))?;
    }
    if !arguments.json {
        show(tessellate_report::summary(&run, machines))?;
        let details = || show(format!("\n{}", tessellate_report::details(&run)));
        return if arguments.details { details() } else { Ok(()) };
    }
    let mut all = serde_json::to_value(&run)?;
    all["estimate"] = serde_json::to_value(estimate(&run, machines))?;
    all["outlook"] = serde_json::to_value(Outlook::of(&run, machines))?;
    show(all.to_string())
}

pub fn plan(arguments: &PlanArguments) -> Result<()> {
    let steps = arguments.pages.iter().map(|it| load(Some(it))).collect::<Result<Vec<_>>>()?;
    let machines = arguments.machines.or_like(&steps[0]);
    let pipeline = Pipeline {
        steps,
        scale: arguments.scale.get().into(),
        other_steps_s: arguments.other_steps.unwrap_or_default().as_secs_f64(),
        bytes_per_machine: arguments.memory,
    };
    show(pipeline.plan(machines))
}

fn native_run(text: &str) -> Result<NativeRun> {
    let (cores, time) = text.split_once('=').context("expected CORES=TIME, such as 32=2m5s")?;
    let seconds = values::interval(time)?.as_secs_f64();
    Ok(NativeRun { cores: cores.parse::<NonZeroU32>()?.get(), seconds })
}

fn load(source: Option<&Path>) -> Result<Run> {
    let is_job = |it: &Path| it.is_dir() || it.to_string_lossy().parse::<u64>().is_ok();
    let Some(page) = source.filter(|it| !is_job(it)) else {
        return tessellate_launcher::report(&find(source.map(Into::into), Wanted::Running)?);
    };
    let read = || tessellate_report::read(&fs::read_to_string(page)?);
    read().with_context(|| format!("cannot read {}", page.display()))
}
