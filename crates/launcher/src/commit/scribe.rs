//! Takes a [`Leader`]'s steps. Every call blocks, for as long as a store may be silent.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use anyhow::{Error, Result, anyhow, ensure};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tessellate_checkpoint::try_in_parallel;
use tessellate_protocol::commit::{Errand, Leader, Outcome, Saved, Setback, Shelf, Step};
use tessellate_store::{
    self as store, Catalog, Cause, Client, Inventory, Machine, Routine, Store, Writer, at_each,
};
use tessellate_sys::Disk;
use tessellate_types::{Author, Block, Checkpoint, Epoch, Segment};

use super::mirrors::Mirrors;
use super::striping::Berth;
use super::{Manifest, Stage};
use crate::options::Name;
use crate::pool::{LeftOut, Member};
use crate::record::{self, Deposed, JobRecord, Keeper, Standing};
use crate::witness;

/// How long to wait for an answer that the job can do without.
const GLANCE: Duration = Duration::from_secs(2);

/// Enough to keep a disk busy. Each takes some of the link from the program.
const COPIES_PER_STORE: usize = 4;

/// See [`Member::store`].
type Identity = String;

pub struct Scribe {
    pub client: Client,
    pub members: Vec<Member>,
    /// Set if the members' stores are all in the job's directory, which may be lost.
    pub(super) mirrors: Option<Mirrors>,
    /// That of a node which is about to join a job on one machine. It counts as a member's.
    pub(super) borrowed: Option<Member>,
    /// Some former member has been told in this epoch to delete all that it has.
    pub(super) has_dismissed: bool,
    /// Other stores that can be reached, and may hold something.
    pub(super) formers: Vec<Member>,
    /// The stores in the job's directory that are no member's. A lost node's has no daemon.
    pub left_behind: Vec<PathBuf>,
    pub(super) keeper: Arc<Keeper>,
    pub(super) leader: Leader<Identity, Block>,
    pub(super) machines: BTreeMap<Identity, Machine>,
    pub(super) berths: BTreeMap<Identity, Berth>,
    pub(super) left_out: LeftOut,
    /// The members and mirrors that are left out now. It follows `left_out` only between tasks.
    pub(super) out: BTreeSet<Name>,
    /// What trials have found during a checkpoint, and has yet to be acted on.
    pub(super) unfit: Arc<Mutex<Vec<store::Error>>>,
    /// The addresses of the stores that have been made to write before the first commit.
    pub(super) touched: BTreeSet<String>,
    /// Is dropped when a store is left out or taken back.
    pub(super) choice: Arc<()>,
    /// Is set then.
    pub has_changed: bool,
    /// The size of each segment at each store, as of the last survey.
    sizes: BTreeMap<Identity, BTreeMap<Segment, u64>>,
    /// The size of each file system that has a store.
    pub disks: BTreeSet<Disk>,
    /// Moves on after each failure, so that a full or distant store is not chosen again and again.
    pub turn: usize,
    /// The last thing that went wrong in the current task.
    complaint: Option<Error>,
    pub(super) has_warned_of: BTreeSet<Identity>,
    /// While this is set, an opening stops short of its last step, which is kept here.
    is_on_trial: bool,
    last_step: Option<Step<Identity, Block>>,
}

/// Something that a checkpoint is made of has no sound copy within reach.
#[derive(Debug, thiserror::Error)]
#[error("no sound copy of {0} is left")]
pub struct Lost(Segment);

impl Scribe {
    pub fn new(
        client: Client,
        keeper: Arc<Keeper>,
        (members, formers): (Vec<Member>, Vec<Member>),
        machines: BTreeMap<Identity, Machine>,
        needs: BTreeSet<Segment>,
        left_out: LeftOut,
    ) -> Scribe {
        let names = members.iter().map(|member| member.store.clone()).collect();
        let leader = Leader::new(keeper.record().standing, names, needs);
        let (disks, turn, complaint, has_warned_of) = Default::default();
        let (out, unfit, touched, choice, sizes) = Default::default();
        Scribe {
            client,
            members,
            mirrors: None,
            borrowed: None,
            has_dismissed: false,
            formers,
            left_behind: Vec::new(),
            keeper,
            leader,
            machines,
            berths: BTreeMap::new(),
            left_out,
            out,
            unfit,
            touched,
            choice,
            has_changed: false,
            sizes,
            disks,
            turn,
            complaint,
            has_warned_of,
            is_on_trial: false,
            last_step: None,
        }
    }

