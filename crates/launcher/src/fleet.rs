//! A job's processes: a worker on every node, and the daemons too if they are local.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tessellate_net::{Credentials, Error, Membership, monotonic_now};
use tessellate_node::{LocalDaemon, Tenancy};
use tessellate_types::{Epoch, JobId, NodeId};

use crate::scratch::{Scratch, store_of};
use crate::{Nodes, cores};

const DIALS_AT_ONCE: usize = 64;
/// How long to wait for a daemon's word that its worker is gone. It may be paused or cut off.
const DAEMON_PATIENCE: Duration = Duration::from_secs(3);

/// Dropping it ends them all. So does the death of this process.
pub struct Fleet {
    pub membership: Membership,
    pub workers: Vec<Tenancy>,
    _daemons: Vec<LocalDaemon>,
    _scratch: Option<Scratch>,
}

impl Fleet {
    /// Local daemons last no longer than the calling thread.
    pub fn start(
        nodes: &Nodes,
        credentials: &Credentials,
        job_dir: Option<&Path>,
    ) -> Result<Fleet> {
        let mut scratch = None;
        let (daemons, addresses, slow_link) = match nodes {
            Nodes::Hosts(addresses) => (Vec::new(), addresses.clone(), None),
            Nodes::Local { count, cores_each, slow_link } => {
                let shares = cores::share_out(count.get().into(), *cores_each)?;
                let stores = match job_dir {
                    Some(job_dir) => job_dir,
                    None => scratch
                        .insert(Scratch::new().context("cannot make a temporary directory")?)
                        .path(),
                };
                let daemons = NodeId::all(count.get()).zip(&shares).map(|(node, cores)| {
                    LocalDaemon::start(credentials, cores, &store_of(stores, node))
                });
                let daemons = daemons.collect::<Result<Vec<_>>>()?;
                let addresses = daemons.iter().map(|daemon| daemon.address.to_string()).collect();
                (daemons, addresses, *slow_link)
            }
        };
        let job = JobId(rand::random());
        let membership = Membership { job, epoch: Epoch(0), addresses, slow_link };
        let workers = start_workers(&membership, credentials)?;
        Ok(Fleet { membership, workers, _daemons: daemons, _scratch: scratch })
    }

    pub fn name(&self, node: NodeId) -> String {
        name(&self.membership, node)
    }

    /// Asks the daemon of a worker whose connection broke. `symptom` stands if it does not know.
    pub fn cause_of_loss(&mut self, node: NodeId, symptom: String) -> String {
        match self.workers[node.index()].await_end(DAEMON_PATIENCE) {
            Ok(how) => format!("its worker ended ({how})"),
            Err(Error::Closed) => "its daemon is gone".into(),
            Err(_) => symptom,
        }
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

fn start_workers(membership: &Membership, credentials: &Credentials) -> Result<Vec<Tenancy>> {
    let start = |&node: &NodeId| {
        Tenancy::begin(node, membership, credentials, monotonic_now())
            .with_context(|| format!("cannot use {}", name(membership, node)))
    };
    let nodes: Vec<_> = NodeId::all(membership.addresses.len().try_into()?).collect();
    thread::scope(|scope| {
        let dialers: Vec<_> = nodes
            .chunks(nodes.len().div_ceil(DIALS_AT_ONCE))
            .map(|some| scope.spawn(|| some.iter().map(start).collect::<Result<Vec<_>>>()))
            .collect();
        let mut workers = Vec::new();
        for dialer in dialers {
            workers.extend(dialer.join().expect("a panic ends the process")?);
        }
        Ok(workers)
    })
}
