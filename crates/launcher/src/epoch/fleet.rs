//! One epoch's workers. They are started and ended over the tree, and reached directly only where
//! that has broken.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use tessellate_net::{Credentials, Error, Membership};
use tessellate_node::{Claim, ENDING_PATIENCE, Processes, Tenancy};
use tessellate_types::{JobTime, NodeId, Span};

use super::Mishap;

/// How long to wait for a daemon's word that its worker is gone. It may be paused or cut off.
const DAEMON_PATIENCE: Duration = Duration::from_secs(3);
const LOOK: Duration = Duration::from_millis(5);

/// Dropping it ends them all. So does the death of this process.
pub struct Fleet {
    pub membership: Membership,
    pub workers: Vec<Processes>,
    /// Each node's host and address, for people.
    labels: Vec<String>,
    credentials: Credentials,
    claim: Claim,
    tenancies: BTreeMap<NodeId, Tenancy>,
    /// Those that have yet to be told to end.
    living: BTreeSet<NodeId>,
}

impl Fleet {
    pub fn start(
        membership: Membership,
        labels: Vec<String>,
        credentials: &Credentials,
        now: JobTime,
        inherited: Vec<Span>,
    ) -> Result<Fleet> {
        let claim = Claim::new(membership.clone(), now, inherited);
        let (heads, mut workers) = claim.start_children(credentials).map_err(|(node, why)| {
            let text = format!("cannot use {}: {why}", name(&labels, node));
            let accuser = Some(membership.tree().parent(node)).filter(|&it| it != NodeId::LAUNCHER);
            if membership.epoch.0 == 0 {
                anyhow!(text)
            } else {
                Mishap { accuser, ..Mishap::of(node, text) }.into()
            }
        })?;
        workers.sort_by_key(|worker| worker.node);
        let tenancies = heads.into_iter().map(|head| (head.node, head)).collect();
        let living = workers.iter().map(|worker| worker.node).collect();
        Ok(Fleet {
            membership,
            workers,
            labels,
            credentials: credentials.clone(),
            claim,
            tenancies,
            living,
        })
    }

    pub fn name(&self, node: NodeId) -> String {
        name(&self.labels, node)
    }

    /// Asks the daemon of a worker whose connection broke. `None` if the worker seems to live.
    pub fn cause_of_loss(&mut self, node: NodeId) -> Option<String> {
        match self.tenancy(node)?.await_end(DAEMON_PATIENCE) {
            Ok(ending) => Some(format!("its worker ended ({})", ending.how)),
            Err(Error::Closed | Error::Vacant) => Some("its daemon is gone".into()),
            Err(_) => None,
        }
    }

    /// Returns once no guest thread can be running: each worker is dead, or its lease has ended.
    /// Also names the nodes that never answered.
    pub fn put_down(mut self, leases_end: &[Instant]) -> Vec<NodeId> {
        let (mut doubtful, tree) = (self.end_all(), self.membership.tree());
        // Leases lapse below a silent node too, and those nodes are only now being asked.
        let time_to_answer = Instant::now() + ENDING_PATIENCE;
        doubtful.retain(|&node| {
            let mut end = leases_end[node.index()];
            end = if tree.depth(node) > 1 { end.max(time_to_answer) } else { end };
            let is_left = !self.is_gone_by(node, end);
            is_left.then(|| thread::sleep(end.saturating_duration_since(Instant::now())));
            self.tenancies.remove(&node).is_none_or(|it| !it.is_freeing()) && is_left
        });
        doubtful
    }

    /// Returns those that the tree does not confirm to be gone. They have been told directly.
    fn end_all(&mut self) -> Vec<NodeId> {
        let (mut left, tree) = (std::mem::take(&mut self.living), self.membership.tree());
        self.tenancies.values().for_each(Tenancy::end);
        let deadline = Instant::now() + ENDING_PATIENCE * tree.height(NodeId::LAUNCHER);
        for head in self.tenancies.values_mut().filter(|it| tree.height(it.node) > 0) {
            if let Ok(ending) = head.await_end(deadline.saturating_duration_since(Instant::now())) {
                ending.below.iter().for_each(|node| _ = left.remove(node));
            }
        }
        left.iter().for_each(|&node| self.tenancy(node).into_iter().for_each(|it| it.end()));
        left.into_iter().collect()
    }

    fn is_gone_by(&mut self, node: NodeId, deadline: Instant) -> bool {
        let left = deadline.saturating_duration_since(Instant::now());
        match self.tenancies.get_mut(&node).map(|it| it.await_end(left)) {
            Some(Ok(_) | Err(Error::Closed)) => true,
            // That is no proof, but nothing more will be heard, so the node is not called silent.
            Some(Err(Error::Vacant)) => {
                while !self.workers[node.index()].is_known_dead() && Instant::now() < deadline {
                    thread::sleep(LOOK);
                }
                true
            }
            _ => false,
        }
    }

    /// `None` if we have no descriptor or thread to spare.
    fn tenancy(&mut self, node: NodeId) -> Option<&mut Tenancy> {
        if !self.tenancies.contains_key(&node) {
            self.tenancies.insert(node, self.claim.rejoin(node, &self.credentials).ok()?);
        }
        self.tenancies.get_mut(&node)
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        let mut deadline = Instant::now() + DAEMON_PATIENCE;
        // A daemon that ends with the job cannot make the next one wait for the memory.
        for node in self.end_all() {
            while !self.is_gone_by(node, deadline)
                && self.tenancies.get(&node).is_some_and(Tenancy::is_freeing)
            {
                deadline = Instant::now() + DAEMON_PATIENCE;
            }
        }
    }
}

fn name(labels: &[String], node: NodeId) -> String {
    format!("{node} {}", labels[node.index()])
}
