//! Descriptors and paths.
//!
//! Each guest descriptor leads to a real one of the launcher's, so offsets, flags, locks and
//! permissions are the kernel's own, and are shared with real children just as on Linux.
//! No lock of ours is held across a call that can wait for another.

mod abroad;
mod adopted;
mod changes;
mod control;
mod crowding;
mod description;
mod epoll;
mod feeds;
mod guard;
mod heads;
mod inputs;
mod listing;
mod loans;
mod locate;
mod look;
mod made_up;
mod mapped;
mod mute;
mod named_pipes;
mod observed;
mod open;
mod outside;
pub mod quota;
mod read;
mod request;
mod resolve;
mod room;
mod saved;
mod sharers;
mod signpost;
mod sockets;
mod stamp;
mod table;
mod telling;
mod timer;
mod views;
mod wait;
mod write;
mod written;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

pub use self::feeds::{CUT_SHORT, Early, OWN_SIGNALS, Writer, fatal_and_harmless};
use anyhow::Context;
pub use crowding::warning_of_unseen_children;
pub(crate) use description::Description;
pub(crate) use loans::Exclusion;
use parking_lot::{Mutex, RwLock};
pub use room::BorrowedRoom;
use rustix::fs::{FlockOperation, Mode, OFlags, flock};
use rustix::process::{Resource, getrlimit};
pub(crate) use saved::SavedDescriptors;
pub(crate) use sockets::KeptSockets;
use tessellate_hostfs::{Inode, Kind, disk};
use tessellate_linux::calls::{
    Call, Caller, Fd, FileCall, FileReply, Image, Position, Prerequisite, Reply,
};
use tessellate_linux::{Errno, Interrupted};
use tessellate_rollback::{Disks, SavedLibraries, Tracker};
use tessellate_types::Tid;

use self::feeds::Feeds;
use self::loans::Loans;
use self::mapped::MappedFiles;
use self::named_pipes::NamedPipes;
use self::request::{Request, Stop};
use self::room::Room;
use self::sockets::Network;
use self::table::Table;
use crate::cancel::Cancel;
use crate::{Asker, Host, OriginState, Served};

/// What an origin has only if checkpoints are on.
pub(crate) struct Rollback {
    pub host: Host,
    pub tracker: Arc<Tracker>,
}

/// The descriptor tables, working directories and umasks of the job's process and of the children
/// that have not yet called `execve`.
pub(crate) struct Files {
    tables: RwLock<HashMap<Tid, Arc<Mutex<Table>>>>,
    mapped: MappedFiles,
    sharers: sharers::Sharers,
    pub named_pipes: NamedPipes,
    pub feeds: Feeds,
    /// The last checkpoint's.
    pub saved_libraries: Mutex<SavedLibraries>,
    pub network: Network,
    pub loans: Arc<Loans>,
    pub room: Room,
    pub heads: heads::Heads,
    /// Transfers of more than a chunk that are under way, by thread. Nothing interrupts one.
    reads: Mutex<HashMap<Tid, read::Claim>>,
    writes: Mutex<HashMap<Tid, write::LongWrite>>,
    image: Mutex<Image>,
    launcher_umask: u32,
    /// Whether the guest has ever asked for a lock of any kind.
    has_locks: AtomicBool,
    /// What children have closed, but cannot really be closed yet: see [`Files::spare_locks`].
    kept_open: Mutex<Vec<Arc<Description>>>,
    /// See [`Files::for_child`].
    idle_terminal: Mutex<Option<Arc<Description>>>,
    pub disks: Arc<Disks>,
    gauges: crowding::Gauges,
    pub rollback: Option<Rollback>,
}

/// What a real child starts with.
///
/// These are not duplicates, because closing one would release the guest's `fcntl` locks.
pub(crate) struct Inheritance {
    /// The guest's descriptors that are not close-on-exec, by its numbers.
    pub descriptors: Vec<(i32, Arc<Description>)>,
    pub cwd: Arc<Description>,
    pub umask: u32,
}

impl Files {
    /// Gives `process` the descriptors, working directory and umask that the launcher was given.
    pub fn new(process: Tid) -> Files {
        let table = first_table().expect("the launcher can look at its own descriptors");
        let umask = table.umask;
        let files = Files::with(process, table, umask, None);
        files.note_open_outputs();
        files
    }

    fn with(process: Tid, table: Table, launcher_umask: u32, rollback: Option<Rollback>) -> Files {
        Files {
            launcher_umask,
            has_locks: false.into(),
            kept_open: Mutex::default(),
            idle_terminal: Mutex::default(),
            disks: rollback
                .as_ref()
                .map_or_else(|| Disks::new(false), |it| it.tracker.disks.clone()),
            gauges: Default::default(),
            rollback,
            tables: RwLock::new(HashMap::from([(process, Arc::new(Mutex::new(table.shown())))])),
            mapped: MappedFiles::default(),
            sharers: Default::default(),
            named_pipes: NamedPipes::default(),
            feeds: Feeds::default(),
            saved_libraries: Mutex::default(),
            network: Network::default(),
            loans: Arc::default(),
            room: Room::default(),
            heads: Default::default(),
            reads: Mutex::default(),
            writes: Mutex::default(),
            image: Mutex::default(),
        }
    }

