//! Finds whom a signal is for: the job, a child, or some other process of the launching machine.

use tessellate_linux::Errno;
use tessellate_linux::calls::{Caller, Message, SigInfo, Target};
use tessellate_sys::child::kill;
use tessellate_types::Tid;

use super::signals::Pending;
use super::table::{Notice, Table};

pub fn send(table: &mut Table, from: Caller, to: Target, message: Message) -> Result<(), Errno> {
    let (process, thread) = match to {
        Target::Process(id) if table.processes.contains_key(&id) => (id, None),
        Target::Process(id) => return send_outside(table, id, message),
        Target::Thread { process, thread } => {
            let meant = table.processes.iter().filter(|(id, _)| process.is_none_or(|p| p == **id));
            let mut found = meant.filter_map(|(&id, it)| Some((id, it.find_thread(id, thread)?)));
            found.next().map(|(id, thread)| (id, Some(thread))).ok_or(Errno::ESRCH)?
        }
    };
    let info = match message {
        _ if message.signal() == 0 => return Ok(()),
        Message::Queued(info) => info,
        Message::Plain { signal, code } => {
            SigInfo::from_process(signal, code, from.process, table.uid)
        }
    };
    table.post(process, thread, Pending::new(info, None))?;
    table.outbox.retain(|notice| !matches!(notice, Notice::Poke(id) if *id == from.thread));
    Ok(())
}

/// The table is locked meanwhile, so a child's pid cannot be freed and reused.
fn send_outside(table: &mut Table, id: Tid, message: Message) -> Result<(), Errno> {
    let group = table.group;
    let mut refuse = |what: &str| {
        table.warn(&format!("kill: a signal {what} is not supported"));
        Err(Errno::EPERM)
    };
    let Message::Plain { signal, .. } = message else {
        return refuse("with a value, for another process,");
    };
    // These would reach the launcher, and local nodes, as well as the program.
    if [0, -1, -group.0, -super::host::process_group().0].contains(&id.0) {
        return refuse("for the program's own process group, or for all processes,");
    }
    match table.children.get(&Tid(id.0.saturating_abs())) {
        Some(child) if !child.is_real => Ok(()), // It has ended, and its pid may be another's.
        _ => Ok(kill(id.0, signal)?),
    }
}
