//! What the process may use and has used, with the cluster shown as one machine.

use std::time::Duration;

use tessellate_types::{Addr, Tid};
use zerocopy::{Immutable, IntoBytes};

use super::identity::{check_is_own_process, describe};
use crate::Errno;
use crate::calls::{CpuTimes, Limit, MEMORY_LIMITS, ProcessCall};
use crate::context::{Context, SysResult};
use crate::time::{Clock, TimeFormat};

/// `times` counts in hundredths of a second.
const TICK: Duration = Duration::from_millis(10);
const RANDOM_BYTES_PER_CALL: u64 = 64 << 10;
/// The most that Linux gives in one call.
const MAX_RANDOM_BYTES: u64 = i32::MAX as u64;

/// `struct rusage`.
#[derive(Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct UsageRecord {
    user: [i64; 2],
    system: [i64; 2],
    peak_resident_kib: u64,
    uncounted: [u64; 13],
}

/// `struct sysinfo`.
#[derive(Default, IntoBytes, Immutable)]
#[repr(C)]
struct SystemRecord {
    uptime: u64,
    loads: [u64; 3],
    total_memory: u64,
    free_memory: u64,
    shared_buffers_and_swap: [u64; 4],
    threads: u64,
    high_memory: [u64; 2],
    memory_unit: u64,
}

pub fn usage_record(cpu: CpuTimes, peak_resident_bytes: u64) -> UsageRecord {
    UsageRecord {
        user: TimeFormat::Timeval.encode(cpu.user),
        system: TimeFormat::Timeval.encode(cpu.system),
        peak_resident_kib: peak_resident_bytes / 1024,
        ..UsageRecord::default()
    }
}

pub fn getrlimit(cx: &mut Context, resource: u32, to: Addr) -> SysResult {
    prlimit(cx, Tid(0), resource, None, Some(to))
}

pub fn setrlimit(cx: &mut Context, resource: u32, from: Addr) -> SysResult {
    prlimit(cx, Tid(0), resource, Some(from), None)
}

pub fn prlimit(
    cx: &mut Context,
    process: Tid,
    resource: u32,
    new: Option<Addr>,
    old: Option<Addr>,
) -> SysResult {
    check_is_own_process(cx, process)?;
    let new = cx.machine.read_optional(new)?;
    let previous: Limit = cx.query(ProcessCall::SwapLimit { resource, new })?;
    if let Some([limit, _]) = new.filter(|_| resource == libc::RLIMIT_STACK) {
        let caller = cx.caller();
        let limit = crate::memory::layout::stack_allowance(cx.machine, caller, limit)?;
        crate::memory::layout::extend_stack(cx.machine, limit);
    }
    if new.is_some_and(|it| it != previous) && MEMORY_LIMITS.contains(&resource) {
        crate::memory::note_limit(cx);
    }
    if new.is_some_and(|[limit, _]| limit < previous[0])
        && (resource != libc::RLIMIT_CPU || cx.thread.is_in_child())
        && let Some(name) = unenforced(resource)
    {
        let warning = format!("setrlimit: {name} is not enforced, except on other programs");
        match &mut cx.thread.child {
            // It is the kernel's to enforce, if the child goes on to call `execve`.
            Some(stand_in) => stand_in.warnings.push(warning),
            None => cx.machine.warn(&warning),
        }
    }
    cx.machine.write_optional(old, &previous)?;
    Ok(0)
}

/// The limits that Linux would hold the program to, and we do not.
fn unenforced(resource: u32) -> Option<&'static str> {
    match resource {
        libc::RLIMIT_CPU => Some("RLIMIT_CPU"),
        libc::RLIMIT_MEMLOCK => Some("RLIMIT_MEMLOCK"),
        libc::RLIMIT_NPROC => Some("RLIMIT_NPROC"),
        _ => None,
    }
}

pub fn getrusage(cx: &mut Context, who: i32, to: Addr) -> SysResult {
    let all_user = |user| CpuTimes { user, ..CpuTimes::default() };
    let record = match who {
        libc::RUSAGE_SELF => {
            let usage = cx.machine.recent_usage();
            usage_record(all_user(usage.cpu), usage.peak_resident_bytes)
        }
        libc::RUSAGE_THREAD => {
            let peak = cx.machine.recent_usage().peak_resident_bytes;
            usage_record(all_user(cx.machine.thread_cpu_time()), peak)
        }
        libc::RUSAGE_CHILDREN => usage_record(describe(cx)?.children_cpu, 0),
        _ => return Err(Errno::EINVAL.into()),
    };
    cx.machine.write_value(to, &record)?;
    Ok(0)
}

pub fn times(cx: &mut Context, to: Option<Addr>) -> SysResult {
    let ticks = |time: Duration| (time.as_nanos() / TICK.as_nanos()) as u64;
    if let Some(to) = to {
        let children = describe(cx)?.children_cpu;
        let times = [cx.machine.recent_usage().cpu, Duration::ZERO, children.user, children.system];
        cx.machine.write_value(to, &times.map(ticks))?;
    }
    Ok(ticks(Clock::Monotonic.read(cx.machine)))
}

pub fn sysinfo(cx: &mut Context, to: Addr) -> SysResult {
    let process = describe(cx)?;
    let total_memory = cx.machine.cluster().memory_bytes;
    let record = SystemRecord {
        uptime: Clock::Monotonic.read(cx.machine).as_secs() + 1,
        total_memory,
        free_memory: total_memory.saturating_sub(process.resident_bytes),
        threads: process.threads.min(u16::MAX.into()).into(),
        memory_unit: 1,
        ..SystemRecord::default()
    };
    cx.machine.write_value(to, &record)?;
    Ok(0)
}

pub fn getrandom(cx: &mut Context, to: Addr, len: u64, flags: u32) -> SysResult {
    if flags & !(libc::GRND_NONBLOCK | libc::GRND_RANDOM | libc::GRND_INSECURE) != 0 {
        return Err(Errno::EINVAL.into());
    }
    let len = len.min(MAX_RANDOM_BYTES);
    for done in (0..len).step_by(RANDOM_BYTES_PER_CALL as usize) {
        let piece = (len - done).min(RANDOM_BYTES_PER_CALL);
        let bytes: Vec<u8> = cx.query(ProcessCall::Random(piece as u32))?;
        cx.machine.write(to + done, &bytes)?;
    }
    Ok(len)
}

#[cfg(test)]
mod tests {
    use std::mem::offset_of;

    use super::*;

    #[test]
    fn records_are_laid_out_as_the_c_library_expects() {
        assert_eq!(size_of::<UsageRecord>(), size_of::<libc::rusage>());
        assert_eq!(offset_of!(UsageRecord, peak_resident_kib), offset_of!(libc::rusage, ru_maxrss));
        assert_eq!(size_of::<SystemRecord>(), size_of::<libc::sysinfo>());
        assert_eq!(offset_of!(SystemRecord, free_memory), offset_of!(libc::sysinfo, freeram));
        assert_eq!(offset_of!(SystemRecord, threads), offset_of!(libc::sysinfo, procs));
        assert_eq!(offset_of!(SystemRecord, memory_unit), offset_of!(libc::sysinfo, mem_unit));
    }
}
