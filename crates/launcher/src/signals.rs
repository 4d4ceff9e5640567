//! Signals from outside. Most are the program's; some stop the job so that it can go on later.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;
use std::{process, thread};

use anyhow::Result;
use libc::{SIGCHLD, SIGHUP, SIGINT, SIGPIPE, SIGQUIT, SIGTERM, SIGXFSZ};
use parking_lot::Mutex;
use tessellate_overseer::exit_unfinished;
use tessellate_sys::child::Sent;
use tessellate_sys::inbox::{Inbox, act_by_default};
use tessellate_tasks::ignored_signals;
use tessellate_types::{OWN_FAILURE, Tid};

use crate::board::{Board, SIGNAL_SPREAD};
use crate::order::Operation;
use crate::record::Deposed;
use crate::stopped::Stopped;
use crate::tell_user;

/// Those that ask a process to end.
const ENDING: [i32; 4] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM];

/// A record that is out of reach delays a stop by no more than this.
const RECORD_PATIENCE: Duration = Duration::from_secs(5);

/// The exit status of a job that a scheduler has stopped. Workflow engines try again after it.
pub const STOPPED: u8 = 128 + SIGTERM as u8;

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
        Stopped {
            status,
            at,
            was_adopted,
            job_dir: self.job_dir.clone(),
            prospect: Default::default(),
        }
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
    let before = board.signals.lock().recent();
    let was_killed = before.iter().any(|&signal| is_forced(status, &[signal]));
    let ends = |signal: &i32| ENDING.contains(signal) && !ignored_signals().contains(*signal);
    move || {
        was_killed
            || board.is_stopping()
            || board.signals.lock().recent().iter().skip(before.len()).any(ends)
    }
}

/// A process has one set of pending signals, and so one of each of these. Signals are taken from the
/// inbox only under the listener's lock.
static INBOX: OnceLock<Inbox> = OnceLock::new();
static LISTENER: Mutex<Listener> = Mutex::new(Listener { early: Vec::new(), stage: Stage::Deaf });

struct Listener {
    /// For the program, which has yet to run.
    early: Vec<Sent>,
    stage: Stage,
}

enum Stage {
    /// Each signal does what it does to any process.
    Deaf,
    /// There is nothing to save, and one of these ends the launcher as it would a job.
    Starting(Vec<i32>),
    Holding,
    Running(Arc<Board>, Option<StopRule>),
}

/// Call it before any thread that lasts is started. Until [`listen`], one of `stop_signals` ends the
/// launcher, and most others are kept for the program. With `None`, signals act as ever until [`hold`].
pub fn listen_while_starting(stop_signals: Option<Vec<i32>>) -> Result<()> {
    LISTENER.lock().stage = stop_signals.map_or(Stage::Deaf, Stage::Starting);
    if INBOX.get().is_none() {
        let opened = Inbox::open()?;
        let inbox = INBOX.get_or_init(|| opened);
        thread::Builder::new().name("signals".into()).spawn(|| {
            loop {
                inbox.wait();
                empty(inbox);
            }
        })?;
    }
    Ok(())
}

/// Keeps every signal for [`listen`].
pub fn hold() {
    LISTENER.lock().stage = Stage::Holding;
}

/// The same for one that has come by another way.
pub fn keep(sent: Sent) {
    LISTENER.lock().early.push(sent);
}

/// From now on, signals are for this job.
pub fn listen(board: Arc<Board>, rule: Option<StopRule>) {
    catch_up();
    let mut listener = LISTENER.lock();
    listener.early.drain(..).for_each(|sent| hear(&board, rule.as_ref(), sent));
    listener.stage = Stage::Running(board, rule);
}

/// Returns when all signals that have been sent so far have been dealt with.
pub fn catch_up() {
    if let Some(inbox) = INBOX.get() {
        inbox.await_rare();
        empty(inbox);
    }
}

fn empty(inbox: &Inbox) {
    let Listener { early, stage } = &mut *LISTENER.lock();
    for sent @ Sent { signal, .. } in std::iter::from_fn(|| take_in_order(inbox)).flatten() {
        tessellate_overseer::has_heard(signal);
        match stage {
            // Those come of a write of our own, and that of a child of ours.
            _ if [SIGPIPE, SIGXFSZ].contains(&signal) && sent.sender == process::id() as i32 => {}
            _ if signal == SIGCHLD && sent.code > 0 => {}
            Stage::Running(board, rule) => hear(board, rule.as_ref(), sent),
            Stage::Starting(stop_signals) if stop_signals.contains(&signal) => {
                tell_user("stopped before the job was running");
                exit_unfinished(status_after(signal));
            }
            Stage::Deaf => act_by_default(signal),
            Stage::Starting(_) if ENDING.contains(&signal) => act_by_default(signal),
            Stage::Starting(_) if ignored_signals().contains(signal) => {}
            _ => early.push(sent),
        }
    }
}

