//! Asks the nodes whether they could take the job over, while its launcher lives.

use anyhow::{Context, Result, ensure};
use rustix::process::geteuid;
use tessellate_hostfs::boot_id;
use tessellate_net::Credentials;
use tessellate_node::lifeline::try_deputy;

use super::Succession;
use super::brief::Brief;
use crate::record;

/// Such a node would be lost with the launcher, so it does not count.
const IS_BESIDE: &str = "it is the launcher's machine";

pub struct Trial {
    pub succession: Succession,
    pub credentials: Credentials,
    /// Each one's name for the user, and its address.
    pub nodes: Vec<(String, String)>,
}

impl Trial {
    /// For each node in turn: why it could not, or `None` if it did not say.
    pub fn answers(&self) -> impl Iterator<Item = Option<Result<(), String>>> {
        let question = serde_json::json!(Succession {
            trial_for: Some(boot_id().to_string()),
            ..self.succession.clone()
        });
        let ask =
            move |address| try_deputy(address, &self.credentials, question.to_string()).ok()?;
        let said = self.nodes.iter().map(move |(name, address)| (name, ask(address.as_str())));
        said.filter(|it| it.1.as_deref() != Some(IS_BESIDE)).map(|(name, why)| {
            let why = why?;
            // Or the job has ended meanwhile.
            Brief::read(self.succession.job_dir(), self.succession.launcher).ok()??;
            Some(if why.is_empty() { Ok(()) } else { Err(format!("on {name}, {why}")) })
        })
    }
}

impl Succession {
    /// The node's half. It changes nothing.
    pub(super) fn rehearse(&self) -> Result<()> {
        ensure!(self.trial_for != Some(boot_id().to_string()), IS_BESIDE);
        ensure!(geteuid().as_raw() == self.user, "the daemon runs as another user");
        let job_dir = self.job_dir();
        let brief = Brief::read(job_dir, self.launcher)?;
        brief.with_context(|| format!("{} is not shared", job_dir.display()))?.enter(job_dir)?;
        let found = record::read(&record::open(job_dir, record::pointer(job_dir)?.as_deref())?)?;
        found.map(drop).context("the job's record is not to be found")
    }
}
