//! The CPU time and memory that this node has used, and what it last heard of the whole job's.

use std::time::Duration;

use parking_lot::Mutex;
use tessellate_sys::process::status;
use tessellate_types::{JobTime, Overhead, PAGE_SIZE, Usage};

use crate::memory::Memory;
use crate::threads::ThreadTable;

/// A sum over the nodes is used for this many times as long as it took to get, or at most so long.
const REUSE_PER_COST: u32 = 50;
const LONGEST_REUSE: Duration = Duration::from_millis(100);

/// The last sum of all nodes' usage that a thread here asked for.
#[derive(Default)]
pub struct RecentUsage(Mutex<Sum>);

#[derive(Default)]
struct Sum {
    usage: Usage,
    lifetime: Duration,
    expires: JobTime,
    is_being_renewed: bool,
}

impl RecentUsage {
    /// `None` if the caller must ask the nodes. Others may go on with the old sum for a while.
    pub fn get(&self, now: JobTime) -> Option<Usage> {
        let mut sum = self.0.lock();
        let is_good = now < sum.expires
            || std::mem::replace(&mut sum.is_being_renewed, true)
                && now < sum.expires + sum.lifetime;
        is_good.then_some(sum.usage)
    }

    pub fn set(&self, usage: Usage, asked: JobTime, now: JobTime) {
        let lifetime = (now.since(asked) * REUSE_PER_COST).min(LONGEST_REUSE);
        let mut sum = self.0.lock();
        let peak_resident_bytes = usage.peak_resident_bytes.max(sum.usage.peak_resident_bytes);
        let usage = Usage { peak_resident_bytes, ..usage };
        *sum = Sum { usage, lifetime, expires: asked + lifetime, is_being_renewed: false };
    }
}

pub struct Accounting {
    memory: &'static Memory,
    margin_bytes: u64,
    threads: &'static ThreadTable,
    /// What the process used in the epochs before this one.
    pub earlier_cpu_time: Mutex<Duration>,
    peak_overhead: Mutex<Overhead>,
}

impl Accounting {
    pub fn new(
        memory: &'static Memory,
        margin_bytes: u64,
        threads: &'static ThreadTable,
    ) -> Accounting {
        let (earlier_cpu_time, peak_overhead) = Default::default();
        Accounting { memory, margin_bytes, threads, earlier_cpu_time, peak_overhead }
    }

    /// For the guest, whose CPU clock must not go back when it is restored.
    pub fn lifetime_usage(&self) -> Usage {
        let cpu = self.threads.own_cpu_time() + *self.earlier_cpu_time.lock();
        let share = self.memory.share_of_footprint();
        let spare_bytes =
            share.resident_bytes.saturating_sub(self.memory.dirty_frames() * PAGE_SIZE);
        Usage { cpu, spare_bytes, ..share }
    }

    /// Completes the merged [`Accounting::lifetime_usage`] of all nodes.
    pub fn with_peak(&self, sum: Usage) -> Usage {
        self.memory.footprint.note_count(sum)
    }

    /// In this epoch, and with the copies of other nodes' pages.
    pub fn usage(&self) -> Usage {
        let (resident, peak) = self.memory.frames.resident_and_peak();
        Usage {
            spare_bytes: resident.saturating_sub(self.memory.dirty_frames()) * PAGE_SIZE,
            cpu: self.threads.cpu_time(),
            resident_bytes: resident * PAGE_SIZE,
            peak_resident_bytes: peak * PAGE_SIZE,
            peak_overhead: *self.peak_overhead.lock(),
        }
    }

    /// What does not fit in the margin comes out of the budget, or the kernel would kill the worker.
    pub fn note_overhead(&self) {
        let frames = &self.memory.frames;
        let Some(now) = overhead(|| frames.resident_and_peak().0 * PAGE_SIZE) else { return };
        let excess = (now.runtime_bytes + now.page_table_bytes).saturating_sub(self.margin_bytes);
        frames.withhold((excess / PAGE_SIZE).saturating_sub(frames.lent()));
        let mut peak = self.peak_overhead.lock();
        *peak = peak.combine(now, u64::max);
    }
}

/// The memory that a worker uses beyond the guest's own pages.
///
/// `guest_bytes` is asked before and after, and the larger counts: the two are not read at once.
fn overhead(guest_bytes: impl Fn() -> u64) -> Option<Overhead> {
    let before = guest_bytes();
    let status = status("self").ok()?;
    let guest_bytes = before.max(guest_bytes());
    Some(Overhead {
        runtime_bytes: (status.vmrss? << 10).saturating_sub(guest_bytes),
        page_table_bytes: status.vmpte? << 10,
    })
}
