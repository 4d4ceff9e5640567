//! Begins an epoch: finds out who is left, chooses its members, and fences the epochs before.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use std::{mem, thread};

use anyhow::{Error, Result, bail, ensure};
use tessellate_store::{self as store, Catalog, Cause, Client, Reader};
use tessellate_types::{Epoch, Segment};

use super::coordinator::warn_of_left_out;
use super::roll_call::{Answers, PATIENCE, roll_call};
use super::{Coordinator, Ending, Manifest, Stage};
use crate::deputy::commission;
use crate::job_dir::is_local;
use crate::pool::{Member, Pool};
use crate::record::{Deposed, JobRecord, Keeper, Standing, encode};
use crate::witness::{self, Outdated};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Enough for a node that spoils every attempt to be left out.
const ATTEMPTS: u32 = 5;
/// Nodes that were away together come back at about the same time.
const TIME_FOR_STRAGGLERS: Duration = Duration::from_secs(3);

pub struct Opened {
    pub coordinator: Coordinator,
    pub catalog: Catalog,
    /// `None` if the program is to start from the beginning.
    pub manifest: Option<Manifest>,
    /// Set instead if it has ended.
    pub ending: Option<Ending>,
    /// The copies of the manifest that were found wanting.
    pub damaged: BTreeSet<(Segment, String)>,
    /// Whether every member of the last epoch answered.
    pub are_all_within_reach: bool,
    /// Set if all of them were last served in this epoch, by daemons that are known to be dead.
    pub deserted_epoch: Option<Epoch>,
}

/// How long to go on trying.
pub trait Patience {
    /// For an epoch that could not be opened. Says whether to try again, and first pauses if so.
    fn awaits_stores(&mut self, pool: &mut Pool, why: &Error) -> bool;
    /// Whether it has been long enough for the user to be told.
    fn has_been_long(&self) -> bool;
    fn has_yet_to_tell(&self) -> bool;
    fn is_cut_short(&self) -> bool;
}

/// The checkpoint cannot be gone back to, as things are.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}")]
pub struct Unrestorable(pub Error);

/// Whether that is all that keeps the job from going on.
pub fn needs_script_run_again(error: &Error) -> bool {
    let inner = error.downcast_ref().map(|Unrestorable(it)| it);
    error.is::<tessellate_origin::Parted>() || inner.is_some_and(needs_script_run_again)
}

/// The first epoch has nothing to fence or to read.
pub fn begin(keeper: &Arc<Keeper>, pool: &Pool, members: Vec<Member>) -> Opened {
    keeper.trust();
    let client = client(pool, &keeper.record());
    let mirrors = pool.mirrors(&members);
    let (stores, left_out) = ((members, vec![]), pool.left_out.clone());
    let mut coordinator =
        Coordinator::new(client, keeper.clone(), stores, [].into(), [].into(), left_out);
    // They are asked before each checkpoint.
    mirrors.into_iter().for_each(|mirrors| coordinator.use_mirrors(mirrors, |_| None));
    let (catalog, damaged, manifest, ending, deserted_epoch) = Default::default();
    Opened {
        coordinator,
        catalog,
        damaged,
        manifest,
        ending,
        deserted_epoch,
        are_all_within_reach: true,
    }
}

/// Any later epoch. It fails only if the job cannot go on. `has_run` is whether this launcher has
/// had threads running.
pub fn reopen(
    keeper: &Arc<Keeper>,
    pool: &mut Pool,
    has_run: bool,
    patience: &mut impl Patience,
) -> Result<Opened> {
    let (mut failures, mut absent) = (0, BTreeSet::new());
    let (mut has_fallen_silent, mut has_allowed_for_stragglers) = (false, false);
    for attempt in 0.. {
        // One that has just been waited for is not waited for long again, at first.
        pool.is_in_haste = attempt == 0 || has_fallen_silent;
        let error = match open(keeper, pool, attempt, None, has_run) {
            Ok(opened)
                if patience.has_been_long()
                    && pool.vacancies(opened.coordinator.members.len()) > 0
                    && !mem::replace(&mut has_allowed_for_stragglers, true) =>
            {
                thread::sleep(TIME_FOR_STRAGGLERS);
                continue;
            }
            Ok(opened) => return Ok(opened),
            Err(error) => error,
        };
        has_fallen_silent = false;
        let mut can_do_without = false;
        if let Some(failure @ store::Error::At { store, cause }) = error.downcast_ref() {
            let culprit = pool.names().into_iter().find(|name| pool.locate(name).address == *store);
            culprit.iter().for_each(|name| pool.blame(name));
            let mut caller = client(pool, &keeper.record());
            caller.patience = RETRY_PAUSE;
            let is_of_disk =
                failure.is_of_disk() || *cause == Cause::Silent && caller.can_reach(store);
            if let Some(name) = culprit.as_ref().filter(|_| is_of_disk) {
                warn_of_left_out(failure);
                pool.left_out.add(name);
            }
            if !is_of_disk {
                pool.doubt_links();
            }
            can_do_without = culprit.as_ref().is_some_and(|name| pool.is_failing_mirror(name));
            has_fallen_silent = matches!(cause, Cause::Silent)
                && culprit.is_some_and(|name| pool.silent.insert(name));
        }
        if error.is::<Deposed>() || error.is::<Outdated>() {
            return Err(error);
        }
        // It may be the network, and then starting a daemon would take long. So the user is told first.
        let is_outage = 2 * pool.silent.len() > pool.names().len();
        if is_outage && patience.has_yet_to_tell() && patience.awaits_stores(pool, &error) {
            continue;
        }
        let has_changed = mem::replace(&mut absent, pool.absent.clone()) != absent;
        if (has_changed || attempt < ATTEMPTS as usize) && pool.stand_in_for_absent() {
            continue;
        }
        if !matches!(error.downcast_ref(), Some(store::Error::At { .. })) && pool.call_on_shunned()
        {
            continue;
        }
        // Waiting uses up no attempt.
        if !can_do_without && patience.awaits_stores(pool, &error) {
            continue;
        }
        failures += u32::from(!can_do_without);
        if failures >= ATTEMPTS || patience.is_cut_short() {
            return Err(error);
        }
        thread::sleep(RETRY_PAUSE);
    }
    unreachable!("the attempts never run out")
}

