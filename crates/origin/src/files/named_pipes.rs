//! Named pipes. One that the job's command names is an input, which is replayed after a rollback.
//! While any other is open, the job depends on whoever is at its other end.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rustix::fs::{FileType, OFlags, Stat, statat};
use tessellate_hostfs::{Inode, Location};
use tessellate_streams::ReplayedInput;

use super::description::Former;
use super::inputs::named_places;
use super::request::{Outcome, Request};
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

impl Request<'_> {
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
