//! How long a thread may play a forked child before it is separated.

use std::time::{Duration, Instant};

use tessellate_linux::Interrupted;
use tessellate_linux::calls::Fd;
use tessellate_tasks::{Fate, Process, Role};
use tessellate_types::Tid;

use crate::cancel::Cancel;
use crate::{Origin, OriginState};

/// After each step of a loop that closes every descriptor, which is a sure sign of `execve`.
const SWEEP_PATIENCE: Duration = Duration::from_secs(1);
/// A child's old threads may have been stopped by something that waits for their memory to go.
pub(super) const BURIAL_PATIENCE: Duration = Duration::from_secs(10);
/// Nobody tells of an `execve` that has failed.
const BURIAL_LOOK: Duration = Duration::from_millis(20);

impl Origin {
    /// Whether a thread is of a child that has memory of its own.
    pub fn is_childs(&self, thread: Tid) -> bool {
        let table = self.0.table.lock();
        let mut children =
            table.processes.values().filter(|it| matches!(it.role, Role::Separate(_)));
        children.any(|it| it.threads.contains_key(&thread))
    }
}

impl OriginState {
    /// The heartbeats may not have told yet of what was filled just before the fork.
    pub(super) fn has_room_for_copy(&self, table: &tessellate_tasks::Table) -> bool {
        let is_played = |id: &Tid| table.processes.get(id).is_some_and(Process::stops_job);
        let at_fork = self.last_fork.lock().filter(|it| is_played(&it.0)).map_or(0, |it| it.1);
        2 * self.usage().dirty_bytes().max(at_fork) < self.room_bytes()
    }

    /// On Linux that has gone before anybody can learn that the child has a new program.
    pub(super) fn await_old_memory(&self, cancel: &Cancel) -> Result<(), Interrupted> {
        let is_starting =
            |id| self.senders.lock().iter().any(|it| it.id == id && it.ended.is_none());
        let lingers = |(&id, it): (&Tid, &Process)| {
            matches!(it.role, Role::Separate(_))
                && (matches!(it.fate, Some(Fate::Replaced)) || is_starting(id))
        };
        let (mut table, began) = (self.table.lock(), Instant::now());
        while table.processes.iter().any(lingers) && began.elapsed() < BURIAL_PATIENCE {
            cancel.check()?;
            self.table_changed.wait_for(&mut table, BURIAL_LOOK);
        }
        Ok(())
    }

    /// The timers of a child that stops the job stand still during its `call`.
    pub(crate) fn pausing_timers<T>(&self, child: Tid, call: impl FnOnce() -> T) -> T {
        let begin = |it: &mut Process| {
            (it.stops_job() && !it.is_in_call).then(|| it.begin_pause(self.events.now()))
        };
        if child == self.pid
            || self.table.lock().processes.get_mut(&child).and_then(begin).is_none()
        {
            return call();
        }
        let result = call();
        self.update(|table| {
            table.processes.get_mut(&child).map(|it| it.end_pause(self.events.now()))
        });
        result
    }

    /// For when a child closes a descriptor, or looks at its flags.
    pub(crate) fn note_sweep(&self, child: Tid, fd: Fd) {
        let mut table = self.table.lock();
        let role = table.processes.get_mut(&child).map(|process| &mut process.role);
        if let Some(Role::Played { deadline: Some(deadline), swept, .. }) = role
            && fd.0 > *swept
        {
            (*deadline, *swept) = ((*deadline).max(self.events.now() + SWEEP_PATIENCE), fd.0);
        }
    }
}
