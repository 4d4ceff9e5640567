//! Reduces trials to the figures that are quoted, and lays them out.

use comfy_table::{CellAlignment, Table, presets};
use serde::Serialize;
use tessellate_harness::Stats;

use crate::process::Usage;
use crate::spread::Spread;
use crate::trial::{ClusterRun, Trial};

const GB: f64 = 1e9;

#[derive(Debug, Serialize)]
struct NativeFigures {
    wall_s: Spread,
    cpu_s: f64,
    peak_gb: f64,
    core_s_per_gb: f64,
}

impl NativeFigures {
    fn of(runs: &[Usage]) -> Self {
        let spread = |figure: fn(&Usage) -> f64| Spread::of(runs.iter().map(figure));
        let cpu_s = spread(|run| run.cpu_s).median;
        let peak_gb = spread(|run| run.peak_resident_bytes as f64 / GB).median;
        Self { wall_s: spread(|run| run.wall_s), cpu_s, peak_gb, core_s_per_gb: cpu_s / peak_gb }
    }
}

#[derive(Debug, Serialize)]
struct ClusterFigures {
    wall_s: Spread,
    /// Each run's time over that of the native run just before it.
    ratio: Spread,
    /// Guest CPU time, over the native run's peak memory: copies of a page do not count twice.
    core_s_per_gb: f64,
    misses_per_cpu_s: f64,
    /// The fairer figure for a program that spins while it waits, which adds to guest CPU time.
    misses_per_native_cpu_s: f64,
    fault_p50_us: f64,
    fault_p99_us: f64,
    page_transfers: f64,
    migrations: f64,
    fullest_node_gb: f64,
}

impl ClusterFigures {
    fn of(runs: &[ClusterRun], native_runs: &[Usage], native: &NativeFigures) -> Self {
        let median = |figure: fn(&Stats) -> f64| {
            Spread::of(runs.iter().map(|run| figure(&run.stats))).median
        };
        let ratios = runs
            .iter()
            .zip(native_runs.iter().cycle())
            .map(|(run, native)| run.wall_s / native.wall_s);
        Self {
            wall_s: Spread::of(runs.iter().map(|run| run.wall_s)),
            ratio: Spread::of(ratios),
            core_s_per_gb: median(guest_cpu_s) / native.peak_gb,
            misses_per_cpu_s: median(|stats| stats.remote_faults as f64 / guest_cpu_s(stats)),
            misses_per_native_cpu_s: median(|stats| stats.remote_faults as f64) / native.cpu_s,
            fault_p50_us: median(|stats| stats.fault_us.p50),
            fault_p99_us: median(|stats| stats.fault_us.p99),
            page_transfers: median(|stats| stats.page_transfers as f64),
            migrations: median(|stats| stats.migrations as f64),
            fullest_node_gb: runs.iter().map(fullest_node_gb).fold(0.0, f64::max),
        }
    }
}

fn guest_cpu_s(stats: &Stats) -> f64 {
    stats.nodes.iter().map(|node| node.guest_cpu_s).sum()
}

fn fullest_node_gb(run: &ClusterRun) -> f64 {
    run.stats.nodes.iter().map(|node| node.peak_guest_bytes).max().unwrap_or(0) as f64 / GB
}

/// The figures of a trial that passed. Single numbers are medians, except `fullest_node_gb`.
#[derive(Debug, Serialize)]
pub struct Summary {
    workload: String,
    genome: String,
    native_threads: usize,
    native: NativeFigures,
    /// One for each contender.
    tessellate: Vec<ClusterFigures>,
}

impl Summary {
    /// A trial that failed has no figures: the time of a wrong answer means nothing.
    pub fn of(trial: &Trial) -> Option<Self> {
        trial.failure.is_none().then(|| {
            let native = NativeFigures::of(&trial.native);
            let figures = |runs: &Vec<_>| ClusterFigures::of(runs, &trial.native, &native);
            let tessellate = trial.tessellate.iter().map(figures).collect();
            Self {
                workload: trial.workload.clone(),
                genome: trial.genome.clone(),
                native_threads: trial.native_threads,
                native,
                tessellate,
            }
        })
    }
}

pub type Column<T> = (&'static str, fn(&T) -> String);

const NATIVE_COLUMNS: &[Column<Summary>] = &[
    ("genome", |row| row.genome.clone()),
    ("threads", |row| row.native_threads.to_string()),
    ("time, s", |row| row.native.wall_s.cell()),
    ("CPU, s", |row| format!("{:.1}", row.native.cpu_s)),
    ("peak GB", |row| format!("{:.3}", row.native.peak_gb)),
    ("core-s/GB", |row| format!("{:.1}", row.native.core_s_per_gb)),
];

const CLUSTER_COLUMNS: &[Column<ClusterFigures>] = &[
    ("time, s", |row| row.wall_s.cell()),
    ("over native", |row| row.ratio.cell()),
    ("core-s/GB", |row| format!("{:.1}", row.core_s_per_gb)),
    ("misses/CPU-s", |row| format!("{:.0}", row.misses_per_cpu_s)),
    ("/native CPU-s", |row| format!("{:.0}", row.misses_per_native_cpu_s)),
    ("fault p50/p99, us", |row| format!("{:.0}/{:.0}", row.fault_p50_us, row.fault_p99_us)),
    ("transfers", |row| format!("{:.0}", row.page_transfers)),
    ("migrations", |row| format!("{:.0}", row.migrations)),
    ("node GB", |row| format!("{:.3}", row.fullest_node_gb)),
];

/// Each row begins with a name, under `title`.
pub fn table<'a, T: 'a>(
    title: &str,
    columns: &[Column<T>],
    rows: impl Iterator<Item = (&'a String, &'a T)>,
) -> Table {
    let mut table = Table::new();
    table.load_preset(presets::ASCII_MARKDOWN);
    table.set_header([title].into_iter().chain(columns.iter().map(|&(title, _)| title)));
    for (name, row) in rows {
        table.add_row([name.clone()].into_iter().chain(columns.iter().map(|(_, cell)| cell(row))));
    }
    table
        .column_iter_mut()
        .skip(1)
        .for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table
}

/// Prints Markdown tables: one of the native runs, and one for each contender.
pub fn print(summaries: &[Summary], contenders: &[Vec<String>]) {
    if summaries.is_empty() {
        return;
    }
    let native =
        table("workload", NATIVE_COLUMNS, summaries.iter().map(|row| (&row.workload, row)));
    println!("\nNatively; median (range):\n\n{native}");
    for (index, contender) in contenders.iter().enumerate() {
        let rows = summaries.iter().map(|row| (&row.workload, &row.tessellate[index]));
        println!(
            "\nUnder {}:\n\n{}",
            contender.join(" "),
            table("workload", CLUSTER_COLUMNS, rows)
        );
    }
}
