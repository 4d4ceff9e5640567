//! Compares estimates with measured runs, and prints the result as a Markdown table:
//!
//! ```sh
//! cargo run -p tessellate-report --example estimate-error -- workloads/estimates/runs.tsv
//! ```

use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, bail};
use tessellate_report::{Machines, estimate, read};

fn main() -> Result<()> {
    let table = PathBuf::from(env::args_os().nth(1).context("name the table of runs")?);
    let (text, directory) = (fs::read_to_string(&table)?, table.parent().unwrap_or(&table));
    println!("| Run | Machines | Estimated | Measured | Error |\n|---|--:|--:|--:|--:|");
    let rows = text.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    let factors = rows.map(|row| compare(directory, row).with_context(|| row.to_owned()));
    let mut factors = factors.collect::<Result<Vec<_>>>()?;
    factors.sort_by(f64::total_cmp);
    let worst = factors.last().context("the table is empty")?;
    let median = (factors[(factors.len() - 1) / 2] + factors[factors.len() / 2]) / 2.0;
    println!("\nOff by a factor of {median:.2} in the median, and of {worst:.2} at worst.");
    Ok(())
}

/// Returns by what factor the estimate is off, either way.
fn compare(directory: &Path, row: &str) -> Result<f64> {
    let [name, trial, count, cores, round_trip_ms, megabytes_per_s, one_s, many_s] =
        Vec::from_iter(row.split('\t'))[..]
    else {
        bail!("expected eight columns, with tabs between them")
    };
    let machines = Machines {
        count: count.parse()?,
        cores: cores.parse()?,
        round_trip_s: round_trip_ms.parse::<f64>()? / 1e3,
        bytes_per_s: megabytes_per_s.parse::<f64>()? * 1e6,
    };
    let run = read(&fs::read_to_string(directory.join(trial))?)?;
    let estimated = estimate(&run, machines).context("the trial had one node")?.speed_up();
    let measured = one_s.parse::<f64>()? / many_s.parse::<f64>()?;
    let error = 100.0 * (estimated / measured - 1.0);
    println!("| {name} | {count} | {estimated:.1}x | {measured:.1}x | {error:+.0}% |");
    Ok((estimated / measured).max(measured / estimated))
}
