//! What the guest's process takes over from the launcher's.

use std::io;
use std::path::Path;

use rustix::process;
use rustix::rand::{GetRandomFlags, getrandom};
use tessellate_linux::Errno;
use tessellate_linux::calls::{Caller, Description, SigSet, TimerId};
use tessellate_sys::process::Stat;
use tessellate_types::{Tid, Usage};

use crate::adopted::AdoptedProcess;
use crate::signals::Pending;
use crate::table::Table;
use crate::timers::Timer;

pub fn first_table(job: Tid, program: &Path) -> Table {
    let limits = tessellate_sys::limits::of_process(0);
    let mut table = Table::new(job, process::getuid().as_raw(), ignored_signals(), limits);
    [_, table.group, table.session] = relatives();
    table.process(job).name_after(program);
    table
}

/// Its threads keep their ids, which mutexes and the C library's records hold.
pub fn adopted_table(adopted: AdoptedProcess) -> Table {
    let uid = process::getuid().as_raw();
    let mut table = Table::new(adopted.pid, uid, SigSet::EMPTY, adopted.limits);
    (table.group, table.session) = (adopted.group, adopted.session);
    table.has_proxy = true;
    table.semaphores.left_behind = adopted.semaphores;
    let process = table.process(adopted.pid);
    process.children_cpu = adopted.children_cpu;
    process.affinities.extend(adopted.affinities);
    for (thread, name) in adopted.threads {
        process.threads.insert(thread, Default::default());
        process.swap_name(thread, Some(&name));
    }
    for (signal, action) in (1..).zip(adopted.actions) {
        process.set_action(signal, action);
    }
    process.timers.insert(TimerId::Alarm, Timer::alarm_at(adopted.alarm));
    for (thread, info) in adopted.pending {
        table.post(adopted.pid, thread, Pending::new(info, None)).expect("Linux had room for it");
    }
    table
}

/// Those that the launcher was started with, as by `nohup`.
pub fn ignored_signals() -> SigSet {
    SigSet(tessellate_sys::first_signals::ignored())
}

/// The parent, process group and session. Each is zero if it is outside our pid namespace, which
/// `rustix` cannot represent.
fn relatives() -> [Tid; 3] {
    Stat::of("self").map(|it| it.relatives()).unwrap_or_default().map(Tid)
}

pub fn effective_ids() -> [u32; 2] {
    [process::geteuid().as_raw(), process::getegid().as_raw()]
}

pub fn process_group() -> Tid {
    relatives()[1]
}

impl Table {
    /// An orphan is told of `init`, which is what many a watchdog waits for.
    pub fn parent_of(&self, id: Tid) -> Tid {
        match self.children.get(&id) {
            Some(child) => child.parent.or(child.real_parent).unwrap_or(Tid(1)),
            None => {
                let proxy = self.has_proxy.then(|| Stat::of(self.job.0)).flatten();
                proxy.map_or_else(|| relatives()[0], |it| Tid(it.relatives()[0]))
            }
        }
    }
}

pub fn describe(table: &Table, caller: Caller, usage: Usage) -> Box<Description> {
    let own = &table.processes[&caller.process];
    let [group, session] = table.group_and_session(caller.process);
    let names = rustix::system::uname();
    Box::new(Description {
        uids: [process::getuid().as_raw(), process::geteuid().as_raw()],
        gids: [process::getgid().as_raw(), process::getegid().as_raw()],
        groups: process::getgroups().iter().flatten().map(|group| group.as_raw()).collect(),
        parent: table.parent_of(caller.process),
        group,
        session,
        threads: own.threads.len() as u32,
        resident_bytes: usage.dirty_bytes(),
        children_cpu: own.children_cpu,
        system_names: [
            names.sysname(),
            names.nodename(),
            names.release(),
            names.version(),
            names.machine(),
            names.domainname(),
        ]
        .map(|name| name.to_bytes().to_vec()),
    })
}

pub fn random(len: u32) -> Result<Vec<u8>, Errno> {
    let mut bytes = vec![0; len as usize];
    let mut filled = 0;
    while filled < bytes.len() {
        let fill = || getrandom(&mut bytes[filled..], GetRandomFlags::empty());
        filled += rustix::io::retry_on_intr(fill).map_err(io::Error::from)?;
    }
    Ok(bytes)
}
