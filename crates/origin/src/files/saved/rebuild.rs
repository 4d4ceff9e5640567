//! Making an epoch's descriptors, once the files are back.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::event::{EventfdFlags, epoll, eventfd};
use rustix::fs::{self, Mode, OFlags, SeekFrom};
use rustix::time::TimerfdFlags;
use tessellate_hostfs::{Location, inode_of, reopen, reopen_as_owner};
use tessellate_linux::calls::Fd;
use tessellate_rollback::{Key, Restored, Role, Tracker, Unclosed};
use tessellate_streams::{LoadedFeed, Pipes};
use tessellate_types::Tid;

use super::locks::HeldLocks;
use super::{Object, SavedDescription, SavedDescriptors, SavedTable};
use crate::Host;
use crate::files::description::{Former, Made};
use crate::files::made_up::MadeUpFile;
use crate::files::mapped::Mapped;
use crate::files::{Description, Files, Rollback, Table};

impl Files {
    /// For a job at its start.
    pub fn first(job: Tid, host: &Host, pipes: &Pipes, tracker: &Arc<Tracker>) -> Result<Files> {
        let mut table = host.start.table();
        for (number, slot) in host.given.slots() {
            let file = match slot.role {
                _ if slot.leader != number => table.get(Fd(slot.leader)).expect("it came first"),
                Role::Held | Role::Replayed => Description::new(pipes[&number].try_clone()?)?,
                Role::Passed | Role::Read | Role::Written => describe_given(host, number)?,
            };
            host.given.update(number, |slot| slot.is_attached = true);
            if slot.role == Role::Written && slot.leader == number {
                let tracked = tracker.was_given(&file, number)?;
                host.given.update(number, |slot| slot.key = Some(tracked.key));
                // The shell has made it or emptied it for the job.
                tracked.state.lock().is_own = file.len()? == 0;
                let _ = file.held.set(tracked);
            }
            table.put(Fd(number), file, false);
        }
        Ok(Files::resumed(job, table, host, tracker))
    }

    fn resumed(job: Tid, table: Table, host: &Host, tracker: &Arc<Tracker>) -> Files {
        let rollback = Rollback { host: host.clone(), tracker: tracker.clone() };
        Files::with(job, table, host.start.umask, Some(rollback))
    }
}

/// Holds a pipe or a socket only until the guest has it: it may have thousands.
struct Builder<'a> {
    saved: &'a SavedDescriptors,
    host: &'a Host,
    restored: &'a mut Restored,
    streams: &'a Pipes,
    /// Copies of those that have been replaced.
    libraries: BTreeMap<Location, OwnedFd>,
    /// How many descriptions of each pipe are still to be opened.
    ends_left: BTreeMap<u64, usize>,
    pipes: BTreeMap<u64, OwnedFd>,
    /// Each with the number of its peer's inode.
    sockets: BTreeMap<u64, (OwnedFd, u64)>,
}

