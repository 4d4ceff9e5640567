//! Tells the guard of a batch script's pipeline whether the command has the program's own status.

use std::sync::OnceLock;

use anyhow::Result;
use tessellate_hosts::slurm;
use tessellate_launcher::Stopped;
use tessellate_origin::CannotRun;

use crate::cli::{Launching, Stopping};

/// Natively, a program whose reader leaves is over too, and its script goes on.
pub const NO_READER: u8 = 128 + libc::SIGPIPE as u8;

static GUARD: OnceLock<String> = OnceLock::new();

/// Call it before a container is entered, where Slurm cannot be asked.
pub fn guard(stopping: &Stopping, launching: &mut Launching) -> Result<()> {
    if launching.agent.is_none() && !stopping.script_checks_status {
        launching.guard = slurm::start_guard()?;
    }
    launching.guard.clone().map(|name| GUARD.set(name));
    Ok(())
}

pub fn dismiss_guard() {
    GUARD.get().inspect(|name| slurm::dismiss_guard(name));
}

/// Dismisses it, unless the job is stopped, halted or refused.
pub fn settle(outcome: Result<u8>) -> Result<u8> {
    let is_as_native = |error: &anyhow::Error| {
        error.is::<CannotRun>()
            || error.downcast_ref::<Stopped>().is_some_and(|it| it.status == NO_READER)
    };
    if outcome.as_ref().err().is_none_or(is_as_native) {
        dismiss_guard();
    }
    outcome
}
