//! Finds whom a signal is for: the job, a child, or some other process of the launching machine.

use std::collections::BTreeSet;

use rustix::process::{Pid, getpgid};
use tessellate_linux::Errno;
use tessellate_linux::calls::{CANNOT_SEND, Caller, Message, SigInfo, Target};
use tessellate_sys::child::kill;
use tessellate_types::Tid;

use crate::signals::Pending;
use crate::table::{Fate, Notice, Table};

/// What the table does not know of the job's real processes.
pub trait RealProcesses {
    /// The pid of a forked child's placeholder.
    fn placeholder(&self, child: Tid) -> Option<i32>;
    /// Those of the commands and all their descendants that are in `group`, which is the program's or
    /// the one that it has left.
    fn commands_in_own_group(&self, table: &Table, group: Tid) -> Vec<i32>;
}

/// Returns whether it was for the sender's own process as a whole.
pub fn send(
    table: &mut Table,
    from: Caller,
    mut to: Target,
    message: Message,
    real: &dyn RealProcesses,
) -> Result<bool, Errno> {
    if let Target::Process(Tid(id @ ..=0)) = to {
        return send_to_group(table, from, id, message, real).map(|()| false);
    }
    if let Target::Process(id) = &mut to {
        *id = process_named(table, *id);
    }
    send_to(table, from, to, message)?;
    Ok(matches!(to, Target::Process(id) if id == from.process))
}

/// `kill` takes the id of any thread for its process.
pub(crate) fn process_named(table: &Table, id: Tid) -> Tid {
    let mut all = table.processes.iter().filter(|_| !table.children.contains_key(&id));
    all.find(|&(&own, it)| it.find_thread(own, id).is_some()).map_or(id, |(&own, _)| own)
}

fn send_to(table: &mut Table, from: Caller, to: Target, message: Message) -> Result<(), Errno> {
    let (process, thread) = match to {
        Target::Process(id) if id == table.job && table.grace.is_some() => {
            return Err(Errno::ESRCH);
        }
        Target::Process(id) if table.is_guest(id) => (id, None),
        Target::Process(id) => return send_outside(table, id, message),
        Target::Thread { process, thread } => {
            let meant = table.processes.iter().filter(|(id, _)| process.is_none_or(|p| p == **id));
            let mut found = meant.filter_map(|(&id, it)| Some((id, it.find_thread(id, thread)?)));
            found.next().map(|(id, thread)| (id, Some(thread))).ok_or(Errno::ESRCH)?
        }
    };
    post(table, from, process, thread, message)?;
    // A signal for another process may bring one back, as `SIGCONT` does `SIGCHLD`.
    if process == from.process {
        table.outbox.retain(|notice| !matches!(notice, Notice::Poke(id) if *id == from.thread));
    }
    Ok(())
}

/// Whether `send` deals with that target by itself, and passes nothing to a stranger.
pub fn is_known(table: &Table, from: Caller, id: Tid) -> bool {
    let id = process_named(table, id);
    match id.0 {
        1.. => id == table.job || table.is_guest(id) || table.children.contains_key(&id),
        _ => {
            let group = group_named(table, from, id.0);
            group == Tid(1)
                || is_launchers(table, group)
                || table.children.values().any(|child| child.group == group)
        }
    }
}

fn post(
    table: &mut Table,
    from: Caller,
    process: Tid,
    thread: Option<Tid>,
    message: Message,
) -> Result<(), Errno> {
    let info = match message {
        _ if message.signal() == 0 => return Ok(()),
        Message::Queued(info) => info,
        Message::Plain { signal, code } => {
            SigInfo::from_process(signal, code, from.process, table.uid)
        }
    };
    table.post(process, thread, Pending::new(info, None))
}

