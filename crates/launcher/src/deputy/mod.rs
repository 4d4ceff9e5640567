//! The standby that a job has without asking.
//!
//! A daemon whose lifeline breaks starts a *deputy*. That keeps [`watch`] on the job's record. If it stands
//! still, and this machine fits the launcher's [`brief`], the deputy becomes `tessellate resume --standby`.
//! That looks at the checkpoint before it takes [`office`], and makes way for any launcher of the user's.

mod brief;
mod office;
mod queue;
mod trial;
mod watch;

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, anyhow, ensure};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use tessellate_hosts::{Access, slurm};
use tessellate_node::lifeline::Terms;

use self::brief::Brief;
pub use self::brief::Will;
pub use self::office::{
    Commission, ask_for_status, await_standby, await_vacancy, catch_up_on_log, commission,
    has_ended, holds, sources,
};
use self::queue::Place;
use self::trial::Question;
pub use self::trial::Trial;
use self::watch::{Sight, TURN, Verdict, Watch};
use crate::client::last_status;
use crate::record::{self, BEAT, Holder};
use crate::{Nodes, Site, host_name};

/// From the start of a deputy's turn until it has started daemons of its own, with room to spare.
const TIME_TO_TAKE_OVER: Duration = Duration::from_secs(40);
const DECLINES: &str = "cannot take the job over";

/// What a daemon tells its deputy. The rest is in the job's directory.
#[derive(Clone, Serialize, Deserialize)]
pub struct Succession {
    launcher: u64,
    rank: u32,
    /// How many deputies there are.
    ranks: u32,
    has_left: bool,
    /// Set if the deputy is only to print an answer.
    question: Option<Question>,
    user: u32,
    job_dir: OsString,
}

impl Succession {
    /// `None` if the job is to have no deputy. Output to a pipe would have no reader.
    pub fn of(site: &Site, nodes: &Nodes, ranks: usize) -> Option<Succession> {
        let job_dir = site.job_dir.clone().filter(|_| site.wants_deputy)?.into();
        let has_use = match nodes {
            Nodes::Local { .. } => false,
            Nodes::Hired(venue) if matches!(venue.access, Access::Here) => false,
            Nodes::Hired(venue) if matches!(venue.access, Access::Srun) => {
                slurm::Ending::requeue().is_none()
            }
            _ => true,
        };
        let (launcher, user) = (Holder::this().token, geteuid().as_raw());
        (has_use && brief::can_pass_output_on()).then_some(Succession {
            launcher,
            rank: 0,
            ranks: ranks as u32,
            has_left: false,
            question: None,
            user,
            job_dir,
        })
    }

    fn job_dir(&self) -> &Path {
        self.job_dir.as_ref()
    }

    /// A line from the daemon says that another still hears the launcher. Its input ends if it does itself.
    fn judge(&self, place: &mut Option<Place>) -> Verdict {
        let (signs, input) = mpsc::channel();
        thread::spawn(move || {
            io::stdin().lines().map_while(Result::ok).try_for_each(|_| signs.send(()))
        });
        let (began, mut watch, mut has_complained) = (Instant::now(), Watch::new(self.rank), false);
        loop {
            let sight = match input.recv_timeout(BEAT) {
                Err(RecvTimeoutError::Disconnected) => return Verdict::Attended,
                Ok(()) => Ok(Sight::SignOfLife),
                Err(_) if !self.is_within_sight() => Ok(Sight::Nothing),
                Err(_) => look(self.job_dir(), self.launcher),
            };
            let sight = sight.unwrap_or_else(|error| {
                if !std::mem::replace(&mut has_complained, true) {
                    self.tell("is waiting to read the job's record", &error);
                }
                Sight::Unreadable
            });
            if watch.is_worried() {
                let take = || Place::take(self.job_dir(), self.launcher, self.rank);
                watch.wait_for(place.get_or_insert_with(take).ahead());
            } else {
                *place = None;
            }
            if let Some(verdict) = watch.see(sight, began.elapsed()) {
                return verdict;
            }
        }
    }

    /// A file server that only fails may come back.
    fn is_within_sight(&self) -> bool {
        let notes = office::notes(self.job_dir());
        tessellate_sys::revalidate_paths([&*notes]);
        let is_final =
            |it: io::Error| matches!(it.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied);
        geteuid().as_raw() == self.user && !notes.metadata().is_err_and(is_final)
    }

    fn tell(&self, what: &str, why: &Error) {
        let line = format!("tessellate: {} {what}: {why:#}\n", host_name());
        if office::log(self.job_dir()).and_then(|mut log| log.write_all(line.as_bytes())).is_err() {
            let _ = io::stderr().write_all(line.as_bytes());
        }
    }

