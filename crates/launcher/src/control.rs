//! Serves the job's socket, and leaves its notes: the other end of [`crate::client`].

use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use rustix::fs::{Mode, fchmod};
use rustix::net::{
    AddressFamily, SocketAddrUnix, SocketFlags, SocketType, bind, listen, socket_with,
};
use rustix::process::geteuid;
use tessellate_net::Credentials;
use tessellate_store::{Client, Inventory, Routine};
use tessellate_sys::ours;
use tessellate_types::{NodeId, Tid};
use tessellate_wire::{Placement, ToWorker};

use crate::board::{Applicant, Board};
use crate::client::Request;
use crate::job_dir::{Directory, JobDir, LAST_LIVE, LAST_STATUS, SOCKET};
use crate::order::Operation;
use crate::pool::Joiner;
use crate::status::{State, Status};
use crate::{inspect, tell_user};

const MIGRATION_PATIENCE: Duration = Duration::from_secs(30);
/// A member that is slower is found out by the next roll call.
const GLANCE: Duration = Duration::from_secs(2);
const BETWEEN_NOTES: Duration = Duration::from_secs(2);

pub struct Control {
    directory: Directory,
    /// While the name leads to this, no successor has come.
    socket_inode: u64,
    board: Arc<Board>,
    credentials: Credentials,
    /// Held while a note is written, so that none can follow the last.
    pen: Mutex<()>,
}

impl Control {
    /// For whoever holds the record. It takes the socket from any earlier launcher.
    pub fn serve(
        JobDir(directory): JobDir,
        board: Arc<Board>,
        credentials: Credentials,
    ) -> Result<Arc<Control>> {
        let _ = fs::remove_file(directory.join(SOCKET));
        let listener =
            listen_in_private(&directory.join(SOCKET)).context("cannot make the socket")?;
        let socket_inode = fs::metadata(directory.join(SOCKET))?.ino();
        let pen = Mutex::default();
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
            checkpoint_awaits: None,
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
            Request::Stacks => inspect::stacks(&self.board),
            Request::Migrate(thread, node) => self.migrate(thread, node).map(|()| String::new()),
            Request::Place(nodes) => self.place(nodes).map(|()| String::new()),
            Request::Checkpoint => self.order(Ok(Operation::Checkpoint)),
            Request::Drain(node) => self.drain(node),
            Request::Join(host) => self.order(self.join_operation(host)),
        };
        send(client, &outcome.map_err(|why| format!("{why:#}")))
    }

    fn check_takes_checkpoints(&self) -> Result<()> {
        let pace = self.board.keeper.record().recipe.checkpoint_every;
        pace.map(drop).context("the job takes no checkpoints: see --checkpoint-every")
    }

    fn order(&self, operation: Result<Operation>) -> Result<String> {
        self.check_takes_checkpoints()?;
        self.board.order(operation?).recv()?.map_err(|why| anyhow!(why))
    }

    fn drain(&self, node: NodeId) -> Result<String> {
        let scene = self.board.scene.lock();
        check_exists(node, scene.names.len())?;
        let (name, host) =
            (scene.names[node.index()].clone(), scene.nodes[node.index()].host.clone());
        let has_launcher = scene.beside_launcher.contains(&name);
        drop(scene);
        let answer = self.order(Ok(Operation::Drain(name.clone())))?;
        ensure!(
            !has_launcher,
            "{host} has left the job's nodes, but keep it up: the launcher is there. To free it, stop \
             the job with SIGTERM, and `tessellate resume` it on another machine"
        );
        // A store in the job's directory has a number, which need not be that of its host.
        let is_plain = name.contains(&host) || host == crate::host_name();
        Ok(if is_plain { answer } else { answer.replacen(&name, &host, 1) })
    }

    fn join_operation(&self, host: Option<String>) -> Result<Operation> {
        self.check_takes_checkpoints()?;
        let (reply, enlisted) = mpsc::channel();
        self.board.applicants.lock().push(Applicant(host, reply));
        self.board.job().inspect(|job| job.call_steward());
        let (name, label, post) = enlisted.recv()??;
        let daemon = post.summon().with_context(|| format!("cannot use {label}"))?;
        let record = self.board.keeper.record();
        let client = Client::new(self.credentials.clone(), record.job, record.standing.epoch);
        if let Some(member) = self.twin_of(&name, &client.list(&daemon.address)?, client) {
            post.note_departure(true);
            bail!("{label} is in the job already, as {member}");
        }
        Ok(Operation::Join(Joiner { name, label, daemon }))
    }

    /// The address of a member that has this store, under another name.
    fn twin_of(&self, name: &str, store: &Inventory, mut client: Client) -> Option<String> {
        let scene = self.board.scene.lock();
        let others = scene.names.iter().zip(&scene.nodes).filter(|it| it.0 != name);
        let others = Vec::from_iter(others.map(|it| it.1.address.clone()));
        drop(scene);
        client.patience = GLANCE;
        let answers = client.everywhere::<Inventory>(&others, Routine::List);
        let is_same =
            |it: &Result<Inventory, _>| it.as_ref().is_ok_and(|it| it.identity == store.identity);
        others.into_iter().zip(answers).find(|it| is_same(&it.1)).map(|it| it.0)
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
                // It may have come there by itself, and must stay all the same.
                job.tell(place, ToWorker::Migrate(thread, to));
                return Ok(());
            }
            ensure!(
                !job.origin().is_childs(thread),
                "{thread} is a forked child's, which stays on its node"
            );
            job.tell(place, ToWorker::Migrate(thread, to));
            thread::sleep(Duration::from_millis(1));
        }
        bail!("{thread} has not moved after {:.0?}", started.elapsed())
    }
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
