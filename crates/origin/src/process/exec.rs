//! A child's real process, and the two kinds of `execve`: a child's, and the job's own.

use std::ffi::{CString, OsStr};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::{io, thread};

use tessellate_linux::calls::{Caller, ChildEvent, Command, CpuTimes, Ending, SigSet, TimerId};
use tessellate_linux::{Errno, Interrupted};
use tessellate_protocol::loan::Scope;
use tessellate_sys::child::{self, Event, Recipe, Reserved, Settings};
use tessellate_types::Tid;

use super::separate::longest_play;
use crate::Job;
use crate::cancel::Cancel;
use crate::files::{Description, Embargo};

/// Tells the thread that keeps a child's reserved process to start a program in it.
pub struct Start {
    job: Arc<Job>,
    caller: Caller,
    recipe: Recipe<Arc<Description>>,
    /// A child may use any file, so this lasts as long as it does.
    embargo: Embargo,
    outcome: mpsc::Sender<io::Result<()>>,
}

/// Makes a child for `parent` to play. Its id is that of a real process, in which its program will
/// run, so it is the same before and after `execve`, to the guest and to the kernel.
pub fn fork(
    job: &Job,
    parent: Caller,
    clear_handlers: bool,
    stops_job: bool,
) -> Result<Tid, Errno> {
    loop {
        let (id, starter) = reserve()?;
        let deadline = job.events.now() + longest_play(job.usage().resident_bytes);
        let deadline = stops_job.then_some(deadline);
        // An id outlives its process if the child ran no program, or the job has been restored.
        if job.update(|table| table.fork(parent, id, clear_handlers, deadline)) {
            job.reserved.lock().insert(id, starter);
            job.files.fork(parent.process, id);
            return Ok(id);
        }
    }
}

/// The process goes when the sender does, unless it has been started.
fn reserve() -> io::Result<(Tid, mpsc::Sender<Start>)> {
    let ((report, reserved), (starter, starts)) = (mpsc::channel(), mpsc::channel());
    // A child dies with the thread that made it, so each has one of its own.
    thread::Builder::new().name("origin-child".into()).spawn(move || match Reserved::new() {
        Ok(process) => {
            let _ = report.send(Ok(Tid(process.pid())));
            keep(process, starts);
        }
        Err(error) => drop(report.send(Err(error))),
    })?;
    Ok((reserved.recv().expect("the child's thread reports")?, starter))
}

fn keep(mut process: Reserved, starts: mpsc::Receiver<Start>) {
    let pid = process.pid();
    while let Ok(Start { job, caller, recipe, embargo, outcome }) = starts.recv() {
        let started = process.exec(&recipe);
        drop(recipe);
        if started.is_err() {
            let _ = outcome.send(started);
            continue;
        }
        drop(starts);
        let is_played = job.table.lock().process(caller.process).is_played();
        if is_played {
            job.release(caller.process);
        }
        job.update(|table| table.make_real(caller, pid));
        let _ = outcome.send(started);
        watch(&job, caller.process, pid);
        return drop(embargo);
    }
}

pub fn spawn(
    job: &Arc<Job>,
    caller: Caller,
    command: Command,
    blocked: SigSet,
    embargo: Embargo,
) -> Result<(), Errno> {
    let recipe = recipe(job, caller.process, command, blocked)?;
    let open: Vec<&Description> = recipe.descriptors.iter().map(|(_, file)| &**file).collect();
    job.files.will_start_child(recipe.settings.path.as_bytes(), &open)?;
    let words = recipe.settings.args.iter().chain([&recipe.settings.path]);
    job.files.guess_inputs(&recipe.cwd, words.map(|word| word.as_bytes()));
    let (outcome, started) = mpsc::channel();
    let start = Start { job: job.clone(), caller, recipe, embargo, outcome };
    let reserved = job.reserved.lock().get(&caller.process).cloned();
    // A separate child's process does not outlive the epoch, as the child does.
    let starter = reserved.map_or_else(|| reserve().map(|(_, starter)| starter), Ok)?;
    // It fails if another of the child's threads has got there first.
    starter.send(start).or(Err(Errno::EAGAIN))?;
    Ok(started.recv().or(Err(Errno::EAGAIN))??)
}

