//! Signals between the job and real processes: who has sent one, and which cannot be unsent.

mod old_group;
mod unseen;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tessellate_linux::Errno;
use tessellate_linux::calls::{Caller, Message, SigSet, Target};
use tessellate_rollback::LoggedSignal;
use tessellate_sys::child::{Sent, kill};
use tessellate_sys::process::{Stat, status};
use tessellate_tasks::{
    RealProcesses, Repeat, Stance, Table, Welcome, is_ending, is_known, process_group,
};
use tessellate_types::Tid;

use crate::{Origin, OriginState};

/// A signal may be heard this long after its sender has ended.
const LATEST_NEWS: Duration = Duration::from_secs(2);

/// A started program, which the guest may know by another id.
#[derive(Clone, Copy)]
pub struct Sender {
    pub pid: i32,
    pub id: Tid,
    pub ended: Option<Instant>,
}

impl Sender {
    /// Otherwise its pid may be another's.
    fn is_recent(&self) -> bool {
        self.ended.is_none_or(|ended| ended.elapsed() < LATEST_NEWS)
    }
}

impl Origin {
    /// Sends a signal from outside to the program, or to a forked child. Returns it as it is to be
    /// repeated, unless it has made no difference.
    pub fn signal(&self, child: Option<Tid>, mut new: Repeat) -> Option<Repeat> {
        let id = child.unwrap_or(self.0.pid);
        new.welcome = self.0.table.lock().welcome(id, new.sent)?;
        new.is_withstood |= new.welcome != Welcome::Unknown;
        self.log_signal(child, new);
        self.0.update(|table| table.post_in_turn(id, new)).then_some(new)
    }

    /// So that the next launcher can repeat it. One that ends or suspends a process was for this run.
    pub fn log_signal(&self, child: Option<Tid>, Repeat { sent, gap, welcome, .. }: Repeat) {
        let is_passing = sent.signal == libc::SIGKILL
            || is_ending(sent.signal)
            || SigSet::STOPPING.contains(sent.signal);
        let is_retired = self.0.is_retired.read();
        if let Some(tracker) = self.0.files.tracker()
            && !(is_passing || welcome == Welcome::Ignored || *is_retired)
        {
            let was_ready = welcome == Welcome::Ready;
            // A failure has halted the job.
            let _ = tracker.will_take_signal(LoggedSignal { child, sent, gap, was_ready });
        }
    }

    /// Takes those of these numbers out of the undo log, if there are any. Returns whether it has.
    pub fn forget_signals(&self, signals: &BTreeSet<i32>) -> bool {
        let tracker = self.0.files.tracker().filter(|_| !signals.is_empty());
        tracker.is_some_and(|it| it.forget_signals(signals).is_ok())
    }

    /// Those that were in the undo log when this epoch began.
    pub fn logged_signals(&self) -> Vec<(Option<Tid>, Repeat)> {
        let repeat = |LoggedSignal { child, sent, gap, was_ready }| {
            let welcome = if was_ready { Welcome::Ready } else { Welcome::Unknown };
            // One that has killed a process must not do so again.
            (child, Repeat { sent, gap, is_withstood: true, welcome })
        };
        let hosts = self.0.files.rollback.iter().map(|it| &it.host);
        hosts.flat_map(|it| it.logged_signals.lock().clone()).map(repeat).collect()
    }

    /// For one that the checkpoint does not hold.
    pub fn repeat_signal(&self, child: Option<Tid>, repeat: Repeat) {
        let id = child.unwrap_or(self.0.pid);
        let is_found = self.0.update(|table| {
            let found = table.processes.get_mut(&id).map(|it| it.repeats.push_back(repeat));
            table.post_repeats(self.0.events.now());
            found.is_some()
        });
        if !is_found && !self.0.may_lose_signals() && repeat.welcome != Welcome::Ignored {
            self.0.halt_over_signal(format!(
                "a child that the job has forked since its last checkpoint has had signal {} from \
                 outside, which cannot be repeated; if it can do without, or will be sent it \
                 again, say so with --reset-connections",
                repeat.sent.signal
            ));
        }
    }

