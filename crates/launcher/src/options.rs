use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::net::Ipv6Addr;
use std::num::{NonZeroU16, NonZeroUsize};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tessellate_hostfs::scratch::{self, Move};
use tessellate_hosts::{Host, Venue};
use tessellate_net::{Credentials, Limits, SlowLink};
use tessellate_types::{FanOut, Span};
use tessellate_wire::{Consistency, Placement, Shortcuts};

use crate::Pace;

const DEFAULT_PORT: u16 = 7740;
/// For nodes, unless the user says otherwise. A job that waits holds its other machines, and nobody may be watching.
pub const LONGEST_WAIT: Duration = Duration::from_secs(3600);

/// What to run, and how. It is in the job's record, so that any launcher can go on with it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Recipe {
    /// The executable, already found and checked.
    pub program: OsString,
    /// With the program's name first.
    pub args: Vec<OsString>,
    pub env: Vec<(OsString, OsString)>,
    pub working_directory: OsString,
    /// `None` if an earlier release began the job.
    pub umask: Option<u32>,
    /// The files that were given to it open, each after its descriptor's number.
    pub redirected_inputs: Vec<(OsString, OsString)>,
    /// What tells it from others with that command: its task in an array, or its place in a script.
    pub instance: Vec<u8>,
    /// Stands for the command of the script that last came to this run, under `--binary`.
    pub script: Option<String>,
    /// The file on standard output, unless that is only a log.
    pub output: Option<OsString>,
    /// Set if it was adopted, and so cannot be started: the addresses that it has above the window.
    pub adopted_spans: Option<Vec<Span>>,
    /// The process that was adopted.
    pub original: Option<tessellate_adopt::Fingerprint>,
    pub memory_per_node: Option<u64>,
    pub placement: Placement,
    pub shortcuts: Shortcuts,
    pub consistency: Consistency,
    pub fan_out: FanOut,
    pub limits: Limits,
    pub migrate_every: Option<Duration>,
    pub checkpoint_every: Option<Pace>,
    /// It is safe to run a child process again after a rollback.
    pub rerun_children: bool,
    /// Children that are idle after the program's end have nothing left to do.
    pub kill_idle_children: bool,
    /// It is safe to go back past traffic on a socket.
    pub reset_connections: bool,
    pub nodes: Nodes,
    /// The file that holds the nodes' key. Without one, each launcher makes a key up.
    pub key: Option<OsString>,
}

/// How a node is found: `HOST:PORT`, a store's directory in the job's, or a hired host.
pub type Name = String;

/// How the user wants to follow the job.
#[derive(Clone, Default)]
pub struct Watching {
    pub report: Option<PathBuf>,
    pub log: Option<PathBuf>,
    pub trace: Option<PathBuf>,
    /// Where to serve metrics.
    pub metrics: Option<String>,
    /// Even so, only on a terminal.
    pub progress: bool,
    pub stop_if_stuck: Option<Duration>,
}

impl Recipe {
    /// The same for two runs of one command. The environment is left out, since a scheduler's
    /// differs every time. Whether the files are still the same is checked when they are restored.
    pub fn identity(&self) -> Vec<u8> {
        let general =
            |word: &OsString| OsString::from_vec(without_scratch(&self.env, word.as_bytes()));
        let inputs =
            Vec::from_iter(self.redirected_inputs.iter().map(|(number, it)| (number, general(it))));
        let args = Vec::from_iter(self.args.iter().map(general));
        let command = (general(&self.program), args, general(&self.working_directory), inputs);
        [&postcard::to_stdvec(&command).expect("it is plain data")[..], &self.instance].concat()
    }

    /// Whether our `$TMPDIR` is to take the place of the job's first. A scheduler's does if the command
    /// is given again or names it, since its script then looks there too. So does any, if the first
    /// has gone and cannot be made again.
    pub(crate) fn move_of_scratch(&self, is_rerun: bool) -> Option<Move> {
        let (first, own) = (Path::new(variable(&self.env, "TMPDIR")?), own_scratch(&self.env));
        let inputs = self.redirected_inputs.iter().map(|it| &it.1);
        let mut words =
            self.args.iter().chain(inputs).chain([&self.program, &self.working_directory]);
        let is_named = words.any(|it| {
            scratch::replace(it.as_bytes(), own.as_slice(), "".as_ref()) != it.as_bytes()
        });
        let nearest = first.ancestors().find(|it| it.exists())?;
        let is_lost =
            nearest != first && rustix::fs::access(nearest, rustix::fs::Access::WRITE_OK).is_err();
        let present = PathBuf::from(std::env::var_os("TMPDIR")?);
        let mut parts = first.iter().zip(&present);
        let is_next = parts.any(|(old, new)| old != new && has_job_id(&self.env, old));
        (is_named || is_lost || is_rerun && is_next).then(|| Move::between(first, &present))?
    }
}

