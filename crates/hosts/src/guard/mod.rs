//! Keeps a batch script from succeeding past a run that has not finished.
//!
//! Natively the time limit would have ended the script, and nothing would have halted or been refused.
//! So each run has a guard process, which keeps the run's pipes open, and hears of its end before the
//! script does. If the run is unfinished, then:
//!
//! - the script is always `watch`ed, and cannot end with 0 until another attempt has finished that job;
//! - until then none of its `steps` can use what the job has written, or remove what it has read;
//! - a script whose text takes no `heed` of a status is brought to an `end` at once;
//! - so is any other, before it changes anything, unless a `rehearsal` shows that it does so for the
//!   run's sake, or fails by itself. A rehearsal excuses no script from the rules above.
//!
//! A script that has become its run by `exec` has no steps left, but may have started readers.

mod end;
mod family;
mod heed;
mod hold;
mod line;
mod marker;
mod recipe;
mod rehearsal;
mod sockets;
mod steps;
mod trap;
mod watch;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use libc::{SIGKILL, SIGTERM, STDERR_FILENO};
use procfs::process::FDPermissions;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::Pid;
use rustix::stdio::dup2_stderr;
use tessellate_overseer::{Attempt, Call, Inbox, Notice};
use tessellate_sys::process::Handle;
use tessellate_sys::{descriptor, ours, outsiders};

use self::family::{Family, is_tessellate};
pub(crate) use self::line::line_to_script;
pub use self::recipe::end_recipe;
use self::watch::Watch;

const ENDING: &str = "ending the batch job, since its script would go on past this command, which has \
    not finished; if the script sees the status all the same, add --script-checks-status";
/// Has the pids of the children that the launcher began with.
const KIN: &str = "TESSELLATE_GUARDED_CHILDREN";
const STOPPED: u8 = 128 + SIGTERM as u8;
const KILLED: u8 = 128 + SIGKILL as u8;

/// Starts a guard if this command is a step of a batch script, and returns the name of its inbox.
pub fn start_guard(is_standby: bool, output_is_log: bool) -> Result<Option<String>> {
    let Some(line) = line_to_script() else { return Ok(None) };
    let is_needed = match &line[..] {
        // Whoever has a terminal in the job sees what becomes of a command.
        [own, .., script] => own.session == script.session || own.tty_nr == 0,
        [own] => family::feeds_a_child(own.pid, output_is_log),
        [] => false,
    };
    if !is_needed {
        return Ok(None);
    }
    let name = Inbox::new_name();
    let mut first = guard_command(&Vec::from_iter(line.iter().map(|it| it.pid)), is_standby);
    let kin = family::children(line[0].pid);
    first.env(KIN, Vec::from_iter(kin.iter().map(i32::to_string)).join(" "));
    first.arg("--detach").stdin(OwnedFd::from(Inbox::open(&name)?.0)).stdout(Stdio::null());
    ensure!(first.process_group(0).status()?.success(), "cannot start a process");
    Ok(Some(name))
}

/// For a run that has no guard, and may yet finish what another has left.
pub fn inbox_of_script() -> Option<String> {
    watch::inbox(line_to_script()?.last()?.pid)
}

fn guard_command(line: &[i32], is_standby: bool) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tessellate").arg("guard-script").args(line.iter().map(i32::to_string));
    command.args(is_standby.then_some("--standby")).current_dir("/");
    command
}

/// A run that is over, and has not finished.
struct Unfinished {
    attempt: Attempt,
    status: u8,
    /// By the run's numbers for them.
    pipes: BTreeMap<i32, OwnedFd>,
    /// It has closed its pipe to the next command, so nothing shows that any more.
    has_left_pipeline: bool,
    /// The launcher exits when this is dropped. `None` if it was killed.
    call: Option<Call>,
}

