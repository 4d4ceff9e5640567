//! A pretend node: a pager, frames with protections, and a budget.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_lines::Keeper;
use tessellate_pager::Pager;
use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{Body, Goal, Holdings, Need, Outcome, Revocation, Shard};
use tessellate_protocol::futex::Queue;
use tessellate_protocol::mapping::{Authority, Regions};
use tessellate_types::{Access, Addr, Extent, FanOut, NodeId, Page};

use super::borrowing::Account;
use super::excerpts::Excerpts;
use super::keeping::KeptFrames;
use super::machine::Arbitrary;
use super::moments::Memories;
use super::page::{Content, Words, index_of};
use super::remains::Remains;
use super::round::{Checkpointer, SavedPages};
use super::split::Converter;
use super::visit::Reliances;
use super::{Driver, Memo, ThreadId};
use crate::coverage::Mark;
use crate::oracle::Oracle;

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Node {
    pub pager: Pager<Content, Arbitrary>,
    pub memory: Memory,
    /// Every `acquire` that has not been released.
    pub claims: BTreeMap<Ticket, Claim>,
    /// Made on first use, since most nodes of a large cluster are never asked.
    pub authority: Option<Memo<Authority>>,
    pub checkpointer: Checkpointer,
    pub remains: Remains,
    pub memories: Memories,
    pub converter: Converter,
    pub reliances: Reliances,
    pub keeper: Keeper,
    pub excerpts: Excerpts,
    /// Only those that have a loan or a need.
    pub accounts: BTreeMap<ThreadId, Account>,
}

impl Node {
    pub fn cluster(budgets: &[u32], fan_out: FanOut) -> Vec<Memo<Node>> {
        let count = budgets.len() as u16;
        let nodes = NodeId::all(count).zip(budgets).map(|(me, &budget)| Node {
            pager: Pager::new(Shard::new(me, count, fan_out), Arbitrary),
            memory: Memory { budget, ..Memory::default() },
            claims: BTreeMap::new(),
            authority: None,
            checkpointer: Checkpointer::default(),
            remains: Remains::default(),
            memories: Memories::new(),
            converter: Converter::default(),
            reliances: Reliances::default(),
            keeper: Keeper::default(),
            excerpts: Excerpts::new(),
            accounts: BTreeMap::new(),
        });
        nodes.map(Memo::new).collect()
    }

