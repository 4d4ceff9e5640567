use serde::Deserialize;

use super::Job;
use crate::history::Event;
use crate::shell::sleep;

/// A paused launcher never answers.
const PATIENCE_S: f64 = 1.0;

/// From `tessellate status --json`.
#[derive(Clone, Default, Deserialize)]
pub struct Status {
    pub state: String,
    pub epoch: u64,
    pub launcher_pid: u32,
    pub nodes: Vec<Node>,
}

#[derive(Clone, Deserialize)]
pub struct Node {
    pub address: String,
    /// The daemon's, then the worker's.
    pub pids: Vec<u32>,
    pub guest_bytes: u64,
}

impl Status {
    pub fn is_running(&self) -> bool {
        self.state == "running"
    }

    pub fn members(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.address.clone()).collect()
    }
}

impl Job {
    pub fn refresh_status(&self) -> Option<Status> {
        let answer = self.ask("status", &["--json"], PATIENCE_S).ok()?;
        let status: Status = serde_json::from_str(&answer).expect("the status has changed shape");
        let mut known = self.status.lock();
        // Two askers' answers can cross.
        if status.epoch < known.epoch {
            return Some(status);
        }
        if (&status.state, status.epoch) != (&known.state, known.epoch) {
            let (state, epoch) = (status.state.clone(), status.epoch);
            self.history.note(Event::Status { state, epoch, members: status.members() });
        }
        *known = status.clone();
        Some(status)
    }
}

pub fn watch(job: &Job) {
    while !job.is_closed() {
        job.refresh_status();
        sleep(0.2);
    }
}
