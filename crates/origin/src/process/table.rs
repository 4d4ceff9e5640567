//! Who exists: processes, their threads and their children.
//!
//! This is plain data and does no I/O. What must happen outside is left in the outbox.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessellate_linux::Errno;
use tessellate_linux::calls::{
    Caller, CpuTimes, Detachment, Ending, Limit, NewThread, SigSet, TimerId,
};
use tessellate_types::{JobTime, Tid};

use super::children::Child;
use super::signals::{Actions, Queue};
use super::timers::Timer;

/// Above every real pid, and small enough for a futex's owner field and for a CPU clock's id.
const OWN_IDS: Range<i32> = (1 << 22) + 1..1 << 28;

#[derive(Clone, Serialize, Deserialize)]
pub enum Notice {
    Poke(Tid),
    ThreadExited(Tid),
    Warning(String),
    Finished(u8),
    Halt(String),
    /// The guest is done with this real process, which has ended.
    Reap(i32),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Table {
    pub job: Tid,
    pub uid: u32,
    /// The first launcher's, as the pid is.
    pub group: Tid,
    pub session: Tid,
    /// The job's process, and the children that its threads are playing.
    pub processes: BTreeMap<Tid, Process>,
    /// By the id that the guest knows, until they are waited for.
    pub children: BTreeMap<Tid, Child>,
    pub children_cpu: CpuTimes,
    pub is_finished: bool,
    pub outbox: Vec<Notice>,
    /// The thread that is working on shared mappings of files, once for each nested turn.
    turns: Vec<Tid>,
    /// Threads that have exited, but have yet to clear their ids in memory.
    pub departing: u32,
    last_id: i32,
    threads_made: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Process {
    /// The thread that the guest knows by the process's id. It may have exited.
    pub main: Tid,
    /// Each thread, with the signals that are pending for it alone.
    pub threads: BTreeMap<Tid, Queue>,
    pub names: BTreeMap<Tid, Vec<u8>>,
    pub pending: Queue,
    pub actions: Actions,
    pub timers: BTreeMap<TimerId, Timer>,
    pub limits: Vec<Limit>,
    pub born: JobTime,
    pub detachment: Option<Detachment>,
    /// The thread that is in `execve`, and waits for all the others to go.
    pub survivor: Option<Tid>,
}

impl Process {
    pub fn new(main: Tid, actions: Actions, limits: Vec<Limit>, born: JobTime) -> Process {
        Process {
            main,
            threads: BTreeMap::from([(main, Queue::default())]),
            names: BTreeMap::new(),
            pending: Queue::default(),
            actions,
            timers: BTreeMap::new(),
            limits,
            born,
            detachment: None,
            survivor: None,
        }
    }

    pub fn is_doomed(&self, thread: Tid) -> bool {
        self.survivor.is_some_and(|survivor| survivor != thread)
    }
}

impl Table {
    pub fn new(job: Tid, uid: u32, ignored: SigSet, limits: Vec<Limit>) -> Table {
        let process = Process::new(job, Actions::ignoring(ignored), limits, JobTime(0));
        Table {
            job,
            uid,
            group: job,
            session: job,
            processes: BTreeMap::from([(job, process)]),
            children: BTreeMap::new(),
            children_cpu: CpuTimes::default(),
            is_finished: false,
            outbox: Vec::new(),
            turns: Vec::new(),
            departing: 0,
            last_id: OWN_IDS.start - 1,
            threads_made: 0,
        }
    }

    /// A copy for a checkpoint, or why there can be none.
    pub fn saved(&self) -> Result<Table, &'static str> {
        if self.is_finished {
            return Err("the program has ended");
        }
        if self.processes.len() > 1 || self.has_running_child() {
            return Err("a child process is running");
        }
        let mut copy = self.clone();
        copy.children.values_mut().for_each(|child| child.is_real = false);
        Ok(copy)
    }

    pub fn process(&mut self, id: Tid) -> &mut Process {
        self.processes.get_mut(&id).expect("a caller's process exists")
    }

    fn fresh_thread_id(&mut self) -> Tid {
        loop {
            self.last_id += 1;
            if !OWN_IDS.contains(&self.last_id) {
                self.last_id = OWN_IDS.start;
            }
            let id = Tid(self.last_id);
            if !self.process(self.job).threads.contains_key(&id) {
                return id;
            }
        }
    }

    pub fn new_thread(&mut self, creator: Tid, most: u32) -> Result<NewThread, Errno> {
        if self.process(self.job).threads.len() >= most as usize {
            self.warn(&format!(
                "clone: the nodes allow only {most} threads: raise `ulimit -u`, `ulimit -i` or \
                 the cgroup's pids.max"
            ));
            return Err(Errno::EAGAIN);
        }
        let tid = self.fresh_thread_id();
        let process = self.process(self.job);
        process.threads.insert(tid, Queue::default());
        let name = process.swap_name(creator, None);
        process.names.insert(tid, name);
        self.threads_made += 1;
        Ok(NewThread {
            tid,
            ordinal: self.threads_made,
            threads: self.process(self.job).threads.len(),
        })
    }

    /// For a thread that exits of its own accord, and says later when it has gone.
    pub fn begin_exit(&mut self, thread: Tid, code: u8) {
        self.departing += 1;
        self.exit_thread(thread, code);
    }

    pub fn exit_thread(&mut self, thread: Tid, code: u8) {
        let process = self.process(self.job);
        process.threads.remove(&thread).expect("a thread exits once");
        let (was_last, was_main) = (process.threads.is_empty(), thread == process.main);
        // The process goes on being known by its main thread's name.
        if !was_main {
            process.names.remove(&thread);
        }
        self.outbox.push(Notice::ThreadExited(thread));
        if was_last {
            self.finish(code);
        } else if was_main {
            self.offer_to_all(self.job);
        }
    }

    pub fn exit_process(&mut self, process: Tid, ending: Ending) {
        if process == self.job {
            self.finish(ending.shell_status());
        } else {
            self.stop_playing(process);
            self.end_child(process, ending, CpuTimes::default());
        }
    }

    /// The first status stands, since other threads run on until they hear.
    pub fn finish(&mut self, status: u8) {
        if std::mem::replace(&mut self.is_finished, true) {
            return;
        }
        if self.has_running_child() {
            self.warn("children that outlive the program are not supported, and are killed");
        }
        self.outbox.push(Notice::Finished(status));
    }

    pub fn has_running_child(&self) -> bool {
        self.children.values().any(Child::is_real_and_running)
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
        let is_quiet = self.departing == 0;
        let process = self.process(self.job);
        (is_quiet && process.threads.len() == 1).then(|| {
            process.survivor = None;
            process.main = thread;
            process.actions = Actions::ignoring(process.actions.ignored());
            process.timers.retain(|&id, _| id == TimerId::Alarm);
        })
    }

    pub fn swap_limit(
        &mut self,
        caller: Caller,
        resource: u32,
        new: Option<Limit>,
    ) -> Result<Limit, Errno> {
        let limits = &mut self.process(caller.process).limits;
        let limit = limits.get_mut(resource as usize).ok_or(Errno::EINVAL)?;
        match new {
            None => Ok(*limit),
            Some([soft, hard]) if soft > hard => Err(Errno::EINVAL),
            Some([_, hard]) if hard > limit[1] => Err(Errno::EPERM),
            Some(new) => Ok(std::mem::replace(limit, new)),
        }
    }
}
