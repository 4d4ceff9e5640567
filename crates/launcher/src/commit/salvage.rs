//! Rebuilds a lost record from the nodes' stores.
//!
//! Any store that is left out may be the only one to know of a newer checkpoint, since another may
//! have gone back to a snapshot. So all must answer, or a majority on the user's word.
//!
//! Mirrors cannot know whether the job has gone on without them, on other nodes. So they are enough
//! only if the user's [`StateFiles`] know of no later checkpoint, or on the user's word.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use tessellate_protocol::commit::{Salvage, SalvageStep, Unsalvageable};
use tessellate_store::{Catalog, Client, Ledger, Reader, at_each};
use tessellate_types::{Epoch, JobId};

use super::is_outdated;
use crate::job_dir::JobDir;
use crate::options::{Name, Nodes};
use crate::pool::{self, Pool};
use crate::record::{self, JobRecord};
use crate::state_files::{Rank, StateFiles};
use crate::witness;

/// The stores that have been looked for.
struct Search<'a> {
    pool: &'a Pool,
    client: Client,
    /// Each that answered, by its identity.
    addresses: BTreeMap<String, String>,
    catalog: Catalog,
    tried: BTreeSet<Name>,
    /// Those that did not answer, or hold no mark.
    missing: Vec<Name>,
    /// Those that are back from a backup. They may have forgotten a later mark, as an empty one has.
    copies: Vec<Name>,
    trusts_copies: bool,
}

/// `job` may be left out if the stores have only one.
pub fn salvage(pool: &Pool, job: Option<JobId>, trusts_copies: bool) -> Result<JobRecord> {
    let is_named = job.is_some();
    let job = job.map_or_else(|| only_job(pool), Ok)?;
    let client = Client::new(pool.credentials.clone(), job, Epoch(0));
    let (addresses, catalog, tried, missing, copies) = Default::default();
    let mut search =
        Search { pool, client, addresses, catalog, tried, missing, copies, trusts_copies };
    search.look_for(&pool.names());
    let (mut salvage, mut newest) =
        (Salvage::new(search.addresses.keys().cloned().collect()), None::<JobRecord>);
    let noted = last_noted(job);
    if noted.is_some() || trusts_copies {
        salvage.trust_mirrors();
    }
    if trusts_copies {
        salvage.trust_majority();
    }
    loop {
        let step = salvage.step();
        // The user must hear of this before being asked to vouch for these nodes.
        let has_looked =
            matches!(step, Ok(SalvageStep::Ask(_, Some(_))) | Err(Unsalvageable::NotAll));
        if let (true, Some(found), Some(noted)) = (has_looked, &newest, noted) {
            ensure!(
                witness::rank(found) >= noted || trusts_copies,
                "the job has gone on from what these nodes have, to {}: name all the nodes that it \
                 last ran on",
                noted.1
            );
        }
        match step.map_err(|refusal| explain(refusal, &search, newest.as_ref()))? {
            SalvageStep::Ask(stores, fence) => {
                let stores = Vec::from_iter(stores);
                let ledgers = search.ask(&stores, fence);
                stores
                    .into_iter()
                    .zip(ledgers)
                    .for_each(|(store, it)| salvage.on_ledger(store, it));
            }
            SalvageStep::Read(mark) => {
                let reader = Reader::new(search.client.clone(), search.catalog.clone());
                let copy: JobRecord = record::decode(&reader.read(&mark.manifest)?)
                    .context("cannot read the record's copy")?;
                if !is_named {
                    refuse_strangers(&copy)?;
                }
                search.look_for(&copy.stores);
                salvage.on_record(mark, newest.insert(copy).standing.clone());
            }
            SalvageStep::Done(standing) => {
                let revision = witness::first_revision(standing.epoch);
                return Ok(JobRecord { standing, revision, ..newest.expect("it was read") });
            }
        }
    }
}

impl Search<'_> {
    fn look_for(&mut self, names: &BTreeSet<Name>) {
        let names = Vec::from_iter(names - &self.tried);
        let addresses: Vec<_> = names.iter().map(|name| self.pool.locate(name).address).collect();
        let answers = at_each(&addresses, |address| self.client.list(address).ok());
        for ((name, address), answer) in names.into_iter().zip(addresses).zip(answers) {
            if answer.as_ref().is_none_or(|inventory| inventory.ledger.mark.is_none()) {
                self.missing.push(name.clone());
            }
            if answer.as_ref().is_some_and(|inventory| inventory.is_copy && !self.trusts_copies) {
                self.copies.push(name.clone());
            }
            self.addresses.extend(answer.map(|inventory| (inventory.identity, address)));
            self.tried.insert(name);
        }
    }

    /// Each one's ledger, as it was before `fence`.
    fn ask(&mut self, stores: &[String], fence: Option<Epoch>) -> Vec<Option<Ledger>> {
        self.client.epoch = fence.unwrap_or(Epoch(0));
        let answers = at_each(stores, |store| {
            let address = self.addresses.get(store)?;
            let before = fence.map(|_| self.client.fence(address)).transpose().ok()?;
            let inventory = self.client.list(address).ok().filter(|it| it.identity == store)?;
            let mut ledger = before.unwrap_or(inventory.ledger);
            ledger.mark = ledger.mark.filter(|_| !inventory.is_copy || self.trusts_copies);
            Some((ledger, address, inventory))
        });
        answers.iter().flatten().for_each(|(_, address, it)| self.catalog.add(address, it));
        answers.into_iter().map(|answer| Some(answer?.0)).collect()
    }
}