    /// `ask` says what one has, if it answers.
    pub fn use_mirrors(
        &mut self,
        offered: Vec<(usize, Member)>,
        ask: impl Fn(&Member) -> Option<Inventory>,
    ) {
        let names = offered.iter().map(|(_, mirror)| &mirror.name);
        let failed = BTreeSet::from_iter(names.filter(|it| self.left_out.contains(it)).cloned());
        // Those are asked again when the others fail.
        if failed.len() < offered.len() {
            self.out.extend(failed);
        }
        self.formers.retain(|former| offered.iter().all(|(_, it)| it.name != former.name));
        self.mirrors = Some(Mirrors::new(offered, self.members.len()));
        self.choose_mirrors(ask);
    }

    /// How much memory each member may hold, for the mirrors to have room for its checkpoints.
    pub fn room_in_mirrors(&mut self) -> Option<u64> {
        // Any other has had a roll call, and its opening may not be over.
        if self.client.epoch == Epoch(0) {
            self.check_mirrors();
        }
        self.mirrors.as_ref().map(|mirrors| mirrors.room_bytes)
    }

    /// Those of the members that answer soon.
    pub fn inventories(&self) -> Vec<Inventory> {
        let answers = self.glancing().everywhere(&addresses(self.in_use()), Routine::List);
        answers.into_iter().flatten().collect()
    }

    pub(super) fn glancing(&self) -> Client {
        let mut client = self.client.clone();
        client.patience = client.patience.min(GLANCE);
        client
    }

    /// What this store is known to hold of the committed checkpoint.
    pub fn committed_bytes(&self, member: &Member) -> u64 {
        let sizes = self.sizes.get(&member.store);
        self.leader.kept().iter().filter_map(|segment| sizes?.get(segment)).sum()
    }

    pub fn lacks_mirrors(&self) -> bool {
        self.mirrors.as_ref().is_some_and(|mirrors| mirrors.chosen().next().is_none())
    }

    /// Whether this member's mirror is the only one with room.
    pub fn has_last_mirror(&self, name: &str) -> bool {
        let sole = self.mirrors.as_ref().and_then(Mirrors::sole_place);
        sole.is_some_and(|place| self.members[place].name == name)
    }

    pub fn is_on_one_machine(&self) -> bool {
        BTreeSet::from_iter(self.in_use().map(|it| self.machines.get(&it.store))).len() < 2
    }

    /// Whether two nodes would be left without this one, but not two with stores in use.
    pub fn needs_disk_of(&self, name: &str) -> bool {
        self.members.len() > 2 && self.in_use().filter(|it| it.name != name).count() < 2
    }

    /// Whether the record names other stores than those in use.
    pub fn has_new_roll(&self) -> bool {
        self.leader.record().stores() != *self.leader.members()
    }

    pub(super) fn choose_mirrors(&mut self, ask: impl Fn(&Member) -> Option<Inventory>) {
        let mirrors = self.mirrors.as_mut().expect("they were asked");
        let answer = |it: &Member| ask(it).filter(|_| !self.out.contains(&it.name));
        let answers = Vec::from_iter(mirrors.offered().map(answer));
        mirrors.choose(&answers);
        self.berths.extend(answers.iter().flatten().map(|it| (it.identity.clone(), Berth::of(it))));
        self.disks.extend(answers.iter().flatten().filter_map(|it| it.disk.clone()));
        self.leader.use_mirrors(mirrors.chosen().map(|it| it.store.clone()).collect());
    }

    pub fn committed(&self) -> Checkpoint {
        self.leader.record().checkpoint()
    }