/// For `tessellate guard-script`. `line` is the launcher and its ancestors, up to the script. It
/// first starts another and ends, since the launcher may wait for all of its children.
pub fn serve_guard(line: &[i32], is_standby: bool, detaches: bool) -> Result<()> {
    outsiders::ignore(&outsiders::SIGNALS);
    if detaches {
        drop(descriptor::take_inherited()?);
        return Ok(guard_command(line, is_standby).spawn().map(drop)?);
    }
    let (&launcher, ancestors) = line.split_first().context("no launcher")?;
    let with_birth = |pid| (pid, family::birth(pid));
    let kin = std::env::var(KIN).unwrap_or_default();
    let kin = Vec::from_iter(kin.split(' ').flat_map(str::parse).map(with_birth));
    let births = [&Vec::from_iter(ancestors.iter().copied().map(with_birth))[..], &kin];
    let Some(watcher) = line.last().and_then(|&it| watch::inbox(it)) else { return Ok(()) };
    let inbox = Inbox(io::stdin().as_fd().try_clone_to_owned()?.into());
    let is_piped =
        |pipes: &_| Family::of(launcher, births, pipes).is_none_or(|it| it.hides_status());
    let Some(mut run) = await_end(&inbox, launcher, &watcher, is_piped) else { return Ok(()) };
    let Some(family) = Family::of(launcher, births, &run.pipes) else { return Ok(()) };
    if ancestors.is_empty() {
        end::end_consumers(&family, &run.pipes, run.status);
        return Ok(());
    }

    let (is_hidden, is_nested) = (
        run.has_left_pipeline || family.hides_status(),
        family.ancestors.iter().copied().any(is_tessellate),
    );
    // A native program can be killed too, and a standby may then go on with the job. A run inside
    // another is that one's business, which also waits for us.
    if !is_hidden && (run.call.is_none() || is_standby || is_nested) {
        return Ok(());
    }
    let is_heeded = heed::may_be_heeded(&family, is_hidden);
    family.pipes().for_each(|it| run.attempt.files.add_output(it));
    let of_log = family.readers_of_errors(false);
    for reader in family.readers(false).0.into_iter().filter(|it| !of_log.contains(it)) {
        family::files(reader, FDPermissions::WRITE)
            .iter()
            .for_each(|it| run.attempt.files.add_output(it));
    }
    let (mut watch, passes) =
        (!is_nested).then(|| Watch::begin(&family, &watcher, &run)).flatten().unzip();
    // Another session may be a notebook's, whose job must outlast one command.
    let session = |pid| family::stat(pid).map(|it| it.session);
    let is_apart = session(std::process::id() as i32) != session(family.script);
    if passes == Some(true) || !is_apart && (!is_heeded || is_hidden && watch.is_none()) {
        watch.iter_mut().for_each(Watch::take_no_more);
        say(ENDING);
        end::end_script(&family, &mut run, watch.is_some());
    } else {
        if is_hidden {
            say("a pipeline may hide that this command has not finished, so the batch job will \
                 fail if its script ends with status 0");
        }
        end::end_consumers(&family, &run.pipes, run.status);
    }
    (run.call, run.pipes) = Default::default();
    if family::is_pipe(io::stderr()) {
        close_standard_error();
        // Our later messages must still reach somebody.
        let log = format!("/proc/{}/fd/{STDERR_FILENO}", family.script);
        if std::path::Path::new(&log).is_file() {
            let _ = File::options().append(true).open(log).map(dup2_stderr);
        }
    }
    let end_script = || {
        Family::of(launcher, births, &run.pipes).inspect(|it| end::end_script(it, &mut run, true));
    };
    watch.map_or(Ok(()), |it| it.keep(family.script, end_script))
}

/// `None` if the run has finished.
fn await_end(
    inbox: &Inbox,
    launcher: i32,
    watcher: &str,
    is_piped: impl Fn(&BTreeMap<i32, OwnedFd>) -> bool,
) -> Option<Unfinished> {
    let launcher = Pid::from_raw(launcher).and_then(|it| Handle::open(it).ok());
    let (mut attempt, mut pipes) = (Attempt::default(), BTreeMap::new());
    let mut has_left_pipeline = false;
    loop {
        let has_ended = launcher.as_ref().is_none_or(|launcher| {
            let mut both = [launcher.as_fd(), inbox.0.as_fd()]
                .map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
            poll(&mut both, None).is_ok() && !both[0].revents().is_empty()
        });
        while let Some(mut call) = next_call(inbox) {
            match &call.notice {
                &Notice::Writes(number) => pipes.extend(call.pipe.take().map(|it| (number, it))),
                &Notice::Closed(number) => {
                    has_left_pipeline |= is_piped(&pipes);
                    pipes.remove(&number);
                    (number == STDERR_FILENO).then(close_standard_error);
                }
                Notice::LeftBy(..) => {}
                Notice::Attempts(known) => attempt = known.clone(),
                finished @ Notice::Finished(_) => {
                    // As a rule nobody is watching.
                    let _ = finished.deliver(watcher);
                    return None;
                }
                &Notice::Unfinished(ref last, status) => {
                    return Some(Unfinished {
                        attempt: last.clone(),
                        status,
                        pipes,
                        has_left_pipeline,
                        call: Some(call),
                    });
                }
            }
        }
        if has_ended {
            return Some(Unfinished {
                attempt,
                status: KILLED,
                pipes,
                has_left_pipeline,
                call: None,
            });
        }
    }
}

fn next_call(inbox: &Inbox) -> Option<Call> {
    Some(inbox.take(|caller| ours::is_peer(caller).then_some(()))?.1)
}

/// Its reader may have gone.
fn say(text: impl Display) {
    let _ = io::stderr().write_all(format!("tessellate: {text}\n").as_bytes());
}

fn close_standard_error() {
    let _ = File::options().write(true).open("/dev/null").map(dup2_stderr);
}
