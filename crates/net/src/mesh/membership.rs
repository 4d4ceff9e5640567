use serde::{Deserialize, Serialize};
use tessellate_types::{Epoch, JobId, NodeId, Tree};

use super::{Limits, SlowLink};

/// Who is in a job during one epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Membership {
    pub job: JobId,
    pub epoch: Epoch,
    /// Each node's `HOST:PORT`.
    pub addresses: Vec<String>,
    /// Only for nodes on the launcher's machine: it relies on their clocks being one.
    pub slow_link: Option<SlowLink>,
    pub limits: Limits,
    /// The job keeps checkpoints, so it is worth waiting for.
    pub is_durable: bool,
}

/// Names one worker, among all that a node may run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seat {
    pub job: JobId,
    pub epoch: Epoch,
    pub node: NodeId,
}

impl Membership {
    pub fn tree(&self) -> Tree {
        Tree::new(self.addresses.len() as u16, self.limits.fan_out)
    }

    pub fn seat(&self, node: NodeId) -> Seat {
        Seat { job: self.job, epoch: self.epoch, node }
    }
}
