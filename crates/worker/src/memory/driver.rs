//! The protocol's [`Host`]: its wishes, as page-table calls and questions to policy.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use smallvec::SmallVec;
use tessellate_protocol::coherence::{Action, Goal, Host, Message, NoRoom};
use tessellate_trace::Work;
use tessellate_types::{Access, Addr, Extent, Page, PageSet, Span};

use super::shard::Notes;
use super::{Actions, Memory};
use crate::messages::Content;
use crate::tracing;

/// Changes the page tables during one step, and collects its actions.
pub struct Driver<'a> {
    memory: &'static Memory,
    notes: &'a mut Notes,
    actions: &'a mut Actions,
    last_taken: Option<(Extent, PageSet)>,
    /// The next pages to be installed or unprotected are so already, in frames that were reserved.
    pub(super) in_place: bool,
    to_self: SmallVec<[Message<Content>; 2]>,
}

fn spans(extent: Extent, pages: PageSet) -> SmallVec<[Span; 4]> {
    extent.guest_spans(pages).collect()
}

impl<'a> Driver<'a> {
    pub(super) fn new(
        memory: &'static Memory,
        notes: &'a mut Notes,
        actions: &'a mut Actions,
    ) -> Self {
        Driver {
            memory,
            notes,
            actions,
            last_taken: None,
            in_place: false,
            to_self: SmallVec::new(),
        }
    }

    pub(super) fn next_to_self(&mut self) -> Option<Message<Content>> {
        (!self.to_self.is_empty()).then(|| self.to_self.remove(0))
    }

    /// A page that is protected and then dropped was taken once.
    fn note_taken(&mut self, extent: Extent, pages: PageSet) {
        if self.last_taken.replace((extent, pages)) != Some((extent, pages)) {
            if let Some(heat) = self.notes.heat.get_mut(&extent) {
                heat.on_taken(pages, self.memory.link.now());
            }
            self.notes.contention.on_taken(extent, pages, self.memory.link.now());
        }
    }

    fn note_writable(&mut self, extent: Extent, pages: PageSet) {
        if !extent.is_parts() {
            self.memory.unsettled.note(extent);
        }
        self.notes.contention.on_writable(extent, pages, |word| self.memory.peek(word));
    }

    fn install_parts(&mut self, extent: Extent, parts: PageSet, content: &Content, access: Access) {
        let (split, shadows) = (self.memory.window.split(), &mut self.notes.shadows);
        shadows.add_users(split, extent.split_page().expect("they are parts"), parts.count());
        let expected = shadows.part_use(extent).expect("it has a shadow").expected;
        content.install_parts(split, extent, parts);
        // A part that no thread has been allowed to use can leave without interrupting any core, as
        // most do after a split. And the first use of one that was expected is worth seeing.
        let is_group = !self.notes.contention.group(extent).is_empty();
        if (parts, access) != (PageSet::ALL, Access::Write) || is_group {
            extent.guest_spans(parts - expected).for_each(|span| split.allow(span, access));
        }
    }
}

