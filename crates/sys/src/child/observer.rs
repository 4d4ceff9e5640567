//! Sees which files a child and its descendants use, by following their calls with `ptrace`.
//!
//! A seccomp filter would be quicker. But it stops `sudo` for good, cannot be taken off a child that
//! outlives us, and lets a signal fail any `open`. A tracer can let go, and all is as it was.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::os::unix::process::parent_id;
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::alias::Alias;
use super::path_calls::{DEBUGGER, Sighting, program_of, sightings};
use super::pipework::{Leaver, Pipework};
use super::placeholder::set_death_signal;
use super::postponed::Postponed;
use super::reserved::{receive, send};
use super::shield::Shields;
use super::shortage::{Shortage, Shortages};
use super::{Sent, ask_at_a_distance, fork_helper, kill, lost_pids, reap, set_group};
use crate::process::Stat;
use crate::signals::replace_mask;
use crate::trace::{Call, Stop, Tracee, await_stop};
use crate::{checked, uptime};

/// A helper, since a tracer's threads would also hear of each stop when they wait for the child.
/// It ends soon after our process.
pub struct Observer {
    pid: i32,
    socket: UnixStream,
}

#[derive(Serialize, Deserialize)]
enum Report {
    Attached,
    /// The answer is 1 if the call must wait.
    Seen(Vec<Sighting>),
    /// The answer is 1 if the program has ended.
    AsksAfterProgram,
    /// A `kill` of this pid. The answer is 1 if the signal has been taken.
    Sends(i32, Sent),
    /// The answer is for how many tenths of a second the children may go on.
    AsksForLease,
    /// The first program is about to make its first call. The answer is any group that it must join.
    Begins,
    /// The answer is 1 if it must wait.
    Turnover(Turnover),
    AllEnded,
    /// With what a child does that we cannot follow.
    LostSight(String),
}

#[derive(Serialize, Deserialize)]
pub enum Turnover {
    /// The command has one more process, which has yet to run.
    Forked,
    Leaves(Leaver),
    /// One has found no room on a disk, and has yet to hear so.
    FallsShort(Shortage),
}

const TENTH: Duration = Duration::from_millis(100);
const FORBIDDEN: &str = "could not be traced";

impl Observer {
    /// For a process that waits for its program. An error completes "a child ...".
    /// Its descendants are kept off the `lost` pids, and find us as `known`.
    pub fn new(
        child: i32,
        matters: fn(&Sighting) -> bool,
        lost: &[i32],
        known: i32,
    ) -> Result<Observer, String> {
        let forked = fork_helper(|socket| life(&socket, child, matters, lost, known));
        let (pid, socket) = forked.map_err(|_| FORBIDDEN)?;
        let observer = Observer { pid, socket };
        match receive(&observer.socket) {
            Ok(Report::Attached) => Ok(observer),
            _ => Err(FORBIDDEN.into()),
        }
    }

    /// Whether this machine lets no child be followed.
    pub fn is_forbidden() -> bool {
        static IS_FORBIDDEN: LazyLock<bool> = LazyLock::new(|| {
            let read = |path| std::fs::read_to_string(path).unwrap_or_default();
            let (own, scope) =
                (read("/proc/self/status"), read("/proc/sys/kernel/yama/ptrace_scope"));
            let may_be = own.contains("Seccomp:\t2") || scope.trim() >= "2";
            // A debugger of ours would have taken the helper first.
            may_be
                && own.contains("TracerPid:\t0")
                && ask_at_a_distance(is_refused).unwrap_or(false)
        });
        fn is_refused() -> bool {
            let Ok((pid, socket)) = fork_helper(|mut it| it.read_exact(&mut [0])) else {
                return false;
            };
            let is_refused = Tracee::seize(pid as u32).is_err();
            let _ = kill(pid, libc::SIGKILL);
            drop(socket);
            reap(pid);
            is_refused
        }
        *IS_FORBIDDEN
    }

    /// Whether one of this process's follows it.
    pub fn is_on(child: i32) -> bool {
        let tracer =
            crate::process::status(child).and_then(|it| crate::process::status(it.tracerpid));
        tracer.is_ok_and(|it| it.ppid as u32 == std::process::id())
    }

