//! Passes on the signals that are sent to us, who stand where the script would.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread;

use anyhow::Result;
use libc::{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use parking_lot::Mutex;
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithRawSiginfo;
use tessellate_sys::child::kill;
use tessellate_sys::trace::Tracee;

pub struct Audience {
    script: Option<Tracee>,
    pub everyone: BTreeSet<Tracee>,
    pub launchers: BTreeSet<Tracee>,
    pub was_stopped: bool,
}

impl Audience {
    pub fn new(script: Tracee) -> Audience {
        let (everyone, launchers) = ([script].into(), BTreeSet::new());
        Audience { script: Some(script), everyone, launchers, was_stopped: false }
    }

    pub fn forget(&mut self, tracee: Tracee) {
        self.script.take_if(|script| *script == tracee);
        self.everyone.remove(&tracee);
        self.launchers.remove(&tracee);
    }

    fn hear(&mut self, signal: i32, is_stop: bool) {
        self.was_stopped |= is_stop;
        for tracee in &self.everyone {
            let signal = match signal {
                _ if is_stop && !self.launchers.contains(tracee) => SIGTERM,
                // A script that dies of one of these would leave its children behind.
                SIGHUP | SIGINT | SIGQUIT | SIGTERM => signal,
                _ if is_stop || self.script == Some(*tracee) => signal,
                _ => continue,
            };
            if is_process(*tracee) {
                // It may have just ended.
                let _ = kill(tracee.0, signal);
            }
        }
    }
}

pub fn pass_on(audience: Arc<Mutex<Audience>>, stop_signals: &[i32]) -> Result<()> {
    let heard = [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2];
    let (mut signals, stops) = (SignalsInfo::<WithRawSiginfo>::new(heard)?, stop_signals.to_vec());
    thread::spawn(move || {
        // What a terminal sends reaches all of them by itself.
        for info in signals.forever().filter(|info| info.si_code != libc::SI_KERNEL) {
            audience.lock().hear(info.si_signo, stops.contains(&info.si_signo));
        }
    });
    Ok(())
}

/// As opposed to one of its later threads.
fn is_process(tracee: Tracee) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{}/status", tracee.0));
    status.is_ok_and(|status| status.contains(&format!("\nTgid:\t{}\n", tracee.0)))
}
