//! A cluster that drives its pagers and protocols as the worker does, one [`Event`] at a time.
//!
//! It is a plain value, with no clock and no randomness: all choices are its [`Driver`]'s.

mod audit;
mod borrowing;
mod event;
mod excerpts;
mod futex;
mod keeping;
mod machine;
mod mapping;
mod memo;
mod moments;
mod node;
pub mod page;
pub mod program;
mod remains;
mod restart;
mod round;
mod split;
mod thread;
mod trap;
mod visit;

use std::collections::BTreeMap;

pub use event::{Disturbance, Driver, Event, Note, ThreadId};
pub use excerpts::Loan;
pub use keeping::Lending;
use machine::{Arbitrary, ModelMachine};
pub use memo::Memo;
use node::Node;
use page::{Content, first_content};
use program::Op;
use restart::Loader;
pub use round::Fate;
use round::Launcher;
use split::Conversion;
use tessellate_lines::Line;
use tessellate_pager::{Actions, Context, Machine, Pager};
use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{
    Action, Body, CENTRAL, Goal, Message, Need, Revocation, Shard,
};
use tessellate_types::{Access, Addr, Extent, FanOut, JobTime, NodeId, Page, PageSet, WINDOW};
use thread::{Thread, owner_of};

use crate::coverage::Mark;
use crate::oracle::{Oracle, require};

type ModelHost<'a, 'b> = tessellate_pager::Driver<'a, ModelMachine<'b>, Arbitrary>;

/// What a cluster is to do.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Plan {
    /// How many frames each node may use.
    pub budgets: Vec<u32>,
    /// The pages that may get content, in ascending order. They start in one writable mapping.
    pub pages: Vec<Page>,
    /// Where each thread starts, and its program.
    pub threads: Vec<(NodeId, Vec<Op>)>,
    /// The threads that borrow lines, each with the lines that it may guess.
    pub borrowers: BTreeMap<ThreadId, Vec<(Line, Access)>>,
    /// What some words must hold at the end.
    pub totals: BTreeMap<Addr, u32>,
    pub fan_out: FanOut,
    /// Checkpoint rounds, one after another.
    pub rounds: Vec<Fate>,
    /// The budgets of the nodes that carry on after each crash. Crashes begin with the first commit.
    pub restarts: Vec<Vec<u32>>,
    /// Whether each of those nodes has the frames of the one that had its number.
    pub keeps_pages: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Cluster {
    plan: Memo<Plan>,
    nodes: Vec<Memo<Node>>,
    threads: Vec<Thread>,
    launcher: Memo<Launcher>,
    loaders: Vec<Loader>,
    oracle: Oracle,
}

/// The cluster in the middle of an event.
struct Step<'a> {
    plan: &'a Plan,
    nodes: &'a mut Vec<Memo<Node>>,
    threads: &'a mut [Thread],
    launcher: &'a mut Memo<Launcher>,
    loaders: &'a mut Vec<Loader>,
    oracle: &'a mut Oracle,
    driver: &'a mut dyn Driver,
    /// Claims that have ended, though their actions are still to be carried out.
    resolving: Vec<Ticket>,
}

impl Plan {
    /// What a driver must post to set a cluster going. The threads come first, in order.
    pub fn first_events(&self) -> impl Iterator<Item = Event> + use<> {
        let round = self.rounds.first().map(|_| Event::Disturb(Disturbance::Checkpoint));
        (0..self.threads.len()).map(Event::Run).chain(round)
    }
}

impl Cluster {
    pub fn new(plan: Plan) -> Cluster {
        let mut cluster = Cluster {
            nodes: Node::cluster(&plan.budgets, plan.fan_out),
            launcher: Memo::new(Launcher::default()),
            loaders: Vec::new(),
            threads: plan.threads.iter().map(|(node, _)| Thread::new(*node)).collect(),
            oracle: Oracle::new(&plan.pages),
            plan: Memo::new(plan),
        };
        cluster.map_pages();
        cluster
    }