/// For a launcher that gives up before any thread has run. The nodes that it came with may be given
/// back, so the marks must not point to a copy of the record that only they have.
pub fn give_back(keeper: &Arc<Keeper>, pool: &mut Pool, former: &JobRecord) -> Result<()> {
    if former.standing.saved.is_none() {
        return Ok(());
    }
    let reopened = match pool.has_tried_newcomers {
        true => open(keeper, pool, 0, Some(&former.standing), false)
            .and_then(|mut it| it.coordinator.mend()),
        false => Ok(()),
    };
    keeper.update(|record| record.recipe = former.recipe.clone()).and(reopened)
}

/// The last checkpoint's, if it can be read as things are. It opens no epoch.
pub fn peek(record: &JobRecord, pool: &mut Pool) -> Option<Stage> {
    let mut catalog = Catalog::default();
    let (saved, client) = (record.standing.saved?, client(pool, record));
    let answers = roll_call(&client, pool, &(&record.stores | &pool.names()), false);
    answers.present.values().for_each(|(store, inventory)| catalog.add(&store.address, inventory));
    Stage::read(&Reader::new(client, catalog), &saved.manifest).ok()
}

pub fn try_reopen(keeper: &Arc<Keeper>, pool: &mut Pool) -> Result<Opened> {
    pool.is_in_haste = true;
    open(keeper, pool, 0, None, true)
}

/// A store that was a whole roll has committed nothing by itself. It could only tell that the record
/// is out of date, and the user has vouched for that.
fn do_without_lone_store(
    keeper: &Keeper,
    answered: &BTreeSet<String>,
    marked: BTreeSet<String>,
) -> Result<()> {
    let is_lost = |roll: &BTreeSet<String>| roll.len() == 1 && roll.is_disjoint(answered);
    if !marked.is_empty() && keeper.record().standing.rolls.iter().any(is_lost) {
        keeper.update(|record| {
            record.standing.rolls.retain(|it| !is_lost(it));
            record.standing.rolls.insert(marked);
            record.may_have_rival = true;
        })?;
    }
    Ok(())
}

