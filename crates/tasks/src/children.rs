//! Children, from the `fork` that a thread plays to the `wait` that collects them.

use std::time::Duration;

use rustix::process::{Pid, getpgid, getsid};
use serde::{Deserialize, Serialize};
use tessellate_linux::Errno;
use tessellate_linux::calls::{
    Caller, ChildEvent, Children, CpuTimes, Detachment, Ending, Reaped, SigInfo, SigSet,
};
use tessellate_types::{JobTime, Tid};

use crate::host::process_group;
use crate::ran_ahead::News;
use crate::signals::{Actions, Pending};
use crate::table::{Fate, Notice, Process, Role, Table};

/// To close a lower descriptor than this shows nothing: any child tidies up its pipes.
const SWEEP_START: i32 = 32;

#[derive(Clone, Serialize, Deserialize)]
pub struct Child {
    /// Who may wait for it. Nobody can once its parent, itself a child, has ended or become real.
    pub parent: Option<Tid>,
    /// Its parent, once that has become real, and until it ends. The kernel has it wait for the child.
    pub real_parent: Option<Tid>,
    /// The parent's thread that made it.
    pub maker: Tid,
    /// As it was at `execve`. Before that, its process has it.
    death_signal: i32,
    /// Once it has called `execve`. This is its own id, unless the job has been restored since its fork.
    pub real_pid: Option<i32>,
    pub group: Tid,
    pub session: Tid,
    /// What its parent has yet to wait for.
    pub(crate) event: Option<ChildEvent>,
    /// Until a command ends, only what the kernel will not report of it.
    cpu: CpuTimes,
}

impl Child {
    pub fn has_ended(&self) -> bool {
        matches!(self.event, Some(ChildEvent::Ended(_)))
    }

    pub fn running_pid(&self) -> Option<i32> {
        self.real_pid.filter(|_| !self.has_ended())
    }
}

impl Table {
    /// Fails if the id is taken.
    pub fn fork(
        &mut self,
        (parent, blocked): (Caller, SigSet),
        id: Tid,
        clear_handlers: bool,
        deadline: Option<JobTime>,
    ) -> bool {
        if self.processes.contains_key(&id) || self.children.contains_key(&id) {
            return false;
        }
        let [group, session] = self.group_and_session(parent.process);
        let name = self.process(parent.process).swap_name(parent.thread, None);
        let Process { actions, limits, terms, is_dumpable, .. } = self.process(parent.process);
        let actions =
            if clear_handlers { Actions::ignoring(actions.ignored()) } else { actions.clone() };
        let mut process = Process::new(
            parent.thread,
            actions,
            limits.clone(),
            Role::Played { deadline, swept: SWEEP_START, parent_blocks: blocked },
        );
        (process.terms, process.is_dumpable) = (terms.for_child(), *is_dumpable);
        process.names.insert(parent.thread, name);
        let mask = self.process(parent.process).affinities.get(&parent.thread);
        process.affinities.extend(mask.map(|mask| (parent.thread, mask.clone())));
        self.processes.insert(id, process);
        self.segments.inherit(parent.process, id);
        let child = Child {
            parent: Some(parent.process),
            real_parent: None,
            maker: parent.thread,
            death_signal: 0,
            real_pid: None,
            group,
            session,
            event: None,
            cpu: CpuTimes::default(),
        };
        self.children.insert(id, child);
        self.ran_ahead.remove(&id);
        self.heed_fatal_signal(parent.process);
        true
    }

    /// The job's process, if the child's own parent has gone or is going.
    pub fn living_parent(&self, id: Tid) -> Tid {
        let parent = self.children.get(&id).and_then(|child| child.parent);
        parent.filter(|parent| self.processes[parent].fate.is_none()).unwrap_or(self.job)
    }

    pub fn group_and_session(&self, id: Tid) -> [Tid; 2] {
        self.children.get(&id).map_or([self.group, self.session], |it| [it.group, it.session])
    }

    /// The same for any process of the machine. A command may have changed its own.
    pub fn find_group_and_session(&self, id: Tid) -> Result<[Tid; 2], Errno> {
        let id = crate::send::process_named(self, id);
        let real = match self.children.get(&id) {
            Some(child) => child.real_pid,
            None => (id != self.job).then_some(id.0),
        };
        let Some(real) = real else { return Ok(self.group_and_session(id)) };
        let pid = Some(Pid::from_raw(real.max(0)).ok_or(Errno::ESRCH)?);
        let ask = |call: fn(Option<Pid>) -> rustix::io::Result<Pid>, launchers| match call(pid) {
            found if found == call(None) => Ok(launchers),
            Ok(found) if found.as_raw_pid() == real => Ok(id),
            found => found.map(|it| Tid(it.as_raw_pid())).or(Err(Errno::ESRCH)),
        };
        Ok([ask(getpgid, self.group)?, ask(getsid, self.group_and_session(id)[1])?])
    }