    /// Whether one follows it, and not its parent.
    pub fn began_with(child: i32) -> bool {
        Observer::is_on(child)
            && Stat::of(child).is_some_and(|it| !Observer::is_on(it.relatives()[0]))
    }

    /// Each call waits until `see` has returned true, which is asked again and again. So does an
    /// exit, for `note`.
    /// After an error, the children go on unseen once
    /// [`Observer::let_go`] is called. If `deliver` takes a signal for a pid, that `kill` only succeeds.
    /// No call at all begins once the time has passed that `lease` last gave.
    pub fn watch(
        &self,
        mut see: impl FnMut(Vec<Sighting>) -> bool,
        has_program_ended: impl Fn() -> bool,
        deliver: impl Fn(i32, Sent) -> bool,
        lease: impl Fn() -> Duration,
        first_group: impl Fn() -> Option<i32>,
        mut note: impl FnMut(Turnover) -> bool,
    ) -> Result<(), String> {
        loop {
            let answer = match receive(&self.socket) {
                Ok(Report::Seen(all)) => (!see(all)).into(),
                Ok(Report::AsksAfterProgram) => has_program_ended().into(),
                Ok(Report::Sends(pid, sent)) => deliver(pid, sent).into(),
                Ok(Report::AsksForLease) => lease().div_duration_f32(TENTH) as u8,
                Ok(Report::Begins) => {
                    let _ = send(&self.socket, &first_group());
                    continue;
                }
                Ok(Report::Turnover(it)) => (!note(it)).into(),
                Ok(Report::AllEnded) => return Ok(()),
                Ok(Report::LostSight(why)) => return Err(why),
                Ok(Report::Attached) | Err(_) => return Err(FORBIDDEN.into()),
            };
            let _ = (&self.socket).write_all(&[answer]);
        }
    }

    /// Returns when each child is as if it had never been followed.
    pub fn let_go(mut self) {
        let _ = self.socket.write_all(&[0]).and_then(|()| self.socket.read_to_end(&mut Vec::new()));
    }
}

impl Drop for Observer {
    fn drop(&mut self) {
        if kill(self.pid, libc::SIGKILL).is_ok() {
            reap(self.pid);
        }
    }
}

fn life(
    socket: &UnixStream,
    child: i32,
    matters: fn(&Sighting) -> bool,
    lost: &[i32],
    known: i32,
) -> io::Result<()> {
    // If we were stopped with the launcher's group, we could not end when it is killed.
    set_group(0, 0)?;
    let launcher = Launcher::heed(known)?;
    Tracee::seize_calls(child)?;
    send(socket, &Report::Attached)?;
    let mut shields = Shields::default();
    let is_urgent = follow(socket, matters, lost, &launcher, &mut shields).unwrap_or(true);
    // If we ended now, these threads and all that they start would keep our masks for good.
    while shields.threads().next().is_some() {
        if is_urgent || launcher.has_ended() {
            shields.threads().for_each(|it| drop(it.interrupt()));
        }
        let (tracee, stop) = match await_stop() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            next => next?.ok_or(io::ErrorKind::NotFound)?,
        };
        match stop {
            Stop::Executed | Stop::Ended(_) => shields.forget(tracee),
            _ => shields.lower(tracee),
        }
        let _ = tracee.detach(if let Stop::Signalled(signal) = stop { signal } else { 0 });
    }
    Ok(())
}

fn signal_in(call: &Call, sender: Tracee) -> Option<Report> {
    let Call::Native(libc::SYS_kill, [pid, signal, ..]) = *call else { return None };
    let (pid, signal, uid) = (pid as i32, signal as i32, rustix::process::getuid().as_raw());
    let sent = Sent { signal, code: libc::SI_USER, sender: sender.0, uid, ..Sent::default() };
    (pid != -1 && (0..=libc::SIGRTMAX()).contains(&signal)).then_some(Report::Sends(pid, sent))
}

