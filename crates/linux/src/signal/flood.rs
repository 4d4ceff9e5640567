//! A timer that is due again before its last signal has been delivered. Its thread would only ever run
//! the handler, so now and then that signal is held back.

use crate::calls::{SigInfo, SigSet};

const LONGEST_STREAK: u32 = 3;
const OF_INTERVAL_TIMERS: SigSet = SigSet::of(&[libc::SIGALRM, libc::SIGVTALRM, libc::SIGPROF]);

#[derive(Clone, Debug, Default)]
pub struct Flood {
    /// A handler has just returned, and the code that it interrupted has not run since.
    is_returning: bool,
    /// Returns in a row that have led straight to a timer's handler, and the signals of those.
    streak: u32,
    signals: SigSet,
}

impl Flood {
    pub fn on_return(&mut self) {
        self.is_returning = true;
    }

    pub fn on_delivery(&mut self, SigInfo { signal, code, .. }: SigInfo) {
        if code == libc::SI_TIMER || code == libc::SI_KERNEL && OF_INTERVAL_TIMERS.contains(signal)
        {
            self.streak += 1;
            self.signals |= SigSet::of(&[signal]);
        }
    }

    /// The thread is about to look for signals. Returns those that should wait.
    pub fn to_hold_back(&self) -> SigSet {
        if self.is_returning && self.streak > LONGEST_STREAK { self.signals } else { SigSet::EMPTY }
    }

    /// It has done that, and goes on in a handler or not.
    pub fn on_resume(&mut self, is_in_handler: bool) {
        if std::mem::take(&mut self.is_returning) && !is_in_handler {
            *self = Flood::default();
        }
    }
}
