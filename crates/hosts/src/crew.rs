//! The daemons that one launcher has started on other machines.

use std::collections::{BTreeMap, BTreeSet};
use std::env;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tessellate_net::Credentials;

use crate::agent::Agent;
use crate::munge::Munge;
use crate::orders::{Daemon, Orders, Shelf};
use crate::proof::Proof;
use crate::tether::{Greeting, Tether};
use crate::{Access, Host, slurm, ssh};

/// A busy Slurm controller, or a cold shared file system, can take much of this.
const START_PATIENCE: Duration = Duration::from_secs(90);
const END_PATIENCE: Duration = Duration::from_secs(3);
/// sshd turns callers away when more than ten have yet to log in, and all may pass one gateway.
const SSH_AT_ONCE: usize = 8;

/// Dropping it ends them all. So does the end of the thread that hired them.
pub struct Crew(Keeper);

enum Keeper {
    Here(Tethers),
    Outside(Agent, Terms),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Terms {
    access: Access,
    credentials: Credentials,
    signals: Vec<i32>,
    places: Vec<OsString>,
}

pub type Answers = Vec<Result<Daemon, Failure>>;

/// A crew, in the process that runs `srun` or `ssh`.
pub(crate) struct Tethers {
    terms: Terms,
    on_signal: Arc<dyn Fn(i32) + Send + Sync>,
    tethers: Vec<Tether>,
    chorus: Arc<Mutex<Chorus>>,
}

/// Why a host has no daemon, and what to do about it.
#[derive(Serialize, Deserialize)]
pub enum Failure {
    /// It may be down.
    Absent(String),
    /// Something is set up wrongly.
    Unfit(String),
}

/// A scheduler's signal comes to every node. `SIGTERM` or `SIGHUP` to only a few is their machines
/// shutting down, which the job can survive.
#[derive(Default)]
struct Chorus {
    /// Each with its host's name.
    living: BTreeMap<usize, String>,
    /// Hosts that have left the job, and may be shut down.
    excused: BTreeSet<String>,
    heard: BTreeMap<i32, BTreeSet<usize>>,
}

impl Crew {
    /// If the daemons get one of `signals`, it is raised in this process too. Under a Slurm
    /// without MUNGE, they must be able to read a file that we leave in one of the `places`.
    pub fn new(
        access: Access,
        credentials: Credentials,
        signals: Vec<i32>,
        places: impl IntoIterator<Item = PathBuf>,
    ) -> Result<Crew> {
        let places = places.into_iter().map(OsString::from).collect();
        let terms = Terms { access, credentials, signals, places };
        Ok(Crew(match Agent::connect()? {
            Some(agent) => Keeper::Outside(agent, terms),
            None => Keeper::Here(Tethers::new(terms, Arc::new(tessellate_sys::inbox::post))),
        }))
    }

    /// Starts a daemon for each post.
    pub fn hire(&mut self, posts: &[(&Host, Shelf)]) -> Result<Answers> {
        let posts =
            Vec::from_iter(posts.iter().map(|(host, shelf)| ((*host).clone(), shelf.clone())));
        match &mut self.0 {
            Keeper::Here(tethers) => tethers.hire(&posts),
            Keeper::Outside(agent, terms) => agent.hire(terms.clone(), posts),
        }
    }

    /// Says whether a host has left the job, so that its signals are not meant for that.
    pub fn excuse(&self, host: &str, is_excused: bool) {
        match &self.0 {
            Keeper::Here(tethers) => tethers.excuse(host, is_excused),
            Keeper::Outside(agent, _) => agent.excuse(host, is_excused),
        }
    }
}

impl Tethers {
    pub fn excuse(&self, host: &str, is_excused: bool) {
        let excused = &mut self.chorus.lock().excused;
        excused.remove(host);
        excused.extend(is_excused.then(|| host.into()));
    }

    pub fn new(terms: Terms, on_signal: Arc<dyn Fn(i32) + Send + Sync>) -> Tethers {
        Tethers { terms, on_signal, tethers: Vec::new(), chorus: Arc::default() }
    }

    pub fn hire(&mut self, posts: &[(Host, Shelf)]) -> Result<Answers> {
        if posts.is_empty() {
            return Ok(Vec::new());
        }
        let shared = posts.iter().find_map(|(_, shelf)| match shelf {
            Shelf::Shared(store) | Shelf::Mirrored(store) => Path::new(store).parent(),
            _ => None,
        });
        let probe = shared.map(locked_probe).transpose()?;
        let is_slurm = matches!(self.terms.access, Access::Srun);
        let (proof, _files) = match is_slurm.then(Munge::of_slurm) {
            None => (Proof::Needless, Vec::new()),
            Some(Some(munge)) => (Proof::Munge(munge), Vec::new()),
            Some(None) => Proof::by_secret(&self.terms.places)?,
        };
        let at_once = if is_slurm { usize::MAX } else { SSH_AT_ONCE };
        let mut answers = Vec::new();
        for some in posts.chunks(at_once) {
            let (probe, deadline) =
                (probe.as_ref().map(NamedTempFile::path), Instant::now() + START_PATIENCE);
            let greetings = some.iter().map(|(host, shelf)| self.start(host, shelf, probe, &proof));
            answers.extend(
                greetings.collect::<Result<Vec<_>>>()?.iter().map(|it| it.await_address(deadline)),
            );
        }
        if is_slurm {
            let new = self.tethers.iter_mut().rev().zip(answers.iter().rev());
            new.filter(|(_, answer)| answer.is_ok()).for_each(|(tether, _)| tether.deafen());
        }
        Ok(answers)
    }