fn only_job(pool: &Pool) -> Result<JobId> {
    let client = Client::new(pool.credentials.clone(), JobId(0), Epoch(0));
    let names = Vec::from_iter(pool.names());
    let answers = at_each(&names, |name| client.jobs(&pool.locate(&name.into()).address));
    let held = |by_mirrors: bool| {
        let some = names.iter().zip(&answers).filter(|it| pool::is_mirror(it.0) == by_mirrors);
        BTreeSet::from_iter(some.flat_map(|(_, jobs)| jobs.iter().flatten().copied()))
    };
    // Mirrors hold all of the user's jobs. Of those, the ones that have lost their directory come first.
    let entries = StateFiles::of_user().map(|files| files.unfinished()).unwrap_or_default();
    let has_record = |job| entries.iter().any(|it| it.job == job && record::is_in(&it.job_dir));
    // Otherwise its user has been told to go on from the copies.
    let has_sound_record = |job| {
        let places = entries.iter().filter(|it| it.job == job).map(|it| &it.job_dir);
        let read = |it| {
            record::read(&record::open(it, record::pointer(it).ok()?.as_deref()).ok()?).ok()?
        };
        let mut records =
            places.filter(|it| !JobDir::may_be_copy(it, job)).filter_map(|it| read(it));
        records.any(|(_, it)| it.job == job && !is_outdated(pool, &it))
    };
    let lost = held(true).into_iter().filter(|&job| last_noted(job).is_some() && !has_record(job));
    let in_stores = held(false);
    let choices = [in_stores.clone(), lost.collect(), held(true)];
    let jobs = choices.into_iter().find(|jobs| !jobs.is_empty()).unwrap_or_default();
    match (jobs.first(), answers.into_iter().find_map(Result::err)) {
        (Some(&job), _) if jobs.len() == 1 => {
            ensure!(
                !has_record(job) || in_stores.contains(&job) && !has_sound_record(job),
                "the only job on these nodes still has its directory: if you mean that one, add \
                 --job {:016x}",
                job.0
            );
            Ok(job)
        }
        (None, Some(error)) => Err(error.into()),
        (None, None) => bail!("the nodes hold no checkpoint of an unfinished job"),
        (Some(_), _) => {
            let ids: Vec<_> = jobs.iter().map(|job| format!("{:016x}", job.0)).collect();
            bail!("the nodes hold several jobs: choose with --job from {}", ids.join(", "))
        }
    }
}

/// Standing nodes serve whoever has their key. Others' stores are the user's own.
fn refuse_strangers(record: &JobRecord) -> Result<()> {
    let mut places = [StateFiles::of_user(), StateFiles::of_machine()].into_iter().flatten();
    let is_known =
        |it: StateFiles| it.revision(record.job) > 0 || it.checkpoint(record.job).is_some();
    ensure!(
        !matches!(record.recipe.nodes, Nodes::Hosts { .. }) || places.any(is_known),
        "nothing here shows that the only job on these nodes is yours: if you mean `{}` in {}, add \
         --job {:016x}",
        record.recipe.args.join(" ".as_ref()).display(),
        record.recipe.working_directory.display(),
        record.job.0
    );
    Ok(())
}

fn last_noted(job: JobId) -> Option<Rank> {
    StateFiles::of_user().ok()?.checkpoint(job)
}

fn explain(refusal: Unsalvageable, search: &Search, newest: Option<&JobRecord>) -> Error {
    let Search { missing, copies, trusts_copies, client, .. } = search;
    let needs_word = !trusts_copies
        && newest.map(|record| &record.standing).is_some_and(|it| {
            !it.mirrors.is_empty() && last_noted(client.job).is_none()
                || !it.mirrors.is_disjoint(&it.stores())
        });
    let doubt = "cannot rule out a newer checkpoint";
    let silent = missing.join(", ");
    match refusal {
        Unsalvageable::Finished => anyhow!("the job has finished"),
        _ if !copies.is_empty() => anyhow!(
            "{doubt}, since the store of {} is a copy, as if from a backup: bring the others up; or, \
             if it was made after the job last ran, add --trust-copy",
            copies.join(", ")
        ),
        Unsalvageable::NoMark => anyhow!("the nodes hold no checkpoint of the job"),
        Unsalvageable::NoMajority if needs_word => anyhow!(
            "cannot rule out that the job has since gone on elsewhere: if these are the nodes that \
             it last ran on, add --trust-copy"
        ),
        _ if missing.is_empty() => anyhow!("{doubt}: try again"),
        Unsalvageable::NoMajority => anyhow!(
            "{doubt} without a majority of the job's nodes: nothing was heard of the job from {silent}"
        ),
        Unsalvageable::NotAll => anyhow!(
            "{doubt}, since nothing was heard of the job from {silent}: bring every node up with \
             its disk; or, if the old launcher has ended and no other node has gone back to a \
             snapshot, add --trust-copy"
        ),
    }
}
