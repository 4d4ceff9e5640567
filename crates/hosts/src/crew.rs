//! The daemons that one launcher has started on other machines.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::time::{Duration, Instant};
use std::{env, io};

use anyhow::{Context, Result, anyhow};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tessellate_net::Credentials;

use crate::agent::Agent;
use crate::callback::Callback;
use crate::munge::Munge;
use crate::orders::{Daemon, Orders, Shelf};
use crate::proof::Proof;
use crate::session::{Greeting, Session};
use crate::{Access, Host, slurm, ssh};

/// A busy Slurm controller, or a cold shared file system, can take much of this.
const START_PATIENCE: Duration = Duration::from_secs(90);
const END_PATIENCE: Duration = Duration::from_secs(3);
/// sshd turns callers away when more than ten have yet to log in, and all may pass one gateway.
const SSH_AT_ONCE: usize = 8;

/// As it was for the first daemon. Once the file has been installed again, the kernel calls it deleted.
static EXECUTABLE: LazyLock<io::Result<PathBuf>> = LazyLock::new(env::current_exe);

/// Dropping it ends them all. So does the end of the thread that hired them.
pub struct Crew(Keeper);

enum Keeper {
    Here(Sessions),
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
pub(crate) struct Sessions {
    terms: Terms,
    sessions: Vec<Session>,
}

/// Why a host has no daemon, and what to do about it.
#[derive(Serialize, Deserialize)]
pub enum Failure {
    /// It may be down.
    Absent(String),
    /// Something is set up wrongly.
    Unfit(String),
}

impl Crew {
    /// The daemons tell of `signals` over their lifelines. Under a Slurm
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
            None => Keeper::Here(Sessions::new(terms)),
        }))
    }

    /// Starts a daemon for each post.
    pub fn hire(&mut self, posts: &[(&Host, Shelf)]) -> Result<Answers> {
        let posts =
            Vec::from_iter(posts.iter().map(|(host, shelf)| ((*host).clone(), shelf.clone())));
        match &mut self.0 {
            Keeper::Here(sessions) => sessions.hire(&posts),
            Keeper::Outside(agent, terms) => agent.hire(terms.clone(), posts),
        }
    }
}

impl Sessions {
    pub fn new(terms: Terms) -> Sessions {
        Sessions { terms, sessions: Vec::new() }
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
        let is_ssh = matches!(self.terms.access, Access::Ssh(_));
        let (proof, _files) = match is_slurm.then(Munge::of_slurm).flatten() {
            _ if is_ssh || matches!(self.terms.access, Access::Here) => {
                (Proof::Needless, Vec::new())
            }
            Some(munge) => (Proof::Munge(munge), Vec::new()),
            None => Proof::by_secret(&self.terms.places)?,
        };
        let at_once = if is_ssh { SSH_AT_ONCE } else { usize::MAX };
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
            let new = self.sessions.iter_mut().rev().zip(answers.iter().rev());
            new.filter(|(_, answer)| answer.is_ok()).for_each(|(session, _)| session.deafen());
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
        let executable =
            EXECUTABLE.as_ref().map_err(|it| anyhow!("cannot find Tessellate: {it}"))?;
        let mut callback = None;
        let command = match &self.terms.access {
            Access::Srun => slurm::command("tessellate", host, executable),
            Access::Ssh(ssh) => ssh::command(ssh, host, executable)?,
            // On our own machine the script may have taken the only slot for a task.
            Access::Batch(scheduler) if !host.is_this_machine() => {
                callback = Some(Callback::open(host)?);
                scheduler.command(host, executable)
            }
            Access::Batch(_) | Access::Here => Command::new(executable),
        };
        let orders = Orders {
            host: host.clone(),
            shelf: shelf.clone(),
            probe: probe.map(Into::into),
            signals: self.terms.signals.clone(),
        };
        let credentials = self.terms.credentials.clone();
        let (session, greeting) =
            Session::start(command, &orders, credentials, proof.clone(), callback)?;
        self.sessions.push(session);
        Ok(greeting)
    }
}

impl Drop for Sessions {
    fn drop(&mut self) {
        self.sessions.iter_mut().for_each(Session::release);
        let deadline = Instant::now() + END_PATIENCE;
        self.sessions.iter_mut().for_each(|session| session.await_end(deadline));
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
        } else if has(&["didn't accept task"]) {
            "ask for a parallel environment that has `control_slaves TRUE`, or use ssh, with \
             --hostfile $PE_HOSTFILE"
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
