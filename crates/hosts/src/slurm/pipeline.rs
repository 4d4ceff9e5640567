//! Keeps an unfinished job from being COMPLETED because a pipeline hides its status.
//!
//! A shell gives `tessellate run ... | gzip` the status of `gzip`, and Slurm gives a job that of its
//! script. No signal to the script prevents that, since it may have a trap. So a guard process holds
//! the pipe open, which keeps the shell waiting. If the launcher ends in any way without having
//! dismissed it, it has Slurm cancel the job. A script that may see the status is first left to act on
//! it, and its job is cancelled only if it then ends with 0.

use std::collections::BTreeSet;
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::process::{self, Command};
use std::thread::sleep;
use std::time::{Duration, Instant};
use std::{env, fs, io};

use anyhow::{Context, Result, ensure};
use libc::{SIGCONT, SIGSTOP, SIGTERM};
use procfs::process::{FDPermissions, FDTarget, Process, Stat, all_processes};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::Pid;
use rustix::stdio::{dup2_stderr, dup2_stdout};
use tessellate_sys::child::kill;
use tessellate_sys::process::Handle;
use tessellate_sys::trace::Tracee;
use tessellate_sys::{descriptor, ours, outsiders};

use super::script::{is_about_to_succeed, may_check_status};
use super::{field, line_to_script, own_job, sole_id};

/// For the readers to pass on what they have had.
const PATIENCE: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(20);

/// Starts a guard if a batch script has given this command a pipe to write to, and returns its name.
pub fn start_guard() -> Result<Option<String>> {
    let Some(line) = line_to_script() else { return Ok(None) };
    let (own, script) = (&line[0], &line[line.len() - 1]);
    // Whoever has a terminal or a notebook in the job sees what becomes of a command. And what all
    // of the script's output goes through is no part of any of its pipelines.
    if own.session != script.session || outputs(own.pid).is_subset(&outputs(script.pid)) {
        return Ok(None);
    }
    let name = format!("{}-{:016x}", name_of_attempts(script), rand::random::<u64>());
    let listener = listen(&name)?;
    let mut first = guard_command(&Vec::from_iter(line.iter().map(|it| it.pid)));
    first.arg("--detach").stdin(OwnedFd::from(listener)).process_group(0);
    ensure!(first.status()?.success(), "cannot start a process");
    Ok(Some(name))
}

/// The same for each attempt that this script makes at this command. A guard's name begins with it.
fn name_of_attempts(script: &Stat) -> String {
    let command = (env::current_dir().ok(), Vec::from_iter(env::args_os()));
    let text = format!("{:?}", (script.pid, script.starttime, command));
    format!("tessellate-guard-{}", &blake3::hash(text.as_bytes()).to_hex()[..32])
}

fn attempts_of(guard: &str) -> &str {
    guard.rsplit_once('-').map_or(guard, |it| it.0)
}

fn listen(name: &str) -> io::Result<UnixListener> {
    UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?)
}

fn guard_command(line: &[i32]) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tessellate").arg("guard-pipeline").args(line.iter().map(i32::to_string));
    command
}

/// The launcher will end with the program's own status, and a pipeline may hide that as it always does.
pub fn dismiss_guard(name: &str) {
    // If it has gone, it cancels nothing.
    for name in [name, attempts_of(name)] {
        let _ = SocketAddr::from_abstract_name(name).and_then(|it| UnixStream::connect_addr(&it));
    }
}

/// For `tessellate guard-pipeline`. `line` is the launcher and its ancestors, up to the script. It
/// first starts another and ends, since the launcher may wait for all of its children.
pub fn serve_guard(line: &[i32], detaches: bool) -> Result<()> {
    outsiders::ignore(&outsiders::SIGNALS);
    if detaches {
        drop(descriptor::take_inherited()?);
        return Ok(guard_command(line).spawn().map(drop)?);
    }
    let (&launcher, ancestors) = line.split_first().context("no launcher")?;
    let listener = UnixListener::from(io::stdin().as_fd().try_clone_to_owned()?);
    if is_dismissed(&listener, launcher)? {
        return Ok(());
    }
    let script_pid = *ancestors.last().context("no script")?;
    let script = outputs(script_pid);
    let pipes = &outputs(process::id() as i32) - &script;
    let readers = readers(pipes.clone(), &script, ancestors);
    // An ancestor that reads the output gets the status too.
    let read_above = BTreeSet::from_iter(ancestors.iter().flat_map(|&it| inputs(it)));
    let is_hidden = !readers.is_empty() || !pipes.is_subset(&read_above);
    let Some(job) = running_job().filter(|_| is_hidden) else { return Ok(()) };

    // Those that write to the pipe themselves are in the pipeline, and its reader waits for them.
    let waiting = Vec::from_iter(ancestors.iter().filter(|&&it| outputs(it).is_disjoint(&pipes)));
    if waiting.iter().find_map(|&&shell| may_check_status(shell)) == Some(true) {
        let address = listener.local_addr()?;
        let name = String::from_utf8_lossy(address.as_abstract_name().unwrap_or_default());
        match listen(attempts_of(&name)) {
            // An earlier attempt's guard is watching.
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => return Ok(()),
            Ok(attempts) if Tracee::seize_ending(script_pid).is_ok() => {
                return watch_script(&job, attempts);
            }
            _ => {}
        }
    }
    let send = |signal| waiting.iter().for_each(|&&pid| _ = kill(pid, signal));
    eprintln!(
        "tessellate: cancelling Slurm job {job}, since a pipeline hides that this command has not \
         finished; if the script sees its status all the same, add --script-checks-status"
    );
    send(SIGSTOP);
    let closed = close_outputs();
    let began = Instant::now();
    let lives = |&pid: &i32| Process::new(pid).is_ok_and(|it| it.is_alive());
    while closed.is_ok() && readers.iter().any(lives) && began.elapsed() < PATIENCE {
        sleep(POLL);
    }
    // Slurm's own would come only after the script had been let go.
    send(SIGTERM);
    let cancelled = cancel(&job);
    send(SIGCONT);
    cancelled
}

