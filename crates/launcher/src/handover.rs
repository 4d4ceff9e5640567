//! What a launcher that holds the record does about deputies: those before it, those after it, or being one.

use std::sync::Arc;
use std::time::Duration;
use std::{process, thread};

use anyhow::{Result, anyhow};
use tessellate_types::OWN_FAILURE;

use crate::board::Board;
use crate::deputy::{self, Commission, Will};
use crate::order::Operation;
use crate::pool::Pool;
use crate::record::BEAT;
use crate::signals::STOPPED;
use crate::{Site, tell_user, warn_user};

/// A call of the program's may be stuck.
const STOP_PATIENCE: Duration = Duration::from_secs(30);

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
    let will =
        pool.succession.as_ref().map(|it| it.leave_brief(site, &board.keeper.record().recipe));
    let warn = |error| warn_user(&format!("no node will be able to take the job over: {error:#}"));
    Ok(will.and_then(|it| it.map_err(warn).ok()))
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
            Some(job) if !job.origin().can_go_back() => {}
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
