//! What a command's processes write to pipes, and whether the others can go on without one of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use libc::*;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};
use serde::{Deserialize, Serialize};

use super::twin::{self, Fate, Trial};
use crate::process::status;
use crate::signals::bit;
use crate::trace::{Call, Tracee};
use crate::uptime;

/// Stands for a file that could not be looked at.
pub const ANY_PIPE: u64 = 0;
/// Those by which a command is ended: by its pipe, and by the program.
const TRIED: [i32; 4] = [SIGPIPE, SIGTERM, SIGINT, SIGHUP];
/// Handlers are tried when so much has been written, and again each time that has grown 16-fold.
const FIRST_TRIAL: u64 = 32 << 10;
const MOST_TRIALS: u32 = 12;

/// A process that has written to a pipe, and is about to end.
#[derive(Serialize, Deserialize)]
pub struct Leaver {
    pub pid: i32,
    pub parent: i32,
    pub written: Vec<Written>,
    /// Then it has ended already.
    pub killed_by: Option<i32>,
    /// The command's other processes that do not just wait for each other.
    pub busy: BTreeSet<i32>,
    /// Those of them that sleep for a time.
    pub sleepers: BTreeSet<i32>,
    /// Those that pass on what it has written.
    pub downstream: BTreeSet<i32>,
    /// One of the command's has set a timer, which may end such a wait.
    pub has_timer: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Written {
    /// The number of its inode.
    pub pipe: u64,
    /// The pipes that its readers write to, and theirs.
    pub leads_to: BTreeSet<u64>,
    pub bytes: u64,
    /// The [`uptime`] at the end of its last write.
    pub at: Duration,
    /// No other process of the command has begun a write since.
    pub is_last: bool,
    /// How each signal would have ended it in a write. `None` if that is not known, or has varied.
    pub fates: BTreeMap<i32, Option<Fate>>,
}

#[derive(Default)]
struct Outflow {
    written: Written,
    /// Its actions for signals are still those that were last looked at.
    is_judged: bool,
    next_trial: u64,
    trials: u32,
}

#[derive(Default)]
struct Member {
    parent: i32,
    /// The pipes that it could read when it began to write to one.
    inputs: BTreeSet<u64>,
    outflows: BTreeMap<u64, Outflow>,
}

struct Thread {
    pid: i32,
    /// The one that it is in.
    call: Option<(i64, [u64; 6])>,
    /// Which that writes to.
    pipe: Option<u64>,
}

enum Chore {
    Try(i32),
    Reap(i32),
}

#[derive(Default)]
pub struct Pipework {
    threads: BTreeMap<Tracee, Thread>,
    members: BTreeMap<i32, Member>,
    /// Made, but not yet heard of.
    unborn: BTreeSet<i32>,
    /// The pipes that the first program was given.
    inherited: Option<BTreeSet<u64>>,
    last_writers: BTreeMap<u64, i32>,
    /// For each pipe, those that its readers have written to.
    sequels: BTreeMap<u64, BTreeSet<u64>>,
    /// For a thread to do before its next write to a pipe.
    chores: BTreeMap<(Tracee, u64), VecDeque<Chore>>,
    has_timer: bool,
}

struct Pipe {
    number: u64,
    is_named: bool,
}

fn pipe_at(thread: i32, fd: impl std::fmt::Display) -> Option<Pipe> {
    let (path, wanted) = (format!("/proc/{thread}/fd/{fd}"), StatxFlags::TYPE | StatxFlags::INO);
    match statx(CWD, &path, AtFlags::STATX_DONT_SYNC, wanted) {
        Ok(it) => FileType::from_raw_mode(it.stx_mode.into()).is_fifo().then(|| Pipe {
            number: it.stx_ino,
            is_named: fs::read_link(&path).is_ok_and(|it| it.is_absolute()),
        }),
        Err(rustix::io::Errno::NOENT | rustix::io::Errno::SRCH) => None,
        Err(_) => Some(Pipe { number: ANY_PIPE, is_named: true }),
    }
}

fn pipes_of(thread: Tracee, is_meant: impl Fn(&fs::DirEntry) -> bool) -> BTreeSet<u64> {
    let all = fs::read_dir(format!("/proc/{}/fd", thread.0)).into_iter().flatten().flatten();
    let pipes = all.filter(is_meant).filter_map(|it| pipe_at(thread.0, it.file_name().display()));
    pipes.map(|it| it.number).collect()
}

/// As `sort` and `xz` do. A language's runtime catches faults too, and is too large to be copied.
pub fn only_tidies_up(caught: u64, ignored: u64) -> bool {
    let wanted = bit(SIGHUP) | bit(SIGINT) | bit(SIGTERM) | bit(SIGXCPU);
    caught & (bit(SIGSEGV) | bit(SIGPIPE)) == bit(SIGPIPE) && (caught | ignored) & wanted == wanted
}

impl Written {
    fn note(&mut self, signal: i32, fate: Option<Fate>) {
        self.fates.entry(signal).or_insert(fate).take_if(|it| Some(*it) != fate);
    }
}

#[expect(non_upper_case_globals)]
impl Pipework {
    pub fn meet(&mut self, thread: Tracee, pid: i32, parent: i32) {
        self.unborn.remove(&thread.0);
        self.threads.insert(thread, Thread { pid, call: None, pipe: None });
        self.members.entry(pid).or_default().parent = parent;
    }

