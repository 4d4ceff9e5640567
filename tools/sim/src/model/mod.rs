//! A cluster that drives the protocols as the worker does, one [`Event`] at a time.
//!
//! It is a plain value, with no clock and no randomness: all choices are its [`Driver`]'s.

mod audit;
mod event;
mod fault;
mod futex;
mod mapping;
mod memo;
mod node;
pub mod page;
pub mod program;
mod thread;

use std::collections::BTreeMap;

pub use event::{Disturbance, Driver, Event, Note, ThreadId};
pub use memo::Memo;
use node::{Memory, ModelHost, News, Node};
use page::Content;
use program::Op;
use tessellate_protocol::coherence::{Body, Goal, Message, Shard};
use tessellate_types::{Addr, Extent, NodeId, Page, PageSet, WINDOW};
use thread::{Thread, owner_of};

use crate::coverage::Mark;
use crate::oracle::Oracle;

/// What a cluster is to do.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Plan {
    /// How many frames each node may use.
    pub budgets: Vec<u32>,
    /// The pages that may get content, in ascending order. They start in one writable mapping.
    pub pages: Vec<Page>,
    /// Where each thread starts, and its program.
    pub threads: Vec<(NodeId, Vec<Op>)>,
    /// What some words must hold at the end.
    pub totals: BTreeMap<Addr, u32>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Cluster {
    plan: Memo<Plan>,
    nodes: Vec<Memo<Node>>,
    threads: Vec<Thread>,
    oracle: Oracle,
}

/// The cluster in the middle of an event.
struct Step<'a> {
    plan: &'a Plan,
    nodes: &'a mut [Memo<Node>],
    threads: &'a mut [Thread],
    oracle: &'a mut Oracle,
    driver: &'a mut dyn Driver,
}

impl Cluster {
    /// No thread runs until it is given its first [`Event::Run`].
    pub fn new(plan: Plan) -> Cluster {
        let count = plan.budgets.len() as u16;
        let nodes = NodeId::all(count).zip(&plan.budgets).map(|(me, &budget)| {
            let memory = Memory { budget, ..Memory::default() };
            let shard = Shard::new(me, count);
            Memo::new(Node { shard, memory, claims: BTreeMap::new(), authority: None })
        });
        let mut cluster = Cluster {
            nodes: nodes.collect(),
            threads: plan.threads.iter().map(|(node, _)| Thread::new(*node)).collect(),
            oracle: Oracle::new(&plan.pages),
            plan: Memo::new(plan),
        };
        cluster.map_pages();
        cluster
    }

    pub fn apply(&mut self, driver: &mut dyn Driver, event: Event) {
        let Cluster { plan, nodes, threads, oracle } = self;
        driver.note(Mark::Event);
        Step { plan, nodes, threads, oracle, driver }.apply(event);
    }

    /// The first promise that was broken.
    pub fn violation(&self) -> Option<&str> {
        self.oracle.violation()
    }

    /// The node on which this would happen now.
    pub fn scene(&self, event: &Event) -> NodeId {
        use Disturbance::{DropSpares, ForgetRights, Migrate, Prefetch};
        match *event {
            Event::Coherence { to, .. } | Event::Mapping { to, .. } | Event::Adopt { to, .. } => to,
            Event::Unpin(node, _)
            | Event::Disturb(Prefetch(node, ..) | DropSpares(node, ..) | ForgetRights(node)) => {
                node
            }
            Event::Run(id) | Event::Disturb(Migrate(id, _)) => self.threads[id].node,
            Event::TimeOut(ticket) => self.threads[owner_of(ticket)].node,
        }
    }
}

impl Step<'_> {
    fn apply(&mut self, event: Event) {
        match event {
            Event::Coherence { from, to, message } => self.receive(from, to, message),
            Event::Mapping { to, note, .. } => self.on_note(to, note),
            Event::Adopt { to, extent, pages, .. } => self.prefetch(to, Goal::Adopt, extent, pages),
            Event::Run(id) => self.run(id),
            Event::Unpin(node, ticket) => self.release(node, ticket),
            Event::TimeOut(ticket) => self.time_out(ticket),
            Event::Disturb(Disturbance::Migrate(id, to)) => self.migrate(id, to),
            Event::Disturb(Disturbance::Prefetch(node, goal, extent, pages)) => {
                self.prefetch(node, goal, extent, pages);
            }
            Event::Disturb(Disturbance::DropSpares(node, extent, pages)) => {
                self.drop_spares(node, extent, pages);
            }
            Event::Disturb(Disturbance::ForgetRights(node)) => {
                self.nodes[node.index()].memory.rights.remove(WINDOW);
            }
        }
    }

    fn receive(&mut self, from: NodeId, to: NodeId, message: Message<Content>) {
        let extent = message.extent;
        let had = self.nodes[to.index()].shard.holdings(extent);
        node::note_paths(self.driver, had, &message.body);
        let is_recall = matches!(message.body, Body::Recall(_));

        self.call(to, &[extent], |shard, host| shard.receive(host, from, message));

        let Node { shard, claims, .. } = &*self.nodes[to.index()];
        let lost = had.held - shard.holdings(extent).held;
        let mut waiting =
            claims.values().filter(|claim| !claim.pinned && claim.need.goal == Goal::Write);
        let upgrading =
            waiting.any(|claim| claim.need.extent == extent && claim.need.pages.overlaps(lost));
        self.driver.note_if(upgrading, Mark::UpgradeLostItsCopy);
        self.driver.note_if(is_recall && shard.is_contended(extent), Mark::RecallHeldUpByPin);
    }

    fn prefetch(&mut self, node: NodeId, goal: Goal, extent: Extent, pages: PageSet) {
        let asked =
            self.call(node, &[extent], |shard, host| shard.prefetch(host, extent, goal, pages));
        self.driver.note_if(!asked.is_empty(), Mark::Prefetched);
    }

    fn drop_spares(&mut self, node: NodeId, extent: Extent, pages: PageSet) {
        let dropped =
            self.call(node, &[extent], |shard, host| shard.drop_spares(host, extent, pages));
        self.driver.note_if(!dropped.is_empty(), Mark::SpareDropped);
    }

    /// Calls the protocol about some extents, checks what it did, and passes on its news.
    fn call<T>(
        &mut self,
        me: NodeId,
        extents: &[Extent],
        call: impl FnOnce(&mut Shard<Content>, &mut ModelHost) -> T,
    ) -> T {
        let Node { shard, memory, .. } = &mut *self.nodes[me.index()];
        let before: Vec<_> = extents.iter().map(|extent| shard.holdings(*extent)).collect();
        let (oracle, driver) = (&mut *self.oracle, &mut *self.driver);
        let mut host = ModelHost { me, memory, oracle, driver, news: Vec::new() };
        let result = call(shard, &mut host);
        let news = host.news;

        self.check_stray_wakes();
        for news in news {
            match news {
                News::Resolved(ticket, outcome) => self.on_resolved(me, ticket, outcome),
                News::Answered(ticket, answer) => self.on_answer(ticket, answer),
            }
        }
        extents.iter().zip(before).for_each(|(extent, had)| self.check_holdings(me, *extent, had));
        result
    }

    fn node_count(&self) -> u16 {
        self.nodes.len() as u16
    }
}
