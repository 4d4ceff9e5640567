//! Forked children that outlive the program. They cannot outlive the job, so that waits for them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_linux::Interrupted;
use tessellate_linux::calls::Ending;
use tessellate_protocol::loan::Scope;
use tessellate_types::JobTime;

use super::family::Family;
use super::table::{Fate, Process, Role, Table};
use crate::Job;

/// They are killed once they have done next to nothing for this long. A watchdog may never end.
const QUIET: Duration = Duration::from_secs(5);
const LEAST_WORK: Duration = Duration::from_millis(250);
/// How many times as long they have while they wait for commands, such as `sleep` in a loop.
const QUIETS_WITH_COMMANDS: u32 = 6;

/// When they are next looked at, and their CPU time when they last were.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Vigil {
    until: JobTime,
    cpu: Duration,
    /// How often in a row they have been found idle. No checkpoint is taken meanwhile.
    #[serde(skip)]
    quiets: u32,
}

impl Table {
    /// Whether the job is to go on after the program has ended in this way.
    pub fn awaits_orphans(&self, ending: Ending) -> bool {
        matches!(ending, Ending::Exited(_)) && self.processes.len() > 1
    }

    /// That of the job's threads, of the runners that live, and of what those have waited for.
    fn cpu_time(&self, of_threads: Duration) -> Duration {
        let of_runner = |process: &Process| match &process.role {
            Role::Separate(layout) => {
                layout.cpu_time + process.children_cpu.user + process.children_cpu.system
            }
            Role::Job | Role::Played { .. } => Duration::ZERO,
        };
        of_threads + self.processes.values().map(of_runner).sum()
    }

    /// Ends the job when they have ended or gone quiet. Returns when to look again.
    pub fn watch_orphans(
        &mut self,
        now: JobTime,
        cpu: Duration,
        family: &Family,
    ) -> Option<JobTime> {
        let vigil = self.vigil.filter(|_| !self.is_finished)?;
        let is_any_left = self.processes.len() > 1;
        if is_any_left && now < vigil.until {
            return Some(vigil.until);
        }
        let mut commands = self.children.values().filter(|child| child.running_pid().is_some());
        let (cpu, most_quiets) = match commands.any(|it| it.parent.is_some()) {
            true => (self.cpu_time(cpu) + family.cpu_time(), QUIETS_WITH_COMMANDS),
            false => (self.cpu_time(cpu), 1),
        };
        let quiets = if cpu.abs_diff(vigil.cpu) >= LEAST_WORK { 0 } else { vigil.quiets + 1 };
        if !is_any_left || quiets >= most_quiets {
            self.finish_saved();
            return None;
        }
        self.warn("the program has ended, but its forked children are still at work: waiting");
        Some(self.vigil.insert(Vigil { until: now + QUIET, cpu, quiets }).until)
    }
}

impl Job {
    /// For when the program's last thread has gone, and again for one that was playing a child then.
    pub(super) fn end_program(&self) -> Result<(), Interrupted> {
        let table = self.table.lock();
        let fate = table.processes[&self.pid].fate;
        let goes_on = matches!(fate, Some(Fate::Ends(ending)) if table.awaits_orphans(ending));
        drop(table);
        if !goes_on {
            self.update(Table::finish_saved);
            return Ok(());
        }
        let _embargo = self.files.loans.embargo(Scope::Everything)?;
        self.files.close_every_descriptor(self.pid);
        self.update(|table| {
            let (until, cpu) = (self.events.now() + QUIET, table.cpu_time(self.usage().cpu));
            table.vigil = Some(Vigil { until, cpu, quiets: 0 });
            table.semaphores.undo(self.pid);
            table.send_death_signals(self.pid, None);
            table.orphan_children(self.pid);
        });
        Ok(())
    }
}
