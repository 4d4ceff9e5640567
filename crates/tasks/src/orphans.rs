//! Forked children that outlive the program. They cannot outlive the job, so that waits for them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_linux::calls::Ending;
use tessellate_types::JobTime;

use crate::patience::{LOOK, Patience, Verdict, WAITING};
use crate::signals::Queue;
use crate::table::{Fate, Process, Role, Table};

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename = "Vigil")]
pub struct GracePeriod {
    next_look: JobTime,
    pub patience: Patience,
    /// That of the last look.
    pub verdict: Verdict,
}

/// The real processes that the job has started, and all that they have started in their turn.
pub trait Descendants {
    fn cpu_time(&self) -> Duration;
    fn is_known_empty(&self) -> bool;
}

impl Process {
    /// It may be slow to go.
    pub fn is_dying(&self) -> bool {
        self.fate.is_some() || self.pending.signals().contains(libc::SIGKILL)
    }

    /// Only a signal that nobody has sent yet could make it go on.
    fn is_dormant(&self) -> bool {
        let is_paused = |(id, own): (_, &Queue)| self.paused.contains(id) && own.is_empty();
        self.threads.iter().all(is_paused)
            && self.pending.is_empty()
            && self.repeats.is_empty()
            && self.timers.is_empty()
    }
}

impl Table {
    /// Whether the job is to go on after the program has ended in this way.
    pub fn awaits_orphans(&self, ending: Ending) -> bool {
        matches!(ending, Ending::Exited(_)) && self.processes.len() > 1
    }

    /// For when the program's last thread has gone. `cpu` is what the job's threads have used.
    pub fn await_orphans(&mut self, now: JobTime, cpu: Duration) {
        let patience = Patience::new(self.has_succeeded(), self.cpu_time(cpu));
        self.grace = Some(GracePeriod { next_look: now + LOOK, patience, verdict: Verdict::Wait });
        self.semaphores.undo(self.job);
        self.send_death_signals(self.job, None);
        self.orphan_children(self.job);
    }

    /// That of the job's threads, of the runners that live, and of what those have waited for.
    pub fn cpu_time(&self, of_threads: Duration) -> Duration {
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
        family: &impl Descendants,
    ) -> Option<JobTime> {
        let GracePeriod { next_look, mut patience, .. } =
            self.grace.filter(|_| !self.is_finished)?;
        if self.processes.len() > 1 {
            if now < next_look {
                return Some(next_look);
            }
            if self.have_orphans_stopped_for_good(family) {
                self.finish_saved();
                return None;
            }
            // They may be waiting for commands.
            let verdict = patience.look(self.cpu_time(cpu) + family.cpu_time());
            self.grace = Some(GracePeriod { next_look: now + LOOK, patience, verdict });
            if verdict == Verdict::Wait {
                self.warn(WAITING);
                return Some(now + LOOK);
            }
        }
        self.finish_saved();
        None
    }

    /// They would do nothing more on Linux either, so to kill them loses nothing.
    fn have_orphans_stopped_for_good(&self, family: &impl Descendants) -> bool {
        self.processes.iter().all(|(&id, it)| id == self.job || it.is_dying() || it.is_dormant())
            && !self.has_running_child()
            && family.is_known_empty()
    }

    fn has_succeeded(&self) -> bool {
        matches!(self.processes[&self.job].fate, Some(Fate::Ends(Ending::Exited(0))))
    }
}
