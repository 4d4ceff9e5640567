//! Hiring on behalf of a launcher that is inside a container.
//!
//! The launcher opens the program's files, so it must be where they are. But an image seldom has a
//! working `srun` or `ssh`. So before it goes in, the launcher leaves an *agent* outside, which finds
//! the hosts and keeps the [`Crew`](crate::Crew) for it. They speak lines of JSON over a Unix socket.

use std::convert::Infallible;
use std::io::{self, BufRead, BufReader, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::process::{self, Command, Stdio};
use std::sync::{OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Error, Result, ensure};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::Pid;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessellate_sys::process::Handle;
use tessellate_sys::{ours, outsiders};

use crate::crew::{Answers, Sessions, Terms};
use crate::{Host, Search, Shelf, Venue};

const AFTER_FAILURE: Duration = Duration::from_millis(10);

/// The name of our agent's socket, if we have one.
static AGENT: OnceLock<String> = OnceLock::new();

#[derive(Serialize, Deserialize)]
enum Request {
    Find(Search),
    /// Each connection has one crew, which ends with it.
    Hire(Terms, Vec<(Host, Shelf)>),
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Found(Option<Venue>),
    Hired(Answers),
    Failed(String),
}

/// Starts an agent that lasts as long as this process, whatever that goes on to execute.
/// Returns its name.
pub fn start_agent() -> Result<String> {
    let name = format!("tessellate-agent-{:016x}", rand::random::<u64>());
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name)?)?;
    let mut first = agent_command(process::id());
    first.arg("--detach").stdin(OwnedFd::from(listener)).process_group(0);
    ensure!(first.stdout(Stdio::null()).status()?.success(), "cannot start a process");
    Ok(name)
}

fn agent_command(launcher: u32) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.args(["agent", &launcher.to_string()]);
    command
}

/// From now on, hosts are found and hired through this one.
pub fn use_agent(name: &str) {
    AGENT.get_or_init(|| name.into());
}

/// For `tessellate agent`. It first starts another and ends, since the launcher may wait for all
/// of its children.
pub fn serve_agent(launcher: u32, detaches: bool) -> Result<Infallible> {
    outsiders::ignore(&outsiders::SIGNALS);
    if detaches {
        agent_command(launcher).stderr(Stdio::null()).spawn()?;
        process::exit(0);
    }
    let launcher = Handle::open(Pid::from_raw(launcher as i32).context("no launcher")?)?;
    thread::spawn(move || {
        while poll(&mut [PollFd::new(&launcher, PollFlags::IN)], None).is_err() {}
        // The kernel kills each `srun` and `ssh`.
        process::exit(0)
    });
    let listener = UnixListener::from(io::stdin().as_fd().try_clone_to_owned()?);
    loop {
        // Anyone on this machine can call, and our end would be the end of every node.
        match listener.accept() {
            Ok((client, _)) if ours::is_peer(&client) => {
                let _ = thread::Builder::new().spawn(move || serve(&client));
            }
            Ok(_) => {}
            Err(_) => thread::sleep(AFTER_FAILURE),
        }
    }
}

fn serve(client: &UnixStream) -> Result<()> {
    let mut crew = None;
    for request in receive(client) {
        let reply = match request {
            Request::Find(search) => search.here().map(Reply::Found),
            Request::Hire(terms, posts) => {
                crew.get_or_insert_with(|| Sessions::new(terms)).hire(&posts).map(Reply::Hired)
            }
        };
        send(client, &reply.unwrap_or_else(|error| Reply::Failed(format!("{error:#}"))))?;
    }
    drop(crew);
    Ok(client.shutdown(Shutdown::Both)?)
}

/// The launcher's end. Dropping it ends the crew, and waits for that.
pub(crate) struct Agent {
    socket: UnixStream,
    replies: Mutex<mpsc::Receiver<Reply>>,
}

impl Agent {
    /// `None` outside a container.
    pub fn connect() -> Result<Option<Agent>> {
        let Some(name) = AGENT.get() else { return Ok(None) };
        let socket = UnixStream::connect_addr(&SocketAddr::from_abstract_name(name)?).context(
            "cannot start nodes from inside the container: let it share this machine's network",
        )?;
        // The requests hold the key.
        ensure!(
            ours::is_peer(&socket),
            "the container must run as the same user, and not under the id of `nobody`"
        );
        let ((to_replies, replies), reader) = (mpsc::channel(), socket.try_clone()?);
        thread::spawn(move || receive(&reader).for_each(|reply| drop(to_replies.send(reply))));
        Ok(Some(Agent { socket, replies: replies.into() }))
    }

    pub fn find(&self, search: Search) -> Result<Option<Venue>> {
        let Reply::Found(venue) = self.ask(&Request::Find(search))? else { unreachable!() };
        Ok(venue)
    }

    pub fn hire(&self, terms: Terms, posts: Vec<(Host, Shelf)>) -> Result<Answers> {
        let Reply::Hired(answers) = self.ask(&Request::Hire(terms, posts))? else { unreachable!() };
        Ok(answers)
    }

    fn ask(&self, request: &Request) -> Result<Reply> {
        send(&self.socket, request)?;
        match self.replies.lock().recv().context("our process outside the container has ended")? {
            Reply::Failed(why) => Err(Error::msg(why)),
            reply => Ok(reply),
        }
    }
}

impl Drop for Agent {
    fn drop(&mut self) {
        let _ = self.socket.shutdown(Shutdown::Write);
        let _ = self.replies.lock().recv();
    }
}

fn send(mut socket: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    socket.write_all(format!("{}\n", serde_json::json!(message)).as_bytes())
}

fn receive<T: DeserializeOwned>(socket: &UnixStream) -> impl Iterator<Item = T> {
    BufReader::new(socket).lines().map_while(|line| serde_json::from_str(&line.ok()?).ok())
}
