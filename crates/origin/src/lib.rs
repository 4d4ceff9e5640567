//! The state that a guest process's threads share, kept on the launching machine.
//!
//! The launcher feeds it [`Call`]s and passes on its [`Events`]. To it, a node is only
//! where a call came from.
//!
//! Each module uses only those that come before it here, and a test checks that.
//!
//! - A call that may block runs in the [`pool`], and its thread can [`cancel`] it.
//! - A job starts from a [`program`] or an [`adopted`] process. Its [`prospect`] is what it needs after a stop.
//! - [`files`] has the descriptors and sockets. [`process`] serves calls from the table of
//!   [`tessellate_tasks`], and starts real children.
//! - A checkpoint holds an [`image`] of those, and the [`host`] outlasts each [`epoch`].
//!   That has [`tessellate_rollback`] return the files, and [`tessellate_streams`] the pipes.
//! - By [`holding`] calls, threads can run beside a cut that is stuck.
//! - [`exit`] makes the output count. A [`stand_in`] for a lost launcher has more to check.

mod adopted;
mod cancel;
mod epoch;
mod exit;
mod files;
mod holding;
mod host;
mod image;
mod pool;
mod process;
mod program;
mod prospect;
mod stand_in;

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

pub use adopted::{AdoptedFiles, AdoptedMapping};
pub use epoch::{Cut, NotNow};
pub use exit::{SavedTail, Sources, Tail};
pub use files::{BorrowedRoom, warning_of_unseen_children};
pub use host::Host;
pub use image::OriginImage;
use parking_lot::{Condvar, Mutex, RwLock};
pub use program::{CannotRun, resolve_program};
pub use prospect::Prospect;
use tessellate_hostfs::start_thread;
use tessellate_linux::calls::{Call, Caller, FileCall, ProcessCall, Reply};
use tessellate_linux::{Cluster, Interrupted};
use tessellate_protocol::loan::{Descriptor, Scope, ToBorrower, ToLender};
use tessellate_rollback::Observer;
pub use tessellate_rollback::Parted;
use tessellate_sys::child::{Mark, Process, Sent};
pub use tessellate_tasks::ignored_signals;
use tessellate_tasks::{Table, first_table};
use tessellate_types::{NodeId, Tid, Usage};

use crate::cancel::Cancel;
use crate::files::Files;
pub use crate::files::quota::most_descriptors;
use crate::pool::Pool;

/// What the origin needs from the launcher. These are called from any thread, at times with the
/// origin's locks held, so they must not block for long or call back into the [`Origin`].
pub trait Events: Observer {
    /// A signal may be pending for this thread.
    fn poke(&self, thread: Tid);
    /// Node 0 has made it by itself, and does not say where it is.
    fn thread_started(&self, _thread: Tid) {}
    fn thread_exited(&self, thread: Tid);
    /// The program has ended, with its exit code or 128 plus its fatal signal. Called once.
    fn finished(&self, status: u8);
    /// A process outside the job has signalled a forked child. Nothing has been done about it.
    fn child_signalled(&self, _child: Tid, _sent: Sent) {}
    /// Returns when the signals that have come to the launcher so far have been passed on.
    fn await_signals(&self) {}
}

/// Names a call in flight: the node that made it, and that node's number for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CallKey(pub NodeId, pub u64);

/// A handle; clones share one origin.
#[derive(Clone)]
pub struct Origin(Arc<OriginState>);

