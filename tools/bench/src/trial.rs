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
const SECOND_OPINIONS: usize = 20;

/// The runs that gave the right answer. A trial ends at the first that does not.
#[derive(Debug, Default, Serialize)]
pub struct Trial {
    pub workload: String,
    pub genome: String,
    pub native_answers: Vec<Answer>,
    pub native: Vec<Usage>,
    /// A list for each contender; run `i` of it followed native run `i`.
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
        tessellate: options.cluster.contenders().iter().map(|_| Vec::new()).collect(),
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
        let Options { repeats, cluster, .. } = self.options;
        self.simulate().context("cannot make the input")?;
        let threads = self.options.native_threads();
        let apart = self.workload.answer_depends_on_threads && threads != self.options.threads;
        let mut answers_apart = Vec::new();
        for repeat in 1..=repeats.get() {
            let known = if apart { &mut answers_apart } else { &mut trial.native_answers };
            trial.native.push(self.native(&format!("native-{repeat}"), threads, known)?);
            for (index, contender) in cluster.contenders().into_iter().enumerate() {
                let name = format!("tessellate{}-{repeat}", index + 1);
                let run = self.on_cluster(&name, contender, &mut trial.native_answers)?;
                trial.tessellate[index].push(run);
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

    /// Runs natively, and adds the answer to `known`.
    fn native(&self, name: &str, threads: NonZeroUsize, known: &mut Vec<Answer>) -> Result<Usage> {
        let mut words =
            self.options.native.native_cores.map_or(Ok(Vec::new()), process::pinned_to)?;
        words.extend(self.command(threads));
        self.in_directory(name, |directory| {
            let (usage, answer) = self.time(&words, directory)?;
            if !known.is_empty() && !self.workload.answer_varies {
                answer.must_match_one_of(known).context("native runs disagree")?;
            }
            known.push(answer);
            Ok(usage)
        })
    }

    fn on_cluster(
        &self,
        name: &str,
        mut words: Vec<String>,
        known: &mut Vec<Answer>,
    ) -> Result<ClusterRun> {
        words.extend(self.options.cluster.run_options());
        words.extend(["--stats", STATS_FILE, "--"].map(String::from));
        words.extend(self.command(self.options.threads));
        self.in_directory(name, |directory| {
            let (Usage { wall_s, .. }, answer) = self.time(&words, directory)?;
            self.verify(&answer, known)?;
            let json = fs::read(directory.join(STATS_FILE)).context("no statistics")?;
            let stats = serde_json::from_slice(&json).context("bad statistics")?;
            Ok(ClusterRun { wall_s, stats, raw_stats: serde_json::from_slice(&json)? })
        })
    }

    /// An answer is right only if a native run gave it. Where those vary, more of them are asked.
    fn verify(&self, answer: &Answer, known: &mut Vec<Answer>) -> Result<()> {
        let opinions = if self.workload.answer_varies { SECOND_OPINIONS } else { 1 };
        while known.len() < opinions {
            if answer.must_match_one_of(known).is_ok() {
                break;
            }
            self.native("native-untimed", self.options.threads, known)?;
        }
        answer.must_match_one_of(known)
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

    fn time(&self, words: &[String], directory: &Path) -> Result<(Usage, Answer)> {
        let usage = process::time(words, directory, &self.options.timeout)?;
        let run = directory.file_name().unwrap_or_default().display();
        eprintln!("{}: {run} {:.2} s", self.workload.name, usage.wall_s);
        Ok((usage, Answer::read(self.workload, |text| self.script(text, directory))?))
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