/// Its members and mirrors are the `former` ones, or else the pool's choice.
fn open(
    keeper: &Arc<Keeper>,
    pool: &mut Pool,
    attempt: usize,
    former: Option<&Standing>,
    has_run: bool,
) -> Result<Opened> {
    pool.absent.clear();
    let record = keeper.update(|record| record.standing = record.standing.successor())?;
    pool.take_on_new_daemons();
    let (mut client, names) = (client(pool, &record), &record.stores | &pool.names());
    let Answers { present, mut diskless } = roll_call(&client, pool, &names, has_run);
    let _silences = client.remember_silences(client.limits.stretch(PATIENCE));
    if !keeper.is_trusted() {
        let witnessed = present.values().map(|(_, inventory)| inventory.ledger.witnessed);
        witness::check(keeper, witnessed.max().unwrap_or(0))?;
        let mut apart = present.iter().filter(|(name, _)| !is_local(name));
        // A deputy has watched the last launcher to its end.
        let is_witnessed = commission().is_some() || apart.any(|(_, it)| it.1.ledger.witnessed > 0);
        witness::note_if_none_is_left(keeper, is_witnessed)?;
    }
    ensure!(present.values().all(|(_, it)| it.ledger.admit(client.epoch).is_ok()), Deposed);
    let answered = || present.values().map(|(member, _)| member);
    let stores = former.map(Standing::stores);
    let members: Vec<_> = match &stores {
        Some(stores) => answered().filter(|it| stores.contains(&it.store)).cloned().collect(),
        None => {
            let by_itself = answered().filter(|it| it.address == pool.locate(&it.name).address);
            let up = BTreeSet::from_iter(by_itself.map(|member| &member.name));
            let chosen = pool.choose(|name| up.contains(name) || diskless.contains_key(name));
            let identify = |it: Member| present.get(&it.name).map_or(it, |found| found.0.clone());
            chosen.into_iter().map(identify).collect()
        }
    };
    ensure!(stores.is_none_or(|all| all.len() == members.len()), "a former node is out of reach");
    diskless.retain(|name, _| members.iter().any(|member| member.name == *name));
    if let Some(failure) = diskless.values().next().filter(|_| diskless.len() == members.len()) {
        bail!("no node's store is left: {failure}");
    }
    ensure!(!members.is_empty(), "no node is left");
    for (name, failure) in &diskless {
        if !pool.left_out.contains(name) {
            warn_of_left_out(failure);
            pool.left_out.add(name);
        }
    }

    let mut catalog = Catalog::default();
    present.values().for_each(|(store, inventory)| catalog.add(&store.address, inventory));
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

    // Not before, or a mistyped address would become the job's own.
    let venue = (names, pool.nodes(), pool.key.clone());
    if encode(&venue) != encode(&(&record.stores, &record.recipe.nodes, &record.recipe.key)) {
        keeper.update(|it| (it.stores, it.recipe.nodes, it.recipe.key) = venue)?;
    }
    let answered = answered().filter(|it| pool.stand_in(&it.name).is_none());
    let answered: BTreeSet<_> = answered.map(|it| it.store.clone()).collect();
    let are_all_within_reach = record.standing.stores().is_subset(&answered);
    let deserted = |store: &String| {
        present.values().find(|(it, _)| it.store == *store).and_then(|(_, it)| it.deserted_epoch)
    };
    let epochs = BTreeSet::from_iter(record.standing.stores().iter().map(deserted));
    let deserted_epoch = epochs.first().copied().flatten().filter(|_| epochs.len() == 1);
    if keeper.trusts_copy && !keeper.is_trusted() && record.standing.saved.is_some() {
        let marked = present.values().filter(|(_, it)| it.ledger.mark.is_some());
        do_without_lone_store(keeper, &answered, marked.map(|it| it.0.store.clone()).collect())?;
    }
    let disks = present.values().filter_map(|(_, inventory)| inventory.disk.clone()).collect();
    let formers = present.values().map(|(it, _)| it.clone());
    let formers: Vec<_> = formers.filter(|store| !members.contains(store)).collect();
    catalog.outsiders = formers.iter().map(|store| store.address.clone()).collect();
    let machines = present.values().map(|(_, it)| (it.identity.clone(), it.machine.clone()));
    let (machines, mut mirrors) = (machines.collect(), pool.mirrors(&members));
    if let Some((mirrors, former)) = mirrors.as_mut().zip(former) {
        let identity = |mirror: &Member| present.get(&mirror.name).map(|(it, _)| &it.store);
        mirrors.retain(|(_, it)| identity(it).is_some_and(|it| former.mirrors.contains(it)));
    }
    let (stores, left_out) = ((members, formers), pool.left_out.clone());
    let mut coordinator =
        Coordinator::new(client, keeper.clone(), stores, machines, needs, left_out);
    coordinator.begin_without(diskless.into_keys().collect());
    (coordinator.turn, coordinator.disks) = (attempt, disks);
    coordinator.left_behind = pool.stores_left_behind(&coordinator.members);
    let answer = |mirror: &Member| present.get(&mirror.name).map(|(_, it)| it.clone());
    mirrors.into_iter().for_each(|mirrors| coordinator.use_mirrors(mirrors, answer));
    former.inspect(|it| coordinator.return_to_mirrors(&it.mirrors));
    catalog.outsiders.extend(coordinator.each_left_out().into_iter().map(|store| store.address));
    let known = record.standing.stores();
    let has_newcomers = coordinator.in_use().any(|it| !known.contains(&it.store));
    pool.has_tried_newcomers |= coordinator
        .holders()
        .any(|it| !known.contains(&it.store) && !record.standing.mirrors.contains(&it.store));
    if !keeper.is_trusted() && !are_all_within_reach && !record.may_have_rival {
        // The record may cease to name the absent nodes, so it must tell a successor to wait.
        keeper.update(|record| record.may_have_rival = true)?;
    }
    // One in the job's directory is not lost with its node.
    let mut lost = known.iter().filter(|it| !is_local(it)).collect::<BTreeSet<_>>();
    let drained = present.values().map(|it| &it.0).filter(|it| !pool.is_candidate(&it.name));
    drained.chain(coordinator.in_use()).for_each(|it| _ = lost.remove(&it.store));
    // The user may have named only the nodes that are left.
    let may_return = !lost.is_empty() && coordinator.in_use().count() < pool.size();
    coordinator.open(has_newcomers && !has_run && manifest.is_some(), may_return)?;
    keeper.trust();
    Ok(Opened {
        coordinator,
        catalog,
        manifest,
        ending,
        damaged: reader.damaged(),
        are_all_within_reach,
        deserted_epoch,
    })
}

pub fn client(pool: &Pool, record: &JobRecord) -> Client {
    Client::new(pool.credentials.clone(), record.job, record.standing.epoch)
        .within(record.recipe.limits)
}