    pub fn authority(&mut self, me: NodeId, nodes: u16) -> &mut Authority {
        self.authority.get_or_insert_with(|| Memo::new(Authority::new(me, nodes)))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Memory {
    /// Of pages and of parts.
    pub frames: BTreeMap<Page, Frame>,
    pub markers: BTreeSet<Page>,
    pub shadows: BTreeSet<Page>,
    pub kept: KeptFrames,
    pub reserved: u32,
    pub budget: u32,
    /// No other node takes pages while a cut is prepared, so a join must not wait for room.
    pub may_overdraw: bool,
    pub rights: Regions,
    pub has_protected_ahead: bool,
    /// No thread here may run guest code.
    pub halted: bool,
    /// What has been saved of the cut so far.
    pub saving: Option<SavedPages>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Frame {
    pub words: Words,
    pub access: Access,
    /// A shootdown that has been asked for, and not yet carried out.
    pub pending: Option<Revocation>,
}

impl Frame {
    pub fn new(words: Words, access: Access) -> Frame {
        Frame { words, access, pending: None }
    }

    /// What it will allow once that has been.
    pub fn due_access(&self) -> Option<Access> {
        match self.pending {
            None => Some(self.access),
            Some(Revocation::Protect) => Some(Access::Read),
            Some(Revocation::Drop) => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Claim {
    pub need: Need,
    pub outcome: Option<Outcome>,
    /// Another thread's release may end its pin.
    pub is_shared: bool,
}

impl Memory {
    pub fn has_right(&self, word: Addr, access: Access) -> bool {
        self.rights.at(word).is_some_and(|region| region.mapping.prot.allows(access))
    }

    /// Whether the page tables let a thread do this without a fault.
    pub fn is_usable(&self, word: Addr, access: Access) -> bool {
        self.frames.get(&self.unit_of(word)).is_some_and(|frame| frame.access >= access)
    }

    fn unit_of(&self, word: Addr) -> Page {
        if self.frames.contains_key(&word.page()) { word.page() } else { word.part() }
    }

    /// The pages that count against the budget.
    pub fn residents(&self) -> impl Iterator<Item = Page> {
        let framed = self.frames.keys().take_while(|unit| !unit.is_part());
        framed.chain(&self.markers).chain(self.kept.0.keys()).copied()
    }

    pub fn protect_all(&mut self, oracle: &mut Oracle, extent: Extent) {
        for (&page, frame) in self.frames.iter_mut().filter(|(page, _)| page.extent() == extent) {
            oracle.on_unmap(page, std::mem::replace(&mut frame.access, Access::Read));
            oracle.on_map(page, frame.words, Access::Read);
        }
    }

    /// Loads a word and, if `change` gives a value, stores that. Returns what it loaded.
    pub fn access(
        &mut self,
        oracle: &mut Oracle,
        word: Addr,
        change: impl FnOnce(u32) -> Option<u32>,
    ) -> u32 {
        let unit = self.unit_of(word);
        let frame = self.frames.get_mut(&unit).expect("the thread would have faulted");
        access(oracle, word, &mut frame.words[index_of(word)], change)
    }
}

/// The same, for the copy of a word in `cell`.
pub fn access(
    oracle: &mut Oracle,
    word: Addr,
    cell: &mut u32,
    change: impl FnOnce(u32) -> Option<u32>,
) -> u32 {
    let old = *cell;
    oracle.on_load(word, old);
    if let Some(new) = change(old) {
        *cell = new;
        oracle.on_store(word, new);
    }
    old
}

/// Notes the paths that a node holding `has` will take on receiving this.
pub fn note_paths(driver: &mut dyn Driver, has: Holdings, body: &Body<Content>) {
    match body {
        Body::Recall(recall) => {
            driver.note_if(!has.held.covers(recall.pages), Mark::RecallOfDroppedCopy);
            driver.note_if(has.unpopulated().overlaps(recall.send), Mark::UnpopulatedPageSent);
        }
        Body::ForwardedRecall(recall) => {
            let has_page = has.owned.covers(recall.pages);
            driver.note(if has_page {
                Mark::ForwardedRecallCameSecond
            } else {
                Mark::ForwardedRecallCameFirst
            });
        }
        Body::Supply { recall, .. } => {
            let has_copy = has.held.covers(recall.send);
            driver.note(if has_copy { Mark::SharerSupplied } else { Mark::SupplierHadDroppedCopy });
        }
        Body::Branch(branch) => {
            let relays = branch.sharers.len() > 1;
            driver.note_if(relays, Mark::RecallRelayed);
            driver.note_if(relays && branch.parent.is_some(), Mark::RecallRelayedTwice);
            driver.note_if(relays && has.held.is_empty(), Mark::RelayHadDroppedCopy);
            let size = branch.sharers.len() * usize::from(branch.grant.responses);
            driver.note_if(branch.parent.is_none() && size >= 500, Mark::TreeRecalled500Copies);
        }
        Body::Ack { still_shared, .. } => {
            driver.note_if(!still_shared.is_empty(), Mark::WithheldInTree);
        }
        Body::Response(part) => {
            let grant = part.grant;
            let (write, adopt) = (grant.goal == Goal::Write, grant.goal == Goal::Adopt);
            driver.note_if(grant.pages.count() > 32, Mark::FirstTouch);
            driver.note_if(write && has.resident.covers(grant.need), Mark::UpgradeWithoutData);
            driver.note_if(adopt, Mark::Adopted);
            driver.note_if(adopt && !grant.still_shared.is_empty(), Mark::AdoptedWhileShared);
            driver.note_if(write && !part.split.is_empty(), Mark::MarkerTaken);
            driver.note_if(grant.goal == Goal::Read && !part.split.is_empty(), Mark::MarkerShared);
            driver.note_if(!part.refused.is_empty(), Mark::OwnerWithheld);
            driver.note_if(!part.still_shared.is_empty(), Mark::SharerWithheld);
            driver.note_if(part.queue != Queue::default(), Mark::WaitersMovedWithPage);
        }
        Body::Futex(visit) => {
            driver.note_if(!has.owned.contains(visit.slot()), Mark::FutexMissedOwner);
            driver.note_if(has.split.contains(visit.slot()), Mark::FutexFoundMarker);
            let is_empty = visit.word.page().is_part() && has.unpopulated().contains(visit.slot());
            driver.note_if(is_empty, Mark::FutexFoundPartJoined);
        }
        Body::DiscardParts(..) => driver.note(Mark::PartsDiscarded),
        _ => {}
    }
}
