//! The machines that a job may use, and the choice among them for each epoch.

mod attendance;
mod chart;
mod choice;
mod chorus;
mod conduct;
mod cores;
mod hired;
mod left_out;
mod links;
mod local;
mod loopback;
mod post;
mod scratch;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
pub use chart::Chart;
pub use hired::{OTHER_PLACES, host_with, is_mirror, mirror_of};
pub use left_out::LeftOut;
pub use local::stores_in;
pub use loopback::hidden_on_loopback;
use parking_lot::Mutex;
pub use post::Post;
use rustix::process::{Resource, getrlimit};
use tessellate_net::{Credentials, SlowLink};

use self::chorus::Chorus;
use self::conduct::Conduct;
use self::hired::Hired;
use self::local::Locals;
use crate::deputy::{Succession, commission};
use crate::job_dir::is_local;
use crate::options::Name;
use crate::{Nodes, Site};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub name: Name,
    pub address: String,
    /// The identity of its store, which is what quorums count. A host's is known once it has answered.
    pub store: String,
    /// Its machine's place in the user's list. `None` if its store is not on that machine.
    pub rank: Option<usize>,
}

pub struct Pool {
    pub credentials: Credentials,
    /// The file that they came from.
    pub key: Option<OsString>,
    nodes: Nodes,
    /// See [`Nodes::listing`].
    listing: Vec<String>,
    locals: Locals,
    hired: Option<Hired>,
    /// In order of preference. The first `wanted` that can be used are the members.
    candidates: Vec<Name>,
    wanted: usize,
    /// These were silent when last asked, and are not waited for long.
    pub silent: BTreeSet<Name>,
    /// That holds only while this is set.
    pub is_in_haste: bool,
    /// The addresses of those that did not answer while a lease ran out.
    pub just_waited_for: BTreeMap<String, tessellate_store::Cause>,
    /// These did not answer the last roll call.
    pub absent: BTreeSet<Name>,
    pub left_out: LeftOut,
    /// Some epoch has had a member that the one before had not.
    pub has_tried_newcomers: bool,
    /// Each candidate's, unless they are local and the job cannot change its members.
    posts: BTreeMap<Name, Post>,
    chorus: Arc<Mutex<Chorus>>,
    /// If the daemons agree on one of these, it is raised in this process too.
    stop_signals: Vec<i32>,
    pub succession: Option<Succession>,
    /// All that have been members, and so may hold something that the job needs.
    veterans: BTreeSet<Name>,
    conduct: BTreeMap<Name, Conduct>,
    /// Those that should be in the next epoch. One that is not has failed.
    expected: BTreeSet<Name>,
    /// Failures since the last checkpoint.
    strikes: BTreeMap<Name, u32>,
    /// These ran threads in the epoch that they last ended.
    able: BTreeSet<Name>,
    /// The others have too little memory, so every node that is up is used.
    needs_all: bool,
    /// The last choice left out one that was up, and had room for it.
    has_passed_over: bool,
    /// Pairs that could not reach each other: the accuser, and the accused.
    quarrels: BTreeSet<(Name, Name)>,
    /// Those that `join` has added since threads last ran, and whether each has raised `wanted`.
    newcomers: Vec<(Name, bool)>,
    /// See [`links`].
    shunned: BTreeSet<Name>,
    needs_shunned: bool,
    doubts_links: bool,
    /// Those that a failure has named since the last checkpoint.
    suspects: BTreeSet<Name>,
}

/// A node whose daemon is up.
#[derive(Clone)]
pub struct Joiner {
    pub name: Name,
    /// As the user knows it.
    pub label: String,
    pub daemon: tessellate_hosts::Daemon,
}