pub(crate) struct OriginState {
    pub pid: Tid,
    pub cluster: Cluster,
    pub events: Arc<dyn Events>,
    files: Files,
    table: Mutex<Table>,
    table_changed: Condvar,
    /// The same, but only if the timekeeper could care.
    deadlines_changed: Condvar,
    program: Mutex<PathBuf>,
    usage: Mutex<Usage>,
    /// What this epoch's nodes can hold. The cluster's figure is what the program was first told.
    room_bytes: AtomicU64,
    /// The last child that stopped the job, and what a copy for it would take.
    last_fork: Mutex<Option<(Tid, u64)>>,
    in_flight: Mutex<HashMap<CallKey, Arc<Cancel>>>,
    call_ended: Condvar,
    /// Held for reading while a call is admitted.
    is_retired: RwLock<bool>,
    /// See [`Origin::hold_calls`].
    held_calls: RwLock<()>,
    /// A call has halted the job. Its threads run on for a moment, and must change nothing.
    has_halted: AtomicBool,
    pool: Arc<Pool>,
    /// The way to the process of each child that has yet to call `execve`.
    reserved: Mutex<HashMap<Tid, Arc<process::Placeholder>>>,
    /// The processes of children that have ended, and have yet to be waited for.
    zombies: Mutex<HashMap<Tid, Arc<Process>>>,
    remains: process::Remains,
    newborns: process::Newborns,
    /// How many events node 0 has reported under its deals. Its lock comes after the table's.
    turnover_heard: Mutex<u64>,
    family: process::Family,
    senders: Mutex<Vec<process::Sender>>,
}

impl Origin {
    /// For a job without checkpoints: nothing is held or tracked. Others use [`Origin::restore`].
    pub fn new(cluster: Cluster, program: &Path, events: Box<dyn Events>) -> Origin {
        let pid = Tid(std::process::id() as i32);
        let table = first_table(pid, program);
        let mark = Mark::new(RandomState::new().hash_one(pid), 0);
        Origin::start(cluster, program, events.into(), table, Files::new(pid), mark)
    }

    fn start(
        cluster: Cluster,
        program: &Path,
        events: Arc<dyn Events>,
        table: Table,
        files: Files,
        mark: Mark,
    ) -> Origin {
        let pid = table.job;
        let most_guests = tessellate_sys::limits::guest_threads() as usize;
        let job = Arc::new_cyclic(|job: &Weak<OriginState>| OriginState {
            table: Mutex::new(table),
            table_changed: Condvar::new(),
            deadlines_changed: Condvar::new(),
            pid,
            room_bytes: cluster.memory_bytes.into(),
            cluster,
            events,
            files,
            program: Mutex::new(program.to_owned()),
            usage: Mutex::default(),
            last_fork: Mutex::default(),
            in_flight: Mutex::default(),
            call_ended: Condvar::new(),
            is_retired: RwLock::default(),
            held_calls: RwLock::default(),
            has_halted: AtomicBool::default(),
            pool: Pool::new(job.clone(), most_guests),
            reserved: Mutex::default(),
            zombies: Mutex::default(),
            remains: Default::default(),
            newborns: Default::default(),
            turnover_heard: Mutex::default(),
            family: process::Family::new(mark),
            senders: Mutex::default(),
        });
        let timekeeper = job.clone();
        start_thread("origin-time", move || timekeeper.keep_time());
        let watcher = Arc::downgrade(&job);
        start_thread("origin-mappings", move || OriginState::watch_mapped_files(watcher));
        Origin(job)
    }

    /// The id of the guest's process and of its first thread. It is the first launcher's own, so a real
    /// child's `getppid` and `kill` find the guest.
    pub fn pid(&self) -> Tid {
        self.0.pid
    }

    /// Never blocks. `reply` is called exactly once, perhaps before this returns.
    pub fn submit(
        &self,
        key: CallKey,
        caller: Caller,
        mut call: Call,
        reply: impl FnOnce(Result<Reply, Interrupted>) + Send + 'static,
    ) {
        let job = self.0.clone();
        let is_retired = self.0.is_retired.read();
        if *is_retired {
            drop(is_retired);
            return reply(Err(Interrupted));
        }
        job.newborns.note_call(caller, &call);
        let is_quick = match &call {
            _ if job.are_calls_held() => false,
            call if makes_threads(call) && job.pool.is_in_the_way() => false,
            Call::File(call) => job.files.is_quick(caller, call),
            Call::FileAgain(..) => false,
            Call::Process(call) => !process::may_block(call),
        };
        if is_quick {
            match job.serve(Asker::Far(key.0), caller, call, None) {
                Served::Done(result) => {
                    drop(is_retired);
                    return reply(result);
                }
                Served::WouldWait(same) => call = same,
            }
        }
        let streams = match job.pool.has_poked(caller.thread) {
            true => job.files.streams_awaited_by(caller, &call),
            false => Vec::new(),
        };
        let cancel = job.admit(key);
        let serve =
            move || reply(job.serve_admitted(key, Asker::Far(key.0), caller, call, &cancel));
        self.0.pool.run_call(caller.thread, streams, serve);
    }

