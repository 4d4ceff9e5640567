//! Machines that are listed in a host file, and reached by ssh.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use crate::{Access, Host, Venue, hostfile};

/// Nobody can answer a prompt. A lost node is noticed long before ssh gives up on it.
const OPTIONS: [&str; 4] =
    ["BatchMode=yes", "ConnectTimeout=20", "ServerAliveInterval=30", "ServerAliveCountMax=10"];

pub fn venue(path: &Path, ssh: &str) -> Result<Venue> {
    let ssh = shlex::split(ssh).filter(|words| !words.is_empty());
    let access = Access::Ssh(ssh.context("--ssh needs a command, like \"ssh -p 2222\"")?);
    Ok(Venue::new(access, hostfile::read(path)?, None))
}

pub(crate) fn command(ssh: &[String], host: &Host, executable: &Path) -> Result<Command> {
    let executable = executable.to_str().and_then(|path| shlex::try_quote(path).ok());
    let executable = executable.context("install Tessellate at a path that is plain text")?;
    let mut command = Command::new(&ssh[0]);
    command.args(&ssh[1..]).args(OPTIONS.iter().flat_map(|option| ["-o", option]));
    command.args(["-T", &host.name, "exec", &executable]);
    Ok(command)
}
