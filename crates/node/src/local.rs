//! Daemons that a launcher starts on its own host, each standing in for a machine.

use std::convert::Infallible;
use std::ffi::OsString;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::path::Path;
use std::process::Child;

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_setaffinity};
use tessellate_net::Credentials;
use tessellate_store::Store;

use crate::{child, lifeline, serve};

/// Killed when this is dropped, or when the thread that started it ends.
pub struct LocalDaemon {
    process: Child,
    pub address: SocketAddr,
}

impl LocalDaemon {
    /// Does not wait. The port is opened here, so it can be dialled while the daemon starts.
    pub fn start(credentials: &Credentials, cores: &[usize], store: &Path) -> Result<LocalDaemon> {
        let listener =
            TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).context("cannot listen on loopback")?;
        let address = listener.local_addr()?;
        let (process, _) = child::spawn(
            child::command("local-node"),
            &(credentials, cores, store.as_os_str()),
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
    // It may be sent to the launcher's whole tree of processes.
    tessellate_sys::outsiders::ignore(&[lifeline::WARNING]);
    let ((credentials, cores, path), listener, _) =
        child::report_to_parent::<(Credentials, Vec<usize>, OsString)>()?;
    let mut set = CpuSet::new();
    cores.into_iter().for_each(|core| set.set(core));
    sched_setaffinity(None, &set).context("cannot pin the node to its cores")?;
    lifeline::report_signals(&[])?;
    let store = Store::stand_in(path.as_ref(), credentials.clone())
        .with_context(|| format!("cannot use {}", path.display()))?;
    serve(listener.context("no port was handed over")?.into(), credentials, Some(store))
}
