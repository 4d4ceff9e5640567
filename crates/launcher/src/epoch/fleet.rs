//! One epoch's workers.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use tessellate_net::{Credentials, Error, Membership};
use tessellate_node::Tenancy;
use tessellate_types::{JobTime, NodeId};

use super::Mishap;

const DIALS_AT_ONCE: usize = 64;
/// How long to wait for a daemon's word that its worker is gone. It may be paused or cut off.
const DAEMON_PATIENCE: Duration = Duration::from_secs(3);

/// Dropping it ends them all. So does the death of this process.
pub struct Fleet {
    pub membership: Membership,
    pub workers: Vec<Tenancy>,
}

impl Fleet {
    pub fn start(membership: Membership, credentials: &Credentials, now: JobTime) -> Result<Fleet> {
        let start = |&node: &NodeId| {
            Tenancy::begin(node, &membership, credentials, now).map_err(|error| {
                let text = format!("cannot use {}: {error}", name(&membership, node));
                if membership.epoch.0 == 0 { anyhow!(text) } else { Mishap::of(node, text).into() }
            })
        };
        let nodes: Vec<_> = NodeId::all(membership.addresses.len().try_into()?).collect();
        let workers = thread::scope(|scope| {
            let dialers: Vec<_> = nodes
                .chunks(nodes.len().div_ceil(DIALS_AT_ONCE))
                .map(|some| scope.spawn(|| some.iter().map(start).collect::<Result<Vec<_>>>()))
                .collect();
            let join = |dialer: thread::ScopedJoinHandle<_>| {
                dialer.join().expect("a panic ends the process")
            };
            dialers.into_iter().map(join).collect::<Result<Vec<Vec<_>>>>()
        })?;
        Ok(Fleet { workers: workers.into_iter().flatten().collect(), membership })
    }

    pub fn name(&self, node: NodeId) -> String {
        name(&self.membership, node)
    }

    /// Asks the daemon of a worker whose connection broke. `None` if the worker seems to live.
    pub fn cause_of_loss(&mut self, node: NodeId) -> Option<String> {
        match self.workers[node.index()].await_end(DAEMON_PATIENCE) {
            Ok(how) => Some(format!("its worker ended ({how})")),
            Err(Error::Closed) => Some("its daemon is gone".into()),
            Err(_) => None,
        }
    }

    /// Returns once no guest thread can be running: each worker is dead, or its lease has ended.
    /// Also names the nodes that never answered.
    pub fn put_down(mut self, leases_end: &[Instant]) -> Vec<NodeId> {
        self.workers.iter().for_each(Tenancy::end);
        let mut silent = Vec::new();
        for ((node, mut worker), end) in (0..).zip(self.workers.drain(..)).zip(leases_end) {
            let left = || end.saturating_duration_since(Instant::now());
            if !matches!(worker.await_end(left()), Ok(_) | Err(Error::Closed)) {
                thread::sleep(left());
                silent.push(NodeId(node));
            }
        }
        silent
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.workers.iter().for_each(Tenancy::end);
        let deadline = Instant::now() + DAEMON_PATIENCE;
        for worker in &mut self.workers {
            let _ = worker.await_end(deadline.saturating_duration_since(Instant::now()));
        }
    }
}

fn name(membership: &Membership, node: NodeId) -> String {
    format!("{node} ({})", membership.addresses[node.index()])
}
