//! Which stores are in use. One whose disk is dead, stuck, spoiling or far too slow is *left out*: it is
//! asked nothing, its copies do not count, and its node's memory goes to two other machines.
//!
//! One that is taken back is believed no more than any other. Only the copies that it lists count, and
//! the next commit must mark it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;
use std::{mem, slice, thread};

use anyhow::{Error, Result};
use tessellate_store::{self as store, Cause, Inventory, Routine, at_each};
use tessellate_types::JobId;

use super::striping::Berth;
use super::{Coordinator, addresses};
use crate::commit::errors::of_store;
use crate::commit::mirrors::Mirrors;
use crate::commit::roll_call::mend_ledger;
use crate::options::Name;
use crate::pool::{Member, is_mirror};
use crate::{tell_user, warn_user};

/// How long a checkpoint is saved before the disks are tried. It doubles after each trial.
const FIRST_TRIAL: Duration = Duration::from_secs(5);
const RAREST_TRIAL: Duration = Duration::from_secs(60);
/// No thread runs meanwhile, and a lost node's lease may have taken 8 of the 10 s that a recovery has.
const WRITE_AT_OPENING: Duration = Duration::from_millis(500);

impl Coordinator {
    /// The members whose stores are not left out.
    pub fn in_use(&self) -> impl Iterator<Item = &Member> {
        let borrowed = self.borrowed.iter().filter(|_| self.mirrors.is_none());
        self.members.iter().filter(|member| !self.out.contains(&member.name)).chain(borrowed)
    }

    pub fn is_left_out(&self, store: &Member) -> bool {
        self.out.contains(&store.name)
    }

    /// Asks the stores what they have, and leaves out or takes back whichever it must. Says whether
    /// the others are on two machines, and fails if one is needed and does not answer.
    pub fn check_machines(&mut self) -> Result<bool> {
        self.return_borrowed_stores();
        self.heed_trials();
        self.each_left_out().iter().for_each(|store| self.left_out.review(&self.client, store));
        self.take_back(|coordinator, store| !coordinator.left_out.contains(&store.name));
        let mut failures = self.list_members(self.glancing());
        if failures.iter().any(is_silence) {
            // It may only be busy.
            if failures.iter().any(|error| self.may_be_stuck(error)) {
                self.try_disks();
            }
            failures = self.list_members(self.client.clone());
        }
        if !failures.iter().all(store::Error::is_of_disk) || !self.leave_out(&failures) {
            failures.into_iter().next().map_or(Ok(()), Err)?;
        }
        self.check_mirrors();
        // Before any copy is made again, or it could go to the disk that spoiled the last.
        let suspects = &mem::take(&mut self.suspects) - &self.out;
        if !suspects.is_empty() && self.can_spare(&suspects) {
            self.try_disks();
        }
        Ok(self.replica_for(0).is_some())
    }

    /// Until the first commit, the job needs nothing of a disk. So one is left out only if the sample
    /// itself fails, however long the job's folder is locked.
    pub fn check_unused_disks(&mut self) {
        let mut failures = self.list_members(self.glancing());
        if failures.is_empty() {
            failures = self.touch_disks();
        }
        if failures.iter().any(|error| error.is_of_disk() || self.may_be_stuck(error)) {
            // A trial waits for the lock of the job that asks, and this one has no folder.
            let mut client = self.client.clone();
            client.job = JobId(!client.job.0);
            self.leave_out(&client.find_unfit(&self.stores_to_try()));
        }
    }

    /// A store that has nothing of the job can list that even if its disk is stuck. As a witness it
    /// must make the job's folder, and revision 0 tells it nothing. That syncs, so it is done once.
    fn touch_disks(&mut self) -> Vec<store::Error> {
        let stores = self.in_use().map(|it| it.address.clone());
        let stores = Vec::from_iter(stores.filter(|it| !self.touched.contains(it)));
        let answers = self.glancing().everywhere::<()>(&stores, Routine::Witness(0));
        let note = |(store, answer): (String, Result<(), store::Error>)| {
            answer.map(|()| self.touched.insert(store)).err()
        };
        stores.into_iter().zip(answers).filter_map(note).collect()
    }