    /// Whether the call needs neither a disk nor another process, and so no thread of its own. None
    /// that uses an offset is, since the kernel keeps that locked throughout another call that is stuck.
    pub fn is_quick(&self, caller: Caller, call: &FileCall) -> bool {
        let file = |fd| self.table(caller.process).ok()?.lock().get(fd).ok();
        match *call {
            FileCall::Duplicate { .. }
            | FileCall::Control {
                command: libc::F_GETFD | libc::F_SETFD | libc::F_GETFL, ..
            } => true,
            FileCall::Read { fd, at: Position::At(at), len } => {
                file(fd).is_some_and(|file| read::is_quick(&file, at, len))
            }
            _ => false,
        }
    }

    /// May block, until `cancel` says otherwise. A call that is cancelled has had no effect.
    pub fn serve(
        &self,
        job: &OriginState,
        asker: Asker,
        caller: Caller,
        call: FileCall,
        prerequisite: Option<Prerequisite>,
        cancel: Option<&Cancel>,
    ) -> Served {
        let is_resumed = matches!(prerequisite, Some(Prerequisite::Resumed { .. }));
        let is_rest = matches!(prerequisite, Some(Prerequisite::Resumed { is_rest: true, .. }));
        let kept = self.files_of(caller, &call, is_resumed);
        let (settled, survey, deadline) = match prerequisite {
            Some(Prerequisite::Settled(overlap)) => (Some(overlap), None, None),
            Some(Prerequisite::Surveyed(survey)) => (None, Some(survey), None),
            Some(Prerequisite::Resumed { deadline, .. }) => (None, None, deadline),
            None => (None, None, None),
        };
        // Nobody may move the offset between checking the overlap and making the call.
        let _settling = settled.is_some().then(|| self.mapped.settling.lock());
        let never = Cancel::default();
        let (Asker::Near(node) | Asker::Far(node)) = asker;
        let request = Request {
            files: self,
            node,
            job,
            caller,
            cancel: cancel.unwrap_or(&never),
            may_wait: cancel.is_some(),
            exclusions: Mutex::default(),
            settled,
            survey,
            deadline,
            is_rest,
            need: abroad::need_of(&call),
            kept,
        };
        let outcome = request.serve_with_room(&call);
        if !self.writes.lock().contains_key(&caller.thread) {
            self.mapped.end_change(caller.thread);
        }
        request.exclusions.lock().clear();
        let may_go_on = matches!(outcome, Ok(_) | Err(Stop::Interrupted | Stop::Paused(_)));
        if !request.kept.is_empty()
            && may_go_on
            && call.is_cut_short()(outcome.as_ref().ok())
            && let Ok(table) = self.table(caller.process)
        {
            table.lock().keep_for(caller.thread, request.kept.iter().map(|it| it.1.clone()));
        }
        let reply = match outcome {
            Ok(reply) => {
                request.consider_loan(asker, &call, &reply);
                reply
            }
            Err(Stop::Failed(errno)) => FileReply::Failed(errno),
            Err(Stop::Refused(what, errno)) => FileReply::Refused { what, errno },
            Err(Stop::Overlaps(overlap)) => FileReply::Overlaps(overlap, Box::new(call)),
            Err(Stop::NeedsSurvey) => FileReply::NeedsSurvey(Box::new(call)),
            Err(Stop::Paused(deadline)) => FileReply::Paused(deadline),
            Err(Stop::WouldWait) => return Served::WouldWait(Call::File(call)),
            Err(Stop::Interrupted) => return Served::Done(Err(Interrupted)),
        };
        Served::Done(Ok(Reply::File(reply)))
    }

    /// Those that a call keeps while it waits. If it is resumed, they are the ones that it had.
    fn files_of(
        &self,
        caller: Caller,
        call: &FileCall,
        is_resumed: bool,
    ) -> Vec<(Fd, Arc<Description>)> {
        let mut kept = if is_resumed { self.take_kept(caller) } else { Vec::new() }.into_iter();
        let named = |fd| self.table(caller.process).ok()?.lock().get(fd).ok();
        let find = |fd| Some((fd, kept.next().or_else(|| named(fd))?));
        let files: Vec<_> = call.waits_on().into_iter().map_while(find).collect();
        let is_lock = matches!(call, FileCall::LockFile { .. } | FileCall::LockRange { .. });
        let may_wait = is_lock || files.iter().any(|(_, file)| file.kind == Kind::Stream);
        if may_wait { files } else { Vec::new() }
    }

    /// The caller's unfinished call will not come back.
    pub fn give_up_call(&self, caller: Caller) {
        self.take_kept(caller);
        changes::give_up_floor(caller.thread);
    }

    /// The files of the caller's unfinished call.
    pub fn take_kept(&self, caller: Caller) -> Vec<Arc<Description>> {
        self.table(caller.process).map(|it| it.lock().take_kept(caller.thread)).unwrap_or_default()
    }

