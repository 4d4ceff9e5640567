//! Keeps a script that goes on from ending with 0, and from some [steps](super::steps), for as long
//! as it has left a job unfinished.
//!
//! A process has one tracer, so the first guard watches for all the later ones too.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::SystemTime;

use anyhow::Result;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use tessellate_overseer::{Attempt, Call as Question, Inbox, Notice};
use tessellate_sys::child::{Sighting, kill};
use tessellate_sys::trace::{self, Call, Stop, Tracee};

use super::family::{self, Family, birth, is_tessellate};
use super::hold::{Hold, calls_a_server};
use super::rehearsal::{self, Step};
use super::steps::{Misstep, Rules};
use super::{ENDING, Unfinished, end, next_call, say};
use crate::slurm;

pub struct Debt {
    attempt: Attempt,
    /// Its run's.
    status: u8,
    hold: Hold,
    line: Vec<(i32, SystemTime)>,
}

impl Debt {
    /// They were spared while that process could have tried again, or written the rest.
    fn end_readers_of(&self, ending: i32, script: i32) {
        let is_runs =
            |it: &PathBuf| family::is_nameless(it) && self.attempt.files.has_output_at(it);
        if self.line.iter().any(|it| it.0 == ending)
            && let Some(family) = Family::of_sharer(ending, script, is_runs)
        {
            end::end_consumers(&family, &Default::default(), self.status);
        }
    }
}

type Debts = Arc<Mutex<Vec<Debt>>>;

pub enum Watch {
    /// With the later guards' calls, which only the tracing thread can answer.
    Own(Debts, Option<Receiver<Question>>),
    Anothers,
}

/// A call's answer, and that of one which is not taken.
const PASSES: u8 = 0;

/// The name of the watcher's, if the script has one.
pub fn inbox(script: i32) -> Option<String> {
    let space = tessellate_sys::process::pid_space().unwrap_or_default();
    Some(format!("tessellate-script-{space:x}-{script}-{}", birth(script)?))
}

impl Watch {
    /// With whether the script [passes](rehearsal::Forecast::passes) over the run.
    /// `None` if the script cannot be traced. If the watch is our own, it stands still until [`Watch::keep`].
    pub fn begin(family: &Family, name: &str, run: &Unfinished) -> Option<(Watch, bool)> {
        let (line, script) = ([&[family.launcher], &family.ancestors[..]].concat(), family.script);
        let question = Notice::LeftBy(line.clone(), run.attempt.clone(), run.status);
        // A watcher may be just leaving.
        (0..3).find_map(|_| match Inbox::open(name) {
            Ok(inbox) => {
                let (debts, (asker, questions)) = (Debts::default(), mpsc::channel());
                let passes = take_on(&line, &run.attempt, run.status, &debts)?;
                let noted = debts.clone();
                thread::spawn(move || take_notes(&inbox, &noted, &asker, script));
                Some((Watch::Own(debts, Some(questions)), passes))
            }
            Err(_) => Some((Watch::Anothers, question.deliver(name).ok()? == PASSES)),
        })
    }

    /// The script is being ended, which waits for its other runs. So their guards must not wait for us.
    pub fn take_no_more(&mut self) {
        if let Watch::Own(_, questions) = self {
            *questions = None;
        }
    }

