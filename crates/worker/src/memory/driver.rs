//! The protocol's [`Host`]: its wishes, as page-table calls, messages and mail.

use std::collections::VecDeque;

use smallvec::SmallVec;
use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{Host, Message, NoRoom, Outcome};
use tessellate_protocol::futex::Answer;
use tessellate_trace::Work;
use tessellate_types::{Access, Addr, Extent, NodeId, PageSet, Span};

use super::shard::Notes;
use super::{Memory, errands};
use crate::mailbox::Mail;
use crate::messages::{Content, Peer};
use crate::tracing;

/// Carries out what the protocol asks for during one step.
pub struct Driver<'a> {
    pub(super) memory: &'static Memory,
    pub(super) notes: &'a mut Notes,
    pub(super) last_taken: Option<(Extent, PageSet)>,
    pub(super) wakes: &'a mut u64,
    /// The next pages to be installed are there already, in frames that were reserved.
    pub(super) in_place: bool,
    /// Delivered when the step is over.
    pub(super) to_self: VecDeque<Message<Content>>,
}

fn spans(extent: Extent, pages: PageSet) -> impl Iterator<Item = Span> {
    pages.runs().map(move |run| extent.span_of(run))
}

impl Driver<'_> {
    /// A page that is protected and then dropped was taken once.
    fn note_taken(&mut self, extent: Extent, pages: PageSet) {
        if self.last_taken.replace((extent, pages)) != Some((extent, pages)) {
            if let Some(heat) = self.notes.heat.get_mut(&extent) {
                heat.on_taken(pages, self.memory.link.now());
            }
            self.notes.locks.get_mut(&extent).into_iter().for_each(|it| it.on_taken(pages));
        }
    }

    fn note_writable(&mut self, extent: Extent, pages: PageSet) {
        self.memory.unsettled.note(extent);
        if let Some(locks) = self.notes.locks.get_mut(&extent) {
            locks.on_arrival(pages, |word| self.memory.window.try_load_u32(word).unwrap_or(0));
        }
    }
}

impl Host for Driver<'_> {
    type Content = Content;

    fn send(&mut self, to: NodeId, message: Message<Content>) {
        tracing::sent(self.memory.link.id, to, &message);
        if to == self.memory.link.id {
            self.memory.stats.note_arrival(&message);
            return self.to_self.push_back(message);
        }
        self.memory.stats.page_transfers.add(message.content_pages());
        errands::send(to, Peer::Coherence(message));
    }

    fn resolve(&mut self, ticket: Ticket, outcome: Outcome) {
        errands::wake(self.memory.mailboxes.leave(ticket, Mail::Pages(outcome)));
    }

    fn answer(&mut self, ticket: Ticket, answer: Answer) {
        *self.wakes += u64::from(answer == Answer::Woken);
        errands::wake(self.memory.mailboxes.leave(ticket, Mail::Futex(answer)));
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
    }
}
