//! Lays out the phases of one run.

use crate::phases::PhaseFigures;
use crate::report::{Column, table};

const COLUMNS: &[Column<PhaseFigures>] = &[
    ("time, s", |row| format!("{:.1}", row.time_s)),
    ("native", |row| format!("{:.1}", row.native_s)),
    ("floor: cores", |row| format!("{:.1}", row.floor.cores_s)),
    ("links", |row| format!("{:.1}", row.floor.links_s)),
    ("disks", |row| format!("{:.1}", row.floor.disks_s)),
    ("busy cores", |row| format!("{:.1}", row.busy_cores)),
    ("wasted", |row| format!("{:.1}", row.wasted_cores)),
    ("natively", |row| format!("{:.1}", row.native_busy_cores)),
    ("misses", |row| format!("{:.0}", row.misses)),
    ("moved GB", |row| format!("{:.2}", row.moved_bytes / 1e9)),
    ("layouts", |row| row.changes_of_layout.to_string()),
    ("threads waiting, by cause", chief_waits),
];

fn chief_waits(row: &PhaseFigures) -> String {
    let mut waits = Vec::from_iter(row.waiting.iter().filter(|&(_, &threads)| threads >= 0.5));
    waits.sort_by(|a, b| b.1.total_cmp(a.1));
    let named = waits.iter().take(4).map(|(cause, threads)| format!("{cause} {threads:.0}"));
    Vec::from_iter(named).join(", ")
}

pub fn print(title: &str, phases: &[PhaseFigures]) {
    let rows = phases.iter().map(|row| (&row.phase, row));
    println!("\n{title}:\n\n{}", table("phase", COLUMNS, rows));
}