/// Returns whether the children must be let go without waiting for the ends of their calls.
fn follow(
    mut socket: &UnixStream,
    matters: fn(&Sighting) -> bool,
    lost: &[i32],
    launcher: &Launcher,
    shields: &mut Shields,
) -> io::Result<bool> {
    let mut lease_end = Duration::ZERO;
    let (mut postponed, mut shortages) = (Postponed::default(), Shortages::default());
    let (mut has_program, mut has_begun) = (false, false);
    let (mut met, mut pipework) = (BTreeSet::new(), Pipework::default());
    let mut alias = Alias::new(launcher.1, launcher.0 as i32);
    while !launcher.has_ended() {
        let (tracee, stop) = match await_stop() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            Ok(None) => return send(socket, &Report::AllEnded).map(|()| true),
            next => next?.ok_or(io::ErrorKind::NotFound)?,
        };
        let call = matches!(stop, Stop::AtCall).then(|| tracee.call()).flatten();
        for shortage in shortages.note(tracee, &stop, call) {
            must_wait(socket, &Report::Turnover(Turnover::FallsShort(shortage)))?;
        }
        postponed.wake(tracee);
        alias.iter_mut().for_each(|it| it.note_stop(tracee, matches!(stop, Stop::AtCall)));
        if let Stop::Ended(status) = stop {
            met.remove(&tracee.0);
            if let Some(leaver) = pipework.end_thread(tracee, status.signal()) {
                must_wait(socket, &Report::Turnover(Turnover::Leaves(leaver)))?;
            }
        } else if met.insert(tracee.0)
            && let Ok(status) = crate::process::status(tracee.0)
        {
            pipework.meet(tracee, status.tgid, status.ppid);
            if has_program && status.tgid == tracee.0 {
                must_wait(socket, &Report::Turnover(Turnover::Forked))?;
            }
        }
        has_program |= matches!(stop, Stop::Executed);
        if has_program
            && !has_begun
            && matches!(stop, Stop::AtCall)
            && let Some(Call::Native(..)) = tracee.call()
        {
            has_begun = true;
            send(socket, &Report::Begins)?;
            if let Some(group) = receive::<Option<i32>>(socket)? {
                let put = postponed.put_first(tracee, libc::SYS_setpgid, [0, group as u64, 0]);
                let _ = put.and_then(|()| tracee.resume_until_call(0));
                continue;
            }
        }
        let (mut seen, mut sends) = (Ok(Vec::new()), None);
        match stop {
            Stop::AtCall => match call {
                Some(call) if pipework.begin_call(tracee, call) => {
                    let _ = tracee.resume_until_call(0);
                    continue;
                }
                Some(Call::Native(libc::SYS_exit_group, _)) => {
                    if let Some(leaver) = pipework.leaver(tracee, |it| postponed.has(it))
                        && must_wait(socket, &Report::Turnover(Turnover::Leaves(leaver)))?
                    {
                        let _ = postponed.add(tracee).and_then(|()| tracee.resume_until_call(0));
                        continue;
                    }
                }
                Some(call) => {
                    shields.raise(tracee, &call);
                    lost_pids::pass_before(&call, lost);
                    sends = signal_in(&call, tracee);
                    seen = sightings(tracee.0, call);
                    if let Some(result) = launcher.result_if_gone(tracee, call, &seen)
                        && has_program_ended(socket)?
                    {
                        let _ = tracee.skip_call(result);
                        seen = Ok(Vec::new());
                    } else if let (Some(alias), Ok(seen)) = (&mut alias, &seen) {
                        alias.begin_call(tracee, call, seen);
                    }
                }
                None => {
                    shields.lower(tracee);
                    pipework.end_call(tracee);
                }
            },
            Stop::Executed => {
                shields.forget(tracee);
                pipework.note_program(tracee);
                seen = Ok(Vec::from_iter(program_of(tracee.0)));
            }
            Stop::Ended(_) => shields.forget(tracee),
            _ => {}
        }
        let seen = seen.map(|all| all.into_iter().filter(matters).collect());
        let report = seen.map_or_else(|why| Report::LostSight(why.into()), Report::Seen);
        if !matches!(&report, Report::Seen(all) if all.is_empty()) && must_wait(socket, &report)? {
            let _ = postponed.add(tracee).and_then(|()| tracee.resume_until_call(0));
            continue;
        }
        match report {
            // It may want any of the others at once, and would cut their calls short itself.
            Report::LostSight(why) if why == DEBUGGER => return Ok(true),
            Report::LostSight(_) => return Ok(tracee.detach(0).is_err()),
            _ => {}
        }
        if let Some(sends) = sends {
            let mut is_taken = [0];
            send(socket, &sends)?;
            socket.read_exact(&mut is_taken)?;
            if is_taken == [1] {
                let _ = tracee.skip_call(0);
            }
        }
        // A successor may have the job by now. One that is killed leaves its stop, and must be waited for.
        while matches!(stop, Stop::AtCall) && uptime() >= lease_end && tracee.call().is_some() {
            lease_end = renew_lease(socket).inspect_err(|_| drop(kill(tracee.0, libc::SIGKILL)))?;
        }
        // It may have been killed meanwhile.
        let _ = match stop {
            Stop::Ended(_) => Ok(()),
            Stop::Suspended => tracee.leave_suspended(),
            Stop::Signalled(signal) => tracee.resume_until_call(signal),
            _ => tracee.resume_until_call(0),
        };
    }
    Ok(true)
}

