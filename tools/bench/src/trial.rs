//! One workload from start to end: simulate its data, then run each side in turn.

use std::fs;
use std::num::NonZeroUsize;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use tessellate_harness::Stats;

use crate::answer::Answer;
use crate::options::Options;
use crate::process::{self, Usage};
use crate::workload::{Input, Workload};

const DATA: &str = "data";
const STATS_FILE: &str = "stats.json";

/// The runs that gave the right answer. A trial ends at the first that does not.
#[derive(Debug, Default, Serialize)]
pub struct Trial {
    pub workload: String,
    pub genome: String,
    pub answer: Option<Answer>,
    pub native: Vec<Usage>,
    /// A list for each binary; run `i` of it followed native run `i`.
    pub tessellate: Vec<Vec<ClusterRun>>,
    pub failure: Option<String>,
}

#[derive(Debug, Serialize)]
pub struct ClusterRun {
    /// The whole command, with the start and end of local nodes.
    pub wall_s: f64,
    #[serde(skip)]
    pub stats: Stats,
    /// All that `--stats` wrote, including fields that we do not know.
    #[serde(rename = "stats")]
    raw_stats: serde_json::Value,
}

pub fn run(workload: &Workload, options: &Options) -> Trial {
    let input = options.input(workload);
    let mut trial = Trial {
        workload: workload.name.clone(),
        genome: input.genome.clone(),
        tessellate: options.cluster.tessellate.iter().map(|_| Vec::new()).collect(),
        ..Trial::default()
    };
    if let Err(error) = run_in_scratch(workload, input, options, &mut trial) {
        eprintln!("{}: FAILED: {error:#}", workload.name);
        trial.failure = Some(format!("{error:#}"));
    }
    trial
}

fn run_in_scratch(
    workload: &Workload,
    input: Input,
    options: &Options,
    trial: &mut Trial,
) -> Result<()> {
    let prefix = format!("tessellate-bench-{}-", workload.name);
    let mut scratch = tempfile::Builder::new().prefix(&prefix).tempdir_in(&options.scratch)?;
    let bench = Bench { workload, input, options, root: scratch.path() };
    let result = bench.run(trial);
    scratch.disable_cleanup(result.is_err());
    result
}

struct Bench<'a> {
    workload: &'a Workload,
    input: Input,
    options: &'a Options,
    root: &'a Path,
}

impl Bench<'_> {
    fn run(&self, trial: &mut Trial) -> Result<()> {
        let Options { repeats, threads, cluster, .. } = self.options;
        self.simulate().context("cannot make the input")?;
        // With other threads on the native side, some programs need a native run of their own to
        // say what the cluster's answer must be.
        let apart =
            self.workload.answer_depends_on_threads && self.options.native_threads() != *threads;
        let (mut native_answer, mut reference_answer) = (None, None);
        if apart {
            self.native("reference", *threads, &mut reference_answer)?;
        }
        for repeat in 1..=repeats.get() {
            let name = format!("native-{repeat}");
            trial.native.push(self.native(
                &name,
                self.options.native_threads(),
                &mut native_answer,
            )?);
            trial.answer = reference_answer.clone().or(native_answer.clone());
            for (index, binary) in cluster.tessellate.iter().enumerate() {
                let name = format!("tessellate{}-{repeat}", index + 1);
                trial.tessellate[index].push(self.on_cluster(&name, binary, &mut trial.answer)?);
            }
        }
        Ok(())
    }

    fn simulate(&self) -> Result<()> {
        let (Input { genome, reads, .. }, seed) = (&self.input, self.options.seed);
        let data = self.root.join(DATA);
        fs::create_dir(&data)?;
        let simulate =
            format!("simreads -o g -s {seed} -g {genome} {} {reads}", self.workload.reads);
        self.script(&simulate, &data)?;
        self.script(&self.workload.prepare, &data).map(drop)
    }

    fn native(
        &self,
        name: &str,
        threads: NonZeroUsize,
        expected: &mut Option<Answer>,
    ) -> Result<Usage> {
        let mut words =
            self.options.native.native_cores.map_or(Ok(Vec::new()), process::pinned_to)?;
        words.extend(self.command(threads));
        self.in_directory(name, |directory| self.checked(&words, directory, expected))
    }

    fn on_cluster(
        &self,
        name: &str,
        binary: &Path,
        expected: &mut Option<Answer>,
    ) -> Result<ClusterRun> {
        let mut words = vec![binary.display().to_string(), "run".into()];
        words.extend(self.options.cluster.run_options());
        words.extend(["--stats", STATS_FILE, "--"].map(String::from));
        words.extend(self.command(self.options.threads));
        self.in_directory(name, |directory| {
            let wall_s = self.checked(&words, directory, expected)?.wall_s;
            let json = fs::read(directory.join(STATS_FILE)).context("no statistics")?;
            let stats = serde_json::from_slice(&json).context("bad statistics")?;
            Ok(ClusterRun { wall_s, stats, raw_stats: serde_json::from_slice(&json)? })
        })
    }

    /// Gives a run a new directory with only the input in it, so that it cannot pass on another
    /// run's output. The first native run's stays, for comparing with a failed one.
    fn in_directory<T>(&self, name: &str, run: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
        let directory = self.root.join(name);
        fs::create_dir(&directory)?;
        for file in fs::read_dir(self.root.join(DATA))? {
            let file = file?;
            fs::hard_link(file.path(), directory.join(file.file_name()))?;
        }
        let result = run(&directory).with_context(|| directory.display().to_string())?;
        if name != "native-1" {
            fs::remove_dir_all(&directory)?;
        }
        Ok(result)
    }

    /// Times a command. Its answer must be the expected one, or becomes it if there is none yet.
    fn checked(
        &self,
        words: &[String],
        directory: &Path,
        expected: &mut Option<Answer>,
    ) -> Result<Usage> {
        let usage = process::time(words, directory, &self.options.timeout)?;
        let answer = Answer::read(self.workload, |text| self.script(text, directory))?;
        answer.must_match(expected.get_or_insert_with(|| answer.clone()))?;
        let run = directory.file_name().unwrap_or_default().display();
        eprintln!("{}: {run} {:.2} s", self.workload.name, usage.wall_s);
        Ok(usage)
    }

    fn command(&self, threads: NonZeroUsize) -> Vec<String> {
        let parts = [&self.workload.command, &self.input.arguments, &self.options.program_args];
        let words = parts.into_iter().flat_map(|part| part.split_whitespace());
        words.map(|word| self.fill_in(word).replace("{threads}", &threads.to_string())).collect()
    }

    fn script(&self, text: &str, directory: &Path) -> Result<String> {
        let Options { programs, timeout, .. } = self.options;
        process::script(&self.fill_in(text), directory, programs, timeout)
    }

    fn fill_in(&self, template: &str) -> String {
        let programs = self.options.programs.to_string_lossy();
        template.replace("{genome}", &self.input.genome).replace("{programs}", &programs)
    }
}