    pub fn apply(&mut self, driver: &mut dyn Driver, event: Event) {
        let scene = self.scene(&event);
        let Cluster { plan, nodes, threads, launcher, loaders, oracle } = self;
        driver.note(Mark::Event);
        let resolving = Vec::new();
        let mut step = Step { plan, nodes, threads, launcher, loaders, oracle, driver, resolving };
        step.apply(event);
        step.answer_if_ready(scene);
        step.answer_if_quiet(scene);
        step.check_moments(scene);
        step.check_excerpts(scene);
    }

    /// The first promise that was broken.
    pub fn violation(&self) -> Option<&str> {
        self.oracle.violation()
    }

    /// The node on which this would happen now.
    pub fn scene(&self, event: &Event) -> NodeId {
        use Disturbance::{
            Checkpoint, Crash, DropSpares, ForgetRights, HandOver, Join, Migrate, Prefetch, Split,
        };
        match *event {
            Event::Coherence { to, .. }
            | Event::HomeEntries { to, .. }
            | Event::Mapping { to, .. }
            | Event::Adopt { to, .. } => to,
            Event::Unpin(node, _)
            | Event::Visit(node, _)
            | Event::Lending(node, _)
            | Event::ExcerptBack(node, _)
            | Event::Timer(node, _)
            | Event::ShootDown(node, _)
            | Event::ShotDown(node, _)
            | Event::Order(node)
            | Event::Convert(node)
            | Event::Preserve(node, _)
            | Event::Restoration(node, _)
            | Event::Disturb(
                Prefetch(node, ..)
                | Disturbance::CopyAlongChain(node, ..)
                | Disturbance::ProtectAhead(node, _)
                | Disturbance::Excerpt(node, ..)
                | DropSpares(node, ..)
                | ForgetRights(node)
                | HandOver(node)
                | Split(node, _)
                | Join(node, _),
            ) => node,
            Event::Run(id) | Event::Disturb(Migrate(id, _)) => self.threads[id].node,
            Event::TimeOut(ticket) => self.threads[owner_of(ticket)].node,
            Event::Load(index) => self.loaders[index].node,
            Event::Disturb(Checkpoint | Crash) => NodeId(0),
        }
    }
}

