//! `/proc/meminfo` and `/proc/stat`, from the nodes' last reports.

use std::time::Duration;

use tessellate_types::JobTime;

use crate::OriginState;

/// In the hundredths of a second that `/proc` counts in.
pub fn ticks(time: Duration) -> u64 {
    (time.as_millis() / 10) as u64
}

pub fn meminfo(job: &OriginState) -> String {
    let total = job.cluster.memory_bytes;
    let used = job.usage().dirty_bytes().min(total);
    let rows = [
        ("MemTotal:", total),
        ("MemFree:", total - used),
        ("MemAvailable:", total - used),
        ("Buffers:", 0),
        ("Cached:", 0),
        ("SwapCached:", 0),
        ("Active:", used),
        ("Inactive:", 0),
        ("SwapTotal:", 0),
        ("SwapFree:", 0),
        ("AnonPages:", used),
        ("Shmem:", 0),
        ("SReclaimable:", 0),
        ("CommitLimit:", total),
        ("Committed_AS:", used),
        ("Hugepagesize:", 2 << 20),
    ];
    rows.map(|(label, bytes)| format!("{label:<16}{:>8} kB\n", bytes >> 10)).concat()
}

pub fn numa_meminfo(job: &OriginState) -> String {
    meminfo(job).lines().map(|row| format!("Node 0 {row}\n")).collect()
}

/// The machine was switched on when the job began, and its CPUs have shared the work equally.
pub fn stat(job: &OriginState) -> String {
    let cpus = u64::from(job.cluster.cpus);
    let busy = ticks(job.usage().cpu);
    let idle = (ticks(job.events.now().since(JobTime(0))) * cpus).saturating_sub(busy);
    let row = |name: &str, share| {
        format!("cpu{name} {} 0 0 {} 0 0 0 0 0 0\n", busy / share, idle / share)
    };
    let rows: String = (0..cpus).map(|cpu| row(&cpu.to_string(), cpus)).collect();
    let (boot, threads) = (job.cluster.realtime_at_zero.as_secs(), job.threads(job.pid).len());
    format!(
        "{}{rows}intr 0\nctxt 0\nbtime {boot}\nprocesses {threads}\n\
         procs_running {threads}\nprocs_blocked 0\n",
        row(" ", 1)
    )
}
