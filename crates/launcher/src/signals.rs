//! Signals from outside. Most are the program's; some stop the job so that it can go on later.

use std::path::PathBuf;
use std::sync::Arc;
use std::{fmt, process, thread};

use anyhow::Result;
use libc::{
    SIGALRM, SIGCONT, SIGHUP, SIGINT, SIGPIPE, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGWINCH,
};
use signal_hook::iterator::Signals;
use tessellate_origin::ignored_signals;
use tessellate_types::Checkpoint;

use crate::board::{Board, Wish};
use crate::tell_user;

/// What others send to a process in order to tell it something.
const HEARD: [i32; 9] =
    [SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGALRM, SIGTERM, SIGCONT, SIGWINCH];

/// Those of them that ask it to end.
const ENDING: [i32; 4] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM];

/// The exit status of a job that a scheduler has stopped. Workflow engines try again after it.
pub const STOPPED: u8 = 128 + SIGTERM as u8;

/// The job was told to stop, and has.
#[derive(Debug)]
pub struct Stopped {
    pub status: u8,
    at: Option<Checkpoint>,
    job_dir: PathBuf,
    was_adopted: bool,
}

/// For a job that could be resumed.
#[derive(Clone)]
pub struct StopRule {
    pub signals: Vec<i32>,
    pub job_dir: PathBuf,
}

impl StopRule {
    pub fn verdict(&self, board: &Board, status: u8) -> Stopped {
        let record = board.keeper.record();
        let at = record.standing.saved.map(|saved| saved.checkpoint);
        let was_adopted = record.recipe.adopted_spans.is_some();
        Stopped { status, at, was_adopted, job_dir: self.job_dir.clone() }
    }
}

/// What a person has interrupted is not to be tried again by a machine.
fn status_after(signal: i32) -> u8 {
    if [SIGHUP, SIGINT].contains(&signal) { 128 + signal as u8 } else { STOPPED }
}

/// Whether a program that was passed these signals owes `status` to the outside, and not to itself.
/// It may catch one, tidy up, and fail in its own way. `SIGPIPE` is a hang-up without a terminal.
pub fn is_forced(status: u8, passed_on: &[i32]) -> bool {
    let died_of = |signal: i32| i32::from(status) == 128 + signal;
    let is_cause = |&signal: &i32| died_of(signal) || status != 0 && ENDING.contains(&signal);
    died_of(SIGPIPE) || passed_on.iter().any(is_cause)
}

/// For when the program has just ended with `status`. Whoever sends a signal that ends it, or one
/// that would have, expects us to end too.
pub fn is_told_to_end(board: Arc<Board>, status: u8) -> impl Fn() -> bool + Send {
    let before = board.recent_signals();
    let was_killed = before.iter().any(|&signal| is_forced(status, &[signal]));
    let ends = |signal: &i32| ENDING.contains(signal) && !ignored_signals().contains(*signal);
    move || {
        was_killed
            || board.is_stopping()
            || board.recent_signals().iter().skip(before.len()).any(ends)
    }
}

/// Until this is called a signal acts on the launcher itself, whose nodes die with it. From then
/// on it waits for [`listen`].
pub fn catch() -> Result<Signals> {
    Ok(Signals::new(HEARD)?)
}

pub fn listen(mut signals: Signals, board: Arc<Board>, rule: Option<StopRule>) -> Result<()> {
    thread::Builder::new().name("signals".into()).spawn(move || {
        for signal in signals.forever() {
            match rule.clone().filter(|rule| rule.signals.contains(&signal)) {
                None => board.signal(signal),
                Some(rule) if board.begin_stopping(status_after(signal)) => {
                    let board = board.clone();
                    thread::spawn(move || stop(&board, &rule, signal));
                }
                Some(rule) if signal == SIGINT && board.has_long_been_stopping() => {
                    cut_short(&board, &rule, signal);
                }
                // One signal may come by several ways.
                Some(_) => {}
            }
        }
    })?;
    Ok(())
}

/// If the checkpoint is committed, the epoch ends by itself and the order is never answered.
fn stop(board: &Board, rule: &StopRule, signal: i32) {
    let Some(job) = board.job() else { return cut_short(board, rule, signal) };
    if board.check_bystanders(job.origin()).is_ok() {
        if signal == SIGINT {
            tell_user("taking a checkpoint before stopping; Ctrl-C again goes without it");
        }
        let _ = board.order(Wish::Stop).recv();
    }
    job.halt(rule.verdict(board, status_after(signal)).into());
}

fn cut_short(board: &Board, rule: &StopRule, signal: i32) {
    let stopped = rule.verdict(board, status_after(signal));
    let Some(job) = board.job() else {
        // Between epochs there is nothing new to save, and a recovery may take too long.
        tell_user(&stopped);
        process::exit(stopped.status.into())
    };
    job.halt(stopped.into());
}

impl fmt::Display for Stopped {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let job_dir = self.job_dir.display();
        let rerun = if self.was_adopted { "" } else { "the same command or " };
        match self.at {
            Some(at) => write!(
                f,
                "stopped at {at}, in {job_dir}: to go on, run {rerun}`tessellate \
                 resume {job_dir}`; to discard it, `tessellate remove {job_dir}`"
            ),
            None => f.write_str("stopped before any checkpoint: the same command starts afresh"),
        }
    }
}

impl std::error::Error for Stopped {}