impl SavedDescriptors {
    pub fn rebuild(
        &self,
        job: Tid,
        host: &Host,
        (streams, feeds): (&Pipes, BTreeMap<u32, LoadedFeed>),
        (libraries, locks): (BTreeMap<Location, OwnedFd>, HeldLocks),
        restored: &mut Restored,
    ) -> Result<Files> {
        let tracker = &restored.tracker.clone();
        let (ends_left, pipes, sockets) = Default::default();
        let mut builder =
            Builder { saved: self, host, restored, streams, libraries, ends_left, pipes, sockets };
        for saved in &self.descriptions {
            if let Object::Pipe(id) = saved.object {
                *builder.ends_left.entry(id).or_default() += 1;
            }
        }
        let all = self.descriptions.iter().enumerate();
        let all = all.map(|(index, saved)| builder.open(saved, locks.serving(index, saved)));
        let all = all.collect::<Result<Vec<_>>>()?;
        for (saved, file) in self.descriptions.iter().zip(&all) {
            let name = || String::from_utf8_lossy(&file.path().unwrap_or_default()).into_owned();
            saved.complete(file, &all, host, restored).with_context(name)?;
            // The guest will wait for these without naming them again.
            if let Object::Epoll(watched) = &saved.object {
                watched.iter().try_for_each(|&(it, _)| host.streams.is_wanted(all[it].inode))?;
            }
        }
        self.drop_later_locks(&all, &locks, host)?;
        let mut files = Files::resumed(job, self.tables[&job].rebuild(&all), host, tracker);
        for (&child, saved) in self.tables.iter().filter(|(process, _)| **process != job) {
            files.tables.get_mut().insert(child, Arc::new(saved.rebuild(&all).into()));
        }
        for feed in feeds {
            let is_end = |it: &SavedDescription| matches!(it.object, Object::Pipe(id) if id == feed.1.saved_pipe());
            if let Some(index) = self.descriptions.iter().position(is_end) {
                let rollback = files.rollback.as_ref().expect("it was resumed");
                files.feeds.restore(feed, &all[index], rollback)?;
            }
        }
        let mapped = self.mapped.iter().map(|(&id, &saved)| {
            let (reader, writer, was_shared, was_copied, has_lock_bytes) = saved;
            let (reader, writer) = (all[reader].clone(), writer.map(|it| all[it].clone()));
            let since = std::time::UNIX_EPOCH;
            (id, Mapped { reader, writer, was_shared, was_copied, has_lock_bytes, since })
        });
        files.mapped.restore(mapped.collect(), self.next_mapped, &self.direct);
        *files.mapped.baselines.get_mut() = self.baselines.clone();
        files.mapped.served.get_mut().extend(self.served.clone());
        *files.image.get_mut() = self.loaded.clone();
        *files.network.was_used.get_mut() = self.has_used_network;
        *files.has_locks.get_mut() = self.descriptions.iter().any(|it| !it.locks.is_empty());
        Ok(files)
    }
}

impl SavedTable {
    fn rebuild(&self, all: &[Arc<Description>]) -> Table {
        let mut table = Table::new(all[self.cwd].clone(), self.umask, self.limit);
        table.has_posix_locks = self.has_posix_locks;
        for &(fd, index, close_on_exec) in &self.slots {
            table.put(fd, all[index].clone(), close_on_exec);
        }
        for &(file, span, index) in &self.views {
            table.views.add(file, span, Arc::downgrade(&all[index]));
        }
        table
    }
}

fn hash_of(file: &OwnedFd) -> Option<blake3::Hash> {
    let file = std::fs::File::from(reopen(file, OFlags::RDONLY).ok()?);
    Some(blake3::Hasher::new().update_reader(file).ok()?.finalize())
}

