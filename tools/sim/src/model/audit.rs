//! The checks that look inside the nodes, and across them.

use tessellate_protocol::coherence::{Goal, Holdings, Outcome};
use tessellate_types::{Access, Extent, NodeId, Page, PageSet};

use super::page::{Words, index_of, word};
use super::thread::State;
use super::{Cluster, Step};
use crate::coverage::Mark;
use crate::oracle::require;

impl Step<'_> {
    /// Unpopulated copies have no frames, so only the protocol's own books show whether they conflict.
    pub(super) fn check_holdings(&mut self, me: NodeId, extent: Extent, had: Holdings) {
        let node = &self.nodes[me.index()];
        let has = node.pager.holdings(extent);

        let allowing = |access| -> PageSet {
            let frames = node.memory.frames.range(extent.page(0)..=extent.page(63));
            frames
                .filter(|(_, frame)| frame.due_access() >= Some(access))
                .map(|(at, _)| at.as_set())
                .collect()
        };
        let mapped = has.framed() - node.pager.protocol.withdrawn(extent);
        let (modified, exposed) = (mapped & has.writable, allowing(Access::Write));
        // These leave Modified pages protected.
        let may_track = node.checkpointer.has_cut || node.memory.has_protected_ahead;
        let agree = allowing(Access::Read) == mapped
            && (exposed == modified || may_track && modified.covers(exposed));
        require!(self.oracle, agree, "the frames of {me} are not what it believes: {has:?}");

        for (&ticket, claim) in node.claims.iter().filter(|(_, it)| it.need.extent == extent) {
            let is_pinned = matches!(claim.outcome, Some(Outcome::Pinned { .. }))
                && (!claim.is_shared || node.pager.protocol.is_pinned(extent, ticket));
            let met = has.meeting(claim.need.goal).covers(claim.need.pages);
            require!(self.oracle, met || !is_pinned, "{me} lost a pinned page");
            let is_kept = claim.need.pages.overlaps(node.pager.protocol.kept(extent));
            require!(
                self.oracle,
                claim.outcome.is_some() || !is_kept,
                "{me} keeps a page from a waiter"
            );
            let lacks = claim.need.pages - has.meeting(claim.need.goal);
            let is_behind_hold = claim.outcome.is_none()
                && !self.resolving.contains(&ticket)
                && claim.need.goal != Goal::Discard
                && lacks.overlaps(node.pager.protocol.held_up_by_policy(extent));
            require!(self.oracle, !is_behind_hold, "{me} holds up a page that it is waiting for");
        }

        if had.held.covers(has.held)
            && had.owned.covers(has.owned)
            && had.writable.covers(has.writable)
        {
            return;
        }
        self.check_rivals(me, extent);
    }

    pub(super) fn check_rivals(&mut self, me: NodeId, extent: Extent) {
        let has = self.nodes[me.index()].pager.holdings(extent);
        for other in NodeId::all(self.node_count()).filter(|other| *other != me) {
            let its = self.nodes[other.index()].pager.holdings(extent);
            let one_owner = !has.owned.overlaps(its.owned);
            require!(self.oracle, one_owner, "{me} and {other} own the same page");
            let one_writer = self.oracle.allows_rivals()
                || !has.writable.overlaps(its.held) && !its.writable.overlaps(has.held);
            require!(self.oracle, one_writer, "{me} and {other} hold a page that one may write");
        }
    }

    /// Only a discard may wake a thread that no wake has counted.
    pub(super) fn check_stray_wakes(&mut self) {
        for page in self.oracle.take_stray_wakes() {
            let excused = self.nodes.iter().flat_map(|node| node.claims.values()).any(|claim| {
                claim.need.goal == Goal::Discard
                    && claim.need.extent == page.extent()
                    && claim.need.pages.contains(page.slot())
            });
            require!(self.oracle, excused, "a waiter on {page:?} was woken by nothing");
            self.driver.note(Mark::WokenByDiscard);
        }
    }
}

impl Cluster {
    /// What must hold once nothing is left to happen.
    pub fn audit(&self) -> Result<(), String> {
        if !self.launcher.is_idle() {
            return Err("a checkpoint round never ends".to_owned());
        }
        if let Some(id) = self.threads.iter().position(|thread| thread.state != State::Finished) {
            return Err(format!("thread {id} never finishes: {:?}", self.threads[id]));
        }
        for (index, node) in self.nodes.iter().enumerate() {
            if !node.pager.is_settled() || !node.claims.is_empty() {
                return Err(format!("a request at node {index} never finishes"));
            }
            if !node.accounts.is_empty() || !node.keeper.is_at_rest() {
                return Err(format!("a loan of a line at node {index} never ends"));
            }
            if node.excerpts.keys().any(|it| node.pager.protocol.sealed(it.1).is_empty()) {
                return Err(format!("node {index} has forgotten a seal"));
            }
            if node.memory.reserved as usize != node.memory.residents().count() {
                return Err(format!("node {index} has leaked frames"));
            }
            if !node.memory.shadows.iter().all(|page| node.pager.protocol.uses_parts(*page)) {
                return Err(format!("node {index} has leaked a shadow"));
            }
        }
        for (page, latest) in self.oracle.written() {
            if self.owners_copy(page) != Some(latest) {
                return Err(format!("the last copy of {page:?} was lost"));
            }
        }
        for (&word, &total) in &self.plan.totals {
            let found = self.owners_copy(word.page()).unwrap_or_default()[index_of(word)];
            if found != total {
                return Err(format!("{word:?} was incremented {total} times, and holds {found}"));
            }
        }
        Ok(())
    }

    fn owners_copy(&self, page: Page) -> Option<Words> {
        let copy = |unit: Page| {
            let mut nodes = self.nodes.iter();
            let owner =
                nodes.find(|node| node.pager.holdings(unit.extent()).owned.contains(unit.slot()));
            let memory = &owner?.memory;
            memory.frames.get(&unit).map(|frame| frame.words).or(memory.kept.0.get(&unit).copied())
        };
        copy(page).or_else(|| {
            let words = (0..4).map(|index| Some(copy(word(page, index).part())?[index]));
            words.collect::<Option<Vec<_>>>()?.try_into().ok()
        })
    }
}
