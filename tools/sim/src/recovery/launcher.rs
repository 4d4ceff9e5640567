//! Drives a `Leader` or a `Salvage` as the real launcher does, but one request at a time.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use tessellate_protocol::commit::{
    Leader, Outcome, Salvage, SalvageStep, Saved, Setback, Shelf, Step,
};
use tessellate_types::{Author, Checkpoint, JobId, Segment};

use super::history::{History, State, state_of};
use super::stores::{Disk, Request, Stores};
use super::world::memberships;
use super::{Bug, Roll, Store};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Launcher {
    role: Role,
    /// What is left of the current step, and the answers so far.
    pub requests: VecDeque<Request>,
    answers: BTreeMap<Store, Option<Disk>>,
    has_failed: bool,
    pub was_refused: bool,
    pub cut_off_from: Option<Store>,
    floor: State,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Leading(Box<Epoch>),
    Salvaging(Box<Salvage<Store, Segment>>),
    Gone,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Epoch {
    leader: Leader<Store, Segment>,
    /// Those of its nodes, whether or not they are left out.
    stores: Roll,
    /// It has one node, and has dismissed nobody, so it may borrow the store of one that is to join.
    may_borrow: bool,
    borrowed: Roll,
    has_dismissed: bool,
    /// Which copies go is policy, so the stores' room changes with each.
    trims: u8,
    directory: usize,
    task: Task,
    step: Step<Store, Segment>,
    /// The last checkpoint that was cut or restored.
    memory: State,
    attempt: Checkpoint,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Task {
    Open,
    Mend,
    Save,
    Commit,
    Renew,
    Trim,
    Sweep,
}

/// The rest of the world.
pub struct Around<'a> {
    pub stores: &'a mut Stores,
    pub history: &'a mut History,
    pub bug: Option<Bug>,
}

impl Launcher {
    /// For one that has just swapped in the directory's record.
    pub fn lead(
        directory: usize,
        members: Roll,
        keeps_rolls: bool,
        around: &mut Around,
    ) -> Launcher {
        let record = around.stores.directories[directory].clone();
        let (memory, attempt, is_first) =
            (state_of(&record), record.checkpoint(), record.epoch.0 == 0);
        let (mirrors, members) = members.into_iter().partition(|&it| around.stores.is_mirror(it));
        let mut leader = Leader::new(record, members, around.history.needs(memory));
        if around.stores.first_mirror.is_some() {
            leader.use_mirrors(mirrors);
        }
        let stores = leader.members().clone();
        let mut epoch = Epoch {
            leader,
            borrowed: Roll::new(),
            has_dismissed: false,
            trims: 0,
            may_borrow: stores.len() == 1 && around.stores.first_mirror.is_none(),
            stores,
            directory,
            task: Task::Sweep,
            step: Step::Done,
            memory,
            attempt,
        };
        let mut requests = Vec::new();
        if !is_first && around.bug == Some(Bug::NoOpening) {
            requests = epoch.sweep(around);
        } else if !is_first {
            let step = epoch.leader.open(keeps_rolls);
            requests = epoch.begin(Task::Open, step, around);
        }
        Launcher::new(Role::Leading(epoch.into()), requests, around)
    }

    pub fn salvage(stores: Roll, has_users_word: bool, around: &mut Around) -> Launcher {
        let mut salvage = Salvage::new(stores);
        if has_users_word || around.bug == Some(Bug::TrustsMajority) {
            salvage.trust_majority();
        }
        if around.stores.is_directory_lost && around.history.confirmed.is_some() {
            salvage.trust_mirrors();
        }
        let mut launcher = Launcher::new(Role::Salvaging(salvage.into()), vec![], around);
        launcher.conclude(around);
        launcher
    }

    pub fn is_marking(&self) -> bool {
        matches!(self.requests.front(), Some(Request::Mark(..)))
    }

    fn new(role: Role, requests: Vec<Request>, around: &Around) -> Launcher {
        let (requests, floor) = (requests.into(), around.history.confirmed);
        Launcher {
            role,
            requests,
            answers: [].into(),
            has_failed: false,
            was_refused: false,
            cut_off_from: None,
            floor,
        }
    }

    pub fn can_cut(&self) -> bool {
        matches!(self.role, Role::Leading(_)) && self.requests.is_empty()
    }

    pub fn cut(&mut self, around: &mut Around) {
        let Role::Leading(epoch) = &mut self.role else { unreachable!("only leaders cut") };
        epoch.attempt.0 += 1;
        let part = epoch.segment(Author::Files);
        around.history.ran(epoch.memory.replace(part), state_of(epoch.leader.record()), part);
        epoch.task = Task::Save;
        self.requests = epoch.put_twice(part).into();
    }

    pub fn can_renew(&self) -> bool {
        self.can_cut() && matches!(&self.role, Role::Leading(it) if it.leader.wants_renewal())
    }

    pub fn renew(&mut self, around: &mut Around) {
        let Role::Leading(epoch) = &mut self.role else { unreachable!("only leaders renew") };
        epoch.attempt.0 += 1;
        let step = epoch.leader.renew(epoch.attempt);
        self.requests = epoch.begin(Task::Renew, step, around).into();
    }

    pub fn trim(&mut self, around: &mut Around) {
        let Role::Leading(epoch) = &mut self.role else { unreachable!("only leaders trim") };
        epoch.trims += 1;
        let step = epoch.leader.trim();
        self.requests = epoch.begin(Task::Trim, step, around).into();
    }

    /// Which stores are left out is policy, so every choice of two or more is tried.
    pub fn other_rolls(&self, all: &Roll, lacks_room: bool) -> Vec<Roll> {
        let Role::Leading(epoch) = &self.role else { return Vec::new() };
        let is_other = |it: &Roll| self.can_cut() && it.len() > 1 && it != epoch.leader.members();
        memberships(if epoch.may_borrow || lacks_room { all } else { &epoch.stores }, None)
            .filter(is_other)
            .collect()
    }

    pub fn use_stores(&mut self, stores: Roll, around: &mut Around) {
        let Role::Leading(epoch) = &mut self.role else { unreachable!("only leaders choose") };
        let fence = |&it| around.stores.serve(&Request::Fence(it, epoch.leader.record().epoch));
        let mut fenced = stores.difference(epoch.leader.members()).map(fence);
        if around.bug != Some(Bug::UsesUnfenced) && fenced.any(|it| it.is_none()) {
            return;
        }
        if epoch.has_dismissed && around.bug != Some(Bug::TrustsDismissed) {
            (&stores - &epoch.stores).into_iter().for_each(|it| epoch.leader.distrust(it));
        }
        epoch.borrowed.extend(&stores - &epoch.stores);
        epoch.stores.extend(&stores);
        epoch.leader.use_members(stores);
        let step = epoch.leader.mend();
        self.requests = epoch.begin(Task::Mend, step, around).into();
    }

    /// Takes the answer to the first request, which is `None` if there was none in time.
    pub fn hear(&mut self, answer: Option<Disk>, around: &mut Around) {
        let request = self.requests.pop_front().expect("it asked");
        self.has_failed |= answer.is_none();
        self.answers.extend(request.store().map(|store| (store, answer)));
        if self.requests.is_empty() {
            self.conclude(around);
        }
    }

    fn conclude(&mut self, around: &mut Around) {
        let (answers, has_failed) = (mem::take(&mut self.answers), mem::take(&mut self.has_failed));
        let next = match &mut self.role {
            Role::Leading(epoch) if self.was_refused => {
                epoch.follow(Outcome::Refused, self.floor, around)
            }
            Role::Leading(epoch) => epoch.conclude(answers, has_failed, self.floor, around),
            Role::Salvaging(salvage) => {
                go_on_salvaging(salvage, answers, self.cut_off_from, self.floor, around)
            }
            Role::Gone => unreachable!("it asks nothing"),
        };
        match next {
            Some(requests) => self.requests = requests.into(),
            None => (self.role, self.cut_off_from, self.floor) = (Role::Gone, None, None),
        }
    }
}

impl Epoch {
    /// The next requests, or `None` if the launcher gives up.
    fn conclude(
        &mut self,
        answers: BTreeMap<Store, Option<Disk>>,
        has_failed: bool,
        floor: State,
        around: &mut Around,
    ) -> Option<Vec<Request>> {
        match self.task {
            Task::Sweep => return Some(Vec::new()),
            Task::Save if has_failed => return Some(self.sweep(around)),
            Task::Save => {
                let saved = Saved { checkpoint: self.attempt, manifest: self.memory? };
                let step = self.leader.commit(saved, around.history.needs(self.memory));
                return Some(self.begin(Task::Commit, step, around));
            }
            _ => {}
        }
        self.follow(self.outcome(answers, has_failed, around.bug), floor, around)
    }

    fn follow(
        &mut self,
        outcome: Outcome<Store, Segment>,
        floor: State,
        around: &mut Around,
    ) -> Option<Vec<Request>> {
        match (self.leader.advance(outcome), self.task) {
            (Err(Setback::Deposed), _) | (Err(_), Task::Open) => None,
            (Ok(Step::Done), Task::Open) => {
                around.history.restore(self.memory, floor);
                let step = self.leader.mend();
                Some(self.begin(Task::Mend, step, around))
            }
            (Ok(Step::Done), Task::Commit) => {
                around.history.confirm(self.memory);
                Some(self.sweep(around))
            }
            (Ok(Step::Done) | Err(_), _) => Some(self.sweep(around)),
            (Ok(step @ Step::Swap(_)), Task::Open)
                if around.stores.directories[self.directory].epoch
                    == self.leader.record().epoch =>
            {
                // A launcher on new nodes restores first, once the record has shown that it still leads.
                around.history.restore(self.memory, floor);
                Some(self.begin(Task::Open, step, around))
            }
            (Ok(step), task) => Some(self.begin(task, step, around)),
        }
    }

    fn outcome(
        &self,
        answers: BTreeMap<Store, Option<Disk>>,
        has_failed: bool,
        bug: Option<Bug>,
    ) -> Outcome<Store, Segment> {
        let answered = answers.into_iter().filter_map(|(store, disk)| Some((store, disk?)));
        let shelf = |(store, disk): (Store, Disk)| {
            let segments = disk.segments.into_iter().map(|segment| (segment, 0)).collect();
            let room_bytes = ((store + self.trims) % 3).into();
            (store, Shelf { machine: store.into(), segments, room_bytes, ..Shelf::default() })
        };
        let published = self.segment(Author::Record);
        match &self.step {
            Step::Publish(..) | Step::Swap(_) if has_failed => Outcome::Failed,
            Step::Publish(..) => Outcome::Published(published, published),
            Step::Swap(_) => Outcome::Swapped,
            Step::Survey => Outcome::Surveyed(answered.map(shelf).collect()),
            Step::Copy(_) => Outcome::Copied,
            Step::Discard(all) if bug == Some(Bug::DiscardsUnheard) => {
                Outcome::Discarded(all.keys().copied().collect())
            }
            Step::Discard(_) => Outcome::Discarded(answered.map(|(store, _)| store).collect()),
            Step::Mark(all, _) if bug == Some(Bug::MarksUnheard) => Outcome::Marked(all.clone()),
            Step::Mark(..) => Outcome::Marked(answered.map(|(store, _)| store).collect()),
            Step::Done => unreachable!("nothing was asked"),
        }
    }

    fn begin(
        &mut self,
        task: Task,
        step: Step<Store, Segment>,
        around: &mut Around,
    ) -> Vec<Request> {
        (self.task, self.step) = (task, step.clone());
        let (by, is_asked) = (self.leader.record().epoch, |&it: &Store| !self.is_left_out(it));
        match step {
            Step::Publish(_, record) => {
                around.stores.published.insert(self.segment(Author::Record), record);
                self.put_twice(self.segment(Author::Record))
            }
            Step::Survey => (0..around.stores.disks.len() as Store)
                .filter(is_asked)
                .map(Request::List)
                .collect(),
            Step::Copy(errands) => (errands.into_iter())
                .map(|it| Request::Copy { from: it.from, to: it.to, segment: it.segment, by })
                .collect(),
            Step::Discard(copies) => {
                copies.into_iter().map(|(store, it)| Request::Discard(store, by, it)).collect()
            }
            Step::Mark(stores, mark) => {
                stores.into_iter().filter(is_asked).map(|it| Request::Mark(it, mark)).collect()
            }
            Step::Swap(record) => vec![Request::Swap(self.directory, record)],
            Step::Done => unreachable!("a task has a step"),
        }
    }

    fn sweep(&mut self, around: &Around) -> Vec<Request> {
        (self.task, self.step) = (Task::Sweep, Step::Done);
        let mut sweep = self.leader.sweep(self.attempt);
        if around.bug == Some(Bug::SweepsFailedCommits) {
            let needs = around.history.needs(state_of(self.leader.record()));
            sweep
                .keep
                .retain(|segment| segment.author == Author::Record || needs.contains(segment));
        }
        self.has_dismissed |= self.leader.dismissal().is_some();
        self.may_borrow &= !self.has_dismissed;
        let order = |store| match self.leader.holders().contains(&store) {
            true if self.borrowed.contains(&store)
                && around.bug == Some(Bug::DismissesBorrowed) =>
            {
                Some(Request::Sweep(store, self.leader.dismissal()?))
            }
            true => Some(Request::Sweep(store, sweep.clone())),
            false if self.is_left_out(store) && around.bug != Some(Bug::DismissesLeftOut) => None,
            false => Some(Request::Sweep(store, self.leader.dismissal()?)),
        };
        (0..around.stores.disks.len() as Store).filter_map(order).collect()
    }

    fn is_left_out(&self, store: Store) -> bool {
        self.stores.contains(&store) && !self.leader.members().contains(&store)
    }

    fn segment(&self, author: Author) -> Segment {
        Segment {
            job: JobId(0),
            epoch: self.leader.record().epoch,
            checkpoint: self.attempt,
            author,
        }
    }

    /// Each attempt uses the next pair of members.
    fn put_twice(&self, segment: Segment) -> Vec<Request> {
        let members = self.leader.members();
        let pair = members.iter().cycle().skip(self.attempt.0 as usize).take(members.len().min(2));
        pair.map(|&store| Request::Put(store, segment)).collect()
    }
}

/// A salvage that succeeds leaves a directory, from which any later launcher may lead.
fn go_on_salvaging(
    salvage: &mut Salvage<Store, Segment>,
    answers: BTreeMap<Store, Option<Disk>>,
    cut_off_from: Option<Store>,
    floor: State,
    around: &mut Around,
) -> Option<Vec<Request>> {
    answers
        .into_iter()
        .for_each(|(store, disk)| salvage.on_ledger(store, disk.map(|it| it.ledger)));
    loop {
        match salvage.step().ok()? {
            SalvageStep::Ask(stores, fence) => {
                let ask =
                    |store| fence.map_or(Request::List(store), |it| Request::Fence(store, it));
                return Some(stores.into_iter().map(ask).collect());
            }
            SalvageStep::Read(mark) => {
                around.stores.holders(mark.manifest).find(|&it| Some(it) != cut_off_from)?;
                salvage.on_record(mark, around.stores.published[&mark.manifest].clone());
            }
            SalvageStep::Done(record) => {
                // The user's state file names the last that was confirmed.
                let rank = |state: State| state.map(|it| (it.epoch, it.checkpoint));
                let is_behind = rank(state_of(&record)) < rank(floor);
                if around.stores.is_directory_lost
                    && is_behind
                    && around.bug != Some(Bug::TrustsOldMirrors)
                {
                    return None;
                }
                around.history.restore(state_of(&record), floor);
                around.stores.directories.push(record);
                return None;
            }
        }
    }
}
