use std::fs::{self, DirBuilder, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{process, thread};

use anyhow::{Context, Error, Result, bail, ensure};
use rustix::net::sockopt::socket_peercred;
use rustix::process::geteuid;
use tessellate_types::{NodeId, Tid};
use tessellate_wire::ToWorker;

use super::{Directory, NodeStatus, RECORD, Request, SOCKET, State, Status};
use crate::fleet::Fleet;
use crate::job::Job;
use crate::tell_user;

const MIGRATION_PATIENCE: Duration = Duration::from_secs(30);

/// A directory that this launcher alone is using. Requests wait until it is served.
pub struct JobDir {
    directory: Directory,
    listener: UnixListener,
}

pub struct Control {
    directory: Directory,
    job: Arc<Job>,
    /// What is known from the start.
    outline: Status,
}

impl JobDir {
    pub fn claim(path: &Path) -> Result<JobDir> {
        let claim = || {
            DirBuilder::new().recursive(true).mode(0o700).create(path)?;
            let directory = Directory::open(path)?;
            // Some network file systems cannot lock a directory. There, users must take care.
            if let Err(TryLockError::WouldBlock) = directory.0.try_lock() {
                bail!("another job is running there");
            }
            // An earlier job may have left them.
            let _ = [SOCKET, RECORD].map(|name| fs::remove_file(directory.join(name)));
            Ok(JobDir { listener: UnixListener::bind(directory.join(SOCKET))?, directory })
        };
        claim().with_context(|| format!("cannot use {}", path.display()))
    }

    pub fn serve(self, job: &Arc<Job>, fleet: &Fleet) -> Result<Arc<Control>> {
        let JobDir { directory, listener } = self;
        let control = Arc::new(Control { directory, job: job.clone(), outline: outline(fleet) });
        control.record(&control.outline).context("cannot write the job's record")?;
        let served = control.clone();
        thread::Builder::new().name("control".into()).spawn(move || {
            for client in listener.incoming().flatten() {
                let control = served.clone();
                // A client that is not answered says so itself.
                let _ = thread::Builder::new().spawn(move || control.answer(client));
            }
        })?;
        Ok(control)
    }
}

fn outline(fleet: &Fleet) -> Status {
    let nodes = fleet.membership.addresses.iter().zip(&fleet.workers);
    let nodes = nodes.map(|(address, worker)| NodeStatus {
        address: address.clone(),
        pids: vec![worker.daemon_pid, worker.worker_pid],
        ..NodeStatus::default()
    });
    Status {
        state: State::Starting,
        epoch: fleet.membership.epoch,
        checkpoints_committed: 0,
        launcher_pid: process::id(),
        exit_status: None,
        error: None,
        nodes: nodes.collect(),
    }
}

impl Control {
    /// Leaves the job's last status behind.
    pub fn close(&self, exit_status: u8, error: Option<&Error>) {
        let last = Status {
            state: if error.is_some() { State::Halted } else { State::Finished },
            exit_status: Some(exit_status),
            error: error.map(|error| format!("{error:#}")),
            ..self.status()
        };
        let closed = self.record(&last).and_then(|()| fs::remove_file(self.directory.join(SOCKET)));
        if let Err(error) = closed {
            tell_user(format_args!("warning: cannot update the job directory: {error}"));
        }
    }

    fn record(&self, status: &Status) -> io::Result<()> {
        let draft = self.directory.join(RECORD).with_extension("new");
        fs::write(&draft, serde_json::to_vec(status)?)?;
        fs::rename(draft, self.directory.join(RECORD))
    }

    fn answer(&self, mut client: UnixStream) -> Result<()> {
        let user = socket_peercred(&client)?.uid;
        ensure!(user == geteuid() || user.is_root(), "the job is another user's");
        let answer = match serde_json::from_reader(&client)? {
            Request::Status => serde_json::to_vec(&self.status())?,
            Request::Migrate(thread, node) => {
                serde_json::to_vec(&self.migrate(thread, node).map_err(|why| why.to_string()))?
            }
        };
        Ok(client.write_all(&answer)?)
    }

    fn status(&self) -> Status {
        let mut status = self.outline.clone();
        if self.job.origin.get().is_some() {
            status.state = State::Running;
        }
        for (node, usage) in status.nodes.iter_mut().zip(self.job.usage.lock().iter()) {
            (node.guest_cpu_s, node.guest_bytes) = (usage.cpu.as_secs_f64(), usage.resident_bytes);
        }
        for (thread, node) in self.job.roster.lock().threads() {
            status.nodes[node.index()].threads.push(thread);
        }
        status
    }

    /// A request is ignored if the thread has just left, so it is repeated wherever it turns up.
    fn migrate(&self, thread: Tid, to: NodeId) -> Result<()> {
        let nodes = self.job.mesh.nodes();
        ensure!(to.0 < nodes, "there is no {to}: the job has nodes 0 to {}", nodes - 1);
        let (started, mut asked) = (Instant::now(), None);
        while started.elapsed() < MIGRATION_PATIENCE {
            let place = self.job.roster.lock().node_of(thread);
            let place = place.with_context(|| format!("there is no {thread}"))?;
            if place == to {
                return Ok(());
            }
            if asked.replace(place) != Some(place) {
                self.job.tell(place, ToWorker::Migrate(thread, to));
            }
            thread::sleep(Duration::from_millis(1));
        }
        bail!("{thread} has not moved after {MIGRATION_PATIENCE:?}")
    }
}
