//! Forked children that outlive the program. They cannot outlive the job, so that waits for them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_linux::Interrupted;
use tessellate_linux::calls::Ending;
use tessellate_protocol::loan::Scope;
use tessellate_types::{JobTime, OWN_FAILURE};

use super::family::Family;
use super::patience::{CUT_OFF, LOOK, Patience, Verdict, WAITING};
use super::table::{Fate, Process, Role, Table};
use crate::Job;

/// How long they may be idle. It is longer while there are commands, which they may be waiting for.
const MOST_IDLE: Duration = LOOK;
const MOST_IDLE_WITH_COMMANDS: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Vigil {
    next_look: JobTime,
    pub(super) patience: Patience,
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

    /// Ends the job when they have ended, gone idle or run out of time. Returns when to look again.
    pub fn watch_orphans(
        &mut self,
        now: JobTime,
        cpu: Duration,
        family: &Family,
    ) -> Option<JobTime> {
        let Vigil { next_look, mut patience } = self.vigil.filter(|_| !self.is_finished)?;
        if self.processes.len() > 1 {
            if now < next_look {
                return Some(next_look);
            }
            let (cpu, most_idle) = match self.has_running_child() {
                true => (self.cpu_time(cpu) + family.cpu_time(), MOST_IDLE_WITH_COMMANDS),
                false => (self.cpu_time(cpu), MOST_IDLE),
            };
            let verdict = patience.look(cpu, most_idle);
            self.vigil = Some(Vigil { next_look: now + LOOK, patience });
            match verdict {
                Verdict::Wait => {
                    self.warn(WAITING);
                    return Some(now + LOOK);
                }
                Verdict::OutOfTime if self.has_succeeded() => {
                    self.warn(CUT_OFF);
                    self.process(self.job).fate = Some(Fate::Ends(Ending::Exited(OWN_FAILURE)));
                }
                Verdict::OutOfTime | Verdict::Idle => {}
            }
        }
        self.finish_saved();
        None
    }

    fn has_succeeded(&self) -> bool {
        matches!(self.processes[&self.job].fate, Some(Fate::Ends(Ending::Exited(0))))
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
            let (now, cpu) = (self.events.now(), table.cpu_time(self.usage().cpu));
            let patience = Patience::new(table.has_succeeded(), cpu);
            table.vigil = Some(Vigil { next_look: now + LOOK, patience });
            table.semaphores.undo(self.pid);
            table.send_death_signals(self.pid, None);
            table.orphan_children(self.pid);
        });
        Ok(())
    }
}
