//! One workload from start to end: simulate its data, then run each side in turn.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::Value;
use tessellate_harness::Stats;

use crate::answer::Answer;
use crate::hardware::Hardware;
use crate::milestones::Milestone;
use crate::options::Options;
use crate::phase_table;
use crate::phases::{PhaseFigures, Timeline};
use crate::process::{self, TimedOut, Usage};
use crate::workload::{Input, Workload};

const DATA: &str = "data";
const STATS_FILE: &str = "stats.json";
const REPORT_FILE: &str = "report.html";
const SECOND_OPINIONS: usize = 20;

/// The runs that gave the right answer. A trial ends at the first that does not.
#[derive(Debug, Default, Serialize)]
pub struct Trial {
    pub workload: String,
    pub genome: String,
    pub unit: String,
    pub native_answers: Vec<Answer>,
    pub native_threads: usize,
    pub native: Vec<Usage>,
    /// A list for each contender; run `i` of it followed native run `i`, unless one is reused.
    pub tessellate: Vec<Vec<ClusterRun>>,
    pub failure: Option<String>,
}

#[derive(Debug, Serialize)]
pub struct ClusterRun {
    /// The whole command, with the start and end of local nodes.
    pub wall_s: f64,
    pub measured: Vec<f64>,
    pub phases: Vec<PhaseFigures>,
    #[serde(skip)]
    pub stats: Stats,
    /// All that `--stats` wrote, including fields that we do not know.
    #[serde(rename = "stats")]
    raw_stats: Value,
}

pub fn run(workload: &Workload, options: &Options, hardware: Option<Hardware>) -> Trial {
    let input = options.input(workload);
    let mut trial = Trial {
        workload: workload.name.clone(),
        genome: input.genome.clone(),
        unit: workload.unit().into(),
        tessellate: options.cluster.contenders().iter().map(|_| Vec::new()).collect(),
        ..Trial::default()
    };
    if let Err(error) = run_in_scratch(workload, input, options, hardware, &mut trial) {
        eprintln!("{}: FAILED: {error:#}", workload.name);
        trial.failure = Some(format!("{error:#}"));
    }
    trial
}

fn run_in_scratch(
    workload: &Workload,
    input: Input,
    options: &Options,
    hardware: Option<Hardware>,
    trial: &mut Trial,
) -> Result<()> {
    let prefix = format!("tessellate-bench-{}-", workload.name);
    let mut scratch = tempfile::Builder::new().prefix(&prefix).tempdir_in(&options.scratch)?;
    let data = match options.reuse {
        Some(_) => options.scratch.join(kept_name(workload, &input, options)),
        None => scratch.path().join(DATA),
    };
    let bench = Bench { workload, input, options, hardware, root: scratch.path(), data };
    let result = bench.run(trial);
    scratch.disable_cleanup(result.is_err());
    result
}

/// It differs whenever the input or the native run would.
fn kept_name(workload: &Workload, input: &Input, options: &Options) -> String {
    let Options { seed, program_args, native, phases, .. } = options;
    let mut hasher = DefaultHasher::new();
    let threads = options.native_threads();
    format!("{:?}", (workload, input, seed, program_args, threads, native.native_cores, phases))
        .hash(&mut hasher);
    format!("{}-{:016x}", workload.name, hasher.finish())
}

struct Bench<'a> {
    workload: &'a Workload,
    input: Input,
    options: &'a Options,
    /// Known if phases are to be shown.
    hardware: Option<Hardware>,
    root: &'a Path,
    data: PathBuf,
}

