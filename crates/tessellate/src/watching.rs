//! Following a job: the options for that, `tessellate report` and `tessellate top`.

use std::io::{self, IsTerminal};
use std::num::{NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use clap::Args;
use rustix::termios::tcgetwinsize;
use tessellate_launcher::Watching;
use tessellate_report::{Machines, Run, estimate};

use crate::cli::values;
use crate::show;

#[derive(Args)]
#[command(next_help_heading = "Following the job")]
pub struct WatchingArguments {
    /// At exit, write a report as one HTML page, and its summary on standard error
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Append what happens to this file, as lines of JSON
    #[arg(long, value_name = "FILE")]
    pub log: Option<PathBuf>,
    /// Record every fault, message and wake-up in this file, for `tessellate trace`
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,
    /// Serve metrics for Prometheus here, to anyone who can connect [default ADDR: 127.0.0.1]
    #[arg(long, value_name = "[ADDR:]PORT", value_parser = values::listening_address)]
    metrics: Option<String>,
    /// Show no progress line, even on a terminal
    #[arg(long)]
    no_progress: bool,
}

#[derive(Args)]
pub struct ReportArguments {
    /// The page that `run --report` wrote, or the --job-dir of a running job
    #[arg(value_name = "FILE|DIR")]
    source: PathBuf,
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
    /// Also write the page
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Print all figures as JSON instead of the summary
    #[arg(long)]
    json: bool,
}

impl WatchingArguments {
    pub fn watching(&self) -> Watching {
        let (report, log, metrics) = (self.report.clone(), self.log.clone(), self.metrics.clone());
        Watching { report, log, metrics, trace: self.trace.clone(), progress: !self.no_progress }
    }
}

pub fn report(arguments: &ReportArguments) -> Result<()> {
    let run = load(&arguments.source)?;
    let usual = Machines::like(&run);
    let machines = Machines {
        count: arguments.machines.map_or(usual.count, NonZeroU32::get),
        cores: arguments.cores.map_or(usual.cores, NonZeroU32::get),
        round_trip_s: arguments.round_trip.map_or(usual.round_trip_s, |it| it.as_secs_f64()),
        bytes_per_s: arguments.bandwidth.map_or(usual.bytes_per_s, |it| it.get() as f64),
    };
    if let Some(path) = &arguments.html {
        let written = fs::write(path, tessellate_report::page(&run, machines));
        written.with_context(|| format!("cannot write {}", path.display()))?;
    }
    if !arguments.json {
        return show(tessellate_report::summary(&run, machines));
    }
    let mut all = serde_json::to_value(&run)?;
    all["estimate"] = serde_json::to_value(estimate(&run, machines))?;
    show(all.to_string())
}

fn load(source: &Path) -> Result<Run> {
    if source.is_dir() {
        return tessellate_launcher::report(&crate::jobs::find(source)?);
    }
    let read = || tessellate_report::read(&fs::read_to_string(source)?);
    read().with_context(|| format!("cannot read {}", source.display()))
}

/// It changes none of the terminal's settings, so Ctrl-C leaves nothing to put right.
pub fn top(job_dir: &Path, once: bool) -> Result<()> {
    let mut live = tessellate_launcher::live(job_dir)?;
    if once || !io::stdout().is_terminal() {
        return show(tessellate_report::top(&live, usize::MAX, usize::MAX));
    }
    loop {
        let size = tcgetwinsize(io::stdout()).ok().filter(|it| it.ws_col > 0 && it.ws_row > 0);
        let (width, height) = size.map_or((80, 24), |it| (it.ws_col.into(), it.ws_row.into()));
        let screen = tessellate_report::top(&live, width - 1, height - 1).replace('\n', "\x1b[K\n");
        show(format!("\x1b[H{screen}\x1b[J"))?;
        thread::sleep(Duration::from_secs(1));
        live = match tessellate_launcher::live(job_dir) {
            Ok(live) => live,
            Err(_) => return crate::show_status(job_dir, false),
        };
    }
}
