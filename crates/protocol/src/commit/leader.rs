//! The launcher's side of one epoch.

use std::collections::BTreeSet;
use std::mem;

use tessellate_types::{Author, Checkpoint, Segment};

use super::copies::{dispersals, errands, machines};
use super::surplus::surplus;
use super::{Copies, Errand, Mark, Record, Roll, Saved, Shelves, Sweep};

/// Decides what is written where, and in which order, for one epoch.
///
/// Begin a task with [`open`](Leader::open), [`commit`](Leader::commit), [`mend`](Leader::mend),
/// [`trim`](Leader::trim) or [`renew`](Leader::renew). Each returns a [`Step`]. Carry it out and give its [`Outcome`] to
/// [`advance`](Leader::advance), until that says `Done` or fails. A step that seemed to fail may still
/// take effect at any time.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leader<Store: Ord, Block> {
    /// As last swapped, but with the roll of each swap that has been tried since.
    record: Record<Store, Block>,
    members: Roll<Store>,
    /// Set if the members count as one machine, and these as another.
    mirrors: Option<Roll<Store>>,
    /// The record names these too, so that a salvage asks them. They are sent nothing.
    pub absent_mirrors: Roll<Store>,
    /// What the record's checkpoint is made of.
    kept: BTreeSet<Segment>,
    /// What failed commits are made of. A mark may point to one, so it must stay whole.
    doubtful: BTreeSet<Segment>,
    /// An order to delete these may still be on its way.
    condemned: Copies<Store>,
    /// Whether a survey has found all that is kept on two of the members' machines.
    is_secure: bool,
    /// Whether the marks point to a copy of the record that lists former rolls.
    has_stale_marks: bool,
    /// Whether the last swap may yet take effect. Only a later checkpoint's outranks it.
    has_stray_swap: bool,
    task: Option<Task<Store, Block>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Task<Store, Block> {
    kind: Kind,
    saved: Option<Saved<Block>>,
    needs: BTreeSet<Segment>,
    /// The copy of the record that the marks will point to.
    published: Option<Block>,
    has_copied: bool,
    discards: Copies<Store>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Kind {
    Open {
        keeps_rolls: bool,
    },
    Commit,
    Mend,
    Trim,
    /// With the number of its marks.
    Renew(Checkpoint),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Step<Store: Ord, Block> {
    /// Write this under that number, to two members on different machines if there are two.
    Publish(Checkpoint, Record<Store, Block>),
    /// Ask the members, and any former ones that can be reached, what they have.
    Survey,
    Copy(Vec<Errand<Store>>),
    /// Have each store delete those. No request may be sent twice.
    Discard(Copies<Store>),
    Mark(Roll<Store>, Mark<Block>),
    /// Make this the record, if the one there [admits](Record::admits) it.
    Swap(Record<Store, Block>),
    Done,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Outcome<Store, Block> {
    Published(Block, Segment),
    Surveyed(Shelves<Store>),
    /// Or tried to. Only the next survey is believed.
    Copied,
    /// By these stores.
    Discarded(Roll<Store>),
    /// Likewise.
    Marked(Roll<Store>),
    Swapped,
    Failed,
    /// Some store, even one that could be done without, knows of a newer epoch.
    Refused,
}

/// Why a task was given up. The epoch can go on, unless it was being opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Setback {
    StepFailed,
    NoCopy(Segment),
    /// Something is not on two machines, and could not be put there.
    TooFewCopies,
    MemberUnmarked,
    /// Fewer than half of the former members could be fenced.
    NoQuorum,
    /// The epoch is over. A disk may have forgotten a rival's fence, so no quorum outweighs this.
    Deposed,
}

type Next<Store, Block> = Result<Step<Store, Block>, Setback>;

impl<Store: Ord + Clone, Block: Copy> Leader<Store, Block> {
    /// For whoever swapped `record` in. `needs` is what its checkpoint is made of.
    pub fn new(
        record: Record<Store, Block>,
        members: Roll<Store>,
        needs: BTreeSet<Segment>,
    ) -> Self {
        Leader {
            record,
            members,
            mirrors: None,
            absent_mirrors: Roll::new(),
            kept: needs,
            doubtful: BTreeSet::new(),
            condemned: Copies::new(),
            is_secure: false,
            has_stale_marks: false,
            has_stray_swap: false,
            task: None,
        }
    }

    pub fn record(&self) -> &Record<Store, Block> {
        &self.record
    }

    pub fn members(&self) -> &Roll<Store> {
        &self.members
    }

    /// From now on, a commit needs one copy of everything among the members and one among these.
    pub fn use_mirrors(&mut self, mirrors: Roll<Store>) {
        assert!(self.task.is_none(), "other mirrors in the middle of a task");
        self.mirrors = Some(mirrors);
    }

    /// Leaves failing stores out, or takes mended ones back. Copies count only on these from now on,
    /// and they become the record's roll with the next commit or renewal. Fence a new one first, or an
    /// older epoch's dismissal could empty it after it has been counted.
    pub fn use_members(&mut self, members: Roll<Store>) {
        assert!(self.task.is_none(), "other members in the middle of a task");
        self.is_secure &= self.members.is_subset(&members);
        self.members = members;
    }

    /// What the record's checkpoint is made of.
    pub fn kept(&self) -> &BTreeSet<Segment> {
        &self.kept
    }

    /// The members and the mirrors.
    pub fn holders(&self) -> Roll<Store> {
        self.members.iter().chain(self.mirrors.iter().flatten()).cloned().collect()
    }

    pub fn has_doubts(&self) -> bool {
        !self.doubtful.is_empty()
    }

    /// Fences older epochs, and marks the record's checkpoint again so that it outranks any that
    /// they had begun to mark. Until it is done, no epoch but the first may run threads or sweep.
    /// It may restore once only the swap is left.
    ///
    /// Members that can commit nothing need not become the roll. With `keeps_rolls` they do not, so
    /// the others can go on without them.
    pub fn open(&mut self, keeps_rolls: bool) -> Step<Store, Block> {
        self.begin(Kind::Open { keeps_rolls }, self.record.saved, self.kept.clone());
        Step::Publish(self.number(), self.proposal())
    }

    /// Once it is done the checkpoint may be confirmed, and its output released.
    pub fn commit(&mut self, saved: Saved<Block>, needs: BTreeSet<Segment>) -> Step<Store, Block> {
        assert!(saved.checkpoint > self.record.checkpoint(), "checkpoints are numbered in order");
        // A sweep that is still on its way could take anything else.
        let is_new =
            |it: &Segment| (it.epoch, it.checkpoint) == (self.record.epoch, saved.checkpoint);
        assert!(needs.difference(&self.kept).all(is_new), "it builds on an uncommitted checkpoint");
        self.begin(Kind::Commit, Some(saved), needs);
        Step::Publish(self.number(), self.proposal())
    }

    /// Whether a successor or a salvage would ask for former members, and a renewal can end that.
    pub fn wants_renewal(&self) -> bool {
        let has_new_roll = !self.record.rolls.iter().eq([&self.members]);
        (has_new_roll || self.has_stale_marks)
            && !self.has_stray_swap
            && self.record.saved.is_some()
    }

    /// Commits the record's checkpoint again, which needs no cut. The first renewal drops the former
    /// rolls from the record, and the second from its copy. Each uses up the number of an `attempt`.
    pub fn renew(&mut self, attempt: Checkpoint) -> Step<Store, Block> {
        assert!(
            self.wants_renewal() && attempt > self.record.checkpoint(),
            "a renewal out of turn"
        );
        let needs = self.kept.iter().copied().filter(|it| it.author != Author::Record).collect();
        self.begin(Kind::Renew(attempt), self.record.saved, needs);
        Step::Publish(self.number(), self.proposal())
    }

    /// Makes lost copies again.
    pub fn mend(&mut self) -> Step<Store, Block> {
        self.begin(Kind::Mend, self.record.saved, self.kept.clone());
        Step::Survey
    }

    /// Deletes third copies. A store that comes back has those of all that was copied again without it.
    pub fn trim(&mut self) -> Step<Store, Block> {
        self.begin(Kind::Trim, self.record.saved, self.kept.clone());
        Step::Survey
    }

    /// What the members and mirrors may delete, once no attempt up to `through` is under way.
    pub fn sweep(&self, through: Checkpoint) -> Sweep {
        assert!(self.task.is_none(), "a sweep in the middle of a task");
        Sweep { epoch: self.record.epoch, through, keep: &self.kept | &self.doubtful }
    }

    /// What former members may delete: everything, but only once the members can do without them.
    /// It may arrive late, so a store that is then used in this epoch must be [distrusted](Leader::distrust).
    pub fn dismissal(&self) -> Option<Sweep> {
        let (epoch, through) = (self.record.epoch, Checkpoint(0));
        self.is_secure.then(|| Sweep { epoch, through, keep: BTreeSet::new() })
    }

    /// For a store that may have been sent the dismissal. Only what is written from now on counts there.
    pub fn distrust(&mut self, store: Store) {
        self.condemned.insert(store, self.kept.clone());
    }

    pub fn advance(&mut self, outcome: Outcome<Store, Block>) -> Next<Store, Block> {
        let next = match outcome {
            Outcome::Published(block, segment) => Ok(self.on_published(block, segment)),
            Outcome::Surveyed(shelves) => self.on_surveyed(shelves),
            Outcome::Copied => Ok(Step::Survey),
            Outcome::Discarded(stores) => Ok(self.on_discarded(&stores)),
            Outcome::Marked(stores) => self.on_marked(&stores),
            Outcome::Swapped => Ok(self.on_swapped()),
            Outcome::Failed => Err(Setback::StepFailed),
            Outcome::Refused => Err(Setback::Deposed),
        };
        if matches!(next, Ok(Step::Done) | Err(_)) {
            self.task = None;
        }
        next
    }

    fn begin(&mut self, kind: Kind, saved: Option<Saved<Block>>, needs: BTreeSet<Segment>) {
        let discards = Copies::new();
        let task = Task { kind, saved, needs, published: None, has_copied: false, discards };
        assert!(self.task.replace(task).is_none(), "two tasks at once");
    }

    fn task(&mut self) -> &mut Task<Store, Block> {
        self.task.as_mut().expect("an outcome follows a step")
    }

    fn number(&mut self) -> Checkpoint {
        match self.task().kind {
            Kind::Renew(attempt) => attempt,
            Kind::Open { .. } | Kind::Commit | Kind::Mend | Kind::Trim => {
                self.proposal().checkpoint()
            }
        }
    }

    fn new_roll(&mut self) -> Option<Roll<Store>> {
        (self.task().kind != Kind::Open { keeps_rolls: true }).then(|| self.members.clone())
    }

    /// It lists the former rolls too. Until the swap, a successor will mark only half of those.
    fn proposal(&mut self) -> Record<Store, Block> {
        let mut rolls = self.record.rolls.clone();
        rolls.extend(self.new_roll());
        let alone = self.new_roll().is_none().then_some(&self.members);
        let mirrors = self
            .mirrors
            .as_ref()
            .or(alone)
            .into_iter()
            .flatten()
            .chain(&self.absent_mirrors)
            .cloned()
            .collect();
        Record { epoch: self.record.epoch, rolls, mirrors, saved: self.task().saved }
    }

    fn on_published(&mut self, block: Block, segment: Segment) -> Step<Store, Block> {
        let task = self.task();
        task.published = Some(block);
        task.needs.insert(segment);
        // An opening confirms nothing new, so threads need not wait for copies to be made.
        if matches!(task.kind, Kind::Open { .. }) { self.mark() } else { Step::Survey }
    }

    fn on_surveyed(&mut self, mut shelves: Shelves<Store>) -> Next<Store, Block> {
        if let Some(mirrors) = &self.mirrors {
            shelves.iter_mut().for_each(|(store, it)| it.machine = mirrors.contains(store).into());
        }
        for (store, condemned) in &self.condemned {
            let shelf = shelves.get_mut(store).into_iter();
            shelf.for_each(|it| it.segments.retain(|segment, _| !condemned.contains(segment)));
        }
        let holders = self.holders();
        let task = self.task.as_mut().expect("an outcome follows a step");
        if task.kind == Kind::Trim {
            task.discards = surplus(&task.needs, &holders, &shelves);
            let has_any = !task.discards.is_empty();
            return Ok(if has_any { Step::Discard(task.discards.clone()) } else { Step::Done });
        }
        let is_in_vain = |errand: &Errand<Store>| {
            self.condemned.get(&errand.to).is_some_and(|it| it.contains(&errand.segment))
        };
        if task.kind == Kind::Mend && !task.has_copied {
            // One segment that is gone must not leave the others with one copy.
            let listed = shelves.values().flat_map(|it| it.segments.keys());
            let held = listed.filter(|it| task.needs.contains(it)).copied().collect();
            let mut errands = errands(&held, &holders, &shelves)?;
            if errands.is_empty() && self.mirrors.is_none() {
                errands = dispersals(&held, &holders, &shelves);
            }
            errands.retain(|it| !is_in_vain(it));
            task.has_copied = !errands.is_empty();
            if task.has_copied {
                return Ok(Step::Copy(errands));
            }
        }
        let errands = errands(&task.needs, &holders, &shelves)?;
        if let Some(errand) = errands.iter().find(|it| is_in_vain(it)) {
            return Err(Setback::NoCopy(errand.segment));
        }
        match (task.kind, machines(&holders, &shelves)) {
            (_, 0) | (Kind::Commit, 1) => Err(Setback::TooFewCopies),
            (Kind::Mend, machines) if errands.is_empty() => {
                self.is_secure = machines > 1;
                Ok(Step::Done)
            }
            _ if errands.is_empty() => Ok(self.mark()),
            _ if mem::replace(&mut task.has_copied, true) => Err(Setback::TooFewCopies),
            _ => Ok(Step::Copy(errands)),
        }
    }

    fn on_discarded(&mut self, answered: &Roll<Store>) -> Step<Store, Block> {
        for (store, segments) in mem::take(&mut self.task().discards) {
            if !answered.contains(&store) {
                self.condemned.entry(store).or_default().extend(segments);
            }
        }
        Step::Done
    }

    fn mark(&mut self) -> Step<Store, Block> {
        let (proposal, task) = (self.proposal(), self.task().clone());
        self.doubtful.extend(task.needs);
        let manifest = task.published.expect("the record is published first");
        let mark = Mark { epoch: proposal.epoch, checkpoint: self.number(), manifest };
        Step::Mark(&proposal.stores() | &(&proposal.mirrors | &self.record.mirrors), mark)
    }

    fn on_marked(&mut self, stores: &Roll<Store>) -> Next<Store, Block> {
        if !self.holders().is_subset(stores) {
            return Err(Setback::MemberUnmarked);
        }
        if !self.record.has_half_in(stores) {
            return Err(Setback::NoQuorum);
        }
        // A swap that seems to fail may yet give a successor this roll, so later marks must name it.
        self.record.rolls = self.proposal().rolls;
        self.has_stray_swap = true;
        Ok(Step::Swap(self.next_record()))
    }

    fn next_record(&mut self) -> Record<Store, Block> {
        match self.new_roll() {
            Some(roll) => Record { rolls: [roll].into(), ..self.proposal() },
            None => self.proposal(),
        }
    }

    fn on_swapped(&mut self) -> Step<Store, Block> {
        (self.has_stale_marks, self.has_stray_swap) = (self.proposal().rolls.len() > 1, false);
        self.record = self.next_record();
        self.kept = mem::take(&mut self.task().needs);
        self.doubtful.clear();
        self.condemned.values_mut().for_each(|it| it.retain(|segment| self.kept.contains(segment)));
        self.condemned.retain(|_, it| !it.is_empty());
        self.is_secure |= self.task().kind == Kind::Commit;
        Step::Done
    }
}
