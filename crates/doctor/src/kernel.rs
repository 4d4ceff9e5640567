//! Tries the kernel in a process of its own, as a worker would. A bad one may kill that process.

use std::io::{self, Write};
use std::process::Command;

use anyhow::{Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tessellate_net::{decode, encode};
use tessellate_sys::{Window, leave_room_for_window, self_test};

/// What a job can do without.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Extras {
    pub huge_pages: bool,
    pub fresh_huge_pages: bool,
    pub batched_drops: bool,
}

/// An error says why no worker could run.
pub type Verdict = Result<Extras, String>;

/// For `tessellate try-kernel`.
pub fn try_kernel() -> Result<()> {
    let verdict: Verdict = self_test().and_then(|()| Window::reserve()).map(|window| Extras {
        huge_pages: window.has_huge_pages(),
        fresh_huge_pages: window.fresh_huge_frame().is_some(),
        batched_drops: window.drops_many_at_once(),
    });
    Ok(io::stdout().write_all(&encode(&verdict))?)
}

pub fn verdict() -> Verdict {
    ask_child().unwrap_or_else(|error| Err(format!("the trial of the kernel failed: {error}")))
}

fn ask_child() -> Result<Verdict> {
    let mut command = Command::new("/proc/self/exe");
    leave_room_for_window(command.arg("try-kernel"));
    let output = command.output()?;
    let complaint = String::from_utf8_lossy(&output.stderr).replace('\n', " ");
    ensure!(output.status.success(), "{} {}", output.status, complaint.trim());
    decode(&output.stdout).map_err(|error| anyhow!(error))
}
