//! The daemons that a launcher starts through `srun` or `ssh`.
//!
//! A store in the job's directory belongs to no machine. It is named as a local node's is, and a
//! later launcher has it served by whichever machine it has. All such stores are lost together, so the
//! second copy is in a *mirror*, on a host's own disk.

use std::collections::{BTreeMap, BTreeSet};
use std::env;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use tessellate_hosts::{Access, Crew, Daemon, Failure, Host, Shelf, Venue};
use tessellate_net::Credentials;
use tessellate_store::Store;

use super::local;
use super::post::Starter;
use crate::job_dir::is_local;
use crate::options::Name;
use crate::state_files::StateFiles;
use crate::{Site, tell_user};

const MIRROR_PREFIX: &str = "the disk of ";
const OWN_PREFIX: &str = "host-";
/// For a job whose hosts have no room for the second copy.
pub const OTHER_PLACES: &str = "give --store DIR to keep both copies on a disk that each node has, \
                                or --job-dir-is-replicated if the shared file system itself keeps \
                                everything on two machines";

pub struct Hired {
    crew: Crew,
    new_crew: Arc<dyn Fn() -> Result<Crew> + Send + Sync>,
    /// Each with its own store's name.
    hosts: Vec<(Name, Host)>,
    shelves: BTreeMap<Name, Shelf>,
    /// The last of each host that has had one.
    pub daemons: BTreeMap<Name, Daemon>,
    /// Those of the daemons and their mirrors, and of stores that no host of ours has for its own.
    addresses: BTreeMap<Name, String>,
    /// Second daemons, for stores in the job's directory whose own have stopped answering.
    stand_ins: BTreeMap<Name, String>,
    /// The mirror beside each store that has one. `None` if the job needs none.
    pub mirrors: Option<BTreeMap<Name, Name>>,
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
        let new_crew = Arc::new(move || {
            let places = places.iter().flatten().cloned();
            Crew::new(access.clone(), credentials.clone(), signals.clone(), places)
        });
        let (crew, job_dir) = (new_crew()?, site.job_dir.clone().filter(|_| needs_stores));
        let mirrors = (venue.has_mirrors() && job_dir.is_some()).then(BTreeMap::new);
        let (hosts, shelves, daemons, addresses, stand_ins) = Default::default();
        let mut hired = Hired {
            crew,
            new_crew,
            hosts,
            shelves,
            daemons,
            addresses,
            stand_ins,
            mirrors,
            job_dir,
        };
        let add = |(number, host)| hired.add(venue, host, local::name_of(number));
        let names = Vec::from_iter(venue.hosts.iter().enumerate().map(add));
        let posts = hired.hosts.iter().map(|(name, host)| (host, hired.shelves[name].clone()));
        let answers = hired.crew.hire(&Vec::from_iter(posts))?;

