//! The machines that a job may use, and the choice among them for each epoch.

mod cores;
mod hired;
mod left_out;
mod local;
mod loopback;
mod scratch;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use rustix::process::{Resource, getrlimit};
use tessellate_net::{Credentials, SlowLink};

use crate::{Nodes, Site};
use hired::Hired;
pub use hired::{OTHER_PLACES, is_mirror};
pub use left_out::LeftOut;
use local::Locals;
pub use local::{is_local, stores_in};
pub use loopback::hidden_on_loopback;

/// A node that fails this often, with no checkpoint in between, is used only as a last resort.
const STRIKES: u32 = 3;
const STRIKES_OF_LAST_RESORT: u32 = 2 * STRIKES;

/// How a node is found: `HOST:PORT`, a store's directory in the job's, or a hired host.
pub type Name = String;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub name: Name,
    pub address: String,
    /// The identity of its store, which is what quorums count. A host's is known once it has answered.
    pub store: String,
}

pub struct Pool {
    pub credentials: Credentials,
    /// The file that they came from.
    pub key: Option<OsString>,
    nodes: Nodes,
    locals: Locals,
    hired: Option<Hired>,
    /// In order of preference. The first `wanted` that can be used are the members.
    candidates: Vec<Name>,
    wanted: usize,
    /// These were silent when last asked, and are not waited for long.
    pub silent: BTreeSet<Name>,
    /// That holds only while this is set.
    pub is_in_haste: bool,
    /// These did not answer the last roll call.
    pub absent: BTreeSet<Name>,
    pub left_out: LeftOut,
    /// Some epoch has had a member that the one before had not.
    pub has_tried_newcomers: bool,
    strikes: BTreeMap<Name, u32>,
    /// These ran threads in the epoch that they last ended.
    able: BTreeSet<Name>,
    /// The others have too little memory, so strikes count for nothing.
    needs_all: bool,
    /// Pairs that could not reach each other: the accuser, and the accused.
    quarrels: BTreeSet<(Name, Name)>,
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
        let credentials = (site.credentials)(key.map(Path::new))?;
        let mut locals = Locals::new(credentials.clone(), site.job_dir.as_deref());
        let mut hired = None;
        let (candidates, wanted) = match nodes {
            Nodes::Hired(venue) => {
                let (crew, names) = Hired::start(venue, credentials.clone(), site, needs_stores)?;
                hired = Some(crew);
                (names.clone(), names.len())
            }
            Nodes::Local { count, cores_each, .. } => {
                (locals.start_first(count.get(), *cores_each)?, count.get().into())
            }
            Nodes::Hosts { addresses, spares } => {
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
        Ok(Pool {
            credentials,
            key: key.cloned(),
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
        })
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
        let absent = std::mem::take(&mut self.absent);
        self.hired.as_mut().is_some_and(|hired| hired.stand_in_for(&absent).unwrap_or(false))
    }

    /// For a job that would halt otherwise. Says whether that has brought any node back.
    pub fn replace_dead_daemons(&mut self) -> bool {
        self.hired.as_mut().is_some_and(|it| it.replace_dead(&self.candidates).unwrap_or(false))
    }

    /// Why the daemon that was started for this node has no store, if it was to have one.
    pub fn store_failure(&self, name: &Name) -> Option<&str> {
        self.hired.as_ref()?.store_failures.get(name).map(|why| &**why)
    }

    /// The address of a second daemon for this node's store. It runs no worker.
    pub fn stand_in(&self, name: &Name) -> Option<String> {
        self.hired.as_ref()?.stand_in(name)
    }

    /// Those beside the `members`, each after its member's place. `None` if the job needs none.
    pub fn mirrors(&self, members: &[Member]) -> Option<Vec<(usize, Member)>> {
        let mirrors = self.hired.as_ref()?.mirrors.as_ref()?;
        let is_trusted = |name: &&Name| self.strikes.get(*name).is_none_or(|&it| it < STRIKES);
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
        if let (Some(hired), Nodes::Hired(venue)) = (&mut self.hired, &self.nodes) {
            let _ = hired.recall_former_stores(venue, stores);
        }
    }

    pub fn locate(&self, name: &Name) -> Member {
        let address = self.locals.address(name).or_else(|| self.hired.as_ref()?.address(name));
        let address = address.unwrap_or(name.clone());
        Member { name: name.clone(), address, store: name.clone() }
    }

    /// As the user knows it.
    pub fn host(&self, name: &Name) -> String {
        match &self.nodes {
            Nodes::Local { .. } => crate::host_name(),
            Nodes::Hosts { .. } => name.rsplit_once(':').map_or(&**name, |it| it.0).into(),
            Nodes::Hired(_) => {
                self.hired.as_ref().and_then(|it| it.host(name)).unwrap_or(name).into()
            }
        }
    }

    pub fn names(&self) -> BTreeSet<Name> {
        let hired = self.hired.iter().flat_map(Hired::names);
        self.candidates.iter().chain(self.locals.names()).chain(hired).cloned().collect()
    }

    pub fn is_candidate(&self, name: &Name) -> bool {
        let mut mirrors = self.hired.iter().flat_map(|hired| hired.mirrors.iter().flatten());
        self.candidates.contains(mirrors.find(|it| it.1 == name).map_or(name, |it| it.0))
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
        match &mut nodes {
            Nodes::Local { count, .. } => {
                *count = NonZeroU16::new(self.wanted as u16).expect("the last is never drained");
            }
            Nodes::Hosts { addresses, spares } => {
                *addresses = self.candidates.clone();
                *spares = addresses.split_off(self.wanted);
            }
            Nodes::Hired(_) => {}
        }
        nodes
    }

    /// The members of the next epoch, from those that `is_up`.
    pub fn choose(&mut self, is_up: impl Fn(&Name) -> bool) -> Vec<Member> {
        // If either is down, that explains the quarrel.
        self.quarrels.retain(|(accuser, accused)| is_up(accuser) && is_up(accused));
        let strikes = |name: &Name| self.strikes.get(name).copied().unwrap_or(0);
        let mut usable: Vec<_> = self.candidates.iter().filter(|name| is_up(name)).collect();
        // One node alone could take no checkpoint.
        let is_short = usable.iter().filter(|name| strikes(name) < STRIKES).count() < 2;
        let is_trusted = |name: &Name| match is_short && self.able.contains(name) {
            true => strikes(name) < STRIKES_OF_LAST_RESORT,
            false => strikes(name) < STRIKES,
        };
        if !self.needs_all && usable.iter().any(|name| is_trusted(name)) {
            usable.retain(|name| is_trusted(name));
        }
        let chosen = at_peace(usable, &self.quarrels);
        let chosen: Vec<_> =
            chosen.into_iter().take(self.wanted).map(|it| self.locate(it)).collect();
        // A spare that has stepped in keeps its place when the lost node returns.
        self.candidates.sort_by_key(|name| !chosen.iter().any(|member| member.name == *name));
        chosen
    }

    pub fn blame(&mut self, name: &Name) {
        *self.strikes.entry(name.clone()).or_default() += 1;
        self.able.remove(name);
    }

    /// Whether this is a mirror on its way to being left out. Any number of them may be.
    pub fn is_failing_mirror(&self, name: &Name) -> bool {
        is_mirror(name) && self.strikes.get(name).is_some_and(|&it| it <= STRIKES)
    }

    /// It has just been blamed, but its threads had been running.
    pub fn note_ability(&mut self, name: &Name) {
        self.able.insert(name.clone());
    }

    /// Says whether that may bring any node back.
    pub fn overlook_strikes(&mut self) -> bool {
        self.strikes.values().any(|&it| it >= STRIKES)
            && !std::mem::replace(&mut self.needs_all, true)
    }

    pub fn note_quarrel(&mut self, accuser: &Name, accused: &Name) {
        self.quarrels.insert((accuser.clone(), accused.clone()));
    }

    /// For when the job has made progress.
    pub fn forgive(&mut self) {
        self.strikes.clear();
        self.needs_all = false;
    }

    /// No spare takes its place.
    pub fn drain(&mut self, name: &Name, members: usize) {
        self.candidates.retain(|candidate| candidate != name);
        self.hired.iter().for_each(|hired| hired.excuse(name, true));
        self.wanted = members - 1;
    }

    /// For a newcomer that turns out to be of no use.
    pub fn turn_away(&mut self, name: &Name) {
        self.candidates.retain(|candidate| candidate != name);
        self.wanted = self.wanted.min(self.candidates.len());
    }

    /// Adds a host, or else a new local node. It follows the present `members`.
    pub fn join(&mut self, host: Option<&str>, members: usize) -> Result<Name> {
        let name = match (host, &self.nodes) {
            (None, Nodes::Local { cores_each, .. }) => {
                self.locals.start_another(members, *cores_each)?
            }
            (host, _) => host.expect("the order was checked").into(),
        };
        self.candidates.retain(|candidate| *candidate != name);
        self.hired.iter().for_each(|hired| hired.excuse(&name, false));
        self.candidates.insert(members, name.clone());
        self.wanted = self.wanted.max(members + 1);
        self.quarrels.retain(|(one, other)| *one != name && *other != name);
        self.strikes.remove(&name);
        self.silent.remove(&name);
        Ok(name)
    }

    /// Ends the daemons that it started, and removes the stores in the job's directory.
    pub fn clean(&mut self) {
        self.locals.clean();
        self.hired.take().into_iter().for_each(Hired::clean);
    }
}

/// Otherwise whatever runs out first would fail in a way of its own, or look like a silent node.
fn check_descriptor_limit(nodes: &Nodes) -> Result<()> {
    let count = nodes.count() as u64;
    // Our own files, several connections to each node at the top of the tree, and one to any other.
    let needed = 100 + 8 * count.min(32) + count;
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    ensure!(
        limit >= needed,
        "this job needs {needed} open files or more, and may have {limit}: raise `ulimit -Hn`"
    );
    Ok(())
}

/// Drops whoever is in the most quarrels, until there is none. In a tie the accused goes.
fn at_peace<'a>(mut names: Vec<&'a Name>, quarrels: &BTreeSet<(Name, Name)>) -> Vec<&'a Name> {
    loop {
        let mut scores = BTreeMap::<&Name, (u32, u32)>::new();
        for (accuser, accused) in quarrels {
            if names.contains(&accuser) && names.contains(&accused) {
                scores.entry(accuser).or_default().0 += 1;
                let score = scores.entry(accused).or_default();
                *score = (score.0 + 1, score.1 + 1);
            }
        }
        let Some((worst, _)) = scores.into_iter().max_by_key(|&(_, score)| score) else {
            return names;
        };
        names.retain(|name| *name != worst);
    }
}

#[cfg(test)]
mod tests {
    fn survivors(quarrels: &[&str]) -> String {
        let names = ["a", "b", "c", "d"].map(String::from);
        let quarrels = quarrels.iter().map(|pair| (pair[..1].into(), pair[1..].into())).collect();
        super::at_peace(names.iter().collect(), &quarrels).into_iter().cloned().collect()
    }

    #[test]
    fn one_of_a_quarrelling_pair_goes() {
        assert_eq!(survivors(&[]), "abcd");
        assert_eq!(survivors(&["ba"]), "bcd");
        assert_eq!(survivors(&["ab", "cd"]), "ac");
    }

    #[test]
    fn a_node_that_accuses_everyone_goes_itself() {
        assert_eq!(survivors(&["ba", "bc"]), "acd");
    }
}
