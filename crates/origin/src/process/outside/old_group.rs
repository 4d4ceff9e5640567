//! A command's signal for the launcher's group, once the program has left that.
//!
//! The kernel would give it to the launcher too, which could not tell it from one for the program.

use tessellate_linux::calls::{Caller, Message, Target};
use tessellate_sys::child::{Sent, kill};
use tessellate_sys::process::{Stat, status};
use tessellate_tasks::process_group;
use tessellate_types::Tid;

use crate::OriginState;

impl OriginState {
    /// Sends it to each of the other members. Returns whether it has.
    pub(super) fn signal_old_group(&self, Sent { signal, code, sender, .. }: Sent) -> bool {
        let group = process_group();
        let (has_left, leads) = {
            let table = self.table.lock();
            (table.has_left(group), table.group == self.pid)
        };
        // A resume may give the launcher its old pid in a new group, which stands for the program's.
        let is_old = has_left && (leads || self.programs_group_of(sender).is_none());
        // `kill` cannot name the groups 0 and 1.
        if signal == 0 || group.0 <= 1 || !is_old || !has_our_rights(sender) {
            return false;
        }
        // First, since the job may end of it.
        for pid in self.strangers_in(group) {
            let _ = kill(pid, signal);
        }
        let process = self.running_sender(sender).unwrap_or(Tid(sender));
        let (from, to) = (Caller { process, thread: process }, Target::Process(Tid(-group.0)));
        let message = Message::Plain { signal, code };
        // As for the kernel, a member that cannot take it is no failure.
        let _ = self.update(|table| tessellate_tasks::send(table, from, to, message, self));
        true
    }

    /// Those that are neither the job's nor the launcher's, such as the script that started it.
    fn strangers_in(&self, group: Tid) -> Vec<i32> {
        let launcher = std::process::id() as i32;
        let parent = |&pid: &i32| Some(Stat::of(pid)?.relatives()[0]);
        let is_stranger = |&pid: &i32| {
            Stat::of(pid).is_some_and(|it| it.relatives()[1] == group.0)
                && !self.family.mark.is_on(pid)
                && std::iter::successors(Some(pid), parent).all(|it| it != launcher)
        };
        let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
        entries.filter_map(|it| it.file_name().to_str()?.parse().ok()).filter(is_stranger).collect()
    }
}

/// Otherwise we might reach a process that it may not, or miss one.
fn has_our_rights(thread: i32) -> bool {
    let rights = |of| status(of).ok().map(|it| (it.ruid, it.euid, it.capeff));
    rights(thread).is_some_and(|its| Some(its) == rights(std::process::id() as i32))
}
