use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use rustix::fs::{Access, Mode, access, fchmod};
use rustix::net::{
    AddressFamily, SocketAddrUnix, SocketFlags, SocketType, bind, listen, socket_with,
};
use rustix::process::geteuid;
use tessellate_net::Credentials;
use tessellate_store::Client;
use tessellate_store::seal;
use tessellate_sys::ours;
use tessellate_types::{JobId, NodeId, Tid};
use tessellate_wire::{Placement, ToWorker};

use super::{
    DEFAULT_JOB_DIRS, Directory, LAST_LIVE, LAST_STATUS, Request, SOCKET, State, Status,
    check_job_dir,
};
use crate::board::{Board, Joiner, Wish};
use crate::steward::Applicant;
use crate::{deputy, pool, record, tell_user};

const MIGRATION_PATIENCE: Duration = Duration::from_secs(30);
const BETWEEN_NOTES: Duration = Duration::from_secs(2);
const UNDO: &str = "undo-";

pub struct JobDir(Directory);

pub struct Control {
    directory: Directory,
    /// While the name leads to this, no successor has come.
    socket_inode: u64,
    board: Arc<Board>,
    credentials: Credentials,
    /// Held while a note is written, so that none can follow the last.
    pen: Mutex<()>,
}

impl JobDir {
    /// For a new job.
    pub fn claim(path: &Path) -> Result<JobDir> {
        let job_dir = JobDir::enter(path)?;
        // Where directories cannot be locked, the record still keeps two jobs apart.
        if let Err(TryLockError::WouldBlock) = job_dir.0.0.try_lock() {
            bail!(
                "cannot use {}: another job is running there; wait for it, or choose another --job-dir",
                path.display()
            );
        }
        Ok(job_dir)
    }

    /// For a job whose launcher may be paused, and so still hold the lock.
    pub fn enter(path: &Path) -> Result<JobDir> {
        tessellate_sys::revalidate_paths([path]);
        // A refusal must make nothing. The second check is for what is new.
        JobDir::check(path)?;
        let made = ours::make_directory(path).and_then(|()| check_job_dir(path));
        let writable = made.and_then(|()| Ok(access(path, Access::WRITE_OK)?));
        let opened = writable.and_then(|()| Directory::open(path)).map(JobDir);
        opened.with_context(|| unusable(path))
    }

    pub fn check(path: &Path) -> Result<()> {
        check_job_dir(path).with_context(|| unusable(path))
    }

    pub fn undo_directory(job_dir: &Path, job: JobId) -> PathBuf {
        job_dir.join(format!("{UNDO}{:016x}", job.0))
    }

    /// Whether it is one of our own files, there or in a default directory. The user may keep others there.
    pub fn is_launchers(job_dir: &Path, path: &Path) -> bool {
        let is_note = |name: &str| {
            let drafts = [LAST_STATUS, LAST_LIVE].map(|it| Path::new(it).with_extension("new"));
            [LAST_STATUS, LAST_LIVE].contains(&name) || drafts.contains(&name.into())
        };
        let is_ours = |name: &str| {
            [SOCKET, seal::NAME, record::POINTER, record::SUBDIRECTORY].contains(&name)
                || deputy::FILES.contains(&name)
                || is_note(name)
                || is_undo(name)
                || pool::is_local(name)
        };
        let is_default = |it: &Path| it.parent().is_some_and(|it| it.ends_with(DEFAULT_JOB_DIRS));
        let is_entry = |it: &Path| {
            it.parent().is_some_and(|it| it == job_dir || is_default(it))
                && it.file_name().and_then(|it| it.to_str()).is_some_and(is_ours)
        };
        (is_default(path) || path.ends_with(DEFAULT_JOB_DIRS)) && !path.is_file()
            || path.ancestors().any(is_entry)
    }

    /// Never through a link or into a file that another user has put there.
    fn write_anew(path: &Path, bytes: &[u8]) -> io::Result<()> {
        let _ = fs::remove_file(path);
        File::options().write(true).create_new(true).mode(0o644).open(path)?.write_all(bytes)
    }

