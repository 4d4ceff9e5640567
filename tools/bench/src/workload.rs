//! The table of workloads. Commands and scripts may hold `{genome}` and `{programs}`, and
//! commands `{threads}` too.

use std::collections::BTreeSet;
use std::env;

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
    /// A program that Debian lacks. Groups leave the workload out unless it is on the `PATH`.
    pub requires: Option<String>,
    /// Options of `simreads`. A micro-benchmark has no reads, and no sizes.
    pub reads: Option<String>,
    #[serde(default)]
    pub listed: Input,
    #[serde(default)]
    pub minute: Input,
    #[serde(default)]
    pub small: Input,
    /// Those that have this size, and the micro-benchmarks, are the group `quick`.
    pub quick: Option<Input>,
    /// Those that have these sizes are the group `rehearsal`.
    pub host: Option<Input>,
    pub machines: Option<Input>,
    /// In order.
    #[serde(default)]
    pub phases: Vec<Phase>,
    /// Unless the command line names another.
    pub placement: Option<String>,
    /// What is compared in place of the time, for a program that times itself.
    pub measure: Option<Measure>,
    /// A script that makes further input from the reads. It runs natively, untimed.
    #[serde(default)]
    pub prepare: String,
    /// The timed command, split at white space. Its standard output goes to the file `stdout`.
    pub command: String,
    /// A script that must succeed, and print the same after every run. Besides ordinary tools it
    /// has `bytes FILE` and `digest FASTA`, which print a fingerprint and fail on empty output.
    /// A micro-benchmark checks itself, and says so with its exit status.
    #[serde(default)]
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
#[derive(Clone, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Input {
    pub genome: String,
    /// Further options of `simreads`.
    #[serde(default)]
    pub reads: String,
    /// Further arguments of the command.
    #[serde(default)]
    pub arguments: String,
    /// Unless the command line names another.
    pub memory_per_node: Option<String>,
}

/// A kept native run is named by a hash of this, so it has only what bears on such a run.
impl std::fmt::Debug for Input {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Input { genome, reads, arguments, memory_per_node: _ } = self;
        let mut all = f.debug_struct("Input");
        all.field("genome", genome).field("reads", reads).field("arguments", arguments).finish()
    }
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub name: String,
    /// It ends at the next line of standard error that has this text.
    pub until: String,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Figures {
    /// Prints `name=number` pairs.
    pub script: String,
    /// How far each may be from the native run's, as a fraction of it.
    pub tolerance: f64,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Measure {
    /// Prints numbers. The first is compared, and the rest are only recorded.
    pub script: String,
    /// More is better if it ends in `/s`.
    pub unit: String,
}

impl Workload {
    fn is_installed(&self) -> bool {
        let path = env::var_os("PATH").unwrap_or_default();
        let is_found = |program| env::split_paths(&path).any(|it| it.join(program).is_file());
        self.requires.as_ref().is_none_or(is_found)
    }

    pub fn unit(&self) -> &str {
        self.measure.as_ref().map_or("s", |measure| &measure.unit)
    }

    fn is_in_group(&self, name: &str) -> bool {
        let family = self.name.split('-').next();
        match name {
            "all" => family != Some("micro"),
            "real" => !matches!(family, Some("standin" | "micro")),
            "quick" => self.quick.is_some() || family == Some("micro"),
            "rehearsal" => self.machines.is_some(),
            _ => family == Some(name),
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
    let mut chosen = BTreeSet::new();
    for name in names {
        let named = all.iter().find(|it| it.name == *name);
        let group = all.iter().filter(|it| named.is_none() && it.is_in_group(name));
        let (present, absent): (Vec<_>, Vec<_>) = group.partition(|it| it.is_installed());
        absent.iter().for_each(|it| eprintln!("{} is left out: it is not installed", it.name));
        chosen.extend(named.iter().chain(&present).map(|it| it.name.clone()));
        ensure!(
            named.is_some() || !present.is_empty(),
            "no workload is called '{name}'; there are {}",
            all.iter().map(|workload| workload.name.as_str()).collect::<Vec<_>>().join(", ")
        );
    }
    all.retain(|workload| chosen.contains(&workload.name));
    Ok(all)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_select_groups_families_and_single_workloads() {
        let in_debian =
            |chosen: Vec<Workload>| chosen.iter().filter(|it| it.requires.is_none()).count();
        let count = |name: &str| select(&[name.into()]).map(in_debian).ok();
        let counts = ["all", "real", "megahit", "minimap2", "rehearsal", "velvet"].map(count);
        assert_eq!(counts, [Some(26), Some(21), Some(2), Some(1), Some(7), None]);
    }
}
