//! The daemons that a launcher starts through `srun` or `ssh`.
//!
//! A store in the job's directory belongs to no machine. It is named as a local node's is, and a
//! later launcher has it served by whichever machine it has. All such stores are lost together, so the
//! second copy is in a *mirror*, on a host's own disk.

use std::collections::{BTreeMap, BTreeSet};
use std::env;
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tessellate_hosts::{Access, Crew, Daemon, Failure, Host, Shelf, Venue};
use tessellate_net::Credentials;
use tessellate_store::{Store, at_each};

use super::Name;
use super::local::{self, is_local};
use crate::state_files::StateFiles;
use crate::{Site, tell_user};

const KNOCK_PATIENCE: Duration = Duration::from_secs(5);
const MIRROR_PREFIX: &str = "the disk of ";
/// For a job whose hosts have no room for the second copy.
pub const OTHER_PLACES: &str = "give --store DIR to keep both copies on a disk that each node has, \
                                or --job-dir-is-replicated if the shared file system itself keeps \
                                everything on two machines";

pub struct Hired {
    crew: Crew,
    /// Those that answered, each with its own store's name.
    hosts: Vec<(Name, Host)>,
    shelves: BTreeMap<Name, Shelf>,
    addresses: BTreeMap<Name, String>,
    /// Second daemons, for stores in the job's directory whose own have stopped answering.
    stand_ins: BTreeMap<Name, String>,
    /// The mirror beside each store that has one. `None` if the job needs none.
    pub mirrors: Option<BTreeMap<Name, Name>>,
    /// Why these have no store on their own disks.
    pub store_failures: BTreeMap<Name, String>,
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
        let state = StateFiles::of_user().ok().map(|it| it.directory().to_owned());
        let places = [site.job_dir.clone().or_else(|| env::current_dir().ok()), state];
        let (access, signals) = (venue.access.clone(), site.stop_signals.clone());
        let mut crew = Crew::new(access, credentials, signals, places.into_iter().flatten())?;
        let job_dir = site.job_dir.clone().filter(|_| needs_stores);
        let place = |(number, host): (usize, &Host)| match (&venue.store, &job_dir) {
            (None, Some(job_dir)) => {
                let shelf = if venue.has_mirrors() { Shelf::Mirrored } else { Shelf::Shared };
                (local::name_of(number), shelf(job_dir.join(local::name_of(number)).into()))
            }
            (Some(disk), Some(_)) => (name_of(host), Shelf::own(disk.as_ref(), host)),
            (_, None) => (name_of(host), Shelf::None),
        };
        let (names, shelves): (Vec<_>, Vec<_>) = venue.hosts.iter().enumerate().map(place).unzip();
        let answers = crew.hire(&Vec::from_iter(venue.hosts.iter().zip(shelves.clone())))?;
        let shelves = names.iter().cloned().zip(shelves).collect();