    /// Removes the undo directories, and what a launcher leaves for other commands.
    pub fn clear(job_dir: &Path) -> io::Result<()> {
        for entry in fs::read_dir(job_dir)? {
            let (name, path) = entry.map(|it| (it.file_name(), it.path()))?;
            if name.to_str().is_some_and(is_undo) {
                fs::remove_dir_all(path)?;
            } else if [SOCKET, LAST_STATUS, LAST_LIVE]
                .iter()
                .chain(&deputy::FILES)
                .any(|it| name == *it)
            {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    /// For whoever holds the record. It takes the socket from any earlier launcher.
    pub fn serve(self, board: Arc<Board>, credentials: Credentials) -> Result<Arc<Control>> {
        let _ = fs::remove_file(self.0.join(SOCKET));
        let listener = listen_in_private(&self.0.join(SOCKET)).context("cannot make the socket")?;
        let socket_inode = fs::metadata(self.0.join(SOCKET))?.ino();
        let (directory, pen) = (self.0, Mutex::default());
        let control = Arc::new(Control { directory, socket_inode, board, credentials, pen });
        control
            .leave(LAST_STATUS, &control.board.status())
            .context("cannot write in the job's directory")?;
        let (served, noted) = (control.clone(), control.clone());
        thread::Builder::new().name("notes".into()).spawn(move || {
            loop {
                thread::sleep(BETWEEN_NOTES);
                noted.note();
            }
        })?;
        thread::Builder::new().name("control".into()).spawn(move || {
            for client in listener.incoming().flatten().filter(may_give_orders) {
                let control = served.clone();
                // A client that is not answered says so itself.
                let _ = thread::Builder::new().spawn(move || control.answer(client));
            }
        })?;
        Ok(control)
    }
}

fn is_undo(name: &str) -> bool {
    name.strip_prefix(UNDO).is_some_and(|id| id.len() == 16 && u64::from_str_radix(id, 16).is_ok())
}

impl Control {
    /// Leaves the present status behind, in case we are killed. Nothing depends on it.
    pub fn note(&self) {
        let _pen = self.pen.lock();
        if self.is_ours() {
            let _ = self.leave(LAST_STATUS, &self.board.status());
            let _ = self.leave(LAST_LIVE, &self.board.glance());
        }
    }

    /// Leaves the job's last status behind.
    pub fn close(&self, exit_status: u8, error: Option<&Error>) {
        let _pen = self.pen.lock();
        if !self.is_ours() {
            return;
        }
        let last = Status {
            state: State::after(error),
            stall: None,
            exit_status: Some(exit_status),
            error: error.map(|error| format!("{error:#}")),
            ..self.board.status()
        };
        let _ = fs::remove_file(self.directory.join(LAST_LIVE));
        let closed = self
            .leave(LAST_STATUS, &last)
            .and_then(|()| fs::remove_file(self.directory.join(SOCKET)));
        if let Err(error) = closed {
            tell_user(format_args!("warning: cannot update the job directory: {error}"));
        }
    }

    /// A launcher that wakes after a takeover may fail in any way before it learns of that.
    fn is_ours(&self) -> bool {
        fs::metadata(self.directory.join(SOCKET)).is_ok_and(|it| it.ino() == self.socket_inode)
    }

    fn leave(&self, name: &str, note: &impl serde::Serialize) -> io::Result<()> {
        let draft = self.directory.join(name).with_extension("new");
        JobDir::write_anew(&draft, &serde_json::to_vec(note)?)?;
        fs::rename(draft, self.directory.join(name))
    }

    fn answer(&self, client: UnixStream) -> Result<()> {
        let outcome = match serde_json::from_reader(&client)? {
            Request::Status => return send(client, &self.board.status()),
            Request::Live => return send(client, &self.board.live()),
            Request::Report => return send(client, &self.board.report()),
            Request::Migrate(thread, node) => self.migrate(thread, node).map(|()| String::new()),
            Request::Place(nodes) => self.place(nodes).map(|()| String::new()),
            Request::Checkpoint => self.order(Ok(Wish::Checkpoint)),
            Request::Drain(node) => self.order(self.wish_to_drain(node)),
            Request::Join(host) => self.order(self.wish_to_join(host)),
        };
        send(client, &outcome.map_err(|why| format!("{why:#}")))
    }

    fn check_takes_checkpoints(&self) -> Result<()> {
        let pace = self.board.keeper.record().recipe.checkpoint_every;
        pace.map(drop).context("the job takes no checkpoints: see --checkpoint-every")
    }

    fn order(&self, wish: Result<Wish>) -> Result<String> {
        self.check_takes_checkpoints()?;
        self.board.order(wish?).recv()?.map_err(|why| anyhow!(why))
    }

    fn wish_to_drain(&self, node: NodeId) -> Result<Wish> {
        let names = self.board.scene.lock().names.clone();
        check_exists(node, names.len())?;
        Ok(Wish::Drain(names[node.index()].clone()))
    }

    fn wish_to_join(&self, host: Option<String>) -> Result<Wish> {
        self.check_takes_checkpoints()?;
        let (reply, enlisted) = mpsc::channel();
        self.board.applicants.lock().push(Applicant(host, reply));
        self.board.job().inspect(|job| job.call_steward());
        let (name, label, post) = enlisted.recv()??;
        let daemon = post.summon().with_context(|| format!("cannot use {label}"))?;
        let record = self.board.keeper.record();
        Client::new(self.credentials.clone(), record.job, record.standing.epoch)
            .list(&daemon.address)?;
        Ok(Wish::Join(Joiner { name, label, daemon }))
    }

    fn place(&self, nodes: u16) -> Result<()> {
        let job = self.board.job().context("the job is not running just now")?;
        let (most, placement) = (job.mesh.nodes(), self.board.keeper.record().recipe.placement);
        ensure!((1..=most).contains(&nodes), "the job can use from 1 to {most} nodes");
        ensure!(placement != Placement::Spread, "with --placement spread, threads stay put");
        job.tell(NodeId(0), ToWorker::Place(nodes));
        Ok(())
    }

    /// A request is ignored if the thread has just left or has yet to start, so it is repeated.
    fn migrate(&self, thread: Tid, to: NodeId) -> Result<()> {
        let job = self.board.job().context("the job is not running just now")?;
        check_exists(to, job.mesh.nodes().into())?;
        let started = Instant::now();
        while started.elapsed() < MIGRATION_PATIENCE && job.is_current() {
            let place = job.roster.lock().node_of(thread);
            let place = place.with_context(|| format!("there is no {thread}"))?;
            if place == to {
                return Ok(());
            }
            job.tell(place, ToWorker::Migrate(thread, to));
            thread::sleep(Duration::from_millis(1));
        }
        bail!("{thread} has not moved after {:.0?}", started.elapsed())
    }
}

fn unusable(path: &Path) -> String {
    format!("cannot use {} (choose another --job-dir)", path.display())
}

/// The kernel then keeps other users out, even those whom a container shows under our own id.
fn listen_in_private(path: &Path) -> io::Result<UnixListener> {
    let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    fchmod(&socket, Mode::RUSR | Mode::WUSR)?;
    bind(&socket, &SocketAddrUnix::new(path)?)?;
    listen(&socket, i32::MAX)?;
    Ok(socket.into())
}

/// Some file systems keep no modes.
fn may_give_orders(client: &UnixStream) -> bool {
    ours::peer_user(client).is_some_and(|it| [0, geteuid().as_raw()].contains(&it))
}

fn send(mut client: UnixStream, answer: &impl serde::Serialize) -> Result<()> {
    Ok(client.write_all(&serde_json::to_vec(answer)?)?)
}

fn check_exists(node: NodeId, nodes: usize) -> Result<()> {
    ensure!(node.index() < nodes, "there is no {node}: the job has {nodes}, numbered from 0");
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn nothing_is_made_in_a_place_that_is_refused() {
        let scratch = tempfile::tempdir().unwrap();
        let place = scratch.path().join(crate::DEFAULT_JOB_DIRS);
        fs::create_dir(&place).unwrap();
        fs::set_permissions(&place, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(JobDir::enter(&place.join("job")).is_err());
        assert!(!place.join("job").exists());
    }
}
