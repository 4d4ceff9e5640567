//! A pretend node: frames with protections, a budget, and the protocol's [`Host`] on top of them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{
    Action, Body, Goal, Holdings, Host, Message, Need, NoRoom, Shard,
};
use tessellate_protocol::futex::Queue;
use tessellate_protocol::mapping::{Authority, Regions};
use tessellate_types::{Access, Addr, Extent, FanOut, NodeId, Page, PageSet};

use super::page::{self, Content, RACED_WORD, Words, clip, index_of, pages_of, whole, word};
use super::round::{Checkpointer, SavedPages};
use super::split::Converter;
use super::{Driver, Memo};
use crate::coverage::Mark;
use crate::oracle::{Oracle, require};

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Node {
    pub shard: Shard<Content>,
    pub memory: Memory,
    /// Every `acquire` that has not been released.
    pub claims: BTreeMap<Ticket, Claim>,
    /// Made on first use, since most nodes of a large cluster are never asked.
    pub authority: Option<Memo<Authority>>,
    pub checkpointer: Checkpointer,
    pub converter: Converter,
}

impl Node {
    pub fn cluster(budgets: &[u32], fan_out: FanOut) -> Vec<Memo<Node>> {
        let count = budgets.len() as u16;
        let nodes = NodeId::all(count).zip(budgets).map(|(me, &budget)| Node {
            shard: Shard::new(me, count, fan_out),
            memory: Memory { budget, ..Memory::default() },
            claims: BTreeMap::new(),
            authority: None,
            checkpointer: Checkpointer::default(),
            converter: Converter::default(),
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
    pub reserved: u32,
    pub budget: u32,
    /// No other node takes pages while a cut is prepared, so a join must not wait for room.
    pub may_overdraw: bool,
    pub rights: Regions,
    /// No thread here may run guest code.
    pub halted: bool,
    /// What has been saved of the cut so far.
    pub saving: Option<SavedPages>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Frame {
    pub words: Words,
    pub access: Access,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Claim {
    pub need: Need,
    pub pinned: bool,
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
        self.frames.keys().take_while(|unit| !unit.is_part()).chain(&self.markers).copied()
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
        let cell = &mut frame.words[index_of(word)];
        let old = *cell;
        oracle.on_load(word, old);
        if let Some(new) = change(old) {
            *cell = new;
            oracle.on_store(word, new);
        }
        old
    }
}

pub struct ModelHost<'a> {
    pub me: NodeId,
    pub memory: &'a mut Memory,
    pub oracle: &'a mut Oracle,
    pub driver: &'a mut dyn Driver,
    pub actions: Vec<Action<Content>>,
}

impl ModelHost<'_> {
    /// Another thread of this node stores to each of these pages that it can.
    fn race(&mut self, extent: Extent, pages: PageSet) {
        if self.memory.halted {
            return;
        }
        let raced = |unit: Page| {
            Some(word(whole(unit), RACED_WORD)).filter(|word| unit.guest_span().contains(*word))
        };
        for word in pages_of(extent, pages).filter_map(raced) {
            let write = Access::Write;
            if self.memory.is_usable(word, write) && self.memory.has_right(word, write) {
                self.memory.access(self.oracle, word, |old| Some(old + 1));
                self.driver.note(Mark::StoreBetweenHostCalls);
            }
        }
    }

    fn maybe_race(&mut self, extent: Extent) {
        if self.driver.races() {
            self.race(extent, PageSet::ALL);
        }
    }

    /// Takes frames out of the page tables, and puts back what `change` makes of them.
    fn remap(&mut self, extent: Extent, pages: PageSet, change: impl Fn(Frame) -> Option<Frame>) {
        require!(self.oracle, !pages.is_empty(), "{} was given no pages", self.me);
        self.maybe_race(extent);
        for page in pages_of(extent, pages) {
            let Some(old) = self.memory.frames.remove(&page) else {
                return self.oracle.fail(format!("{} has no frame for {page:?}", self.me));
            };
            self.oracle.on_unmap(page, old.access);
            change(old).into_iter().for_each(|new| self.map(page, new));
        }
        self.maybe_race(extent);
    }

    fn map(&mut self, page: Page, frame: Frame) {
        let replaced = self.memory.frames.insert(page, frame);
        require!(self.oracle, replaced.is_none(), "{} installed {page:?} twice", self.me);
        self.oracle.on_map(page, frame.words, frame.access);
    }

    fn check_budget(&mut self) {
        let paid_for = self.memory.residents().count() <= self.memory.reserved as usize;
        require!(self.oracle, paid_for, "{} uses frames that it has not reserved", self.me);
    }
}

impl Host for ModelHost<'_> {
    type Content = Content;

    const PARTS: &'static [PageSet] = page::PARTS;

    fn act(&mut self, action: Action<Content>) {
        if let Action::Send(_, Message { body: Body::Answer(tickets, answer), .. }) = &action {
            tickets.iter().for_each(|ticket| self.oracle.on_answer(*ticket, *answer));
        }
        if let Action::Send(_, Message { extent, .. }) = action {
            self.maybe_race(extent);
        }
        self.actions.push(action);
    }

    fn reserve(&mut self, least: u32, most: u32) -> Result<u32, NoRoom> {
        let room = self.memory.budget.saturating_sub(self.memory.reserved);
        let most = most.min(if self.memory.may_overdraw { room.max(least) } else { room });
        let extra = most.checked_sub(least).ok_or(NoRoom)?;
        // Other shards draw on the same budget, so there may be less than there seems to be.
        let frames = most - self.driver.pick(extra as usize + 1) as u32;
        self.memory.reserved += frames;
        Ok(frames)
    }

    fn unreserve(&mut self, frames: u32) {
        let had = self.memory.reserved;
        require!(self.oracle, frames <= had, "{} gave back frames that it never had", self.me);
        self.memory.reserved = had.saturating_sub(frames);
        self.check_budget();
    }

    fn install(&mut self, extent: Extent, pages: PageSet, content: &Content, access: Access) {
        let mut missing = pages;
        for &(slot, words) in content.iter().filter(|(slot, _)| pages.contains(*slot)) {
            self.map(extent.page(slot), Frame { words, access });
            missing -= PageSet::single(slot);
        }
        require!(self.oracle, missing.is_empty(), "{} has no content for {missing:?}", self.me);
        self.check_budget();
        self.maybe_race(extent);
    }

    fn protect(&mut self, extent: Extent, pages: PageSet) {
        self.remap(extent, pages, |frame| Some(Frame { access: Access::Read, ..frame }));
    }

    fn unprotect(&mut self, extent: Extent, pages: PageSet) {
        self.remap(extent, pages, |frame| Some(Frame { access: Access::Write, ..frame }));
    }

    fn copy(&mut self, extent: Extent, pages: PageSet) -> Content {
        let frame = |slot| Some((slot, self.memory.frames.get(&extent.page(slot))?.words));
        let content = pages.slots().filter_map(frame).collect();
        // This is the worst moment for a store, so it is not left to chance.
        self.race(extent, pages);
        content
    }

    fn remove(&mut self, extent: Extent, pages: PageSet) {
        self.remap(extent, pages, |_| None);
    }

    fn preserve(&mut self, extent: Extent, pages: PageSet) {
        self.maybe_race(extent);
        let content = self.copy(extent, pages);
        let earlier = self.memory.saving.as_mut().map(|part| part.insert(extent, content));
        require!(
            self.oracle,
            earlier == Some(None),
            "{} preserved {extent:?} out of turn",
            self.me
        );
    }

    fn load(&mut self, word: Addr) -> u32 {
        let frame = self.memory.frames.get(&word.page());
        require!(self.oracle, frame.is_some(), "{} loaded {word:?} from no frame", self.me);
        frame.map_or(0, |frame| frame.words[index_of(word.in_guest())])
    }

    fn add(&mut self, place: Addr, _: u8, amount: u64) -> Option<u64> {
        let (word, frame) = (place.in_guest(), self.memory.frames.get(&place.page()));
        let is_writable = frame.is_some_and(|frame| frame.access == Access::Write);
        require!(self.oracle, is_writable, "{} added to {word:?}, which it cannot write", self.me);
        if frame.is_none() || !self.memory.has_right(word, Access::Write) {
            self.driver.note(Mark::AdditionWithoutRights);
            return None;
        }
        self.driver.note(if word == place { Mark::AddedToPage } else { Mark::AddedToPart });
        self.driver.note_if(self.memory.halted, Mark::AddedAtStoppedNode);
        self.driver.note_if(self.memory.saving.is_some(), Mark::AddedWhileSaving);
        let old = self.memory.access(self.oracle, word, |old| Some(old + amount as u32));
        self.oracle.on_addition(word, old);
        Some(old.into())
    }

    fn mark_split(&mut self, extent: Extent, pages: PageSet, is_marked: bool) {
        for page in pages_of(extent, pages) {
            let markers = &mut self.memory.markers;
            let changed = if is_marked { markers.insert(page) } else { markers.remove(&page) };
            require!(self.oracle, changed, "{} marked {page:?} twice", self.me);
        }
        self.check_budget();
    }

    fn parts_from_page(page: &Content, parts: Extent) -> Content {
        (0..2).map(|slot| (slot, clip(parts.page(slot), page[0].1))).collect()
    }

    fn page_from_parts(page: Page, parts: Vec<Content>) -> Content {
        let word = |index: usize| parts.iter().flatten().map(|(_, words)| words[index]).sum();
        vec![(page.slot(), std::array::from_fn(word))]
    }

    fn withhold(&mut self, _: Extent, wanted: PageSet, _: Goal) -> PageSet {
        wanted & self.driver.withhold()
    }

    fn hold(&mut self, _: Extent, _: PageSet, _: Goal) -> Duration {
        self.driver.hold()
    }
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
