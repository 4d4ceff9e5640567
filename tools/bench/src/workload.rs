//! The table of workloads. Commands and scripts may hold `{genome}` and `{programs}`, and
//! commands `{threads}` too.

use anyhow::{Result, ensure};
use serde::Deserialize;

const TABLE: &str = include_str!("../../../workloads/table.toml");

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    /// The Debian packages that it needs.
    #[serde(default)]
    pub packages: Vec<String>,
    /// Options of `simreads`.
    pub reads: String,
    pub listed: Input,
    pub minute: Input,
    pub small: Input,
    /// A script that makes further input from the reads. It runs natively, untimed.
    #[serde(default)]
    pub prepare: String,
    /// The timed command, split at white space. Its standard output goes to the file `stdout`.
    pub command: String,
    /// A script that must succeed, and print the same after every run. Besides ordinary tools it
    /// has `bytes FILE` and `digest FASTA`, which print a fingerprint and fail on empty output.
    pub answer: String,
    /// For output that hardly ever repeats exactly.
    pub figures: Option<Figures>,
    /// Native runs have a few exact answers between them, by chance.
    #[serde(default)]
    pub answer_varies: bool,
    /// So only native runs with as many threads say what the cluster's answer must be.
    #[serde(default)]
    pub answer_depends_on_threads: bool,
}

/// One size of a workload.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Input {
    pub genome: String,
    /// Further options of `simreads`.
    #[serde(default)]
    pub reads: String,
    /// Further arguments of the command.
    #[serde(default)]
    pub arguments: String,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Figures {
    /// Prints `name=number` pairs.
    pub script: String,
    /// How far each may be from the native run's, as a fraction of it.
    pub tolerance: f64,
}

impl Workload {
    fn is_called(&self, name: &str) -> bool {
        let family = self.name.split('-').next();
        match name {
            "all" => true,
            "real" => family != Some("standin"),
            _ => self.name == name || family == Some(name),
        }
    }
}

/// The workloads with any of these names, in the table's order.
pub fn select(names: &[String]) -> Result<Vec<Workload>> {
    #[derive(Deserialize)]
    struct Table {
        workload: Vec<Workload>,
    }
    let mut all = toml::from_str::<Table>(TABLE)?.workload;
    for name in names {
        ensure!(
            all.iter().any(|workload| workload.is_called(name)),
            "no workload is called '{name}'; there are {}",
            all.iter().map(|workload| workload.name.as_str()).collect::<Vec<_>>().join(", ")
        );
    }
    all.retain(|workload| names.iter().any(|name| workload.is_called(name)));
    Ok(all)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_select_groups_families_and_single_workloads() {
        let count = |name: &str| select(&[name.into()]).map(|chosen| chosen.len()).ok();
        let counts = ["all", "real", "megahit", "wtpoa-cns", "velvet"].map(count);
        assert_eq!(counts, [Some(17), Some(15), Some(2), Some(1), None]);
    }
}