    fn list_members(&mut self, client: store::Client) -> Vec<store::Error> {
        let (members, mut failures) = (Vec::from_iter(self.in_use().cloned()), Vec::new());
        let answers = client.everywhere::<Inventory>(&addresses(&members), Routine::List);
        for (member, answer) in members.into_iter().zip(answers) {
            match answer.and_then(|it| mend_ledger(&self.client, &member.address, it)) {
                Ok(inventory) => self.note_inventory(&member, inventory),
                Err(error) => failures.push(error),
            }
        }
        failures
    }

    fn note_inventory(&mut self, member: &Member, inventory: Inventory) {
        if !inventory.damaged.is_empty() && self.has_warned_of.insert(member.store.clone()) {
            warn_user(&format!("the store at {} has damaged segments", member.address));
        }
        self.suspects.extend(inventory.is_suspect().then(|| member.name.clone()));
        self.berths.insert(member.store.clone(), Berth::of(&inventory));
        self.disks.extend(inventory.disk);
        self.machines.insert(member.store.clone(), inventory.machine);
    }

    pub(super) fn check_mirrors(&mut self) {
        let Some(mirrors) = &self.mirrors else { return };
        let asked = Vec::from_iter(mirrors.offered().filter(|it| !self.is_left_out(it)).cloned());
        let answers = self.client.everywhere(&addresses(&asked), Routine::List);
        let (mut inventories, mut failures) = (Vec::new(), Vec::new());
        for (mirror, answer) in asked.into_iter().zip(answers) {
            match answer.and_then(|it| mend_ledger(&self.client, &mirror.address, it)) {
                Ok(inventory) => inventories.push((mirror, inventory)),
                Err(error) => failures.push(error),
            }
        }
        let suspects = inventories.iter().filter(|(_, it)| it.is_suspect());
        self.suspects.extend(suspects.map(|(mirror, _)| mirror.name.clone()));
        self.choose_mirrors(|mirror| {
            inventories.iter().find(|it| it.0.name == mirror.name).map(|it| it.1.clone())
        });
        // Or each step of a commit would wait for it again.
        failures.retain(|error| is_silence(error) || error.is_of_disk());
        self.leave_out(&failures);
    }

    /// Leaves out whichever store is to blame for `error`, if any. Says whether it has.
    pub fn leave_out_culprit(&mut self, error: &Error) -> bool {
        if self.heed_trials() {
            return true;
        }
        let Some(error @ store::Error::At { store, cause }) = of_store(error) else { return false };
        self.has_met_bad_disk |= *cause == Cause::Full;
        // A mirror may show room and yet take nothing, and no node needs its own.
        let is_mirrors = self.store_at(store).is_some_and(|it| is_mirror(&it.name));
        match is_mirrors && !error.is_fenced() || error.is_of_disk() {
            true => self.leave_out(slice::from_ref(error)),
            false => (*cause == Cause::Abandoned || self.may_be_stuck(error)) && self.try_disks(),
        }
    }

    /// Whether the silence was that of a daemon which takes calls.
    fn may_be_stuck(&self, error: &store::Error) -> bool {
        matches!(error, store::Error::At { store, cause: Cause::Silent } if self.glancing().can_reach(store))
    }

    /// Says whether that has left any store out.
    fn try_disks(&mut self) -> bool {
        self.leave_out(&self.client.find_unfit(&self.stores_to_try()))
    }

