//! Checkpoint rounds: the launcher's steps, and each node's part in them.
//!
//! An answer reaches the launcher at once, since the next step can be delayed just as well.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tessellate_protocol::coherence::{Bases, ExtentSnapshot};
use tessellate_types::{Extent, NodeId, Region};

use super::node::Node;
use super::page::Content;
use super::remains::Recovery;
use super::thread::{State, Thread};
use super::{Disturbance, Event, Memo, Step};
use crate::coverage::Mark;
use crate::oracle::{Oracle, require};

/// How a round ends.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Fate {
    /// Threads resume without a cut.
    GivenUp,
    /// It is saved, and then thrown away.
    Uncommitted,
    Committed,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Order {
    Stop,
    Settle,
    Cut,
    Resume,
}

/// What one node saved.
pub type SavedPages = BTreeMap<Extent, Content>;

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Image {
    /// The round's place in the plan.
    pub round: usize,
    pub parts: BTreeMap<NodeId, SavedPages>,
    pub regions: BTreeMap<NodeId, Vec<Region>>,
    pub threads: Vec<Thread>,
    /// The truth at the moment of the cut. The nodes never see it.
    pub truth: Oracle,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Launcher {
    /// The round that is under way, or comes next.
    pub round: usize,
    pub crashes: usize,
    /// The step that some nodes have yet to answer, and how many.
    awaited: Option<(Order, u16)>,
    saving: Option<Image>,
    pub committed: Option<Memo<Image>>,
    pub recovery: Option<Recovery>,
}

/// A node's progress through a round.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Checkpointer {
    inbox: VecDeque<Order>,
    unanswered: Option<Order>,
    pub refusing_offers: bool,
    pub has_cut: bool,
    snapshots: Vec<ExtentSnapshot>,
    /// The snapshots that the background saver has yet to reach.
    unvisited: BTreeSet<Extent>,
    /// Each part comes with the round whose segments it needs.
    pub bases: Bases<usize, (usize, SavedPages)>,
}

impl Launcher {
    pub fn is_idle(&self) -> bool {
        self.awaited.is_none() && self.saving.is_none()
    }
}

