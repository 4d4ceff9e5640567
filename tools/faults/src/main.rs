//! Three parts that know little of each other: [`record`] runs a job and writes a [`history`],
//! [`inject`] breaks machines meanwhile, and [`mod@check`] holds the history against the promises.

mod campaign;
mod check;
mod fault;
mod history;
mod inject;
mod observe;
mod record;
mod shell;

use std::os::unix::process::CommandExt;
use std::path::{self, Path, PathBuf};
use std::process::{self, ExitCode};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser, ValueEnum};
use tessellate_harness::tessellate_binary;

use fault::Fault;
use history::{Entry, Event, History};
use inject::Tree;
use record::{Setup, Workload};

/// Set once we are in namespaces of our own.
const SANDBOXED: &str = "TESSELLATE_FAULTS_SANDBOXED";

/// Runs jobs while machines fail, and checks what they did against docs/promises.md.
#[derive(Parser)]
enum Command {
    /// Make clusters on this host, and break them
    Campaign(Campaign),
    /// Record and check one job on running nodes, which something else breaks
    Observe(Observe),
    /// Check a recorded job again
    Check {
        directory: PathBuf,
        /// What was done to its nodes, in lines of `UNIX-TIME FAULT [second]`. Without it, every
        /// stall may last 20 s and no launcher may be lost
        #[arg(long, value_name = "FILE")]
        faults: Option<PathBuf>,
    },
}

#[derive(Args)]
struct Common {
    /// A new directory for the record, and for the jobs' files
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// Where `ledger`, `standin` and `simreads` are
    #[arg(long, value_name = "DIR", default_value = "target/workloads")]
    programs: PathBuf,
    #[arg(long, default_value = "1")]
    seed: u64,
}

#[derive(Args)]
struct Campaign {
    #[command(flatten)]
    common: Common,
    #[arg(long, default_value = "77")]
    trials: u64,
    /// Run only these of them
    #[arg(long, value_name = "TRIAL,...", value_delimiter = ',')]
    only: Vec<u64>,
    /// Trials at once
    #[arg(long, default_value = "8")]
    jobs: usize,
    #[arg(long, default_value = "5")]
    faults_per_trial: usize,
    /// [default: all]
    #[arg(long, value_delimiter = ',')]
    kinds: Vec<Fault>,
    /// Taken in turn
    #[arg(long, value_delimiter = ',')]
    #[arg(
        default_value = "ledger,ledger,standin,ledger,spinning-ledger,ledger,skesa,ledger,inventory,sqlite,inventory,\
            forking-ledger,reading-ledger,talking-ledger,adopted-ledger,forking-ledger"
    )]
    workloads: Vec<Workload>,
    /// Taken in turn
    #[arg(long, value_delimiter = ',', default_value = "spread,auto,restless")]
    placements: Vec<String>,
    /// Taken in turn
    #[arg(long, value_delimiter = ',', default_value = "flat,deep,flat,flat,deep")]
    trees: Vec<Tree>,
    /// Use loopback and plain directories. It needs no root, and leaves out some kinds of fault
    #[arg(long)]
    no_sandbox: bool,
    /// Keep the files of trials that pass, too
    #[arg(long)]
    keep: bool,
    /// More options for `tessellate run`, such as `--consistency sequential`
    #[arg(last = true)]
    options: Vec<String>,
}

#[derive(Args)]
struct Observe {
    #[command(flatten)]
    common: Common,
    #[arg(long, value_name = "H[:PORT],...", value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[arg(long, default_value = "ledger")]
    workload: Workload,
    #[arg(long, default_value = "spread")]
    placement: String,
    /// How long the ledger runs, or the most that an assembler may take
    #[arg(long, default_value = "300")]
    seconds: f64,
    /// Make standard output a file, not a pipe
    #[arg(long)]
    stdout_to_file: bool,
    /// For `tessellate run`
    #[arg(last = true, default_value = "--checkpoint-every=5s")]
    options: Vec<String>,
}