    /// Gives `child` a copy of what `parent` has.
    pub fn fork(&self, parent: Tid, child: Tid) {
        let Ok(table) = self.table(parent) else { return };
        let copy = table.lock().forked();
        self.tables.write().insert(child, Arc::new(Mutex::new(copy)));
    }

    /// Closes the descriptors that are close-on-exec.
    pub fn exec(&self, process: Tid) {
        let Ok(table) = self.table(process) else { return };
        let closed = table.lock().remove_close_on_exec();
        drop(closed);
    }

    pub fn close_every_descriptor(&self, process: Tid) {
        let Ok(table) = self.table(process) else { return };
        let closed = table.lock().remove_range(Fd(i32::MIN)..=Fd(i32::MAX));
        drop(closed);
    }

    /// Closes everything and forgets the process.
    pub fn exit(&self, process: Tid) {
        let table = self.tables.write().remove(&process);
        table.inspect(|table| self.close_for_child(table));
    }

    pub fn close_childs_descriptors(&self, child: Tid) {
        self.table(child).iter().for_each(|table| self.close_for_child(table));
    }

    fn close_for_child(&self, table: &Mutex<Table>) {
        for numbers in [Fd(0)..=Fd(i32::MAX), table::FOR_MAPPINGS] {
            let closed = table.lock().remove_range(numbers);
            closed.into_iter().for_each(|slot| drop(self.spare_locks(slot.file)));
        }
    }

    /// Gives back a file that a child has closed, unless to close it would release a record lock of
    /// its parent's. To the kernel they are one process.
    fn spare_locks(&self, file: Arc<Description>) -> Option<Arc<Description>> {
        let tables = self.tables.read();
        let may_be_locked = |inode| may_be_locked(&tables, inode);
        let mut kept_open = self.kept_open.lock();
        kept_open.retain(|kept| may_be_locked(kept.inode));
        if Arc::strong_count(&file) > 1 || !file.file_type.is_file() || !may_be_locked(file.inode) {
            return Some(file);
        }
        let _ = flock(&file, FlockOperation::Unlock);
        kept_open.push(file);
        None
    }

    /// Stores may have reached these only after the guest closed them, so it could hear of no error.
    pub fn sync_mapped(&self) -> anyhow::Result<()> {
        for writer in self.mapped.all().0.into_values().filter_map(|mapped| mapped.writer) {
            let name = || String::from_utf8_lossy(&writer.path().unwrap_or_default()).into_owned();
            disk::sync(&writer).with_context(|| format!("cannot write {}", name()))?;
        }
        Ok(())
    }

    pub fn close_descriptors(&self) {
        let tables = std::mem::take(&mut *self.tables.write());
        tables.into_values().for_each(|table| table.lock().hide());
        self.kept_open.lock().clear();
    }

    pub fn close_all(&self) {
        self.keep_sockets();
        self.feeds.close();
        self.close_descriptors();
        let _ = tessellate_sys::process::first_thread::show_own_descriptors();
        self.reads.lock().clear();
        self.writes.lock().clear();
        self.mapped.clear();
    }

    pub fn inheritance(&self, process: Tid) -> Result<Inheritance, Errno> {
        let table = self.table(process)?;
        let table = table.lock();
        let kept = table.iter().filter(|(_, slot)| !slot.close_on_exec);
        let descriptors = kept.map(|(fd, slot)| (fd.0, slot.file.clone())).collect();
        Ok(Inheritance { descriptors, cwd: table.cwd.clone(), umask: table.umask })
    }

    /// The soft `RLIMIT_NOFILE`.
    pub fn set_descriptor_limit(&self, process: Tid, limit: u64) {
        if let Ok(table) = self.table(process) {
            table.lock().limit = limit;
        }
    }

    fn table(&self, process: Tid) -> Result<Arc<Mutex<Table>>, Errno> {
        self.tables.read().get(&process).cloned().ok_or(Errno::ESRCH)
    }
}

fn may_be_locked(tables: &HashMap<Tid, Arc<Mutex<Table>>>, inode: Inode) -> bool {
    tables.values().map(|table| table.lock()).any(|table| {
        table.has_posix_locks && table.iter().any(|(_, slot)| slot.file.inode == inode)
    })
}

/// How the launcher was started, descriptors aside.
pub(crate) struct Start {
    cwd: Arc<Description>,
    umask: u32,
    limit: u64,
}

impl Start {
    pub fn of_launcher() -> io::Result<Start> {
        let cwd = rustix::fs::open(
            "/proc/thread-self/cwd",
            OFlags::PATH | OFlags::CLOEXEC,
            Mode::empty(),
        )?;
        // umask(2) reads it only by setting it, which other threads would notice.
        let umask = tessellate_sys::process::status("thread-self")?.umask.expect("Linux shows it");
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Ok(Start { cwd: Description::new(cwd)?, umask, limit })
    }

    fn table(&self) -> Table {
        Table::new(self.cwd.clone(), self.umask, self.limit)
    }
}

fn first_table() -> io::Result<Table> {
    let mut table = Start::of_launcher()?.table();
    for (number, real) in tessellate_sys::descriptor::take_inherited()? {
        table.put(Fd(number), Description::given(real, number)?, false);
    }
    Ok(table)
}