    /// A command that `is_newborn` counts as not yet started.
    pub fn detach(
        &mut self,
        caller: Tid,
        id: Tid,
        how: Detachment,
        is_newborn: bool,
    ) -> Result<(), Errno> {
        if [caller, id] == [self.job; 2] {
            (self.group, self.session) = match how {
                Detachment::Session if self.group != id => (id, id),
                Detachment::Group(wanted)
                    if self.session != id
                        && [id, self.group, process_group()].contains(&wanted) =>
                {
                    (wanted, self.session)
                }
                _ => return Err(Errno::EPERM),
            };
            return Ok(());
        }
        let is_meant = |child: &&Child| id == caller || child.parent == Some(caller);
        let &Child { real_pid, group, session, .. } =
            self.children.get(&id).filter(is_meant).ok_or(Errno::ESRCH)?;
        let exists = |wanted: Tid| {
            let mut all = self.children.keys().chain([&self.job]);
            all.any(|&other| self.group_and_session(other) == [wanted, session])
        };
        let new = match how {
            _ if real_pid.is_some() && !is_newborn => return Err(Errno::EACCES),
            Detachment::Session if group != id => (id, id),
            Detachment::Group(wanted) if session != id && (wanted == id || exists(wanted)) => {
                (wanted, session)
            }
            _ => return Err(Errno::EPERM),
        };
        let child = self.children.get_mut(&id).expect("it was found");
        (child.group, child.session) = new;
        Ok(())
    }

    pub fn note_time_before_exec(&mut self, id: Tid, user: Duration) {
        if let Some(child) = self.children.get_mut(&id).filter(|it| it.real_pid.is_none()) {
            child.cpu.user = user;
        }
    }

    /// A separate child's threads and memory outlast this by a moment. `of_children` is the CPU time of
    /// those that it has waited for, as far as the kernel does not know it.
    pub fn make_real(&mut self, caller: Caller, pid: i32, of_children: Duration) {
        let id = caller.process;
        let death_signal = self.process(id).death_signal;
        let child = self.children.get_mut(&id).expect("the caller is a child");
        (child.real_pid, child.death_signal) = (Some(pid), death_signal);
        child.cpu.user += of_children;
        self.segments.leave(id);
        self.hand_signals_over(caller, SigSet::ALL, pid);
        let own = self.children.values_mut().filter(|child| child.parent == Some(id));
        own.for_each(|child| child.real_parent = Some(id));
        if pid != id.0 {
            self.warn(
                "execve: a child from before a recovery or a resume keeps its pid only for the \
                 program, and its new program sees another",
            );
        }
        if self.process(id).is_played() {
            self.process(id).fate = Some(Fate::Replaced);
            return drop(self.remove_process(id));
        }
        // Even if it was being killed, it is the real process's end that its parent must hear of.
        if let Some(Fate::Ends(_)) = self.process(id).fate.replace(Fate::Replaced) {
            self.outbox.push(Notice::Signal(pid, libc::SIGKILL));
        }
        self.poke_all(id);
        self.begin_exit(caller, 0);
    }

    /// A separate child's threads and memory have gone.
    pub fn bury(&mut self, id: Tid, cpu_time: Duration) {
        self.minding_groups(|table| {
            let Process { fate, children_cpu, .. } = table.remove_process(id);
            if let Some(Fate::Ends(ending)) = fate {
                let cpu = CpuTimes { user: children_cpu.user + cpu_time, ..children_cpu };
                table.end_child(id, ending, cpu);
            }
        });
    }

    /// Its own children become orphans.
    pub fn remove_process(&mut self, id: Tid) -> Process {
        let process = self.processes.remove(&id).expect("a process goes once");
        if !matches!(process.fate, Some(Fate::Replaced)) {
            self.send_death_signals(id, None);
        }
        self.orphan_children(id);
        process
    }

    pub fn orphan_children(&mut self, id: Tid) {
        let own = self.children.iter().filter(|(_, child)| child.parent == Some(id));
        for orphan in Vec::from_iter(own.map(|(&orphan, _)| orphan)) {
            let child = self.children.get_mut(&orphan).expect("it was listed");
            child.parent = None;
            if child.has_ended() {
                self.forget_child(orphan);
            }
        }
    }

    /// To those that asked for one, of the children that this thread or any has made.
    pub fn send_death_signals(&mut self, parent: Tid, thread: Option<Tid>) {
        let is_meant = |child: &Child| {
            child.parent.or(child.real_parent) == Some(parent)
                && thread.is_none_or(|thread| child.maker == thread)
        };
        let meant = self.children.iter().filter(|(_, child)| is_meant(child));
        let meant =
            meant.map(|(&id, child)| (id, child.running_pid().zip(Some(child.death_signal))));
        for (id, started) in Vec::from_iter(meant) {
            match (started, self.processes.get(&id).map(|it| it.death_signal)) {
                (Some((pid, signal @ 1..)), _) => self.outbox.push(Notice::Signal(pid, signal)),
                (None, Some(signal @ 1..)) => {
                    let info = SigInfo::from_process(signal, libc::SI_USER, parent, self.uid);
                    let _ = self.post(id, None, Pending::new(info, None));
                }
                _ => {}
            }
        }
    }

