//! What belongs to the process as a whole.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use procfs::Current;
use procfs::process::{Process, Stat, Status};
use rustix::time::{ClockId, clock_gettime};
use tessellate_linux::calls::{CpuTimes, Image, LAST_SIGNAL, TimerSetting};
use tessellate_sys::process::have_same_files;
use tessellate_tasks::{AdoptedProcess, NativeSet};
use tessellate_types::{Addr, Span, Tid};

use crate::{Obstacles, Original};

const TICK: Duration = Duration::from_millis(10);
/// The job will have ours, so the process must too.
const SURROUNDINGS: [(&str, &str); 7] = [
    ("root", "root directory"),
    ("ns/mnt", "mount namespace"),
    ("ns/pid", "pid namespace"),
    ("ns/net", "network namespace"),
    ("ns/ipc", "IPC namespace"),
    ("ns/user", "user namespace"),
    ("ns/time", "time namespace"),
];

fn older_directory(process: &Process, own: &Path, env: &[OsString]) -> Option<PathBuf> {
    let began = TICK * u32::try_from(process.stat().ok()?.starttime).ok()?;
    // Both its start and a directory's birth are known only to a tick.
    let age = tessellate_sys::uptime().saturating_sub(began) + 2 * TICK;
    let is_young = |it: &Path| {
        it.metadata()
            .and_then(|it| it.created())
            .is_ok_and(|it| it.elapsed().unwrap_or_default() < age)
    };
    let first = env.iter().find_map(|it| it.as_bytes().strip_prefix(b"PWD="));
    let first = first.and_then(|it| Path::new(OsStr::from_bytes(it)).canonicalize().ok());
    let older = own.ancestors().find(|it| !is_young(it) || first.as_deref() == Some(it))?;
    (older != own && older.metadata().ok()?.dev() == own.metadata().ok()?.dev())
        .then(|| older.into())
}

/// What it was started with.
pub struct Command {
    pub program: PathBuf,
    pub args: Vec<OsString>,
    pub env: Vec<OsString>,
    pub working_directory: PathBuf,
    /// If it may have made that itself: the nearest directory above that is older than it.
    pub older_directory: Option<PathBuf>,
}

impl Command {
    pub(crate) fn of(process: &Process) -> Result<Command> {
        let strings = |name| -> Result<Vec<OsString>> {
            let bytes = fs::read(format!("/proc/{}/{name}", process.pid))?;
            let all =
                bytes.strip_suffix(b"\0").into_iter().flat_map(|it| it.split(|&byte| byte == 0));
            Ok(all.map(|it| OsString::from_vec(it.into())).collect())
        };
        let (program, working_directory) = (process.exe()?, process.cwd()?);
        let env = strings("environ")?;
        Ok(Command {
            program,
            args: strings("cmdline")?,
            older_directory: older_directory(process, &working_directory, &env),
            env,
            working_directory,
        })
    }

    pub(crate) fn image(&self, stack_pointer: u64) -> Image {
        let bytes = |all: &[OsString]| all.iter().cloned().map(OsString::into_vec).collect();
        Image { args: bytes(&self.args), env: bytes(&self.env), stack_pointer: Addr(stack_pointer) }
    }
}

/// Makes the checks that need not disturb it.
pub fn open(pid: i32) -> Result<Process> {
    let process = Process::new(pid).ok().context("there is no such process")?;
    let (its, ours) = (process.status()?, Process::myself()?.status()?);
    ensure!(its.tgid == pid, "that is a thread of process {}", its.tgid);
    ensure!(
        identity(&its) == identity(&ours),
        "it has another user or other groups: run this as they are"
    );
    ensure!(its.tracerpid == 0, "process {} is tracing it", its.tracerpid);
    ensure!(!its.state.starts_with('Z'), "its main thread has exited");
    ensure!(!its.state.starts_with('T'), "it is stopped: let it go on first, as with `bg`");
    Ok(process)
}

fn identity(status: &Status) -> ([u32; 6], &[u32]) {
    ([status.ruid, status.euid, status.fuid, status.rgid, status.egid, status.fgid], &status.groups)
}

pub fn check(process: &Process, obstacles: &mut Obstacles) -> Result<()> {
    let (its, ours) = (format!("/proc/{}", process.pid), "/proc/self");
    check_surroundings(&its, obstacles);
    // The launcher makes the job's writes.
    let [its_size, our_size] = [process.pid, 0].map(|pid| {
        tessellate_sys::limits::of_process(pid).get(libc::RLIMIT_FSIZE as usize).map(|it| it[0])
    });
    if its_size.is_some() && its_size != our_size {
        obstacles
            .add("it has another limit on file size than this command: use the same `ulimit -f`");
    }
    if fs::read(format!("{its}/timers")).is_ok_and(|timers| !timers.is_empty()) {
        obstacles.add("it has a timer from timer_create");
    }
    for task in process.tasks()? {
        let task = task?;
        if filters(&format!("{its}/task/{}", task.tid))? != filters(ours)? {
            obstacles.add("it has a seccomp filter");
        }
        // The commands that it starts will be our children.
        if tessellate_sys::process::status(task.tid)?.nonewprivs == Some(1) {
            rustix::thread::set_no_new_privs(true)?;
        }
    }
    let stats = procfs::process::all_processes()?.flatten().filter_map(|other| other.stat().ok());
    for child in stats.filter(|stat| stat.ppid == process.pid) {
        obstacles.add(format!("it has a child process, {} ({})", child.pid, child.comm));
    }
    Ok(())
}