/// A suspension comes by a handler, which may wait for a tracer, so `SIGCONT` can overtake it.
fn take_in_order(inbox: &Inbox) -> Option<Vec<Sent>> {
    let first = inbox.take()?;
    let mut all = Vec::new();
    if first.signal == libc::SIGCONT {
        inbox.await_rare();
        all.extend(std::iter::from_fn(|| inbox.take()));
    }
    all.push(first);
    Some(all)
}

fn hear(board: &Arc<Board>, rule: Option<&StopRule>, sent: Sent) {
    let signal = sent.signal;
    if board.job().is_some_and(|job| job.origin().claim_signal(sent)) {
        return;
    }
    match rule.filter(|rule| rule.signals.contains(&signal)) {
        None => board.signal(None, sent),
        Some(rule) if board.begin_stopping(status_after(signal)) => {
            let (board, rule) = (board.clone(), rule.clone());
            thread::spawn(move || stop(&board, &rule, signal));
        }
        Some(rule) if signal == SIGINT && board.has_long_been_stopping() => {
            cut_short(board, rule, signal);
        }
        // One signal may come by several ways.
        Some(_) => {}
    }
}

/// A signal that stops the job may be sent to all of its processes. A forked child must then stop
/// with its parent, and not die.
pub fn pass_to_child(board: Arc<Board>, child: Tid, sent: Sent) {
    let stops = |rule: &StopRule| rule.signals.contains(&sent.signal);
    if !matches!(&LISTENER.lock().stage, Stage::Running(_, Some(rule)) if stops(rule)) {
        return board.signal(Some(child), sent);
    }
    thread::spawn(move || {
        thread::sleep(SIGNAL_SPREAD);
        if !board.is_stopping() {
            board.signal(Some(child), sent);
        }
    });
}

/// Stops the job as a signal would, but with this status. False if it could not be resumed.
pub fn stop_unasked(board: &Board, status: u8) -> bool {
    let rule = match &LISTENER.lock().stage {
        Stage::Running(_, Some(rule)) => rule.clone(),
        _ => return false,
    };
    board.begin_stopping(status).then(|| stop(board, &rule, SIGTERM));
    true
}

/// If the checkpoint is committed, the epoch ends by itself and the order is never answered.
fn stop(board: &Board, rule: &StopRule, signal: i32) {
    // Without a checkpoint the files must be undone, which the driver does once it is free to.
    while board.job().is_none() && board.keeper.record().standing.saved.is_none() {
        thread::sleep(Duration::from_millis(10));
    }
    let Some(job) = board.job() else { return cut_short(board, rule, signal) };
    job.origin().hide_ends_of_input();
    let explain = |why: &anyhow::Error| job.warn(&format!("the stop takes no checkpoint: {why}"));
    if board.check_bystanders(job.origin()).inspect_err(explain).is_ok() {
        if signal == SIGINT {
            tell_user("taking a checkpoint before stopping; Ctrl-C again goes without it");
        }
        let _ = board.order(Operation::Stop).recv();
    }
    job.halt(rule.verdict(board, status_after(signal)).into());
}

fn cut_short(board: &Board, rule: &StopRule, signal: i32) {
    let stopped = rule.verdict(board, status_after(signal));
    let Some(job) = board.job() else {
        if is_deposed(board) {
            tell_user(Deposed);
            exit_unfinished(OWN_FAILURE)
        }
        // Between epochs there is nothing new to save, and a recovery may take too long.
        if stopped.at.is_none() {
            tell_user("warning: the job's files are not undone until the same command is given");
        }
        tell_user(&stopped);
        exit_unfinished(stopped.status)
    };
    job.halt(stopped.into());
}

/// A launcher that was paused may have been replaced, and must not say that the job has stopped.
fn is_deposed(board: &Board) -> bool {
    let (keeper, (answer, answers)) = (board.keeper.clone(), mpsc::channel());
    thread::spawn(move || answer.send(keeper.update(|_| ()).is_err_and(|it| it.is::<Deposed>())));
    answers.recv_timeout(RECORD_PATIENCE).unwrap_or(false)
}
