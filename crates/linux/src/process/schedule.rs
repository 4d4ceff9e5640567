//! Scheduling. Every thread may run on every core of the cluster, at one priority; a request for
//! anything else is a hint about speed, and is answered as an unprivileged user's would be.
//! But a thread that is confined to some cores is told that it is on one of them, since programs
//! take that number for its index. And threads that are pinned to the same one take turns.

use std::ops::RangeInclusive;

use tessellate_types::{Addr, Tid};

use crate::calls::ProcessCall;
use crate::context::{Context, Stop, SysResult};
use crate::restart::Restart;
use crate::{Errno, Machine, Thread};

/// `getpriority` returns 20 minus the niceness.
const NORMAL_PRIORITY: u64 = 20;

pub fn sched_yield(cx: &mut Context) -> SysResult {
    cx.machine.yield_now();
    Ok(0)
}

pub fn getcpu(cx: &mut Context, cpu_at: Option<Addr>, numa_node_at: Option<Addr>) -> SysResult {
    if cx.thread.affinity.is_none() {
        cx.thread.affinity = Some(cx.query(ProcessCall::SwapAffinity(Tid(0), None))?);
    }
    let cpu = cx.thread.confined_cpu(cx.machine).unwrap_or_else(|| cx.machine.current_cpu());
    cx.machine.write_optional(cpu_at, &cpu)?;
    cx.machine.write_optional(numa_node_at, &0_u32)?;
    Ok(0)
}

impl Thread {
    /// The core that it is told it is on, if it has been confined to some.
    pub fn confined_cpu(&self, machine: &dyn Machine) -> Option<u32> {
        let allowed = cores_in(self.affinity.as_deref()?);
        let is_free = allowed.is_empty() || allowed.iter().copied().eq(0..machine.cluster().cpus);
        (!is_free).then(|| allowed[machine.current_cpu() as usize % allowed.len()])
    }
}

pub fn cores_in(mask: &[u8]) -> Vec<u32> {
    (0..8 * mask.len() as u32)
        .filter(|core| mask[*core as usize / 8] & 1 << (core % 8) != 0)
        .collect()
}

/// A bit for each core, in whole words.
fn all_cores(cx: &Context) -> Vec<u8> {
    let cores = cx.machine.cluster().cpus as usize;
    let mut mask = vec![0; cores.next_multiple_of(64) / 8];
    (0..cores).for_each(|core| mask[core / 8] |= 1 << (core % 8));
    mask
}

pub fn getaffinity(cx: &mut Context, thread: Tid, room: u32, to: Addr) -> SysResult {
    let set: Vec<u8> = cx.query(ProcessCall::SwapAffinity(thread, None))?;
    let mask = if set.is_empty() { all_cores(cx) } else { set };
    if (room as usize) < mask.len() || !room.is_multiple_of(8) {
        return Err(Errno::EINVAL.into());
    }
    cx.machine.write(to, &mask)?;
    Ok(mask.len() as u64)
}

pub fn setaffinity(cx: &mut Context, thread: Tid, len: u32, from: Addr) -> SysResult {
    let all = all_cores(cx);
    // An adopted program knows the cores of the machine that it began on, which the job may not have.
    let room =
        if cx.thread.has_seen_rseq { size_of::<libc::cpu_set_t>() } else { 0 }.max(all.len());
    let mut wanted = cx.machine.read_bytes(from, room.min(len as usize))?;
    let used = wanted.iter().rposition(|&cores| cores != 0).ok_or(Errno::EINVAL)? + 1;
    wanted.resize(used.next_multiple_of(8).max(all.len()), 0);
    let present: Vec<u8> =
        wanted.iter().zip(&all).map(|(wanted, present)| wanted & present).collect();
    let mask = match present.iter().any(|&cores| cores != 0) {
        true => present,
        false if cx.thread.has_seen_rseq => wanted,
        false => return Err(Errno::EINVAL.into()),
    };
    cx.query::<Vec<u8>>(ProcessCall::SwapAffinity(thread, Some(mask)))?;
    cx.thread.affinity = None;
    let known = cx.query_blocking::<()>(ProcessCall::AwaitAffinity(thread));
    known.map(|()| 0).or(Err(Stop::Interrupted(Restart::Always)))
}

pub fn getscheduler(_: &mut Context) -> SysResult {
    Ok(libc::SCHED_OTHER as u64)
}

pub fn setscheduler(cx: &mut Context, _thread: Tid, policy: i32, from: Addr) -> SysResult {
    match cx.machine.read_value(from)? {
        priority if !priorities(policy)?.contains(&priority) => Err(Errno::EINVAL.into()),
        0 => Ok(0),
        _ => cx.refuse("a real-time policy", Errno::EPERM),
    }
}

pub fn getparam(cx: &mut Context, _thread: Tid, to: Addr) -> SysResult {
    cx.machine.write_value(to, &0_u32)?;
    Ok(0)
}

pub fn setparam(cx: &mut Context, thread: Tid, from: Addr) -> SysResult {
    setscheduler(cx, thread, libc::SCHED_OTHER, from)
}

fn priorities(policy: i32) -> Result<RangeInclusive<u32>, Errno> {
    match policy & !libc::SCHED_RESET_ON_FORK {
        libc::SCHED_OTHER | libc::SCHED_BATCH | libc::SCHED_IDLE => Ok(0..=0),
        libc::SCHED_FIFO | libc::SCHED_RR => Ok(1..=99),
        _ => Err(Errno::EINVAL),
    }
}

pub fn priority_min(_: &mut Context, policy: i32) -> SysResult {
    Ok((*priorities(policy)?.start()).into())
}

pub fn priority_max(_: &mut Context, policy: i32) -> SysResult {
    Ok((*priorities(policy)?.end()).into())
}

pub fn getpriority(_: &mut Context) -> SysResult {
    Ok(NORMAL_PRIORITY)
}

pub fn setpriority(_: &mut Context) -> SysResult {
    Ok(0)
}