fn check_surroundings(its: &str, obstacles: &mut Obstacles) {
    let inode =
        |of: &str, name| fs::metadata(format!("{of}/{name}")).ok().map(|it| (it.dev(), it.ino()));
    for (_, what) in
        SURROUNDINGS.iter().filter(|(name, _)| inode(its, name) != inode("/proc/self", name))
    {
        obstacles.add(format!("it has another {what} than this command"));
    }
}

/// All else is read of the first thread alone. One that is exiting would differ, so they must be stopped.
pub fn check_threads(
    process: &Process,
    original: &Original,
    obstacles: &mut Obstacles,
) -> Result<()> {
    let first = process.status()?;
    for id in original.threads.iter().map(|it| it.id).filter(|&id| id != process.pid) {
        check_surroundings(&format!("/proc/{}/task/{id}", process.pid), obstacles);
        if identity(&tessellate_sys::process::status(id)?) != identity(&first) {
            obstacles.add("one of its threads has another user or other groups");
        }
        if !have_same_files(process.pid, id).context("its threads cannot be compared by kcmp")? {
            obstacles.add("one of its threads has a directory or descriptors of its own");
        }
    }
    Ok(())
}

fn filters(task: &str) -> Result<Vec<String>> {
    let status = fs::read(format!("{task}/status"))?;
    let status = String::from_utf8_lossy(&status);
    Ok(status.lines().filter(|line| line.starts_with("Seccomp")).map(Into::into).collect())
}

/// Also returns its `brk` heap.
pub fn read(
    process: &Process,
    original: &mut Original,
    semaphores: Vec<NativeSet>,
    obstacles: &mut Obstacles,
) -> Result<(AdoptedProcess, Span)> {
    let stat = process.stat()?;
    let action = |signal| original.ask(0, libc::SYS_rt_sigaction, |to| [signal as u64, 0, to, 8]);
    let actions = (1..=LAST_SIGNAL).map(action).collect::<Result<_>>()?;
    for kind in [libc::ITIMER_VIRTUAL, libc::ITIMER_PROF] {
        if !timer(original, kind)?.first.is_zero() {
            obstacles.add("it has a timer on its CPU time");
        }
    }
    // If the alarm goes off while we look, it must be in one of these and not in both.
    let (alarm, pending) = loop {
        let (before, alarm) = (original.pending()?, timer(original, libc::ITIMER_REAL)?);
        if original.pending()? == before {
            break (alarm, before);
        }
    };
    original.carried_signals = pending.clone();
    let name = |id| -> Result<_> {
        let name = fs::read(format!("/proc/{}/task/{id}/comm", process.pid))?;
        Ok((Tid(id), name.strip_suffix(b"\n").unwrap_or(&name).to_vec()))
    };
    let adopted = AdoptedProcess {
        pid: Tid(process.pid),
        group: Tid(stat.pgrp),
        session: Tid(stat.session),
        threads: original.threads.iter().map(|thread| name(thread.id)).collect::<Result<_>>()?,
        affinities: crate::affinity::read(original, stat.ppid)?,
        actions,
        alarm,
        pending,
        semaphores,
        limits: tessellate_sys::limits::of_process(process.pid),
        children_cpu: CpuTimes {
            user: ticks(stat.cutime as u64),
            system: ticks(stat.cstime as u64),
        },
    };
    ensure!(!adopted.limits.is_empty(), "its limits cannot be read");
    let (end, _) = original.call(0, libc::SYS_brk, 0, |_| [0])?;
    Ok((adopted, Span { start: Addr(stat.start_brk.unwrap_or(end)), end: Addr(end) }))
}

fn timer(original: &mut Original, kind: i32) -> Result<TimerSetting> {
    let times: [[u64; 2]; 2] = original.ask(0, libc::SYS_getitimer, |to| [kind as u64, to])?;
    let [interval, mut first] = times.map(|[s, us]| Duration::new(s, us as u32 * 1000));
    // It has just expired, and starts again only when its signal is taken.
    if first.is_zero() && !interval.is_zero() {
        first = interval;
    }
    if !first.is_zero() {
        first += Duration::try_from(clock_gettime(ClockId::Monotonic))?;
    }
    Ok(TimerSetting { first, is_absolute: true, interval })
}

/// Rounded up, so that its clock does not go back.
pub fn cpu_time(stat: &Stat) -> Duration {
    ticks(stat.utime + stat.stime + 2)
}

fn ticks(count: u64) -> Duration {
    TICK.mul_f64(count as f64)
}

pub fn cpus() -> Result<u32> {
    Ok(procfs::CpuInfo::current()?.num_cores() as u32)
}
