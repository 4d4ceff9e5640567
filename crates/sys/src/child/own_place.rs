//! Runs a recipe in this very process, as `execve` does.
//!
//! The first thread must make the call, since it is the one that a tracer follows. It has a table of
//! descriptors of its own, so it is sent the recipe as a placeholder would be.

use std::convert::Infallible;
use std::hash::{BuildHasher, RandomState};
use std::os::fd::OwnedFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::{io, process, thread};

use super::placeholder::{become_program, prepare, take_files};
use super::reserved::{receive, send_recipe};
use super::{Recipe, Settings, close_all_but};
use crate::ours::peer_process;
use crate::process::first_thread;

impl Recipe<OwnedFd> {
    /// The first thread must have retired.
    pub fn run_in_own_place(self) -> io::Result<Infallible> {
        let (own, name) = (process::id() as i32, RandomState::new().hash_one(()));
        let address = SocketAddr::from_abstract_name(format!("tessellate-exec-{name:x}"))?;
        let listener = UnixListener::bind_addr(&address)?;
        thread::Builder::new().spawn(move || {
            let caller = listener.incoming().flatten().find(|it| peer_process(it) == Some(own));
            caller.map(|socket| send_recipe(&socket, &self))
        })?;
        first_thread::hide_descriptors()?;
        first_thread::run(move || {
            close_all_but(&[])?;
            let mut socket = UnixStream::connect_addr(&address)?;
            let (settings, numbers): (Settings, Vec<i32>) = receive(&socket)?;
            take_files(&mut socket, &numbers)?;
            prepare(&settings, own)?;
            Err(io::Error::from_raw_os_error(become_program(&settings)))
        })?;
        unreachable!("the first thread has not retired")
    }
}
