//! What a job says when it has stopped: only those ways to go on that will work.

use std::fmt;
use std::path::PathBuf;

use tessellate_origin::Prospect;
use tessellate_types::Checkpoint;

/// The job was told to stop, and has.
#[derive(Debug)]
pub struct Stopped {
    pub status: u8,
    pub(crate) at: Option<Checkpoint>,
    pub(crate) job_dir: PathBuf,
    pub(crate) was_adopted: bool,
    pub(crate) prospect: Prospect,
}

impl Stopped {
    /// Each after a space.
    fn options(&self) -> String {
        let options = [
            (self.prospect.needs_rerun_children, " --rerun-children"),
            (self.prospect.needs_reset_connections, " --reset-connections"),
        ];
        options.into_iter().filter(|it| it.0).map(|it| it.1).collect()
    }

    pub(crate) fn resume_command(&self) -> String {
        let command = format!("`tessellate resume {}{}`", self.job_dir.display(), self.options());
        match &self.prospect.unfinished_inputs[..] {
            [] => command,
            inputs if self.was_adopted => format!(
                "{command}, with --input-since-adoption, and {} from where the adoption came",
                inputs.join(" and ")
            ),
            inputs => format!("{command}, with {} again from its first byte", inputs.join(" and ")),
        }
    }
}

impl fmt::Display for Stopped {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (job_dir, Prospect { irreversible, doubt, has_lost_input, .. }) =
            (self.job_dir.display(), &self.prospect);
        let rerun = match self.options() {
            options if options.is_empty() => "the same command".into(),
            options => format!("the same command with{options}"),
        };
        match self.at {
            Some(at) => write!(f, "stopped at {at}, in {job_dir}: ")?,
            None => f.write_str("stopped before any checkpoint: ")?,
        }
        match (irreversible, doubt.is_none() && !self.was_adopted, !has_lost_input) {
            (Some(what), ..) => write!(f, "it cannot go on, since it {what}")?,
            _ if self.at.is_none() => return write!(f, "{rerun} starts afresh"),
            (_, true, true) => write!(f, "to go on, run {rerun} or {}", self.resume_command())?,
            (_, true, false) => write!(f, "to go on, run {rerun}")?,
            (_, false, true) => write!(f, "to go on, run {}", self.resume_command())?,
            (_, false, false) => {
                f.write_str("it cannot go on, as it has since begun to read a pipe")?
            }
        }
        write!(f, "; to discard it, `tessellate remove {job_dir}`")
    }
}

impl std::error::Error for Stopped {}
