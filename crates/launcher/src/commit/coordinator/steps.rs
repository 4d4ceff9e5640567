//! Takes a [`Leader`](tessellate_protocol::commit::Leader)'s steps, against the stores and the record.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use anyhow::{Error, Result, anyhow, ensure};
use serde::de::DeserializeOwned;
use tessellate_checkpoint::try_in_parallel;
use tessellate_protocol::commit::{Copies, Errand, Outcome, Saved, Setback, Shelf, Step};
use tessellate_store::{self as store, Cause, Inventory, Routine, Store, at_each};
use tessellate_types::{Author, Block, Checkpoint, Segment};

use super::striping::Berth;
use super::{Coordinator, Identity, addresses};
use crate::commit::errors::{Lost, is_refusal};
use crate::commit::{Manifest, Stage};
use crate::pool::Member;
use crate::record::{self, Deposed, JobRecord, Standing};
use crate::witness;

/// Enough to keep a disk busy. Each takes some of the link from the program.
const COPIES_PER_STORE: usize = 4;

impl Coordinator {
    /// On trial, the record still names the former members, until [`settle`](Self::settle). So a job
    /// does not come to need nodes on which it never ran.
    ///
    /// One machine does not come to be needed in place of others that are `lost`, and may come back.
    pub fn open(&mut self, is_on_trial: bool, lost: bool) -> Result<()> {
        self.is_on_trial = is_on_trial;
        // No thread runs meanwhile, and the record is no larger a write than the marks after it.
        let usual = mem::replace(&mut self.client.transfer_patience, self.client.patience);
        let (record, members) = (self.leader.record(), self.leader.members());
        let is_enough = record.has_half_in(members) && members.is_subset(&record.stores());
        let step = self.leader.open(lost && is_enough && self.is_on_one_machine());
        let opened = self.follow(step, 0);
        self.client.transfer_patience = usual;
        opened
    }

    /// Call it before any thread runs, and before any other task.
    pub fn settle(&mut self) -> Result<()> {
        if self.in_use().count() < self.members.len() {
            self.warn_successors()?;
        }
        // Not before, so that a refused `resume` leaves a failed job as it was.
        if self.keeper.record().failed_with.is_some() {
            self.keeper.update(|record| record.failed_with = None)?;
        }
        self.is_on_trial = false;
        self.last_step.take().map_or(Ok(()), |step| self.follow(step, 0))
    }

    pub fn mend(&mut self) -> Result<()> {
        let step = self.leader.mend();
        self.follow(step, 0)
    }

    /// Deletes third copies, if their room is wanted. Warned nodes' copies are about to go by themselves.
    pub fn make_room(&mut self) -> Result<()> {
        if !self.has_met_bad_disk || !self.leaving.is_empty() {
            return Ok(());
        }
        let step = self.leader.trim();
        self.follow(step, 0).map(|()| self.look_at_room())
    }

    pub fn look_at_room(&mut self) {
        self.survey();
    }

    /// So that neither a recovery nor a salvage needs a store that the job has left. It uses up
    /// numbers after `attempt`.
    pub fn renew(&mut self, attempt: &mut Checkpoint) -> Result<()> {
        while self.leader.wants_renewal() && !self.keeps_rolls() {
            attempt.0 += 1;
            let step = self.leader.renew(*attempt);
            self.follow(step, 0)?;
        }
        Ok(())
    }

    /// Once it returns, the checkpoint may be confirmed.
    pub fn commit(&mut self, checkpoint: Checkpoint, stage: &Stage<&Manifest>) -> Result<()> {
        let block = self.write(checkpoint, Author::Manifest, &record::encode(stage))?;
        let step = self.leader.commit(Saved { checkpoint, manifest: block }, stage.needs(&block));
        self.follow(step, matches!(stage, Stage::Running(_)).into())?;
        self.has_met_bad_disk = false;
        if self.in_use().eq(&self.members) && self.keeper.record().may_lack_store {
            // If this fails, a successor only waits longer.
            let _ = self.keeper.update(|record| record.may_lack_store = false);
        }
        witness::report(&self.client, &self.keeper, &addresses(self.holders()));
        Ok(())
    }