    /// As [`Origin::submit`], for a node whose calls are cheap, on a thread that can block.
    pub fn serve(&self, key: CallKey, caller: Caller, call: Call) -> Result<Reply, Interrupted> {
        let is_retired = self.0.is_retired.read();
        if *is_retired {
            return Err(Interrupted);
        }
        self.0.newborns.note_call(caller, &call);
        let cancel = self.0.admit(key);
        drop(is_retired);
        self.0.serve_admitted(key, Asker::Near(key.0), caller, call, &cancel)
    }

    /// From now on, files may be lent to the nodes that use them. `post` must not block, and must
    /// keep the order of each node's `Lend` and `Recall`.
    pub fn lend_files(
        &self,
        post: impl Fn(NodeId, Descriptor, ToBorrower) + Send + Sync + 'static,
    ) {
        assert!(self.0.files.loans.post.set(Box::new(post)).is_ok(), "lending starts once");
    }

    /// Never blocks.
    pub fn on_borrower(&self, node: NodeId, file: Descriptor, message: ToLender) {
        let is_retired = self.0.is_retired.read();
        if !*is_retired {
            self.0.on_borrower(node, file, message);
        }
    }

    /// Returns once every loan has come back, or fails when the origin retires. Only a call on a
    /// file leads to a new one.
    pub fn recall_loans(&self) -> Result<(), Interrupted> {
        self.0.files.loans.exclude(Scope::Everything).map(drop)
    }

    /// Asks a blocked call to reply now. Does nothing if it has replied already.
    pub fn cancel(&self, key: CallKey) {
        let Some(cancel) = self.0.in_flight.lock().get(&key).cloned() else { return };
        cancel.request();
        self.0.update(|_| ()); // It may be waiting for the table to change.
    }

    /// Whether a thread that has just arrived on a node must be poked.
    pub fn has_pending(&self, thread: Tid) -> bool {
        self.0.owes_reading(thread) || self.0.table.lock().has_pending(thread)
    }

    /// The programs and libraries that the guest has mapped, by id. Data files have empty paths: to
    /// open and close one in this process would drop the guest's POSIX locks on it.
    pub fn mapped_code(&self) -> Vec<PathBuf> {
        self.0.files.mapped_code()
    }

    /// How large a core the program may leave.
    pub fn core_limit(&self) -> u64 {
        let table = self.0.table.lock();
        let process = &table.processes[&table.job];
        if process.is_dumpable { process.limits[libc::RLIMIT_CORE as usize][0] } else { 0 }
    }

    /// The program that the job's process now runs.
    pub fn program(&self) -> PathBuf {
        self.0.program()
    }

    pub fn set_room(&self, bytes: u64) {
        self.0.room_bytes.store(bytes, Relaxed);
    }

    pub fn set_usage(&self, usage: Usage) {
        // Each epoch's nodes count their peak from nothing.
        let mut known = self.0.usage.lock();
        let peak_resident_bytes = known.peak_resident_bytes.max(usage.peak_resident_bytes);
        *known = Usage { peak_resident_bytes, ..usage };
        // A forked child may be waiting for room.
        self.0.deadlines_changed.notify_all();
    }
}

fn makes_threads(call: &Call) -> bool {
    matches!(call, Call::Process(ProcessCall::NewThread | ProcessCall::DealIds(_)))
}

impl pool::Guests for Weak<OriginState> {
    fn count(&self) -> usize {
        let of = |table: &Table| table.processes.values().map(|it| it.threads.len()).sum();
        self.upgrade().map_or(0, |job| of(&job.table.lock()))
    }

    fn poke(&self, thread: Tid) {
        self.upgrade().inspect(|job| job.events.poke(thread));
    }
}

/// The node that made a call.
#[derive(Clone, Copy)]
enum Asker {
    /// On this machine, and not through the network.
    Near(NodeId),
    Far(NodeId),
}

