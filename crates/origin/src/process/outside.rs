//! Signals between the job and real processes: who has sent one, and which cannot be unsent.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tessellate_linux::Errno;
use tessellate_linux::calls::{Caller, Message, Target};
use tessellate_sys::child::{Sent, kill};
use tessellate_tasks::{Repeat, Stance, is_known};
use tessellate_types::Tid;

use crate::{Origin, OriginState};

/// A signal may be heard this long after its sender has ended.
const LATEST_NEWS: Duration = Duration::from_secs(2);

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
        self.0.table.lock().stances()
    }

    /// Takes a signal that came to the launcher, if a program that the job started has sent it.
    /// A rollback kills that program, so the signal is not one to repeat.
    pub fn claim_signal(&self, sent: Sent) -> bool {
        self.0.claim_signal(None, sent)
    }
}

impl OriginState {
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

/// A signal for a process outside the job cannot be unsent, any more than a socket's traffic.
pub fn log_if_outside(
    job: &OriginState,
    from: Caller,
    to: Target,
    message: Message,
) -> Result<(), Errno> {
    let (Some(tracker), Target::Process(id), Message::Plain { signal: signal @ 1.., .. }) =
        (job.files.tracker(), to, message)
    else {
        return Ok(());
    };
    let is_known = is_known(&job.table.lock(), from, id);
    let is_gone = || kill(id.0, 0).is_err_and(|it| Errno::from(it) == Errno::ESRCH);
    // A rollback kills a command's descendants, and a group's leader stands for its members.
    if is_known || job.family.mark.is_on(id.0.saturating_abs()) || is_gone() {
        return Ok(());
    }
    tracker.used_network(|| format!("has sent signal {signal} to process {}", id.0))
}
