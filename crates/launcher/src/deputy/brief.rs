//! What a launcher leaves for its deputies: the world in which it runs the job.
//!
//! Its file has a new name each time. So a deputy that finds it shares the job's directory, and has no mere copy.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::io::{self, ErrorKind, IsTerminal};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::process::CommandExt;
use std::path::{self, Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use libc::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::process::{Resource, Rlimit, getegid, getgroups, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use tessellate_hostfs::Location;
use tessellate_hostfs::world::{self, Need, Sighting, World};
use tessellate_sys::child::Sweeper;
use tessellate_sys::descriptor::duplicate_inherited;
use tessellate_sys::{ours, revalidate_paths};

use super::Succession;
use super::office::{self, commission, notes};
use crate::record::{self, Holder};
use crate::{Recipe, Site};

const OUTPUT: &str = "/proc/thread-self/fd/1";
/// Those that a launcher reads for itself. Each is a path.
const VARIABLES: [&str; 4] = ["XDG_STATE_HOME", "ETCDCTL_CACERT", "ETCDCTL_CERT", "ETCDCTL_KEY"];

/// It is read only by the same build.
#[derive(Clone, Serialize, Deserialize)]
pub struct Brief {
    pub world: World,
    group: u32,
    groups: BTreeSet<u32>,
    largest_file: Option<u64>,
    working_directory: OsString,
    /// `None` for a terminal.
    pub output: Option<OsString>,
    /// The files that the job was given to write, by their descriptors.
    pub written: BTreeMap<i32, OsString>,
    pub options: Vec<String>,
    variables: Vec<(String, OsString)>,
    pub ranks: u32,
    pub is_standby: bool,
}

/// The brief is there for as long as this is, unless the whole machine is lost.
pub struct Will {
    sweeper: Option<Sweeper>,
    path: PathBuf,
    brief: Brief,
}

impl Will {
    /// Holds the deputies to the path that this one has lacked. Says whether there is one.
    pub fn insist_on_doubted(&mut self) -> bool {
        self.brief.world.insist_on_doubted() && self.write().is_ok()
    }

    /// `ask` gives the nodes' sightings. It is called only if a file system has taken no token.
    pub fn note_sightings(&mut self, ask: impl FnOnce() -> Vec<Sighting>) -> Result<()> {
        if !self.brief.world.has_signs() {
            return Ok(());
        }
        self.brief.world.replace_signs(ask());
        self.write()
    }

    /// The brief then outlasts this process, as if its machine were lost.
    pub fn leave_standing(&mut self) -> Result<()> {
        self.sweeper = None;
        self.write()
    }

    fn write(&self) -> Result<()> {
        self.brief.write(&self.path)
    }
}

impl Drop for Will {
    fn drop(&mut self) {
        self.brief.world.tokens.remove();
    }
}

impl Succession {
    /// For a launcher that holds the record. A deputy hands on the world of the user's own launcher.
    pub fn leave_brief(&self, site: &Site, recipe: &Recipe) -> Result<Will> {
        let job_dir = self.job_dir();
        // In a sticky directory, others could take these names.
        ours::make_directory(&notes(job_dir)).and_then(|()| office::log(job_dir))?;
        let mut brief = match commission() {
            Some(commission) => commission.brief.clone(),
            None => Brief::of(job_dir, site, recipe, self.ranks)?,
        };
        let path = path_of(job_dir, Holder::this().token);
        let sweeper = Some(Sweeper::new(&path)?);
        let given = [&brief.working_directory]
            .into_iter()
            .chain(&brief.output)
            .chain(brief.written.values());
        let paths = Vec::from_iter(given.map(PathBuf::from).chain(paths_in(recipe)));
        brief.world.leave_tokens(Holder::this().token, &paths);
        let will = Will { sweeper, path, brief };
        will.write().and(Ok(will))
    }
}

/// Where our standard output leads, or `None` for a terminal.
pub fn own_output() -> io::Result<Option<OsString>> {
    (!io::stdout().is_terminal()).then(|| fs::read_link(OUTPUT).map(Into::into)).transpose()
}

pub fn can_pass_output_on() -> bool {
    let has_name = fs::read_link(OUTPUT).is_ok_and(|it| it.is_absolute() && it.exists());
    io::stdout().is_terminal()
        || has_name && fs::metadata(OUTPUT).is_ok_and(|it| !it.file_type().is_fifo())
}

impl Brief {
    fn of(job_dir: &Path, site: &Site, recipe: &Recipe, ranks: u32) -> Result<Brief> {
        let output = own_output()?;
        let mut written = BTreeMap::new();
        // Those of a standby of the user's may be only its logs.
        for (number, file) in duplicate_inherited()?.into_iter().filter(|_| !site.is_standby) {
            let is_log = number == libc::STDERR_FILENO
                || number == libc::STDOUT_FILENO && site.output_is_log;
            let name = Location::of(&file).filter(|it| it.is_file() && !is_log);
            if let (Some(name), true) = (name, fcntl_getfl(&file)?.intersects(OFlags::ACCMODE)) {
                written.insert(number, name.as_os_str().into());
            }
        }
        let lists = recipe.env.iter().filter(|it| it.0 == "PATH" || it.0 == "LD_LIBRARY_PATH");
        let searched = Vec::from_iter(lists.flat_map(|it| env::split_paths(&it.1)));
        let homes = recipe.env.iter().filter(|it| it.0 == "HOME" || it.0 == "PWD").map(|it| &it.1);
        let named = Vec::from_iter(paths_in(recipe).chain(homes.map(PathBuf::from)));
        let variable =
            |name: &str| Some((name.into(), path::absolute(env::var_os(name)?).ok()?.into()));
        Ok(Brief {
            world: World::survey(job_dir, &searched, &named)?,
            group: getegid().as_raw(),
            groups: groups()?,
            largest_file: getrlimit(Resource::Fsize).current,
            working_directory: env::current_dir()?.into(),
            options: options(site, output.is_none()),
            output,
            written,
            variables: VARIABLES.into_iter().filter_map(variable).collect(),
            ranks,
            is_standby: site.is_standby,
        })
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        Ok(record::write_whole(path, postcard::to_stdvec(self)?)?)
    }

    /// `None` if that launcher has ended, or has a successor of the user's.
    pub fn read(job_dir: &Path, launcher: u64) -> Result<Option<Brief>> {
        let path = path_of(job_dir, launcher);
        revalidate_paths([&*path]);
        match ours::check(&notes(job_dir)).and_then(|()| ours::read(&path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => Ok(Some(postcard::from_bytes(&bytes?)?)),
        }
    }

    /// Holds this process to the launcher's world. Fails if it is plain already that it has another.
    pub fn enter(&self, job_dir: &Path) -> Result<()> {
        let own = getegid().as_raw();
        ensure!(own == self.group, "its daemon's group is {own}, and the job's is {}", self.group);
        let lacking = &self.groups - &groups()?;
        ensure!(lacking.is_empty(), "its daemon is not in the job's groups {lacking:?}");
        setrlimit(
            Resource::Fsize,
            Rlimit { current: self.largest_file, ..getrlimit(Resource::Fsize) },
        )
        .context("its daemon has a lower `ulimit -f` than the job")?;
        self.world.visit(job_dir)?;
        let mut places = self.written.values().chain(&self.output).chain([&self.working_directory]);
        Ok(places.try_for_each(|it| world::check(it.as_ref(), Need::Change))?)
    }

    pub fn has_our_variables(&self) -> bool {
        self.variables.iter().all(|(name, value)| env::var_os(name).as_ref() == Some(value))
    }

    /// This very build, even if its file has been replaced, with the launcher's variables.
    pub fn command(&self) -> Command {
        let mut command = Command::new("/proc/self/exe");
        command.arg0("tessellate").envs(self.variables.clone());
        command
    }
}

/// The arguments, or their values if they are like `--input=PATH`.
fn paths_in(recipe: &Recipe) -> impl Iterator<Item = PathBuf> {
    let parts =
        recipe.args.iter().skip(1).flat_map(|it| it.as_bytes().splitn(2, |&byte| byte == b'='));
    parts.map(|it| OsStr::from_bytes(it).into())
}

pub fn path_of(job_dir: &Path, launcher: u64) -> PathBuf {
    notes(job_dir).join(format!("launcher-{launcher}"))
}

fn groups() -> io::Result<BTreeSet<u32>> {
    Ok(getgroups()?.into_iter().chain([getegid()]).map(|it| it.as_raw()).collect())
}

/// Those that last for a launcher's whole life, and name no file or port of its machine.
fn options(site: &Site, has_terminal: bool) -> Vec<String> {
    let flags = [
        (site.output_is_log || has_terminal, "--stdout-is-log"),
        (site.rerun_children, "--rerun-children"),
        (site.reset_connections, "--reset-connections"),
    ];
    let mut options = Vec::from_iter(flags.into_iter().filter(|it| it.0).map(|it| it.1.into()));
    options.extend(site.max_wait.map(|it| format!("--max-wait={}ms", it.as_millis())));
    let stuck_after = site.watching.stop_if_stuck;
    options.extend(stuck_after.map(|it| format!("--stop-if-stuck={}ms", it.as_millis())));
    let all =
        [(SIGHUP, "HUP"), (SIGINT, "INT"), (SIGTERM, "TERM"), (SIGUSR1, "USR1"), (SIGUSR2, "USR2")];
    let names = all.into_iter().filter(|it| site.stop_signals.contains(&it.0)).map(|it| it.1);
    let names = Vec::from_iter(names).join(",");
    options.push(format!("--stop-on={}", if names.is_empty() { "none" } else { &names }));
    options
}
