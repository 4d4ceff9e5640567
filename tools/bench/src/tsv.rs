//! The runs as a table that is small enough to keep in the repository.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use crate::options::Options;
use crate::trial::{ClusterRun, Trial};

const HEADER: &str =
    "binary\tworkload\tgenome\tthreads\tsetup\tunit\truns\tmiss_p50_us\tmiss_p99_us\ttransfers";

/// A cell holds one figure for each run, between spaces. A trial that failed is left out.
pub fn append(path: &Path, trials: &[Trial], options: &Options) -> io::Result<()> {
    let mut file = File::options().create(true).append(true).open(path)?;
    if file.metadata()?.len() == 0 {
        writeln!(file, "{HEADER}")?;
    }
    for trial in trials.iter().filter(|trial| trial.failure.is_none()) {
        let Trial { workload, genome, unit, .. } = trial;
        let cores = options.native.native_cores.map_or("all".into(), |cores| cores.to_string());
        let threads = trial.native_threads;
        let runs = cell(&trial.native, |run| figures(run.wall_s, &run.measured));
        writeln!(file, "native\t{workload}\t{genome}\t{threads}\t{cores} cores\t{unit}\t{runs}")?;

        for (contender, runs) in options.cluster.contenders().iter().zip(&trial.tessellate) {
            let (binary, variant, threads) = (&contender[0], &contender[2..], options.threads);
            let setup = [variant, &options.cluster.run_options(None, None)].concat().join(" ");
            let cells = CELLS.map(|figure| cell(runs, figure)).join("\t");
            writeln!(file, "{binary}\t{workload}\t{genome}\t{threads}\t{setup}\t{unit}\t{cells}")?;
        }
    }
    Ok(())
}

const CELLS: [fn(&ClusterRun) -> String; 4] = [
    |run| figures(run.wall_s, &run.measured),
    |run| run.stats.fault_us.p50.to_string(),
    |run| run.stats.fault_us.p99.to_string(),
    |run| run.stats.page_transfers.to_string(),
];

fn cell<T>(runs: &[T], figure: impl Fn(&T) -> String) -> String {
    runs.iter().map(figure).collect::<Vec<_>>().join(" ")
}

/// What the program measured itself, between slashes; or else its time.
fn figures(wall_s: f64, measured: &[f64]) -> String {
    let numbers = if measured.is_empty() { &[wall_s] } else { measured };
    numbers.iter().map(|number| format!("{number:.2}")).collect::<Vec<_>>().join("/")
}
