//! Passes on the signals that are sent to us, who stand where the script would.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use libc::{SIGCONT, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use parking_lot::Mutex;
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithRawSiginfo;
use tessellate_sys::child::kill;
use tessellate_sys::trace::Tracee;

use crate::STOPPED;
use crate::runs::Run;

/// A signal that was sent to the whole job reaches us too within this time.
const OWN_COPY_PATIENCE: Duration = Duration::from_millis(200);
/// For a reader to act on `SIGTERM`. One that ignores it then sees the end, as it would natively.
const READERS_PATIENCE: Duration = Duration::from_secs(2);

pub struct Audience {
    script: Option<Tracee>,
    pub everyone: BTreeSet<Tracee>,
    pub launchers: BTreeSet<Tracee>,
    /// Set once the script is being stopped.
    pub status_after_stop: Option<u8>,
    /// What stops a run.
    stop_signal: i32,
    /// They keep their pipes open until the script has been signalled.
    unfinished: Vec<Run>,
}

impl Audience {
    pub fn new(script: Tracee, stop_signals: &[i32]) -> Audience {
        let (everyone, launchers) = ([script].into(), BTreeSet::new());
        let stop_signal = stop_signals.iter().copied().max().unwrap_or(SIGTERM);
        Audience {
            script: Some(script),
            everyone,
            launchers,
            status_after_stop: None,
            stop_signal,
            unfinished: Vec::new(),
        }
    }

    fn was_stopped(&self) -> bool {
        self.status_after_stop.is_some()
    }

    /// A stop that is under way takes it in, or that would wait for its whole run.
    pub fn add_launcher(&mut self, launcher: Tracee) {
        if self.was_stopped() && !self.launchers.is_empty() {
            send([&launcher], SIGTERM);
        }
        self.launchers.insert(launcher);
    }

    /// One run has stopped, so the others must, and then the script.
    pub fn note_stop(&mut self, launcher: Tracee, status: u8, run: Run) {
        self.unfinished.push(run);
        self.launchers.remove(&launcher);
        if !self.was_stopped() {
            self.status_after_stop = Some(status);
            send(&self.launchers, self.stop_signal);
        }
        self.end_script_if_due();
    }

    pub fn forget(&mut self, tracee: Tracee) {
        self.script.take_if(|script| *script == tracee);
        self.everyone.remove(&tracee);
        self.remove_launcher(tracee);
    }

    pub fn remove_launcher(&mut self, tracee: Tracee) {
        if self.launchers.remove(&tracee) {
            self.end_script_if_due();
        }
    }

    fn hear(&mut self, signal: i32, is_stop: bool) {
        tessellate_overseer::has_heard(signal);
        if is_stop {
            // What a person has interrupted is not to be tried again by a machine.
            let is_persons = [SIGHUP, SIGINT].contains(&signal);
            self.status_after_stop.get_or_insert(if is_persons {
                128 + signal as u8
            } else {
                STOPPED
            });
            send(&self.launchers, signal);
            self.end_script_if_due();
        } else if signal == SIGCONT {
            crate::suspension::wake(self.launchers.iter().map(|it| it.0).collect());
        } else if [SIGUSR1, SIGUSR2].contains(&signal) {
            send(&self.script, signal);
        } else {
            // A script that dies of it would leave its children behind.
            send(&self.everyone, signal);
        }
    }

    /// Not before the runs have stopped: they may be writing to it, and would die of `SIGPIPE`.
    fn end_script_if_due(&mut self) {
        if self.was_stopped() && self.launchers.is_empty() {
            send(&self.everyone, SIGTERM);
            let unfinished = std::mem::take(&mut self.unfinished);
            thread::spawn(move || {
                thread::sleep(READERS_PATIENCE);
                drop(unfinished);
            });
        }
    }
}

/// Whether `signal`, on its way to `tracee`, is part of a stop that has yet to end the runs.
pub fn must_wait(audience: &Mutex<Audience>, tracee: Tracee, signal: i32, stops: &[i32]) -> bool {
    let launchers = audience.lock().launchers.clone();
    if !stops.contains(&signal) || launchers.is_empty() || launchers.contains(&tracee) {
        return false;
    }
    if !audience.lock().was_stopped() {
        thread::sleep(OWN_COPY_PATIENCE);
    }
    audience.lock().was_stopped()
}

fn send<'a>(tracees: impl IntoIterator<Item = &'a Tracee>, signal: i32) {
    for tracee in tracees.into_iter().filter(|&&tracee| is_process(tracee)) {
        // It may have just ended.
        let _ = kill(tracee.0, signal);
    }
}

pub fn pass_on(audience: Arc<Mutex<Audience>>, stop_signals: &[i32]) -> Result<()> {
    let heard = [SIGCONT, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2];
    let (mut signals, stops) = (SignalsInfo::<WithRawSiginfo>::new(heard)?, stop_signals.to_vec());
    thread::spawn(move || {
        // What a terminal sends reaches all of them by itself, but for its hang-up.
        for info in
            signals.forever().filter(|it| it.si_code != libc::SI_KERNEL || it.si_signo == SIGHUP)
        {
            audience.lock().hear(info.si_signo, stops.contains(&info.si_signo));
        }
    });
    Ok(())
}

/// As opposed to one of its later threads.
fn is_process(tracee: Tracee) -> bool {
    tessellate_sys::process::status(tracee.0).is_ok_and(|it| it.tgid == tracee.0)
}
