//! Keeps a script that goes on from ending with 0, for as long as it has left a job unfinished.
//!
//! A process has one tracer, so the first guard watches for all the later ones too.

use std::sync::Arc;
use std::thread;

use anyhow::Result;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use tessellate_overseer::{Attempt, Inbox, Notice};
use tessellate_sys::trace::{self, Call, Stop, Tracee};

use super::family::birth;
use super::{Unfinished, next_call, say};
use crate::slurm;

/// Each with its run's status.
type Debts = Vec<(Attempt, u8)>;

pub enum Watch {
    Own(Inbox, Debts),
    Anothers,
}

/// The name of the watcher's, if the script has one.
pub fn inbox(script: i32) -> Option<String> {
    let space = tessellate_sys::process::pid_space().unwrap_or_default();
    Some(format!("tessellate-script-{space:x}-{script}-{}", birth(script)?))
}

impl Watch {
    /// `None` if the script cannot be traced. If the watch is our own, it stands still until [`Watch::keep`].
    pub fn begin(script: i32, name: &str, run: &Unfinished) -> Option<Watch> {
        let debt = || Notice::Unfinished(run.attempt.clone(), run.status);
        // A watcher may be just leaving.
        (0..3).find_map(|_| match Inbox::open(name) {
            Ok(inbox) => Tracee::seize_alone(script)
                .ok()
                .map(|()| Watch::Own(inbox, vec![(run.attempt.clone(), run.status)])),
            Err(_) => debt().deliver(name).ok().map(|()| Watch::Anothers),
        })
    }

    pub fn keep(self) -> Result<()> {
        let Watch::Own(inbox, debts) = self else { return Ok(()) };
        let debts = Arc::new(Mutex::new(debts));
        let noted = debts.clone();
        thread::spawn(move || take_notes(&inbox, &noted));
        while let Some((script, stop)) = trace::next_stop()? {
            let debts = debts.lock();
            let signal = if let Stop::Signalled(signal) = stop { signal } else { 0 };
            let Some(&(_, status)) = debts.first() else {
                // No later guard may be told that we are watching.
                std::mem::forget(debts);
                return Ok(script.detach(signal)?);
            };
            if is_success(script, &stop) {
                say("the batch script is ending with status 0, but one of its runs has not \
                     finished, so the job fails; if that is as it should be, add \
                     --script-checks-status");
                let _ = script.set_first_argument(status.into());
                slurm::cancel_job();
            }
            // These fail only if it has just been killed.
            let _ = match stop {
                Stop::Suspended => script.leave_suspended(),
                _ => script.resume_until_call(signal),
            };
        }
        Ok(())
    }
}

fn is_success(script: Tracee, stop: &Stop) -> bool {
    match stop {
        Stop::AtCall => {
            matches!(script.call(), Some(Call::Native(libc::SYS_exit_group, [status, ..])) if status as u8 == 0)
        }
        // Another of its threads has made the call, and only Slurm can still be told.
        Stop::Ending(status) => status.success(),
        _ => false,
    }
}

fn take_notes(inbox: &Inbox, debts: &Mutex<Debts>) {
    loop {
        let _ = poll(&mut [PollFd::new(&inbox.0, PollFlags::IN)], None);
        while let Some(call) = next_call(inbox) {
            match &call.notice {
                Notice::Unfinished(attempt, status) => {
                    debts.lock().push((attempt.clone(), *status))
                }
                Notice::Finished(attempt) => debts.lock().retain(|it| !attempt.makes_good(&it.0)),
                Notice::Writes(_) | Notice::Closed(_) | Notice::Attempts(_) => {}
            }
        }
    }
}
