//! `--container`: the same command again, inside an image.

use std::env;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use tessellate_hosts::scheduler_logs;

use crate::cli::Launching;

impl Launching {
    /// Inside an image, Slurm cannot be asked.
    pub fn slurm_logs(&self) -> Vec<PathBuf> {
        if self.agent.is_some() { self.slurm_log.clone() } else { scheduler_logs() }
    }

    /// Returns only once this process is where the program's files are.
    pub fn enter_container(&self) -> Result<()> {
        if let Some(agent) = &self.agent {
            tessellate_hosts::use_agent(agent);
            return Ok(());
        }
        let Some(container) = &self.container else { return Ok(()) };
        let words = shlex::split(container).filter(|words| !words.is_empty());
        let words =
            words.context("--container needs a command, like \"apptainer exec image.sif\"")?;
        let mut own = env::args_os().skip(1);
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).arg(env::current_exe()?).args(own.next());
        command.args(
            scheduler_logs().iter().flat_map(|log| ["--slurm-log".as_ref(), log.as_os_str()]),
        );
        command.args(self.guard.iter().flat_map(|name| ["--guard", name]));
        let error = command.args(["--agent", &tessellate_hosts::start_agent()?]).args(own).exec();
        Err(error).with_context(|| format!("cannot run {} (put it on the PATH)", words[0]))
    }
}
