//! A crash, and loading the last committed checkpoint onto fresh nodes, as many as the plan says.

use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{Goal, Need, Outcome};
use tessellate_types::{Addr, Extent, NodeId, PageSet, Region, Span};

use super::node::Node;
use super::page::{Content, slots};
use super::remains::{Recovery, Remains};
use super::round::Launcher;
use super::thread::ticket;
use super::{Disturbance, Event, Step};
use crate::coverage::Mark;
use crate::oracle::require;

/// Puts back one node's pages of one extent, as if it were touching them for the first time.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Loader {
    pub node: NodeId,
    extent: Extent,
    content: Content,
    left: PageSet,
}

impl Step<'_> {
    pub(super) fn plan_crash(&mut self) {
        if self.launcher.crashes < self.plan.restarts.len() {
            self.driver.post(Event::Disturb(Disturbance::Crash));
        }
    }

    pub(super) fn crash(&mut self) {
        let image = self.launcher.committed.clone().expect("a crash follows a commit");
        let budgets = &self.plan.restarts[self.launcher.crashes];
        let count = budgets.len() as u16;
        self.driver.note_if(count != self.node_count(), Mark::RestartedOnOtherNodes);
        self.driver.start_afresh(count);

        let mut launcher = Launcher::default();
        (launcher.round, launcher.crashes) = (image.round + 1, self.launcher.crashes + 1);
        launcher.committed = Some(image.clone());
        launcher.recovery = self.plan.keeps_pages.then_some(Recovery::Loading);
        **self.launcher = launcher;
        *self.oracle = image.truth.clone();

        let regions: Vec<Region> = image.regions.values().flatten().copied().collect();
        let old = std::mem::replace(self.nodes, Node::cluster(budgets, self.plan.fan_out));
        if self.plan.keeps_pages {
            self.nodes.iter_mut().zip(&old).for_each(|(new, old)| new.remains = Remains::of(old));
        }
        for (me, node) in NodeId::all(count).zip(self.nodes.iter_mut()) {
            node.memory.halted = true;
            node.authority(me, count).restore(&regions, Span::at(Addr::NULL, 0));
        }
        self.threads.clone_from_slice(&image.threads);
        self.threads.iter_mut().for_each(|thread| thread.node.0 %= count);

        let chunks = image.parts.values().flatten().zip(NodeId::all(count).cycle());
        let loaders = chunks.map(|((&extent, content), node)| Loader {
            node,
            extent,
            content: content.clone(),
            left: slots(content),
        });
        *self.loaders = loaders.collect();
        for (me, node) in NodeId::all(count).zip(self.nodes.iter_mut()) {
            let own = self.loaders.iter().filter(|it| it.node == me);
            let part = own.map(|it| (it.extent, it.content.clone())).collect();
            node.checkpointer.bases.on_loaded(image.round, (image.round, part));
        }
        (0..self.loaders.len()).for_each(|index| self.driver.post(Event::Load(index)));
        self.plan_crash();
        self.start_if_loaded();
    }

    pub(super) fn load(&mut self, index: usize) {
        let Loader { node, extent, left, .. } = self.loaders[index];
        let ticket = self.loaders_ticket(index);
        let Some(claim) = self.nodes[node.index()].claims.get(&ticket).copied() else {
            let pages = left.take(1 + self.driver.pick(2) as u32);
            let need = Need { extent, goal: Goal::Write, pages, want: left };
            return self.acquire(node, ticket, need);
        };

        let has = self.nodes[node.index()].pager.holdings(extent);
        require!(self.oracle, !has.resident.overlaps(left), "a page was loaded twice");
        let (need, want) = (claim.need.pages, left & has.writable);
        let content = self.loaders[index].content.clone();
        let filled = self
            .call(node, &[extent], |shard, host| shard.fill(host, extent, need, want, &content));
        self.loaders[index].left -= self.nodes[node.index()].pager.holdings(extent).resident;
        self.release(node, ticket, false);

        match self.loaders[index].left.is_empty() {
            true => self.start_if_loaded(),
            false => self.go_on_loading(index, filled.is_err()),
        }
    }

    pub(super) fn on_loader_resolved(&mut self, index: usize, outcome: Outcome) {
        if outcome == Outcome::NoRoom {
            self.release(self.loaders[index].node, self.loaders_ticket(index), false);
        }
        self.go_on_loading(index, outcome == Outcome::NoRoom);
    }

    fn go_on_loading(&mut self, index: usize, is_out_of_room: bool) {
        self.driver.post(Event::Load(index));
        if is_out_of_room {
            self.driver.note(Mark::NoRoomToLoad);
            self.evict(self.loaders[index].node, &[]);
        }
    }

    fn start_if_loaded(&mut self) {
        if self.loaders.iter().all(|loader| loader.left.is_empty()) {
            self.loaders.clear();
            match self.plan.keeps_pages {
                true => self.begin_restoring(),
                false => self.start_threads(),
            }
        }
    }

    pub(super) fn start_threads(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.memory.halted = false);
        (0..self.threads.len()).for_each(|id| self.unpark(id));
        self.plan_round();
    }

    /// Loaders are numbered after the threads.
    fn loaders_ticket(&self, index: usize) -> Ticket {
        ticket(self.threads.len() + index, 0)
    }
}
