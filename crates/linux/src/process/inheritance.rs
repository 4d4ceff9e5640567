//! Priority-inheritance locks. All threads have one priority, so there is nothing to inherit, and
//! what is left is a lock whose word holds its owner's id, built on a plain futex.

use libc::{FUTEX_OWNER_DIED, FUTEX_TID_MASK, FUTEX_WAITERS};
use tessellate_types::{Addr, JobTime};

use super::futex::{ANY_WAITER, update_word};
use crate::context::{Context, Stop, SysResult};
use crate::restart::Restart;
use crate::{Errno, WaitEnd};

/// The owner of a lock that is on its way to a waiter. No thread has this id, and musl has a use for the next.
const HANDED_OVER: u32 = FUTEX_TID_MASK - 1;

/// Takes the lock if it is free. Either way its owner will come here to unlock it, since others may
/// be waiting. Returns what the word holds if it was not free.
fn contend(cx: &mut Context, word: Addr, was_woken: bool) -> Result<Option<u32>, Errno> {
    let is_free = |owner| owner == 0 || was_woken && owner == HANDED_OVER;
    let own = cx.thread.guest_tid().0 as u32;
    let found = update_word(cx.machine, word, |value| match value & FUTEX_TID_MASK {
        owner if is_free(owner) => Some(value & FUTEX_OWNER_DIED | FUTEX_WAITERS | own),
        owner => (owner != own).then_some(value | FUTEX_WAITERS),
    })?;
    match found & FUTEX_TID_MASK {
        owner if is_free(owner) => Ok(None),
        owner if owner == own => Err(Errno(libc::EDEADLK)),
        _ => Ok(Some(found | FUTEX_WAITERS)),
    }
}

pub fn try_lock(cx: &mut Context, word: Addr) -> SysResult {
    contend(cx, word, false)?.map_or(Ok(0), |_| Err(Errno::EAGAIN.into()))
}

pub fn lock(cx: &mut Context, word: Addr, deadline: Option<JobTime>) -> SysResult {
    let mut was_woken = false;
    while let Some(held) = contend(cx, word, was_woken)? {
        match cx.machine.futex_wait(word, held, ANY_WAITER, deadline) {
            Ok(WaitEnd::Woken) => was_woken = true,
            Err(Errno::EAGAIN) => {}
            Ok(WaitEnd::TimedOut) => return Err(Errno::ETIMEDOUT.into()),
            Ok(WaitEnd::Interrupted) => return Err(Stop::Interrupted(Restart::Always)),
            Err(errno) => return Err(errno.into()),
        }
    }
    Ok(0)
}

/// How glibc before 2.25 waits on a condition variable whose mutex inherits. It takes a refusal for
/// a wake-up, and spins.
pub fn wait_then_lock(
    cx: &mut Context,
    word: Addr,
    expected: u32,
    mutex: Addr,
    deadline: Option<JobTime>,
) -> SysResult {
    match cx.machine.futex_wait(word, expected, ANY_WAITER, deadline)? {
        WaitEnd::TimedOut => Err(Errno::ETIMEDOUT.into()),
        WaitEnd::Interrupted => Err(Stop::Interrupted(Restart::Always)),
        WaitEnd::Woken => match lock(cx, mutex, deadline) {
            // The wake-up has been used, so the call cannot be made again. Linux does the same.
            Err(Stop::Interrupted(_)) => Err(Errno::EAGAIN.into()),
            result => result,
        },
    }
}

pub fn unlock(cx: &mut Context, word: Addr) -> SysResult {
    let own = cx.thread.guest_tid().0 as u32;
    let in_transit = HANDED_OVER | FUTEX_WAITERS;
    let is_own = |value| value & FUTEX_TID_MASK == own;
    if !is_own(update_word(cx.machine, word, |value| is_own(value).then_some(in_transit))?) {
        return Err(Errno::EPERM.into());
    }
    if cx.machine.futex_wake(word, 1, ANY_WAITER) == 0 {
        // It fails only if a thread that woke early has had the lock, and has unmapped it.
        let _ = cx.machine.compare_exchange(word, in_transit, 0);
        // One may have come meanwhile.
        cx.machine.futex_wake(word, 1, ANY_WAITER);
    }
    Ok(0)
}
