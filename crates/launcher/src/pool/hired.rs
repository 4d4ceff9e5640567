//! The daemons that a launcher starts through `srun` or `ssh`.
//!
//! A store in the job's directory belongs to no machine. It is named as a local node's is, and a
//! later launcher has it served by whichever machine it has.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use tessellate_hosts::{Access, Crew, Failure, Host, Shelf, Venue};
use tessellate_net::Credentials;
use tessellate_store::Store;

use super::Name;
use super::local::{self, is_local};
use crate::{Site, tell_user};

pub struct Hired {
    crew: Crew,
    /// Those that answered, each with its own store's name.
    hosts: Vec<(Name, Host)>,
    addresses: BTreeMap<Name, String>,
    job_dir: Option<PathBuf>,
}

impl Hired {
    /// Also returns their names, in the order of their hosts.
    pub fn start(
        venue: &Venue,
        credentials: Credentials,
        site: &Site,
        needs_stores: bool,
    ) -> Result<(Hired, Vec<Name>)> {
        let mut crew = Crew::new(venue.access.clone(), credentials, site.stop_signals.clone())?;
        let job_dir = site.job_dir.clone().filter(|_| needs_stores);
        let place = |(number, host): (usize, &Host)| match (&venue.store, &job_dir) {
            (None, Some(job_dir)) => (local::name_of(number), shared(job_dir, number)),
            (Some(disk), Some(_)) => {
                (format!("host-{}", host.name), Shelf::own(disk.as_ref(), host))
            }
            (_, None) => (format!("host-{}", host.name), Shelf::None),
        };
        let (names, shelves): (Vec<_>, Vec<_>) = venue.hosts.iter().enumerate().map(place).unzip();
        let answers = crew.hire(&Vec::from_iter(venue.hosts.iter().zip(shelves)))?;

        let mut hired = Hired { crew, hosts: Vec::new(), addresses: BTreeMap::new(), job_dir };
        // An allocation still lists the nodes that it has lost.
        let can_do_without =
            matches!(venue.access, Access::Srun) && answers.iter().any(Result::is_ok);
        let mut started = Vec::new();
        for ((host, name), answer) in venue.hosts.iter().zip(names).zip(answers) {
            match answer {
                Ok(address) => {
                    hired.hosts.push((name.clone(), host.clone()));
                    hired.addresses.insert(name.clone(), address);
                    started.push(name);
                }
                Err(Failure::Absent(why)) if can_do_without => {
                    tell_user(format_args!("warning: going without {}: {why}", host.name));
                }
                Err(Failure::Absent(why)) => {
                    bail!("cannot reach {}: bring it up, or leave it out ({why})", host.name)
                }
                Err(Failure::Unfit(why)) => bail!("cannot use {}: {why}", host.name),
            }
        }
        hired.check_addresses(&started)?;
        Ok((hired, started))
    }

    /// Workers read from these too, so the launcher's loopback would not do.
    pub fn serve_the_rest(&mut self, is_wanted: impl Fn(&Name) -> bool) -> Result<()> {
        let Some(job_dir) = &self.job_dir else { return Ok(()) };
        let mut names = local::stores_in(job_dir)?;
        names.retain(|name| is_wanted(name) && !self.addresses.contains_key(name));
        let shelves = names.iter().map(|name| Shelf::Shared(job_dir.join(name).into()));
        let hosts = self.hosts.iter().map(|(_, host)| host).cycle();
        let answers = self.crew.hire(&Vec::from_iter(hosts.zip(shelves)))?;
        // The roll call will show whether enough have answered.
        let served = names.into_iter().zip(answers).filter_map(|(name, it)| Some((name, it.ok()?)));
        self.addresses.extend(served);
        Ok(())
    }

    pub fn names(&self) -> impl Iterator<Item = &Name> {
        self.addresses.keys()
    }

    pub fn host(&self, name: &Name) -> Option<&str> {
        self.hosts.iter().find(|it| it.0 == *name).map(|it| &*it.1.name)
    }

    pub fn address(&self, name: &Name) -> Option<String> {
        self.addresses.get(name).cloned()
    }

    /// Ends the daemons, and removes their stores from the job's directory.
    pub fn clean(self) {
        drop(self.crew);
        let Some(job_dir) = self.job_dir else { return };
        let shared = self.addresses.keys().filter(|name| is_local(name));
        shared.for_each(|name| Store::demolish(&job_dir.join(name)));
    }

    fn check_addresses(&self, names: &[Name]) -> Result<()> {
        let is_loopback = |name: &Name| {
            self.addresses[name].parse::<SocketAddr>().is_ok_and(|it| it.ip().is_loopback())
        };
        if let Some(place) = names.iter().position(is_loopback) {
            ensure!(
                names.iter().all(is_loopback),
                "the other nodes cannot reach {} on loopback: give it address=IP in the host file",
                self.hosts[place].1.name
            );
        }
        Ok(())
    }
}

fn shared(job_dir: &Path, number: usize) -> Shelf {
    Shelf::Shared(job_dir.join(local::name_of(number)).into())
}
