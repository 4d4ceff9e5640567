//! Children, from the `fork` that a thread plays to the `wait` that collects them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_linux::Errno;
use tessellate_linux::calls::{
    Caller, Children, CpuTimes, Detachment, Ending, NOT_BESIDE_PARENT, Reaped, SigInfo,
};
use tessellate_types::{JobTime, Tid};

use super::signals::{Actions, Pending};
use super::table::{Notice, Process, Table};

/// How long a child may keep its parent stopped. One that waits for its parent would do so for
/// ever, and cannot be told from one that is merely slow.
const STAND_IN_LIMIT: Duration = Duration::from_secs(20);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Child {
    /// Who may wait for it. Nobody can once its parent, itself a child, has ended or become real.
    pub parent: Option<Tid>,
    /// Whether it has called `execve`, so that the kernel knows it by the same id.
    pub is_real: bool,
    pub leads_group: bool,
    end: Option<(Ending, CpuTimes)>,
}

impl Child {
    pub fn is_real_and_running(&self) -> bool {
        self.is_real && self.end.is_none()
    }
}

impl Table {
    /// Fails if the id is taken.
    pub fn fork(&mut self, parent: Caller, id: Tid, clear_handlers: bool, now: JobTime) -> bool {
        if id == self.job || self.children.contains_key(&id) {
            return false;
        }
        let name = self.process(parent.process).swap_name(parent.thread, None);
        let Process { actions, limits, .. } = self.process(parent.process);
        let actions =
            if clear_handlers { Actions::ignoring(actions.ignored()) } else { actions.clone() };
        let mut process = Process::new(parent.thread, actions, limits.clone(), now);
        process.names.insert(parent.thread, name);
        self.processes.insert(id, process);
        self.children.insert(id, Child { parent: Some(parent.process), ..Child::default() });
        true
    }

    pub fn detach(&mut self, played: Tid, how: Detachment) {
        self.process(played).detachment = Some(how);
        self.children.get_mut(&played).expect("a played process is a child").leads_group = true;
    }

    pub fn make_real(&mut self, played: Tid) {
        self.stop_playing(played);
        self.children.get_mut(&played).expect("a played process is a child").is_real = true;
    }

    /// Its own children become orphans.
    pub fn stop_playing(&mut self, played: Tid) {
        self.processes.remove(&played);
        let mut ended = Vec::new();
        for (&id, child) in self.children.iter_mut().filter(|(_, it)| it.parent == Some(played)) {
            child.parent = None;
            ended.extend(child.end.map(|_| id));
        }
        ended.into_iter().for_each(|id| self.forget_child(id));
    }

    pub fn end_child(&mut self, id: Tid, ending: Ending, cpu: CpuTimes) {
        let child = self.children.get_mut(&id).expect("a child ends once");
        child.end = Some((ending, cpu));
        let Some(parent) = child.parent else { return self.forget_child(id) };
        let action = self.process(parent).actions.get(libc::SIGCHLD);
        if action.is_sig_ign() || action.has_flag(libc::SA_NOCLDWAIT) {
            self.forget_child(id);
        }
        if !action.is_sig_ign() {
            let signal = Pending::new(SigInfo::from_child(id, self.uid, ending), None);
            self.post(parent, None, signal).expect("a standard signal always finds room");
        }
    }

    fn forget_child(&mut self, id: Tid) {
        if self.children.remove(&id).is_some_and(|child| child.is_real) {
            self.outbox.push(Notice::Reap(id.0));
        }
    }

    /// `None` if some of `which` exist, but none has ended.
    pub fn try_wait(
        &mut self,
        caller: Caller,
        which: Children,
        reap: bool,
    ) -> Result<Option<Reaped>, Errno> {
        let is_meant = |&(&id, child): &(&Tid, &Child)| match which {
            _ if child.parent != Some(caller.process) => false,
            Children::Any => true,
            Children::One(wanted) => id == wanted,
            Children::Group(Tid(0)) => !child.leads_group,
            Children::Group(leader) => child.leads_group && id == leader,
        };
        let mut meant = self.children.iter().filter(is_meant).peekable();
        meant.peek().ok_or(Errno::ECHILD)?;
        let Some((child, (ending, cpu))) = meant.find_map(|(&id, child)| Some((id, child.end?)))
        else {
            return Ok(None);
        };
        if reap {
            self.forget_child(child);
            self.children_cpu.user += cpu.user;
            self.children_cpu.system += cpu.system;
        }
        Ok(Some(Reaped { child, uid: self.uid, ending, cpu }))
    }

    /// Halts the job if a child has been played for too long. Returns when to look again.
    pub fn watch_stand_ins(&mut self, now: JobTime) -> Option<JobTime> {
        let played = self.processes.iter().filter(|&(&id, _)| id != self.job);
        let deadline = played.map(|(_, process)| process.born + STAND_IN_LIMIT).min()?;
        if deadline <= now {
            let why =
                format!("fork: a child has run for {STAND_IN_LIMIT:?}, and {NOT_BESIDE_PARENT}");
            self.is_finished = true;
            self.outbox.push(Notice::Halt(why));
        }
        Some(deadline)
    }
}