impl Step<'_> {
    fn apply(&mut self, event: Event) {
        match event {
            // Only threads give cause for these, and none has run yet.
            Event::Disturb(
                Disturbance::Split(..) | Disturbance::Join(..) | Disturbance::Excerpt(..),
            ) if self.launcher.recovery.is_some() => {}
            Event::Coherence { from, to, message } => self.receive(from, to, message),
            Event::HomeEntries { to, batch, .. } => {
                self.nodes[to.index()].pager.protocol.take_over(batch)
            }
            Event::Mapping { to, note, .. } => self.on_note(to, note),
            Event::Adopt { to, extent, pages, .. } => {
                self.prefetch(
                    to,
                    Need { extent, goal: Goal::Adopt, pages: PageSet::EMPTY, want: pages },
                );
            }
            Event::Run(id) => self.run(id),
            Event::Visit(node, stage) => self.on_stage(node, stage),
            Event::Lending(node, event) => self.on_lending(node, event),
            Event::ExcerptBack(node, reader) => self.end_excerpt(node, reader),
            Event::Disturb(Disturbance::Excerpt(node, loan)) => self.lend_excerpt(node, loan),
            Event::Unpin(node, ticket) => self.release(node, ticket, true),
            Event::Timer(node, extent) => {
                self.enter(node, &[extent], |pager, cx| pager.on_timer(cx, extent));
            }
            Event::ShootDown(node, shootdown) => {
                self.enter(node, &[shootdown.extent], |_, cx| cx.machine.shoot_down(shootdown));
                self.driver.post(Event::ShotDown(node, shootdown));
            }
            Event::ShotDown(node, done) => {
                self.enter(node, &[done.extent], |pager, cx| pager.on_shootdown(cx, done));
            }
            Event::TimeOut(ticket) => self.time_out(ticket),
            Event::Order(node) => self.take_order(node),
            Event::Preserve(node, extent) => self.preserve(node, extent),
            Event::Load(index) => self.load(index),
            Event::Restoration(node, event) => self.on_restoration(node, event),
            Event::Convert(node) => self.convert(node),
            Event::Disturb(Disturbance::Split(node, page)) => {
                self.offer(node, Conversion::Split(page))
            }
            Event::Disturb(Disturbance::Join(node, page)) => {
                self.offer(node, Conversion::Join(page))
            }
            Event::Disturb(Disturbance::Checkpoint) => self.begin_round(),
            Event::Disturb(Disturbance::Crash) => self.crash(),
            Event::Disturb(Disturbance::Migrate(id, to)) => self.migrate(id, to),
            Event::Disturb(Disturbance::Prefetch(node, need)) => self.prefetch(node, need),
            Event::Disturb(Disturbance::CopyAlongChain(node, extent, pages)) => {
                self.copy_along_chain(node, extent, pages);
            }
            Event::Disturb(Disturbance::ProtectAhead(node, at)) => self.protect_ahead(node, at),
            Event::Disturb(Disturbance::DropSpares(node, extent, pages)) => {
                self.drop_spares(node, extent, pages);
            }
            Event::Disturb(Disturbance::HandOver(node)) => self.hand_over(node),
            Event::Disturb(Disturbance::ForgetRights(node)) => {
                self.nodes[node.index()].memory.rights.remove(WINDOW);
            }
        }
    }

    fn receive(&mut self, from: NodeId, to: NodeId, message: Message<Content>) {
        let extent = message.extent;
        let had = self.nodes[to.index()].pager.holdings(extent);
        node::note_paths(self.driver, had, &message.body);
        if let Body::Response(part) = &message.body {
            let most = u32::from(self.plan.fan_out.recalls) + part.grant.pages.count();
            let parts = part.grant.responses.into();
            require!(self.oracle, most >= parts, "{to} must hear from {parts} nodes");
        }
        if let Body::Redirected(..) = message.body {
            self.driver.note(if to == CENTRAL {
                Mark::RedirectedToCentral
            } else {
                Mark::RedirectedToHome
            });
        }
        let is_recall = matches!(message.body, Body::Recall(_));

        self.enter(to, &[extent], |pager, cx| pager.on_message(cx, from, message));

        let Node { pager, claims, .. } = &*self.nodes[to.index()];
        let lost = had.held - pager.holdings(extent).held;
        let mut waiting = claims
            .values()
            .filter(|claim| claim.outcome.is_none() && claim.need.goal == Goal::Write);
        let upgrading =
            waiting.any(|claim| claim.need.extent == extent && claim.need.pages.overlaps(lost));
        self.driver.note_if(upgrading, Mark::UpgradeLostItsCopy);
        self.driver
            .note_if(is_recall && pager.protocol.is_contended(extent), Mark::RecallHeldUpByPin);
    }

    fn hand_over(&mut self, from: NodeId) {
        for (to, batch) in self.nodes[from.index()].pager.protocol.hand_over() {
            self.driver.note_if(!batch.is_settled(), Mark::EntriesMovedInTransfer);
            self.driver.post(Event::HomeEntries { from, to, batch });
        }
    }

    fn prefetch(&mut self, node: NodeId, need: Need) {
        if self.nodes[node.index()].checkpointer.refusing_offers {
            return self.driver.note(Mark::OfferRefused);
        }
        let asked = self.call(node, &[need.extent], |shard, host| shard.prefetch_need(host, need));
        let needs_several = (asked & need.pages).count() > 1;
        self.driver.note_if(need.extent.is_parts() && needs_several, Mark::PartsPrefetched);
        self.driver.note_if(!asked.is_empty(), Mark::Prefetched);
    }

    fn copy_along_chain(&mut self, node: NodeId, extent: Extent, pages: PageSet) {
        if !self.nodes[node.index()].checkpointer.refusing_offers {
            let asked = self.call(node, &[extent], |it, on| it.copy_along_chain(on, extent, pages));
            self.driver.note_if(!asked.is_empty(), Mark::CopiedAlongChain);
        }
    }

    fn protect_ahead(&mut self, node: NodeId, extent: Extent) {
        self.enter(node, &[extent], |pager, cx| {
            if pager.protocol.track_writes(extent).is_some_and(|pages| !pages.is_empty()) {
                cx.machine.memory.has_protected_ahead = true;
                cx.machine.memory.protect_all(cx.machine.oracle, extent);
                cx.machine.driver.note(Mark::ProtectedAhead);
            }
        });
        self.note_moment(node, "protection");
    }

    fn drop_spares(&mut self, node: NodeId, extent: Extent, pages: PageSet) {
        let had = self.nodes[node.index()].pager.holdings(extent);
        let rights = &self.nodes[node.index()].memory.rights;
        let first = |slot| {
            let page: Page = extent.page(slot);
            Some((slot, first_content(rights.at(page.addr())?.clip(page.span()).mapping)))
        };
        let mapped: Content = pages.slots().filter_map(first).collect();
        let as_mapped = |content: &Content| {
            let same = content.iter().filter(|page| mapped.contains(page));
            same.map(|&(slot, _)| PageSet::single(slot)).collect()
        };
        let dropped = self.call(node, &[extent], |shard, host| {
            shard.expect_only_reads(host, extent, pages);
            shard.drop_spares(host, extent, pages)
                | shard.drop_unwritten(host, extent, pages, as_mapped)
        });
        self.driver.note_if(dropped.overlaps(had.owned), Mark::CleanPageUnpopulated);
        self.driver.note_if(!dropped.is_empty(), Mark::SpareDropped);
    }

    /// Takes a step of the protocol.
    fn call<T>(
        &mut self,
        me: NodeId,
        extents: &[Extent],
        call: impl FnOnce(&mut Shard<Content>, &mut ModelHost) -> T,
    ) -> T {
        self.enter(me, extents, |pager, cx| pager.step(cx, call))
    }

    /// Calls a node's pager about some extents, checks what it did, and carries out its actions.
    fn enter<T>(
        &mut self,
        me: NodeId,
        extents: &[Extent],
        call: impl FnOnce(&mut Pager<Content, Arbitrary>, &mut Context<ModelMachine>) -> T,
    ) -> T {
        let Node { pager, memory, claims, .. } = &mut *self.nodes[me.index()];
        let before: Vec<_> = extents.iter().map(|extent| pager.holdings(*extent)).collect();
        let is_discarding = claims.values().any(|claim| claim.need.goal == Goal::Discard);
        let (oracle, driver) = (&mut *self.oracle, &mut *self.driver);
        let machine = ModelMachine { me, memory, oracle, driver, is_discarding };
        let mut actions = Actions::new();
        let result = call(pager, &mut Context { machine, now: JobTime(0), actions: &mut actions });

        self.check_stray_wakes();
        let earlier = self.resolving.len();
        self.resolving.extend(actions.iter().filter_map(|action| match action {
            Action::Resolve(ticket, _) => Some(*ticket),
            _ => None,
        }));
        actions.into_iter().for_each(|action| self.act(me, action));
        self.resolving.truncate(earlier);
        extents.iter().zip(before).for_each(|(extent, had)| self.check_holdings(me, *extent, had));
        result
    }

    fn act(&mut self, me: NodeId, action: Action<Content>) {
        match action {
            Action::Send(to, message) => {
                self.driver.post(Event::Coherence { from: me, to, message })
            }
            Action::Resolve(ticket, outcome) => self.on_resolved(me, ticket, outcome),
            Action::Answer(ticket, answer) => self.on_answer(ticket, answer),
            Action::Close(extent, pages) => {
                self.driver.post(Event::Lending(me, Lending::Close(extent, pages)))
            }
            Action::RecallExcerpt(reader) => self.recall_excerpt(me, reader),
            Action::SetTimer(extent, _) => {
                self.driver.note(Mark::RecallHeldByPolicy);
                self.driver.post(Event::Timer(me, extent));
            }
            Action::Shootdown(shootdown) => {
                self.driver.note(match shootdown.revocation {
                    Revocation::Protect => Mark::ProtectionPutOff,
                    Revocation::Drop => Mark::DropPutOff,
                });
                self.driver.post(Event::ShootDown(me, shootdown));
            }
        }
    }

    fn node_count(&self) -> u16 {
        self.nodes.len() as u16
    }
}
