//! Runs a copy of one process to its end, in a process group of its own and with descriptors of its own.

use std::collections::VecDeque;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::sync::mpsc;
use std::time::Instant;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use libc::{O_ACCMODE, O_CLOEXEC, O_WRONLY, SIGCHLD, SIGKILL};
use procfs::process::{MMPermissions, Process, all_processes};
use tessellate_sys::child::kill;
use tessellate_sys::frozen::Frozen;
use tessellate_sys::trace::{self, Stop};

use super::calls::{LONGEST_NAME, Stage};
use super::origin::Origin;
use super::step::{Step, memory};

/// Past the red zone, with room for a name.
const BELOW_STACK: u64 = 384;
/// Without a new step. A loop may be waiting for what no copy can bring about.
const MOST_STOPS: usize = 100_000;

#[derive(Clone, Copy)]
pub struct Premise {
    /// That of the child that leads to the run.
    pub status: u8,
    pub world: World,
    /// The copy gets it first.
    pub signal: Option<i32>,
}

/// What every other command does. It ends at once.
#[derive(Clone, Copy, PartialEq)]
pub enum World {
    Quiet,
    /// It says "1", which will do for a count of tries.
    Counting,
    /// With that status.
    Failing(u8),
}

impl World {
    pub fn status(self) -> u8 {
        if let World::Failing(status) = self { status } else { 0 }
    }
}

#[derive(Clone, Default)]
pub struct Course {
    pub steps: Vec<Step>,
    /// How many it had taken when it last tried the job again, or had it submitted again.
    pub back_at_job: usize,
    /// It has read a command's output, or looked at a file.
    pub has_asked: bool,
    /// It has done the first.
    pub has_listened: bool,
    /// It has asked after a step, which would have changed the answer.
    pub has_guessed: bool,
    /// `None` if it could not be followed to its end.
    pub status: Option<u8>,
    /// That was for lack of time.
    pub is_late: bool,
}

pub fn play(
    original: &mut Frozen,
    child: i32,
    origin: &Origin,
    premise: Premise,
    deadline: Instant,
) -> Course {
    let all = all_processes().into_iter().flatten().flatten().flat_map(|it| it.stat());
    let others = all.filter(|it| it.ppid == original.id && it.pid != child);
    let mut ended = VecDeque::from_iter(others.map(|it| (it.pid, premise.world.status())));
    ended.push_front((child, premise.status));
    let Ok(mut copy) = check(original, child).and_then(|()| Ok(original.copy()?)) else {
        return Course::default();
    };
    let is_apart = set_apart(&mut copy).is_ok();
    let copy = copy.into_tracee();
    let mut stage = Stage::new(copy, origin, premise, ended);
    if is_apart {
        let (alive, end) = mpsc::channel::<()>();
        thread::scope(|scope| {
            scope.spawn(move || {
                let _ = end.recv_timeout(deadline.saturating_duration_since(Instant::now()));
                let _ = kill(-copy.0, SIGKILL);
            });
            let status = follow(&mut stage);
            stage.course.is_late = Instant::now() >= deadline;
            stage.course.status = status.filter(|_| !stage.course.is_late);
            drop(alive);
        });
    } else {
        let _ = kill(copy.0, SIGKILL);
    }
    while let Ok(Some(_)) = trace::next_stop_of(if is_apart { -copy.0 } else { copy.0 }) {}
    let _ = original.reap(copy.0);
    stage.course
}

fn check(original: &Frozen, child: i32) -> Result<()> {
    let process = Process::new(original.id)?;
    ensure!(original.is_64_bit() && !original.is_suspended());
    // The copy has only this thread.
    ensure!(
        process.stat()?.num_threads == 1
            || process.task_main_thread()?.children()?.contains(&(child as u32))
    );
    let shared = MMPermissions::SHARED | MMPermissions::WRITE;
    ensure!(!process.maps()?.iter().any(|it| it.perms.contains(shared)));
    Ok(())
}

/// A file that it reads gets an offset of its own. All else becomes an empty file that has its name.
fn set_apart(copy: &mut Frozen) -> Result<()> {
    let (id, place) = (copy.id, copy.registers().rsp - BELOW_STACK);
    copy.call_unprepared(libc::SYS_setpgid, &[0, 0])?;
    for entry in Vec::from_iter(fs::read_dir(format!("/proc/{id}/fdinfo"))?) {
        let entry = entry?;
        let number: u64 = entry.file_name().to_string_lossy().parse()?;
        let info = fs::read_to_string(entry.path())?;
        let field = |name| info.lines().find_map(|it| it.strip_prefix(name)).context("no field");
        let flags = i32::from_str_radix(field("flags:\t")?, 8)?;
        let link = format!("/proc/{id}/fd/{number}");
        let is_read = flags & O_ACCMODE != O_WRONLY
            && fs::metadata(&link).is_ok_and(|it| it.is_file() || it.is_dir());
        let (call, mut name) = match is_read {
            true => (libc::SYS_open, format!("/proc/self/fd/{number}").into_bytes()),
            false => (libc::SYS_memfd_create, fs::read_link(link)?.into_os_string().into_vec()),
        };
        name.truncate(LONGEST_NAME);
        name.push(0);
        memory(id)?.write_all_at(&name, place)?;
        let new = copy.call_unprepared(call, &[place, 0])?;
        let offset = if is_read { field("pos:\t")?.parse()? } else { 0 };
        copy.call_unprepared(libc::SYS_lseek, &[new, offset, 0])?;
        copy.call_unprepared(libc::SYS_dup3, &[new, number, (flags & O_CLOEXEC) as u64])?;
        copy.call_unprepared(libc::SYS_close, &[new])?;
    }
    Ok(())
}

fn follow(stage: &mut Stage) -> Option<u8> {
    let copy = stage.copy;
    kill(copy.0, SIGCHLD).ok()?;
    if let Some(signal) = stage.premise.signal {
        kill(copy.0, signal).ok()?;
    }
    let _ = copy.resume_until_call(0);
    while stage.stale_stops < MOST_STOPS {
        stage.stale_stops += 1;
        let (tracee, stop) = trace::next_stop_of(-copy.0).ok()??;
        let signal = if let Stop::Signalled(signal) = stop { signal } else { 0 };
        match stop {
            Stop::Ended(status) if tracee == copy => {
                return Some(status.code().or(status.signal().map(|it| 128 + it))? as u8);
            }
            Stop::AtCall => tracee.call().map_or(Some(()), |call| stage.answer(tracee, call))?,
            Stop::Executed | Stop::Suspended => return None,
            Stop::Ended(_) | Stop::Ending(_) | Stop::Signalled(_) | Stop::Other => {}
        }
        let _ = tracee.resume_until_call(signal);
    }
    None
}