    fn start(
        &mut self,
        host: &Host,
        shelf: &Shelf,
        probe: Option<&Path>,
        proof: &Proof,
    ) -> Result<Greeting> {
        let executable = env::current_exe()?;
        let command = match &self.terms.access {
            Access::Srun => slurm::command(host, &executable),
            Access::Ssh(ssh) => ssh::command(ssh, host, &executable)?,
        };
        let orders = Orders {
            host: host.clone(),
            shelf: shelf.clone(),
            probe: probe.map(Into::into),
            signals: self.terms.signals.clone(),
        };
        let (chorus, number) = (self.chorus.clone(), self.tethers.len());
        let (on_signal, credentials) = (self.on_signal.clone(), self.terms.credentials.clone());
        chorus.lock().living.insert(number, host.name.clone());
        let (tether, greeting) =
            Tether::start(command, &orders, credentials, proof.clone(), move |news| {
                let agreed = chorus.lock().hear(number, news);
                agreed.map(&*on_signal);
            })?;
        self.tethers.push(tether);
        Ok(greeting)
    }
}

impl Drop for Tethers {
    fn drop(&mut self) {
        self.tethers.iter_mut().for_each(Tether::release);
        let deadline = Instant::now() + END_PATIENCE;
        self.tethers.iter_mut().for_each(|tether| tether.await_end(deadline));
    }
}

impl Chorus {
    /// Returns a signal that is meant for the job. `None` stands for a daemon's end.
    fn hear(&mut self, daemon: usize, news: Option<i32>) -> Option<i32> {
        let Some(signal) = news else {
            self.living.remove(&daemon);
            self.heard.values_mut().for_each(|daemons| _ = daemons.remove(&daemon));
            return None;
        };
        let counts =
            |daemon: &usize| self.living.get(daemon).is_some_and(|it| !self.excused.contains(it));
        if !counts(&daemon) {
            return None;
        }
        if ![libc::SIGTERM, libc::SIGHUP].contains(&signal) {
            return Some(signal);
        }
        // By host, since an `srun` that we hold still can outlast its daemon, and that be replaced.
        let hosts = |daemons: &mut dyn Iterator<Item = &usize>| {
            BTreeSet::from_iter(daemons.filter(|it| counts(it)).map(|it| &self.living[it])).len()
        };
        let all = hosts(&mut self.living.keys());
        let daemons = self.heard.entry(signal).or_default();
        daemons.insert(daemon);
        daemons.retain(counts);
        (2 * hosts(&mut daemons.iter()) > all).then(|| daemons.clear()).map(|()| signal)
    }
}

impl Failure {
    /// From what `srun` or `ssh` said.
    pub(crate) fn explain(said: String) -> Failure {
        let has = |words: &[&str]| words.iter().any(|word| said.contains(word));
        let advice = if has(&["No such file", "not found"]) {
            "install Tessellate at the same path on every node"
        } else if has(&["Permission denied ("]) {
            "ssh must work without a password: try ssh-copy-id"
        } else if has(&["Host key verification"]) {
            "log in there once by hand, to check its key"
        } else if has(&["Could not resolve"]) {
            "check its name in the host file"
        } else {
            return Failure::Absent(said);
        };
        Failure::Unfit(format!("{advice} ({said})"))
    }
}

fn locked_probe(directory: &Path) -> Result<NamedTempFile> {
    let probe = NamedTempFile::with_prefix_in("probe-", directory);
    let locked = probe.and_then(|probe| probe.as_file().lock().map(|()| probe));
    locked.with_context(|| {
        let directory = directory.display();
        format!("cannot lock a file in {directory} (choose another --job-dir, or use --store DIR)")
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn sigterm_counts_when_most_living_daemons_have_had_it() {
        let mut chorus = super::Chorus::default();
        chorus.living.extend((0..4).map(|daemon| (daemon, format!("n{daemon}"))));
        let news = [(0, Some(15)), (0, Some(15)), (0, None), (1, Some(15))];
        assert_eq!(news.map(|(daemon, news)| chorus.hear(daemon, news)), [None; 4]);
        assert_eq!(chorus.hear(2, Some(10)), Some(10));
        assert_eq!(chorus.hear(3, Some(15)), Some(15));
    }

    #[test]
    fn a_replaced_daemon_is_not_waited_for() {
        let mut chorus = super::Chorus::default();
        chorus.living.extend((0..4).map(|daemon| (daemon, format!("n{}", daemon % 2))));
        assert_eq!([2, 3].map(|daemon| chorus.hear(daemon, Some(15))), [None, Some(15)]);
    }
}