fn must_wait(mut socket: &UnixStream, report: &Report) -> io::Result<bool> {
    let mut answer = [0];
    send(socket, report)?;
    socket.read_exact(&mut answer).map(|()| answer == [1])
}

/// Returns when it ends, by [`uptime`].
fn renew_lease(mut socket: &UnixStream) -> io::Result<Duration> {
    let (asked_at, mut tenths) = (uptime(), [0]);
    send(socket, &Report::AsksForLease)?;
    socket.read_exact(&mut tenths)?;
    if tenths == [0] {
        std::thread::sleep(TENTH);
    }
    Ok(asked_at + TENTH * tenths[0].into())
}

fn has_program_ended(mut socket: &UnixStream) -> io::Result<bool> {
    let mut answer = [0];
    send(socket, &Report::AsksAfterProgram)?;
    socket.read_exact(&mut answer).map(|()| answer == [1])
}

/// The helper's parent, by its pid, and by the one that the children know.
struct Launcher(u32, i32);

impl Launcher {
    /// Its end will interrupt our waits: every second, since the first signal may come between two.
    fn heed(known: i32) -> io::Result<Launcher> {
        extern "C" fn ring_again(_: i32) {
            // SAFETY: it takes only a number.
            unsafe { libc::alarm(1) };
        }
        let launcher = Launcher(parent_id(), known);
        // SAFETY: zeroes are a valid action, and the handler makes only a call that is safe there.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = ring_again as *const () as usize;
            checked(libc::sigaction(libc::SIGALRM, &action, std::ptr::null_mut()))?;
        }
        replace_mask(!(1 << (libc::SIGALRM - 1)));
        set_death_signal(libc::SIGALRM).map(|()| launcher)
    }

    /// For a call by which a watchdog finds out whether the program lives. The launcher outlives it.
    fn result_if_gone(
        &self,
        tracee: Tracee,
        call: Call,
        seen: &Result<Vec<Sighting>, &str>,
    ) -> Option<i32> {
        let pid = self.0 as i32;
        let is_own = |it: &Sighting| {
            [pid, self.1].iter().any(|pid| Path::new(&it.path).starts_with(format!("/proc/{pid}")))
        };
        match call {
            Call::Native(libc::SYS_kill, [to, ..]) if [pid, self.1].contains(&(to as i32)) => {
                Some(-libc::ESRCH)
            }
            Call::Native(libc::SYS_getppid, _) => {
                (Stat::of(tracee.0)?.relatives()[0] == pid).then_some(1)
            }
            _ => seen.iter().flatten().any(is_own).then_some(-libc::ENOENT),
        }
    }

    fn has_ended(&self) -> bool {
        parent_id() != self.0
    }
}