    /// Whether all of that checkpoint is known to be on two of the members' machines.
    pub fn is_secure(&self) -> bool {
        self.leader.dismissal().is_some()
    }

    /// Whether the stores are keeping an attempt that failed at its very end.
    pub fn has_doubts(&self) -> bool {
        self.leader.has_doubts()
    }

    /// Writes to two machines, or to one if that is all there is.
    pub fn writer(&self, checkpoint: Checkpoint, author: Author) -> Result<Writer> {
        self.writer_at(self.turn % self.members.len(), checkpoint, author)
    }

    /// The same, where one of them is this member.
    pub fn writer_at(
        &self,
        first: usize,
        checkpoint: Checkpoint,
        author: Author,
    ) -> Result<Writer> {
        Ok(self.client.writer(checkpoint, author, addresses(self.pair(first)))?)
    }

    fn pair(&self, first: usize) -> Vec<&Member> {
        let second = self.replica_for(first).map(|(_, store)| store);
        [Some(&self.members[self.first_for(first)]), second].into_iter().flatten().collect()
    }

    /// Says where the members have each segment, committed or not.
    pub fn catalog(&self) -> Result<Catalog> {
        let (mut catalog, stores) = (Catalog::default(), addresses(self.holders()));
        for (store, inventory) in stores.iter().zip(self.client.everywhere(&stores, Routine::List))
        {
            catalog.add(store, &inventory?);
        }
        Ok(catalog)
    }

    /// On trial, the record still names the former members, until [`settle`](Self::settle). So a job
    /// does not come to need nodes on which it never ran.
    pub fn open(&mut self, is_on_trial: bool) -> Result<()> {
        self.is_on_trial = is_on_trial;
        // No thread runs meanwhile, and the record is no larger a write than the marks after it.
        let usual = mem::replace(&mut self.client.transfer_patience, self.client.patience);
        let step = self.leader.open();
        let opened = self.follow(step, 0);
        self.client.transfer_patience = usual;
        opened
    }

    /// Call it before any thread runs, and before any other task.
    pub fn settle(&mut self) -> Result<()> {
        if self.in_use().count() < self.members.len() {
            self.warn_successors()?;
        }
        self.is_on_trial = false;
        self.last_step.take().map_or(Ok(()), |step| self.follow(step, 0))
    }

    pub fn mend(&mut self) -> Result<()> {
        let step = self.leader.mend();
        self.follow(step, 0)
    }

    /// Once it returns, the checkpoint may be confirmed.
    pub fn commit(&mut self, checkpoint: Checkpoint, stage: &Stage<&Manifest>) -> Result<()> {
        let block = self.write(checkpoint, Author::Manifest, &record::encode(stage))?;
        let step = self.leader.commit(Saved { checkpoint, manifest: block }, stage.needs(&block));
        self.follow(step, matches!(stage, Stage::Running(_)).into())?;
        if self.in_use().eq(&self.members) && self.keeper.record().may_lack_store {
            // If this fails, a successor only waits longer.
            let _ = self.keeper.update(|record| record.may_lack_store = false);
        }
        witness::report(&self.client, &self.keeper, &addresses(self.holders()));
        Ok(())
    }