impl Pool {
    /// The daemons that it starts last no longer than the calling thread.
    pub fn start(
        nodes: &Nodes,
        key: Option<&OsString>,
        site: &Site,
        needs_stores: bool,
    ) -> Result<Pool> {
        check_descriptor_limit(nodes)?;
        let lent = commission().and_then(|it| it.key.as_ref()).filter(|_| key.is_some());
        let credentials = (site.credentials)(lent.or(key).map(Path::new))?;
        let mut locals = Locals::new(credentials.clone(), site.job_dir.as_deref());
        let mut hired = None;
        let (candidates, wanted) = match nodes {
            Nodes::Hired(venue) => {
                let (crew, names) = Hired::start(venue, credentials.clone(), site, needs_stores)?;
                hired = Some(crew);
                (names, nodes.count())
            }
            Nodes::Local { count, cores_each, .. } => {
                (locals.start_first(count.get(), *cores_each)?, count.get().into())
            }
            Nodes::Hosts { addresses, spares, .. } => {
                let all = [&addresses[..], spares].concat();
                if needs_stores
                    && !site.may_lack_hosts
                    && let Some((_, why)) = hidden_on_loopback(&all, &credentials).pop()
                {
                    bail!(why);
                }
                (all, addresses.len())
            }
        };
        let (silent, absent, strikes, able, quarrels) = Default::default();
        let nodes = nodes.clone();
        let mut pool = Pool {
            posts: BTreeMap::new(),
            chorus: Arc::default(),
            // A job that cannot stop would pass them to its program, which natively has no nodes.
            stop_signals: match hired.is_some() && needs_stores {
                true => site.stop_signals.clone(),
                false => Vec::new(),
            },
            succession: needs_stores
                .then(|| Succession::of(site, &nodes, candidates.len()))
                .flatten(),
            veterans: candidates[..wanted].iter().cloned().collect(),
            conduct: BTreeMap::new(),
            just_waited_for: BTreeMap::new(),
            expected: BTreeSet::new(),
            has_passed_over: false,
            credentials,
            key: key.cloned(),
            listing: nodes.listing(),
            nodes,
            locals,
            hired,
            candidates,
            wanted,
            silent,
            absent,
            left_out: LeftOut::default(),
            strikes,
            able,
            needs_all: false,
            is_in_haste: true,
            has_tried_newcomers: false,
            quarrels,
            newcomers: Vec::new(),
            shunned: BTreeSet::new(),
            needs_shunned: false,
            doubts_links: false,
            suspects: BTreeSet::new(),
        };
        pool.chorus.lock().seat(pool.veterans.clone(), &pool.candidates);
        if needs_stores || !pool.is_local() {
            pool.candidates.clone().iter().try_for_each(|name| pool.post(name).map(drop))?;
        }
        Ok(pool)
    }

    /// Serves the stores that former local nodes left in the job's directory.
    pub fn serve_former_stores(&mut self, is_wanted: impl Fn(&Name) -> bool) -> Result<()> {
        match &mut self.hired {
            Some(hired) => hired.serve_the_rest(is_wanted),
            None => self.locals.serve_the_rest(is_wanted),
        }
    }

    /// Says whether a store that was absent can now be reached in another way.
    pub fn stand_in_for_absent(&mut self) -> bool {
        self.hired.as_mut().is_some_and(|hired| hired.stand_in_for(&self.absent).unwrap_or(false))
    }

    /// Why the daemon that was started for this node has no store, if it was to have one.
    pub fn store_failure(&self, name: &Name) -> Option<&str> {
        self.hired.as_ref()?.daemons.get(name)?.store_failure.as_deref()
    }

    /// The address of a second daemon for this node's store. It runs no worker.
    pub fn stand_in(&self, name: &Name) -> Option<String> {
        self.hired.as_ref()?.stand_in(name)
    }

    /// Those beside the `members`, each after its member's place. `None` if the job needs none.
    pub fn mirrors(&self, members: &[Member]) -> Option<Vec<(usize, Member)>> {
        let mirrors = self.hired.as_ref()?.mirrors.as_ref()?;
        let is_trusted =
            |name: &&Name| self.strikes.get(*name).is_none_or(|&it| it < choice::STRIKES);
        let beside = |(place, member): (usize, &Member)| {
            Some((place, self.locate(mirrors.get(&member.name).filter(is_trusted)?)))
        };
        Some(members.iter().enumerate().filter_map(beside).collect())
    }

    /// The paths of the stores in the job's directory, but for those of `members`.
    pub fn stores_left_behind(&self, members: &[Member]) -> Vec<PathBuf> {
        let is_left = |name: &Name| is_local(name) && members.iter().all(|it| it.name != *name);
        self.names().into_iter().filter(is_left).filter_map(|it| self.locals.path(&it)).collect()
    }

    /// For when the job is over. Whoever then asks them finds out whether it worked.
    pub fn recall_former_stores(&mut self, stores: &[&Name]) {
        self.take_on_new_daemons();
        if let (Some(hired), Nodes::Hired(venue)) = (&mut self.hired, &self.nodes) {
            let _ = hired.recall_former_stores(venue, stores);
        }
    }

    /// The same, for stores whose daemons have ended.
    pub fn recall_dead_stores(&mut self, stores: &[&Name]) {
        if let (Some(hired), Nodes::Hired(venue)) = (&mut self.hired, &self.nodes) {
            let stores = hired.forget_addresses(stores);
            let _ = hired.recall_former_stores(venue, &stores);
        }
    }

    pub fn locate(&self, name: &Name) -> Member {
        let address =
            self.locals.addresses.get(name).cloned().or_else(|| self.hired.as_ref()?.address(name));
        let address = address.unwrap_or(name.clone());
        let label = (!is_local(name)).then(|| self.label(name));
        let rank = label.and_then(|label| self.listing.iter().position(|it| *it == label));
        Member { name: name.clone(), address, store: name.clone(), rank }
    }