    pub fn is_repeating(&self, child: Option<Tid>) -> bool {
        let table = self.0.table.lock();
        table.processes.get(&child.unwrap_or(table.job)).is_some_and(|it| !it.repeats.is_empty())
    }

    /// Of each forked child that lives, and as `None` of the program.
    pub fn stances(&self) -> BTreeMap<Option<Tid>, Stance> {
        self.0.table.lock().stances()
    }

    /// Takes a signal that came to the launcher, if a program that the job started has sent it.
    /// A rollback kills that program, so the signal is not one to repeat.
    pub fn claim_signal(&self, sent: Sent) -> bool {
        self.0.claim_signal(None, sent)
    }
}

impl OriginState {
    /// The pid that its commands are to find for the program: an adopted one's, while its proxy has that.
    pub(crate) fn pid_for_commands(&self) -> i32 {
        let launcher = std::process::id();
        let words = std::fs::read(format!("/proc/{}/cmdline", self.pid.0)).unwrap_or_default();
        let is_proxy = words.starts_with(format!("tessellate\0proxy\0{launcher}\0").as_bytes());
        if is_proxy { self.pid.0 } else { launcher as i32 }
    }

    /// What the program calls a real process.
    pub(crate) fn id_of(&self, pid: i32) -> Tid {
        let own = (pid == std::process::id() as i32).then_some(self.pid);
        own.or_else(|| self.running_sender(pid)).unwrap_or(Tid(pid))
    }

    /// Takes a command's signal for a forked child, whose placeholder would pass it on too late, or for
    /// a program that has lost its real process, and with it that pid.
    pub(crate) fn signal_by_old_pid(&self, pid: i32, sent: Sent) -> bool {
        let id = Tid(pid);
        if has_other_pids(sent.sender) || is_placeholder(sent.sender) {
            return false;
        }
        if pid == 0 {
            return match self.programs_group_of(sent.sender) {
                Some(group) => self.signal_group(Tid(-group.0), sent),
                None => {
                    Stat::of(sent.sender).is_some_and(|it| it.relatives()[1] == process_group().0)
                        && self.signal_old_group(sent)
                }
            };
        }
        if pid < 0 {
            let group = self.group_in_table(pid.saturating_neg(), sent.sender);
            return self.signal_group(Tid(-group.0), sent)
                || group == process_group() && self.signal_old_group(sent);
        }
        if self.table.lock().ran_ahead.contains_key(&id) {
            self.update(|table| table.signal_as_if_running(id, sent.signal));
        }
        if self.placeholder(id) == Some(pid) {
            let is_taken = sent.signal != 0
                && self
                    .table
                    .lock()
                    .processes
                    .get(&id)
                    .is_some_and(|it| it.fate.is_none() && it.held_by.is_none());
            if is_taken {
                self.mirror_continuation(id, sent.signal);
            }
            return is_taken && self.claim_signal(Some(id), sent);
        }
        if sent.signal != 0 && self.is_own_helper(pid) && !self.table.lock().is_guest(id) {
            return true;
        }
        let is_held = pid == std::process::id() as i32
            // Its program may run before the table has heard that it has started.
            || self.running_sender(pid) == Some(id)
            || self.reserved.lock().values().any(|it| it.pid == pid);
        if is_held || !self.table.lock().is_guest(id) {
            return false;
        }
        let child = (id != self.pid).then_some(id);
        if child.is_none() && self.has_program_gone() {
            return false;
        }
        if self.family.mark.is_on(pid) {
            self.halt_over_signal(format!(
                "a command signals process {pid}, and since a resume two of the job's have that \
                 pid: resume it again, which gives out other pids"
            ));
            return true;
        }
        sent.signal == 0 || self.claim_signal(child, sent)
    }

    /// The program's group, if that command is in it. To the kernel it is then in another.
    fn programs_group_of(&self, thread: i32) -> Option<Tid> {
        let real = Stat::of(thread)?.relatives()[1];
        if self.own_group() == Some(real) {
            return Some(self.pid);
        }
        (real == process_group().0).then_some(())?;
        let command = self.command_of(thread);
        let table = self.table.lock();
        (!is_left_behind(&table, command)).then_some(table.group)
    }