    /// Between commits, two machines are enough to remember how far the job's directory has come.
    /// Call it again after a store has been left out or taken back.
    pub fn keep_witnesses(&self, goes_on: impl Fn() -> bool + Send + 'static) -> Result<()> {
        let second = self.replica_for(0).map(|it| it.1).or(self.in_use().last());
        let (two, choice) = ([self.in_use().next(), second], Arc::downgrade(&self.choice));
        let goes_on = move || choice.strong_count() > 0 && goes_on();
        let stores = two.into_iter().flatten().map(|member| member.address.clone()).collect();
        witness::keep_reporting(self.client.clone(), self.keeper.clone(), stores, goes_on)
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
            self.has_dismissed |= !formers.is_empty() || !self.left_behind.is_empty();
            self.ask::<()>(formers, Routine::Collect(all.clone()));
            self.left_behind.iter().for_each(|it| Store::sweep_unserved(it, self.client.job, &all));
        }
    }

    fn follow(&mut self, mut step: Step<Identity, Block>, checkpoints_added: u64) -> Result<()> {
        self.complaint = None;
        loop {
            let outcome = match step {
                Step::Done => return Ok(()),
                Step::Publish(standing) => self.publish(standing, checkpoints_added),
                Step::Survey => Ok(self.survey()),
                Step::Copy(errands) => self.copy(&errands).map(|()| Outcome::Copied),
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
        standing: Standing,
        checkpoints_added: u64,
    ) -> Result<Outcome<Identity, Block>> {
        let checkpoint = standing.checkpoint();
        let mut copy = JobRecord { standing, ..self.keeper.record() };
        copy.checkpoints_committed += checkpoints_added;
        let bytes = record::encode(&copy);
        let write_at = |store: &&Member| {
            let mut writer = self.client.writer(checkpoint, Author::Record, [&*store.address])?;
            writer.append(&bytes).and_then(|block| writer.finish().map(|()| block))
        };
        // One copy is enough to begin an epoch, and a commit makes the other or fails.
        let (mut block, mut full) = (None, None);
        for written in self.pair(self.turn % self.members.len()).iter().map(write_at) {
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
        let inventories: BTreeMap<_, Inventory> =
            self.ask(self.reachable().cloned().collect(), Routine::List);
        self.sizes =
            inventories.iter().map(|(name, it)| (name.clone(), it.segments.clone())).collect();
        self.berths.extend(inventories.iter().map(|(name, it)| (name.clone(), Berth::of(it))));
        self.formers.retain(|former| inventories.contains_key(&former.store));
        let (mut machines, mut domains, ring) = (BTreeMap::new(), BTreeMap::new(), self.ring());
        let shelf = |(name, inventory): (Identity, Inventory)| {
            let (next, room_bytes) = (machines.len(), inventory.room_bytes());
            let machine = *machines.entry(inventory.machine).or_insert(next);
            let domain =
                inventory.domain.map_or(machine, |it| *domains.entry(it).or_insert(machine));
            let place = self.in_use().position(|member| member.store == name);
            let position = place.map_or(0, |place| ring.position(place));
            let mut segments = inventory.segments;
            segments.retain(|segment, _| !inventory.damaged.contains(segment));
            (name, Shelf { machine, segments, domain, position, room_bytes })
        };
        Outcome::Surveyed(inventories.into_iter().map(shelf).collect())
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

    /// The members' stores and the mirrors, but for those that are left out.
    pub(super) fn ours(&self) -> impl Iterator<Item = &Member> {
        let mirrors = self.mirrors.iter().flat_map(Mirrors::offered);
        self.in_use().chain(mirrors.filter(|it| !self.is_left_out(it)))
    }

    pub(super) fn reachable(&self) -> impl Iterator<Item = &Member> {
        self.ours().chain(&self.formers)
    }

    pub(super) fn holders(&self) -> impl Iterator<Item = &Member> {
        self.in_use().chain(self.mirrors.iter().flat_map(Mirrors::chosen))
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

pub(super) fn addresses<'a>(stores: impl IntoIterator<Item = &'a Member>) -> Vec<&'a str> {
    stores.into_iter().map(|store| &*store.address).collect()
}

pub(super) fn of_store(error: &Error) -> Option<&store::Error> {
    error.chain().find_map(|cause| {
        // The origin's sink wraps it.
        let wrapped = cause.downcast_ref().and_then(io::Error::get_ref);
        cause.downcast_ref().or_else(|| wrapped?.downcast_ref())
    })
}

pub fn is_dropped_connection(error: &Error) -> bool {
    matches!(
        of_store(error),
        Some(store::Error::At { cause: Cause::Dropped | Cause::Unreachable(_), .. })
    )
}

/// Whether a store has said that a newer epoch has begun.
pub fn is_refusal(error: &Error) -> bool {
    error.downcast_ref().is_some_and(store::Error::is_fenced)
}
