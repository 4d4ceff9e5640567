//! Ends the wait for a record that cannot be read. Without it no thread runs, and no epoch ends.

use std::io;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use tessellate_overseer::exit_unfinished;
use tessellate_sys::thread::try_start;
use tessellate_types::OWN_FAILURE;

use crate::board::Board;
use crate::signals::StopRule;
use crate::{LONGEST_WAIT, Site, tell_user};

const LOOK: Duration = Duration::from_secs(1);
/// Any shorter lapse of the lease may be a slow disk's.
const OUTAGE: Duration = Duration::from_secs(20);

pub fn watch(site: &Site, board: &Arc<Board>) -> io::Result<()> {
    let Some(job_dir) = site.job_dir.clone() else { return Ok(()) };
    let place = site.record.clone().or(crate::record::pointer(&job_dir).ok().flatten());
    let place = place.unwrap_or(job_dir.display().to_string());
    let rule = StopRule { signals: site.stop_signals.clone(), job_dir };
    let (board, max_wait) = (Arc::downgrade(board), site.max_wait.unwrap_or(LONGEST_WAIT));
    let watch = move || {
        // Counted in looks, so that a pause of our own is no outage.
        let mut waited = Duration::ZERO;
        loop {
            sleep(LOOK);
            let Some(board) = board.upgrade() else { return };
            let Ok(left) = board.keeper.lease_left() else { return };
            waited = if left.is_zero() { waited + LOOK } else { Duration::ZERO };
            if waited < OUTAGE {
                continue;
            } else if waited == OUTAGE {
                tell_user(format_args!("waiting for the job's record, in {place}"));
            }
            if let Some(status) = board.status_after_stop() {
                tell_user(rule.verdict(&board, status));
                exit_unfinished(status)
            } else if waited >= max_wait {
                tell_user(format_args!(
                    "the job's record has been out of reach for longer than --max-wait: once {place} \
                     is back, run `tessellate resume {}`",
                    rule.job_dir.display()
                ));
                exit_unfinished(OWN_FAILURE)
            }
        }
    };
    try_start("outage", watch).map(drop)
}
