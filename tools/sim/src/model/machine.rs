//! What a pretend node lends its pager: page tables that are watched, and a policy that is the driver's.

use std::time::Duration;

use tessellate_pager::{Event, Machine, Policy};
use tessellate_protocol::coherence::{Action, Body, Message, NoRoom, Revocation, Shootdown};
use tessellate_types::{Access, Addr, Extent, JobTime, NodeId, Page, PageSet};

use super::Driver;
use super::node::{Frame, Memory};
use super::page::{self, Content, RACED_WORD, clip, index_of, pages_of, whole, word};
use crate::coverage::Mark;
use crate::oracle::{Oracle, require};

pub struct ModelMachine<'a> {
    pub me: NodeId,
    pub memory: &'a mut Memory,
    pub oracle: &'a mut Oracle,
    pub driver: &'a mut dyn Driver,
    /// A discard is checked after its last step, so that step must not go on to the page's next use.
    pub is_discarding: bool,
}

impl ModelMachine<'_> {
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

impl Machine for ModelMachine<'_> {
    type Content = Content;

    const PARTS: &'static [PageSet] = page::PARTS;

    fn is_prompt(&mut self, action: &Action<Content>) -> bool {
        let &Action::Shootdown(Shootdown { extent, pages, revocation }) = action else {
            return !self.is_discarding && self.driver.loops_back();
        };
        if !self.driver.delays_shootdown() {
            return true;
        }
        for page in pages_of(extent, pages) {
            self.memory.frames.entry(page).and_modify(|frame| frame.pending = Some(revocation));
        }
        false
    }

    fn on_send(&mut self, _: NodeId, message: &Message<Content>) {
        if let Body::Answer(tickets, answer) = &message.body {
            tickets.iter().for_each(|ticket| self.oracle.on_answer(*ticket, *answer));
        }
        self.maybe_race(message.extent);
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
            self.map(extent.page(slot), Frame::new(words, access));
            missing -= PageSet::single(slot);
        }
        require!(self.oracle, missing.is_empty(), "{} has no content for {missing:?}", self.me);
        self.check_budget();
        self.maybe_race(extent);
    }

    fn shoot_down(&mut self, Shootdown { extent, pages, revocation }: Shootdown) {
        self.remap(extent, pages, |Frame { words, .. }| {
            (revocation == Revocation::Protect).then_some(Frame::new(words, Access::Read))
        });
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

    fn doubts_copies(&self) -> bool {
        false
    }

    fn preserve(&mut self, extent: Extent, pages: PageSet) {
        self.maybe_race(extent);
        let mut content = self.copy(extent, pages);
        let kept = |slot| Some((slot, *self.memory.kept.0.get(&extent.page(slot))?));
        content.extend(pages.slots().filter_map(kept));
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

    fn word_in(content: &Content, word: Addr) -> u32 {
        let unit = content.iter().find(|(slot, _)| *slot == word.page().slot());
        unit.expect("it is the content of that word").1[index_of(word.in_guest())]
    }

    fn mark_split(&mut self, extent: Extent, pages: PageSet, is_marked: bool) {
        for page in pages_of(extent, pages) {
            let markers = &mut self.memory.markers;
            let changed = if is_marked { markers.insert(page) } else { markers.remove(&page) };
            require!(self.oracle, changed, "{} marked {page:?} twice", self.me);
        }
        self.check_budget();
    }

    fn set_shadow(&mut self, page: Page, exists: bool) {
        let Memory { shadows, frames, markers, .. } = self.memory;
        let changed = if exists { shadows.insert(page) } else { shadows.remove(&page) };
        let is_used = frames.keys().any(|unit| unit.is_part() && whole(*unit) == page)
            || !exists && markers.contains(&page);
        require!(self.oracle, changed && !is_used, "{} lost the shadow of {page:?}", self.me);
    }

    /// Here, threads can use a part as soon as it is installed.
    fn allow(&mut self, extent: Extent, parts: PageSet, access: Access) {
        for part in pages_of(extent, parts) {
            let is_due = self.memory.frames.get(&part).and_then(Frame::due_access) >= Some(access)
                && self.memory.shadows.contains(&whole(part));
            require!(self.oracle, is_due, "{} allowed {access:?} of {part:?}", self.me);
        }
    }

    fn parts_from_page(page: &Content, parts: Extent) -> Content {
        (0..2).map(|slot| (slot, clip(parts.page(slot), page[0].1))).collect()
    }

    fn page_from_parts(page: Page, parts: Vec<Content>) -> Content {
        let word = |index: usize| parts.iter().flatten().map(|(_, words)| words[index]).sum();
        vec![(page.slot(), std::array::from_fn(word))]
    }
}

/// It learns nothing, and answers as the driver chooses.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Arbitrary;

impl Policy<ModelMachine<'_>> for Arbitrary {
    fn observe(&mut self, _: &ModelMachine, _: JobTime, _: Event) {}

    fn withhold(&mut self, on: &mut ModelMachine, _: JobTime, _: Extent, all: PageSet) -> PageSet {
        all & on.driver.withhold()
    }

    fn hold(&mut self, on: &mut ModelMachine, _: JobTime, _: Extent, _: PageSet) -> Duration {
        on.driver.hold()
    }

    fn expose(&mut self, _: Extent, parts: PageSet, _: Access) -> PageSet {
        parts
    }
}