fn variable<'a>(env: &'a [(OsString, OsString)], name: &str) -> Option<&'a OsString> {
    env.iter().find(|it| it.0 == name).map(|it| &it.1)
}

/// `$TMPDIR`, if it is named after the scheduler's job.
fn own_scratch(env: &[(OsString, OsString)]) -> Option<PathBuf> {
    variable(env, "TMPDIR").filter(|it| has_job_id(env, it)).map(Into::into)
}

fn has_job_id(env: &[(OsString, OsString)], name: &OsStr) -> bool {
    let ids = ["SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "JOB_ID"];
    let is_other = |it: char| !it.is_ascii_digit();
    let id = ids.iter().find_map(|it| variable(env, it)).and_then(|it| it.to_str());
    let number = id.and_then(|it| it.split(is_other).find(|it| !it.is_empty()));
    name.to_string_lossy().split(is_other).any(|it| Some(it) == number)
}

/// The text as it is in every submission, whatever `$TMPDIR` the scheduler gives that.
pub fn without_scratch(env: &[(OsString, OsString)], text: &[u8]) -> Vec<u8> {
    scratch::replace(text, own_scratch(env).as_slice(), "\0TMPDIR".as_ref())
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Nodes {
    /// Started on this host for this job.
    Local { count: NonZeroU16, cores_each: Option<NonZeroUsize>, slow_link: Option<SlowLink> },
    /// Running already, each at `HOST:PORT`. A spare is used when one of the others is lost.
    /// `listed` has all that the job has had, in the order that the user gave them.
    Hosts { addresses: Vec<String>, spares: Vec<String>, listed: Vec<String> },
    /// Started on other machines for this job.
    Hired(Venue),
}

impl Nodes {
    /// Without the spares.
    pub fn count(&self) -> usize {
        match self {
            Nodes::Local { count, .. } => count.get().into(),
            Nodes::Hosts { addresses, .. } => addresses.len(),
            Nodes::Hired(venue) => venue.hosts.len() - venue.spares,
        }
    }

    /// Standing nodes, with no spares.
    pub fn standing(addresses: Vec<String>) -> Nodes {
        Nodes::Hosts { addresses, spares: Vec::new(), listed: Vec::new() }
    }

    /// Each machine keeps its place here, whether it is a member, a spare, away or drained. Those that
    /// are close in it may fail together.
    pub(crate) fn listing(&self) -> Vec<String> {
        let (listed, present): (_, Vec<_>) = match self {
            Nodes::Local { .. } => return Vec::new(),
            Nodes::Hosts { addresses, spares, listed } => {
                (listed, addresses.iter().chain(spares).collect())
            }
            Nodes::Hired(venue) => (&venue.listed, venue.hosts.iter().map(|it| &it.name).collect()),
        };
        let known = BTreeSet::from_iter(listed);
        listed.iter().chain(present.into_iter().filter(|it| !known.contains(it))).cloned().collect()
    }

    pub(crate) fn set_listing(&mut self, listing: Vec<String>) {
        if let Nodes::Hosts { listed, .. } | Nodes::Hired(Venue { listed, .. }) = self {
            *listed = listing;
        }
    }

    /// A checkpoint on the hosts' own disks is found only by looking there again.
    pub(crate) fn with_store_of(mut self, former: &Nodes) -> Nodes {
        self.set_listing(weave(self.listing(), former.listing()));
        if let (Nodes::Hired(venue), Nodes::Hired(former)) = (&mut self, former) {
            venue.store = venue.store.take().or(former.store.clone());
            venue.is_job_dir_replicated |= former.is_job_dir_replicated;
            let is_gone = |old: &&Host| venue.hosts.iter().all(|host| host.name != old.name);
            let gone = former.hosts.iter().chain(&former.former_hosts).filter(is_gone);
            venue.former_hosts = gone.cloned().collect();
        }
        self
    }
}

/// Puts each name that only the `former` list has after the one that it followed there.
fn weave(mut list: Vec<String>, former: Vec<String>) -> Vec<String> {
    let mut next = 0;
    for name in former {
        next = 1 + list.iter().position(|it| *it == name).unwrap_or_else(|| {
            list.insert(next, name);
            next
        });
    }
    list
}

/// `HOST[:PORT]`, with the port filled in.
pub fn standing_address(text: &str) -> Result<String> {
    if let Ok(bare) = text.trim_matches(['[', ']']).parse::<Ipv6Addr>() {
        return Ok(format!("[{bare}]:{DEFAULT_PORT}"));
    }
    let (host, port) = match text.rsplit_once(':') {
        Some((host, port)) => (host, port.parse().context("expected a port number")?),
        None => (text, DEFAULT_PORT),
    };
    ensure!(!host.is_empty(), "expected a host");
    Ok(format!("{host}:{port}"))
}

/// What concerns only this launcher.
#[derive(Clone)]
pub struct Site {
    pub job_dir: Option<PathBuf>,
    /// `etcd://...`, if the record is not in the job's directory.
    pub record: Option<String>,
    pub stats: Option<PathBuf>,
    pub watching: crate::Watching,
    pub rerun_children: bool,
    pub reset_connections: bool,
    /// How much of its piped output the job's reader already has, if the user says.
    pub output_received: Option<u64>,
    pub output_before_adoption: Option<u64>,
    pub input_since_adoption: bool,
    pub keep_new_files: bool,
    pub trust_copy: bool,
    /// These stop a job that can be resumed, instead of going to the program.
    pub stop_signals: Vec<i32>,
    pub output_is_log: bool,
    /// The job is resumed because its command was run again.
    pub is_rerun: bool,
    /// And with another `>` file, so even in a requeue it may be another turn of a loop.
    pub has_other_output: bool,
    /// The first and the present name of each pipe that a script has named after its process.
    pub renamed_pipes: Vec<(PathBuf, PathBuf)>,
    /// The files in which the scheduler keeps this submission's output.
    pub scheduler_logs: Vec<PathBuf>,
    /// When the script began of which this is one run, under `--binary`.
    pub script_began: Option<SystemTime>,
    /// The same command discards a job whose inputs or variables have changed.
    pub afresh_if_changed: bool,
    /// It waits for its turn at the allocation.
    pub queues: bool,
    pub is_standby: bool,
    /// A node may take the job over if this machine is lost.
    pub wants_deputy: bool,
    /// How long the job waits for nodes that it cannot do without.
    pub max_wait: Option<Duration>,
    /// The hosts are those of the job's record, so some may have been lost or switched off.
    pub may_lack_hosts: bool,
    /// Another launcher began the job.
    pub is_successor: bool,
    pub adoptee: Option<crate::Adoptee>,
    /// Reads [`Recipe::key`].
    pub credentials: fn(Option<&Path>) -> Result<Credentials>,
}

impl Site {
    pub(crate) fn moves_of_pipes(&self) -> impl Iterator<Item = Move> {
        self.renamed_pipes.iter().filter_map(|(first, present)| Move::new(first, present))
    }

    /// With no directory, and nothing asked for.
    pub fn new(credentials: fn(Option<&Path>) -> Result<Credentials>) -> Site {
        Site {
            job_dir: None,
            record: None,
            stats: None,
            watching: crate::Watching::default(),
            rerun_children: false,
            reset_connections: false,
            output_received: None,
            output_before_adoption: None,
            input_since_adoption: false,
            keep_new_files: false,
            trust_copy: false,
            stop_signals: Vec::new(),
            output_is_log: false,
            is_rerun: false,
            has_other_output: false,
            renamed_pipes: Vec::new(),
            scheduler_logs: Vec::new(),
            script_began: None,
            afresh_if_changed: false,
            queues: false,
            is_standby: false,
            wants_deputy: false,
            max_wait: None,
            may_lack_hosts: false,
            is_successor: false,
            adoptee: None,
            credentials,
        }
    }
}

#[test]
fn a_machine_that_a_resume_leaves_out_keeps_its_place_in_the_list() {
    let nodes = |names: &str| Nodes::standing(names.chars().map(String::from).collect());
    let listing = |now, former| nodes(now).with_store_of(&nodes(former)).listing().concat();
    assert_eq!(listing("bdx", "abcde"), "abcdex");
    assert_eq!(listing("cba", "abc"), "cba");
}
