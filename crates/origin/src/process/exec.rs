//! The two kinds of `execve`: a child's, which starts a real process, and the job's own.

use std::ffi::{CString, OsStr};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use tessellate_linux::calls::{Caller, Command, CpuTimes, Detachment, Ending, SigSet};
use tessellate_linux::{Errno, Interrupted};
use tessellate_protocol::loan::Scope;
use tessellate_sys::child::{self, Recipe};
use tessellate_types::Tid;

use crate::cancel::Cancel;
use crate::files::{Description, Embargo};
use crate::{Job, start_thread};

/// A child may use any file, so `embargo` lasts as long as it does.
pub fn spawn(
    job: &Arc<Job>,
    played: Tid,
    command: Command,
    blocked: SigSet,
    keep_id: bool,
    embargo: Embargo,
) -> Result<Tid, Errno> {
    let recipe = recipe(job, played, command, blocked)?;
    let open: Vec<&Description> = recipe.descriptors.iter().map(|(_, file)| &**file).collect();
    job.files.will_start_child(recipe.path.as_bytes(), &open)?;
    let (report, outcome) = mpsc::channel();
    let job = job.clone();
    // A child dies with the thread that started it, so each has one of its own.
    start_thread("origin-child", move || {
        let started = child::spawn(recipe).map_err(Errno::from).map(|real_pid| {
            job.files.exit(played);
            (real_pid, job.update(|table| table.make_real(played, real_pid, keep_id)))
        });
        report.send(started.map(|(_, id)| id)).expect("the caller waits for this");
        if let Ok((real_pid, id)) = started {
            watch(&job, real_pid, id);
        }
        drop(embargo);
    });
    outcome.recv().expect("the child's thread reports")
}

fn watch(job: &Job, real_pid: i32, id: Tid) {
    let exit = child::await_exit(real_pid).expect("nothing else in the launcher reaps children");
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
    Ok(Recipe {
        path,
        args: command.args.into_iter().map(c_string).collect(),
        env: command.env.into_iter().map(c_string).collect(),
        descriptors: inheritance.descriptors,
        cwd: inheritance.cwd,
        umask: inheritance.umask,
        blocked_signals: blocked.0,
        ignored_signals: process.actions.ignored().0,
        limits: process.limits.clone(),
        leads_group: process.detachment.is_some(),
        leads_session: process.detachment == Some(Detachment::Session),
    })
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
