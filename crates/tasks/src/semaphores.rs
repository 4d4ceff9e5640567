//! System V semaphores. Like the rest of the table, this is plain data. No other program can share a
//! set, so its key is reserved on the launching machine.
//!
//! Whoever changes a value also completes the operations that were waiting for that, so a waiter
//! for zero cannot miss one that lasts only a moment.

use std::collections::BTreeMap;

use anyhow::{anyhow, ensure};
use serde::{Deserialize, Serialize};
use tessellate_linux::Errno;
use tessellate_linux::calls::{
    Caller, MOST_IN_SEMAPHORE, Operation, Permissions, Semaphore, SemaphoreCall, SemaphoreSet,
};
use tessellate_sys::process::keys::SEMAPHORES;
use tessellate_types::{JobTime, Tid};

use crate::adopted::NativeSet;

/// `SEMMSL`, and `SEMMNI` too.
const MOST: usize = 32000;
const OUT_OF_RANGE: Errno = Errno(libc::ERANGE);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Semaphores {
    sets: BTreeMap<i32, Set>,
    next_id: i32,
    /// If the job was adopted. No set of its own gets one of their ids.
    pub left_behind: Vec<NativeSet>,
    /// Of operations that have waited, until their threads look.
    outcomes: BTreeMap<Tid, Result<(), Errno>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Set {
    shown: SemaphoreSet,
    /// In order of arrival.
    waiting: Vec<(Caller, Vec<Operation>)>,
    /// What to add to a semaphore when a process ends.
    adjustments: BTreeMap<(Tid, u16), i32>,
}

impl Set {
    /// The operation that must wait, if any does.
    fn obstacle(&self, operations: &[Operation]) -> Result<Option<Operation>, Errno> {
        let mut values = BTreeMap::new();
        for &operation in operations {
            let semaphore = self.shown.semaphores.get(usize::from(operation.index));
            let before = semaphore.ok_or(Errno(libc::EFBIG))?.value;
            let value = values.entry(operation.index).or_insert(i32::from(before));
            *value += i32::from(operation.change);
            if *value < 0 || operation.change == 0 && *value != 0 {
                let may_wait = i32::from(operation.flags) & libc::IPC_NOWAIT == 0;
                return if may_wait { Ok(Some(operation)) } else { Err(Errno::EAGAIN) };
            }
            if *value > MOST_IN_SEMAPHORE.into() {
                return Err(OUT_OF_RANGE);
            }
        }
        Ok(None)
    }

    /// Does all of them or none. `None` if they must wait.
    fn attempt(
        &mut self,
        process: Tid,
        operations: &[Operation],
        now: JobTime,
    ) -> Option<Result<(), Errno>> {
        match self.obstacle(operations) {
            Ok(Some(_)) => return None,
            Err(errno) => return Some(Err(errno)),
            Ok(None) => {}
        }
        for &Operation { index, change, flags } in operations {
            self.add(index, change.into(), process);
            if i32::from(flags) & libc::SEM_UNDO != 0 {
                *self.adjustments.entry((process, index)).or_default() -= i32::from(change);
            }
        }
        self.shown.operated = Some(now);
        Some(Ok(()))
    }

    fn add(&mut self, index: u16, change: i32, process: Tid) {
        let semaphore = &mut self.shown.semaphores[usize::from(index)];
        let value = (i32::from(semaphore.value) + change).clamp(0, MOST_IN_SEMAPHORE.into());
        (semaphore.value, semaphore.last_process) = (value as u16, Some(process));
    }

    /// Completes whatever can be, now that a value has changed. Those who change nothing go first.
    fn settle(&mut self, outcomes: &mut BTreeMap<Tid, Result<(), Errno>>, now: JobTime) {
        loop {
            let ready = (0..).zip(&self.waiting);
            let ready = ready.filter(|(_, (_, it))| !matches!(self.obstacle(it), Ok(Some(_))));
            let first = ready.min_by_key(|(_, (_, it))| it.iter().any(|it| it.change != 0));
            let Some((place, _)) = first else { return };
            let (caller, operations) = self.waiting.remove(place);
            let outcome = self.attempt(caller.process, &operations, now).expect("it is ready");
            outcomes.insert(caller.thread, outcome);
        }
    }
}

fn taken(key: i32) -> String {
    format!(
        "the program wants the System V semaphores with key {key:#010x}, which this machine has \
         already, and a job cannot share them: wait for the program that uses them, or remove them \
         with `ipcrm -S {key:#010x}`"
    )
}

impl Semaphores {
    /// Whether a call is meant for a set that the job could not take along.
    pub fn is_left_behind(&self, call: &SemaphoreCall) -> bool {
        use SemaphoreCall::*;
        self.left_behind.iter().any(|native| match *call {
            Get { key, .. } => key == native.key && key != libc::IPC_PRIVATE,
            Operate { set, .. } | SetValues { set, .. } => set == native.id,
            Describe(set) | SetPermissions(set, _) | Remove(set) => set == native.id,
        })
    }

    /// Reserves the keys of these sets, and no others.
    pub fn reserve_keys(&self) -> anyhow::Result<()> {
        let keys = self.sets.values().map(|set| set.shown.key).collect();
        SEMAPHORES.hold_only(&keys).map_err(|(key, error)| match error.raw_os_error() {
            Some(libc::EEXIST | libc::EAGAIN) => anyhow!(taken(key)),
            _ => anyhow!("cannot reserve the semaphore key {key:#010x} on this machine: {error}"),
        })
    }

    /// As `get`. The outer error is for a key that another program has, or that cannot be reserved.
    pub fn get_reserved(
        &mut self,
        call @ (key, ..): (i32, i32, i32),
        ids: [u32; 2],
        now: JobTime,
    ) -> anyhow::Result<Result<i32, Errno>> {
        if key == libc::IPC_PRIVATE || self.sets.values().any(|it| it.shown.key == key) {
            return Ok(self.get(call, ids, now));
        }
        ensure!(!SEMAPHORES.is_taken(key), taken(key));
        let made = self.get(call, ids, now);
        self.reserve_keys().inspect_err(|_| _ = made.map(|id| self.sets.remove(&id)))?;
        Ok(made)
    }

    /// As `semget`, for a caller with these effective ids.
    fn get(
        &mut self,
        (key, count, flags): (i32, i32, i32),
        [uid, gid]: [u32; 2],
        now: JobTime,
    ) -> Result<i32, Errno> {
        let count = usize::try_from(count).ok().filter(|&it| it <= MOST).ok_or(Errno::EINVAL)?;
        let (is_private, creates) = (key == libc::IPC_PRIVATE, flags & libc::IPC_CREAT != 0);
        match self.sets.iter().find(|(_, set)| set.shown.key == key && !is_private) {
            Some(_) if creates && flags & libc::IPC_EXCL != 0 => Err(Errno::EEXIST),
            Some((_, set)) if count > set.shown.semaphores.len() => Err(Errno::EINVAL),
            Some((&id, _)) => Ok(id),
            None if !is_private && !creates => Err(Errno::ENOENT),
            None if count == 0 => Err(Errno::EINVAL),
            None if self.sets.len() == MOST || self.next_id == i32::MAX => Err(Errno(libc::ENOSPC)),
            None => {
                let permissions = Permissions { uid, gid, mode: flags as u32 & 0o777 };
                let semaphores = vec![Semaphore::default(); count];
                let shown =
                    SemaphoreSet { key, permissions, operated: None, changed: now, semaphores };
                let (waiting, adjustments) = Default::default();
                let is_free = |&id: &i32| self.left_behind.iter().all(|set| set.id != id);
                let id = (self.next_id + 1..=i32::MAX).find(is_free);
                self.next_id = id.ok_or(Errno(libc::ENOSPC))?;
                self.sets.insert(self.next_id, Set { shown, waiting, adjustments });
                Ok(self.next_id)
            }
        }
    }

    /// The caller must then wait for its [outcome](Semaphores::outcome), or withdraw. If it has done
    /// neither, this is the same call again.
    pub fn operate(&mut self, caller: Caller, id: i32, operations: Vec<Operation>, now: JobTime) {
        if self.outcomes.contains_key(&caller.thread) {
            return;
        }
        let Some(set) = self.sets.get_mut(&id) else {
            self.outcomes.insert(caller.thread, Err(Errno::EINVAL));
            return;
        };
        set.waiting.retain(|it| it.0.thread != caller.thread);
        // Those who were waiting already can go no further, so this does not overtake them.
        set.waiting.push((caller, operations));
        set.settle(&mut self.outcomes, now);
    }

    pub fn outcome(&mut self, thread: Tid) -> Option<Result<(), Errno>> {
        self.outcomes.remove(&thread)
    }

    pub fn withdraw(&mut self, thread: Tid) {
        self.outcomes.remove(&thread);
        self.sets.values_mut().for_each(|set| set.waiting.retain(|it| it.0.thread != thread));
    }

    pub fn describe(&self, id: i32) -> Result<SemaphoreSet, Errno> {
        let set = self.sets.get(&id).ok_or(Errno::EINVAL)?;
        let mut shown = set.shown.clone();
        for obstacle in set.waiting.iter().filter_map(|(_, it)| set.obstacle(it).ok().flatten()) {
            let semaphore = &mut shown.semaphores[usize::from(obstacle.index)];
            semaphore.waiters[usize::from(obstacle.change == 0)] += 1;
        }
        Ok(shown)
    }

    pub fn set_values(
        &mut self,
        process: Tid,
        id: i32,
        (first, values): (usize, &[u16]),
        now: JobTime,
    ) -> Result<(), Errno> {
        let set = self.sets.get_mut(&id).ok_or(Errno::EINVAL)?;
        if values.iter().any(|&value| value > MOST_IN_SEMAPHORE) {
            return Err(OUT_OF_RANGE);
        }
        for (semaphore, &value) in set.shown.semaphores.iter_mut().skip(first).zip(values) {
            (semaphore.value, semaphore.last_process) = (value, Some(process));
        }
        let changed = first..first + values.len();
        set.adjustments.retain(|&(_, index), _| !changed.contains(&index.into()));
        set.shown.changed = now;
        set.settle(&mut self.outcomes, now);
        Ok(())
    }

    pub fn set_permissions(
        &mut self,
        id: i32,
        new: Permissions,
        now: JobTime,
    ) -> Result<(), Errno> {
        let shown = &mut self.sets.get_mut(&id).ok_or(Errno::EINVAL)?.shown;
        (shown.permissions, shown.changed) = (new, now);
        Ok(())
    }

    pub fn remove(&mut self, id: i32) -> Result<(), Errno> {
        let waiting = self.sets.remove(&id).ok_or(Errno::EINVAL)?.waiting;
        self.outcomes.extend(waiting.iter().map(|it| (it.0.thread, Err(Errno(libc::EIDRM)))));
        // The others are held already, so this only gives one up.
        let _ = self.reserve_keys();
        Ok(())
    }

    /// Carries out the `SEM_UNDO`s of a process that has ended.
    pub fn undo(&mut self, process: Tid) {
        for set in self.sets.values_mut() {
            let own = set.adjustments.extract_if(.., |key, _| key.0 == process);
            for ((_, index), change) in Vec::from_iter(own) {
                set.add(index, change, process);
            }
            // The table has no clock.
            set.settle(&mut self.outcomes, set.shown.operated.unwrap_or(set.shown.changed));
        }
    }
}
