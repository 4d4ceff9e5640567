//! Signals from outside. Most are the program's; some stop the job so that it can go on later.

use std::path::PathBuf;
use std::sync::Arc;
use std::{fmt, process, thread};

use anyhow::Result;
use libc::{SIGALRM, SIGCONT, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGWINCH};
use signal_hook::iterator::Signals;
use tessellate_types::Checkpoint;

use crate::board::{Board, Wish};
use crate::tell_user;

/// What others send to a process in order to tell it something.
const HEARD: [i32; 9] =
    [SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGALRM, SIGTERM, SIGCONT, SIGWINCH];

/// The exit status of a stopped job, whatever the signal. Workflow engines try again after it.
pub const STOPPED: u8 = 128 + SIGTERM as u8;

/// The job was told to stop, and has.
#[derive(Debug)]
pub struct Stopped {
    at: Option<Checkpoint>,
    job_dir: PathBuf,
}

/// For a job that could be resumed.
#[derive(Clone)]
pub struct StopRule {
    pub signals: Vec<i32>,
    pub job_dir: PathBuf,
}

impl StopRule {
    pub fn verdict(&self, board: &Board) -> Stopped {
        let at = board.keeper.record().standing.saved.map(|saved| saved.checkpoint);
        Stopped { at, job_dir: self.job_dir.clone() }
    }
}

/// Until this is called a signal acts on the launcher itself, whose nodes die with it.
pub fn listen(board: Arc<Board>, rule: Option<StopRule>) -> Result<()> {
    let mut signals = Signals::new(HEARD)?;
    thread::Builder::new().name("signals".into()).spawn(move || {
        for signal in signals.forever() {
            match rule.clone().filter(|rule| rule.signals.contains(&signal)) {
                None => board.signal(signal),
                // A scheduler's signal may come by several ways.
                Some(_) if !board.begin_stopping() => {}
                Some(rule) => {
                    let board = board.clone();
                    thread::spawn(move || stop(&board, &rule));
                }
            }
        }
    })?;
    Ok(())
}

/// If the checkpoint is committed, the epoch ends by itself and the order is never answered.
fn stop(board: &Board, rule: &StopRule) {
    let Some(job) = board.job() else {
        // Between epochs there is nothing new to save, and a recovery may take too long.
        tell_user(rule.verdict(board));
        process::exit(STOPPED.into())
    };
    if board.check_bystanders(job.origin()).is_ok() {
        let _ = board.order(Wish::Stop).recv();
    }
    job.halt(rule.verdict(board).into());
}

impl fmt::Display for Stopped {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let job_dir = self.job_dir.display();
        match self.at {
            Some(at) => write!(f, "stopped at {at}, in {job_dir}: run the same command to go on"),
            None => f.write_str("stopped before any checkpoint: the same command starts afresh"),
        }
    }
}

impl std::error::Error for Stopped {}
