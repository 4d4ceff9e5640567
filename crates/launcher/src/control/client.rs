use std::fs;
use std::io::{BufReader, ErrorKind};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use serde::de::DeserializeOwned;
use tessellate_report::{Live, Run};
use tessellate_types::{NodeId, Tid};

use super::{Directory, LAST_STATUS, Request, SOCKET, State, Status};

/// Longer than the launcher waits for a thread to move.
const PATIENCE: Duration = Duration::from_secs(40);

/// Whether a launcher has ever used this directory.
pub fn is_job(directory: &Path) -> bool {
    directory.join(LAST_STATUS).exists()
}

/// Asks the launcher; or, if it has gone, reads what it left.
pub fn status(job_dir: &Path) -> Result<Status> {
    if let Some(status) = ask(job_dir, &Request::Status)? {
        return Ok(status);
    }
    let record = match fs::read(job_dir.join(LAST_STATUS)) {
        Err(error) if error.kind() == ErrorKind::NotFound => bail!(no_job(job_dir)),
        record => record.context("cannot read the job's status")?,
    };
    let mut status: Status = serde_json::from_slice(&record).context("the status is damaged")?;
    if status.exit_status.is_none() {
        status.state = State::Halted;
        status.error = Some("the launcher is gone".into());
    }
    Ok(status)
}

/// Whether its launcher said, as it went, that the job has a checkpoint to go on from.
pub fn was_left_unfinished(job_dir: &Path) -> bool {
    let last = fs::read(job_dir.join(LAST_STATUS)).unwrap_or_default();
    serde_json::from_slice(&last).is_ok_and(|it: Status| {
        matches!(it.state, State::Stopped | State::Halted) && it.checkpoints_committed > 0
    })
}

pub fn live(job_dir: &Path) -> Result<Live> {
    ask(job_dir, &Request::Live)?.with_context(|| no_job(job_dir))
}

/// Of a running job, so far.
pub fn report(job_dir: &Path) -> Result<Run> {
    ask(job_dir, &Request::Report)?.with_context(|| no_job(job_dir))
}

/// Returns once the thread runs on `node`.
pub fn migrate(job_dir: &Path, thread: Tid, node: NodeId) -> Result<()> {
    order(job_dir, &Request::Migrate(thread, node)).map(drop)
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
        let directory = Directory::open(job_dir)?;
        let socket = UnixStream::connect(directory.join(SOCKET))?;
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
    let advice = match is_job(job_dir) {
        true => " on this machine: `tessellate status` says how it was last seen",
        false => ": name its --job-dir, or ./.tessellate",
    };
    format!("no job is running in {}{advice}", job_dir.display())
}
