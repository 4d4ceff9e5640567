//! Decodes `futex`. The queues are the machine's.

use tessellate_types::{Addr, JobTime};

use super::inheritance;
use crate::context::{Context, Stop, SysResult};
use crate::restart::Restart;
use crate::time::{Clock, TimeFormat};
use crate::{Errno, Machine, WaitEnd};

pub const ANY_WAITER: u32 = u32::MAX;
const FUTEX_LOCK_PI2: i32 = 13;

/// The fourth argument is a pointer to a time-out for the waits, and a count for the rest.
pub fn futex(
    cx: &mut Context,
    word: Addr,
    operation: i32,
    value: u32,
    fourth: u64,
    other: Addr,
    last: u32,
) -> SysResult {
    let command = operation & !(libc::FUTEX_PRIVATE_FLAG | libc::FUTEX_CLOCK_REALTIME);
    let is_realtime = operation & libc::FUTEX_CLOCK_REALTIME != 0;
    let timeout = |cx: &mut Context| {
        (fourth != 0).then(|| TimeFormat::Timespec.read(cx.machine, Addr(fourth))).transpose()
    };
    let deadline = |cx: &mut Context, is_realtime: bool| {
        let clock = if is_realtime { Clock::Realtime } else { Clock::Monotonic };
        timeout(cx).map(|time| time.map(|time| clock.deadline(cx.machine, time)))
    };
    check_aligned(word)?;
    match command {
        libc::FUTEX_LOCK_PI | FUTEX_LOCK_PI2 => {
            let deadline = deadline(cx, is_realtime || command == libc::FUTEX_LOCK_PI)?;
            inheritance::lock(cx, word, deadline)
        }
        libc::FUTEX_TRYLOCK_PI => inheritance::try_lock(cx, word),
        libc::FUTEX_UNLOCK_PI => inheritance::unlock(cx, word),
        libc::FUTEX_WAIT_REQUEUE_PI | libc::FUTEX_CMP_REQUEUE_PI if word == other => {
            Err(Errno::EINVAL.into())
        }
        libc::FUTEX_WAIT_REQUEUE_PI => {
            check_aligned(other)?;
            let deadline = deadline(cx, is_realtime)?;
            inheritance::wait_then_lock(cx, word, value, other, deadline)
        }
        // Waiters go on to the lock by themselves, so waking them is all that is needed.
        libc::FUTEX_CMP_REQUEUE_PI if value == 1 && fourth as i32 >= 0 => {
            let count = (fourth as i32).saturating_add(1) as u32;
            requeue(cx, word, Some(last), other, [count, 0])
        }
        libc::FUTEX_CMP_REQUEUE_PI => Err(Errno::EINVAL.into()),
        libc::FUTEX_WAIT_BITSET | libc::FUTEX_WAKE_BITSET if last == 0 => Err(Errno::EINVAL.into()),
        libc::FUTEX_WAIT_BITSET => {
            let deadline = deadline(cx, is_realtime)?;
            wait(cx, word, value, last, deadline)
        }
        _ if is_realtime => Err(Errno::ENOSYS.into()),
        libc::FUTEX_WAIT => {
            let deadline = timeout(cx)?.map(|time| cx.deadline_after(time));
            wait(cx, word, value, ANY_WAITER, deadline)
        }
        libc::FUTEX_WAKE => Ok(wake(cx, word, value, ANY_WAITER)),
        libc::FUTEX_WAKE_BITSET => Ok(wake(cx, word, value, last)),
        libc::FUTEX_REQUEUE => requeue(cx, word, None, other, [value, fourth as u32]),
        libc::FUTEX_CMP_REQUEUE => requeue(cx, word, Some(last), other, [value, fourth as u32]),
        libc::FUTEX_WAKE_OP => wake_op(cx, word, other, [value, fourth as u32], last),
        _ => cx.refuse(&format!("operation {command}"), Errno::ENOSYS),
    }
}