    /// After a resume, a command finds other numbers for the program's group: `$PPID`, and its own group's.
    fn group_in_table(&self, named: i32, sender: i32) -> Tid {
        let launcher = std::process::id() as i32;
        if self.pid.0 == launcher {
            return Tid(named);
        }
        let leads = self.table.lock().group == self.pid;
        if leads && (named == launcher || self.own_group() == Some(named)) {
            return self.pid;
        }
        let is_its_own = Stat::of(sender).is_some_and(|it| it.relatives()[1] == named);
        is_its_own.then(|| self.programs_group_of(sender)).flatten().unwrap_or(Tid(named))
    }

    /// The running command that this is, or descends from.
    fn command_of(&self, thread: i32) -> Option<Tid> {
        let mut line = std::iter::successors(status(thread).ok(), |it| status(it.ppid).ok());
        line.find_map(|it| self.running_sender(it.tgid))
    }

    /// Those by which the job knows a process, but which the kernel is free to give out.
    pub(crate) fn lost_pids(&self) -> Vec<i32> {
        let all = Vec::from_iter(self.table.lock().processes.keys().map(|it| it.0));
        let is_held =
            |&it: &i32| it as u32 == std::process::id() || self.placeholder(Tid(it)) == Some(it);
        all.into_iter().filter(|it| !is_held(it)).collect()
    }

    /// Takes a command's signal for a group of the table's. `id` is negative, as for `kill`.
    fn signal_group(&self, id: Tid, Sent { signal, code, sender, .. }: Sent) -> bool {
        let group = Tid(id.0.saturating_neg());
        let process = self.running_sender(sender).unwrap_or(Tid(sender));
        let (from, message) =
            (Caller { process, thread: process }, Message::Plain { signal, code });
        group != process_group()
            && self.update(|table| {
                is_known(table, from, id)
                    && tessellate_tasks::send(table, from, Target::Process(id), message, self)
                        .is_ok()
            })
    }

    /// Whether it only seems to descend from the program, as a local node does from the launcher.
    fn is_own_helper(&self, mut pid: i32) -> bool {
        let is_jobs = |pid| {
            self.family.mark.is_on(pid)
                || self.running_sender(pid).is_some()
                || self.reserved.lock().values().any(|it| it.pid == pid)
        };
        while !is_jobs(pid)
            && let Some(stat) = Stat::of(pid)
        {
            pid = stat.relatives()[0];
            if pid == std::process::id() as i32 {
                return true;
            }
        }
        false
    }

    /// Another process may have stopped a child's placeholder, of which we have yet to hear.
    fn mirror_continuation(&self, child: Tid, signal: i32) {
        if let Some(pid) = self.placeholder(child).filter(|_| signal == libc::SIGCONT) {
            let _ = kill(pid, signal);
        }
    }

    pub(super) fn may_lose_signals(&self) -> bool {
        self.files.rollback.iter().any(|it| it.host.settings.reset_connections)
    }

    /// Only a job that has gone back has cause to.
    pub(super) fn halt_over_signal(&self, why: String) {
        self.files.tracker().map(|it| it.halt(why));
    }

    pub(super) fn note_sender(&self, sender: Sender) {
        let mut senders = self.senders.lock();
        senders.retain(|it| it.pid != sender.pid && it.is_recent());
        senders.push(sender);
    }

    /// From a command's own descendant, which may have gone before its signal is heard.
    pub(crate) fn expect_signal(&self, pid: i32) {
        if self.running_sender(pid).is_none() {
            self.note_sender(Sender { pid, id: Tid(pid), ended: Some(Instant::now()) });
        }
    }

    pub(super) fn running_sender(&self, pid: i32) -> Option<Tid> {
        self.senders.lock().iter().find(|it| it.pid == pid && it.ended.is_none()).map(|it| it.id)
    }

    pub(super) fn note_silent(&self, pid: i32) {
        self.newborns.forget(pid);
        let mut senders = self.senders.lock();
        senders
            .iter_mut()
            .filter(|it| it.pid == pid)
            .for_each(|it| it.ended = Some(Instant::now()));
    }