impl Step<'_> {
    pub(super) fn plan_round(&mut self) {
        if self.launcher.round < self.plan.rounds.len() {
            self.driver.post(Event::Disturb(Disturbance::Checkpoint));
        }
    }

    pub(super) fn begin_round(&mut self) {
        self.order(Order::Stop);
    }

    fn order(&mut self, order: Order) {
        self.launcher.awaited = (order != Order::Resume).then_some((order, self.node_count()));
        for node in NodeId::all(self.node_count()) {
            self.nodes[node.index()].checkpointer.inbox.push_back(order);
            self.driver.post(Event::Order(node));
        }
    }

    pub(super) fn take_order(&mut self, me: NodeId) {
        let Node { checkpointer, memory, .. } = &mut *self.nodes[me.index()];
        let order = checkpointer.inbox.pop_front().expect("each order has its event");
        checkpointer.unanswered = (order != Order::Resume).then_some(order);
        memory.halted = order != Order::Resume;
        checkpointer.refusing_offers = matches!(order, Order::Settle | Order::Cut);
        memory.may_overdraw = checkpointer.refusing_offers;
        match order {
            Order::Stop => self.threads_on(me).into_iter().for_each(|id| self.interrupt(id)),
            Order::Settle => {}
            Order::Cut => self.cut(me),
            Order::Resume => {
                self.with_keeper(me, |keeper, _, _| keeper.resume());
                self.threads_on(me).into_iter().for_each(|id| self.unpark(id));
            }
        }
    }

    /// Answers the launcher at the first moment that the worker's own test would allow.
    pub(super) fn answer_if_ready(&mut self, me: NodeId) {
        let Some(order) = self.nodes[me.index()].checkpointer.unanswered else { return };
        let is_whole = order == Order::Settle
            && self.with_keeper(me, |keeper, _, post| keeper.suspend(post))
            && self.join_for_cut(me);
        let Node { pager, authority, .. } = &*self.nodes[me.index()];
        let settled = is_whole
            && pager.protocol.awaits_nothing()
            && authority.iter().all(|it| it.is_settled());
        let parked = |id: &usize| self.threads[*id].state == State::Parked;
        if (order == Order::Settle && !settled) || !self.threads_on(me).iter().all(parked) {
            return;
        }
        self.nodes[me.index()].checkpointer.unanswered = None;
        let (_, left) = self.launcher.awaited.as_mut().expect("an answer follows an order");
        *left -= 1;
        if *left == 0 {
            self.on_all_answered(order);
        }
    }

    fn on_all_answered(&mut self, order: Order) {
        match (order, self.plan.rounds[self.launcher.round]) {
            (Order::Stop, _) => self.order(Order::Settle),
            (Order::Settle, Fate::GivenUp) => {
                self.driver.note(Mark::RoundGivenUp);
                self.order(Order::Resume);
                self.end_round();
            }
            (Order::Settle, _) => {
                self.launcher.saving = Some(Image {
                    round: self.launcher.round,
                    parts: BTreeMap::new(),
                    regions: BTreeMap::new(),
                    threads: self.threads.to_vec(),
                    truth: self.oracle.at_cut(),
                });
                self.order(Order::Cut);
            }
            _ => {
                self.order(Order::Resume);
                self.commit_if_saved();
            }
        }
    }

    fn cut(&mut self, me: NodeId) {
        let base = self.launcher.committed.as_ref().map(|image| image.round);
        let Node { checkpointer, pager, memory, claims, authority, .. } =
            &mut *self.nodes[me.index()];
        self.driver.note_if(!pager.protocol.is_settled(), Mark::CutBeforeDone);
        self.driver.note_if(!claims.is_empty(), Mark::CutDuringHold);

        let (part, is_last_cut) = checkpointer.bases.on_cut(base).unzip();
        let (round, kept) = part.cloned().unzip();
        let (mut kept, is_last_cut) = (kept.unwrap_or_default(), is_last_cut == Some(true));
        require!(self.oracle, round.is_none() || round == base, "{me} builds on what is not kept");
        // With an older base the worker compares each copy's sums, which comes to the same as saving it.
        self.driver.note_if(!kept.is_empty() && !is_last_cut, Mark::OlderBaseUsed);
        kept.retain(|_, _| is_last_cut);
        // The worker forgets the chunks of segments that are mostly dead.
        kept.retain(|_, _| self.driver.pick(4) < 3);

        checkpointer.has_cut = true;
        checkpointer.snapshots = pager.protocol.cut(
            |extent| kept.contains_key(&extent),
            |extent| memory.protect_all(self.oracle, extent),
        );
        let changed = checkpointer.snapshots.iter().filter(|snapshot| !snapshot.unchanged);
        checkpointer.unvisited = changed.map(|snapshot| snapshot.extent).collect();
        checkpointer
            .unvisited
            .iter()
            .for_each(|extent| self.driver.post(Event::Preserve(me, *extent)));
        kept.retain(|extent, _| {
            checkpointer.snapshots.iter().any(|p| p.unchanged && p.extent == *extent)
        });
        self.driver.note_if(!kept.is_empty(), Mark::SnapshotReused);
        memory.saving = Some(kept);

        let regions = authority.iter().flat_map(|authority| authority.save().0).collect();
        self.image().regions.insert(me, regions);
        self.note_moment(me, "round");
        self.report_if_saved(me);
    }

    /// The background saver reaches an extent.
    pub(super) fn preserve(&mut self, me: NodeId, extent: Extent) {
        let Node { checkpointer, memory, .. } = &mut *self.nodes[me.index()];
        checkpointer.unvisited.remove(&extent);
        let early = memory.saving.as_ref().is_some_and(|part| part.contains_key(&extent));
        self.driver.note_if(early, Mark::PreservedBeforeChange);
        self.call(me, &[extent], |shard, host| shard.preserve(host, extent));
        self.report_if_saved(me);
    }

    fn report_if_saved(&mut self, me: NodeId) {
        let Node { checkpointer, memory, .. } = &mut *self.nodes[me.index()];
        if !checkpointer.unvisited.is_empty() {
            return;
        }
        let part = memory.saving.take().expect("a part is reported once");
        let saved = part.iter().map(|(extent, content)| (*extent, super::page::slots(content)));
        let promised =
            checkpointer.snapshots.drain(..).map(|snapshot| (snapshot.extent, snapshot.pages));
        require!(self.oracle, saved.eq(promised), "{me} did not save the snapshots that it cut");
        checkpointer.bases.on_saved(self.launcher.round, (self.launcher.round, part.clone()));
        self.image().parts.insert(me, part);
        self.commit_if_saved();
    }

    fn commit_if_saved(&mut self) {
        if self.launcher.awaited.is_some() || self.image().parts.len() < self.nodes.len() {
            return;
        }
        let mut image = self.launcher.saving.take().expect("a cut is being saved");
        if let Err(violation) = image.truth.check_checkpoint(image.parts.values()) {
            self.oracle.fail(violation);
        }
        if self.plan.rounds[image.round] == Fate::Committed {
            self.driver.note(Mark::Committed);
            if self.launcher.committed.replace(Memo::new(image)).is_none() {
                self.plan_crash();
            }
        }
        self.end_round();
    }

    fn end_round(&mut self) {
        self.launcher.round += 1;
        self.plan_round();
    }

    fn image(&mut self) -> &mut Image {
        self.launcher.saving.as_mut().expect("a cut is being saved")
    }
}
