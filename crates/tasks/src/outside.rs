//! Signals that real processes send to the job's.
//!
//! A rollback undoes what the program did about one that came from outside the job, so that is
//! repeated. But the program is then at an earlier point, where it may have no handler yet, and two
//! that are posted together would merge. So a repeat waits until it can be taken as it was before.
//! Later signals wait behind it, and a process that ends without it halts the job.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_linux::Errno;
use tessellate_linux::calls::{Ending, FIRST_REALTIME_SIGNAL, LAST_SIGNAL, SigInfo, SigSet};
use tessellate_sys::child::Sent;
use tessellate_types::{JobTime, Tid};

use crate::signals::Pending;
use crate::table::{Fate, Notice, Process, Table};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Repeat {
    pub sent: Sent,
    /// How long after the one before it is due.
    pub gap: Duration,
    /// The process had got to where this signal does not kill it.
    pub is_withstood: bool,
    pub welcome: Welcome,
}

impl From<Sent> for Repeat {
    fn from(sent: Sent) -> Repeat {
        Repeat { sent, gap: Duration::ZERO, is_withstood: false, welcome: Welcome::Unknown }
    }
}

/// How a process stood to a signal when that first came.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Welcome {
    Unknown,
    Ignored,
    /// It had a handler or had waited for it, and had none to merge it with. So it gets there again
    /// without any later signal.
    Ready,
}

/// How a process stood to signals when its epoch ended.
#[derive(Clone, Copy, Default)]
pub struct Stance {
    withstood: SigSet,
    pub ignored: SigSet,
    /// Posted, but not yet looked at.
    unseen: SigSet,
}

impl Stance {
    pub fn withstands(self, signal: i32, was_posted: bool) -> bool {
        self.withstood.contains(signal) || was_posted && !self.unseen.contains(signal)
    }
}

/// Whether it asks a process to end.
pub fn is_ending(signal: i32) -> bool {
    [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM].contains(&signal)
}

fn pending(Sent { signal, code, sender, uid, value, .. }: Sent) -> Pending {
    Pending::new(SigInfo::from_process(signal, code, Tid(sender), uid).with_value(value), None)
}

impl Process {
    fn withstands(&self, signal: i32) -> bool {
        self.awaited.contains(signal) || !self.actions.get(signal).is_fatal(signal)
    }

    fn ignores(&self, signal: i32) -> bool {
        !self.awaited.contains(signal) && self.actions.get(signal).ignores(signal)
    }

    fn would_merge(&self, Sent { signal, thread, .. }: Sent) -> bool {
        thread.is_none()
            && signal < FIRST_REALTIME_SIGNAL
            && self.pending.signals().contains(signal)
    }

    /// Whether it waits for no signal of another number. The process might never get to that one.
    fn is_urgent(&self, repeat: &Repeat) -> bool {
        let signal = repeat.sent.signal;
        signal == libc::SIGCONT || !repeat.is_withstood && !self.withstands(signal)
    }

    /// The first that waits for nothing but its time.
    fn next_repeat(&self) -> Option<usize> {
        let (mut held, mut is_barred) = (SigSet::EMPTY, false);
        self.repeats.iter().position(|repeat| {
            let signal = repeat.sent.signal;
            if self.would_merge(repeat.sent) || repeat.is_withstood && !self.withstands(signal) {
                held |= SigSet::of(&[signal]);
                is_barred |= repeat.welcome == Welcome::Ready;
            }
            !held.contains(signal) && (!is_barred || self.is_urgent(repeat))
        })
    }
}

impl Table {
    /// For a signal that is about to be posted. `None` if it will merge with one that is pending.
    pub fn welcome(&self, id: Tid, sent @ Sent { signal, .. }: Sent) -> Option<Welcome> {
        let Some(process) = self.processes.get(&id).filter(|it| it.fate.is_none()) else {
            return Some(Welcome::Unknown);
        };
        let action = process.actions.get(signal);
        let may_merge = signal < FIRST_REALTIME_SIGNAL
            && process.repeats.iter().any(|it| it.sent.signal == signal);
        if process.would_merge(sent) && !may_merge {
            return None;
        }
        Some(match action.is_handler() || process.awaited.contains(signal) {
            true if !may_merge => Welcome::Ready,
            false if process.ignores(signal) => Welcome::Ignored,
            _ => Welcome::Unknown,
        })
    }

    /// Posts a new signal from outside the job, behind any that are being repeated. Returns whether
    /// it made a difference.
    pub fn post_in_turn(&mut self, id: Tid, new: Repeat) -> bool {
        if let Some(process) = self.processes.get_mut(&id).filter(|it| it.fate.is_none()) {
            let kills = process.is_urgent(&new) && new.sent.signal != libc::SIGCONT;
            let is_alike = |it: &Repeat| it.sent.signal == new.sent.signal;
            let was_borne = |it: &Repeat| is_alike(it) && it.welcome != Welcome::Unknown;
            if kills && !process.repeats.iter().any(was_borne) {
                // They may wait for a handler that never comes, and do no more harm than the new one.
                let alike = process.repeats.iter_mut().filter(|it| is_alike(it));
                alike.for_each(|it| it.is_withstood = false);
            }
            if process.repeats.iter().any(|it| !kills || is_alike(it)) {
                process.repeats.push_back(new);
                return true;
            }
        }
        self.post_from_outside(id, new.sent)
    }

    fn post_sent(&mut self, id: Tid, sent: Sent) -> Result<(), Errno> {
        let find = |thread| self.processes[&id].find_thread(id, Tid(thread)).ok_or(Errno::ESRCH);
        self.post(id, sent.thread.map(find).transpose()?, pending(sent))
    }

    /// For a process that ends of its own accord.
    pub(crate) fn check_nothing_owed(&mut self, id: Tid) {
        let owed = self.processes[&id].repeats.iter().find(|it| it.welcome == Welcome::Ready);
        self.outbox.extend(owed.map(|it| Notice::Missed(it.sent.signal)));
    }

    /// Returns whether it made a difference.
    pub fn post_from_outside(&mut self, id: Tid, sent: Sent) -> bool {
        if !self.is_guest(id) {
            return false;
        }
        // Whoever wants the job to end need not know that only orphans are left of it.
        if id == self.job && self.grace.is_some() {
            if is_ending(sent.signal) && !self.process(id).actions.get(sent.signal).is_sig_ign() {
                self.process(id).fate = Some(Fate::Ends(Ending::Killed(sent.signal)));
                self.finish_saved();
                return true;
            }
            return self.is_finished;
        }
        let process = self.process(id);
        if let Some(&earlier) = process.repeats.iter().rfind(|it| it.sent.signal == sent.signal) {
            process.repeats.push_back(Repeat { is_withstood: earlier.is_withstood, ..sent.into() });
            return true;
        }
        let is_new = !process.would_merge(sent);
        // A full queue loses it, as on Linux.
        self.post_sent(id, sent).is_ok() && is_new
    }

    /// Of each forked child that lives, and as `None` of the program.
    pub fn stances(&self) -> BTreeMap<Option<Tid>, Stance> {
        let stance = |process: &Process| Stance {
            withstood: (1..=LAST_SIGNAL).filter(|&signal| process.withstands(signal)).collect(),
            ignored: (1..=LAST_SIGNAL).filter(|&signal| process.ignores(signal)).collect(),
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
            let _ = self.post_sent(id, repeat.sent);
        };
        owed.into_iter().filter_map(post_due).min()
    }
}