fn watch(job: &Job, id: Tid, pid: i32) {
    let exit = loop {
        match child::await_event(pid).expect("nothing else in the launcher reaps children") {
            Event::Exit(exit) => break exit,
            Event::Stop(signal) => {
                job.update(|table| table.report(id, ChildEvent::Stopped(signal)))
            }
            Event::Continuation => job.update(|table| table.report(id, ChildEvent::Continued)),
        }
    };
    let ending = match exit.was_killed {
        true => Ending::Killed(exit.status),
        false => Ending::Exited(exit.status as u8),
    };
    let cpu = CpuTimes { user: exit.user_cpu, system: exit.system_cpu };
    *job.last_child_ended.lock() = Some(std::time::Instant::now());
    let was_last = job.update(|table| {
        table.end_child(id, ending, cpu);
        !table.has_running_child() && !table.is_finished
    });
    if was_last && job.files.tracker().is_some() {
        job.events.wants_checkpoint();
    }
}

fn recipe(
    job: &Job,
    played: Tid,
    command: Command,
    blocked: SigSet,
) -> Result<Recipe<Arc<Description>>, Errno> {
    let c_string = |bytes: Vec<u8>| CString::new(bytes).expect("it was read up to its first NUL");
    let path = c_string(real_path(job, &command.path).into_os_string().into_vec());
    let inheritance = job.files.inheritance(played)?;
    let table = job.table.lock();
    let process = &table.processes[&played];
    let [group, session] = table.group_and_session(played);
    let settings = Settings {
        path,
        args: command.args.into_iter().map(c_string).collect(),
        env: command.env.into_iter().map(c_string).collect(),
        umask: inheritance.umask,
        blocked_signals: blocked.0,
        ignored_signals: process.actions.ignored().0,
        limits: process.limits.clone(),
        timers: [TimerId::Alarm, TimerId::Virtual, TimerId::Profile].map(|id| {
            process.timers.get(&id).map(|it| it.setting(job.events.now())).unwrap_or_default()
        }),
        leads_group: group == played,
        leads_session: session == played,
    };
    Ok(Recipe { settings, descriptors: inheritance.descriptors, cwd: inheritance.cwd })
}

/// To the kernel, `/proc/self/exe` is the launcher.
fn real_path(job: &Job, path: &[u8]) -> PathBuf {
    if path == b"/proc/self/exe" { job.program() } else { OsStr::from_bytes(path).into() }
}

/// Clears the way for a program that the loader has already checked.
pub fn replace(
    job: &Job,
    caller: Caller,
    path: &[u8],
    cancel: &Cancel,
) -> Result<Result<(), Errno>, Interrupted> {
    let program = match locate(job, path) {
        Ok(program) => program,
        Err(errno) => return Ok(Err(errno)),
    };
    let _embargo = job.files.loans.embargo(Scope::Everything)?;
    job.update(|table| table.begin_exec(caller.thread));
    job.wait_until(cancel, |table| table.complete_exec(caller.thread))?;
    job.table.lock().process(job.pid).name_after(OsStr::from_bytes(path).as_ref());
    job.files.exec(job.pid);
    *job.program.lock() = program;
    Ok(Ok(()))
}

fn locate(job: &Job, path: &[u8]) -> Result<PathBuf, Errno> {
    let cwd = job.files.inheritance(job.pid)?.cwd;
    let cwd_link = Path::new("/proc/self/fd").join(cwd.as_raw_fd().to_string());
    Ok(cwd_link.join(real_path(job, path)).canonicalize()?)
}
