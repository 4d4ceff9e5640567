//! Sees when each worker's threads run, by reading the ledger's pulse counters out of its memory.
//! That asks nothing of the runtime, and works as well on a node that is cut off.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;

use super::Job;
use crate::history::{Event, now};
use crate::shell::sleep;

const INTERVAL_S: f64 = 0.01;

struct Worker {
    epoch: u64,
    node: String,
    memory: Option<File>,
    /// By address: the last value read, and a time before it was.
    readings: HashMap<u64, (u64, f64)>,
    /// As in [`Event::Ran`].
    ran: Option<(f64, f64)>,
}

impl Worker {
    fn read(&mut self, address: u64) {
        let (before, mut bytes) = (now(), [0; 8]);
        // It fails if the page is not on this node. Once a trustee has the memory, such a page has zeroes.
        let is_read =
            self.memory.as_ref().is_some_and(|it| it.read_exact_at(&mut bytes, address).is_ok());
        if !is_read || bytes == [0; 8] {
            self.readings.remove(&address);
            return;
        }
        let value = u64::from_ne_bytes(bytes);
        if let Some((old, then)) = self.readings.insert(address, (value, before))
            && old != value
        {
            self.ran = Some((self.ran.map_or_else(now, |(by, _)| by), then));
        }
    }
}

pub fn watch(job: &Job) {
    let mut workers: HashMap<u32, Worker> = HashMap::new();
    while !job.is_closed() {
        let status = job.status.lock().clone();
        for node in status.nodes.iter().filter(|_| status.is_running()) {
            let Some(&pid) = node.pids.get(1) else { continue };
            workers.entry(pid).or_insert_with(|| Worker {
                epoch: status.epoch,
                node: node.address.clone(),
                memory: File::open(format!("/proc/{pid}/mem")).ok(),
                readings: HashMap::new(),
                ran: None,
            });
        }
        for address in job.pulses.lock().clone() {
            workers.values_mut().for_each(|worker| worker.read(address));
        }
        sleep(INTERVAL_S);
    }
    for Worker { epoch, node, ran, .. } in workers.into_values() {
        if let Some((by, after)) = ran {
            job.history.note(Event::Ran { epoch, node, by, after });
        }
    }
}
