//! Making a delegated access, and splitting its page if it needs that.

use std::collections::BTreeMap;

use tessellate_types::{Access, Addr, Page, Update, Word};

use super::{Borrowed, Delegation, Ran, Split, SplitMessage};
use crate::coherence::line::Line;
use crate::coherence::{Body, Goal, Host, Site};
use crate::futex::{Op, Visit};

impl<C> Line<C> {
    pub(super) fn can_see_to(&self, visit: Visit) -> bool {
        let borrowed = self.parts.borrowed.get(&Word::around(visit.word));
        self.has.owned.contains(visit.slot())
            || matches!((visit.op, borrowed), (Op::Delegation(_), Some(Borrowed::Here { .. })))
    }

    /// The value of a word, if its page is split here and it is not lent.
    pub fn unlent<H: Host<Content = C>>(&self, word: Word) -> Option<u64> {
        let split = self.parts.splits.get(&word.addr().page().slot())?;
        (!split.lent.contains_key(&word)).then(|| H::word_in(&split.content, word))
    }

    /// Keeps the visit for later, if something is in its way. Returns whether it did.
    pub fn hold_back<H: Host>(&mut self, site: &mut Site<H>, visit: Visit) -> bool {
        let must_wait = self.must_wait(visit);
        if must_wait {
            if let Some(split) = self.parts.splits.get_mut(&visit.slot()) {
                split.reclaim(site, Word::around(visit.word));
            }
            self.parts.held.push(visit);
        }
        must_wait
    }

    fn must_wait(&self, visit: Visit) -> bool {
        let slot = visit.slot();
        match (visit.op, self.parts.splits.get(&slot)) {
            (Op::Delegation(_) | Op::Wait { .. }, Some(split)) => {
                split.lent.contains_key(&Word::around(visit.word))
            }
            (Op::Delegation(delegation), None) if delegation.update.access() == Access::Write => {
                match self.has.writable.contains(slot) {
                    true => self.pins.iter().any(|pin| pin.pages.contains(slot)),
                    false => (self.has.owned & self.asked()).contains(slot),
                }
            }
            _ => false,
        }
    }

    /// Nothing is in its way.
    pub fn run_delegation<H>(&mut self, site: &mut Site<H>, visit: Visit, delegation: Delegation)
    where
        H: Host<Content = C>,
    {
        let (addr, word, update) = (visit.word, Word::around(visit.word), delegation.update);
        if let Some(&Borrowed::Here { owner, .. }) = self.parts.borrowed.get(&word) {
            let found = self.run_on_kept(site.host, addr, update);
            return site.report(visit, Ran::of(found, owner), None);
        }
        if !self.has.owned.contains(visit.slot()) {
            return site.send(site.home, Body::Route(visit));
        }
        if !self.parts.splits.contains_key(&visit.slot()) && !self.split_for(site, visit, update) {
            return;
        }

        let ran = Ran::of(self.run_on_kept(site.host, addr, update), site.me);
        let split = self.parts.splits.get_mut(&visit.slot()).expect("it is split by now");
        let lends = delegation.borrow && visit.node != site.me && !split.mending;
        if lends {
            split.lent.insert(word, Some(visit.node));
        }
        site.report(visit, ran, lends.then(|| (word, H::word_in(&split.content, word))));
    }

    pub(super) fn run_on_kept<H>(&mut self, host: &mut H, addr: Addr, update: Update) -> Option<u64>
    where
        H: Host<Content = C>,
    {
        let word = Word::around(addr);
        if let Some(Borrowed::Here { value, .. }) = self.parts.borrowed.get_mut(&word) {
            return host.perform(addr, update, value);
        }
        let mut value = self.unlent::<H>(word)?;
        let found = host.perform(addr, update, &mut value)?;
        H::set_word_in(&mut self.parts.splits.get_mut(&addr.page().slot())?.content, word, value);
        Some(found)
    }

    /// Splits the page and returns true, or else deals with the visit in some other way.
    ///
    /// A store is never made in a mapped page: a thread here could have read past a store of its
    /// own that the visitor does not yet see. Unmapping the page ends that.
    fn split_for<H>(&mut self, site: &mut Site<H>, visit: Visit, update: Update) -> bool
    where
        H: Host<Content = C>,
    {
        let (addr, page) = (visit.word, visit.word.page());
        let ran = if !self.has.resident.contains(page.slot()) {
            Ran::Unable
        } else if update.access() == Access::Read {
            let value = site.host.load_word(Word::around(addr));
            Ran::of(value.and_then(|mut it| site.host.perform(addr, update, &mut it)), site.me)
        } else if !site.host.may_split(page) {
            Ran::Unwilling
        } else if self.has.writable.contains(page.slot()) {
            self.split(site, page);
            return true;
        } else if self.prefetch(site, Goal::Write, page.as_set()).is_empty() {
            Ran::Unable
        } else {
            self.parts.held.push(visit);
            return false;
        };
        site.report(visit, ran, None);
        false
    }

    fn split<H: Host<Content = C>>(&mut self, site: &mut Site<H>, page: Page) {
        let pages = page.as_set();
        self.before_change(site, pages);
        self.stop_writes(site, pages);
        let content = site.host.copy(site.extent, pages);
        site.host.remove(site.extent, pages);
        self.has.writable |= pages;
        let split = Split { content, lent: BTreeMap::new(), mending: false };
        self.parts.splits.insert(page.slot(), split);
    }
}

impl<H: Host> Site<'_, H> {
    pub fn report(&mut self, visit: Visit, ran: Ran, lent: Option<(Word, u64)>) {
        match visit.node == self.me {
            true => self.host.ran(visit.ticket, ran),
            false => self.send(visit.node, Body::Split(SplitMessage::Ran(visit.ticket, ran, lent))),
        }
    }
}
