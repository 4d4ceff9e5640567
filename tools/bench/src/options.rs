//! The command line.

use std::num::NonZeroUsize;
use std::path::{self, PathBuf};
use std::time::Duration;
use std::{env, fs, io};

use anyhow::Result;
use clap::{ArgAction, Args, Parser, ValueEnum};
use serde::Serialize;

use crate::workload::{Input, Workload};

#[derive(Clone, Copy, Debug, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Size {
    /// The least input that keeps eight threads busy and gives a meaningful answer
    Small,
    /// About ten seconds natively on eight cores; the listed size where the table has none
    Quick,
    /// The sizes in workloads/README.md
    Listed,
    /// Enough for a native run on eight cores to take a minute or more
    Minute,
    /// The rehearsal's, cut down to fit one host of 32 cores; the minute size where the table has none
    Host,
    /// The rehearsal's: twenty minutes or more natively on eight cores
    Machines,
}

/// Runs programs on newly simulated reads, natively and under Tessellate in turn, checks every
/// answer, and compares the times. Exits with 1 unless every run gave the native answer.
#[derive(Debug, Parser, Serialize)]
#[command(name = "tessellate-bench", args_override_self = true)]
pub struct Options {
    /// Names from workloads/table.toml; `standin`, `micro`, `real`, `quick`, `rehearsal` and `all` stand for several
    #[arg(default_value = "all", value_delimiter = ',')]
    pub workloads: Vec<String>,
    #[arg(long, default_value = "small")]
    pub size: Size,
    /// Bases in the genome, such as 200k or 2m, in place of --size
    #[arg(long, value_name = "BASES", conflicts_with = "size")]
    pub genome: Option<String>,
    /// Further options of simreads, such as "-C 90" for deeper long reads
    #[arg(long, value_name = "WORDS", requires = "genome", allow_hyphen_values = true)]
    pub reads: Option<String>,
    /// Seed of the genome and the reads
    #[arg(long, default_value_t = rand::random(), hide_default_value = true)]
    pub seed: u32,
    #[arg(long, default_value = "8")]
    pub threads: NonZeroUsize,
    /// Added to each program's command line, such as "--depth 500" for the stand-in
    #[arg(long, value_name = "WORDS", default_value = "", allow_hyphen_values = true)]
    pub program_args: String,
    /// Timed runs on each side
    #[arg(long, default_value = "3")]
    pub repeats: NonZeroUsize,
    /// The limit on one run, such as 90s, 10m or 2h
    #[arg(long, value_name = "TIME", default_value = "30m")]
    pub timeout: String,
    /// Workloads to run side by side: for checking answers, since it spoils the times
    #[arg(long, default_value = "1")]
    pub jobs: NonZeroUsize,
    /// Take checkpoints, and show each phase of each run: its time, busy cores, waits and floor
    #[arg(long)]
    pub phases: bool,
    /// Also write every run and the summary here
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Also add a line here for each side of each workload, as in results/speed.tsv
    #[arg(long, value_name = "FILE")]
    pub tsv: Option<PathBuf>,
    /// Where data and output go. What a failed workload left is kept
    #[arg(long, value_name = "DIR", default_value_os_t = env::temp_dir())]
    pub scratch: PathBuf,
    /// Keep each input here with one native run of it, and use those again in place of new ones
    #[arg(long, value_name = "DIR", conflicts_with = "scratch")]
    pub reuse: Option<PathBuf>,
    /// Where workloads/Makefile put its programs
    #[arg(long, value_name = "DIR", default_value_os_t = beside_this_program("../workloads"))]
    pub programs: PathBuf,
    /// A command to call first with the Debian packages that the workloads need
    #[arg(long, value_name = "COMMAND")]
    pub installer: Option<PathBuf>,
    #[command(flatten)]
    pub native: Native,
    #[command(flatten)]
    pub cluster: Cluster,
}

#[derive(Args, Debug, Serialize)]
#[command(next_help_heading = "Native runs")]
pub struct Native {
    /// Pin them to this many cores
    #[arg(long, value_name = "N")]
    pub native_cores: Option<NonZeroUsize>,
    /// Their thread count, if not --threads. Of several, each is tried once and the best is kept
    #[arg(long, value_name = "N,...", value_delimiter = ',', action = ArgAction::Set)]
    pub native_threads: Vec<NonZeroUsize>,
    /// Run nothing under Tessellate
    #[arg(long)]
    pub native_only: bool,
}

#[derive(Args, Debug, Serialize)]
#[command(next_help_heading = "Runs under Tessellate")]
pub struct Cluster {
    /// The binary. Give several to compare them in turn
    #[arg(long, value_name = "FILE", default_values_os_t = [beside_this_program("tessellate")])]
    pub tessellate: Vec<PathBuf>,
    #[arg(long, value_name = "N", default_value = "4")]
    nodes: String,
    #[arg(long, value_name = "C")]
    cores_per_node: Option<String>,
    /// Running nodes to use, in place of --nodes
    #[arg(long, value_name = "H[:PORT],...", requires = "key", conflicts_with = "nodes")]
    pub hosts: Option<String>,
    #[arg(long, value_name = "FILE", requires = "hosts")]
    pub key: Option<PathBuf>,
    #[arg(long, value_name = "auto|spread")]
    placement: Option<String>,
    #[arg(long, value_name = "TIME")]
    migrate_every: Option<String>,
    #[arg(long, value_name = "SIZE")]
    memory_per_node: Option<String>,
    /// A 1 ms round trip between local nodes, and 200 MB/s for each
    #[arg(long, conflicts_with = "hosts")]
    slow_link: bool,
    /// Add this to the round trip between local nodes
    #[arg(long, value_name = "TIME", conflicts_with_all = ["hosts", "slow_link"])]
    #[arg(value_parser = humantime::parse_duration)]
    link_delay: Option<Duration>,
    /// Options of `tessellate run`. Give several sets, one perhaps empty, to compare them in turn
    #[arg(long, value_name = "OPTIONS", default_value = "", allow_hyphen_values = true)]
    variant: Vec<String>,
    /// Further options of `tessellate run`
    #[arg(last = true, value_name = "RUN_OPTIONS")]
    extra: Vec<String>,
}

