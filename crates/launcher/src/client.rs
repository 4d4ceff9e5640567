//! How other commands reach a job, through its directory.
//!
//! That holds `control.sock` while the launcher runs, and a connection to that carries one request and
//! one answer, in JSON. For afterwards, and for other machines that share the directory, the launcher
//! keeps leaving notes in `status.json` and `live.json`.

use std::io::{BufReader, ErrorKind};
use std::net::Shutdown;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessellate_report::{Live, Run};
use tessellate_store::seal;
use tessellate_sys::ours;
use tessellate_types::{NodeId, Tid};

use crate::job_dir::{DEFAULT_JOB_DIRS, LAST_LIVE, LAST_STATUS, SOCKET, is_job};
use crate::record;
use crate::state_files::{Entry, StateFiles};
use crate::status::{State, Status};

/// Longer than the launcher waits for a thread to move.
const PATIENCE: Duration = Duration::from_secs(40);
/// An NFS client may show a file as it was a minute ago.
const FRESH_NOTE: Duration = Duration::from_secs(90);
/// How long after it last ran a job is remembered, while its directory is out of sight.
const LONGEST_ABSENCE: Duration = Duration::from_secs(90 * 86_400);

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Answered with a [`Status`].
    Status,
    /// These two are answered in the forms of [`tessellate_report`].
    Live,
    Report,
    /// This and the rest are answered with a `Result<String, String>`, once done or given up.
    Migrate(Tid, NodeId),
    Place(u16),
    Checkpoint,
    Drain(NodeId),
    Join(Option<String>),
    Stacks,
}

/// For a search, which must not come upon what another user has left.
pub fn is_own_job(directory: &Path) -> bool {
    let is_ours = ours::check_owner(directory).or_else(|_| ours::check(directory));
    is_ours.is_ok() && is_job(directory) && ours::check_owner(&directory.join(LAST_STATUS)).is_ok()
}

/// Whether [`known_jobs`] will come to have a job that starts now.
pub fn can_list_jobs() -> bool {
    StateFiles::of_user().is_ok_and(|it| it.can_be_written())
}

/// The directories of this user's unfinished jobs. Those that are gone are forgotten.
pub fn known_jobs() -> Vec<PathBuf> {
    let Ok(files) = StateFiles::of_user() else { return Vec::new() };
    let (known, gone): (Vec<_>, Vec<_>) = files.unfinished().into_iter().partition(|entry| {
        is_own_job(&entry.job_dir)
            && last_status(&entry.job_dir).is_ok_and(|it| it.is_of(entry.job))
    });
    let is_over = |it: &&Entry| is_in_sight(&it.job_dir) && !has_gone_back(&files, it);
    let gone = gone.iter().filter(|it| is_over(it) || files.age(it.job) > LONGEST_ABSENCE);
    gone.for_each(|entry| _ = files.retire(entry.job, false));
    known.into_iter().map(|entry| entry.job_dir).collect()
}

/// For an unfinished job whose directory holds another: whether that is one from before it.
pub(crate) fn has_gone_back(files: &StateFiles, entry: &Entry) -> bool {
    let noted = entry.job_dir.join(LAST_STATUS).metadata().and_then(|it| it.modified());
    let is_older = || noted.is_ok_and(|it| it.elapsed().is_ok_and(|it| it > files.age(entry.job)));
    entry.revision > 0 && (seal::is_broken(&entry.job_dir) || is_older())
}

/// Whether it would be seen if it were there. A file system that is not mounted leaves an empty directory.
fn is_in_sight(job_dir: &Path) -> bool {
    let place = job_dir.ancestors().skip(1).find(|it| !it.ends_with(DEFAULT_JOB_DIRS));
    place.is_some_and(|it| it.read_dir().is_ok_and(|mut it| it.next().is_some()))
}

/// Whether a launcher on this machine has the directory, even one that is paused.
pub fn has_launcher_here(job_dir: &Path) -> bool {
    ours::connect(&job_dir.join(SOCKET)).is_ok()
}

/// One that is paused there cannot be told from one that was killed.
pub fn may_have_launcher_elsewhere(last: &Status) -> bool {
    last.state.is_active() && last.launcher_host != crate::host_name()
}

/// Asks the launcher; or, if it has gone or is on another machine, reads what it left.
pub fn status(job_dir: &Path) -> Result<Status> {
    if let Some(status) = ask(job_dir, &Request::Status)? {
        return Ok(status);
    }
    let mut status = last_status(job_dir)?;
    if status.exit_status.is_none() && !is_running_elsewhere(&status) {
        catch_up_with_record(job_dir, &mut status);
        status.state = if status.exit_status.is_some() { State::Finished } else { State::Halted };
        status.error = Some("the launcher is gone".into());
    }
    Ok(status)
}

