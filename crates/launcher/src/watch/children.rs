//! Notices when the work is done by the program's children, which run natively on this machine.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Instant;

use tessellate_origin::Origin;
use tessellate_report::Children;
use tessellate_sys::descriptor::with_own_table;
use tessellate_sys::process::Stat;

const MOST_NAMED: usize = 4;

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
    let leaves = family.iter().filter(|it| !family.iter().any(|other| other.parent == it.pid));
    let name = |it: &Process| fs::read_to_string(format!("/proc/{}/comm", it.pid)).ok();
    let names = BTreeSet::from_iter(leaves.filter_map(name).map(|it| it.trim_end().to_owned()));
    let now = (!names.is_empty()).then(Instant::now);
    let seen = std::mem::replace(&mut children.seen_at, now).zip(now);
    children.running_s += seen.map_or(0.0, |(before, now)| (now - before).as_secs_f64());
    match now.is_some() {
        true => children.latest = names.into_iter().take(MOST_NAMED).collect(),
        false => children.holding_up = None,
    }
    for process in family {
        if process.own_cpu_s > children.busiest_cpu_s
            && !runs_script(process.pid)
            && let Ok(binary) = fs::read_link(format!("/proc/{}/exe", process.pid))
            && let Some(name) = binary.file_name()
        {
            (children.busiest, children.busiest_cpu_s) =
                (name.display().to_string(), process.own_cpu_s);
        }
    }
}

/// Its interpreter is no binary to spread.
fn runs_script(pid: i32) -> bool {
    let command = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    command.split(|&byte| byte == 0).nth(1).is_some_and(|first| {
        let (path, mut head) =
            (Path::new(&format!("/proc/{pid}/cwd")).join(OsStr::from_bytes(first)), [0; 2]);
        // Closing a file would release the program's locks on it.
        let mut read =
            || with_own_table(|| fs::File::open(&path)?.read_exact(&mut head).map(|()| head));
        path.metadata().is_ok_and(|it| it.is_file() && it.mode() & 0o111 != 0)
            && read().is_ok_and(|it| it == *b"#!")
    })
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
    let stat = Stat::of(pid)?;
    let [own_cpu_s, reaped_cpu_s] = stat.cpu_times().map(|it| it.as_secs_f64());
    Some(Process { pid, parent: stat.relatives()[0], own_cpu_s, reaped_cpu_s })
}