    pub fn note_program(&mut self, thread: Tracee) {
        self.threads.retain(|other, it| it.pid != thread.0 || *other == thread);
        self.judge_again(thread.0);
        self.inherited.get_or_insert_with(|| pipes_of(thread, |_| true));
    }

    fn judge_again(&mut self, pid: i32) {
        let outflows = self.members.get_mut(&pid).into_iter().flat_map(|it| &mut it.outflows);
        outflows.for_each(|(_, it)| it.is_judged = false);
    }

    /// Whether only the command's own processes have it.
    fn is_inner(&self, pipe: &Pipe) -> bool {
        !pipe.is_named && self.inherited.as_ref().is_some_and(|it| !it.contains(&pipe.number))
    }

    /// Returns whether it has been made to do a chore instead. It will then begin that call again.
    pub fn begin_call(&mut self, thread: Tracee, call: Call) -> bool {
        let Call::Native(number, arguments @ [a, b, c, ..]) = call else { return false };
        let Some(pid) = self.threads.get(&thread).map(|it| it.pid) else { return false };
        match number {
            SYS_rt_sigaction if b != 0 && TRIED.contains(&(a as i32)) => self.judge_again(pid),
            SYS_alarm | SYS_setitimer | SYS_timer_settime => self.has_timer = true,
            _ => {}
        }
        let pipe = match number {
            SYS_write | SYS_writev | SYS_pwritev2 | SYS_sendfile | SYS_vmsplice => Some(a),
            SYS_tee => Some(b),
            SYS_splice => Some(c),
            _ => None,
        };
        let pipe = pipe.and_then(|fd| pipe_at(thread.0, fd as i32));
        if let Some(pipe) = &pipe {
            self.last_writers.insert(pipe.number, pid);
            self.note_inputs(thread, pid, pipe.number);
            if !self.is_inner(pipe) {
                self.judge(thread, pid, pipe.number, (number == SYS_write).then_some(c));
                if self.do_chore(thread, pid, pipe.number) {
                    return true;
                }
            }
        }
        let (call, pipe) = (Some((number, arguments)), pipe.map(|it| it.number));
        self.threads.insert(thread, Thread { pid, call, pipe });
        false
    }

