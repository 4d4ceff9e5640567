//! Notices when the work is done by the program's children, which run natively on this machine.

use std::fs;

use tessellate_origin::Origin;
use tessellate_report::Children;

/// The unit of CPU time in `/proc`.
const TICK_S: f64 = 0.01;

struct Process {
    pid: i32,
    parent: i32,
    own_cpu_s: f64,
    /// Of the children that it has waited for.
    reaped_cpu_s: f64,
}

/// Brings `children` up to date. It costs nothing while no child is running.
pub fn measure(origin: &Origin, children: &mut Children) {
    let (running, reaped_cpu) = origin.children();
    let family = if running.is_empty() { Vec::new() } else { with_descendants(&running) };
    let live_cpu_s: f64 = family.iter().map(|it| it.own_cpu_s + it.reaped_cpu_s).sum();
    children.cpu_s = children.cpu_s.max(reaped_cpu.as_secs_f64() + live_cpu_s);
    for process in family {
        if process.own_cpu_s > children.busiest_cpu_s
            && let Ok(binary) = fs::read_link(format!("/proc/{}/exe", process.pid))
            && let Some(name) = binary.file_name()
        {
            (children.busiest, children.busiest_cpu_s) =
                (name.display().to_string(), process.own_cpu_s);
        }
    }
}

fn with_descendants(pids: &[i32]) -> Vec<Process> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let all = entries.filter_map(|entry| read(entry.file_name().to_str()?.parse().ok()?));
    let (mut family, mut others): (Vec<_>, Vec<_>) = all.partition(|it| pids.contains(&it.pid));
    let mut next = 0;
    while let Some(&Process { pid, .. }) = family.get(next) {
        family.extend(others.extract_if(.., |it| it.parent == pid));
        next += 1;
    }
    family
}

fn read(pid: i32) -> Option<Process> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let after_name = Vec::from_iter(stat.rsplit(')').next()?.split_whitespace());
    // By the numbers in proc(5).
    let field = |number: usize| after_name.get(number - 3)?.parse::<i64>().ok();
    let seconds = |user, system| Some((field(user)? + field(system)?) as f64 * TICK_S);
    let parent = field(4)? as i32;
    Some(Process { pid, parent, own_cpu_s: seconds(14, 15)?, reaped_cpu_s: seconds(16, 17)? })
}
