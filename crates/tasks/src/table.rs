//! Who exists: processes, their threads and their children.
//!
//! This is plain data and does no I/O. What must happen outside is left in the outbox.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessellate_linux::Errno;
use tessellate_linux::calls::{
    Caller, CpuTimes, Ending, Errand, Layout, Limit, MemoryTerms, NewThread, RobustLocks, Setting,
    SigSet, TimerId,
};
use tessellate_types::{Addr, JobTime, Tid};

use crate::children::Child;
use crate::orphans::GracePeriod;
use crate::outside::Repeat;
use crate::ran_ahead::RanAhead;
use crate::segments::Segments;
use crate::semaphores::Semaphores;
use crate::signals::{Actions, Queue};
use crate::timers::Timer;

/// Above every real pid, and small enough for a futex's owner field and for a CPU clock's id.
const OWN_IDS: Range<i32> = (1 << 22) + 1..1 << 28;

#[derive(Clone, Serialize, Deserialize)]
pub enum Notice {
    Poke(Tid),
    ThreadExited(Tid),
    Warning(String),
    Finished(u8),
    /// The guest is done with this child, which has ended.
    Reap(Tid),
    /// For a real process.
    Signal(i32, i32),
    /// A process has ended before this signal could be repeated.
    Missed(i32),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Table {
    pub job: Tid,
    pub uid: u32,
    /// The first launcher's, as the pid is.
    pub group: Tid,
    pub session: Tid,
    /// The job's process, and the children that have not called `execve`.
    pub processes: BTreeMap<Tid, Process>,
    /// By the id that the guest knows, until they are waited for.
    pub children: BTreeMap<Tid, Child>,
    /// Mappings that the job keeps only because children share them.
    pub abandoned: Vec<Range<Addr>>,
    pub semaphores: Semaphores,
    pub segments: Segments,
    /// A file has been mapped for writing, or a System V key used. So the job ends as a separate child
    /// does: its threads are told to go, and the last saves the mappings and segments.
    pub saves_at_end: bool,
    /// The program has had memory from which it could run code that is in no file.
    pub generates_code: bool,
    /// By the child, and then by the number of the feed that has let it.
    pub ran_ahead: BTreeMap<Tid, BTreeMap<u32, RanAhead>>,
    pub left_locks: Vec<RobustLocks>,
    /// Set once the program has ended, if forked children have not.
    #[serde(rename = "vigil")]
    pub grace: Option<GracePeriod>,
    pub is_finished: bool,
    /// From a restore until the threads run.
    #[serde(skip)]
    pub are_timers_held: bool,
    /// This launcher has adopted the program, whose real process stays with its parent.
    #[serde(skip)]
    pub has_proxy: bool,
    pub outbox: Vec<Notice>,
    /// The thread that is working on shared mappings of files, once for each nested turn.
    turns: Vec<Tid>,
    last_id: i32,
    pub(crate) threads_made: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Process {
    /// The thread that the guest knows by the process's id. It may have exited.
    pub main: Tid,
    /// Each thread, with the signals that are pending for it alone.
    pub threads: BTreeMap<Tid, Queue>,
    pub names: BTreeMap<Tid, Vec<u8>>,
    /// The cores that threads have been confined to.
    pub affinities: BTreeMap<Tid, Vec<u8>>,
    pub pending: Queue,
    /// Signals from outside that a rollback has undone, and when the last of them was posted.
    pub repeats: VecDeque<Repeat>,
    pub last_repeat: JobTime,
    /// Those that it has asked for by `sigwait`.
    pub awaited: SigSet,
    /// Threads that are in `pause`. After a restore they say so again.
    #[serde(skip)]
    pub paused: BTreeSet<Tid>,
    /// The thread that last took a signal of one of the process's timers.
    #[serde(skip)]
    pub last_ticked: Option<Tid>,
    pub actions: Actions,
    pub timers: BTreeMap<TimerId, Timer>,
    /// For a child that stops the job. It may be waiting for its parent, so its timers stand still.
    #[serde(skip)]
    pub is_in_call: bool,
    /// When such a call last began or ended.
    #[serde(skip)]
    pub last_call: JobTime,
    pub limits: Vec<Limit>,
    pub terms: MemoryTerms,
    pub role: Role,
    /// Of the children that it has waited for.
    pub children_cpu: CpuTimes,
    pub is_dumpable: bool,
    pub death_signal: i32,
    /// The thread that is in `execve`, and waits for all the others to go.
    pub survivor: Option<Tid>,
    /// Threads that have exited, but have yet to clear their ids in memory.
    pub departing: u32,
    /// Why all of its threads must go.
    pub fate: Option<Fate>,
    pub stopped_by: Option<i32>,
    /// The thread of a child that is trying `execve`. Its others stand still meanwhile.
    #[serde(skip)]
    pub held_by: Option<Tid>,
    /// Those that have been told to stop, and not yet to go on.
    pub stopped_threads: BTreeSet<Tid>,
    pub errands: BTreeMap<Tid, Errand>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Role {
    Job,
    /// A child that one of its parent's threads is playing. If that stops the job, it may go on
    /// until the deadline.
    Played {
        deadline: Option<JobTime>,
        /// The highest descriptor that it has closed.
        swept: i32,
        /// The mask that the thread has as itself.
        parent_blocks: SigSet,
    },
    /// A child with memory and threads of its own.
    Separate(Layout),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Fate {
    Ends(Ending),
    /// A real process has taken its place.
    Replaced,
}

impl Fate {
    pub fn ending(self) -> Option<Ending> {
        if let Fate::Ends(ending) = self { Some(ending) } else { None }
    }
}

impl Process {
    pub fn new(main: Tid, actions: Actions, limits: Vec<Limit>, role: Role) -> Process {
        Process {
            main,
            threads: BTreeMap::from([(main, Queue::default())]),
            names: BTreeMap::new(),
            affinities: BTreeMap::new(),
            pending: Queue::default(),
            repeats: VecDeque::new(),
            last_repeat: JobTime::default(),
            awaited: SigSet::EMPTY,
            paused: BTreeSet::new(),
            last_ticked: None,
            actions,
            timers: BTreeMap::new(),
            is_in_call: false,
            last_call: JobTime::default(),
            limits,
            terms: MemoryTerms::default(),
            role,
            children_cpu: CpuTimes::default(),
            is_dumpable: true,
            death_signal: 0,
            survivor: None,
            departing: 0,
            fate: None,
            stopped_by: None,
            held_by: None,
            stopped_threads: BTreeSet::new(),
            errands: BTreeMap::new(),
        }
    }

    pub fn is_played(&self) -> bool {
        matches!(self.role, Role::Played { .. })
    }

    pub fn is_doomed(&self, thread: Tid) -> bool {
        self.fate.is_some() || self.survivor.is_some_and(|survivor| survivor != thread)
    }

    pub fn swap_setting(&mut self, setting: Setting, new: Option<i32>) -> i32 {
        match setting {
            Setting::Dumpable => {
                let new = new.map_or(self.is_dumpable, |new| new != 0);
                std::mem::replace(&mut self.is_dumpable, new).into()
            }
            Setting::DeathSignal => {
                let new = new.unwrap_or(self.death_signal);
                std::mem::replace(&mut self.death_signal, new)
            }
        }
    }
}

impl Table {
    pub fn new(job: Tid, uid: u32, ignored: SigSet, limits: Vec<Limit>) -> Table {
        let process = Process::new(job, Actions::ignoring(ignored), limits, Role::Job);
        Table {
            job,
            uid,
            group: job,
            session: job,
            processes: BTreeMap::from([(job, process)]),
            children: BTreeMap::new(),
            abandoned: Vec::new(),
            semaphores: Semaphores::default(),
            segments: Segments::default(),
            saves_at_end: false,
            generates_code: false,
            ran_ahead: BTreeMap::new(),
            left_locks: Vec::new(),
            grace: None,
            is_finished: false,
            are_timers_held: false,
            has_proxy: false,
            outbox: Vec::new(),
            turns: Vec::new(),
            last_id: OWN_IDS.start - 1,
            threads_made: 0,
        }
    }

    /// A copy for a checkpoint, or why there can be none.
    pub fn saved(&self) -> Result<Table, &'static str> {
        if self.is_finished || self.processes[&self.job].fate.is_some() {
            return Err("the program has ended");
        }
        if self.processes.values().any(Process::is_played) || self.has_running_child() {
            return Err("a child process is running");
        }
        let mut copy = self.clone();
        copy.children.values_mut().for_each(|child| child.real_pid = None);
        Ok(copy)
    }

    pub fn process(&mut self, id: Tid) -> &mut Process {
        self.processes.get_mut(&id).expect("a caller's process exists")
    }

    pub fn poke_all(&mut self, id: Tid) {
        self.outbox.extend(self.processes[&id].threads.keys().copied().map(Notice::Poke));
    }

    pub fn fresh_thread_id(&mut self) -> Tid {
        loop {
            self.last_id += 1;
            if !OWN_IDS.contains(&self.last_id) {
                self.last_id = OWN_IDS.start;
            }
            let id = Tid(self.last_id);
            if self.processes.values().all(|process| !process.threads.contains_key(&id)) {
                return id;
            }
        }
    }

    pub fn new_thread(&mut self, creator: Caller, most: u32) -> Result<NewThread, Errno> {
        if self.processes.values().map(|it| it.threads.len()).sum::<usize>() >= most as usize {
            self.warn(&format!(
                "clone: the nodes allow only {most} threads: raise `ulimit -u`, `ulimit -i` or \
                 the cgroup's pids.max"
            ));
            return Err(Errno::EAGAIN);
        }
        let tid = self.fresh_thread_id();
        Ok(self.add_thread(creator, tid))
    }

    pub(crate) fn add_thread(&mut self, creator: Caller, tid: Tid) -> NewThread {
        let process = self.process(creator.process);
        process.threads.insert(tid, Queue::default());
        let name = process.swap_name(creator.thread, None);
        process.names.insert(tid, name);
        let affinity = process.affinities.get(&creator.thread).cloned();
        process.affinities.extend(affinity.clone().map(|it| (tid, it)));
        let (threads, pending) = (process.threads.len(), process.offered_to(tid));
        process.timers.values_mut().for_each(Timer::note_new_thread);
        // A child's threads are not dealt round the nodes.
        self.threads_made += u64::from(creator.process == self.job);
        NewThread { tid, ordinal: self.threads_made, threads, affinity, pending }
    }

    /// For a thread that says later when it has gone.
    pub fn begin_exit(&mut self, caller: Caller, code: u8) {
        self.process(caller.process).departing += 1;
        self.exit_thread(caller, code);
    }

    /// Whether a thread of process `id` is playing a child.
    pub fn is_away(&self, id: Tid, thread: Tid) -> bool {
        self.processes.iter().any(|(&other, it)| other != id && it.main == thread)
    }

    /// Returns whether it was its process's last.
    pub fn end_exit(&mut self, id: Tid) -> bool {
        // Once the job has ended, threads leave without having begun to.
        if self.is_finished {
            return false;
        }
        self.process(id).departing -= 1;
        let process = &self.processes[&id];
        // A child of `vfork` outlives the program, and may be waiting for its files to be closed.
        let has_exited =
            id == self.job && matches!(process.fate, Some(Fate::Ends(Ending::Exited(_))));
        let is_lent = |&thread| has_exited && self.is_away(id, thread);
        process.departing == 0 && process.threads.keys().all(is_lent)
    }

    pub fn exit_thread(&mut self, Caller { process: id, thread }: Caller, code: u8) {
        let process = self.process(id);
        process.threads.remove(&thread).expect("a thread exits once");
        process.stopped_threads.remove(&thread);
        process.errands.remove(&thread);
        process.affinities.remove(&thread);
        let (was_last, was_main) = (process.threads.is_empty(), thread == process.main);
        // The process goes on being known by its main thread's name.
        if !was_main {
            process.names.remove(&thread);
        }
        self.semaphores.withdraw(thread);
        self.outbox.push(Notice::ThreadExited(thread));
        if was_last {
            return self.doom(id, Fate::Ends(Ending::Exited(code)));
        }
        if self.process(id).fate.is_none() {
            self.send_death_signals(id, Some(thread));
        }
        self.offer_to_all(id, thread, SigSet::ALL);
        self.report_if_all_stopped(id);
    }

    pub fn exit_process(&mut self, caller: Caller, ending: Ending) {
        let id = caller.process;
        if self.process(id).is_played() {
            return self.minding_groups(|table| {
                let cpu = table.remove_process(id).children_cpu;
                table.end_child(id, ending, cpu);
            });
        }
        self.doom(id, Fate::Ends(ending));
        if id != self.job || !self.is_finished {
            self.begin_exit(caller, 0);
        }
    }

    /// Ends the job, or tells a process's threads to go. The first fate stands.
    pub fn doom(&mut self, id: Tid, fate: Fate) {
        if self.process(id).fate.is_some() {
            return;
        }
        if let (false, Fate::Ends(Ending::Exited(_))) = (self.is_finished, fate) {
            self.check_nothing_owed(id);
        }
        if let (true, Fate::Ends(ending)) = (id == self.job, fate) {
            match (self.awaits_orphans(ending), self.saves_at_end) {
                (false, false) => return self.finish(ending.shell_status()),
                (false, true) => self.kill_stand_ins(),
                (true, _) => {}
            }
        }
        self.process(id).fate = Some(fate);
        self.poke_all(id);
    }

    /// The job's last thread has saved its mappings.
    pub fn finish_saved(&mut self) {
        let Some(Fate::Ends(ending)) = self.process(self.job).fate else {
            panic!("the job has lost its threads for no reason")
        };
        // Children that have run on may have stored since. They save that as they go.
        if self.saves_at_end && self.grace.is_some() && self.processes.len() > 1 {
            return self.kill_orphans();
        }
        self.finish(ending.shell_status());
    }

    /// The first status stands, since other threads run on until they hear.
    pub fn finish(&mut self, status: u8) {
        if std::mem::replace(&mut self.is_finished, true) {
            return;
        }
        self.warn_of_orphans();
        self.send_death_signals(self.job, None);
        self.outbox.push(Notice::Finished(status));
    }

    pub fn has_running_child(&self) -> bool {
        self.children.values().any(|child| child.running_pid().is_some())
    }

    /// Whether a thread is playing a child, which will most likely call `execve` soon.
    pub fn plays_a_child(&self) -> bool {
        self.processes.values().any(|process| matches!(process.role, Role::Played { .. }))
    }

    pub fn begin_turn(&mut self, thread: Tid) -> Option<()> {
        self.turns.iter().all(|&holder| holder == thread).then(|| self.turns.push(thread))
    }

    pub fn end_turn(&mut self, thread: Tid) {
        assert_eq!(self.turns.pop(), Some(thread), "it was not this thread's turn");
    }

    pub fn warn(&mut self, text: &str) {
        self.outbox.push(Notice::Warning(text.to_owned()));
    }

    /// Tells the job's other threads to go, unless one of them has got there first.
    pub fn begin_exec(&mut self, thread: Tid) {
        let process = self.process(self.job);
        if process.survivor.is_none() {
            process.survivor = Some(thread);
            let others: Vec<Tid> = process.threads.keys().copied().collect();
            self.outbox.extend(others.into_iter().filter(|&id| id != thread).map(Notice::Poke));
        }
    }

    /// Resets what `execve` resets, if the other threads have gone.
    pub fn complete_exec(&mut self, thread: Tid) -> Option<()> {
        self.segments.leave(self.job);
        let process = self.process(self.job);
        (process.departing == 0 && process.threads.len() == 1).then(|| {
            process.survivor = None;
            process.main = thread;
            process.actions = Actions::ignoring(process.actions.ignored());
            process.delete_posix_timers();
            process.is_dumpable = true;
        })
    }

    pub fn swap_limit(
        &mut self,
        caller: Caller,
        resource: u32,
        new: Option<Limit>,
    ) -> Result<Limit, Errno> {
        let process = self.process(caller.process);
        let limit = process.limits.get_mut(resource as usize).ok_or(Errno::EINVAL)?;
        match new {
            None => Ok(*limit),
            Some([soft, hard]) if soft > hard => Err(Errno::EINVAL),
            Some([_, hard]) if hard > limit[1] => Err(Errno::EPERM),
            Some(new) => {
                let old = std::mem::replace(limit, new);
                process.terms.note_limit(resource, old, new);
                if resource == libc::RLIMIT_CPU && matches!(process.role, Role::Job) {
                    process.limit_cpu(old, new);
                }
                Ok(old)
            }
        }
    }
}