/// Lets the script go on, which has been seized. A later attempt that finishes calls at `attempts`.
fn watch_script(job: &str, attempts: UnixListener) -> Result<()> {
    eprintln!(
        "tessellate: a pipeline may hide that this command has not finished, so Slurm job {job} \
         will be cancelled if its script ends with status 0"
    );
    close_outputs()?;
    attempts.set_nonblocking(true)?;
    if is_about_to_succeed()? && !has_called(&attempts) {
        running_job().map_or(Ok(()), |job| cancel(&job))?;
    }
    Ok(())
}

fn close_outputs() -> io::Result<()> {
    let nowhere = fs::File::options().write(true).open("/dev/null")?;
    Ok(dup2_stdout(&nowhere).and(dup2_stderr(&nowhere))?)
}

fn cancel(job: &str) -> Result<()> {
    Ok(Command::new("scancel").args(["--state=RUNNING", job]).status().map(drop)?)
}

fn has_called(listener: &UnixListener) -> bool {
    listener.incoming().map_while(Result::ok).any(|caller| ours::is_peer(&caller))
}

/// Waits until the launcher has called, or has ended.
fn is_dismissed(listener: &UnixListener, launcher: i32) -> Result<bool> {
    listener.set_nonblocking(true)?;
    let launcher = Pid::from_raw(launcher).and_then(|it| Handle::open(it).ok());
    loop {
        let has_ended = launcher.as_ref().is_none_or(|launcher| {
            let mut both = [launcher.as_fd(), listener.as_fd()]
                .map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
            poll(&mut both, None).is_ok() && !both[0].revents().is_empty()
        });
        if has_called(listener) {
            return Ok(true);
        } else if has_ended {
            return Ok(false);
        }
    }
}

/// Its name for `scancel`, unless Slurm is ending it already, or has started it again elsewhere.
fn running_job() -> Option<String> {
    let (job, restarts) = (own_job()?, env::var("SLURM_RESTART_COUNT").unwrap_or("0".into()));
    let is_ours = field(&job, "Restarts")? == restarts && field(&job, "JobState")? == "RUNNING";
    sole_id(&job).filter(|_| is_ours && !super::is_in_grace_time())
}

/// Every later command of the pipeline that begins with these `pipes`.
fn readers(mut pipes: BTreeSet<u64>, scripts: &BTreeSet<u64>, ancestors: &[i32]) -> Vec<i32> {
    let all = all_processes().into_iter().flatten().flatten().map(|it| it.pid);
    let others = all.filter(|it| !ancestors.contains(it)).map(|it| (it, inputs(it)));
    let (mut others, mut readers) = (Vec::from_iter(others), Vec::new());
    while let Some(at) = others.iter().position(|(_, inputs)| !inputs.is_disjoint(&pipes)) {
        let (reader, _) = others.swap_remove(at);
        pipes.extend(&outputs(reader) - scripts);
        readers.push(reader);
    }
    readers
}

/// The pipes on its standard output and error.
fn outputs(pid: i32) -> BTreeSet<u64> {
    let pipe = |number| match Process::new(pid).ok()?.fd_from_fd(number).ok()?.target {
        FDTarget::Pipe(inode) => Some(inode),
        _ => None,
    };
    [libc::STDOUT_FILENO, libc::STDERR_FILENO].into_iter().filter_map(pipe).collect()
}

/// The pipes that it has open for reading.
fn inputs(pid: i32) -> BTreeSet<u64> {
    let descriptors = Process::new(pid).and_then(|it| it.fd()).into_iter().flatten().flatten();
    let pipes = descriptors.filter_map(|it| match it.target {
        FDTarget::Pipe(inode) if it.mode().contains(FDPermissions::READ) => Some(inode),
        _ => None,
    });
    pipes.collect()
}
