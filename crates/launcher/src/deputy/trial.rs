//! Asks the nodes whether they could take the job over, while its launcher lives.

use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{iter, thread};

use anyhow::{Context, Result, ensure};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use tessellate_hostfs::boot_id;
use tessellate_hostfs::world::Sighting;
use tessellate_net::Credentials;
use tessellate_node::lifeline::try_deputy;

use super::Succession;
use super::brief::Brief;
use crate::record;

/// Such a node would be lost with the launcher, so it does not count.
const IS_BESIDE: &str = "it is the launcher's machine";

#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    /// Why it could not take over from the machine with this boot id.
    Fitness(String),
    Sightings,
}

pub struct Trial {
    pub succession: Succession,
    pub credentials: Credentials,
    /// Each one's name for the user, and its address.
    pub nodes: Vec<(String, String)>,
}

impl Trial {
    /// For each node in turn: why it could not, or `None` if it did not say.
    pub fn answers(&self) -> impl Iterator<Item = Option<Result<(), String>>> {
        let question = self.put(Question::Fitness(boot_id().to_string()));
        let ask = move |address| try_deputy(address, &self.credentials, question.clone()).ok()?;
        let said = self.nodes.iter().map(move |(name, address)| (name, ask(address.as_str())));
        said.filter(|it| it.1.as_deref() != Some(IS_BESIDE)).map(|(name, why)| {
            let why = why?;
            // Or the job has ended meanwhile.
            Brief::read(self.succession.job_dir(), self.succession.launcher).ok()??;
            Some(if why.is_empty() { Ok(()) } else { Err(format!("on {name}, {why}")) })
        })
    }

    /// Those of all the nodes that answer in time.
    pub fn sightings(&self, patience: Duration) -> Vec<Sighting> {
        let (deadline, (tell, told)) = (Instant::now() + patience, mpsc::channel());
        for (_, address) in self.nodes.clone() {
            let (tell, credentials, question) =
                (tell.clone(), self.credentials.clone(), self.put(Question::Sightings));
            // A node that is not asked is like one that does not answer.
            let _ = thread::Builder::new()
                .spawn(move || drop(tell.send(try_deputy(&address, &credentials, question))));
        }
        drop(tell);
        let next = || told.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
        let texts = iter::from_fn(next).flatten().flatten();
        texts.flat_map(|it| serde_json::from_str::<Vec<_>>(&it).unwrap_or_default()).collect()
    }

    fn put(&self, question: Question) -> String {
        let succession = Succession { question: Some(question), ..self.succession.clone() };
        serde_json::json!(succession).to_string()
    }
}

impl Succession {
    /// The node's half. It changes nothing.
    pub(super) fn answer(&self, question: &Question) -> Result<String> {
        Ok(match question {
            Question::Fitness(asker) => {
                self.rehearse(asker).err().map(|why| format!("{why:#}")).unwrap_or_default()
            }
            Question::Sightings => {
                let brief = Brief::read(self.job_dir(), self.launcher)?;
                serde_json::to_string(&brief.map_or(Ok(Vec::new()), |it| it.world.sightings())?)?
            }
        })
    }

    fn rehearse(&self, asker: &str) -> Result<()> {
        ensure!(asker != boot_id(), IS_BESIDE);
        ensure!(geteuid().as_raw() == self.user, "the daemon runs as another user");
        let job_dir = self.job_dir();
        let brief = Brief::read(job_dir, self.launcher)?;
        brief.with_context(|| format!("{} is not shared", job_dir.display()))?.enter(job_dir)?;
        let found = record::read(&record::open(job_dir, record::pointer(job_dir)?.as_deref())?)?;
        found.map(drop).context("the job's record is not to be found")
    }
}
