//! Keeps a script that goes on from ending with 0, and from some [steps](super::steps), for as long
//! as it has left a job unfinished.
//!
//! A process has one tracer, so the first guard watches for all the later ones too.

use std::sync::Arc;
use std::thread;

use anyhow::Result;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use tessellate_overseer::{Attempt, Inbox, Notice};
use tessellate_sys::child::{Sighting, kill};
use tessellate_sys::trace::{self, Call, Stop, Tracee};

use super::family::{self, Family, birth, is_tessellate};
use super::steps::{Misstep, Rules};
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
    pub fn begin(family: &Family, name: &str, run: &Unfinished) -> Option<Watch> {
        let debt = || Notice::Unfinished(run.attempt.clone(), run.status);
        // A watcher may be just leaving.
        (0..3).find_map(|_| match Inbox::open(name) {
            Ok(inbox) => {
                Tracee::seize_to_end(family.script).ok()?;
                // One may have just ended, or be traced already.
                let threads = family.ancestors.iter().flat_map(|&it| family::threads(it));
                threads.for_each(|it| drop(Tracee::seize_to_end(it)));
                Some(Watch::Own(inbox, vec![(run.attempt.clone(), run.status)]))
            }
            Err(_) => debt().deliver(name).ok().map(|()| Watch::Anothers),
        })
    }

    /// `end_script` is for one that turns out to have gone past its run.
    pub fn keep(self, script: i32, end_script: impl FnOnce()) -> Result<()> {
        let Watch::Own(inbox, debts) = self else { return Ok(()) };
        let debts = Arc::new(Mutex::new(debts));
        let noted = debts.clone();
        thread::spawn(move || take_notes(&inbox, &noted));
        let (script, logs) = (Tracee(script), family::logs(script));
        while let Some((tracee, stop)) = trace::next_stop()? {
            let debts = debts.lock();
            let signal = if let Stop::Signalled(signal) = stop { signal } else { 0 };
            let Some(&(_, status)) = debts.first() else {
                // No later guard may be told that we are watching. Our end lets the other tracees go.
                std::mem::forget(debts);
                let _ = tracee.detach(signal);
                break;
            };
            if tracee == script && is_success(script, &stop) {
                say("the batch script is ending with status 0, but one of its runs has not \
                     finished, so the job fails; if that is as it should be, add \
                     --script-checks-status");
                let _ = script.set_first_argument(status.into());
                slurm::cancel_job();
            }
            let call = matches!(stop, Stop::AtCall).then(|| tracee.call()).flatten();
            let seen = call.map_or(Some(Vec::new()), |call| Sighting::of_call(tracee.0, call));
            let is_run = matches!(stop, Stop::Executed) && is_tessellate(tracee.0);
            let misstep = debts.iter().find_map(|(Attempt { files, .. }, _)| {
                let rules = Rules { files, logs: &logs };
                if is_run { rules.judge_run(tracee.0) } else { rules.judge_call(seen.as_ref()?) }
            });
            drop(debts);
            if let Some(misstep) = misstep {
                let (what, name) = match misstep {
                    Misstep::Uses(name) => ("use half an output", name),
                    Misstep::Removes(name) => ("remove an input", name),
                };
                say(format_args!(
                    "ending the batch job, since its script would {what}, at {}; if it knows that \
                     the run has not finished, add --script-checks-status",
                    name.display()
                ));
                let line = family::line_between(tracee.0, script.0);
                end_script();
                // A trap for `SIGTERM` would let them go on.
                line.for_each(|it| _ = kill(it, libc::SIGKILL));
                break;
            }
            // These fail only if it has just been killed.
            let _ = match stop {
                Stop::Ended(_) if tracee == script => break,
                Stop::Suspended => tracee.leave_suspended(),
                // Such a one cannot work while it is traced.
                _ if tracee != script && (is_run || seen.is_none()) => tracee.detach(0),
                _ if is_run => script.follow_alone().and_then(|()| script.resume_until_call(0)),
                _ => tracee.resume_until_call(signal),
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
