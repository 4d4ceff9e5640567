//! Job control: stopping a process by a signal, and letting it go on.

use tessellate_linux::calls::{Caller, ChildEvent, Errand};
use tessellate_types::Tid;

use crate::table::{Process, Table};

impl Process {
    /// Whether the thread runs though the process is stopped, or the other way round.
    pub fn is_out_of_step(&self, thread: Tid) -> bool {
        self.stopped_by.is_some() != self.stopped_threads.contains(&thread)
    }
}

impl Table {
    pub fn stop(&mut self, id: Tid, signal: i32) {
        self.process(id).stopped_by = Some(signal);
        self.poke_all(id);
        if id == self.job {
            self.warn(&format!("the program is stopped by signal {signal}, until it gets SIGCONT"));
        }
    }

    pub fn go_on(&mut self, id: Tid) {
        if self.process(id).stopped_by.take().is_some() {
            self.poke_all(id);
            self.report(id, ChildEvent::Continued);
        }
    }

    /// What the caller must do before it takes any signal.
    pub fn errand_for(&mut self, Caller { process: id, thread }: Caller) -> Option<Errand> {
        let process = self.process(id);
        match process.stopped_by {
            None => {
                process.stopped_threads.remove(&thread);
                process.errands.remove(&thread)
            }
            // Or the whole job would be stopped with it.
            Some(_) if process.stops_job() => Some(Errand::Separate),
            Some(_) => {
                if process.stopped_threads.insert(thread) {
                    self.report_if_all_stopped(id);
                }
                Some(Errand::Stop)
            }
        }
    }

    pub fn report_if_all_stopped(&mut self, id: Tid) {
        let Process { stopped_by, stopped_threads, threads, .. } = self.process(id);
        if let Some(signal) = stopped_by.filter(|_| stopped_threads.len() == threads.len()) {
            self.report(id, ChildEvent::Stopped(signal));
        }
    }
}
