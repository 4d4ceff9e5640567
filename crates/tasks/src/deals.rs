//! Dealing thread ids to a node, and hearing later what became of them.

use std::collections::BTreeSet;

use tessellate_linux::Errno;
use tessellate_linux::calls::{Caller, Deal, Turnover};
use tessellate_types::Tid;

use crate::table::{Notice, Table};

const IDS_PER_DEAL: usize = 256;

impl Table {
    /// Only while a new thread inherits nothing that the node cannot know, and no exit can be the last.
    /// `residents` must have all threads, since one on another node would not hear of a birth in time.
    pub fn deal(&mut self, residents: Option<Vec<Tid>>, most: u32) -> Result<Deal, Errno> {
        let (process, residents) = (&self.processes[&self.job], residents.map(BTreeSet::from_iter));
        let is_plain = self.processes.len() == 1
            && !self.is_finished
            && process.main == self.job
            && process.threads.contains_key(&self.job)
            && process.fate.is_none()
            && process.survivor.is_none()
            && process.stopped_by.is_none()
            && process.pending.is_empty()
            && process.timers.is_empty()
            && process.affinities.values().all(Vec::is_empty);
        let is_gathered =
            residents.is_none_or(|it| process.threads.keys().all(|id| it.contains(id)));
        let (main, threads) = (process.main, process.threads.len());
        // Other threads may be made meanwhile, in the usual way.
        if !is_plain || !is_gathered || threads + 2 * IDS_PER_DEAL > most as usize {
            return Err(Errno::EAGAIN);
        }
        let ids = (0..IDS_PER_DEAL).map(|_| self.fresh_thread_id()).collect();
        let main = Caller { process: self.job, thread: main };
        Ok(Deal { ids, main, made: self.threads_made, threads })
    }

    pub fn hear_of(&mut self, event: Turnover) {
        let process = self.job;
        match event {
            Turnover::Born { thread, maker } => {
                let born = self.add_thread(Caller { process, thread: maker }, thread);
                // It remembers that it may use every core.
                self.process(process).affinities.entry(thread).or_default();
                if !born.pending.is_empty() {
                    self.outbox.push(Notice::Poke(thread));
                }
            }
            Turnover::Exited { thread, code } => self.begin_exit(Caller { process, thread }, code),
            Turnover::Gone => assert!(!self.end_exit(process), "the main thread outlasts a deal"),
        }
    }
}
