//! The programs that are run, and what they leave behind.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use clap::ValueEnum;
use walkdir::WalkDir;

use crate::history::{FNV_START, Remains, fnv};
use crate::shell;

/// These are in a trial's directory. The program runs in `WORK`.
pub const WORK: &str = "work";
pub const STDOUT: &str = "stdout";
pub const STOP: &str = "stop";

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Workload {
    /// Checks itself, and runs until it is told to stop
    Ledger,
    /// The same, with a thread on each node that never enters the kernel
    SpinningLedger,
    /// The same, with a thread on each node that is nearly always in a system call
    CallingLedger,
    /// The same, with forked children that run beside it
    ForkingLedger,
    /// The same, with reads so large that each node makes them itself
    ReadingLedger,
    /// The same, with connections to a server outside the job
    TalkingLedger,
    /// The same, started natively and then adopted
    AdoptedLedger,
    /// Holds state of every kind, at its limits, and checks that it looks the same
    Inventory,
    /// Commits to SQLite databases, and checks them
    Sqlite,
    Standin,
    Skesa,
}

impl Workload {
    /// Whether it checks itself, reports as the ledger does, and runs until it is told to stop.
    pub fn is_ledger(self) -> bool {
        !matches!(self, Workload::Standin | Workload::Skesa)
    }

    pub fn command(self, programs: &Path, nodes: usize) -> Vec<String> {
        let programs = programs.display();
        let line = match self {
            Workload::Ledger | Workload::AdoptedLedger | Workload::TalkingLedger => {
                format!("{programs}/ledger -u ../{STOP} -p {nodes}")
            }
            Workload::SpinningLedger => format!("{programs}/ledger -u ../{STOP} -p {nodes} -s"),
            Workload::CallingLedger => format!("{programs}/ledger -u ../{STOP} -p {nodes} -c"),
            Workload::ForkingLedger => format!("{programs}/ledger -u ../{STOP} -p {nodes} -f"),
            Workload::ReadingLedger => format!("{programs}/ledger -u ../{STOP} -p {nodes} -a"),
            Workload::Inventory => format!("{programs}/inventory ../{STOP}"),
            Workload::Sqlite => format!("{programs}/database.py ../{STOP}"),
            Workload::Standin => format!("{programs}/standin -d 64 -t 8 ../g_1.fq ../g_2.fq"),
            Workload::Skesa => "skesa --reads ../g_1.fq,../g_2.fq --cores 4 --memory 24 --steps 3 \
                 --contigs_out o.fa"
                .into(),
        };
        line.split_whitespace().map(String::from).collect()
    }

    /// Simulates an assembler's reads, and runs it natively for the right answer.
    pub fn prepare(self, programs: &Path, trial: &Path, seed: u64) -> Result<Option<Remains>> {
        let reads = match self {
            Workload::Standin => "-g 50k -l 250 -i 600 -e 10000",
            Workload::Skesa => "-g 10k -c 30",
            _ => return Ok(None),
        };
        let simulate = format!("{}/simreads -o g -s {seed} {reads}", programs.display());
        shell::run(shell::script(&simulate).current_dir(trial))?;

        let (native, command) = (trial.join("native"), self.command(programs, 0));
        let stdout = trial.join("native.stdout");
        fs::create_dir(&native)?;
        let mut run = Command::new(&command[0]);
        shell::run(run.args(&command[1..]).current_dir(&native).stdout(File::create(&stdout)?))?;
        remains(&native, &stdout).map(Some)
    }
}

pub fn remains(work: &Path, stdout: &Path) -> Result<Remains> {
    let text = |path: &Path| fs::read(path).ok().map(|it| String::from_utf8_lossy(&it).into());
    let journal = text(&work.join("journal")).unwrap_or_default();
    let mut remains = Remains { journal, stdout: text(stdout), ..Remains::default() };
    for entry in WalkDir::new(work).min_depth(1) {
        let path = entry?.into_path();
        let content = path.is_file().then(|| fs::read(&path)).transpose()?;
        let hash = content.map(|bytes| format!("{:016x}", fnv(FNV_START, &bytes)));
        remains.tree.insert(path.strip_prefix(work)?.display().to_string(), hash);
    }
    Ok(remains)
}