fn main() -> Result<ExitCode> {
    let passed = match Command::parse() {
        Command::Campaign(arguments) => campaign(arguments)?,
        Command::Observe(arguments) => observe(arguments)?,
        Command::Check { directory, faults } => check(&directory, faults.as_deref())?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn campaign(arguments: Campaign) -> Result<bool> {
    let Campaign { common, trials, only, mut kinds, workloads, no_sandbox, .. } = arguments;
    if !no_sandbox {
        enter_sandbox()?;
    }
    if kinds.is_empty() {
        kinds
            .extend(Fault::value_variants().iter().filter(|it| !no_sandbox || !it.needs_sandbox()));
    }
    let mut dealer = inject::Dealer::new(common.seed, kinds);
    let plan = |number| {
        let (workload, tree) = (in_turn(&workloads, number), in_turn(&arguments.trees, number));
        let placement = in_turn(&arguments.placements, number);
        dealer.plan(number, workload, placement, tree, arguments.faults_per_trial)
    };
    let mut plans: Vec<_> = (0..trials).map(plan).collect();
    plans.retain(|plan| only.is_empty() || only.contains(&plan.number));

    let (tessellate, programs) = (tessellate_binary()?, path::absolute(common.programs)?);
    let bed =
        inject::Bed { tessellate, programs, is_sandboxed: !no_sandbox, options: arguments.options };
    let directory = path::absolute(common.directory)?;
    Ok(campaign::run(&bed, plans, arguments.jobs, &directory, arguments.keep))
}

fn in_turn<T: Clone>(choices: &[T], trial: u64) -> T {
    choices[trial as usize % choices.len()].clone()
}

/// Starts again in new namespaces, so that no process, mount or network outlives the campaign.
fn enter_sandbox() -> Result<()> {
    if env::var_os(SANDBOXED).is_some() {
        let prepare = "mount -t tmpfs none /run; ip link set lo up";
        return shell::run(&mut shell::script(prepare)).map(drop);
    }
    ensure!(rustix::process::geteuid().is_root(), "run as root, or with --no-sandbox");
    let mut unshare = process::Command::new("unshare");
    unshare.args(["--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]);
    // The first process must reap the workers of daemons that were killed.
    unshare.args(["bash", "-c", "\"$@\" & wait $!", "init"]).arg(env::current_exe()?);
    Err(unshare.args(env::args_os().skip(1)).env(SANDBOXED, "1").exec()).context("unshare")
}

fn observe(arguments: Observe) -> Result<bool> {
    let Observe { common, hosts, key, workload, placement, seconds, stdout_to_file, options } =
        arguments;
    let setup = Setup {
        tessellate: tessellate_binary()?,
        programs: path::absolute(common.programs)?,
        directory: path::absolute(&common.directory)?,
        key: path::absolute(key)?,
        hosts,
        is_local: false,
        workload,
        placement,
        seed: common.seed,
        stdout_is_file: stdout_to_file,
        arguments: Vec::new(),
        options,
    };
    observe::observe(setup, seconds)?;
    check(&common.directory, None)
}

fn check(directory: &Path, faults: Option<&Path>) -> Result<bool> {
    let mut history = History::load(directory)?;
    for line in faults.map(fs::read_to_string).transpose()?.unwrap_or_default().lines() {
        history.push(parse_fault(line).with_context(|| format!("not a fault: {line:?}"))?);
    }
    history.sort_by(|a, b| a.at.total_cmp(&b.at));
    let report = check::check(&history);
    println!("{report}");
    Ok(report.passed())
}

fn parse_fault(line: &str) -> Option<Entry> {
    let mut words = line.split_whitespace();
    let (at, fault) = (words.next()?.parse().ok()?, Fault::from_str(words.next()?, false).ok()?);
    let is_second = words.next() == Some("second");
    Some(Entry { at, event: Event::Struck { fault, target: String::new(), is_second } })
}