fn check_aligned(word: Addr) -> Result<(), Errno> {
    if word.0.is_multiple_of(4) { Ok(()) } else { Err(Errno::EINVAL) }
}

fn wait(
    cx: &mut Context,
    word: Addr,
    expected: u32,
    bitset: u32,
    deadline: Option<JobTime>,
) -> SysResult {
    match cx.machine.futex_sleep(word, expected, bitset, deadline)? {
        WaitEnd::Woken => Ok(0),
        WaitEnd::TimedOut => Err(Errno::ETIMEDOUT.into()),
        WaitEnd::Interrupted if deadline.is_some() => Err(Stop::Interrupted(Restart::Never)),
        WaitEnd::Interrupted => Err(Stop::Interrupted(Restart::IfAsked)),
    }
}

fn wake(cx: &mut Context, word: Addr, count: u32, bitset: u32) -> u64 {
    cx.machine.futex_wake(word, at_least_one(count), bitset).into()
}

/// Linux wakes one waiter before it looks at the count.
fn at_least_one(count: u32) -> u32 {
    (count as i32).max(1) as u32
}

fn requeue(
    cx: &mut Context,
    from: Addr,
    expected: Option<u32>,
    to: Addr,
    [wake, requeue]: [u32; 2],
) -> SysResult {
    check_aligned(to)?;
    if wake.max(requeue) > i32::MAX as u32 {
        return Err(Errno::EINVAL.into());
    }
    Ok(cx.machine.futex_requeue(from, expected, to, wake, requeue)?.into())
}

/// Changes `other`, wakes waiters of `word`, and wakes those of `other` if its old value passes
/// a test. `encoded` holds the change and the test.
fn wake_op(cx: &mut Context, word: Addr, other: Addr, counts: [u32; 2], encoded: u32) -> SysResult {
    check_aligned(other)?;
    let signed_field = |low_bit: u32| (encoded << (20 - low_bit)) as i32 >> 20;
    let is_shift = encoded >> 31 != 0;
    let operand = if is_shift { 1 << (signed_field(12) & 31) } else { signed_field(12) as u32 };
    let change: fn(u32, u32) -> u32 = match (encoded >> 28 & 7) as i32 {
        libc::FUTEX_OP_SET => |_, operand| operand,
        libc::FUTEX_OP_ADD => u32::wrapping_add,
        libc::FUTEX_OP_OR => |old, operand| old | operand,
        libc::FUTEX_OP_ANDN => |old, operand| old & !operand,
        libc::FUTEX_OP_XOR => |old, operand| old ^ operand,
        _ => return Err(Errno::ENOSYS.into()),
    };
    let test: fn(&i32, &i32) -> bool = match (encoded >> 24 & 15) as i32 {
        libc::FUTEX_OP_CMP_EQ => i32::eq,
        libc::FUTEX_OP_CMP_NE => i32::ne,
        libc::FUTEX_OP_CMP_LT => i32::lt,
        libc::FUTEX_OP_CMP_LE => i32::le,
        libc::FUTEX_OP_CMP_GT => i32::gt,
        libc::FUTEX_OP_CMP_GE => i32::ge,
        _ => return Err(Errno::ENOSYS.into()),
    };
    let [first, second] = counts.map(at_least_one);
    let step = |old: u32| {
        let passes = test(&(old as i32), &signed_field(0));
        (change(old, operand), [first, if passes { second } else { 0 }])
    };
    Ok(cx.machine.futex_wake_op([word, other], &step)?.into())
}

/// Atomically replaces a word, unless `change` declines. Returns what the word held.
pub fn update_word(
    machine: &mut dyn Machine,
    word: Addr,
    change: impl Fn(u32) -> Option<u32>,
) -> Result<u32, Errno> {
    // Starting with an exchange fetches the page once, for writing, where a read would do it twice.
    let mut seen = machine.compare_exchange(word, 0, 0)?;
    while let Some(new) = change(seen) {
        match machine.compare_exchange(word, seen, new)? {
            found if found == seen => break,
            found => seen = found,
        }
    }
    Ok(seen)
}
