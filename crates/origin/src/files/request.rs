//! One call being served: what it can reach, how it ends, and who handles it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessellate_hostfs::Kind;
use tessellate_hostfs::world::Need;
use tessellate_identity::Look;
use tessellate_linux::calls::{Caller, Fd, FileCall, FileReply, Overlap, Survey};
use tessellate_linux::{Errno, Interrupted};
use tessellate_types::{JobTime, NodeId};

use super::{Description, Exclusion, Files, Table};
use crate::OriginState;
use crate::cancel::Cancel;

pub type Outcome<T = FileReply> = Result<T, Stop>;

pub const DONE: FileReply = FileReply::Number(0);

/// Why a call did nothing.
pub enum Stop {
    Failed(Errno),
    Refused(String, Errno),
    Overlaps(Overlap),
    NeedsSurvey,
    /// For a loan to come back.
    WouldWait,
    Interrupted,
    /// The same, while a socket's time-out ran, which ends at this time.
    Paused(JobTime),
}

impl From<Errno> for Stop {
    fn from(errno: Errno) -> Stop {
        Stop::Failed(errno)
    }
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Stop {
        Stop::Failed(error.into())
    }
}

impl From<rustix::io::Errno> for Stop {
    fn from(errno: rustix::io::Errno) -> Stop {
        Stop::Failed(Errno(errno.raw_os_error()))
    }
}

impl From<Interrupted> for Stop {
    fn from(_: Interrupted) -> Stop {
        Stop::Interrupted
    }
}

/// The reply to a real call that returns nothing.
pub fn done<E: Into<Stop>>(result: Result<(), E>) -> Outcome {
    result.map(|()| DONE).map_err(Into::into)
}

pub struct Request<'a> {
    pub files: &'a Files,
    pub job: &'a OriginState,
    pub caller: Caller,
    pub node: NodeId,
    pub cancel: &'a Cancel,
    pub may_wait: bool,
    pub exclusions: Mutex<Vec<Exclusion>>,
    /// On a second attempt, what the first one asked for.
    pub settled: Option<Overlap>,
    pub survey: Option<Survey>,
    pub deadline: Option<JobTime>,
    /// It sends what is left of a call of the guest's, which therefore ends with a count.
    pub is_rest: bool,
    /// What the call does with the paths that it names.
    pub need: Need,
    /// The files of a call that may wait. Their numbers may no longer lead to them.
    pub kept: Vec<(Fd, Arc<Description>)>,
}

