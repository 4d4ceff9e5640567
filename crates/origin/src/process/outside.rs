//! Signals that real processes send to the job's.
//!
//! A rollback undoes what the program did about one that came from outside the job, so that is
//! repeated. But the program is then at an earlier point, where it may have no handler yet, and two
//! that are posted together would merge. So a repeat waits until it can be taken as it was before.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tessellate_linux::calls::{Ending, FIRST_REALTIME_SIGNAL, LAST_SIGNAL, SigInfo, SigSet};
use tessellate_sys::child::Sent;
use tessellate_types::{JobTime, Tid};

use super::signals::Pending;
use super::table::{Fate, Process, Table};
use crate::Origin;

/// A signal may be heard this long after its sender has ended.
const LATEST_NEWS: Duration = Duration::from_secs(2);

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

/// A started program, which the guest may know by another id.
#[derive(Clone, Copy)]
pub struct Sender {
    pub pid: i32,
    pub id: Tid,
    pub ended: Option<Instant>,
}

impl Sender {
    /// Otherwise its pid may be another's.
    fn is_recent(&self) -> bool {
        self.ended.is_none_or(|ended| ended.elapsed() < LATEST_NEWS)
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
        if id == self.job && self.vigil.is_some() {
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

impl Origin {
    /// Sends a signal from outside to the program, or to a forked child. Returns false if it has made
    /// no difference, and so need never be repeated.
    pub fn signal(&self, child: Option<Tid>, sent: Sent) -> bool {
        self.0.update(|table| table.post_from_outside(child.unwrap_or(table.job), sent))
    }

    /// For one that the checkpoint does not hold.
    pub fn repeat_signal(&self, child: Option<Tid>, repeat: Repeat) {
        self.0.update(|table| {
            let process = table.processes.get_mut(&child.unwrap_or(table.job));
            process.into_iter().for_each(|process| process.repeats.push_back(repeat));
            table.post_repeats(self.0.events.now());
        });
    }

    /// Of each forked child that lives, and as `None` of the program.
    pub fn stances(&self) -> BTreeMap<Option<Tid>, Stance> {
        let table = self.0.table.lock();
        let stance = |process: &Process| Stance {
            withstood: (1..=LAST_SIGNAL).filter(|&signal| process.withstands(signal)).collect(),
            unseen: process.repeats.iter().map(|it| it.sent.signal).collect::<SigSet>()
                | process.pending.unseen(),
        };
        let living = table.processes.iter().filter(|(_, it)| it.fate.is_none());
        living.map(|(&id, it)| (Some(id).filter(|&id| id != table.job), stance(it))).collect()
    }

    /// Takes a signal that came to the launcher, if a program that the job started has sent it.
    /// A rollback kills that program, so the signal is not one to repeat.
    pub fn claim_signal(&self, sent: Sent) -> bool {
        self.0.claim_signal(None, sent)
    }
}

impl crate::Job {
    pub(super) fn note_sender(&self, sender: Sender) {
        let mut senders = self.senders.lock();
        senders.retain(|it| it.pid != sender.pid && it.is_recent());
        senders.push(sender);
    }

    /// From a command's own descendant, which may have gone before its signal is heard.
    pub(crate) fn expect_signal(&self, pid: i32) {
        if self.running_sender(pid).is_none() {
            self.note_sender(Sender { pid, id: Tid(pid), ended: Some(Instant::now()) });
        }
    }

    pub(super) fn running_sender(&self, pid: i32) -> Option<Tid> {
        self.senders.lock().iter().find(|it| it.pid == pid && it.ended.is_none()).map(|it| it.id)
    }

    pub(super) fn note_silent(&self, pid: i32) {
        let mut senders = self.senders.lock();
        senders
            .iter_mut()
            .filter(|it| it.pid == pid)
            .for_each(|it| it.ended = Some(Instant::now()));
    }

    pub(super) fn claim_signal(&self, child: Option<Tid>, sent: Sent) -> bool {
        let sender = self.senders.lock().iter().rfind(|it| it.pid == sent.sender).copied();
        let sender = sender.filter(Sender::is_recent);
        if sender.is_none() && !self.family.mark.is_on(sent.sender) {
            return false;
        }
        self.update(|table| {
            let sent = Sent { sender: sender.map_or(sent.sender, |it| it.id.0), ..sent };
            table.post_from_outside(child.unwrap_or(table.job), sent)
        });
        true
    }
}
