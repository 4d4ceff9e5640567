//! Signals that real processes send to the job's.
//!
//! A rollback undoes what the program did about one that came from outside the job, so that is
//! repeated. But the program is then at an earlier point, where it may have no handler yet, and two
//! that are posted together would merge. So a repeat waits until it can be taken as it was before.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_linux::calls::{Ending, FIRST_REALTIME_SIGNAL, LAST_SIGNAL, SigInfo, SigSet};
use tessellate_sys::child::Sent;
use tessellate_types::{JobTime, Tid};

use crate::signals::Pending;
use crate::table::{Fate, Process, Table};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Repeat {
    pub sent: Sent,
    /// How long after the one before it is due.
    pub gap: Duration,
    /// The process had got to where this signal does not kill it.
    pub is_withstood: bool,
}

/// How a process stood to signals when its epoch ended.
#[derive(Clone, Copy, Default)]
pub struct Stance {
    withstood: SigSet,
    /// Posted, but not yet looked at.
    unseen: SigSet,
}

impl Stance {
    pub fn withstands(self, signal: i32, was_posted: bool) -> bool {
        self.withstood.contains(signal) || was_posted && !self.unseen.contains(signal)
    }
}

fn pending(Sent { signal, code, sender, uid, value }: Sent) -> Pending {
    Pending::new(SigInfo::from_process(signal, code, Tid(sender), uid).with_value(value), None)
}

impl Process {
    fn withstands(&self, signal: i32) -> bool {
        self.awaited.contains(signal) || !self.actions.get(signal).is_fatal(signal)
    }

    fn would_merge(&self, signal: i32) -> bool {
        signal < FIRST_REALTIME_SIGNAL && self.pending.signals(true).contains(signal)
    }

    /// The first that waits for nothing but its time.
    fn next_repeat(&self) -> Option<usize> {
        let mut held = SigSet::EMPTY;
        self.repeats.iter().position(
            |&Repeat { sent: Sent { signal, .. }, is_withstood, .. }| {
                if self.would_merge(signal) || is_withstood && !self.withstands(signal) {
                    held |= SigSet::of(&[signal]);
                }
                !held.contains(signal)
            },
        )
    }
}

impl Table {
    /// Returns whether it made a difference.
    pub fn post_from_outside(&mut self, id: Tid, sent: Sent) -> bool {
        if !self.is_guest(id) {
            return false;
        }
        // Whoever wants the job to end need not know that only orphans are left of it.
        if id == self.job && self.grace.is_some() {
            let is_ending =
                [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM].contains(&sent.signal);
            if is_ending && !self.process(id).actions.get(sent.signal).is_sig_ign() {
                self.process(id).fate = Some(Fate::Ends(Ending::Killed(sent.signal)));
                self.finish_saved();
                return true;
            }
            return self.is_finished;
        }
        let process = self.process(id);
        if let Some(&earlier) = process.repeats.iter().rfind(|it| it.sent.signal == sent.signal) {
            process.repeats.push_back(Repeat { sent, ..earlier });
            return true;
        }
        let is_new = !process.would_merge(sent.signal);
        // A full queue loses it, as on Linux.
        self.post(id, None, pending(sent)).is_ok() && is_new
    }

    /// Of each forked child that lives, and as `None` of the program.
    pub fn stances(&self) -> BTreeMap<Option<Tid>, Stance> {
        let stance = |process: &Process| Stance {
            withstood: (1..=LAST_SIGNAL).filter(|&signal| process.withstands(signal)).collect(),
            unseen: process.repeats.iter().map(|it| it.sent.signal).collect::<SigSet>()
                | process.pending.unseen(),
        };
        let living = self.processes.iter().filter(|(_, it)| it.fate.is_none());
        living.map(|(&id, it)| (Some(id).filter(|&id| id != self.job), stance(it))).collect()
    }

    /// Posts those that are due, and returns when the next is.
    pub fn post_repeats(&mut self, now: JobTime) -> Option<JobTime> {
        let owed = self.processes.iter().filter(|(_, it)| !it.repeats.is_empty());
        let owed = Vec::from_iter(owed.map(|(&id, _)| id));
        let post_due = |id| loop {
            let process = self.process(id);
            let index = process.next_repeat()?;
            let due = process.last_repeat + process.repeats[index].gap;
            if due > now {
                return Some(due);
            }
            process.last_repeat = now;
            let repeat = process.repeats.remove(index).expect("it was found");
            let _ = self.post(id, None, pending(repeat.sent));
        };
        owed.into_iter().filter_map(post_due).min()
    }
}