    /// `end_script` is for one that turns out to have gone past its run.
    pub fn keep(self, script: i32, mut end_script: impl FnMut()) -> Result<()> {
        let Watch::Own(debts, mut questions) = self else { return Ok(()) };
        let (script, logs) = (Tracee(script), family::logs(script));
        loop {
            questions.iter().flat_map(Receiver::try_iter).for_each(|it| answer(it, &debts));
            let Some((tracee, stop)) = trace::next_stop()? else { break };
            let mut debts = debts.lock();
            let signal = if let Stop::Signalled(signal) = stop { signal } else { 0 };
            let Some(&Debt { status, .. }) = debts.first() else {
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
            if tracee != script && matches!(stop, Stop::Ending(_)) {
                debts.iter().for_each(|it| it.end_readers_of(tracee.0, script.0));
            }
            let call = matches!(stop, Stop::AtCall).then(|| tracee.call()).flatten();
            let seen = call.map_or(Some(Vec::new()), |call| Sighting::of_call(tracee.0, call));
            let is_run = matches!(stop, Stop::Executed) && is_tessellate(tracee.0);
            let misstep = debts.iter().find_map(|debt| {
                let rules = Rules { files: &debt.attempt.files, logs: &logs, line: &debt.line };
                if is_run { rules.judge_run(tracee.0) } else { rules.judge_call(seen.as_ref()?) }
            });
            let step = call.zip(seen.as_ref()).and_then(|(call, seen)| Step::of(call, seen));
            let is_in = |debt: &Debt| {
                step.as_ref().is_some_and(|it| debt.hold.forecast.reactions.contains(it))
            };
            // Such a command may save the run's files, or show its log.
            let is_reaction = matches!(step, Some(Step::Command(_))) && debts.iter().all(is_in);
            let is_anys_reaction = debts.iter().any(is_in);
            let is_unseen = seen.as_ref().is_none_or(|it| it.iter().any(calls_a_server))
                || is_run && family::is_launcher(tracee.0);
            let mut is_past = false;
            for hold in debts.iter_mut().map(|it| &mut it.hold) {
                is_past |= is_unseen && hold.forbids_the_unseen(tracee.0);
                is_past |= call.is_some_and(|it| hold.forbids_write(tracee.0, it));
                if let Some((step, call)) = step.as_ref().zip(call) {
                    is_past |= hold.forbids(tracee.0, step, call, is_anys_reaction);
                }
                is_past |=
                    !is_anys_reaction && seen.iter().flatten().any(|it| hold.is_marker_made_by(it));
                if is_run && family::is_launcher(tracee.0) {
                    hold.markers.clear();
                }
                if let Stop::Ended(_) = stop {
                    hold.forget(tracee.0);
                }
            }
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
                drop(questions);
                end_script();
                // A trap for `SIGTERM` would let them go on.
                line.for_each(|it| _ = kill(it, libc::SIGKILL));
                break;
            }
            if is_past && questions.take().is_some() {
                say(ENDING);
                // A run that has only been loaded would take SIGTERM for a stop.
                let _ = if is_run {
                    kill(tracee.0, libc::SIGKILL)
                } else {
                    tracee.skip_call(-libc::EINTR)
                };
                end_script();
            } else if is_past {
                // It has outlived its `SIGTERM`.
                family::line_between(tracee.0, script.0).for_each(|it| _ = kill(it, libc::SIGKILL));
                break;
            }
            // These fail only if it has just been killed.
            let _ = match stop {
                Stop::Ended(_) if tracee == script => break,
                Stop::Suspended => tracee.leave_suspended(),
                _ if tracee != script && is_reaction => tracee.detach(0),
                // Such a one cannot work while it is traced.
                _ if tracee != script && (is_run || seen.is_none()) => tracee.detach(0),
                _ if is_run => script.follow_alone().and_then(|()| script.resume_until_call(0)),
                _ => tracee.resume_until_call(signal),
            };
        }
        Ok(())
    }
}

/// Leaves the ancestors traced, and standing still. `None` if the script cannot be traced.
fn take_on(line: &[i32], attempt: &Attempt, status: u8, debts: &Debts) -> Option<bool> {
    let has_debts = !debts.lock().is_empty();
    let forecast = rehearsal::forecast(line, status, has_debts);
    let passes = forecast.passes;
    let births = line.iter().filter_map(|&it| Some((it, family::time_of_birth(it)?))).collect();
    debts.lock().push(Debt {
        attempt: attempt.clone(),
        status,
        hold: Hold::new(forecast),
        line: births,
    });
    Tracee::seize_to_end(*line.last()?).ok()?;
    // One may have just ended, or be traced already.
    let threads = line[1..].iter().flat_map(|&it| family::threads(it));
    threads.for_each(|it| drop(Tracee::seize_to_end(it)));
    Some(passes)
}

fn answer(mut question: Question, debts: &Debts) {
    let Notice::LeftBy(line, attempt, status) = &question.notice else { return };
    for tracee in line[1..].iter().map(|&it| Tracee(it)) {
        if let Ok(Some((_, stop))) = tracee.interrupt().and_then(|()| trace::next_stop_of(tracee.0))
        {
            let _ = tracee.detach(if let Stop::Signalled(signal) = stop { signal } else { 0 });
        }
    }
    question.answer =
        if take_on(line, attempt, *status, debts) == Some(true) { PASSES } else { !PASSES };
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

fn take_notes(inbox: &Inbox, debts: &Debts, asker: &Sender<Question>, script: i32) {
    loop {
        let _ = poll(&mut [PollFd::new(&inbox.0, PollFlags::IN)], None);
        while let Some(call) = next_call(inbox) {
            match &call.notice {
                &Notice::Unfinished(ref attempt, status) => debts.lock().push(Debt {
                    attempt: attempt.clone(),
                    status,
                    hold: Hold::default(),
                    line: Vec::new(),
                }),
                Notice::LeftBy(..) => {
                    drop(asker.send(call));
                    // It does nothing but wake the script's tracer.
                    let _ = kill(script, libc::SIGURG);
                }
                Notice::Finished(attempt) => {
                    debts.lock().retain(|it| !attempt.makes_good(&it.attempt))
                }
                Notice::Writes(_) | Notice::Closed(_) | Notice::Attempts(_) => {}
            }
        }
    }
}
