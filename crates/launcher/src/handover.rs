//! What a launcher that holds the record does about deputies: those before it, those after it, or being one.

use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{process, thread};

use anyhow::{Error, Result, anyhow};
use tessellate_sys::thread::try_start;
use tessellate_types::OWN_FAILURE;

use crate::board::{Board, SIGNAL_SPREAD};
use crate::deputy::{self, Commission, Trial, Will};
use crate::order::Operation;
use crate::pool::Pool;
use crate::record::{BEAT, Holder};
use crate::signals::STOPPED;
use crate::{Nodes, Site, host_name, tell_user, warn_user};

/// A call of the program's may be stuck.
const STOP_PATIENCE: Duration = Duration::from_secs(30);
/// After this the job starts, and the answer may come later.
const TRIAL_PATIENCE: Duration = Duration::from_secs(1);
/// The job cannot start before these answers, since it could change what the nodes look at.
const SIGHTING_PATIENCE: Duration = Duration::from_secs(10);
const NO_DEPUTY: &str = "no node will be able to take the job over";

/// Keep what it returns for as long as the job runs.
pub fn arrange(site: &Site, pool: &Pool, board: &Arc<Board>) -> Result<Option<Will>> {
    let Some(job_dir) = &site.job_dir else { return Ok(None) };
    if let Some(commission) = deputy::commission() {
        let board = board.clone();
        thread::Builder::new()
            .name("office".into())
            .spawn(move || heed_requests(commission, &board))?;
    } else if let Err(error) = deputy::catch_up_on_log(job_dir) {
        warn_user(&format!("cannot pass on what a standby may have printed: {error}"));
    }
    let will = pool.trial().map(|trial| {
        let mut will = trial.succession.leave_brief(site, &board.keeper.record().recipe)?;
        will.note_sightings(|| trial.sightings(SIGHTING_PATIENCE)).map(|()| will)
    });
    let warn = |error| warn_user(&format!("{NO_DEPUTY}: {error:#}"));
    let will = will.and_then(|it| it.map_err(warn).ok());
    let has_checkpoints = board.keeper.record().recipe.checkpoint_every.is_some();
    if let Some(trial) =
        pool.trial().filter(|_| will.is_some() && has_checkpoints && !site.is_standby)
    {
        within(TRIAL_PATIENCE, || warn_if_none_could(trial));
    }
    Ok(will)
}

fn warn_if_none_could(trial: Trial) {
    let reasons: Option<Vec<_>> = trial.answers().map(|it| it?.err()).collect();
    if let Some(first) = reasons.iter().flatten().next() {
        warn_user(&format!("{NO_DEPUTY}: {first}; if it needs no standby, add --no-standby"));
    }
}

/// The work goes on after that.
fn within<T: Send + 'static>(
    time: Duration,
    work: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let (tell, told) = mpsc::channel();
    try_start("trial", move || drop(tell.send(work()))).ok()?;
    told.recv_timeout(time).ok()
}

/// For a launcher whose job has halted. If it is a deputy that lacked a path which another node has,
/// it ends as if its machine were lost.
pub fn pass_on_if_possible(will: &mut Will, pool: &Pool, why: &Error) {
    if will.insist_on_doubted()
        && let Some(trial) = pool.trial()
        && within(STOP_PATIENCE, move || trial.answers().any(|it| it == Some(Ok(())))) == Some(true)
        && will.leave_standing().is_ok()
    {
        tell_user(format_args!("{why:#}"));
        tell_user(format_args!(
            "another node shares that, so {} leaves the job to it",
            host_name()
        ));
        process::exit(OWN_FAILURE.into())
    }
}

/// For a launcher whose job has stopped. If it is a deputy, and a standing daemon got the same `SIGTERM`,
/// that was for its node's service and not for the job. It then ends as if its machine were lost.
pub fn pass_on_if_shut_down(will: &mut Will, pool: &Pool, board: &Board) {
    let Some(since) = board.earliest_time_of_signal().map(|it| it.elapsed()) else { return };
    let came_with_it = |ago: Duration| since.abs_diff(ago) <= 2 * SIGNAL_SPREAD;
    if deputy::commission().is_some()
        && matches!(pool.nodes(), Nodes::Hosts { .. })
        && board.status_after_stop() == Some(STOPPED)
        && pool.posts().any(|(_, post)| post.warned().is_some_and(came_with_it))
        && will.leave_standing().is_ok()
        && board.keeper.update(|record| record.holder = Some(Holder::this())).is_ok()
    {
        tell_user(format_args!(
            "{} is shutting down, so it leaves the job to another",
            host_name()
        ));
        process::exit(OWN_FAILURE.into())
    }
}

/// Leaves the job at its last checkpoint, since the user's script may have done anything to its files
/// by now. It takes another only if the job could not go back to that one.
fn heed_requests(commission: &Commission, board: &Board) {
    let mut last = commission.first_request.clone();
    loop {
        thread::sleep(BEAT / 10);
        let request = commission.request();
        if request.is_none() || std::mem::replace(&mut last, request) == last {
            continue;
        }
        match board.job() {
            // Its end is being recorded.
            Some(job) if job.exit_status.get().is_some() => continue,
            Some(job) if !job.origin().can_go_back() => job.origin().doubt_outputs(),
            _ => break,
        }
        let _ = board.order(Operation::Checkpoint).recv();
        // Whoever asked may have given up meanwhile.
        last = commission.request();
    }
    tell_user("another launcher has asked for the job");
    if let Some(job) = board.job() {
        board.begin_stopping(STOPPED);
        job.halt(anyhow!("it is making way"));
        thread::sleep(STOP_PATIENCE);
    }
    process::exit(OWN_FAILURE.into())
}
