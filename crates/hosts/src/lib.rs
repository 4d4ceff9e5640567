//! Finds a job's machines, and starts a daemon on each that lasts only as long as the launcher.
//!
//! ```text
//! launcher --pipes--> srun or ssh --> `tessellate hired-node`
//! launcher --> pbs_tmrsh, blaunch or qrsh --> `tessellate hired-node`, which calls back
//! ```
//!
//! - [`slurm`] and `batch` read an allocation, and `hostfile` a list. A [`Search`] of any gives a [`Venue`].
//! - A [`Crew`] is the daemons that a launcher has started there, and [`serve_hired`] is each of them.
//! - A launcher inside a container has both done by an agent outside.
//! - A [`guard`] keeps the batch script from succeeding past a run that has not finished.
//!
//! Once a daemon has told its address, it is like any other. This crate knows nothing of epochs.

mod agent;
mod batch;
mod callback;
mod crew;
pub mod guard;
mod hired;
mod hostfile;
mod hostlist;
mod interface;
mod mirror;
mod munge;
mod orders;
mod proof;
mod session;
pub mod slurm;
mod ssh;

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

pub use agent::{serve_agent, start_agent, use_agent};
pub use batch::Scheduler;
pub use crew::{Crew, Failure};
pub use hired::serve_hired;
pub use interface::Interface;
pub use mirror::is_here;
pub use orders::{Daemon, Shelf};

/// Whether this process is in a job of any scheduler that we know.
pub fn is_in_allocation() -> bool {
    slurm::is_in_allocation() || Scheduler::current().is_some()
}

pub fn allocation_has_several_nodes() -> bool {
    slurm::has_several_nodes() || batch::allocation().is_ok_and(|it| it.is_some())
}

/// The scheduler's name for the job that this process is in.
pub fn job_id() -> Option<String> {
    std::env::var("SLURM_JOB_ID").ok().or_else(|| Scheduler::current()?.job_id())
}

/// The files that the scheduler opened for that job's output.
pub fn scheduler_logs() -> Vec<PathBuf> {
    [slurm::logs(), Scheduler::current().map(Scheduler::logs).unwrap_or_default()].concat()
}

fn own_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into()
}

/// Where to look for machines.
#[derive(Serialize, Deserialize)]
pub enum Search {
    Allocation,
    /// `ssh` is a command, as a shell would read it.
    Hostfile {
        path: OsString,
        ssh: String,
    },
}

impl Search {
    /// `None` if there is no allocation.
    pub fn run(self) -> Result<Option<Venue>> {
        match agent::Agent::connect()? {
            Some(agent) => agent.find(self),
            None => self.here(),
        }
    }

    fn here(self) -> Result<Option<Venue>> {
        match self {
            Search::Allocation if slurm::is_in_allocation() => slurm::allocation(),
            Search::Allocation => batch::allocation(),
            Search::Hostfile { path, ssh } => ssh::venue(path.as_ref(), &ssh).map(Some),
        }
    }
}

/// Machines on which the launcher may start daemons.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Venue {
    pub access: Access,
    pub hosts: Vec<Host>,
    /// So many of them, the last, are used only when others are lost.
    pub spares: usize,
    /// What every one of them is sure to allow the job, if there is a limit.
    pub memory_bytes: Option<u64>,
    /// A directory on each one's own disk for checkpoints, instead of the job's directory.
    pub store: Option<OsString>,
    /// The user says that the file system with the job's directory keeps all on two machines.
    pub is_job_dir_replicated: bool,
    /// Those that the job has left, whose own disks may still hold something of it.
    pub former_hosts: Vec<Host>,
    /// The names of all that the job has had, in the order that the user or the scheduler gave them.
    pub listed: Vec<String>,
}

impl Venue {
    fn new(access: Access, hosts: Vec<Host>, memory_bytes: Option<u64>) -> Venue {
        let (spares, store, is_job_dir_replicated, former_hosts, listed) = Default::default();
        Venue {
            access,
            hosts,
            spares,
            memory_bytes,
            store,
            is_job_dir_replicated,
            former_hosts,
            listed,
        }
    }

    /// This machine alone. Its disk can have the second copy of what is in a directory on another.
    pub fn here() -> Venue {
        let host = Host { name: own_name(), address: Some("127.0.0.1".into()), ..Host::default() };
        Venue::new(Access::Here, vec![host], None)
    }

    /// Whether one copy is in the job's directory, and the other on the hosts' own disks.
    pub fn has_mirrors(&self) -> bool {
        self.store.is_none() && !self.is_job_dir_replicated
    }

    /// Makes spares of the last `count` hosts, and of those that are `named`.
    pub fn set_aside(&mut self, count: usize, named: &[String]) -> Result<()> {
        let mut spares = Vec::new();
        self.listed = self.hosts.iter().map(|host| host.name.clone()).collect();
        for name in std::collections::BTreeSet::from_iter(named) {
            spares.push(match self.hosts.iter().position(|host| host.name == *name) {
                Some(place) => self.hosts.remove(place),
                None => self.newcomer(name)?,
            });
        }
        ensure!(count < self.hosts.len(), "all of the machines would be spares");
        self.spares = count + spares.len();
        self.hosts.extend(spares);
        Ok(())
    }

    /// A host that is to join, written as in a host file. It uses the others' network.
    pub fn newcomer(&self, line: &str) -> Result<Host> {
        ensure!(
            matches!(self.access, Access::Ssh(_)),
            "{line} is not in the allocation, and a scheduler adds no node to one: stop the job with \
             SIGTERM, and run it again on more nodes"
        );
        let Ok([host]) = <[Host; 1]>::try_from(hostfile::parse_line(line)?) else {
            bail!("name one host")
        };
        let interface = self.hosts.iter().find_map(|it| it.interface.clone());
        Ok(Host { interface: interface.filter(|_| host.address.is_none()), ..host })
    }

    /// An address that the user wrote in the host file stands. One that a scheduler gave does not.
    pub fn choose_network(&mut self, interface: &Interface) {
        let is_given = !matches!(self.access, Access::Ssh(_));
        for host in self.hosts.iter_mut().filter(|host| is_given || host.address.is_none()) {
            host.interface = Some(interface.clone());
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Access {
    Srun,
    /// The program and its first arguments.
    Ssh(Vec<String>),
    Batch(Scheduler),
    /// The one host is whichever machine the launcher is on.
    Here,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// As `srun` or `ssh` knows it.
    pub name: String,
    /// Where the others reach it. By default, where ssh did.
    pub address: Option<String>,
    /// Takes the place of `address`.
    pub interface: Option<Interface>,
    pub cores: Option<usize>,
    /// What its scheduler allows the job there.
    pub memory_bytes: Option<u64>,
    /// What it counts as, for the two copies of a checkpoint. By default, its kernel.
    pub machine: Option<String>,
    /// Such as its rack. The two copies go to different ones. By default, its switch in Slurm's topology.
    pub domain: Option<String>,
}

impl Host {
    fn is_this_machine(&self) -> bool {
        let is_short_for = |short: &str, long: &str| long.split('.').next() == Some(short);
        let own = own_name();
        own == self.name || is_short_for(&own, &self.name) || is_short_for(&self.name, &own)
    }
}
