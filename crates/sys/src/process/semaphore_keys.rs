//! Keys of System V semaphores that this process keeps the rest of the machine from using.
//!
//! A key is held by a set that nobody may change. Its one semaphore is raised with `SEM_UNDO`, so
//! the set of a process that was killed is known by its zero, and can be taken over.

use std::{io, mem};

use libc::{IPC_CREAT, IPC_EXCL, IPC_NOWAIT, SEM_UNDO, sembuf};

use super::keys::{Kind, Release};
use crate::checked;

/// The last bit means nothing for a semaphore, and marks the set as one of these.
const WHILE_TAKEN: u16 = 0o601;
const WHILE_HELD: u16 = 0o401;

pub static SEMAPHORES: Kind = Kind::new(take, is_taken, last_user);

fn last_user(key: i32) -> Option<i32> {
    let set = find(key).ok()?;
    // SAFETY: this command takes no pointer.
    checked(unsafe { libc::semctl(set, 0, libc::GETPID) }).ok()
}

fn is_taken(key: i32) -> bool {
    find(key).is_ok_and(|set| !is_abandoned(set))
}

fn take(key: i32) -> io::Result<Release> {
    // SAFETY: it takes only numbers.
    let made = unsafe { libc::semget(key, 1, IPC_CREAT | IPC_EXCL | i32::from(WHILE_TAKEN)) };
    let set = checked(made)
        .or_else(|error| find(key).ok().filter(|&it| is_abandoned(it)).ok_or(error))?;
    set_mode(set, WHILE_TAKEN)?;
    // Of two that race, only one finds the zero.
    let step = |sem_op, flags| sembuf { sem_num: 0, sem_op, sem_flg: flags as i16 };
    let mut steps = [step(0, IPC_NOWAIT), step(1, SEM_UNDO)];
    // SAFETY: the array is as long as we say.
    let raised = checked(unsafe { libc::semop(set, steps.as_mut_ptr(), steps.len()) });
    set_mode(set, WHILE_HELD).and(raised)?;
    // SAFETY: this command takes no pointer.
    Ok(Box::new(move || _ = unsafe { libc::semctl(set, 0, libc::IPC_RMID) }))
}

fn find(key: i32) -> io::Result<i32> {
    // SAFETY: it takes only numbers.
    checked(unsafe { libc::semget(key, 0, 0) })
}

fn is_abandoned(set: i32) -> bool {
    let is_ours = |it: libc::semid_ds| [WHILE_TAKEN, WHILE_HELD].contains(&it.sem_perm.mode);
    // SAFETY: this command takes no pointer.
    describe(set).is_ok_and(is_ours) && unsafe { libc::semctl(set, 0, libc::GETVAL) } == 0
}

fn describe(set: i32) -> io::Result<libc::semid_ds> {
    // SAFETY: it holds only numbers, and the kernel fills no more than it.
    unsafe {
        let mut record: libc::semid_ds = mem::zeroed();
        checked(libc::semctl(set, 0, libc::IPC_STAT, &raw mut record)).map(|_| record)
    }
}

fn set_mode(set: i32, mode: u16) -> io::Result<()> {
    let mut record = describe(set)?;
    record.sem_perm.mode = mode;
    // SAFETY: the pointer is to a live structure.
    checked(unsafe { libc::semctl(set, 0, libc::IPC_SET, &raw const record) }).map(drop)
}
