//! Hashes the job's inputs while it runs. A checkpoint waits for that, and the program does not.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::fs::{Stat, fstat};
use tessellate_hostfs::disk::may_be_remote;
use tessellate_hostfs::{Inode, Kind, Location, inode_of, start_thread};
use tessellate_identity::{Doings, Input, Inputs, Usage, regular_file_at};
use tessellate_sys::descriptor::with_own_table;

use super::Tracker;
use super::busy::{Busy, InUse};
use super::ledger::Ledger;

/// We do not hear when a child's call has ended.
const PAUSE_FOR_CHILD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Hasher {
    queue: Mutex<Queue>,
    progress: Condvar,
}

#[derive(Default)]
struct Queue {
    /// The first is being hashed. There is a thread for as long as there is one.
    names: VecDeque<Location>,
    done: usize,
    is_closed: bool,
    paused_until: Option<Instant>,
}

/// For no longer than one piece takes, since the guest may be waiting to delete it.
struct Opened<'a> {
    file: File,
    _in_use: InUse<'a>,
}

impl AsFd for Opened<'_> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl Tracker {
    /// Does nothing unless it is a regular file that the job has not written.
    pub fn add_input(
        self: &Arc<Self>,
        file: impl AsFd + Sync,
        name: Option<Location>,
        usage: Usage,
    ) {
        let Some(name) = name.filter(|name| !name.is_kernels()) else { return };
        let mut ledger = self.ledger.lock();
        let Ok(status) = fstat(&file) else { return };
        let Kind::Regular(inode) = Kind::of(&status) else { return };
        let known = ledger.known(inode, Some(&name));
        if let Some(file) = known.filter(|it| it.state.lock().is_written) {
            return file.state.lock().note_use();
        }
        let Ledger { inputs, touched, child_ran, .. } = &mut *ledger;
        let new = inputs.add((&name, &status), usage, Doings { touched, child_ran: *child_ran });
        drop(ledger);
        match new.filter(|_| self.fence.is_durable) {
            // At once, or a change that comes soon would leave nothing to compare with.
            Some(input) if input.is_small() => match Input::hashed(&status, || Ok(&file)) {
                Ok(hashed) => self.ledger.lock().inputs.learn(&name, &hashed),
                Err(_) => self.hash_by_name(&name, &status),
            },
            Some(_) => drop(self.hash_later([name])),
            None => {}
        }
    }

    /// For a program that has ended. It waits for no hash, so a large input may be known only by its times.
    pub fn final_inputs(&self) -> Inputs {
        let ledger = self.ledger.lock();
        let Ledger { names, touched, child_ran, .. } = &*ledger;
        let is_output = |name: &Location| {
            let file =
                regular_file_at(name).and_then(|it| ledger.known(Inode::of(&it), Some(name)));
            file.is_some_and(|it| it.state.lock().is_written)
        };
        let (mut inputs, doings) =
            (ledger.inputs.clone(), Doings { touched, child_ran: *child_ran });
        let is_the_jobs = |it: &Location| touched.contains(it) || names.contains_key(it);
        inputs.refresh(Vec::new(), |it| is_the_jobs(it) && is_output(it), is_the_jobs, doings);
        inputs.into_final()
    }

    /// Gives a checkpoint's inputs their hashes. It returns early if the epoch ends.
    pub(super) fn await_hashes(self: &Arc<Self>, saved: &mut Inputs, all: Vec<Location>) {
        let end = self.hash_later(all);
        let Hasher { queue, progress } = &self.hasher;
        progress.wait_while(&mut queue.lock(), |it| it.done < end && !it.is_closed);
        saved.learn_from(&self.ledger.lock().inputs);
    }

    /// A server cannot delete a file that we have open, so we pause for a child that may want to.
    pub(super) fn yield_to_child(&self, name: &Location) {
        if self.hasher.queue.lock().names.front() != Some(name) {
            return;
        }
        let found = name.find().ok().flatten().filter(|it| may_be_remote(it));
        if let Some(inode) = found.and_then(inode_of) {
            let ledger = self.ledger.lock();
            self.hasher.queue.lock().paused_until = Some(Instant::now() + PAUSE_FOR_CHILD);
            ledger.busy.await_close(inode);
        }
    }

    pub fn stop_hashing(&self) {
        self.hasher.queue.lock().is_closed = true;
        self.hasher.progress.notify_all();
    }

    /// Returns how many will have been done after the last of these.
    fn hash_later(self: &Arc<Self>, names: impl IntoIterator<Item = Location>) -> usize {
        let mut queue = self.hasher.queue.lock();
        let was_idle = queue.names.is_empty();
        queue.names.extend(names);
        if was_idle && !queue.names.is_empty() {
            let tracker = self.clone();
            start_thread("origin-hasher", move || tracker.hash_queued());
        }
        queue.done + queue.names.len()
    }

    fn hash_queued(&self) {
        let Hasher { queue, progress } = &self.hasher;
        let mut next = queue.lock().names.front().cloned();
        while let Some(name) = next {
            let input = self.ledger.lock().inputs.get(&name);
            let status = input.and_then(|it| regular_file_at(&name).filter(|s| it.wants_hash(s)));
            status.inspect(|status| self.hash_by_name(&name, status));
            let mut queue = queue.lock();
            queue.names.pop_front();
            queue.done += 1;
            next = queue.names.front().filter(|_| !queue.is_closed).cloned();
            progress.notify_all();
        }
    }

    /// With descriptors of another table, since to close one of ours releases the guest's locks.
    fn hash_by_name(&self, name: &Location, status: &Stat) {
        let busy = self.ledger.lock().busy.clone();
        let hash = || Input::hashed(status, || self.open_piece(name, status, &busy));
        if let Ok(hashed) = with_own_table(hash) {
            self.ledger.lock().inputs.learn(name, &hashed);
        }
    }

    fn open_piece<'a>(
        &self,
        name: &Location,
        status: &Stat,
        busy: &'a Busy,
    ) -> io::Result<Opened<'a>> {
        if self.hasher.queue.lock().is_closed {
            return Err(ErrorKind::Interrupted.into());
        }
        let mut names_stand_still = self.ledger.lock();
        let pause =
            || self.hasher.queue.lock().paused_until?.checked_duration_since(Instant::now());
        while let Some(pause) = pause() {
            MutexGuard::unlocked(&mut names_stand_still, || sleep(pause));
        }
        let _in_use = busy.begin(Inode::of(status));
        drop(names_stand_still);
        Ok(Opened { file: File::open(&**name)?, _in_use })
    }
}