    fn command(&self, own_key: Option<&Path>) -> Result<Command> {
        ensure!(!self.has_left, "it has left the job");
        let brief =
            Brief::read(self.job_dir(), self.launcher)?.context("the launcher has ended")?;
        brief.enter(self.job_dir())?;
        let log = office::log(self.job_dir())?;
        let open = |name| File::options().append(true).open(name);
        let output = brief.output.as_ref().map_or_else(|| log.try_clone(), open)?;
        let mut command = brief.command();
        command.arg("resume").arg(&self.job_dir).args(["--standby", "--deputy-of"]);
        command.arg(self.launcher.to_string()).args(&brief.options);
        command.args(own_key.iter().flat_map(|key| [OsStr::new("--key"), key.as_os_str()]));
        command.stdin(Stdio::null()).stdout(output).stderr(log);
        Ok(command)
    }
}

/// For the lifeline of the node that is in this place among the job's: until it has left the job, and after.
pub fn terms(succession: Option<&Succession>, rank: usize, peers: Vec<String>) -> [Terms; 2] {
    [false, true].map(|has_left| {
        let own = succession.map(|it| Succession { rank: rank as u32, has_left, ..it.clone() });
        let succession = own.map(|it| serde_json::json!(it).to_string());
        let owes_farewell = commission().is_some();
        Terms { launcher: Holder::this().token, succession, peers: peers.clone(), owes_farewell }
    })
}

/// For `tessellate deputy`. `own_key` is that of the daemon which has started it.
pub fn serve_deputy(succession: &str, own_key: Option<&Path>) -> Result<()> {
    let succession: Succession = serde_json::from_str(succession)?;
    // The record may be out of reach without them.
    if let Ok(Some(brief)) = Brief::read(succession.job_dir(), succession.launcher)
        && !brief.has_our_variables()
    {
        return Err(brief.command().args(std::env::args_os().skip(1)).exec().into());
    }
    if let Some(question) = &succession.question {
        return Ok(write!(io::stdout(), "{}", succession.answer(question)?)?);
    }
    let (steps, mut place) = (slurm::steps(), None);
    match succession.judge(&mut place) {
        Verdict::Attended => {}
        Verdict::Over => end_allocation(),
        Verdict::Blind => leave_to_others(succession.ranks, steps, || Ok(Sight::Nothing)),
        Verdict::Unsaved => {
            succession.tell(DECLINES, &anyhow!("the job has no checkpoint"));
            end_allocation();
        }
        Verdict::Deserted => {
            let why = succession.command(own_key).map_or_else(|it| it, |mut it| it.exec().into());
            succession.tell(DECLINES, &why);
            drop(place);
            let look = || look(succession.job_dir(), succession.launcher);
            leave_to_others(succession.ranks, steps, look);
        }
    }
    Ok(())
}

/// For a deputy that cannot go on itself. Under Slurm it ends the allocation, once each has had its
/// turn, if it is shown that none has taken the job over. Those steps were there before the turns.
fn leave_to_others(ranks: u32, old: Option<Vec<String>>, look: impl Fn() -> Result<Sight>) {
    let Some(old) = old else { return };
    thread::sleep(TURN * ranks + TIME_TO_TAKE_OVER);
    loop {
        let has_record = match look() {
            Ok(Sight::Successor) => return,
            sight => matches!(sight, Ok(Sight::Launcher { .. } | Sight::Over)),
        };
        // This deputy runs in a step, so a Slurm that lists none is hiding them. One that lists new
        // ones counts even beside the record, of which this machine may have only a copy.
        let is_idle = |now: Vec<String>| match now.is_empty() {
            true => has_record,
            false => now.iter().all(|it| old.contains(it)),
        };
        if slurm::steps().is_some_and(is_idle) {
            return end_allocation();
        }
        thread::sleep(TIME_TO_TAKE_OVER);
    }
}

/// What has become of the job of that launcher.
fn look(job_dir: &Path, launcher: u64) -> Result<Sight> {
    let found = record::read(&record::open(job_dir, record::pointer(job_dir)?.as_deref())?)?;
    let Some((version, record)) = found else { return Ok(Sight::Over) };
    let status = last_status(job_dir)?;
    let is_over = record.exit_status.or(status.exit_status).is_some();
    Ok(match record.holder.filter(|_| !is_over).map(|it| it.token) {
        None => Sight::Over,
        Some(token) if token == launcher => match Brief::read(job_dir, token)? {
            None => Sight::Over,
            Some(_) => Sight::Launcher {
                version,
                patience: record.recipe.limits.patience,
                has_checkpoint: record.standing.saved.is_some(),
            },
        },
        Some(token) if office::is_deputy(job_dir, token) => Sight::Successor,
        Some(_) if status.slurm_job == tessellate_hosts::job_id() => Sight::Successor,
        Some(_) => Sight::Over,
    })
}

/// Under Slurm, nothing else would.
fn end_allocation() {
    slurm::Ending::for_lack_of_script().map(slurm::Ending::carry_out);
}
