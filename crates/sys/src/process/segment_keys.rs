//! Keys of System V shared memory that this process keeps the rest of the machine from using.
//!
//! A key is held by a segment of one byte that nobody may write. We have it attached, so that of a
//! process that was killed is known by having no attachment, and can be taken over.

use std::{io, mem, ptr};

use super::keys::{Kind, Release};
use crate::checked;

/// Nobody else makes a segment that others may only execute.
const MODE: u16 = 0o401;

pub static SEGMENTS: Kind = Kind::new(take, is_taken, last_user);

fn last_user(key: i32) -> Option<i32> {
    Some(describe(find(key).ok()?)?.shm_lpid)
}

/// Writes to an ordinary segment of this length and mode. At the offset zero, it makes that first.
pub fn fill_segment(
    key: i32,
    (len, mode): (usize, u32),
    offset: usize,
    bytes: &[u8],
) -> io::Result<()> {
    assert!(offset.checked_add(bytes.len()).is_some_and(|end| end <= len));
    let how = if offset == 0 { libc::IPC_CREAT | libc::IPC_EXCL | libc::SHM_NORESERVE } else { 0 };
    // SAFETY: the segment has at least `len` bytes, at a free address to which nothing else refers.
    unsafe {
        let id = checked(libc::shmget(key, len, how | mode as i32 | 0o600))?;
        let at = checked(libc::shmat(id, ptr::null(), 0) as i64)? as *mut u8;
        ptr::copy_nonoverlapping(bytes.as_ptr(), at.add(offset), bytes.len());
        checked(libc::shmdt(at.cast())).map(drop)
    }
}

/// Removes the segment with this key, if that process made it and no other has used it.
pub fn take_segment_back(key: i32, maker: i32) {
    let is_unused = |it: libc::shmid_ds| {
        it.shm_cpid == maker && [0, maker].contains(&it.shm_lpid) && it.shm_nattch == 0
    };
    if let Some(id) = find(key).ok().filter(|&id| describe(id).is_some_and(is_unused)) {
        // SAFETY: this command takes no pointer.
        unsafe { libc::shmctl(id, libc::IPC_RMID, ptr::null_mut()) };
    }
}

fn is_taken(key: i32) -> bool {
    find(key).is_ok_and(|id| holders(id) != Some(0))
}

fn take(key: i32) -> io::Result<Release> {
    // SAFETY: it takes only numbers.
    let made = unsafe { libc::shmget(key, 1, libc::IPC_CREAT | libc::IPC_EXCL | i32::from(MODE)) };
    let id = checked(made)
        .or_else(|error| find(key).ok().filter(|&it| holders(it) == Some(0)).ok_or(error))?;
    // SAFETY: the kernel chooses an address that is free.
    let at = checked(unsafe { libc::shmat(id, ptr::null(), libc::SHM_RDONLY) } as i64)?;
    // SAFETY: nothing refers to that memory.
    let detach = move || _ = unsafe { libc::shmdt(at as *const _) };
    if holders(id) != Some(1) {
        detach();
        return Err(io::Error::from_raw_os_error(libc::EEXIST));
    }
    // SAFETY: no child needs it. One that outlived us would hold the key.
    unsafe { libc::madvise(at as *mut _, 1, libc::MADV_DONTFORK) };
    Ok(Box::new(move || {
        // SAFETY: this command takes no pointer.
        unsafe { libc::shmctl(id, libc::IPC_RMID, ptr::null_mut()) };
        detach();
    }))
}

fn find(key: i32) -> io::Result<i32> {
    // SAFETY: it takes only numbers.
    checked(unsafe { libc::shmget(key, 0, 0) })
}

/// `None` unless it is one of these.
fn holders(id: i32) -> Option<u64> {
    let record = describe(id)?;
    (record.shm_perm.mode == MODE && record.shm_segsz == 1).then_some(record.shm_nattch)
}

fn describe(id: i32) -> Option<libc::shmid_ds> {
    // SAFETY: it holds only numbers, and the kernel fills no more than it.
    unsafe {
        let mut record: libc::shmid_ds = mem::zeroed();
        checked(libc::shmctl(id, libc::IPC_STAT, &raw mut record)).ok().map(|_| record)
    }
}
