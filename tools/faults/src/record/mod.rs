//! Runs a job as an operator would, and writes down what can be seen. It breaks nothing.

mod launcher;
mod notary;
mod pulse;
mod status;
mod workload;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread::{self, JoinHandle};

use anyhow::Result;
use parking_lot::Mutex;
use rustix::process::Signal;

pub use launcher::Launcher;
pub use status::Status;
pub use workload::Workload;

use crate::history::{Event, History, now};
use crate::shell::{self, within};

/// No single step of a recovery may take this long.
pub const PATIENCE_S: f64 = 90.0;
/// Spread over several machines, the assemblers take minutes.
const ASSEMBLY_PATIENCE_S: f64 = 900.0;
const JOB_DIR: &str = "job";

pub struct Setup {
    pub tessellate: PathBuf,
    pub programs: PathBuf,
    /// For the history, and all of the job's files.
    pub directory: PathBuf,
    pub key: PathBuf,
    pub hosts: Vec<String>,
    /// Whether the workers are on this kernel, so that their memory can be read.
    pub is_local: bool,
    pub workload: Workload,
    pub placement: String,
    pub seed: u64,
    pub stdout_is_file: bool,
    /// For `tessellate run`.
    pub options: Vec<String>,
    /// For the workload.
    pub arguments: Vec<String>,
}

pub struct Job {
    pub setup: Setup,
    pub history: History,
    pub launchers: Mutex<Vec<Launcher>>,
    /// The last that was seen.
    pub status: Mutex<Status>,
    /// Where the ledger's pulse threads count.
    pulses: Mutex<Vec<u64>>,
    piped_bytes: AtomicUsize,
    /// Those of them that the program wrote by itself.
    bytes_before_adoption: std::sync::OnceLock<usize>,
    is_closed: AtomicBool,
    watchers: Mutex<Vec<JoinHandle<()>>>,
}

impl Job {
    pub fn start(mut setup: Setup) -> Result<Arc<Job>> {
        fs::create_dir_all(setup.directory.join(workload::WORK))?;
        let history = History::create(&setup.directory)?;
        let native = setup.workload.prepare(&setup.programs, &setup.directory, setup.seed)?;
        history.note(Event::Began { native });
        let notary = (setup.workload == Workload::TalkingLedger).then(notary::open).transpose()?;
        if let Some(listener) = &notary {
            setup.arguments.push(format!("-n{}", listener.local_addr()?.port()));
        }
        let job = Arc::new(Job {
            setup,
            history,
            launchers: Mutex::default(),
            status: Mutex::default(),
            pulses: Mutex::default(),
            piped_bytes: AtomicUsize::new(0),
            bytes_before_adoption: Default::default(),
            is_closed: AtomicBool::new(false),
            watchers: Mutex::default(),
        });
        notary.into_iter().for_each(|listener| job.watch(move |job| notary::serve(job, listener)));
        match job.setup.workload {
            Workload::AdoptedLedger => job.adopt()?,
            _ => job.run(&[])?,
        }
        job.watch(|job| status::watch(job));
        if job.setup.is_local && job.setup.workload.is_ledger() {
            job.watch(|job| pulse::watch(job));
        }
        Ok(job)
    }

    pub fn job_dir(&self) -> PathBuf {
        self.path(JOB_DIR)
    }

    fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.setup.directory.join(name)
    }

    pub fn watch(self: &Arc<Job>, watcher: impl FnOnce(&Arc<Job>) + Send + 'static) {
        let job = self.clone();
        self.watchers.lock().push(thread::spawn(move || watcher(&job)));
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(SeqCst)
    }

    /// `tessellate VERB DIR ARGUMENTS`.
    fn ask(&self, verb: &str, arguments: &[&str], patience_s: f64) -> Result<String> {
        let mut command = Command::new("timeout");
        command.arg(patience_s.to_string()).arg(&self.setup.tessellate);
        shell::run(command.arg(verb).arg(self.job_dir()).args(arguments))
    }

    /// Returns whether it was obeyed.
    pub fn order(&self, verb: &str, arguments: &[&str]) -> bool {
        let refusal = self.ask(verb, arguments, PATIENCE_S).err();
        let note = |why| Event::Refused { command: verb.into(), why: format!("{why:#}") };
        refusal.map(|why| self.history.note(note(why))).is_none()
    }

    pub fn checkpoint(&self) -> bool {
        let asked_at = now();
        let is_confirmed = self.order("checkpoint", &[]);
        if is_confirmed {
            let epoch = self.refresh_status().map(|status| status.epoch);
            self.history.note(Event::Confirmed { asked_at, epoch });
        }
        is_confirmed
    }

    /// Waits for `condition`, or for there to be no launcher. Too long a wait is a hang.
    pub fn expect(&self, what: &str, mut condition: impl FnMut() -> bool) -> bool {
        self.insist(what, PATIENCE_S, || !self.has_launcher() || condition()) && self.has_launcher()
    }

    /// Waits for a checkpoint to be confirmed, or the job to finish. A halt is no excuse.
    pub fn must_commit(&self, what: &str) {
        self.insist(what, PATIENCE_S, || self.has_finished() || self.checkpoint());
    }

    fn insist(&self, what: &str, patience_s: f64, condition: impl FnMut() -> bool) -> bool {
        let came = within(patience_s, condition);
        if !came {
            self.history.note(Event::GaveUp { waiting_for: what.into() });
        }
        came
    }

    /// Tells the ledger to end. The assemblers end by themselves.
    pub fn ask_to_stop(&self) -> Result<()> {
        Ok(File::create(self.path(workload::STOP)).map(drop)?)
    }

    pub fn await_end(&self) {
        let is_ledger = self.setup.workload.is_ledger();
        let patience_s = if is_ledger { PATIENCE_S } else { ASSEMBLY_PATIENCE_S };
        self.insist("every launcher to exit", patience_s, || !self.has_launcher());
    }

    /// Completes the history.
    pub fn close(&self) -> Result<()> {
        for launcher in self.launchers.lock().iter().filter(|launcher| launcher.is_alive()) {
            shell::signal(launcher.pid, Signal::KILL);
        }
        self.is_closed.store(true, SeqCst);
        let watchers = std::mem::take(&mut *self.watchers.lock());
        watchers.into_iter().for_each(|watcher| watcher.join().expect("a panic ends the process"));
        let remains = workload::remains(&self.path(workload::WORK), &self.path(workload::STDOUT))?;
        self.history.note(Event::Ended { remains });
        Ok(())
    }
}