    fn note_inputs(&mut self, thread: Tracee, pid: i32, output: u64) {
        let member = self.members.entry(pid).or_default();
        if member.outflows.contains_key(&output) {
            return;
        }
        // A link's own mode says how its file was opened.
        let is_read = |it: &fs::DirEntry| it.metadata().is_ok_and(|it| it.mode() & S_IRUSR != 0);
        for input in pipes_of(thread, is_read) {
            member.inputs.insert(input);
            self.sequels.entry(input).or_default().insert(output);
        }
    }

    fn pipes_after(&self, first: u64) -> BTreeSet<u64> {
        let (mut all, mut next) = (BTreeSet::new(), vec![first]);
        while let Some(pipe) = next.pop() {
            next.extend(
                self.sequels.get(&pipe).into_iter().flatten().filter(|&&it| all.insert(it)),
            );
        }
        all
    }

    fn outflow(&mut self, pid: i32, pipe: u64) -> &mut Outflow {
        self.members.entry(pid).or_default().outflows.entry(pipe).or_default()
    }

    /// Notes what signals would do to it now. Only a plain `write`, with its `len`, can be tried.
    fn judge(&mut self, thread: Tracee, pid: i32, pipe: u64, len: Option<u64>) {
        let it = self.outflow(pid, pipe);
        let bytes = it.written.bytes.saturating_add(len.unwrap_or(FIRST_TRIAL));
        let is_due = bytes >= it.next_trial.max(FIRST_TRIAL);
        if it.is_judged && !is_due {
            return;
        }
        let Ok(status) = status(thread.0) else { return };
        it.is_judged = true;
        if is_due {
            it.next_trial = bytes.saturating_mul(16);
        }
        let is_tidy = only_tidies_up(status.sigcgt, status.sigign);
        let can_try = is_tidy && len.is_some() && it.trials < MOST_TRIALS;
        let mut chores = Vec::new();
        for signal in TRIED {
            let is_blocked = signal == SIGPIPE && status.sigblk & bit(signal) != 0;
            match (status.sigcgt & bit(signal) != 0, status.sigign & bit(signal) != 0) {
                (false, false) if !is_blocked => {
                    it.written.note(signal, Some(Fate::Killed(signal)))
                }
                (true, _) if is_tidy && bytes < FIRST_TRIAL => {}
                (true, _) if can_try => chores.push(Chore::Try(signal)),
                _ => it.written.note(signal, None),
            }
        }
        if !chores.is_empty() {
            it.trials += 1;
            self.chores.entry((thread, pipe)).or_default().extend(chores);
        }
    }

    fn do_chore(&mut self, thread: Tracee, pid: i32, pipe: u64) -> bool {
        let Some(mut chores) = self.chores.remove(&(thread, pipe)) else { return false };
        let Some(chore) = chores.pop_front() else { return false };
        match chore {
            Chore::Reap(twin) => twin::reap(thread, twin),
            Chore::Try(signal) => match twin::try_signal(thread, signal) {
                Trial::NotBegun => {
                    self.outflow(pid, pipe).written.note(signal, None);
                    self.chores.insert((thread, pipe), chores);
                    return self.do_chore(thread, pid, pipe);
                }
                Trial::Interrupted => chores.push_front(chore),
                Trial::Over { twin, fate } => {
                    self.outflow(pid, pipe).written.note(signal, fate);
                    twin.into_iter().for_each(|it| chores.push_front(Chore::Reap(it)));
                }
            },
        }
        self.chores.insert((thread, pipe), chores);
        true
    }

    pub fn end_call(&mut self, thread: Tracee) {
        let Some(it) = self.threads.get_mut(&thread) else { return };
        let (pid, call, pipe) = (it.pid, it.call.take(), it.pipe.take());
        let result = || thread.registers().map_or(0, |it| (it.rax as i64).max(0));
        if let Some(pipe) = pipe {
            let written = &mut self.outflow(pid, pipe).written;
            (written.bytes, written.at) = (written.bytes + result() as u64, uptime());
        } else if let Some((SYS_fork | SYS_clone | SYS_clone3, _)) = call {
            let child = Tracee(result() as i32);
            self.unborn.retain(|&it| is_ours(it));
            self.unborn.extend((!self.threads.contains_key(&child)).then_some(child.0));
        }
    }