impl Builder<'_> {
    fn open(
        &mut self,
        saved: &SavedDescription,
        holder: Option<&Unclosed>,
    ) -> Result<Arc<Description>> {
        let flags = OFlags::from_bits_retain(saved.former.flags);
        let access = flags & (OFlags::ACCMODE | OFlags::PATH | OFlags::SYNC);
        // Opening one end of a pipe must not wait for the other.
        let at_once = access | OFlags::NONBLOCK;
        let (real, made) = match saved.object {
            Object::Input(number, ref name) if self.can_serve(number, name, saved.offset)? => {
                return describe_given(self.host, number);
            }
            Object::Named(ref name) if self.libraries.contains_key(name) => {
                let copy = Description::new(reopen(&self.libraries[name], access)?)?;
                let path = Some(name.as_os_str().as_encoded_bytes().to_vec().into());
                let _ = copy.former.set(Former { path, ..saved.former });
                return Ok(copy);
            }
            Object::Named(ref name) | Object::Input(_, ref name) => {
                let how = OFlags::PATH | OFlags::CLOEXEC | flags & OFlags::NOFOLLOW;
                let opened = fs::open(&**name, how, Mode::empty()).and_then(|place| match access {
                    OFlags::PATH => Ok(place),
                    _ => reopen_with_locks(place, at_once | OFlags::NOCTTY, holder),
                });
                (opened.with_context(|| format!("opening {}", name.display()))?, None)
            }
            Object::File { key, given, ref name } => {
                return self.file(key, given, name.as_ref(), (access, holder));
            }
            Object::Passed(number) => {
                self.host.given.pass_again(number)?;
                return describe_given(self.host, number);
            }
            Object::Reopened { number, .. } => {
                self.host.given.pass_again(number)?;
                let given = describe_given(self.host, number)?;
                // A pipe or a terminal may have taken its place, or another user's file.
                match reopen(&*given, at_once).ok().filter(|_| given.file_type.is_file()) {
                    Some(real) => (real, None),
                    None => return Ok(given),
                }
            }
            Object::Stream(number) => (reopen(&self.streams[&number], at_once)?, None),
            Object::Pipe(id) => (self.pipe_end(id, at_once)?, None),
            Object::Socket(id) => {
                let (real, peer) = self.socket(id)?;
                let saved = &self.saved.sockets[&id];
                let (has_shut_writing, options) =
                    (saved.has_shut_writing.into(), saved.options.clone().into());
                (real, Some(Made::Socket { peer, has_shut_writing, options }))
            }
            Object::Endpoint(ref saved) => {
                return self.host.sockets.restore(saved, &self.restored.tracker.fence);
            }
            Object::Counter { count, is_semaphore } => {
                let mut flags = EventfdFlags::CLOEXEC;
                flags.set(EventfdFlags::SEMAPHORE, is_semaphore);
                let real = eventfd(0, flags)?;
                rustix::io::write(&real, &count.to_ne_bytes())?;
                (real, Some(Made::Counter { is_semaphore }))
            }
            Object::Timer(schedule) => {
                schedule.make(TimerfdFlags::empty(), self.restored.tracker.now())?
            }
            Object::Epoll(_) => {
                (epoll::create(epoll::CreateFlags::CLOEXEC)?, Some(Made::Epoll(Default::default())))
            }
            Object::MadeUp { ref path, ref text, has_been_read } => {
                return Ok(MadeUpFile::open(path.to_vec(), flags, text, has_been_read)?);
            }
        };
        Ok(Description::made(real, made)?)
    }

    /// Whether the launcher's descriptor can be this input again, so that whoever shares its offset
    /// sees how far the job has read. Not if others may be moving that offset.
    fn can_serve(&self, number: i32, name: &Location, offset: Option<u64>) -> Result<bool> {
        let Ok(slot) = self.host.given.get(number) else { return Ok(false) };
        let has_others = slot.is_past(offset.unwrap_or(0)) && !self.restored.has_moved(number);
        let is_free = slot.is_attached || !has_others && self.host.is_only_launcher()?;
        Ok(slot.role == Role::Read && slot.leader == number && name.leads_to(slot.inode) && is_free)
    }

    fn file(
        &mut self,
        key: Key,
        given: Option<i32>,
        name: Option<&Location>,
        (access, holder): (OFlags, Option<&Unclosed>),
    ) -> Result<Arc<Description>> {
        let (file, found) = self.restored.find(key, name)?;
        // A here-document is restored as a copy, but the shell shares the offset of the one that it gave.
        if let Some(number) = given.filter(|_| name.is_none())
            && let Ok(slot) = self.host.given.get(number)
            && slot.role == Role::Read
            && slot.leader == number
            && (slot.is_attached || self.host.settings.is_rerun)
            && fs::fstat(&slot.file)?.st_nlink == 0
            && hash_of(&slot.file).is_some_and(|it| Some(it) == hash_of(&found))
        {
            return describe_given(self.host, number);
        }
        let is_same = |&it: &i32| self.host.given.get(it).is_ok_and(|it| it.inode == file.inode);
        let description = match given.filter(is_same) {
            Some(number) => describe_given(self.host, number)?,
            None => Description::new(reopen_with_locks(found, access, holder)?)?,
        };
        let _ = description.held.set(file);
        self.restored.was_opened(key, description.clone());
        Ok(description)
    }

    fn pipe_end(&mut self, id: u64, access: OFlags) -> Result<OwnedFd> {
        let pipe = match self.pipes.entry(id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(self.saved.pipes[&id].make()?.0),
        };
        let end = reopen(pipe, access)?;
        let left = self.ends_left.get_mut(&id).expect("they were counted");
        *left -= 1;
        if *left == 0 {
            self.pipes.remove(&id);
        }
        Ok(end)
    }

    /// Returns the socket, and the number of its new peer's inode.
    fn socket(&mut self, id: u64) -> Result<(OwnedFd, u64)> {
        if let Some(made) = self.sockets.remove(&id) {
            return Ok(made);
        }
        let saved = &self.saved.sockets[&id];
        let saved_peer = self.saved.sockets.get(&saved.peer);
        let (own, peer) = saved.make(saved_peer)?;
        let (own_number, peer_number) = (fs::fstat(&own)?.st_ino, fs::fstat(&peer)?.st_ino);
        self.sockets.extend(saved_peer.map(|_| (saved.peer, (peer, own_number))));
        Ok((own, peer_number))
    }
}

