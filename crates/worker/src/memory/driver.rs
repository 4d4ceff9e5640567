//! The protocol's [`Host`]: its wishes, as page-table calls and questions to policy.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use smallvec::SmallVec;
use tessellate_protocol::coherence::{Action, Goal, Host, Message, NoRoom};
use tessellate_trace::Work;
use tessellate_types::{Access, Addr, Extent, PageSet, Span};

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
    /// The next pages to be installed are there already, in frames that were reserved.
    pub(super) in_place: bool,
    to_self: SmallVec<[Message<Content>; 2]>,
}

fn spans(extent: Extent, pages: PageSet) -> impl Iterator<Item = Span> {
    pages.runs().map(move |run| extent.span_of(run))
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
        self.memory.unsettled.note(extent);
        self.notes.contention.on_writable(extent, pages, |word| self.memory.peek(word));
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
            action => self.actions.0.push(action),
        }
    }

    fn reserve(&mut self, least: u32, most: u32) -> Result<u32, NoRoom> {
        if self.in_place { Ok(most) } else { self.memory.frames.reserve(least, most) }
    }

    fn unreserve(&mut self, frames: u32) {
        self.memory.frames.unreserve(frames);
    }

    fn install(&mut self, extent: Extent, pages: PageSet, content: &Content, access: Access) {
        let _span = tracing::work(Work::Install, extent);
        self.memory.frames.occupy(pages.count());
        if std::mem::take(&mut self.in_place) {
            return assert_eq!((pages, access), (PageSet::ALL, Access::Write));
        }
        content.install(self.memory.window, extent, pages, access);
        if access == Access::Write {
            self.note_writable(extent, pages);
        }
    }

    fn protect(&mut self, extent: Extent, pages: PageSet) {
        let _span = tracing::work(Work::Protect, extent);
        self.note_taken(extent, pages);
        spans(extent, pages).for_each(|span| self.memory.window.write_protect(span));
    }

    fn unprotect(&mut self, extent: Extent, pages: PageSet) {
        let _span = tracing::work(Work::Unprotect, extent);
        spans(extent, pages).for_each(|span| self.memory.window.unprotect(span));
        self.note_writable(extent, pages);
    }

    fn copy(&mut self, extent: Extent, pages: PageSet) -> Content {
        let _span = tracing::work(Work::Copy, extent);
        Content::copy(self.memory.window, extent, pages)
    }

    fn remove(&mut self, extent: Extent, pages: PageSet) {
        let _span = tracing::work(Work::Remove, extent);
        self.note_taken(extent, pages);
        self.memory.window.drop_many(&spans(extent, pages).collect::<SmallVec<[_; 4]>>());
        self.memory.frames.vacate(pages.count());
    }

    fn load(&mut self, word: Addr) -> u32 {
        // One load, since other threads may be storing to the word. If the host's protection is
        // in the way they cannot be, and a copy is as good.
        self.memory.window.try_load_u32(word).unwrap_or_else(|_| {
            let mut bytes = [0; 4];
            self.memory.window.copy_out(word, &mut bytes);
            u32::from_ne_bytes(bytes)
        })
    }

    fn preserve(&mut self, extent: Extent, pages: PageSet) {
        let saving = self.memory.saving.lock().clone().expect("a cut is being saved");
        saving(extent, pages, self.copy(extent, pages));
    }

    fn withhold(&mut self, extent: Extent, wanted: PageSet) -> PageSet {
        self.notes.heat.entry(extent).or_default().withhold(wanted, self.memory.link.now())
            | wanted & self.notes.contention.hot_pages(extent)
    }

    fn hold(&mut self, extent: Extent, needed: PageSet, _: Goal) -> Duration {
        let memory = self.memory;
        // Threads have stopped for a checkpoint, perhaps with a mutex locked.
        if memory.refusing_offers.load(Relaxed) {
            return Duration::ZERO;
        }
        self.notes.contention.hold(extent, needed, memory.link.now(), |word| memory.peek(word))
    }
}
