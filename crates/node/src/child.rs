//! Starts this executable again in another role, tied to the life of its parent.

use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{self, Child, Command, Stdio};

use anyhow::{Context, Result};
use rustix::process::{Signal, getpid, kill_process, set_parent_process_death_signal};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessellate_net::Hatch;

/// `tessellate SUBCOMMAND`, to be given to [`spawn`].
pub fn command(subcommand: &str) -> Command {
    // This name stays the same build even if the file is replaced.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tessellate").arg(subcommand).stdout(Stdio::null());
    // Ctrl-C is for the guest, which gets it once, through the launcher.
    command.process_group(0);
    command
}

/// The orders hold the key, so they go through a hatch, where other users cannot read them.
/// The kernel kills the child when the calling *thread* ends.
pub fn spawn(
    mut command: Command,
    orders: &impl Serialize,
    socket: Option<BorrowedFd>,
) -> Result<(Child, Hatch)> {
    let (near, far) = Hatch::pair()?;
    near.send(&(process::id(), orders), socket)?;
    let child = command.stdin(far.0).spawn().context("cannot start a process")?;
    Ok((child, near))
}

/// The child's half of [`spawn`].
pub fn report_to_parent<T: DeserializeOwned>() -> Result<(T, Option<OwnedFd>, Hatch)> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    // Or `ps` would call it "exe".
    rustix::thread::set_name(c"tessellate")?;
    let hatch = Hatch::from_stdin()?;
    let ((parent, orders), socket): ((u32, T), _) =
        hatch.receive().context("this command is for Tessellate's own use")?;
    if std::os::unix::process::parent_id() != parent {
        // It died too early for the kernel to kill us. The job's last words have been said.
        kill_process(getpid(), Signal::KILL)?;
    }
    Ok((orders, socket, hatch))
}

/// Kills and reaps the child, and says how it ended.
pub fn end(child: &mut Child) -> String {
    match child.kill().and_then(|()| child.wait()) {
        Ok(status) => status.to_string(),
        Err(error) => error.to_string(),
    }
}