    /// For a thread that is about to end its process. Those that are `held` wait for us.
    pub fn leaver(&self, thread: Tracee, held: impl Fn(Tracee) -> bool) -> Option<Leaver> {
        let pid = self.threads.get(&thread)?.pid;
        let mut leaver = self.describe(pid)?;
        let resting =
            Vec::from_iter(self.threads.iter().filter(|it| held(*it.0)).map(|it| it.1.pid));
        let others =
            self.threads.iter().filter(|it| it.1.pid != pid && !resting.contains(&it.1.pid));
        leaver.busy.extend(others.filter(|it| !self.waits(*it.0, it.1)).map(|it| it.1.pid));
        leaver.busy.extend(self.unborn.iter().filter(|&&it| is_ours(it)));
        let sleeps =
            |it: &&Thread| matches!(it.call, Some((SYS_nanosleep | SYS_clock_nanosleep, _)));
        leaver
            .sleepers
            .extend(self.threads.values().filter(sleeps).map(|it| it.pid).filter(|&it| it != pid));
        leaver.parent = status(pid).map_or(leaver.parent, |it| it.ppid);
        Some(leaver)
    }

    /// Returns its process, if that has gone with it by a signal.
    pub fn end_thread(&mut self, thread: Tracee, killed_by: Option<i32>) -> Option<Leaver> {
        self.threads.remove(&thread);
        self.chores.retain(|it, _| it.0 != thread);
        let leaver = killed_by.and_then(|_| self.describe(thread.0));
        self.members.remove(&thread.0);
        self.last_writers.retain(|_, it| *it != thread.0);
        leaver.map(|it| Leaver { killed_by, ..it })
    }

    fn describe(&self, pid: i32) -> Option<Leaver> {
        let Member { parent, outflows, .. } =
            self.members.get(&pid).filter(|it| !it.outflows.is_empty())?;
        let written = outflows.iter().map(|(&pipe, it)| Written {
            pipe,
            leads_to: self.pipes_after(pipe),
            is_last: self.last_writers.get(&pipe) == Some(&pid),
            ..it.written.clone()
        });
        let (parent, written, has_timer) = (*parent, Vec::from_iter(written), self.has_timer);
        let carries =
            |pipe: &u64| written.iter().any(|it| it.pipe == *pipe || it.leads_to.contains(pipe));
        let downstream = self.members.iter().filter(|it| it.1.inputs.iter().any(carries));
        let (downstream, busy) = (downstream.map(|it| *it.0).collect(), BTreeSet::new());
        Some(Leaver {
            pid,
            parent,
            written,
            killed_by: None,
            busy,
            sleepers: BTreeSet::new(),
            downstream,
            has_timer,
        })
    }

    /// Whether only another process of the command can wake it, or a signal.
    fn waits(&self, thread: Tracee, it: &Thread) -> bool {
        let is_inner = |fd| pipe_at(thread.0, fd as i32).is_some_and(|it| self.is_inner(&it));
        let is_endless = match it.call {
            Some((SYS_wait4 | SYS_waitid | SYS_rt_sigsuspend | SYS_pause, _)) => true,
            Some((SYS_rt_sigtimedwait, [_, _, 0, ..])) => true,
            Some((SYS_futex, [_, how, _, 0, ..])) => how as i32 & FUTEX_PRIVATE_FLAG != 0,
            Some((SYS_read | SYS_readv | SYS_write | SYS_writev, [fd, ..])) => is_inner(fd),
            _ => false,
        };
        is_endless && status(thread.0).is_ok_and(|it| it.state.starts_with('S'))
    }
}

fn is_ours(thread: i32) -> bool {
    status(thread).is_ok_and(|it| it.tracerpid as u32 == std::process::id())
}
