//! Job control: stopping a process by a signal, and letting it go on.

use std::collections::BTreeSet;

use tessellate_linux::calls::{Caller, ChildEvent, Errand, SigInfo};
use tessellate_types::Tid;

use crate::signals::Pending;
use crate::table::{Notice, Process, Table};

impl Process {
    pub(crate) fn must_stand_still(&self, thread: Tid) -> bool {
        self.stopped_by.is_some() || self.held_by.is_some_and(|holder| holder != thread)
    }

    /// Whether the thread runs though it must not, or the other way round.
    pub fn is_out_of_step(&self, thread: Tid) -> bool {
        self.must_stand_still(thread) != self.stopped_threads.contains(&thread)
    }
}

impl Table {
    pub fn stop(&mut self, id: Tid, signal: i32) {
        if signal != libc::SIGSTOP && self.is_orphaned(self.group_and_session(id)[0]) {
            return;
        }
        self.process(id).stopped_by = Some(signal);
        self.poke_all(id);
        if id == self.job {
            self.warn(&format!("the program is stopped by signal {signal}, until it gets SIGCONT"));
        }
    }

    /// Whether no member of a children's group has a parent in another group of its session, who
    /// could let it go on.
    fn is_orphaned(&self, group: Tid) -> bool {
        let mut members = self.children.values().filter(|it| it.group == group && !it.has_ended());
        group != self.group
            && !members.any(|member| {
                let parents =
                    member.parent.or(member.real_parent).map(|it| self.group_and_session(it));
                parents
                    .is_some_and(|[theirs, session]| theirs != group && session == member.session)
            })
    }

    /// Makes a `change`. As on Linux, a group that it orphans is hung up on, if a member is stopped.
    pub(crate) fn minding_groups(&mut self, change: impl FnOnce(&mut Table)) {
        let stopped =
            self.processes.iter().filter(|(_, it)| it.stopped_by.is_some() && it.fate.is_none());
        let mut groups = BTreeSet::from_iter(stopped.map(|(&id, _)| self.group_and_session(id)[0]));
        groups.retain(|&it| !self.is_orphaned(it));
        change(self);
        groups.retain(|&it| self.is_orphaned(it));
        let members = self.children.iter().filter(|(_, it)| groups.contains(&it.group));
        for (id, pid) in Vec::from_iter(members.map(|(&id, it)| (id, it.running_pid()))) {
            for signal in [libc::SIGHUP, libc::SIGCONT] {
                self.outbox.extend(pid.map(|pid| Notice::Signal(pid, signal)));
                if self.is_guest(id) {
                    let _ = self.post(id, None, Pending::new(SigInfo::from_kernel(signal), None));
                }
            }
        }
    }

    pub fn go_on(&mut self, id: Tid) {
        if self.process(id).stopped_by.take().is_some() {
            self.poke_all(id);
            self.report(id, ChildEvent::Continued);
        }
    }

    /// Stops the other threads of a child that tries `execve`. Returns whether they all stand still.
    pub fn hold_others(&mut self, Caller { process: id, thread }: Caller) -> bool {
        let others =
            Vec::from_iter(self.process(id).threads.keys().copied().filter(|&it| it != thread));
        if self.process(id).held_by.is_none() {
            self.process(id).held_by = Some(thread);
            self.outbox.extend(others.iter().copied().map(Notice::Poke));
        }
        let process = &self.processes[&id];
        let is_still = |&it: &Tid| process.stopped_threads.contains(&it) || self.is_away(id, it);
        process.held_by == Some(thread) && others.iter().all(is_still)
    }

    pub fn let_others_go(&mut self, Caller { process: id, thread }: Caller) {
        let Some(process) = self.processes.get_mut(&id) else { return };
        if process.held_by.take_if(|it| *it == thread).is_some() {
            self.outbox.extend(process.stopped_threads.iter().copied().map(Notice::Poke));
        }
    }

    /// What the caller must do before it takes any signal.
    pub fn errand_for(&mut self, Caller { process: id, thread }: Caller) -> Option<Errand> {
        let process = self.process(id);
        match process.stopped_by {
            None if process.must_stand_still(thread) => {
                process.stopped_threads.insert(thread);
                Some(Errand::Stop)
            }
            None => {
                process.stopped_threads.remove(&thread);
                process.errands.remove(&thread)
            }
            // Or the whole job would be stopped with it.
            Some(_) if process.stops_job() => Some(Errand::Separate),
            Some(_) => {
                if process.stopped_threads.insert(thread) {
                    self.report_if_all_stopped(id);
                }
                Some(Errand::Stop)
            }
        }
    }

    pub fn report_if_all_stopped(&mut self, id: Tid) {
        let Process { stopped_by, stopped_threads, threads, .. } = self.process(id);
        if let Some(signal) = stopped_by.filter(|_| stopped_threads.len() == threads.len()) {
            self.report(id, ChildEvent::Stopped(signal));
        }
    }
}
