//! Daemons that a launcher starts on its own host, each standing in for a machine.

use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::process::Child;

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_setaffinity};
use tessellate_net::Credentials;

use crate::{child, serve};

/// Killed when this is dropped, or when the thread that started it ends.
pub struct LocalDaemon {
    process: Child,
    pub address: SocketAddr,
}

impl LocalDaemon {
    /// Does not wait. The port is opened here, so it can be dialled while the daemon starts.
    pub fn start(credentials: &Credentials, cores: &[usize]) -> Result<LocalDaemon> {
        let listener =
            TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).context("cannot listen on loopback")?;
        let address = listener.local_addr()?;
        let (process, _) = child::spawn(
            child::command("local-node"),
            &(credentials, cores),
            Some(listener.as_fd()),
        )?;
        Ok(LocalDaemon { process, address })
    }
}

impl Drop for LocalDaemon {
    fn drop(&mut self) {
        child::end(&mut self.process);
    }
}

/// For `tessellate local-node`.
pub fn serve_local() -> Result<Infallible> {
    let ((credentials, cores), listener, _) = child::report_to_parent::<(_, Vec<usize>)>()?;
    let mut set = CpuSet::new();
    cores.into_iter().for_each(|core| set.set(core));
    sched_setaffinity(None, &set).context("cannot pin the node to its cores")?;
    serve(listener.context("no port was handed over")?.into(), credentials)
}