        let (hosts, addresses, stand_ins, mirrors, store_failures) = Default::default();
        let mut hired =
            Hired { crew, hosts, shelves, addresses, stand_ins, mirrors, store_failures, job_dir };
        // An allocation still lists the nodes that it has lost.
        let can_do_without = (site.may_lack_hosts || matches!(venue.access, Access::Srun))
            && answers.iter().any(Result::is_ok);
        let (mut started, mut daemons) = (Vec::new(), Vec::new());
        for ((host, name), answer) in venue.hosts.iter().zip(names).zip(answers) {
            match answer {
                Ok(daemon) => {
                    hired.hosts.push((name.clone(), host.clone()));
                    hired.addresses.insert(name.clone(), daemon.address.clone());
                    hired
                        .store_failures
                        .extend(daemon.store_failure.clone().map(|why| (name.clone(), why)));
                    started.push(name);
                    daemons.push(daemon);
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
        if venue.has_mirrors() && hired.job_dir.is_some() {
            let found = hired.find_mirrors(&daemons);
            // One host takes no checkpoints, and a job that has lost hosts is better off going on.
            if started.len() > 1 && !site.may_lack_hosts {
                found?;
            }
        }
        Ok((hired, started))
    }

    /// Fails if there is none. `daemons` are in the order of the hosts.
    fn find_mirrors(&mut self, daemons: &[Daemon]) -> Result<()> {
        let (mirrors, mut lack) = (self.mirrors.insert(BTreeMap::new()), "");
        let daemons = Vec::from_iter(daemons);
        for ((name, host), daemon) in self.hosts.iter().zip(&daemons) {
            match daemon.mirror.as_ref().expect("it was ordered") {
                Ok(address) => drop(self.addresses.insert(mirror_of(host), address.clone())),
                Err(why) => lack = why,
            }
            mirrors.extend(daemon.mirror_among(&daemons).map(|_| (name.clone(), mirror_of(host))));
        }
        ensure!(
            !mirrors.is_empty(),
            "a checkpoint needs a second copy away from the job's directory, and no node has a disk \
             for that ({lack}): {OTHER_PLACES}"
        );
        Ok(())
    }

    /// Workers read from these too, so the launcher's loopback would not do.
    pub fn serve_the_rest(&mut self, is_wanted: impl Fn(&Name) -> bool) -> Result<()> {
        let Some(job_dir) = &self.job_dir else { return Ok(()) };
        let mut names = local::stores_in(job_dir)?;
        names.retain(|name| is_wanted(name) && !self.addresses.contains_key(name));
        let served = self.serve(names, &BTreeSet::new())?;
        self.addresses.extend(served);
        Ok(())
    }

    /// Has the hosts that are left serve the stores of the `absent`, if those are in the job's directory.
    pub fn stand_in_for(&mut self, absent: &BTreeSet<Name>) -> Result<bool> {
        let names =
            absent.iter().filter(|name| is_local(name) && self.addresses.contains_key(*name));
        let served = self.serve(names.cloned().collect(), absent)?;
        let has_helped = !served.is_empty();
        self.stand_ins.extend(served);
        Ok(has_helped)
    }

    /// Starts new daemons for those of the `wanted` whose machines are up and have none, as after a
    /// reset of the connection of their `srun` or `ssh`. Says whether any has started.
    pub fn replace_dead(&mut self, wanted: &[Name]) -> Result<bool> {
        let hosts = Vec::from_iter(self.hosts.iter().filter(|(name, _)| wanted.contains(name)));
        let addresses = Vec::from_iter(hosts.iter().map(|(name, _)| &self.addresses[name]));
        let are_dead = at_each(&addresses, refuses_calls);
        let dead = Vec::from_iter(hosts.into_iter().zip(are_dead).filter(|it| it.1).map(|it| it.0));
        let posts = dead.iter().map(|(name, host)| (host, self.shelves[name].clone()));
        let answers = self.crew.hire(&Vec::from_iter(posts))?;
        let mut started = Vec::new();
        for ((name, host), answer) in dead.into_iter().zip(answers) {
            let Ok(daemon) = answer else { continue };
            self.addresses.insert(name.clone(), daemon.address);
            self.addresses.extend(daemon.mirror.and_then(|it| Some((mirror_of(host), it.ok()?))));
            self.stand_ins.remove(name);
            started.push(&*host.name);
        }
        if !started.is_empty() {
            tell_user(format_args!("started new daemons on {}", started.join(", ")));
        }
        Ok(!started.is_empty())
    }

    pub fn stand_in(&self, name: &Name) -> Option<String> {
        self.stand_ins.get(name).cloned()
    }

    /// Starts daemons for those of `stores` that the job no longer uses, so that they can be emptied.
    /// Slurm would not let us on hosts that the job has left.
    pub fn recall_former_stores(&mut self, venue: &Venue, stores: &[&Name]) -> Result<()> {
        let formers = venue.former_hosts.iter().filter(|_| matches!(venue.access, Access::Ssh(_)));
        let posts = self.hosts.iter().map(|(_, host)| host).chain(formers).flat_map(|host| {
            let own = venue
                .store
                .iter()
                .map(move |disk| (name_of(host), (host, Shelf::own(disk.as_ref(), host))));
            own.chain([(mirror_of(host), (host, Shelf::Mirror))])
        });
        let (names, posts): (Vec<_>, Vec<_>) = posts
            .filter(|(name, _)| stores.contains(&name) && !self.addresses.contains_key(name))
            .unzip();
        let answers = self.crew.hire(&posts)?;
        self.addresses.extend(served(names.into_iter(), answers));
        Ok(())
    }

    /// The roll call will show whether enough have answered.
    fn serve(&mut self, names: Vec<Name>, absent: &BTreeSet<Name>) -> Result<Vec<(Name, String)>> {
        let Some(job_dir) = &self.job_dir else { return Ok(Vec::new()) };
        let shelves = names.iter().map(|name| Shelf::Shared(job_dir.join(name).into()));
        let is_up = |name: &Name| !absent.contains(name) && !self.stand_ins.contains_key(name);
        let hosts = self.hosts.iter().filter(|(name, _)| is_up(name)).map(|(_, host)| host).cycle();
        let answers = self.crew.hire(&Vec::from_iter(hosts.zip(shelves)))?;
        Ok(served(names.into_iter(), answers))
    }

    pub fn names(&self) -> impl Iterator<Item = &Name> {
        self.addresses.keys()
    }

    pub fn host(&self, name: &Name) -> Option<&str> {
        self.hosts.iter().find(|it| it.0 == *name).map(|it| &*it.1.name)
    }

    /// A drained host may be shut down, which sends its daemons `SIGTERM`.
    pub fn excuse(&self, name: &Name, is_excused: bool) {
        self.host(name).inspect(|host| self.crew.excuse(host, is_excused));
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

fn served(
    names: impl Iterator<Item = Name>,
    answers: Vec<Result<Daemon, Failure>>,
) -> Vec<(Name, String)> {
    names.zip(answers).filter_map(|(name, answer)| Some((name, answer.ok()?.address))).collect()
}

/// A machine that is down does not even refuse.
fn refuses_calls(address: &str) -> bool {
    let knock = |it| TcpStream::connect_timeout(&it, KNOCK_PATIENCE).map_err(|why| why.kind());
    let answers = Vec::from_iter(address.to_socket_addrs().into_iter().flatten().map(knock));
    answers.iter().all(Result::is_err)
        && answers.iter().any(|it| matches!(it, Err(ErrorKind::ConnectionRefused)))
}

fn name_of(host: &Host) -> Name {
    format!("host-{}", host.name)
}

fn mirror_of(host: &Host) -> Name {
    format!("{MIRROR_PREFIX}{}", host.name)
}

pub fn is_mirror(name: &str) -> bool {
    name.starts_with(MIRROR_PREFIX)
}
