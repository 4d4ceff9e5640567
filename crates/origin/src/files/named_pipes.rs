//! Named pipes. One that the job's command names is an input, which is replayed after a rollback.
//! While any other is open, the job depends on whoever is at its other end.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, Mode, OFlags, Stat, fcntl_setfl, openat, statat};
use tessellate_hostfs::{Inode, Location};
use tessellate_linux::Errno;
use tessellate_streams::ReplayedInput;
use tessellate_types::Tid;

use super::description::Former;
use super::inputs::named_places;
use super::request::{Outcome, Request, Stop};
use super::resolve::Name;
use super::{Description, Files, Rollback, Table};
use crate::Host;

#[derive(Default)]
pub struct NamedPipes {
    last_closed: Arc<Mutex<Option<Instant>>>,
}

/// Kept for as long as one is open.
pub struct OpenPipe(Arc<Mutex<Option<Instant>>>);

impl NamedPipes {
    pub fn open(&self) -> OpenPipe {
        OpenPipe(self.last_closed.clone())
    }

    pub fn was_any_open_since(&self, moment: Instant) -> bool {
        let last_closed = self.last_closed.lock();
        Arc::strong_count(&self.last_closed) > 1 || last_closed.is_some_and(|it| it >= moment)
    }
}

impl Drop for OpenPipe {
    fn drop(&mut self) {
        *self.0.lock() = Some(Instant::now());
    }
}

/// A process's threads that have been interrupted in an `open` of one for reading, and will make it
/// again. To a child that is forked meanwhile, each must still be a reader.
#[derive(Clone, Default)]
pub struct WaitingReaders(BTreeMap<Tid, (Name, OnceLock<Arc<OwnedFd>>)>);

impl WaitingReaders {
    pub fn open_for_child(&self) {
        for (name, pipe) in self.0.values() {
            let how = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
            if let Ok(opened) = openat(&name.from, &name.path, how, Mode::empty()) {
                pipe.get_or_init(|| Arc::new(opened));
            }
        }
    }

    /// Returns the pipe, if it has been opened for the thread.
    pub fn remove(&mut self, thread: Tid) -> Option<Arc<OwnedFd>> {
        self.0.remove(&thread)?.1.into_inner()
    }
}

impl Request<'_> {
    /// Makes an `open` that may wait for a writer. One may have come and gone since it was interrupted.
    pub(super) fn open_patiently(
        &self,
        name: &Name,
        how: OFlags,
        open: impl Fn() -> rustix::io::Result<OwnedFd>,
    ) -> Outcome<OwnedFd> {
        const LOOK_AGAIN: Duration = Duration::from_millis(20);
        let thread = self.caller.thread;
        let early = self.with_table(|table| Ok(table.waiting_readers.remove(thread)))?;
        let has_had_writer = |pipe: &&Arc<OwnedFd>| {
            poll(&mut [PollFd::new(pipe, PollFlags::IN)], Some(&Default::default())) == Ok(1)
        };
        let opened = loop {
            let opened = self.blocking_for(early.as_ref().map(|_| LOOK_AGAIN), &open);
            if let Some(pipe) = early.as_ref().filter(has_had_writer) {
                fcntl_setfl(pipe, how)?;
                return Ok(pipe.try_clone()?);
            }
            if early.is_none() || !matches!(opened, Err(Stop::Failed(Errno::EAGAIN))) {
                break opened;
            }
        };
        let is_pipe = |it: Stat| FileType::from_raw_mode(it.st_mode).is_fifo();
        if matches!(opened, Err(Stop::Interrupted))
            && !how.intersects(OFlags::ACCMODE)
            && statat(&name.from, &name.path, name.flags).is_ok_and(is_pipe)
        {
            let reader = (name.clone(), OnceLock::new());
            self.with_table(|table| Ok(table.waiting_readers.0.insert(thread, reader)))?;
        }
        opened
    }

    /// `None` unless it is such an input, and is opened for the first time, to wait for its bytes.
    pub(super) fn open_piped_input(
        &self,
        name: &Name,
        how: OFlags,
    ) -> Outcome<Option<Arc<Description>>> {
        let is_plain = (how - OFlags::LARGEFILE - OFlags::NOCTTY) == OFlags::CLOEXEC;
        let Some(Rollback { host, tracker }) = self.files.rollback.as_ref().filter(|_| is_plain)
        else {
            return Ok(None);
        };
        let is_meant = |pipe: &&Location| {
            statat(&name.from, &name.path, name.flags).is_ok_and(|it| {
                FileType::from_raw_mode(it.st_mode).is_fifo() && pipe.leads_to(Inode::of(&it))
            })
        };
        let is_free = |pipe: &&Location| !host.streams.has_opened(pipe) && !tracker.has_made(pipe);
        let pipes = host.piped_inputs.get_or_init(|| piped_inputs(host));
        let Some(pipe) = pipes.iter().find(is_meant).filter(is_free) else { return Ok(None) };
        let halt = |error| tracker.halt(format!("cannot read {}: {error:#}", pipe.display()));
        if !host.streams.has_real(pipe) {
            let real = self.open_real(name.clone(), how, 0)?.as_fd().try_clone_to_owned()?;
            host.streams.add_real(pipe, real, &tracker.fence).map_err(halt)?;
        }
        let file = Description::new(host.streams.open_named(pipe).map_err(halt)?)?;
        let path = Some(pipe.as_os_str().as_encoded_bytes().to_vec().into());
        let _ = file.former.set(Former { flags: file.shown_flags()?, path });
        Ok(Some(file))
    }
}

fn piped_inputs(host: &Host) -> Vec<Location> {
    let is_input =
        |it: Stat| FileType::from_raw_mode(it.st_mode).is_fifo() && !host.given.has(Inode::of(&it));
    let named = named_places(host).into_iter().map(Location::from);
    named.filter(|it| it.status().is_ok_and(|it| it.is_some_and(is_input))).collect()
}

impl Files {
    pub(super) fn piped_input(&self, file: &Description) -> Option<Arc<ReplayedInput>> {
        self.rollback.as_ref().filter(|_| file.file_type.is_fifo())?.host.streams.named(file.inode)
    }

    /// Its writer must find out if that was the last descriptor.
    pub(super) fn has_closed_pipe(&self, file: &Description) {
        let has_it =
            |table: &Arc<Mutex<Table>>| table.lock().iter().any(|it| it.1.file.inode == file.inode);
        if let Some(input) =
            self.piped_input(file).filter(|_| !self.tables.read().values().any(has_it))
        {
            // A failure has halted the job.
            let _ = input.was_closed();
        }
        // Without checkpoints, nothing takes a close back.
        let leads_there =
            |table: &Arc<Mutex<Table>>| table.lock().iter().any(|it| it.1.file.given == file.given);
        if let Some(number) = file.given.filter(|_| self.rollback.is_none())
            && !self.tables.read().values().any(leads_there)
        {
            tessellate_overseer::has_closed(number);
        }
    }
}
