//! What the job does with its placeholders, as children change and epochs pass.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tessellate_linux::calls::Ending;
use tessellate_sys::child::Sent;
use tessellate_tasks::{Process, Table, process_group};
use tessellate_types::Tid;

use super::Placeholder;
use crate::{Host, OriginState};

impl OriginState {
    /// Leaves them for the next epoch, so that children keep their pids through a recovery.
    pub(crate) fn park_placeholders(&self) {
        let all = std::mem::take(&mut *self.reserved.lock());
        let Some(rollback) = &self.files.rollback else { return };
        for (id, placeholder) in all {
            *placeholder.owner.lock() = None;
            if !placeholder.is_used.load(Relaxed) && !self.is_dying(id) {
                rollback.host.placeholders.lock().insert(id, placeholder);
            }
        }
    }

    /// If so, the job's own `SIGKILL` for its group may have ended its placeholder, which is no news.
    pub(super) fn is_dying(&self, child: Tid) -> bool {
        self.table.lock().processes.get(&child).is_some_and(Process::is_dying)
    }

    /// Those of children that the checkpoint does not have are dropped, and those whose parents' are.
    pub(crate) fn take_placeholders(self: &Arc<OriginState>, host: &Host) {
        let parked = std::mem::take(&mut *host.placeholders.lock());
        let table = self.table.lock();
        let kept = Vec::from_iter(parked.iter().filter(|&(&id, _)| is_of_use(id, &parked, &table)));
        drop(table);
        for (&id, placeholder) in kept {
            self.reserved.lock().insert(id, placeholder.clone());
            *placeholder.owner.lock() = Some(Arc::downgrade(self));
            self.make_own_group();
            self.mirror_group(id);
        }
    }

    /// Lets go of what a child held outside the table. It has no `ending` if it has started a program.
    pub(crate) fn release(&self, child: Tid, ending: Option<Ending>) {
        let mut zombies = self.zombies.lock();
        let placeholder = self.reserved.lock().remove(&child);
        let zombie = placeholder.zip(ending).and_then(|(it, ending)| match ending {
            Ending::Exited(code) => it.bell.end(false, code.into()),
            Ending::Killed(signal) => it.bell.end(true, signal),
        });
        zombies.extend(zombie.map(|it| (child, it)));
        drop(zombies);
        self.files.exit(child);
    }

    pub(super) fn warn_of_lost_children(&self, id: Tid) {
        let table = self.table.lock();
        let is_real = |child| {
            self.reserved.lock().contains_key(child) || self.zombies.lock().contains_key(child)
        };
        let mut own = table.children.iter().filter(|(_, it)| it.parent == Some(id));
        if own.any(|(child, it)| it.real_pid.is_none() && !is_real(child)) {
            self.events.warn(
                "execve: a child's new program cannot wait for children from before a recovery or \
                 a resume",
            );
        }
    }

    pub(super) fn pass_on(&self, id: Tid, sent: Sent) {
        if !self.claim_signal(Some(id), sent) {
            self.events.child_signalled(id, sent);
        }
    }

    pub(crate) fn real_group_of(&self, id: Tid) -> i32 {
        let table = self.table.lock();
        let ([group, _], own) = (table.group_and_session(id), table.group);
        let started = table.children.get(&group).and_then(|leader| leader.real_pid);
        drop(table);
        match group == own {
            true => self.own_group().filter(|_| own == self.pid).unwrap_or(process_group().0),
            false => {
                started.or(self.reserved.lock().get(&group).map(|it| it.pid)).unwrap_or(group.0)
            }
        }
    }

    /// Puts a child's process in the group that the child is in, so that it gets that group's signals.
    pub(crate) fn mirror_group(&self, id: Tid) {
        let Some(placeholder) = self.reserved.lock().get(&id).cloned() else { return };
        let real = self.real_group_of(id);
        // A group in another session cannot be joined.
        if placeholder.bell.join_group(real).is_err() && real != process_group().0 {
            let _ = placeholder.bell.join_group(placeholder.pid);
        }
    }
}

fn is_of_use(id: Tid, parked: &HashMap<Tid, Arc<Placeholder>>, table: &Table) -> bool {
    let Some(own) = parked.get(&id).filter(|_| table.is_guest(id)) else { return false };
    let parent = table.living_parent(id);
    let has_parent = parent == table.job
        || is_of_use(parent, parked, table) && own.bell.is_child_of(&parked[&parent].bell);
    // If its thread has gone, so has its process.
    has_parent && Arc::strong_count(&own.owner) > 1
}