impl Request<'_> {
    pub fn serve(&self, call: &FileCall) -> Outcome {
        use FileCall::*;
        if self.job.has_halted.load(Relaxed) {
            return Err(Errno::EIO.into());
        }
        let mapped = &self.files.mapped;
        self.will_serve(call)?;
        if self.would_wait_for_ledger(call) {
            return Err(Stop::WouldWait);
        }
        if let Open { .. }
        | Pipe { .. }
        | NewSocket { .. }
        | SocketPair { .. }
        | EventCounter { .. }
        | Timer { .. }
        | MemoryFile { .. }
        | Epoll { .. } = call
        {
            self.will_open()?;
        }
        match *call {
            Open { ref path, flags, mode } => self.open(path, flags, mode),
            Pipe { flags } => self.pipe(flags),
            NewSocket { family, kind, protocol } => self.new_socket(family, kind as i32, protocol),
            SocketPair { kind } => self.socket_pair(kind),
            EventCounter { initial, flags } => self.event_counter(initial, flags),
            Timer { is_realtime, flags } => self.timer(is_realtime, flags),
            SwapTimer { fd, new } => self.swap_timer(fd, new),
            MemoryFile { ref name, flags } => self.memory_file(name, flags),
            Epoll { close_on_exec } => self.epoll(close_on_exec),
            Duplicate { fd, lowest, close_on_exec } => self.duplicate(fd, lowest, close_on_exec),
            DuplicateOnto { fd, onto, close_on_exec } => self.replace(fd, onto, close_on_exec),
            Close(fd) => self.close(fd),
            CloseRange { first, last, only_on_exec, unshare } => {
                self.close_range(first, last, only_on_exec, unshare)
            }
            Control { fd, command, argument } => self.control(fd, command, argument),
            Device { fd, request, ref argument } => self.device(fd, request, argument),
            LockRange { fd, command, lock } => self.lock_range(fd, command, lock),
            LockFile { fd, operation } => self.lock_file(fd, operation),
            Socket(fd, ref call) => self.on_socket(fd, call),

            Read { fd, at, len } => self.read(fd, at, len),
            ReadMore => self.read_more(),
            GiveUp => {
                self.files.give_up_call(self.caller);
                self.with_table(|table| Ok(table.waiting_readers.remove(self.caller.thread)))?;
                Ok(DONE)
            }
            ReadLocated { done } => self.read_located(done),
            Unread { fd, at, ref bytes } => self.unread(fd, at, bytes),
            Write { fd, at, ref bytes, total } => self.write(fd, at, bytes, total),
            WriteMore(ref bytes) => self.write_more(bytes),
            Seek { fd, offset, whence } => self.seek(fd, offset, whence),
            Copy { from, to, len, send } => self.copy(from, to, len, send),
            Sync { fd, data_only } => self.sync(fd, data_only),
            SyncDisks { only_of } => self.sync_disks(only_of),
            Advise { fd, offset, len, advice } => self.advise(fd, offset, len, advice),

            Poll { ref watched, timeout } => self.poll(watched, timeout),
            EpollControl { epoll, operation, fd, event } => {
                self.epoll_control(epoll, operation, fd, event)
            }
            EpollWait { epoll, most, timeout } => self.epoll_wait(epoll, most, timeout),

            Status(ref subject) => self.seeking(subject, Look::Measure, |it| self.status(it)),
            FileSystem(ref subject) => self.seeking(subject, Look::Test, |it| self.file_system(it)),
            Access { ref subject, mode, effective } => {
                self.seeking(subject, Look::Test, |it| self.access(it, mode, effective))
            }
            ReadLink(ref subject) => self.seeking(subject, Look::Test, |it| self.read_link(it)),
            List { fd, room } => self.check_listing(fd).and_then(|()| self.list(fd, room)),
            Attribute { ref subject, ref name } => {
                self.seeking(subject, Look::Test, |it| self.attribute(it, name.as_ref()))
            }

            Change(ref change) => self.change_and_note(change),

            ChangeDirectory(ref subject) => {
                self.seeking(subject, Look::Test, |it| self.change_directory(it))
            }
            WorkingDirectory => self.working_directory(),
            SetUmask(mask) => self.with_table(|table| {
                Ok(FileReply::Number(std::mem::replace(&mut table.umask, mask).into()))
            }),
            Loaded(ref image) => {
                *self.files.image.lock() = image.clone();
                self.files.note_program(&self.job.program());
                Ok(DONE)
            }

            Map { fd, shared, write, len } => self.map(fd, shared, write, len),
            Remapped { made, ref gone } => {
                self.follow_mappings(made, gone)?;
                Ok(FileReply::Number(mapped.on_remapped(self.caller.thread, gone).into()))
            }
            WillCopy(file) => {
                mapped.will_copy(file);
                Ok(DONE)
            }
            ReadMapped { file, is_shared: true, .. } if mapped.is_direct(file) => {
                Ok(FileReply::IsDirect(true))
            }
            AccessMapped { file, offset, ref access } => self.access_directly(file, offset, access),
            ReviewDirect { file, must_copy } => self.review_direct(file, must_copy),
            ListCopies(which) => self.list_copies(which),
            ListChanged => Ok(FileReply::Files(mapped.watch.lock().changed())),
            TakeChanged => Ok(FileReply::Files(mapped.take_changed(self.job))),
            TakeBehind => Ok(FileReply::Files(mapped.watch.lock().take_behind(self.caller.thread))),
            NoteNotPrivate(file) => {
                mapped.note_not_private(file);
                Ok(DONE)
            }
            ReadFilesLater => {
                self.job.ask_to_read_files(self.caller.thread);
                Ok(DONE)
            }
            NoteDropped(file) => self.note_dropped(file),
            NoteStoresDropped(file) => {
                mapped.note_stores_dropped(file);
                Ok(DONE)
            }
            NoteSaved(has_saved) => self.note_saved(has_saved),
            MakeDirect(file) => {
                self.note_dropped(file)?;
                mapped.make_direct(file);
                Ok(DONE)
            }
            ReadMapped { file, offset, len, is_shared, will_be_saved } => {
                self.read_mapped(file, offset, len, is_shared, will_be_saved)
            }
            WriteMapped { file, offset, ref bytes, ref occasion } => {
                self.write_mapped(file, offset, bytes, occasion)
            }
            ForgetMapped(file, ref bytes) => self.forget_pages(file, bytes.clone()),
            MappedLen(file) => Ok(FileReply::Number(mapped.len(file)?)),
            SyncMapped(file) => {
                done(self.files.let_guest_sync(|| {
                    Ok(mapped.reader(file).map_or(Ok(()), rustix::fs::fdatasync)?)
                }))
            }
            BeginSweep => self.begin_sweep(),
            EndSweep(ref mapped) => self.end_sweep(mapped),
        }
    }

    pub fn with_table<T>(&self, act: impl FnOnce(&mut Table) -> Result<T, Errno>) -> Outcome<T> {
        Ok(act(&mut self.files.table(self.caller.process)?.lock())?)
    }

    /// Its offset and its file's bytes are up to date, and stay here until the call ends.
    pub fn file(&self, fd: Fd) -> Outcome<Arc<Description>> {
        let kept = self.kept.iter().find(|it| it.0 == fd).map(|it| it.1.clone());
        let file = kept.map_or_else(|| self.with_table(|table| table.get(fd)), Ok)?;
        self.files.check_is_real(&file)?;
        self.will_use(&file)?;
        Ok(file)
    }

    /// Makes a real call that might wait for ever, but only until this one is cancelled.
    ///
    /// The kernel says `EINTR` only if the call had no effect, which makes that exact.
    pub fn blocking<T, E: Into<Stop>>(&self, call: impl FnMut() -> Result<T, E>) -> Outcome<T> {
        self.blocking_for(None, call)
    }

    /// The same, but it fails with `EAGAIN` after `limit`.
    pub fn blocking_for<T, E: Into<Stop>>(
        &self,
        limit: Option<Duration>,
        mut call: impl FnMut() -> Result<T, E>,
    ) -> Outcome<T> {
        let start = Instant::now();
        let is_late = || limit.is_some_and(|limit| start.elapsed() >= limit);
        let outcome = self.cancel.interrupting(limit, || {
            loop {
                match call().map_err(Into::into) {
                    Err(Stop::Failed(Errno::EINTR)) if is_late() => {
                        return Err(Errno::EAGAIN.into());
                    }
                    Err(Stop::Failed(Errno::EINTR)) => self.cancel.check()?,
                    result => return result,
                }
            }
        });
        outcome.unwrap_or_else(|error| {
            // The program would take the errno for its call's own.
            self.job.events.halt(&format!("cannot make a timer: {error}: raise `ulimit -i`"));
            Err(Stop::Interrupted)
        })
    }

    /// Makes a real call on `file`, which can be cancelled if that is a stream.
    pub fn transfer<T, E: Into<Stop>>(
        &self,
        file: &Description,
        mut call: impl FnMut() -> Result<T, E>,
    ) -> Outcome<T> {
        if file.kind == Kind::Stream { self.blocking(call) } else { call().map_err(Into::into) }
    }
}