/// `id` is as for `kill`. The table reaches the forked members, and the kernel all others, whom we
/// may not know. A placeholder is in the real group too, but what it gets from us is not passed on.
fn send_to_group(
    table: &mut Table,
    from: Caller,
    id: i32,
    message: Message,
    real: &dyn RealProcesses,
) -> Result<(), Errno> {
    let group = group_named(table, from, id);
    if group == Tid(1) {
        return Err(CANNOT_SEND);
    }
    let members = table.children.iter().filter(|(_, child)| child.group == group);
    let members = Vec::from_iter(members.map(|(&member, _)| member));
    members.iter().for_each(|&it| table.signal_as_if_running(it, message.signal()));
    if is_launchers(table, group) {
        // The kernel would also reach the launcher and its nodes.
        for pid in real.commands_in_own_group(table, group) {
            let _ = send_real(pid, message);
        }
        // A command's signal for the old group has been given to the others.
        if table.is_guest(from.process) || !table.has_left(group) {
            table.warn(
                "kill: a signal for the program's own group reaches only the job's processes",
            );
        }
        let program = (table.grace.is_none() && !table.has_left(group)).then_some(table.job);
        return post_to_forked(table, from, members.into_iter().chain(program), message, real);
    }
    let pid_of = |id| table.children.get(&id)?.real_pid.or_else(|| real.placeholder(id));
    if members.is_empty() {
        return send_real(-pid_of(group).unwrap_or(group.0), message);
    }
    // After a resume a group has another real id, and its own may be a stranger's.
    let theirs = members.iter().filter_map(|&id| getpgid(Pid::from_raw(pid_of(id)?)).ok());
    let mut groups = BTreeSet::from_iter(theirs.map(|it| it.as_raw_pid()));
    if let Some(only) = pid_of(group).or(groups.get(&group.0).copied()) {
        groups = [only].into();
    }
    groups.remove(&crate::host::process_group().0);
    for group in groups {
        match send_real(-group, message) {
            Ok(()) | Err(Errno::ESRCH) => {}
            failed => return failed,
        }
    }
    post_to_forked(table, from, members.into_iter(), message, real)
}

fn post_to_forked(
    table: &mut Table,
    from: Caller,
    members: impl Iterator<Item = Tid>,
    message: Message,
    real: &dyn RealProcesses,
) -> Result<(), Errno> {
    let forked = Vec::from_iter(members.filter(|&it| table.is_guest(it)));
    forked.into_iter().try_for_each(|member| {
        if let Some(pid) = real.placeholder(member).filter(|_| message.signal() == libc::SIGSTOP) {
            let _ = kill(pid, libc::SIGCONT);
        }
        post(table, from, member, None, message)
    })
}

fn group_named(table: &Table, from: Caller, id: i32) -> Tid {
    let [own, _] = table.group_and_session(from.process);
    if id == 0 { own } else { Tid(id.saturating_neg()) }
}

/// To the kernel the program stays in that, even if it has asked to lead one.
fn is_launchers(table: &Table, group: Tid) -> bool {
    [table.group, crate::host::process_group()].contains(&group)
}

/// The table is locked meanwhile, so a child's pid cannot be freed and reused.
fn send_outside(table: &mut Table, id: Tid, message: Message) -> Result<(), Errno> {
    table.signal_as_if_running(id, message.signal());
    match table.children.get(&id).map_or(Some(id.0), |child| child.real_pid) {
        Some(pid) => send_real(pid, message),
        None => Ok(()), // It has ended, and its pid may be another's.
    }
}

fn send_real(pid: i32, message: Message) -> Result<(), Errno> {
    match message {
        Message::Plain { signal, .. } => Ok(kill(pid, signal)?),
        Message::Queued(info) => {
            kill(pid, 0)?;
            if info.signal == 0 { Ok(()) } else { Err(CANNOT_SEND) }
        }
    }
}

impl Table {
    /// Whether the program has left that group, which is its own or the launcher's. After a resume the
    /// launcher's otherwise stands for its own.
    pub fn has_left(&self, group: Tid) -> bool {
        let is_first_launcher = self.job.0 as u32 == std::process::id();
        group != self.group
            && (is_first_launcher || self.children.values().any(|it| it.group == group))
    }

    /// Whether its signals are kept here, and not by the kernel.
    pub fn is_guest(&self, id: Tid) -> bool {
        self.processes.get(&id).is_some_and(|it| !matches!(it.fate, Some(Fate::Replaced)))
    }
}