    /// Replaces copies that were found damaged. Each is named with its store's address.
    pub fn repair(&self, damaged: &BTreeSet<(Segment, String)>) -> Result<()> {
        let is_left_out = |store: &str| self.each_left_out().iter().any(|it| it.address == store);
        for (segment, to) in damaged.iter().filter(|(_, to)| !is_left_out(to)) {
            let mut others = self.reachable().filter(|other| other.address != *to);
            let is_repaired =
                others.any(|from| self.client.copy(*segment, &from.address, to).is_ok());
            ensure!(is_repaired, "cannot replace the damaged copy of {segment} at {to}");
        }
        Ok(())
    }

    /// Deletes what is no longer needed. What a store misses, it is told again the next time.
    pub fn sweep(&mut self, through: Checkpoint) {
        self.ask::<()>(
            self.ours().cloned().collect(),
            Routine::Collect(self.leader.sweep(through)),
        );
        if let Some(all) = self.leader.dismissal() {
            let formers = mem::take(&mut self.formers);
            self.dismissed.extend(formers.iter().cloned());
            self.has_swept_unserved |= !self.left_behind.is_empty();
            self.ask::<()>(formers, Routine::Collect(all.clone()));
            self.left_behind.iter().for_each(|it| Store::sweep_unserved(it, self.client.job, &all));
        }
    }

    fn follow(&mut self, mut step: Step<Identity, Block>, checkpoints_added: u64) -> Result<()> {
        self.complaint = None;
        loop {
            let outcome = match step {
                Step::Done => return Ok(()),
                Step::Publish(number, standing) => {
                    self.publish(number, standing, checkpoints_added)
                }
                Step::Survey => Ok(self.survey()),
                Step::Copy(errands) => self.copy(&errands).map(|()| Outcome::Copied),
                Step::Discard(copies) => Ok(self.discard(&copies)),
                Step::Mark(names, mark) => {
                    let stores = self.reachable().filter(|it| names.contains(&it.store)).cloned();
                    let marked = self.ask::<()>(stores.collect(), Routine::Mark(mark));
                    Ok(Outcome::Marked(marked.into_keys().collect()))
                }
                Step::Swap(_) if self.is_on_trial => {
                    self.last_step = Some(step);
                    // It must know all the same that it has not been replaced.
                    return self.keeper.update(|_| ()).map(drop);
                }
                Step::Swap(next) => {
                    self.keeper.swap(next, checkpoints_added).map(|_| Outcome::Swapped)
                }
            };
            let outcome = outcome.unwrap_or_else(|error| {
                self.complaint = Some(error);
                Outcome::Failed
            });
            let is_refused = self.complaint.iter().any(is_refusal);
            let outcome = if is_refused { Outcome::Refused } else { outcome };
            step = self.leader.advance(outcome).map_err(|setback| self.explain(setback))?;
        }
    }

    fn explain(&mut self, setback: Setback) -> Error {
        match (self.complaint.take(), setback) {
            (_, Setback::Deposed) => Deposed.into(),
            (_, Setback::NoQuorum) => anyhow!("fewer than half of the former nodes can be fenced"),
            (Some(error), _) => error,
            (None, Setback::NoCopy(segment)) => Lost(segment).into(),
            (None, _) => anyhow!("there are not two machines to keep it on"),
        }
    }

    fn publish(
        &self,
        checkpoint: Checkpoint,
        standing: Standing,
        checkpoints_added: u64,
    ) -> Result<Outcome<Identity, Block>> {
        let mut copy = JobRecord { standing, ..self.keeper.record() };
        copy.checkpoints_committed += checkpoints_added;
        let bytes = record::encode(&copy);
        let write_at = |store: &&Member| {
            let mut writer = self.client.writer(checkpoint, Author::Record, [&*store.address])?;
            writer.append(&bytes).and_then(|block| writer.finish().map(|()| block))
        };
        // One copy is enough to begin an epoch, and a commit makes the other or fails.
        let (mut block, mut full) = (None, None);
        for written in self.pair(self.roomy_place()).iter().map(write_at) {
            match written {
                Err(error @ store::Error::At { cause: Cause::Full, .. }) => full = Some(error),
                written => block = Some(written?),
            }
        }
        let block = block.ok_or_else(|| full.expect("there is a member"))?;
        Ok(Outcome::Published(block, block.segment))
    }

