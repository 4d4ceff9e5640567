//! Which nodes are there, which are about to go, and which could come back.

use std::collections::BTreeSet;
use std::mem;

use anyhow::{Result, bail};
use tessellate_hosts::Daemon;

use super::post::{News, Post};
use super::{Joiner, Pool};
use crate::deputy::Trial;
use crate::options::Name;
use crate::{Nodes, standing_address};

/// How many other daemons one asks whether they still hear the launcher.
const PEERS: usize = 4;

impl Pool {
    /// Opens it, if the node has none.
    pub(super) fn post(&mut self, name: &Name) -> Result<Post> {
        if let Some(post) = self.posts.get(name) {
            return Ok(post.clone());
        }
        let at = |address: &String| Daemon { address: address.clone(), ..Daemon::default() };
        let (daemon, starter) = match &self.hired {
            Some(hired) => (hired.daemons.get(name).cloned(), Some(hired.starter(name))),
            None if self.is_local() => {
                (self.locals.addresses.get(name).map(at), Some(self.locals.starter(name)))
            }
            None => (Some(at(name)), None),
        };
        let (chorus, signals, own) = (self.chorus.clone(), self.stop_signals.clone(), name.clone());
        let tell = move |news| {
            let agreed = chorus.lock().hear(&own, news);
            agreed
                .filter(|it| signals.contains(it))
                .into_iter()
                .for_each(tessellate_sys::inbox::post);
        };
        tell(News::IsUp(daemon.is_some()));
        let others = self.candidates.iter().filter(|it| *it != name && self.has_daemon(it));
        let peers =
            others.step_by(self.candidates.len().div_ceil(PEERS)).map(|it| self.locate(it).address);
        let terms =
            crate::deputy::terms(self.succession.as_ref(), self.posts.len(), peers.collect());
        let host = self.hired.as_ref().and_then(|it| it.name_to_look_up(name));
        let post = Post::open(daemon, (starter, host), (self.credentials.clone(), terms), tell)?;
        self.posts.insert(name.clone(), post.clone());
        Ok(post)
    }

    /// Of the nodes that are in the job, if it is to have deputies.
    pub fn trial(&self) -> Option<Trial> {
        let names = self.candidates.iter().filter(|it| self.has_daemon(it));
        Some(Trial {
            succession: self.succession.clone()?,
            credentials: self.credentials.clone(),
            nodes: names.map(|it| (self.label(it), self.locate(it).address)).collect(),
        })
    }

    pub(super) fn close_posts(&mut self) {
        let posts = mem::take(&mut self.posts);
        posts.values().for_each(Post::close);
        posts.values().for_each(Post::await_end);
    }

    /// The node on the host that the user has named, or else a new local one. It is no candidate yet.
    pub fn enlist(&mut self, host: Option<&str>, members: usize) -> Result<(Name, Post)> {
        let name = match (host, &self.nodes, &mut self.hired) {
            (None, Nodes::Local { cores_each, .. }, _) => self.locals.add(members, *cores_each)?,
            (None, ..) => bail!("say which host is to join"),
            (Some(_), Nodes::Local { .. }, _) => bail!("the job's nodes are local: name no host"),
            (Some(host), Nodes::Hired(venue), Some(hired)) => {
                let name = hired.enlist(venue, host)?;
                // Its post would go on trying the settings that it had before.
                if !hired.daemons.contains_key(&name) {
                    self.posts.remove(&name).inspect(Post::close);
                }
                name
            }
            (Some(host), ..) => standing_address(host)?,
        };
        Ok((name.clone(), self.post(&name)?))
    }

    /// Call it only between epochs, since it changes addresses.
    pub fn take_on_new_daemons(&mut self) {
        for (name, daemon) in self.posts.iter().filter_map(|(name, it)| Some((name, it.daemon()?)))
        {
            let is_new = !self.has_daemon(name) || self.locate(name).address != daemon.address;
            match &mut self.hired {
                Some(hired) if is_new => hired.take_on(name, daemon),
                None if is_new => drop(self.locals.addresses.insert(name.clone(), daemon.address)),
                _ => {}
            }
        }
    }

    pub fn posts(&self) -> impl Iterator<Item = (&Name, &Post)> {
        self.posts.iter()
    }

    pub(super) fn is_warned(&self, name: &Name) -> bool {
        self.posts.get(name).is_some_and(|post| post.warned().is_some())
    }

    /// How many nodes the job has, with spares and those that are away.
    pub fn size(&self) -> usize {
        self.candidates.len()
    }

    /// How many more members it could have.
    pub fn vacancies(&self, members: usize) -> usize {
        self.wanted.saturating_sub(members)
    }

    /// The candidates that could fill a vacancy among `members`.
    pub fn outsiders(&self, members: &[Name]) -> BTreeSet<Name> {
        let others = self.candidates.iter().filter(|_| self.vacancies(members.len()) > 0);
        others.filter(|name| !members.contains(name)).cloned().collect()
    }

    /// How many are up, and would take the place of one of the `members` that left.
    pub fn ready_spares(&self, members: &[Name]) -> usize {
        let others = self.candidates.iter().filter(|name| !members.contains(name));
        others.filter(|name| self.joiner(name).is_some() && !self.is_unwelcome(name)).count()
    }

    /// Whether it has rested, and has not been warned. A new daemon has had no warning.
    pub fn may_return(&self, name: &Name) -> bool {
        let is_going = self.is_warned(name) && self.posts[name].is_up();
        !is_going && self.conduct.get(name).is_none_or(|it| !it.is_resting())
    }

    /// Those that missed the last roll call, and whose stores may yet come back.
    pub fn missing_veterans(&self) -> BTreeSet<Name> {
        let has_missed = |name: &Name| self.absent.contains(name) || self.stand_in(name).is_some();
        let is_away = |name: &&Name| {
            let post = &self.posts[*name];
            let has_moved = post.daemon().is_some_and(|it| it.address != self.locate(name).address);
            self.silent.contains(*name) || has_missed(name) && (!post.is_up() || has_moved)
        };
        self.candidates
            .iter()
            .filter(|it| self.veterans.contains(*it))
            .filter(is_away)
            .cloned()
            .collect()
    }

    /// Has the daemons of these started again if they are gone, and those of no other candidate.
    pub fn send_for(&self, names: &BTreeSet<Name>) {
        self.candidates.iter().for_each(|name| self.posts[name].want(names.contains(name)));
    }

    /// `None` unless it is up.
    pub fn joiner(&self, name: &Name) -> Option<Joiner> {
        let daemon = self.posts.get(name).filter(|post| post.is_up())?.daemon()?;
        Some(Joiner { name: name.clone(), label: self.label(name), daemon })
    }

    /// The addresses of the nodes that this one has failed to reach, or to be reached by.
    pub fn estranged_from(&self, name: &Name) -> Vec<String> {
        let pairs = self.quarrels.iter().flat_map(|(one, other)| [(one, other), (other, one)]);
        pairs
            .filter(|it| it.0 == name)
            .filter_map(|it| Some(self.joiner(it.1)?.daemon.address))
            .collect()
    }
}