        // An allocation still lists the nodes that it has lost.
        let answered = answers.iter().flatten().count();
        let can_do_without = (site.may_lack_hosts || matches!(venue.access, Access::Srun))
            && answered > 0
            || answered + venue.spares >= names.len();
        let mut started = Vec::new();
        for ((host, name), answer) in venue.hosts.iter().zip(&names).zip(answers) {
            match answer {
                Ok(daemon) => {
                    hired.take_on(name, daemon);
                    started.push(name.clone());
                }
                Err(Failure::Absent(why)) if can_do_without => {
                    tell_user(format_args!("warning: going without {}: {why}", host.name));
                }
                Err(Failure::Unfit(why)) if can_do_without && site.may_lack_hosts => {
                    tell_user(format_args!("warning: going without {}: {why}", host.name));
                }
                Err(Failure::Absent(why)) => {
                    bail!("cannot reach {}: bring it up, or leave it out ({why})", host.name)
                }
                Err(Failure::Unfit(why)) => bail!("cannot use {}: {why}", host.name),
            }
        }
        hired.check_addresses(&started)?;
        // One host may do without checkpoints, and a job that has lost hosts is better off going on.
        if started.len() > 1 && !site.may_lack_hosts {
            hired.check_mirrors()?;
        }
        Ok((hired, names))
    }

    /// `store` is the name that it has if its store is in the job's directory.
    fn add(&mut self, venue: &Venue, host: &Host, store: Name) -> Name {
        let (shelf, name) = match (&venue.store, &self.job_dir) {
            (None, Some(job_dir)) => {
                let shelf = if venue.has_mirrors() { Shelf::Mirrored } else { Shelf::Shared };
                (shelf(job_dir.join(&store).into()), store)
            }
            (Some(disk), Some(_)) => (Shelf::own(disk.as_ref(), host), name_of(host)),
            (_, None) => (Shelf::None, name_of(host)),
        };
        self.hosts.push((name.clone(), host.clone()));
        self.shelves.insert(name.clone(), shelf);
        name
    }

    /// The node on this host. If there is none, it makes one that has no daemon yet. One that has
    /// failed to join is given the new settings.
    pub fn enlist(&mut self, venue: &Venue, host: &str) -> Result<Name> {
        let is_named = |it: &&mut (Name, Host)| host.split_whitespace().next() == Some(&it.1.name);
        if let Some((name, known)) = self.hosts.iter_mut().find(is_named) {
            if !self.daemons.contains_key(name) && !venue.hosts.contains(known) {
                *known = venue.newcomer(host)?;
            }
            return Ok(name.clone());
        }
        let taken = local::stores_in(self.job_dir.as_ref().expect("it takes checkpoints"))?;
        let is_free = |name: &Name| !taken.contains(name) && !self.shelves.contains_key(name);
        let store = (0..).map(local::name_of).find(is_free).expect("there is no last number");
        Ok(self.add(venue, &venue.newcomer(host)?, store))
    }

    pub fn starter(&self, name: &Name) -> Starter {
        let (host, shelf) =
            (self.host(name).expect("it is ours").clone(), self.shelves[name].clone());
        let (new_crew, mut kept) = (self.new_crew.clone(), None);
        Box::new(move || {
            match kept.insert(new_crew()?).hire(&[(&host, shelf.clone())])?.remove(0) {
                Ok(daemon) => Ok(daemon),
                Err(Failure::Absent(why) | Failure::Unfit(why)) => bail!(why),
            }
        })
    }

    /// The host's name, if its daemon listens wherever that leads.
    pub fn name_to_look_up(&self, name: &Name) -> Option<String> {
        let host = self.host(name).filter(|it| it.address.is_none() && it.interface.is_none());
        host.map(|it| it.name.clone())
    }

    /// From now on, this is the node's daemon.
    pub fn take_on(&mut self, name: &Name, daemon: Daemon) {
        let mirror = mirror_of(&self.host(name).expect("it is ours").name);
        self.addresses.insert(name.clone(), daemon.address.clone());
        self.addresses.extend(daemon.mirror.clone().and_then(|it| Some((mirror, it.ok()?))));
        self.stand_ins.remove(name);
        self.daemons.insert(name.clone(), daemon);

        let all = Vec::from_iter(self.daemons.values());
        let beside = |(name, host): &(Name, Host)| {
            self.daemons
                .get(name)
                .filter(|it| self.hosts.len() > 1 || !it.has_job_dir)?
                .mirror_among(&all)
                .map(|_| (name.clone(), mirror_of(&host.name)))
        };
        if let Some(mirrors) = &mut self.mirrors {
            *mirrors = self.hosts.iter().filter_map(beside).collect();
        }
    }

    fn check_mirrors(&self) -> Result<()> {
        let lack =
            self.daemons.values().find_map(|it| it.mirror.clone()?.err()).unwrap_or_default();
        ensure!(
            self.mirrors.as_ref().is_none_or(|mirrors| !mirrors.is_empty()),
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
        for (name, address) in self.serve(names, &BTreeSet::new())? {
            match self.shelves.contains_key(&name) {
                true => self.stand_ins.insert(name, address),
                false => self.addresses.insert(name, address),
            };
        }
        Ok(())
    }

    /// Has the hosts that are left serve the stores of the `absent`, if those are in the job's directory.
    pub fn stand_in_for(&mut self, absent: &BTreeSet<Name>) -> Result<bool> {
        let names = absent.iter().filter(|name| is_local(name) && self.address(name).is_some());
        let served = self.serve(names.cloned().collect(), absent)?;
        let has_helped = !served.is_empty();
        self.stand_ins.extend(served);
        Ok(has_helped)
    }

    pub fn stand_in(&self, name: &Name) -> Option<String> {
        self.stand_ins.get(name).cloned()
    }

    /// Starts daemons for those of `stores` that the job no longer uses, so that they can be emptied.
    /// Slurm would not let us on hosts that the job has left.
    pub fn recall_former_stores(&mut self, venue: &Venue, stores: &[&Name]) -> Result<()> {
        let formers = venue.former_hosts.iter().filter(|_| matches!(venue.access, Access::Ssh(_)));
        let hosts = Vec::from_iter(self.started().map(|it| it.1.clone()));
        let posts = hosts.iter().chain(formers).flat_map(|host| {
            let own = venue
                .store
                .iter()
                .map(move |disk| (name_of(host), (host, Shelf::own(disk.as_ref(), host))));
            own.chain([(mirror_of(&host.name), (host, Shelf::Mirror))])
        });
        let (names, posts): (Vec<_>, Vec<_>) = posts
            .filter(|(name, _)| stores.contains(&name) && !self.addresses.contains_key(name))
            .unzip();
        let answers = self.crew.hire(&posts)?;
        self.addresses.extend(served(names.into_iter(), answers));
        Ok(())
    }

    /// Returns those that had one.
    pub fn forget_addresses<'a>(&mut self, stores: &[&'a Name]) -> Vec<&'a Name> {
        stores.iter().copied().filter(|name| self.addresses.remove(*name).is_some()).collect()
    }

    /// The roll call will show whether enough have answered.
    fn serve(&mut self, names: Vec<Name>, absent: &BTreeSet<Name>) -> Result<Vec<(Name, String)>> {
        let Some(job_dir) = &self.job_dir else { return Ok(Vec::new()) };
        let shelves = names.iter().map(|name| Shelf::Shared(job_dir.join(name).into()));
        let is_up = |name: &Name| !absent.contains(name) && !self.stand_ins.contains_key(name);
        let hosts =
            Vec::from_iter(self.started().filter(|(name, _)| is_up(name)).map(|it| it.1.clone()));
        let answers = self.crew.hire(&Vec::from_iter(hosts.iter().cycle().zip(shelves)))?;
        Ok(served(names.into_iter(), answers))
    }

    fn started(&self) -> impl Iterator<Item = &(Name, Host)> {
        self.hosts.iter().filter(|(name, _)| self.daemons.contains_key(name))
    }

    pub fn names(&self) -> impl Iterator<Item = &Name> {
        self.addresses.keys().chain(self.stand_ins.keys())
    }

    pub fn host(&self, name: &Name) -> Option<&Host> {
        self.hosts.iter().find(|it| it.0 == *name).map(|it| &it.1)
    }

    pub fn address(&self, name: &Name) -> Option<String> {
        self.addresses.get(name).or(self.stand_ins.get(name)).cloned()
    }

    /// Ends the daemons, and removes their stores from the job's directory.
    pub fn clean(self) {
        let shared = Vec::from_iter(self.names().filter(|name| is_local(name)).cloned());
        drop(self.crew);
        let Some(job_dir) = self.job_dir else { return };
        shared.iter().for_each(|name| Store::demolish(&job_dir.join(name)));
    }

    fn check_addresses(&self, names: &[Name]) -> Result<()> {
        let is_loopback = |name: &Name| {
            self.addresses[name].parse::<SocketAddr>().is_ok_and(|it| it.ip().is_loopback())
        };
        if let Some(host) = names.iter().find(|it| is_loopback(it)).and_then(|it| self.host(it)) {
            ensure!(
                names.iter().all(is_loopback),
                "the other nodes cannot reach {} on loopback: give it address=IP in the host file",
                host.name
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

fn name_of(host: &Host) -> Name {
    format!("{OWN_PREFIX}{}", host.name)
}

/// The host on whose own disk this store is.
pub fn host_with(store: &str) -> Option<&str> {
    store.strip_prefix(MIRROR_PREFIX).or(store.strip_prefix(OWN_PREFIX))
}

pub fn mirror_of(host: &str) -> Name {
    format!("{MIRROR_PREFIX}{host}")
}

pub fn is_mirror(name: &str) -> bool {
    name.starts_with(MIRROR_PREFIX)
}