    pub fn end_child(&mut self, id: Tid, ending: Ending, cpu: CpuTimes) {
        let child = self.children.get_mut(&id).expect("a child ends once");
        let before_exec = child.real_pid.map_or(Duration::ZERO, |_| child.cpu.user);
        child.cpu = CpuTimes { user: before_exec + cpu.user, ..cpu };
        self.semaphores.undo(id);
        self.segments.leave(id);
        self.send_death_signals(id, None);
        self.children.values_mut().for_each(|child| _ = child.real_parent.take_if(|it| *it == id));
        self.report(id, ChildEvent::Ended(ending));
    }

    /// Tells a child's parent, if it has one and wants to hear.
    pub fn report(&mut self, id: Tid, event: ChildEvent) {
        let Some(child) = self.children.get_mut(&id) else { return };
        child.event = Some(event);
        if child.parent.is_none() || !self.has_news(id, News::Withheld) {
            self.tell_parent(id, event);
        }
    }

    pub(crate) fn tell_parent(&mut self, id: Tid, event: ChildEvent) {
        let Some(&Child { parent, maker, .. }) = self.children.get(&id) else { return };
        let has_ended = matches!(event, ChildEvent::Ended(_));
        let action = parent.map(|parent| self.process(parent).actions.get(libc::SIGCHLD));
        let action = action.filter(|action| !action.is_sig_ign());
        if has_ended && action.is_none_or(|action| action.has_flag(libc::SA_NOCLDWAIT)) {
            self.forget_child(id);
        }
        if let Some((parent, action)) = parent.zip(action)
            && (has_ended || !action.has_flag(libc::SA_NOCLDSTOP))
        {
            let signal =
                Pending::new(SigInfo::from_child(id, self.uid, event), None).aimed_at(maker);
            self.post(parent, None, signal).expect("a standard signal always finds room");
        }
    }

    fn forget_child(&mut self, id: Tid) {
        self.children.remove(&id);
        self.outbox.push(Notice::Reap(id));
    }

    /// `None` if some of `which` exist, but none has anything to tell. The options are `waitid`'s.
    pub fn try_wait(
        &mut self,
        caller: Caller,
        which: Children,
        options: i32,
    ) -> Result<Option<Reaped>, Errno> {
        let [own_group, _] = self.group_and_session(caller.process);
        let is_meant = |&(&id, child): &(&Tid, &Child)| match which {
            _ if child.parent != Some(caller.process) => false,
            _ if child.has_ended()
                && options & libc::WEXITED == 0
                && !self.has_news(id, News::Withheld) =>
            {
                false
            }
            Children::Any => true,
            Children::One(wanted) => id == wanted,
            Children::Group(Tid(0)) => child.group == own_group,
            Children::Group(group) => child.group == group,
        };
        let mut meant = self.children.iter().filter(is_meant).peekable();
        meant.peek().ok_or(Errno::ECHILD)?;
        let is_wanted = |event: ChildEvent| options & event.wait_option() != 0;
        let is_hidden = |child| {
            self.has_news(child, News::Withheld)
                && (self.pause_of(child).is_some_and(is_wanted)
                    || options & libc::WNOHANG != 0
                    || self.surely_waits_for_room(child)
                    || !self.is_lone_thread())
        };
        let found = meant.find_map(|(&child, &Child { event, cpu, .. })| {
            let event = if is_hidden(child) { self.pause_of(child) } else { event };
            Some(Reaped { child, uid: self.uid, event: event.filter(|it| is_wanted(*it))?, cpu })
        });
        if let Some(it) =
            found.filter(|it| self.has_news(it.child, News::Withheld) && !is_hidden(it.child))
        {
            self.tell_end(it.child, News::Due, None);
            return self.try_wait(caller, which, options);
        }
        match found.filter(|_| options & libc::WNOWAIT == 0) {
            Some(Reaped { child, event: ChildEvent::Ended(_), cpu, .. }) => {
                self.forget_child(child);
                let total = &mut self.process(caller.process).children_cpu;
                total.user += cpu.user;
                total.system += cpu.system;
            }
            Some(Reaped { child, .. }) if self.has_news(child, News::Withheld) => {
                self.ran_ahead
                    .get_mut(&child)
                    .into_iter()
                    .flatten()
                    .for_each(|it| it.1.pause = None);
            }
            Some(Reaped { child, .. }) => {
                self.children.get_mut(&child).expect("it was found").event = None;
            }
            None => {}
        }
        Ok(found)
    }
}
