//! Begins an epoch: finds out who is left, chooses its members, and fences the epochs before.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tessellate_store::{
    self as store, Catalog, Cause, Client, Inventory, Machine, Reader, at_each,
};
use tessellate_types::{Epoch, JobId, Segment};

use super::{Ending, Manifest, Scribe, Stage};
use crate::pool::{Member, Name, Pool};
use crate::record::{Deposed, JobRecord, Keeper};

const ROLL_CALL_PATIENCE: Duration = Duration::from_secs(5);
/// For a node that has been silent for a whole lease already.
const SECOND_CHANCE: Duration = Duration::from_secs(1);
/// How long to wait for nodes or the record to come back, when the job cannot go on without them.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Enough for a node that spoils every attempt to be left out.
const ATTEMPTS: u32 = 5;

pub struct Opened {
    pub scribe: Scribe,
    pub catalog: Catalog,
    /// `None` if the program is to start from the beginning.
    pub manifest: Option<Manifest>,
    /// Set instead if it has ended.
    pub ending: Option<Ending>,
    /// The copies of the manifest that were found wanting.
    pub damaged: BTreeSet<(Segment, String)>,
    /// Whether every member of the last epoch answered.
    pub are_all_within_reach: bool,
}

/// Why a new job on `members` could commit no checkpoint, if so.
pub fn obstacle(job: JobId, pool: &Pool, members: &[Member]) -> Result<Option<String>> {
    let mut machines = BTreeSet::new();
    if pool.is_local() {
        machines.extend(members.iter().map(|member| Machine(member.name.clone())));
    } else {
        let client = Client::new(pool.credentials.clone(), job, Epoch(0));
        let addresses: Vec<_> = members.iter().map(|member| &member.address).collect();
        for (node, answer) in
            at_each(&addresses, |address| client.list(address)).into_iter().enumerate()
        {
            match answer {
                Ok(inventory) => drop(machines.insert(inventory.machine)),
                Err(error @ store::Error::At { cause: Cause::NoStore, .. }) => {
                    return Ok(Some(error.to_string()));
                }
                Err(store::Error::At { store, cause }) => {
                    bail!("cannot use node {node} ({store}): {cause}")
                }
                Err(error) => bail!(error),
            }
        }
    }
    Ok((machines.len() < 2).then(|| "they need nodes on two machines".into()))
}

/// The first epoch has nothing to fence or to read.
pub fn begin(keeper: &Arc<Keeper>, pool: &Pool, members: Vec<Member>) -> Opened {
    let client = client(pool, &keeper.record());
    let scribe = Scribe::new(client, keeper.clone(), (members, vec![]), [].into(), [].into());
    let (catalog, damaged) = Default::default();
    Opened { scribe, catalog, damaged, manifest: None, ending: None, are_all_within_reach: true }
}

/// Any later epoch. It fails only if the job cannot go on.
pub fn reopen(keeper: &Arc<Keeper>, pool: &mut Pool) -> Result<Opened> {
    let (started, mut failures) = (Instant::now(), 0);
    for attempt in 0.. {
        let error = match try_reopen(keeper, pool, attempt) {
            Ok(opened) => return Ok(opened),
            Err(error) => error,
        };
        if let Some(store::Error::At { store, .. }) = error.downcast_ref() {
            let culprit = pool.names().into_iter().find(|name| pool.locate(name).address == *store);
            culprit.inspect(|name| pool.blame(name));
        }
        let may_pass = !pool.silent.is_empty() || error.is::<tessellate_record::Error>();
        let is_worth_waiting = may_pass && started.elapsed() < OUTAGE_PATIENCE;
        // Waiting uses up none: a machine that comes back refuses calls until its daemon is up.
        failures += u32::from(!is_worth_waiting);
        if error.is::<Deposed>() || failures >= ATTEMPTS {
            return Err(error);
        }
        thread::sleep(RETRY_PAUSE);
    }
    unreachable!("the attempts never run out")
}

pub fn try_reopen(keeper: &Arc<Keeper>, pool: &mut Pool, attempt: usize) -> Result<Opened> {
    let record = keeper.update(|record| {
        record.standing = record.standing.successor();
        record.stores.extend(pool.names());
        record.recipe.nodes = pool.nodes();
    })?;
    let client = client(pool, &record);
    let inventories = roll_call(&client, pool, &record.stores)?;
    let members = pool.choose(|name| inventories.contains_key(name));
    ensure!(!members.is_empty(), "no node is left");

    let mut catalog = Catalog::default();
    inventories.iter().for_each(|(name, it)| catalog.add(&pool.locate(name).address, it));
    let (mut manifest, mut ending, mut needs) = (None, None, BTreeSet::new());
    let reader = Reader::new(client.clone(), catalog.clone());
    if let Some(saved) = record.standing.saved {
        let stage = Stage::read(&reader, &saved.manifest)?;
        needs = stage.needs(&saved.manifest);
        match stage {
            Stage::Running(running) => manifest = Some(*running),
            Stage::Ended(ended) => ending = Some(ended),
        }
    }
    if let Some(lost) = needs.iter().find(|&&segment| catalog.holders(segment).is_empty()) {
        bail!("both copies of {lost} are gone, or out of reach");
    }

    let are_all_within_reach =
        record.standing.stores().iter().all(|it| inventories.contains_key(it));
    let formers = inventories.keys().map(|name| pool.locate(name));
    let formers: Vec<_> = formers.filter(|store| !members.contains(store)).collect();
    catalog.outsiders = formers.iter().map(|store| store.address.clone()).collect();
    let machines = inventories.into_iter().map(|(name, it)| (name, it.machine)).collect();
    let mut scribe = Scribe::new(client, keeper.clone(), (members, formers), machines, needs);
    scribe.turn = attempt;
    scribe.open()?;
    Ok(Opened {
        scribe,
        catalog,
        manifest,
        ending,
        damaged: reader.damaged(),
        are_all_within_reach,
    })
}

pub fn client(pool: &Pool, record: &JobRecord) -> Client {
    Client::new(pool.credentials.clone(), record.job, record.standing.epoch)
}

/// What each store that answers has.
fn roll_call(
    client: &Client,
    pool: &mut Pool,
    names: &BTreeSet<Name>,
) -> Result<BTreeMap<Name, Inventory>> {
    let names = Vec::from_iter(names);
    let answers = at_each(&names, |name| {
        let (mut client, address) = (client.clone(), pool.locate(&name.into()).address);
        client.patience =
            if pool.silent.contains(name) { SECOND_CHANCE } else { ROLL_CALL_PATIENCE };
        match client.list(&address) {
            // Fencing starts a fresh ledger.
            Err(store::Error::At { cause: Cause::DamagedLedger, .. }) => {
                client.fence(&address).and_then(|_| client.list(&address))
            }
            answer => answer,
        }
    });
    pool.silent.clear();
    let mut inventories = BTreeMap::new();
    for (name, answer) in names.into_iter().cloned().zip(answers) {
        match answer {
            Ok(inventory) if inventory.ledger.admit(client.epoch).is_err() => bail!(Deposed),
            Ok(inventory) => drop(inventories.insert(name, inventory)),
            Err(error) if is_silence(&error) => drop(pool.silent.insert(name)),
            Err(_) => {}
        }
    }
    Ok(inventories)
}

/// As opposed to a machine that answers, and has no daemon or no store.
fn is_silence(error: &store::Error) -> bool {
    match error {
        store::Error::At { cause: Cause::Silent, .. } => true,
        store::Error::At { cause: Cause::Unreachable(why), .. } => {
            why.contains("unreachable") || why.contains("No route")
        }
        _ => false,
    }
}
