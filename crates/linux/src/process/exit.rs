//! Ending threads and processes. The kernel would clear a thread's id and release its robust
//! mutexes only if their pages happened to be on the node, so both are done here.

use libc::{FUTEX_OWNER_DIED, FUTEX_TID_MASK, FUTEX_WAITERS};
use tessellate_types::{Addr, Tid};
use zerocopy::{FromBytes, IntoBytes};

use super::futex::{ANY_WAITER, update_word};
use super::stand_in::is_forked;
use crate::calls::{Ending, ProcessCall, RobustLocks};
use crate::context::{Context, Stop, SysResult};
use crate::{Errno, Machine, memory};

/// Bounds the walk of a list that has a cycle.
const MAX_ROBUST_LOCKS: usize = 2048;

#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct RobustList {
    first: u64,
    /// From an entry to its futex word.
    word_offset: u64,
    /// An entry that the thread was in the middle of locking or unlocking.
    in_progress: u64,
}

pub(crate) fn end_process<T>(cx: &mut Context, ending: Ending) -> SysResult<T> {
    // A child that is being played never gets to `leave`.
    if cx.thread.child.is_some() {
        // Its parent may be waiting for one, in memory that they share.
        release_locks(cx);
        memory::save_shared_files(cx);
    }
    if let Some(time) = cx.machine.played_cpu_time().filter(|_| is_forked(cx.thread)) {
        cx.query::<()>(ProcessCall::PlayedFor(time))?;
    }
    cx.query::<()>(ProcessCall::ExitProcess(ending))?;
    Err(Stop::Exit)
}

/// Every thread ends here, however its process does. The last one tidies up, when nothing can store
/// any more. A job that has no mapping to save has ended by then.
pub(crate) fn leave(cx: &mut Context) {
    let is_child = cx.thread.separate_child.is_some();
    if is_child {
        // Its parent may be waiting for a lock in memory that they share.
        release_locks(cx);
    } else if let Some(head) = cx.thread.robust_list.take() {
        // A thread that has yet to hear of the end must not find that their owner has died.
        let locks = RobustLocks { head, owner: cx.thread.guest_tid() };
        cx.query::<()>(ProcessCall::LeaveLocks(locks)).expect("it cannot fail");
    }
    if cx.query(ProcessCall::ThreadGone) != Ok(true) {
        return;
    }
    if !is_child {
        release_left_locks(cx);
        memory::segments::leave_keyed_segments(cx);
    }
    memory::save_shared_files(cx);
    let cpu_time = cx.machine.usage().cpu;
    if is_child {
        cx.machine.end_child();
        memory::unmap_abandoned(cx);
    }
    cx.query::<()>(ProcessCall::ProcessGone(cpu_time)).expect("it cannot fail");
}

pub fn exit_group(cx: &mut Context, code: u32) -> SysResult {
    end_process(cx, Ending::Exited(code as u8))
}

pub fn exit(cx: &mut Context, code: u32) -> SysResult {
    if cx.thread.child.is_some() {
        return exit_group(cx, code);
    }
    release_locks(cx);
    // The origin hears first, so that a thread which has been joined is gone for everyone.
    cx.query::<()>(ProcessCall::ExitThread(code as u8))?;
    if let Some(word) = cx.thread.clear_on_exit.filter(|word| word.0.is_multiple_of(4))
        && update_word(cx.machine, word, |_| Some(0)).is_ok()
    {
        cx.machine.futex_wake(word, 1, ANY_WAITER);
    }
    Err(Stop::Exit)
}

/// Those that are robust. A bad address only ends the clean-up.
pub fn release_locks(cx: &mut Context) {
    if let Some(head) = cx.thread.robust_list.take() {
        let _ = release_robust_locks(cx.machine, head, cx.thread.guest_tid());
    }
}

/// Those of the job's threads that were told to go.
pub fn release_left_locks(cx: &mut Context) {
    let left: Vec<RobustLocks> = cx.query(ProcessCall::TakeLocks).expect("it cannot fail");
    for RobustLocks { head, owner } in left {
        let _ = release_robust_locks(cx.machine, head, owner);
    }
}

fn release_robust_locks(machine: &mut dyn Machine, head: Addr, owner: Tid) -> Result<(), Errno> {
    // The low bit of a link marks a priority-inheritance lock.
    let follow = |link: u64| Addr(link & !1);
    let list: RobustList = machine.read_value(head)?;
    let in_progress = follow(list.in_progress);
    let mut entry = follow(list.first);
    for _ in 0..MAX_ROBUST_LOCKS {
        if entry == head {
            break;
        }
        // Read first: once the lock is released, its next owner relinks it.
        let next = follow(machine.read_value(entry)?);
        if entry != in_progress {
            release(machine, entry + list.word_offset, owner)?;
        }
        entry = next;
    }
    let word = in_progress + list.word_offset;
    // If it has no owner, this thread had unlocked it but may not have woken the next.
    if !in_progress.is_null() && release(machine, word, owner)? & FUTEX_TID_MASK == 0 {
        machine.futex_wake(word, 1, ANY_WAITER);
    }
    Ok(())
}

/// Marks the lock's owner as dead, if it is `owner`. Returns what the word held.
fn release(machine: &mut dyn Machine, word: Addr, owner: Tid) -> Result<u32, Errno> {
    if !word.0.is_multiple_of(4) {
        return Err(Errno::EINVAL);
    }
    let is_ours = |value| value & FUTEX_TID_MASK == owner.0 as u32;
    let found = update_word(machine, word, |value| {
        is_ours(value).then_some(value & FUTEX_WAITERS | FUTEX_OWNER_DIED)
    })?;
    if is_ours(found) && found & FUTEX_WAITERS != 0 {
        machine.futex_wake(word, 1, ANY_WAITER);
    }
    Ok(found)
}

pub fn set_tid_address(cx: &mut Context, word: Option<Addr>) -> SysResult {
    cx.thread.clear_on_exit = word;
    Ok(cx.thread.guest_tid().0 as u64)
}

pub fn set_robust_list(cx: &mut Context, head: Option<Addr>, size: usize) -> SysResult {
    if size != size_of::<RobustList>() {
        return Err(Errno::EINVAL.into());
    }
    cx.thread.robust_list = head;
    Ok(0)
}

pub fn get_robust_list(cx: &mut Context, thread: Tid, head_at: Addr, size_at: Addr) -> SysResult {
    if thread != Tid(0) && thread != cx.thread.guest_tid() {
        return cx.refuse("another thread's list", Errno::EPERM);
    }
    cx.machine.write_value(size_at, &size_of::<RobustList>())?;
    cx.machine.write_value(head_at, &cx.thread.robust_list.unwrap_or_default().0)?;
    Ok(0)
}