    /// Tries the disks now and then, until the other end of `over` is dropped. If some are unfit and
    /// the others can do without all of them, it calls `give_up`, and [`heed_trials`](Self::heed_trials)
    /// leaves those out.
    pub fn watch_disks(&self, over: Receiver<()>, give_up: impl FnOnce() + Send + 'static) {
        let (client, stores, unfit) =
            (self.client.clone(), self.stores_to_try(), self.unfit.clone());
        let names =
            BTreeMap::from_iter(self.holders().map(|it| (it.address.clone(), it.name.clone())));
        let name = move |error: &store::Error| match error {
            store::Error::At { store, .. } => names.get(store).cloned(),
            store::Error::NoCopy { .. } => None,
        };
        let can_spare = self.sparing();
        if !self.holders().any(|it| can_spare(&[it.name.clone()].into())) {
            return;
        }
        let watch = move || {
            let mut pause = FIRST_TRIAL;
            while over.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                let found = client.find_unfit(&stores);
                if !found.is_empty() && can_spare(&found.iter().filter_map(&name).collect()) {
                    *unfit.lock() = found;
                    return give_up();
                }
                // Samples would only add to the work of slow disks that must stay.
                pause =
                    if found.is_empty() { RAREST_TRIAL.min(2 * pause) } else { 5 * RAREST_TRIAL };
            }
        };
        // With no thread to spare, the disks go unwatched.
        let _ = thread::Builder::new().name("disk-watch".into()).spawn(watch);
    }

    /// Says whether that has left any store out.
    pub fn heed_trials(&mut self) -> bool {
        let unfit = mem::take(&mut *self.unfit.lock());
        self.leave_out(&unfit)
    }

    /// Leaves out all the stores that `failures` name, or none if too few would be left.
    fn leave_out(&mut self, failures: &[store::Error]) -> bool {
        let culprit = |error: &store::Error| match error {
            store::Error::At { store, .. } => Some(self.store_at(store)?.name.clone()),
            store::Error::NoCopy { .. } => None,
        };
        let names = BTreeSet::from_iter(failures.iter().filter_map(culprit));
        if names.is_empty() {
            return false;
        }
        if !self.can_spare(&names) {
            // One that was only slow is better than none.
            self.take_back(|_, _| true);
        }
        // A successor can no longer tell from the stores that every worker has ended.
        let has_member = names.iter().any(|name| !is_mirror(name));
        if !self.can_spare(&names) || has_member && self.warn_successors().is_err() {
            self.has_met_bad_disk = true;
            return false;
        }
        failures.iter().for_each(warn_of_left_out);
        names.iter().for_each(|name| self.left_out.add(name));
        self.out.extend(names);
        self.on_change();
        true
    }

    /// Those that are `wanted`, if they answer at once.
    fn take_back(&mut self, is_wanted: impl Fn(&Coordinator, &Member) -> bool) {
        let wanted =
            Vec::from_iter(self.each_left_out().into_iter().filter(|it| is_wanted(self, it)));
        let answers = self.glancing().everywhere::<Inventory>(&addresses(&wanted), Routine::List);
        for (store, answer) in wanted.into_iter().zip(answers) {
            // One store must not count twice, under two names.
            let is_new = |it: &Inventory| self.reachable().all(|other| other.store != it.identity);
            let is_fenced = |it: &Inventory| {
                it.ledger.fence == Some(self.client.epoch)
                    || self.client.fence(&store.address).is_ok()
            };
            let Some(inventory) = answer.ok().filter(is_new).filter(is_fenced) else {
                self.left_out.add(&store.name);
                continue;
            };
            tell_user(format_args!("the store at {} is in use again", store.address));
            self.left_out.remove(&store.name);
            self.out.remove(&store.name);
            if let Some(member) = self.members.iter_mut().find(|it| it.name == store.name) {
                member.store = inventory.identity.clone();
                self.machines.insert(inventory.identity, inventory.machine);
            }
            self.on_change();
        }
    }

    /// For an opening. `absent` are the members whose stores did not answer its roll call. Those that
    /// did, and have failed before, stay out unless they are needed.
    pub fn begin_without(&mut self, absent: BTreeSet<Name>) {
        let names = self.members.iter().map(|it| &it.name).filter(|it| !absent.contains(*it));
        let failed = BTreeSet::from_iter(names.filter(|it| self.left_out.contains(it)).cloned());
        self.out = absent;
        match self.can_spare(&failed) {
            true => self.out.extend(failed),
            false => {
                // One that is only very slow is then taken back by the next inspection.
                failed.iter().for_each(|name| self.left_out.remove(name));
                let stuck = self.still_stuck(&failed);
                if self.can_open_without(&stuck) {
                    self.out.extend(stuck);
                }
            }
        }
        self.leader.use_members(self.in_use().map(|it| it.store.clone()).collect());
    }

    /// The kernel answers a roll call from its caches, so these members' stores are made to write.
    fn still_stuck(&self, names: &BTreeSet<Name>) -> BTreeSet<Name> {
        let stores = Vec::from_iter(self.in_use().filter(|it| names.contains(&it.name)));
        let mut client = self.client.clone();
        client.patience = WRITE_AT_OPENING;
        let is_stuck = |store: &str| client.fence(store).is_err_and(|it| is_silence(&it));
        let verdicts = at_each(&addresses(stores.iter().copied()), is_stuck);
        stores.into_iter().zip(verdicts).filter(|it| it.1).map(|it| it.0.name.clone()).collect()
    }

    /// Threads can run with fewer stores than a checkpoint needs.
    fn can_open_without(&self, names: &BTreeSet<Name>) -> bool {
        let marked = self.reachable().filter(|it| !names.contains(&it.name));
        self.in_use().any(|it| !names.contains(&it.name))
            && self.leader.record().has_half_in(&marked.map(|it| it.store.clone()).collect())
    }

    pub(super) fn on_change(&mut self) {
        self.leader.use_members(self.in_use().map(|it| it.store.clone()).collect());
        if let Some(mirrors) = &mut self.mirrors {
            mirrors.drop_from_choice(&self.out);
            self.leader.use_mirrors(mirrors.chosen().map(|it| it.store.clone()).collect());
        }
        self.choice = Arc::default();
        self.has_changed = true;
    }

    pub(super) fn warn_successors(&self) -> Result<()> {
        match self.keeper.record().may_lack_store {
            true => Ok(()),
            false => self.keeper.update(|record| record.may_lack_store = true).map(drop),
        }
    }

    /// Whether a checkpoint could be committed without these stores too.
    pub fn can_spare(&self, names: &BTreeSet<Name>) -> bool {
        self.sparing()(names)
    }

    /// The same, as things are now, for another thread to ask.
    fn sparing(&self) -> impl Fn(&BTreeSet<Name>) -> bool + use<> {
        let machine = |it: &Member| Some((it.name.clone(), self.machines.get(&it.store)?.clone()));
        let machines = Vec::from_iter(self.in_use().filter_map(machine));
        let (reachable, record) =
            (Vec::from_iter(self.reachable().cloned()), self.leader.record().clone());
        let (mirrors, out) = (self.mirrors.clone(), self.out.clone());
        move |names| {
            let machines = machines.iter().filter(|it| !names.contains(&it.0)).map(|it| &it.1);
            let marked = reachable.iter().filter(|it| !names.contains(&it.name));
            let has_mirror = |mirrors: &Mirrors| mirrors.has_room_without(&(names | &out));
            BTreeSet::from_iter(machines).len() > 1
                && record.has_half_in(&marked.map(|it| it.store.clone()).collect())
                && (!names.iter().any(|it| is_mirror(it)) || mirrors.iter().any(has_mirror))
        }
    }

    pub fn each_left_out(&self) -> Vec<Member> {
        let all = self.members.iter().chain(self.mirrors.iter().flat_map(Mirrors::offered));
        all.filter(|it| self.is_left_out(it)).cloned().collect()
    }

    /// Unless it is left out, or is a former member's.
    fn store_at(&self, address: &str) -> Option<&Member> {
        self.ours().find(|it| it.address == address)
    }

    fn stores_to_try(&self) -> Vec<String> {
        self.holders().map(|it| it.address.clone()).collect()
    }
}

pub fn warn_of_left_out(error: &store::Error) {
    warn_user(&format!(
        "{error}; it is left out until it is mended, and other disks take its share"
    ));
}

fn is_silence(error: &store::Error) -> bool {
    matches!(error, store::Error::At { cause: Cause::Silent, .. })
}
