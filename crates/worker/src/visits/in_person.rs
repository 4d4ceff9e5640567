//! A thread's way to a [stay](super::stay), and home again.

use std::sync::atomic::Ordering::Relaxed;

use tessellate_linux::Thread;
use tessellate_policy::visits::{AFTER_SUMMONS, MEETING_PLACE};
use tessellate_types::{Addr, JobTime, NodeId, Tid};
use tessellate_wire::ThreadImage;

use super::stay::Stay;
use super::{Traveller, Visits};
use crate::faults::{Faults, Parts};
use crate::messages::{Leg, Pass, Peer, Summons};

/// Some never come back.
const MOST_ABSENT: usize = 4096;

impl Visits {
    /// Returns whether threads are to obey it.
    pub fn on_summons(&self, Summons { lock, until }: Summons) -> bool {
        self.summoned_until.fetch_max(until.0, Relaxed);
        self.habits.lock().summonses.add(lock, until, self.parts.link.now())
    }

    /// The lock at `addr`, and when its summons ends or has lately ended.
    pub(super) fn summons_for(&self, addr: Addr, now: JobTime) -> Option<(Addr, JobTime)> {
        let has_any = now.since(JobTime(self.summoned_until.load(Relaxed))) < AFTER_SUMMONS;
        has_any.then(|| self.habits.lock().summonses.find(addr, now))?
    }

    /// The thread is about to be started here.
    pub fn expect(&self, thread: Tid, pass: Pass) {
        self.expected.lock().insert(thread, pass);
    }

    pub fn expects(&self, thread: Tid) -> bool {
        self.expected.lock().contains_key(&thread)
    }
}

impl Traveller {
    /// For a thread that has missed at `lock`. Returns whether it is to go.
    pub(super) fn set_out(&mut self, lock: Addr) -> bool {
        let Parts { link, splitter, memory, .. } = self.visits.parts;
        if link.id == MEETING_PLACE || self.visits.is_gathered() {
            return false;
        }
        if memory.window.split().contains(lock.page()) {
            splitter.on_visit(lock.page());
        }
        let (summonses, past) = (&mut self.visits.habits.lock().summonses, &mut self.past);
        if let Some(before) = past.worked_at_stay.replace(past.budget.worked()) {
            summonses.on_return(lock, past.budget.worked() - before);
        }
        self.pass = Some(Pass { lock, home: link.id, patience: summonses.patience(lock) });
        true
    }

    /// Before the thread first runs on this node.
    pub fn on_arrival(&mut self, faults: &mut Faults, thread: &Thread) {
        let pass = self.visits.expected.lock().remove(&thread.tid);
        self.stay = pass.map(|pass| Stay::new(self.visits, pass, thread.tid, &thread.registers));
        self.stay.iter_mut().for_each(|stay| stay.prepare(faults, &self.mailbox));
        self.past = self.visits.absent.lock().remove(&thread.tid).unwrap_or_default();
        self.on_resume();
    }

    /// Its last wait was no work.
    pub fn on_resume(&mut self) {
        self.past.budget.on_resume(self.visits.parts.link.now());
    }

    pub fn destination(&mut self) -> Option<NodeId> {
        self.stay.take_if(|_| self.visits.is_gathered());
        let home = self.stay.as_ref().filter(|it| it.is_over()).map(|it| it.pass.home);
        home.or(self.pass.map(|_| MEETING_PLACE))
    }

    /// The message that takes the thread there.
    pub fn depart(&mut self, image: Box<ThreadImage>) -> Peer {
        let Some(pass) = self.pass.take() else {
            let pages = self.stay.take().map(|it| it.to_take_home());
            return Peer::InPerson(image, Leg::Home(pages.unwrap_or_default()));
        };
        let mut absent = self.visits.absent.lock();
        if absent.len() == MOST_ABSENT {
            absent.clear();
        }
        absent.insert(image.thread.tid, std::mem::take(&mut self.past));
        Peer::InPerson(image, Leg::Out(pass))
    }
}