/// A launcher records a commit or the exit some time before it leaves its next note. A record in
/// etcd is not asked, since an outage there must not hold up a list of jobs.
fn catch_up_with_record(job_dir: &Path, last: &mut Status) {
    let read = || record::read(&record::open(job_dir, None).ok()?).ok()?;
    // One that `remove` has ended has no holder.
    if let Some((_, record)) = read().filter(|(_, it)| last.is_of(it.job) && it.holder.is_some()) {
        last.exit_status = record.exit_status;
        last.checkpoints_committed = record.checkpoints_committed;
    }
}

pub fn last_status(job_dir: &Path) -> Result<Status> {
    let note = match ours::read_note(&job_dir.join(LAST_STATUS)) {
        Err(error) if error.kind() == ErrorKind::NotFound => bail!(no_job(job_dir)),
        note => note.context("cannot read the job's status")?,
    };
    serde_json::from_slice(&note).context("the status is damaged")
}

fn is_running_elsewhere(last: &Status) -> bool {
    may_have_launcher_elsewhere(last) && last.age() < FRESH_NOTE
}

/// From another machine it is a few seconds old, and lacks the hot pages and locks.
pub fn live(job_dir: &Path) -> Result<Live> {
    let noted = || {
        last_status(job_dir).ok().filter(is_running_elsewhere)?;
        serde_json::from_slice(&ours::read_note(&job_dir.join(LAST_LIVE)).ok()?).ok()
    };
    ask(job_dir, &Request::Live)?.or_else(noted).with_context(|| no_job(job_dir))
}

/// Of a running job, so far.
pub fn report(job_dir: &Path) -> Result<Run> {
    ask(job_dir, &Request::Report)?.with_context(|| no_job(job_dir))
}

/// Each thread's backtrace.
pub fn stacks(job_dir: &Path) -> Result<String> {
    order(job_dir, &Request::Stacks)
}

/// Returns once the thread runs on `node`.
pub fn migrate(job_dir: &Path, thread: Tid, node: NodeId) -> Result<()> {
    order(job_dir, &Request::Migrate(thread, node)).map(drop)
}

/// Has the job use its first `nodes` nodes until its next recovery. Threads move soon afterwards.
pub fn place(job_dir: &Path, nodes: u16) -> Result<()> {
    order(job_dir, &Request::Place(nodes)).map(drop)
}

/// Returns once a checkpoint that was cut after this call is committed.
pub fn checkpoint(job_dir: &Path) -> Result<String> {
    order(job_dir, &Request::Checkpoint)
}

/// Returns once the job needs nothing on `node`.
pub fn drain(job_dir: &Path, node: NodeId) -> Result<String> {
    order(job_dir, &Request::Drain(node))
}

/// Returns once `host`, or else a new local node, is in the job.
pub fn join(job_dir: &Path, host: Option<String>) -> Result<String> {
    order(job_dir, &Request::Join(host))
}

fn order(job_dir: &Path, request: &Request) -> Result<String> {
    let answer: Option<Result<String, String>> = ask(job_dir, request)?;
    answer.with_context(|| no_job(job_dir))?.map_err(|why| anyhow!(why))
}

/// `None` if there is no launcher, or it ends before it answers.
fn ask<T: DeserializeOwned>(job_dir: &Path, request: &Request) -> Result<Option<T>> {
    use ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, NotFound, UnexpectedEof};
    let exchange = || -> std::io::Result<T> {
        let socket = ours::connect(&job_dir.join(SOCKET))?;
        // A checkpoint takes as long as it takes.
        let is_quick = matches!(
            request,
            Request::Status | Request::Live | Request::Report | Request::Migrate(..)
        );
        socket.set_read_timeout(is_quick.then_some(PATIENCE))?;
        serde_json::to_writer(&socket, request)?;
        socket.shutdown(Shutdown::Write)?;
        Ok(serde_json::from_reader(BufReader::new(socket))?)
    };
    let gone = [NotFound, ConnectionRefused, ConnectionReset, BrokenPipe, UnexpectedEof];
    match exchange() {
        Err(error) if gone.contains(&error.kind()) => Ok(None),
        answer => answer.map(Some).context("the launcher does not answer"),
    }
}

fn no_job(job_dir: &Path) -> String {
    let name = job_dir.display();
    match is_job(job_dir).then(|| last_status(job_dir)) {
        Some(Ok(last)) if is_running_elsewhere(&last) => {
            format!("the job in {name} runs on {}: give this command there", last.launcher_host)
        }
        Some(_) => format!("no job is running in {name}: `tessellate status` says how it ended"),
        None => format!("no job is running in {name}: `tessellate jobs` lists yours"),
    }
}
