//! One epoch's dealings with the stores. Every call blocks, for as long as a store may be silent.
//!
//! This file knows which stores there are, and `fitness` and `borrowing` change that. `striping`
//! chooses among them by their `room`, and `steps` opens and commits at them.

mod borrowing;
mod fitness;
mod room;
mod steps;
mod striping;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result};
pub use fitness::warn_of_left_out;
use parking_lot::Mutex;
use tessellate_protocol::commit::{Leader, Step};
use tessellate_store::{self as store, Catalog, Client, Inventory, Machine, Routine, Writer};
use tessellate_sys::Disk;
use tessellate_types::{Author, Block, Checkpoint, Epoch, Segment};

use self::striping::Berth;
use super::mirrors::Mirrors;
use crate::options::Name;
use crate::pool::{LeftOut, Member};
use crate::record::Keeper;
use crate::witness;

/// How long to wait for an answer that the job can do without.
const GLANCE: Duration = Duration::from_secs(2);

/// See [`Member::store`].
type Identity = String;

pub struct Coordinator {
    pub client: Client,
    pub members: Vec<Member>,
    /// Set if the members' stores are all in the job's directory, which may be lost.
    mirrors: Option<Mirrors>,
    /// Those of nodes which are about to join a job that lacks a second disk, or room. They count as members'.
    borrowed: Vec<Member>,
    /// Since the last commit, a disk has been too full for a task, or has failed and had to be kept.
    has_met_bad_disk: bool,
    /// Those that count as full for now, whatever room they show.
    passed_over: BTreeSet<Identity>,
    /// The former members that have been told in this epoch to delete all that they have.
    dismissed: Vec<Member>,
    /// The same was done to those that are left behind.
    has_swept_unserved: bool,
    /// Other stores that can be reached, and may hold something.
    formers: Vec<Member>,
    /// The stores in the job's directory that are no member's. A lost node's has no daemon.
    pub left_behind: Vec<PathBuf>,
    keeper: Arc<Keeper>,
    leader: Leader<Identity, Block>,
    machines: BTreeMap<Identity, Machine>,
    berths: BTreeMap<Identity, Berth>,
    left_out: LeftOut,
    /// The members and mirrors that are left out now. It follows `left_out` only between tasks.
    out: BTreeSet<Name>,
    /// The members that have been warned, and could not be drained.
    pub leaving: BTreeSet<Name>,
    /// Those whose last listings have asked for a trial.
    suspects: BTreeSet<Name>,
    /// What trials have found during a checkpoint, and has yet to be acted on.
    pub(super) unfit: Arc<Mutex<Vec<store::Error>>>,
    /// The addresses of the stores that have been made to write before the first commit.
    touched: BTreeSet<String>,
    /// Is dropped when a store is left out or taken back.
    choice: Arc<()>,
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
    has_warned_of: BTreeSet<Identity>,
    /// While this is set, an opening stops short of its last step, which is kept here.
    is_on_trial: bool,
    last_step: Option<Step<Identity, Block>>,
}

impl Coordinator {
    pub fn new(
        client: Client,
        keeper: Arc<Keeper>,
        (members, formers): (Vec<Member>, Vec<Member>),
        machines: BTreeMap<Identity, Machine>,
        needs: BTreeSet<Segment>,
        left_out: LeftOut,
    ) -> Coordinator {
        let names = members.iter().map(|member| member.store.clone()).collect();
        let leader = Leader::new(keeper.record().standing, names, needs);
        let (disks, turn, complaint, has_warned_of) = Default::default();
        let (out, unfit, touched, choice, sizes) = Default::default();
        Coordinator {
            client,
            members,
            mirrors: None,
            borrowed: Vec::new(),
            has_met_bad_disk: false,
            passed_over: BTreeSet::new(),
            dismissed: Vec::new(),
            has_swept_unserved: false,
            formers,
            left_behind: Vec::new(),
            keeper,
            leader,
            machines,
            berths: BTreeMap::new(),
            left_out,
            out,
            leaving: BTreeSet::new(),
            suspects: BTreeSet::new(),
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

    /// For an epoch in which no thread will run. The record is to name just these mirrors again.
    pub fn return_to_mirrors(&mut self, roll: &BTreeSet<Identity>) {
        self.leader.absent_mirrors = roll - &self.leader.holders();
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

    fn glancing(&self) -> Client {
        let mut client = self.client.clone();
        client.patience = client.patience.min(GLANCE);
        client
    }

    /// What this store is known to hold of the committed checkpoint.
    pub fn committed_bytes(&self, member: &Member) -> u64 {
        let sizes = self.sizes.get(&member.store).into_iter().flatten();
        sizes.filter(|(segment, _)| self.leader.kept().contains(segment)).map(|it| it.1).sum()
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

    /// Whether the record names other stores than those in use, and should not.
    pub fn has_new_roll(&self) -> bool {
        self.leader.record().stores() != *self.leader.members() && !self.keeps_rolls()
    }

    /// One machine can commit nothing, so it must not come to be needed in place of the others.
    fn keeps_rolls(&self) -> bool {
        self.is_on_one_machine() && self.leader.record().stores() != *self.leader.members()
    }

    fn choose_mirrors(&mut self, ask: impl Fn(&Member) -> Option<Inventory>) {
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

    /// Fails if the record or a ledger cannot be written, so that an attempt would fail there too.
    pub fn rehearse_commit(&self) -> Result<()> {
        self.keeper.update(|_| ())?;
        let Some(revision) = self.keeper.settled_revision() else { return Ok(()) };
        let answers =
            self.client.everywhere::<()>(&addresses(self.holders()), Routine::Witness(revision));
        Ok(answers.into_iter().collect::<Result<(), _>>()?)
    }

    /// Writes to two machines, or to one if that is all there is.
    pub fn writer(&self, checkpoint: Checkpoint, author: Author) -> Result<Writer> {
        self.writer_at(self.roomy_place(), checkpoint, author)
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

    /// Between commits, two machines are enough to remember how far the job's directory has come.
    /// Call it again after a store has been left out or taken back.
    pub fn keep_witnesses(&self, goes_on: impl Fn() -> bool + Send + 'static) -> Result<()> {
        let second = self.replica_for(0).map(|it| it.1).or(self.in_use().last());
        let (two, choice) = ([self.in_use().next(), second], Arc::downgrade(&self.choice));
        let goes_on = move || choice.strong_count() > 0 && goes_on();
        let stores = two.into_iter().flatten().map(|member| member.address.clone()).collect();
        witness::keep_reporting(self.client.clone(), self.keeper.clone(), stores, goes_on)
    }

    /// The members' stores and the mirrors, but for those that are left out.
    fn ours(&self) -> impl Iterator<Item = &Member> {
        let mirrors = self.mirrors.iter().flat_map(Mirrors::offered);
        self.in_use().chain(mirrors.filter(|it| !self.is_left_out(it)))
    }

    fn reachable(&self) -> impl Iterator<Item = &Member> {
        self.ours().chain(&self.formers)
    }

    pub(super) fn holders(&self) -> impl Iterator<Item = &Member> {
        self.in_use().chain(self.mirrors.iter().flat_map(Mirrors::chosen))
    }
}

fn addresses<'a>(stores: impl IntoIterator<Item = &'a Member>) -> Vec<&'a str> {
    stores.into_iter().map(|store| &*store.address).collect()
}
