//! Finds out which stores answer, and who they are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use tessellate_net::Limits;
use tessellate_store::{Cause, Client, Error, IF_CLONED, Inventory, Routine, at_each};
use tessellate_types::{Epoch, JobId};

use crate::job_dir::is_local;
use crate::options::Name;
use crate::pool::{Member, Pool};
use crate::warn_user;

pub(super) const PATIENCE: Duration = Duration::from_secs(5);
/// For a node that has been silent for a whole lease already, has left the job, or is left out.
const HASTE: Duration = Duration::from_secs(1);

/// Names the stores of a new job's `members`, or says why they could commit no checkpoint.
pub fn identify(
    job: JobId,
    pool: &Pool,
    limits: Limits,
    members: &mut [Member],
) -> Result<Option<String>> {
    let mut machines = members.len();
    if !pool.is_local() {
        let client = Client::new(pool.credentials.clone(), job, Epoch(0)).within(limits);
        let addresses: Vec<_> = members.iter().map(|member| &member.address).collect();
        let answers = client.everywhere::<Inventory>(&addresses, Routine::List);
        let mut seen = BTreeSet::new();
        for (node, answer) in answers.into_iter().enumerate() {
            let inventory = match answer {
                Err(error @ Error::At { cause: Cause::NoStore, .. }) => {
                    let name = &members[node].name;
                    if let Some(why) = pool.store_failure(name) {
                        bail!("cannot use {}: {why}", pool.host(name));
                    }
                    return Ok(Some(error.to_string()));
                }
                Err(Error::At { store, cause: cause @ Cause::Silent }) => {
                    bail!(
                        "cannot use node {node} ({store}): {cause}; check that it is up, and its port open"
                    )
                }
                Err(Error::At { store, cause }) => {
                    bail!("cannot use node {node} ({store}): {cause}")
                }
                answer => answer?,
            };
            if inventory.is_in_memory && !is_local(&members[node].name) {
                warn_user(&format!(
                    "the store of {} is in memory, and counts as a disk only on your word: a \
                     restart would lose its checkpoints",
                    inventory.machine
                ));
            }
            seen.insert(inventory.machine);
            members[node].store = inventory.identity;
        }
        machines = seen.len() + usize::from(pool.nodes().count() == 1 && pool.has_mirror());
    }
    let mut firsts = BTreeMap::new();
    let twins = members.iter().find_map(|it| Some((firsts.insert(&it.store, &it.name)?, &it.name)));
    Ok(match (machines < 2, twins) {
        (true, _) => Some("they need nodes on two machines, or a --job-dir on another machine and a disk on this one".into()),
        (_, Some((first, second))) => {
            let [first, second] = [first, second].map(|it| pool.label(it));
            Some(format!("{second} would share a store with {first}: {IF_CLONED}"))
        }
        _ => None,
    })
}

pub struct Answers {
    /// What each store that answers has. One that answers under two names is listed under one.
    pub present: BTreeMap<Name, (Member, Inventory)>,
    /// The nodes that are up, and can run threads, though their disks have failed.
    pub diskless: BTreeMap<Name, Error>,
}

/// Asks the stores during a long `wait`, as for a lost node's lease. The next roll call then need not
/// wait for those that are silent.
pub fn ask_during<T>(client: Client, pool: &mut Pool, wait: impl FnOnce() -> T) -> T {
    let stores = Vec::from_iter(pool.names().iter().map(|it| pool.locate(it).address));
    let ((waiting, has_waited), (tell, told)) = (mpsc::channel::<()>(), mpsc::channel());
    let ask = move || {
        if has_waited.recv_timeout(HASTE) == Err(RecvTimeoutError::Timeout) {
            at_each(&stores, |store| {
                let mut client = client.clone();
                client.patience = client.limits.stretch(PATIENCE);
                let _ = client.list_or_find_stuck(store, true).map_err(|error| tell.send(error));
                Ok::<(), Error>(())
            });
        }
    };
    // With no thread to spare, the roll call only takes longer.
    let _ = thread::Builder::new().name("early-roll-call".into()).spawn(ask);
    let outcome = wait();
    drop(waiting);
    let silence = |error| match error {
        Error::At { store, cause: cause @ (Cause::Silent | Cause::Stuck) } => Some((store, cause)),
        _ => None,
    };
    pool.just_waited_for = told.try_iter().filter_map(silence).collect();
    outcome
}