enum Served {
    Done(Result<Reply, Interrupted>),
    /// Nothing was done, because a loan must come back first.
    WouldWait(Call),
}

impl OriginState {
    /// The origin must not be retired, or retire meanwhile. From now on that waits for the call.
    fn admit(&self, key: CallKey) -> Arc<Cancel> {
        self.in_flight.lock().entry(key).or_default().clone()
    }

    fn serve_admitted(
        self: &Arc<OriginState>,
        key: CallKey,
        asker: Asker,
        caller: Caller,
        call: Call,
        cancel: &Cancel,
    ) -> Result<Reply, Interrupted> {
        makes_threads(&call).then(|| self.pool.make_way());
        self.await_cut(caller, &call);
        let Served::Done(result) = self.serve(asker, caller, call, Some(cancel)) else {
            unreachable!("it may wait")
        };
        self.in_flight.lock().remove(&key);
        self.call_ended.notify_all();
        result
    }

    /// Only a call that can be cancelled may wait.
    fn serve(
        self: &Arc<OriginState>,
        asker: Asker,
        caller: Caller,
        call: Call,
        cancel: Option<&Cancel>,
    ) -> Served {
        if self.must_save_before(caller, &call) {
            return Served::Done(Ok(Reply::Unsaved(call.into())));
        }
        let (loans, news) = (&self.files.loans, self.files.news_in(caller, &call));
        let relevance = self.relevance_of(caller, &call, news);
        if cancel.is_none() && (relevance.is_some() || news.is_some() && loans.has_read_ahead()) {
            return Served::WouldWait(call);
        }
        let mut served = match call {
            Call::Process(ProcessCall::Separate(_)) => self.carry_out(asker, caller, call, cancel),
            call => {
                self.pausing_timers(caller.process, || self.carry_out(asker, caller, call, cancel))
            }
        };
        if let Some(news) = news.filter(|_| cancel.is_some()) {
            loans.recall_stale(news);
        }
        if let (Some(relevance), Served::Done(Ok(reply))) = (relevance, &mut served) {
            self.follow_up(caller.thread, relevance, reply);
        }
        served
    }

    fn carry_out(
        self: &Arc<OriginState>,
        asker: Asker,
        caller: Caller,
        call: Call,
        cancel: Option<&Cancel>,
    ) -> Served {
        if let Call::File(FileCall::Close(fd) | FileCall::Control { fd, .. }) = call
            && caller.process != self.pid
        {
            self.note_sweep(caller.process, fd);
        }
        if let Call::File(FileCall::GiveUp) = call {
            self.table.lock().semaphores.withdraw(caller.thread);
        }
        let call = match call {
            Call::File(call) => return self.files.serve(self, asker, caller, call, None, cancel),
            Call::FileAgain(prerequisite, call) => {
                return self.files.serve(self, asker, caller, *call, Some(prerequisite), cancel);
            }
            Call::Process(call) => call,
        };
        // A signal may tell another process that a file is ready.
        let may_tell = matches!(call, ProcessCall::Send(..));
        // No write on loan is held to that limit.
        let limits_files =
            matches!(call, ProcessCall::SwapLimit { resource: libc::RLIMIT_FSIZE, new: Some(_) });
        let mut _exclusion = None;
        if limits_files || may_tell && !self.files.loans.is_clear(&Scope::Writes) {
            if cancel.is_none() {
                return Served::WouldWait(Call::Process(call));
            }
            match self.files.loans.exclude(Scope::Writes) {
                Ok(exclusion) => _exclusion = limits_files.then_some(exclusion),
                Err(interrupted) => return Served::Done(Err(interrupted)),
            }
        }
        let result = process::serve(self, caller, call, cancel.unwrap_or(&Cancel::default()));
        Served::Done(result.map(Reply::Process))
    }

    /// As of the nodes' last reports.
    pub fn usage(&self) -> Usage {
        *self.usage.lock()
    }

    pub fn room_bytes(&self) -> u64 {
        self.room_bytes.load(Relaxed)
    }

    pub fn program(&self) -> PathBuf {
        self.program.lock().clone()
    }
}