impl SavedDescription {
    /// The steps that need every description to be open.
    fn complete(
        &self,
        file: &Description,
        all: &[Arc<Description>],
        host: &Host,
        restored: &mut Restored,
    ) -> Result<()> {
        *file.unread.lock() = self.unread.to_vec();
        *file.restored_listing.lock() = self.listing.clone();
        match self.object {
            Object::Passed(_) => return Ok(()),
            Object::Reopened { .. } if file.given.is_some() => return Ok(()),
            Object::Named(_) | Object::Input(..) | Object::Stream(_) => {
                restored.reopened(file.inode, &self.attributes)
            }
            Object::Endpoint(ref saved) => {
                file.connect_again(saved);
                restored.remade(file, &self.attributes)?;
            }
            Object::Pipe(_) | Object::Socket(_) => restored.remade(file, &self.attributes)?,
            Object::Epoll(ref watched) => {
                watched.iter().try_for_each(|&(it, event)| file.restore_watch(&all[it], event))?;
            }
            Object::File { .. }
            | Object::Reopened { .. }
            | Object::Counter { .. }
            | Object::Timer(_)
            | Object::MadeUp { .. } => {}
        }
        let _ = file.former.set(self.former.clone());
        if let Object::Pipe(_) = self.object {
            file.reopen_real_pipe()?;
        }
        let flags = OFlags::from_bits_retain(self.former.flags);
        if flags.contains(OFlags::PATH) {
            return Ok(());
        }
        fs::fcntl_setfl(file, flags)?;
        if let Some(place) = self.place(file, host, restored) {
            fs::seek(file, place)?;
        }
        file.given.inspect(|&number| host.given.update(number, |slot| slot.is_attached = true));
        if self.locks.iter().any(|lock| lock.command == Some(libc::F_SETLK)) {
            file.will_lock(&restored.tracker)?;
        }
        let taken = self.locks.iter().try_for_each(|lock| lock.take(file.as_fd()));
        let is_held_for_us = host.given.came_locked(file.inode);
        if is_held_for_us { Ok(()) } else { taken.context("taking its lock again") }
    }

    /// Where its offset belongs. Others may share that of a descriptor which the job was given, so
    /// it goes back only if the job has moved it, or the content has gone back.
    fn place(&self, file: &Description, host: &Host, restored: &Restored) -> Option<SeekFrom> {
        let (offset, is_still) = (self.offset?, |number| {
            !restored.has_moved(number) && host.given.get(number).is_ok_and(|it| it.is_attached)
        });
        let len_at_cut = match self.object {
            Object::File { key, given: Some(_), .. } if restored.is_interleaved(key) => {
                return Some(SeekFrom::End(0));
            }
            // Such a file is never cut, and a later launcher may have another.
            Object::Reopened { number, is_at_end }
                if OFlags::from_bits_retain(self.former.flags).intersects(OFlags::ACCMODE)
                    && (is_at_end || !host.given.get(number).is_ok_and(|it| it.is_attached)) =>
            {
                return Some(SeekFrom::End(0));
            }
            Object::File { key, given: Some(_), .. } => restored.left_alone(key),
            _ => None,
        };
        let is_as_it_was = len_at_cut.is_some() || matches!(self.object, Object::Input(..));
        match len_at_cut {
            _ if is_as_it_was && file.given.is_some_and(is_still) => None,
            Some(len) if len == offset => Some(SeekFrom::End(0)),
            _ => Some(SeekFrom::Start(offset)),
        }
    }
}

/// `holder` is the description that has its locks, and serves unless the file has a new inode.
fn reopen_with_locks(
    file: OwnedFd,
    access: OFlags,
    holder: Option<&Unclosed>,
) -> rustix::io::Result<OwnedFd> {
    match holder.filter(|it| inode_of(it) == inode_of(&file)) {
        Some(holder) => rustix::io::fcntl_dupfd_cloexec(holder, 0),
        None => reopen_as_owner(file, access),
    }
}

fn describe_given(host: &Host, number: i32) -> Result<Arc<Description>> {
    Ok(Description::given(host.given.get(number)?.file.try_clone()?, number)?)
}