    pub(super) fn claim_signal(&self, child: Option<Tid>, sent: Sent) -> bool {
        let sender = self.senders.lock().iter().rfind(|it| it.pid == sent.sender).copied();
        let sender = sender.filter(Sender::is_recent);
        if sender.is_none() && !self.family.mark.is_on(sent.sender) {
            return false;
        }
        self.update(|table| {
            let sent = Sent { sender: sender.map_or(sent.sender, |it| it.id.0), ..sent };
            table.post_from_outside(child.unwrap_or(table.job), sent)
        });
        true
    }
}

/// A command that was started before the program left the launcher's group stays where it was.
fn is_left_behind(table: &Table, command: Option<Tid>) -> bool {
    command.is_some_and(|it| table.group_and_session(it)[0] == process_group())
}

/// One is traced once it has tried a program. It ends itself and its children by `kill`.
fn is_placeholder(thread: i32) -> bool {
    let program = |of: &str| std::fs::read_link(format!("/proc/{of}/exe")).map_err(|it| it.kind());
    // We may have killed it meanwhile.
    [program("self"), Err(std::io::ErrorKind::NotFound)].contains(&program(&thread.to_string()))
}

fn has_other_pids(thread: i32) -> bool {
    let namespace = |of: &str| std::fs::read_link(format!("/proc/{of}/ns/pid")).ok();
    namespace(&thread.to_string()).zip(namespace("self")).is_some_and(|(its, ours)| its != ours)
}

/// Sends the guest's signal. Returns whether it was for its own process as a whole.
pub fn send(job: &OriginState, from: Caller, to: Target, message: Message) -> Result<bool, Errno> {
    if let Target::Process(id) = to
        && !is_known(&job.table.lock(), from, id)
    {
        if job.remains.has(id) {
            return Err(Errno::ESRCH);
        }
        job.remains.await_those_of(Tid(id.0.saturating_neg()));
    }
    log_if_outside(job, from, to, message)?;
    if let Target::Process(id) = to
        && job.table.lock().is_guest(id)
    {
        job.mirror_continuation(id, message.signal());
    }
    job.update(|table| tessellate_tasks::send(table, from, to, message, job))
}

impl RealProcesses for OriginState {
    fn placeholder(&self, child: Tid) -> Option<i32> {
        self.reserved.lock().get(&child).map(|it| it.pid)
    }

    fn commands_in_own_group(&self, table: &Table, group: Tid) -> Vec<i32> {
        let (launchers, own) = (process_group(), self.own_group());
        let is_old = table.has_left(group);
        let is_in = |&pid: &i32| match Stat::of(pid).map(|it| it.relatives()[1]) {
            real if is_old => {
                let is_in_new = |it| table.group_and_session(it)[0] == table.group;
                real == Some(group.0) && !self.command_of(pid).is_some_and(is_in_new)
            }
            Some(real) if real == launchers.0 => {
                group == launchers || !is_left_behind(table, self.command_of(pid))
            }
            real => real.is_some() && real == own,
        };
        self.family.mark.living().into_iter().flatten().filter(is_in).collect()
    }
}

/// A signal for a process outside the job cannot be unsent, any more than a socket's traffic.
fn log_if_outside(
    job: &OriginState,
    from: Caller,
    to: Target,
    message: Message,
) -> Result<(), Errno> {
    let (Some(tracker), Target::Process(id), Message::Plain { signal: signal @ 1.., .. }) =
        (job.files.tracker(), to, message)
    else {
        return Ok(());
    };
    let is_known = is_known(&job.table.lock(), from, id);
    let is_gone = || kill(id.0, 0).is_err_and(|it| Errno::from(it) == Errno::ESRCH);
    // A rollback kills a command's descendants, and a group's leader stands for its members.
    if is_known || job.family.mark.is_on(id.0.saturating_abs()) || is_gone() {
        return Ok(());
    }
    tracker.used_network(|| format!("has sent signal {signal} to process {}", id.0))
}