    fn write(&self, checkpoint: Checkpoint, author: Author, bytes: &[u8]) -> Result<Block> {
        let mut writer = self.writer(checkpoint, author)?;
        let block = writer.append(bytes)?;
        writer.finish()?;
        Ok(block)
    }

    fn survey(&mut self) -> Outcome<Identity, Block> {
        let mut inventories: BTreeMap<_, Inventory> =
            self.ask(self.reachable().cloned().collect(), Routine::List);
        self.sizes =
            inventories.iter().map(|(name, it)| (name.clone(), it.segments.clone())).collect();
        self.berths.extend(inventories.iter().map(|(name, it)| (name.clone(), Berth::of(it))));
        self.formers.retain(|former| inventories.contains_key(&former.store));
        self.join_leavers(&mut inventories);
        let (mut machines, mut domains, ring) = (BTreeMap::new(), BTreeMap::new(), self.ring());
        let shelf = |(name, inventory): (Identity, Inventory)| {
            let (next, room_bytes) = (machines.len(), self.room_at(&name).unwrap_or(0));
            let machine = *machines.entry(inventory.machine).or_insert(next);
            let place = self.in_use().position(|it| it.store == name && it.rank.is_some());
            let position = place.filter(|_| inventory.domain.is_none()).map(|it| ring.position(it));
            let domain =
                inventory.domain.map_or(machine, |it| *domains.entry(it).or_insert(machine));
            let mut segments = inventory.segments;
            segments.retain(|segment, _| !inventory.damaged.contains(segment));
            (name, Shelf { machine, segments, domain, position, room_bytes })
        };
        Outcome::Surveyed(inventories.into_iter().map(shelf).collect())
    }

    /// Machines that are about to go together count as one, if any other stays.
    fn join_leavers(&self, inventories: &mut BTreeMap<Identity, Inventory>) {
        let machine = |it: &Member| Some(inventories.get(&it.store)?.machine.clone());
        let leavers = self.in_use().filter(|it| self.leaving.contains(&it.name));
        let going = Vec::from_iter(leavers.filter_map(machine));
        if self.in_use().filter_map(machine).any(|it| !going.contains(&it)) {
            let doomed = inventories.values_mut().filter(|it| going.contains(&it.machine));
            doomed.for_each(|it| it.machine = going[0].clone());
        }
    }

    /// All stores send at once, and each a few segments at a time.
    fn copy(&self, errands: &[Errand<Identity>]) -> Result<()> {
        let address = |name: &str| {
            &self.reachable().find(|it| it.store == name).expect("it was surveyed").address
        };
        let sources = Vec::from_iter(errands.iter().map(|it| &it.from).collect::<BTreeSet<_>>());
        let send = |from: &str| {
            let errands = Vec::from_iter(errands.iter().filter(|errand| errand.from == from));
            try_in_parallel(COPIES_PER_STORE, &errands, |errand| {
                self.client.copy(errand.segment, address(from), address(&errand.to))
            })
        };
        Ok(at_each(&sources, send).into_iter().collect::<Result<(), _>>()?)
    }

    fn discard(&self, copies: &Copies<Identity>) -> Outcome<Identity, Block> {
        let stores = Vec::from_iter(copies.keys());
        let answers = at_each(&stores, |name| {
            let store = self.reachable().find(|it| it.store == name).expect("it was surveyed");
            self.client.discard(&store.address, &copies[name]).is_ok()
        });
        let answered = stores.into_iter().zip(answers).filter(|(_, has_answered)| *has_answered);
        Outcome::Discarded(answered.map(|(name, _)| name.clone()).collect())
    }

    /// The answers of those that gave one.
    fn ask<T: DeserializeOwned + Send>(
        &mut self,
        stores: Vec<Member>,
        routine: Routine,
    ) -> BTreeMap<Identity, T> {
        let answers = self.client.everywhere(&addresses(&stores), routine);
        let mut answered = BTreeMap::new();
        for (asked, answer) in stores.into_iter().zip(answers) {
            match answer {
                Ok(answer) => drop(answered.insert(asked.store, answer)),
                Err(error) if error.is_fenced() || self.complaint.is_none() => {
                    self.complaint = Some(error.into());
                }
                Err(_) => {}
            }
        }
        answered
    }
}
