//! Records a job on nodes that someone else breaks and restarts.

use anyhow::Result;

use crate::history::{Event, now};
use crate::record::{Job, Setup};
use crate::shell::within;

const CHECKPOINT_EVERY_S: f64 = 3.0;
const HALTED: Option<Option<i32>> = Some(Some(125));

/// Asks for checkpoints, brings lost nodes back in, and resumes if the launcher is killed. The
/// ledger is stopped after `seconds`; an assembler that takes longer has hung.
pub fn observe(setup: Setup, seconds: f64) -> Result<()> {
    let job = Job::start(setup)?;
    let deadline = now() + seconds;
    while now() < deadline && !job.has_finished() {
        if !within(CHECKPOINT_EVERY_S, || !job.has_launcher()) {
            if job.checkpoint() {
                bring_back(&job);
            }
        } else if job.launchers.lock().last().is_some_and(|last| last.end == HALTED) {
            break;
        } else if !job.has_finished() {
            job.resume(&[])?;
        }
    }
    if job.setup.workload.is_ledger() {
        job.ask_to_stop()?;
        job.await_end();
    } else if job.has_launcher() {
        job.history.note(Event::GaveUp { waiting_for: "the assembler to finish".into() });
    }
    job.close()
}

fn bring_back(job: &Job) {
    let members = job.status.lock().members();
    let is_member = |host: &str| {
        members
            .iter()
            .any(|it| it == host || it.strip_prefix(host).is_some_and(|port| port.starts_with(':')))
    };
    for host in job.setup.hosts.iter().filter(|host| !is_member(host)) {
        job.order("join", &[host]);
    }
}