impl Host for Driver<'_> {
    type Content = Content;

    fn act(&mut self, action: Action<Content>) {
        let Memory { link, stats, .. } = self.memory;
        if let Action::Send(to, message) = &action {
            tracing::sent(link.id, *to, message);
            match *to == link.id {
                true => stats.note_arrival(message),
                false => stats.page_transfers.add(message.content_pages()),
            }
        }
        match action {
            Action::Send(to, message) if to == link.id => self.to_self.push(message),
            action => self.actions.list.push(action),
        }
    }

    fn reserve(&mut self, least: u32, most: u32) -> Result<u32, NoRoom> {
        let frames = &self.memory.frames;
        match self.in_place {
            true => Ok(most),
            // No node takes pages off another before a cut, so a join cannot wait for room.
            false if self.memory.is_refusing_offers() => Ok(frames.overdraw(least)),
            false => frames.reserve(least, most),
        }
    }

    fn unreserve(&mut self, frames: u32) {
        self.memory.frames.unreserve(frames);
    }

    fn install(&mut self, extent: Extent, pages: PageSet, content: &Content, access: Access) {
        let _span = tracing::work(Work::Install, extent);
        self.memory.frames.occupy(if extent.is_parts() { 0 } else { pages.count() });
        if std::mem::take(&mut self.in_place) {
            return assert_eq!((pages, access), (PageSet::ALL, Access::Write));
        }
        match extent.is_parts() {
            true => self.install_parts(extent, pages, content, access),
            false => content.install(self.memory.window, extent, pages, access),
        }
        if access == Access::Write {
            self.note_writable(extent, pages);
        }
    }

    fn protect(&mut self, extent: Extent, pages: PageSet) {
        let _span = tracing::work(Work::Protect, extent);
        self.note_taken(extent, pages);
        let window = self.memory.window;
        match extent.is_parts() {
            true => window.split().revoke(&spans(extent, pages), Some(Access::Read)),
            false => extent.guest_spans(pages).for_each(|span| window.write_protect(span)),
        }
    }

    fn unprotect(&mut self, extent: Extent, pages: PageSet) {
        let _span = tracing::work(Work::Unprotect, extent);
        if std::mem::take(&mut self.in_place) {
            assert_eq!(pages, PageSet::ALL);
            return self.note_writable(extent, pages);
        }
        let window = self.memory.window;
        extent.guest_spans(pages).for_each(|span| match extent.is_parts() {
            true => window.split().allow(span, Access::Write),
            false => window.unprotect(span),
        });
        self.note_writable(extent, pages);
    }

    fn copy(&mut self, extent: Extent, pages: PageSet) -> Content {
        let _span = tracing::work(Work::Copy, extent);
        match extent.is_parts() {
            true => Content::copy_parts(self.memory.window.split(), extent, pages),
            false => Content::copy(self.memory.window, extent, pages),
        }
    }

    fn remove(&mut self, extent: Extent, pages: PageSet) {
        let _span = tracing::work(Work::Remove, extent);
        self.note_taken(extent, pages);
        let window = self.memory.window;
        if let Some(page) = extent.split_page() {
            window.split().revoke(&spans(extent, pages), None);
            return self.notes.shadows.remove_users(window.split(), page, pages.count());
        }
        self.notes
            .splitting
            .on_leaving(extent, pages, |page, bytes| window.copy_out(page.addr(), bytes));
        window.drop_many(&spans(extent, pages));
        self.memory.frames.vacate(pages.count());
    }

    fn load(&mut self, word: Addr) -> u32 {
        // One load, since other threads may be storing to the word. If the host's protection is
        // in the way they cannot be, and a copy is as good.
        let window = self.memory.window;
        window.try_load_u32(word.in_guest()).unwrap_or_else(|_| {
            let mut bytes = [0; 4];
            match word.page().is_part() {
                true => window.split().read(word.in_guest(), &mut bytes),
                false => window.copy_out(word, &mut bytes),
            }
            u32::from_ne_bytes(bytes)
        })
    }

    fn add(&mut self, word: Addr, len: u8, amount: u64) -> Option<u64> {
        let (window, span) = (self.memory.window, Span::at(word.in_guest(), len.into()));
        if word.page().is_part() {
            window.split().allow(span, Access::Write);
        }
        window.try_add(span, amount).ok()
    }

    fn mark_split(&mut self, extent: Extent, pages: PageSet, is_marked: bool) {
        let (Memory { frames, window, .. }, now) = (self.memory, self.memory.now());
        for page in pages.slots().map(|slot| extent.page(slot)) {
            if is_marked {
                frames.occupy(1);
                self.notes.shadows.add_users(window.split(), page, 1);
                self.notes.splitting.on_found_split(page, now);
            } else {
                frames.vacate(1);
                self.notes.shadows.remove_users(window.split(), page, 1);
            }
        }
    }

    fn parts_from_page(page: &Content, parts: Extent) -> Content {
        page.to_parts(parts)
    }

    fn page_from_parts(page: Page, parts: Vec<Content>) -> Content {
        Content::joined(page, parts)
    }

    fn preserve(&mut self, extent: Extent, pages: PageSet) {
        self.actions.debt = self.memory.copies.add(extent, pages, self.copy(extent, pages));
    }

    fn doubts_copies(&self) -> bool {
        self.memory.doubts.load(SeqCst) > 0
    }

    fn withhold(&mut self, extent: Extent, wanted: PageSet, _: Goal) -> PageSet {
        if extent.is_parts() {
            let used = self.notes.shadows.part_use(extent);
            return used.map_or(PageSet::EMPTY, |it| it.withhold(wanted, self.memory.now()));
        }
        self.notes.heat.entry(extent).or_default().withhold(wanted, self.memory.link.now())
            | wanted & self.notes.contention.bouncing_pages(extent)
    }

    fn hold(&mut self, extent: Extent, needed: PageSet, _: Goal) -> Duration {
        let memory = self.memory;
        // Threads have stopped for a checkpoint, perhaps with a mutex locked.
        if memory.is_refusing_offers() {
            return Duration::ZERO;
        }
        self.notes.contention.hold(extent, needed, memory.link.now(), |word| memory.peek(word))
    }
}