fn beside_this_program(name: &str) -> PathBuf {
    env::current_exe().unwrap_or_default().with_file_name(name)
}

impl Options {
    /// Parses the command line, and makes its paths absolute: each run has its own directory.
    pub fn from_command_line() -> Result<Self> {
        let mut options = Self::parse();
        if options.native.native_only {
            options.cluster.tessellate.clear();
        }
        // Inputs are linked into each run's directory, so they must be on the same file system.
        if let Some(directory) = &options.reuse {
            fs::create_dir_all(directory)?;
            options.scratch.clone_from(directory);
        }
        let Self { scratch, programs, cluster, .. } = &mut options;
        let paths = [scratch, programs].into_iter().chain(&mut cluster.tessellate);
        paths.chain(&mut cluster.key).try_for_each(make_absolute)?;
        Ok(options)
    }

    pub fn input(&self, workload: &Workload) -> Input {
        match (&self.genome, self.size) {
            (Some(genome), _) => {
                let listed = workload.listed.clone();
                let reads = self.reads.clone().unwrap_or(listed.reads);
                Input { genome: genome.clone(), reads, ..listed }
            }
            (None, Size::Quick) => workload.quick.as_ref().unwrap_or(&workload.listed).clone(),
            (None, Size::Listed) => workload.listed.clone(),
            (None, Size::Minute) => workload.minute.clone(),
            (None, Size::Host) => workload.host.as_ref().unwrap_or(&workload.minute).clone(),
            (None, Size::Machines) => {
                workload.machines.as_ref().unwrap_or(&workload.minute).clone()
            }
            (None, Size::Small) => workload.small.clone(),
        }
    }

    /// The counts to choose from.
    pub fn native_threads(&self) -> &[NonZeroUsize] {
        match &self.native.native_threads[..] {
            [] => std::slice::from_ref(&self.threads),
            counts => counts,
        }
    }
}

fn make_absolute(path: &mut PathBuf) -> io::Result<()> {
    *path = path::absolute(&path)?;
    Ok(())
}

impl Cluster {
    /// How each of the commands that are compared begins: every binary, with every variant.
    pub fn contenders(&self) -> Vec<Vec<String>> {
        let with_variants = |binary: &PathBuf| {
            let binary = binary.display().to_string();
            self.variant.iter().map(move |variant| {
                let words = [binary.as_str(), "run"].into_iter().chain(variant.split_whitespace());
                words.map(String::from).collect()
            })
        };
        self.tessellate.iter().flat_map(with_variants).collect()
    }

    /// What is added to the round trip of local nodes, and the most bytes that each sends a second.
    pub fn link(&self) -> (Option<Duration>, Option<u64>) {
        match self.slow_link {
            true => (Some(Duration::from_millis(1)), Some(200_000_000)),
            false => (self.link_delay, None),
        }
    }

    /// The options of `tessellate run`. `placement` and `memory` count if the command line has none.
    pub fn run_options(&self, placement: Option<&str>, memory: Option<&str>) -> Vec<String> {
        let key = self.key.as_ref().map(|key| key.to_string_lossy());
        let (delay, rate) = self.link();
        let delay = delay.map(|it| humantime::format_duration(it).to_string().replace(' ', ""));
        let rate = rate.map(|it| format!("{}M", it / 1_000_000));
        let flags = [
            ("--nodes", self.hosts.is_none().then_some(self.nodes.as_str())),
            ("--cores-per-node", self.cores_per_node.as_deref()),
            ("--hosts", self.hosts.as_deref()),
            ("--key", key.as_deref()),
            ("--placement", self.placement.as_deref().or(placement)),
            ("--migrate-every", self.migrate_every.as_deref()),
            ("--memory-per-node", self.memory_per_node.as_deref().or(memory)),
            ("--link-delay", delay.as_deref()),
            ("--link-rate", rate.as_deref()),
        ];
        let given = flags.into_iter().filter_map(|(flag, value)| Some([flag, value?]));
        given.flatten().map(String::from).chain(self.extra.iter().cloned()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cluster_options_reach_the_runtime() {
        let passed = |line: &str| {
            Options::parse_from(line.split(' ')).cluster.run_options(None, None).join(" ")
        };
        assert_eq!(
            passed("bench bwa --slow-link -- --consistency sequential"),
            "--nodes 4 --link-delay 1ms --link-rate 200M --consistency sequential"
        );
        assert_eq!(passed("bench --hosts a,b --key /k"), "--hosts a,b --key /k");
    }
}
