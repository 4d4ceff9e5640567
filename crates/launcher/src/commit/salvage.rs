//! Rebuilds a lost record from the nodes' stores.

use std::collections::BTreeSet;

use anyhow::{Context, Error, Result, anyhow, bail};
use tessellate_protocol::commit::{Salvage, SalvageStep, Unsalvageable};
use tessellate_store::{Catalog, Client, Reader, at_each};
use tessellate_types::{Epoch, JobId};

use crate::pool::{Name, Pool};
use crate::record::{self, JobRecord};

/// `job` may be left out if the stores have only one.
pub fn salvage(pool: &Pool, job: Option<JobId>) -> Result<JobRecord> {
    let job = job.map_or_else(|| only_job(pool), Ok)?;
    let client = |epoch| Client::new(pool.credentials.clone(), job, epoch);
    let address = |name: &str| pool.locate(&name.into()).address;
    let (mut salvage, mut catalog, mut newest) =
        (Salvage::new(pool.names()), Catalog::default(), None);
    loop {
        match salvage.step().map_err(explain)? {
            SalvageStep::Ask(names, fence) => {
                let (names, client) = (Vec::from_iter(names), client(fence.unwrap_or(Epoch(0))));
                let answers = at_each(&names, |name| {
                    let before = fence.map(|_| client.fence(&address(name))).transpose().ok()?;
                    let inventory = client.list(&address(name)).ok()?;
                    Some((before.unwrap_or(inventory.ledger), inventory))
                });
                for (name, answer) in names.into_iter().zip(answers) {
                    answer
                        .iter()
                        .for_each(|(_, inventory)| catalog.add(&address(&name), inventory));
                    salvage.on_ledger(name, answer.map(|(ledger, _)| ledger));
                }
            }
            SalvageStep::Read(mark) => {
                let bytes =
                    Reader::new(client(mark.epoch), catalog.clone()).read(&mark.manifest)?;
                let copy: JobRecord =
                    record::decode(&bytes).context("cannot read the record's copy")?;
                salvage.on_record(mark, newest.insert(copy).standing.clone());
            }
            SalvageStep::Done(standing) => {
                return Ok(JobRecord { standing, ..newest.expect("it was read") });
            }
        }
    }
}

fn only_job(pool: &Pool) -> Result<JobId> {
    let client = Client::new(pool.credentials.clone(), JobId(0), Epoch(0));
    let addresses: Vec<_> = pool.names().iter().map(|name| pool.locate(name).address).collect();
    let answers = at_each(&addresses, |address| client.jobs(address));
    let jobs: BTreeSet<_> = answers.iter().flatten().flatten().copied().collect();
    match (jobs.first(), answers.into_iter().find_map(Result::err)) {
        (Some(&job), _) if jobs.len() == 1 => Ok(job),
        (None, Some(error)) => Err(error.into()),
        (None, None) => bail!("the nodes hold no checkpoint of an unfinished job"),
        (Some(_), _) => {
            let ids: Vec<_> = jobs.iter().map(|job| format!("{:016x}", job.0)).collect();
            bail!("the nodes hold several jobs: choose with --job from {}", ids.join(", "))
        }
    }
}

fn explain(refusal: Unsalvageable<Name>) -> Error {
    match refusal {
        Unsalvageable::Finished => anyhow!("the job has finished"),
        Unsalvageable::NoMark => anyhow!("the nodes hold no checkpoint of the job"),
        Unsalvageable::NoMajority(missing) => anyhow!(
            "cannot rule out a newer checkpoint without a majority of the job's nodes: \
             nothing was heard of the job from {}",
            Vec::from_iter(missing).join(", ")
        ),
    }
}