/// Until the job `has_run` here, it leaves nothing at a store that does not know it.
pub fn roll_call(
    client: &Client,
    pool: &mut Pool,
    names: &BTreeSet<Name>,
    has_run: bool,
) -> Answers {
    let just_waited_for = std::mem::take(&mut pool.just_waited_for);
    let names = pool.by_seniority(names);
    // Not over the tree, which would vouch for a node that only we cannot reach.
    let mut answers = at_each(&names, |name| {
        let (mut client, name) = (client.clone(), name.into());
        let is_doubtful = pool.silent.contains(&name)
            || !pool.is_candidate(&name)
            || pool.left_out.contains(&name);
        let usual = client.limits.stretch(PATIENCE);
        client.patience = if is_doubtful && pool.is_in_haste { HASTE } else { usual };
        let ask = |address: String| {
            mend_ledger(&client, &address, client.list_or_find_stuck(&address, has_run)?)
                .map(|it| (address, it))
        };
        let store = pool.locate(&name).address;
        // A daemon that has answered since is there after all.
        let known = just_waited_for
            .get(&store)
            .filter(|it| **it == Cause::Stuck || pool.silent.contains(&name));
        known
            .cloned()
            .or(pool.does_without(&name).then_some(Cause::Silent))
            .map_or_else(
                || ask(store.clone()),
                |cause| Err(Error::At { store: store.clone(), cause }),
            )
            .or_else(|error| pool.stand_in(&name).map_or(Err(error), ask))
    });
    sound(pool, client.limits, &names, &mut answers);
    pool.silent.clear();
    let absent = names.iter().zip(&answers).filter(|(_, answer)| answer.is_err());
    pool.absent = absent.map(|(&name, _)| name.clone()).collect();
    let (mut present, mut diskless, mut identities) =
        (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
    let is_same = |a: &Inventory, b: &Inventory| a.identity == b.identity && a.machine == b.machine;
    for (name, answer) in names.into_iter().cloned().zip(answers) {
        if let Err(error @ Error::At { store, cause }) = &answer
            && error.is_of_disk()
            && *store == pool.locate(&name).address
            // A node that is stuck on the job's directory would be stuck on the program's files too.
            && !(is_local(&name) && *cause == Cause::Stuck)
        {
            let why = pool.store_failure(&name).map_or(cause.clone(), |it| Cause::Disk(it.into()));
            diskless.insert(name.clone(), Error::At { store: store.clone(), cause: why });
        }
        match answer {
            Ok((address, inventory)) if identities.insert(inventory.identity.clone()) => {
                let member =
                    Member { address, store: inventory.identity.clone(), ..pool.locate(&name) };
                present.insert(name, (member, inventory));
            }
            // A disk that was cloned for another machine is no second name.
            Ok((_, twin)) if present.values().any(|(_, it)| is_same(it, &twin)) => {
                pool.forget_alias(&name)
            }
            Err(error) if is_silence(&error) => drop(pool.silent.insert(name)),
            _ => {}
        }
    }
    Answers { present, diskless }
}

/// Has the daemons that answered test their links, and sets aside the answers of those that are then shunned.
fn sound(
    pool: &mut Pool,
    limits: Limits,
    names: &[&Name],
    answers: &mut [Result<(String, Inventory), Error>],
) {
    let is_its_own = |name: &Name, answer: &Result<(String, _), Error>| match answer {
        Ok((address, _)) => *address == pool.locate(name).address,
        Err(error) => error.is_of_disk(),
    };
    let both = names.iter().copied().zip(&*answers);
    let up = BTreeSet::from_iter(both.filter(|it| is_its_own(it.0, it.1)).map(|it| it.0));
    pool.sound(&up, limits);
    for (name, answer) in names.iter().zip(answers) {
        if up.contains(name) && pool.does_without(name) {
            *answer = Err(Error::At { store: pool.locate(name).address, cause: Cause::Silent });
        }
    }
}

/// A store whose ledger is damaged takes nothing until it is fenced, which begins a new one. It is
/// then a store that has forgotten its mark, as after a return to an old disk.
pub fn mend_ledger(client: &Client, store: &str, inventory: Inventory) -> Result<Inventory, Error> {
    if inventory.is_ledger_damaged {
        warn_user(&format!("the ledger at {store} is damaged, and is begun again"));
        client.fence(store)?;
    }
    Ok(inventory)
}

/// As opposed to a machine that answers, and has no daemon or no store.
pub(super) fn is_silence(error: &Error) -> bool {
    match error {
        Error::At { cause: Cause::Silent | Cause::Stuck, .. } => true,
        Error::At { cause: Cause::Unreachable(why), .. } => {
            why.contains("unreachable") || why.contains("No route")
        }
        _ => false,
    }
}
