//! The standby that a job has without asking.
//!
//! A daemon whose lifeline breaks starts a *deputy*. If the job's record then stands still, the deputy
//! becomes `tessellate resume --standby`, and takes the job over as any launcher does. So a wrong guess
//! costs only time. A launcher that is killed or paused breaks no lifeline, and gets no successor.
//!
//! The user may not know of a deputy, and gives the command again. The shell has then emptied the job's
//! output, which only a restore brings back. So a deputy makes way for any launcher of the user's.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, IsTerminal, Write};
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{self, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use tessellate_hosts::{Access, slurm};
use tessellate_node::lifeline::Terms;
use tessellate_record::Version;
use tessellate_sys::{ours, revalidate_paths};
use tessellate_types::OWN_FAILURE;

use crate::client::last_status;
use crate::job_dir::{DEPUTY_LOG, DEPUTY_OFFICE, is_job};
use crate::record::{self, BEAT, Deposed, Holder, JobRecord, Register};
use crate::{Nodes, Site, host_name, tell_user};

/// How long the record must stand still, besides the job's patience and what any successor allows.
const STILLNESS: Duration = Duration::from_secs(4);
/// Each node's deputy gives the one before it this long.
const TURN: Duration = Duration::from_secs(10);
/// An NFS client may show a file as it was a minute ago.
const DISMISSAL_PATIENCE: Duration = Duration::from_secs(90);

/// What a deputy needs to know that is not in the record.
#[derive(Clone, Serialize, Deserialize)]
pub struct Succession {
    launcher: u64,
    rank: u32,
    user: u32,
    job_dir: OsString,
    working_directory: Place,
    /// `None` for a terminal.
    output: Option<Place>,
    options: Vec<String>,
    state_home: Option<OsString>,
}

/// A path may lead to another file on another machine.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Place {
    path: OsString,
    /// That of its directory if it is a file, since a takeover may replace that. `None` for a device.
    identity: Option<(u64, Option<SystemTime>)>,
}

impl Place {
    fn at(path: PathBuf) -> io::Result<Place> {
        let status = fs::metadata(path.parent().filter(|_| path.is_file()).unwrap_or(&path))?;
        let identity =
            (!status.file_type().is_char_device()).then(|| (status.ino(), status.created().ok()));
        Ok(Place { path: path.into(), identity })
    }

    /// A file server knows when its files were born, and its clients may not.
    fn is_here(&self) -> bool {
        Place::at(self.path.clone().into()).is_ok_and(|here| match (here.identity, self.identity) {
            (Some(one), Some(other)) => {
                one.0 == other.0 && one.1.zip(other.1).is_none_or(|it| it.0 == it.1)
            }
            (one, other) => one == other,
        })
    }
}

impl Succession {
    /// `None` if the job is to have no deputy. Output to a pipe would have no reader.
    pub fn of(site: &Site, nodes: &Nodes) -> Option<Succession> {
        let job_dir = site.job_dir.clone().filter(|_| site.wants_deputy)?.into();
        let has_use = match nodes {
            Nodes::Local { .. } => false,
            Nodes::Hired(venue) if matches!(venue.access, Access::Here) => false,
            Nodes::Hired(venue) if matches!(venue.access, Access::Srun) => {
                slurm::Ending::requeue().is_none()
            }
            _ => true,
        };
        let output = match io::stdout().is_terminal() {
            true => None,
            false => Some(
                Place::at(fs::read_link("/proc/self/fd/1").ok().filter(|it| it.is_absolute())?)
                    .ok()?,
            ),
        };
        let is_named_pipe = fs::metadata("/proc/self/fd/1").ok()?.file_type().is_fifo();
        let flags = [
            (site.output_is_log || output.is_none(), "--stdout-is-log"),
            (site.rerun_children, "--rerun-children"),
            (site.reset_connections, "--reset-connections"),
        ];
        let mut options = Vec::from_iter(flags.into_iter().filter(|it| it.0).map(|it| it.1.into()));
        options.extend(
            site.max_wait
                .filter(|&it| it < Duration::MAX)
                .map(|it| format!("--max-wait={}ms", it.as_millis())),
        );
        (has_use && !is_named_pipe).then_some(Succession {
            launcher: Holder::this().token,
            rank: 0,
            user: geteuid().as_raw(),
            job_dir,
            working_directory: Place::at(env::current_dir().ok()?).ok()?,
            output,
            options,
            state_home: env::var_os("XDG_STATE_HOME"),
        })
    }

    fn read(&self) -> Result<(Version, JobRecord)> {
        let job_dir = Path::new(&self.job_dir);
        revalidate_paths([job_dir]);
        ensure!(geteuid().as_raw() == self.user && is_job(job_dir), "it is not here");
        record::read(&record::open(job_dir, record::pointer(job_dir).as_deref())?)?
            .context("it is gone")
    }