impl Bench<'_> {
    fn run(&self, trial: &mut Trial) -> Result<()> {
        let Options { repeats, cluster, .. } = self.options;
        let (threads, usage, answers) = self.prepare()?;
        trial.native_threads = threads.get();
        trial.native.push(usage);
        let apart = self.workload.answer_depends_on_threads && threads != self.options.threads;
        let mut answers_apart = Vec::new();
        *(if apart { &mut answers_apart } else { &mut trial.native_answers }) = answers;
        for repeat in 1..=repeats.get() {
            let known = if apart { &mut answers_apart } else { &mut trial.native_answers };
            if repeat > 1 && self.options.reuse.is_none() {
                trial.native.push(self.native(&format!("native-{repeat}"), threads, known)?);
            }
            let native = trial.native.last().expect("the first has been made");
            for (index, contender) in cluster.contenders().into_iter().enumerate() {
                let name = format!("tessellate{}-{repeat}", index + 1);
                let run = self.on_cluster(&name, contender, native, &mut trial.native_answers)?;
                trial.tessellate[index].push(run);
            }
        }
        Ok(())
    }

    /// Makes the input and the first native run, at the best thread count, unless they have been kept.
    fn prepare(&self) -> Result<(NonZeroUsize, Usage, Vec<Answer>)> {
        let kept = self.data.with_extension("json");
        if !kept.exists() || !self.data.exists() {
            self.simulate().context("cannot make the input")?;
        }
        if let Ok(json) = fs::read(&kept) {
            return Ok(serde_json::from_slice(&json)?);
        }
        let mut runs = Vec::new();
        for &threads in self.options.native_threads() {
            let name =
                if runs.is_empty() { "native-1".into() } else { format!("native-{threads}t") };
            let mut known = Vec::new();
            runs.push((threads, self.native(&name, threads, &mut known)?, known));
        }
        let best = runs.into_iter().min_by(|a, b| a.1.wall_s.total_cmp(&b.1.wall_s));
        let best = best.expect("there is a thread count");
        fs::write(kept, serde_json::to_vec(&best)?)?;
        Ok(best)
    }

    fn simulate(&self) -> Result<()> {
        let (Input { genome, reads, .. }, seed) = (&self.input, self.options.seed);
        fs::create_dir_all(&self.data)?;
        if let Some(usual) = &self.workload.reads {
            self.script(
                &format!("simreads -o g -s {seed} -g {genome} {usual} {reads}"),
                &self.data,
            )?;
        }
        self.script(&self.workload.prepare, &self.data).map(drop)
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
        native: &Usage,
        known: &mut Vec<Answer>,
    ) -> Result<ClusterRun> {
        let binary = words[0].clone();
        let memory = self.input.memory_per_node.as_deref();
        words.extend(self.options.cluster.run_options(self.workload.placement.as_deref(), memory));
        if self.options.phases {
            let job = self.root.join(format!("{name}.job")).display().to_string();
            words.extend(["--job-dir", &job, "--report", REPORT_FILE].map(String::from));
        }
        words.extend(["--stats", STATS_FILE, "--"].map(String::from));
        words.extend(self.command(self.options.threads));
        self.in_directory(name, |directory| {
            let phases = |run: &[Milestone], title: &str| {
                let Some(hardware) = self.hardware else { return anyhow::Ok(Vec::new()) };
                let phases =
                    self.timeline(&binary, directory)?.divide(run, &native.milestones, hardware);
                phase_table::print(&format!("{}, {name}{title}", self.workload.name), &phases);
                Ok(phases)
            };
            let timed = self.time(&words, directory);
            if let Some(stopped) = timed.as_ref().err().and_then(|it| it.downcast_ref::<TimedOut>())
            {
                phases(&stopped.milestones, ", STOPPED in its last phase")
                    .context(stopped.to_string())?;
            }
            let (Usage { wall_s, measured, milestones, .. }, answer) = timed?;
            self.verify(&answer, known)?;
            let phases = phases(&milestones, "")?;
            let json = fs::read(directory.join(STATS_FILE)).context("no statistics")?;
            let stats = serde_json::from_slice(&json).context("bad statistics")?;
            let raw_stats = serde_json::from_slice(&json)?;
            Ok(ClusterRun { wall_s, measured, phases, stats, raw_stats })
        })
    }

    fn timeline(&self, binary: &str, directory: &Path) -> Result<Timeline> {
        let report = Command::new(binary)
            .args(["report", REPORT_FILE, "--json"])
            .current_dir(directory)
            .output()?;
        let mut timeline: Timeline = serde_json::from_slice(&report.stdout).context("no report")?;
        // A job that was stopped may have none.
        let stats: Value =
            serde_json::from_slice(&fs::read(directory.join(STATS_FILE))?).unwrap_or_default();
        let checkpoints = stats["checkpoints"].as_array().into_iter().flatten();
        timeline.checkpoint_bytes =
            checkpoints.filter_map(|it| it["written_bytes"].as_f64()).collect();
        Ok(timeline)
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
        link_tree(&self.data, &directory)?;
        let result = run(&directory).with_context(|| directory.display().to_string())?;
        if name != "native-1" {
            fs::remove_dir_all(&directory)?;
        }
        Ok(result)
    }

    fn time(&self, words: &[String], directory: &Path) -> Result<(Usage, Answer)> {
        let phases = self.options.phases.then_some(&self.workload.phases[..]);
        let mut usage = process::time(words, directory, &self.options.timeout, phases)?;
        if let Some(measure) = &self.workload.measure {
            let text = self.script(&measure.script, directory)?;
            let numbers: Result<_, _> = text.split(' ').map(str::parse).collect();
            usage.measured = numbers.with_context(|| format!("not a measurement: {text:?}"))?;
        }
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

fn link_tree(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => link_tree(&entry.path(), &to.join(entry.file_name()))?,
            false => fs::hard_link(entry.path(), to.join(entry.file_name()))?,
        }
    }
    Ok(())
}