    /// As the user knows it.
    pub fn host(&self, name: &Name) -> String {
        match &self.nodes {
            Nodes::Local { .. } => crate::host_name(),
            Nodes::Hosts { .. } => name.rsplit_once(':').map_or(&**name, |it| it.0).into(),
            Nodes::Hired(_) => {
                self.hired.as_ref().and_then(|it| it.host(name)).map_or(name, |it| &it.name).into()
            }
        }
    }

    /// An address says little of a machine that a scheduler or a host file has named.
    pub fn whereabouts(&self, name: &Name, address: &str) -> String {
        let is_hired = matches!(self.nodes, Nodes::Hired(_));
        let host =
            Some(self.host(name)).filter(|it| is_hired && !address.starts_with(&format!("{it}:")));
        host.map_or(format!("({address})"), |host| format!("on {host} ({address})"))
    }

    /// What its scheduler allows the job on that node.
    pub fn granted_bytes(&self, name: &Name) -> Option<u64> {
        self.hired.as_ref()?.host(name)?.memory_bytes
    }

    pub fn has_mirror(&self) -> bool {
        self.hired.iter().flat_map(|it| &it.mirrors).any(|it| !it.is_empty())
    }

    /// Tells it from the job's other nodes too.
    pub fn label(&self, name: &Name) -> String {
        if self.hired.is_some() { self.host(name) } else { name.clone() }
    }

    pub fn list<'a>(&self, names: impl Iterator<Item = &'a Name>) -> String {
        let labels = Vec::from_iter(names.map(|name| self.label(name)));
        tessellate_report::host_list(labels.iter().map(String::as_str))
    }

    /// Whether it has ever had one, as far as we know.
    fn has_daemon(&self, name: &Name) -> bool {
        self.hired.as_ref().is_none_or(|hired| hired.daemons.contains_key(name))
    }

    pub fn names(&self) -> BTreeSet<Name> {
        let hired = self.hired.iter().flat_map(Hired::names);
        let started = self.candidates.iter().filter(|name| self.has_daemon(name));
        started.chain(self.locals.addresses.keys()).chain(hired).cloned().collect()
    }

    pub fn is_candidate(&self, name: &Name) -> bool {
        self.candidates.contains(self.host_of_store(name))
    }

    /// The node that a mirror is beside, or else the name itself.
    fn host_of_store<'a>(&'a self, name: &'a Name) -> &'a Name {
        let mut mirrors = self.hired.iter().flat_map(|hired| hired.mirrors.iter().flatten());
        mirrors.find(|it| it.1 == name).map_or(name, |it| it.0)
    }

    pub fn is_local(&self) -> bool {
        matches!(self.nodes, Nodes::Local { .. })
    }

    pub fn slow_link(&self) -> Option<SlowLink> {
        match self.nodes {
            Nodes::Local { slow_link, .. } => slow_link,
            Nodes::Hosts { .. } | Nodes::Hired(_) => None,
        }
    }

    /// What a later launcher should use, unless it is told otherwise.
    pub fn nodes(&self) -> Nodes {
        let mut nodes = self.nodes.clone();
        nodes.set_listing(self.listing.clone());
        match &mut nodes {
            Nodes::Local { count, .. } => {
                *count = NonZeroU16::new(self.wanted as u16).expect("the last is never drained");
            }
            Nodes::Hosts { addresses, spares, .. } => {
                *addresses = self.candidates.clone();
                *spares = addresses.split_off(self.wanted);
            }
            Nodes::Hired(venue) => {
                let hired = self.hired.as_ref().expect("they were started");
                let hosts = Vec::from_iter(self.candidates.iter().filter_map(|it| hired.host(it)));
                let drained = venue.hosts.extract_if(.., |it| !hosts.contains(&&*it));
                venue.former_hosts.extend(drained);
                venue.hosts.extend(Vec::from_iter(
                    hosts.into_iter().filter(|it| !venue.hosts.contains(it)).cloned(),
                ));
                venue.spares = self.candidates.len() - self.wanted;
            }
        }
        nodes
    }

    /// Ends the daemons that it started, and removes the stores in the job's directory.
    pub fn clean(&mut self) {
        self.close_posts();
        self.locals.clean();
        self.hired.take().into_iter().for_each(Hired::clean);
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.close_posts();
    }
}

/// Otherwise whatever runs out first would fail in a way of its own, or look like a silent node.
fn check_descriptor_limit(nodes: &Nodes) -> Result<()> {
    let count = nodes.count() as u64;
    // Our own files, several connections to each node at the top of the tree, one to any other, and
    // each one's post.
    let needed = 100 + 8 * count.min(32) + 3 * count;
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    ensure!(
        limit >= needed,
        "this job needs {needed} open files or more, and may have {limit}: raise `ulimit -Hn`"
    );
    Ok(())
}