    fn judge(&self) -> Verdict {
        let (until_called_again, input) = mpsc::channel::<()>();
        thread::spawn(move || (io::stdin().lines().count(), drop(until_called_again)));
        let (began, turn) = (Instant::now(), TURN * self.rank);
        let mut first = None;
        while input.recv_timeout(BEAT) == Err(RecvTimeoutError::Timeout) {
            let Ok((version, record)) = self.read() else {
                match began.elapsed() < turn + TURN {
                    true => continue,
                    false => return Verdict::CannotGoOn,
                }
            };
            let (first_version, since) = *first.get_or_insert((version, Instant::now()));
            let has_ended =
                || last_status(self.job_dir.as_ref()).is_ok_and(|it| it.exit_status.is_some());
            match record.holder {
                Some(holder) if holder.token != self.launcher => break,
                None => return Verdict::CannotGoOn,
                _ if record.exit_status.is_some() || has_ended() => return Verdict::CannotGoOn,
                // The launcher has outlived our lifeline, so we would not know if it were killed.
                _ if version != first_version => break,
                _ if since.elapsed() < record.recipe.limits.patience + STILLNESS + turn => {}
                // Only a checkpoint holds a job to the inputs that it began with.
                _ if record.standing.saved.is_none() => {
                    return Verdict::Unfit("the job has no checkpoint");
                }
                _ if !self.output.iter().chain([&self.working_directory]).all(Place::is_here) => {
                    return Verdict::Unfit("it lacks the working directory or the output");
                }
                _ => return Verdict::Deserted { key: record.recipe.key },
            }
        }
        Verdict::Attended
    }

    fn log(&self) -> io::Result<File> {
        let log = Path::new(&self.job_dir).join(DEPUTY_LOG);
        ours::check_owner(&log)?;
        File::options()
            .append(true)
            .create(true)
            .mode(0o600)
            .custom_flags(libc::O_NOFOLLOW)
            .open(log)
    }

    fn command(&self, key: Option<&Path>) -> io::Result<Command> {
        let log = self.log()?;
        let output = self
            .output
            .as_ref()
            .map_or_else(|| log.try_clone(), |it| File::options().append(true).open(&it.path))?;
        let mut command = Command::new(env::current_exe()?);
        command.arg("resume").arg(&self.job_dir).args([
            "--standby",
            "--deputy-of",
            &self.launcher.to_string(),
        ]);
        command
            .args(&self.options)
            .args(key.iter().flat_map(|key| [OsStr::new("--key"), key.as_os_str()]));
        command.envs(self.state_home.iter().map(|home| ("XDG_STATE_HOME", home)));
        command.stdin(Stdio::null()).stdout(output).stderr(log);
        Ok(command)
    }
}

enum Verdict {
    /// Some launcher has the job.
    Attended,
    CannotGoOn,
    /// It is deserted, and this is why it stays so.
    Unfit(&'static str),
    Deserted {
        key: Option<OsString>,
    },
}

/// For the lifeline of the node that is in this place among the job's.
pub fn terms(succession: Option<&Succession>, rank: usize) -> Terms {
    let ranked = succession.map(|it| Succession { rank: rank as u32, ..it.clone() });
    Terms {
        launcher: Holder::this().token,
        succession: ranked.map(|it| serde_json::json!(it).to_string()),
    }
}

/// For `tessellate deputy`. `own_key` is that of the daemon which has started it.
pub fn serve_deputy(succession: &str, own_key: Option<&Path>) -> Result<()> {
    let succession: Succession = serde_json::from_str(succession)?;
    match succession.judge() {
        Verdict::Attended => {}
        Verdict::CannotGoOn => end_allocation(),
        Verdict::Unfit(why) => {
            let line = format!("tessellate: {} cannot take the job over: {why}\n", host_name());
            let told = succession.log().and_then(|mut log| log.write_all(line.as_bytes()));
            end_allocation();
            told?;
        }
        Verdict::Deserted { key } => {
            let key = own_key.filter(|_| key.is_some_and(|it| File::open(it).is_err()));
            let failure = succession.command(key).map_or_else(|it| it, |mut it| it.exec());
            end_allocation();
            return Err(failure).context("cannot take the job over");
        }
    }
    Ok(())
}

/// Under Slurm, nothing else would.
pub fn end_allocation() {
    slurm::Ending::for_lack_of_script().map(slurm::Ending::carry_out);
}

pub fn find_left_by(launcher: u64, register: &Register) -> Result<(Version, JobRecord)> {
    let found = record::read(register)?.ok_or(Deposed)?;
    let vacant = record::await_vacancy(register, found)?;
    Ok(vacant
        .filter(|(_, it)| it.holder.as_ref().is_some_and(|it| it.token == launcher))
        .ok_or(Deposed)?)
}

/// For a deputy that has claimed the record.
pub fn take_office(site: &Site) -> Result<()> {
    tell_user(format_args!("the launcher's machine is lost: going on from {}", host_name()));
    let office = office(site);
    record::write_whole(&office, Holder::this().token.to_string())?;
    thread::Builder::new().name("office".into()).spawn(move || {
        while office.try_exists().unwrap_or(true) {
            thread::sleep(BEAT / 10);
            revalidate_paths([&*office]);
        }
        tell_user("another launcher has asked for the job");
        process::exit(OWN_FAILURE.into())
    })?;
    Ok(())
}

/// If a deputy has the job, returns once that has left it.
pub fn dismiss(site: &Site, register: &Register) -> Result<()> {
    let (office, began) = (office(site), Instant::now());
    let Ok(token) = ours::read(&office) else { return Ok(()) };
    // Another launcher may just have done so. If it stays, so does the deputy, and we are refused.
    let _ = fs::remove_file(office);
    let is_deputy = |holder: &Holder| holder.token.to_string().as_bytes() == token;
    while let Some(found) =
        record::read(register)?.filter(|(_, it)| it.holder.iter().any(is_deputy))
        && record::await_vacancy(register, found)?.is_none()
        && began.elapsed() < DISMISSAL_PATIENCE
    {}
    Ok(())
}

fn office(site: &Site) -> PathBuf {
    site.job_dir.as_ref().expect("a record needs one").join(DEPUTY_OFFICE)
}
