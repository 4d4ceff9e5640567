//! Bringing an access to its page, for pages that are wanted everywhere at once.
//!
//! An *delegation* is one instruction's access to one word. It visits the page's owner as a futex
//! operation does, and its thread waits for the answer. Either it is carried out exactly once, or
//! it is declined and has had no effect; then the thread asks for the whole page.
//!
//! To run a store, the owner makes the page Modified and *splits* it: it unmaps it, so that it is
//! mapped nowhere, and keeps its content here. It may then lend a word to the node that asks. A word has
//! one keeper at a time, and every access to it is made by that keeper, within one step.
//!
//! ```text
//! thread's node --Visit--> owner --Ran, perhaps with the word--> thread's node
//!                          owner --Reclaim--> borrower --Return--> owner
//! ```
//!
//! The directory knows nothing of this. To it the page is still Modified, and the owner *mends* it,
//! by reclaiming every word and mapping it again, before anybody can have it whole. A borrower
//! returns a word at once, so mending waits for nothing else. No cut is made of a split page.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_types::{Access, Addr, Extent, NodeId, Page, PageSet, Update, Word};

use super::line::Line;
use super::{Body, Goal, Host, Shard, Site};
use crate::Ticket;
use crate::futex::{Op, Visit};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Delegation {
    pub update: Update,
    /// Asks to keep the word afterwards.
    pub borrow: bool,
}

/// How a delegation ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Ran {
    Done {
        found: u64,
        /// The owner, as far as the word's keeper knows.
        owner: NodeId,
    },
    /// The page is blank, or its keeper lacks the right or the room. That may pass.
    Unable,
    /// The owner's policy wants the page whole.
    Unwilling,
}

impl Ran {
    fn of(found: Option<u64>, owner: NodeId) -> Ran {
        found.map_or(Ran::Unable, |found| Ran::Done { found, owner })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SplitMessage {
    /// To the node that a delegation came from, with the word's value if it is lent.
    Ran(Ticket, Ran, Option<(Word, u64)>),
    Reclaim(Word),
    Return(Word, u64),
}

/// One line's part in all this.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Parts<C> {
    /// By slot. Their pages still count as resident and writable.
    splits: BTreeMap<u32, Split<C>>,
    borrowed: BTreeMap<Word, Borrowed>,
    /// Waiting for a word to be returned, a pin to be released or sharers to be recalled. Oldest first.
    held: Vec<Visit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Split<C> {
    /// Out of date for the words that are lent.
    content: C,
    /// Each word's borrower, until it has been asked for it back.
    lent: BTreeMap<Word, Option<NodeId>>,
    mending: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Borrowed {
    Here {
        value: u64,
        owner: NodeId,
    },
    /// The reclaim has overtaken the word.
    Owed,
}

impl<C> Default for Parts<C> {
    fn default() -> Self {
        Parts { splits: BTreeMap::new(), borrowed: BTreeMap::new(), held: Vec::new() }
    }
}

impl<C> Parts<C> {
    pub fn split_pages(&self) -> PageSet {
        self.splits.keys().map(|slot| PageSet::single(*slot)).collect()
    }

    /// The pages that must not be pinned just now.
    pub fn busy_pages(&self) -> PageSet {
        self.split_pages() | self.held.iter().map(|visit| visit.word.page().as_set()).collect()
    }

    pub fn holds_visits(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn borrows(&self) -> bool {
        !self.borrowed.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        let Parts { splits, borrowed, held } = self;
        splits.is_empty() && borrowed.is_empty() && held.is_empty()
    }
}

impl<C> Split<C> {
    fn reclaim<H: Host>(&mut self, site: &mut Site<H>, word: Word) {
        if let Some(borrower) = self.lent.get_mut(&word).and_then(Option::take) {
            site.send(borrower, Body::Split(SplitMessage::Reclaim(word)));
        }
    }
}

impl<C> Shard<C> {
    /// As [`Shard::futex`], but unless this node can see to it, it goes straight to the node that
    /// is thought to be the owner. A delegation is answered through the host's `ran`.
    pub fn visit_via(
        &mut self,
        host: &mut impl Host<Content = C>,
        guess: Option<NodeId>,
        (ticket, word, op): (Ticket, Addr, Op),
    ) {
        let visit = Visit { node: self.me, ticket, word, op };
        self.with_line(host, word.page().extent(), |line, site| match guess {
            Some(owner) if !line.can_see_to(visit) => site.send(owner, Body::Visit(visit)),
            _ => line.visit(site, visit),
        });
    }

    /// A short cut: makes the access, if this node is its word's keeper and has the right to.
    /// Returns what it found.
    pub fn run_here<H>(&mut self, host: &mut H, addr: Addr, update: Update) -> Option<u64>
    where
        H: Host<Content = C>,
    {
        self.lines.get_mut(&addr.page().extent())?.run_on_kept(host, addr, update)
    }

    /// Starts to mend every split page. A cut must wait until they are whole.
    pub fn mend_all(&mut self, host: &mut impl Host<Content = C>) {
        let split = self.lines.iter().filter(|(_, line)| !line.parts.splits.is_empty());
        for extent in split.map(|(extent, _)| *extent).collect::<Vec<_>>() {
            self.with_line(host, extent, |line, _| {
                line.parts.splits.values_mut().for_each(|split| split.mending = true);
            });
        }
    }

    pub fn split_pages(&self, extent: Extent) -> PageSet {
        self.lines.get(&extent).map(|line| line.parts.split_pages()).unwrap_or_default()
    }

    /// The value of a word of a split page, if this node is its keeper.
    pub fn kept<H: Host<Content = C>>(&self, word: Word) -> Option<u64> {
        let line = self.lines.get(&word.addr().page().extent())?;
        match line.parts.borrowed.get(&word) {
            Some(&Borrowed::Here { value, .. }) => Some(value),
            _ => line.unlent::<H>(word),
        }
    }
}

impl<C> Line<C> {
    fn can_see_to(&self, visit: Visit) -> bool {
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

    fn run_on_kept<H>(&mut self, host: &mut H, addr: Addr, update: Update) -> Option<u64>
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

    pub fn on_split_message<H: Host<Content = C>>(
        &mut self,
        site: &mut Site<H>,
        from: NodeId,
        it: SplitMessage,
    ) {
        let give_back = |site: &mut Site<H>, word, value| {
            site.send(from, Body::Split(SplitMessage::Return(word, value)));
        };
        match it {
            SplitMessage::Ran(ticket, ran, lent) => {
                if let Some((word, value)) = lent {
                    match self.parts.borrowed.remove(&word) {
                        None => {
                            _ = self
                                .parts
                                .borrowed
                                .insert(word, Borrowed::Here { value, owner: from })
                        }
                        Some(Borrowed::Owed) => give_back(site, word, value),
                        Some(Borrowed::Here { .. }) => panic!("{word:?} was lent twice"),
                    }
                }
                site.host.ran(ticket, ran);
            }
            SplitMessage::Reclaim(word) => match self.parts.borrowed.remove(&word) {
                None => _ = self.parts.borrowed.insert(word, Borrowed::Owed),
                Some(Borrowed::Here { value, .. }) => give_back(site, word, value),
                Some(Borrowed::Owed) => panic!("{word:?} was reclaimed twice"),
            },
            SplitMessage::Return(word, value) => {
                let split = self.parts.splits.get_mut(&word.addr().page().slot());
                let split = split.expect("a word was returned to a page that is whole");
                assert_eq!(split.lent.remove(&word), Some(None), "{word:?} was not reclaimed");
                H::set_word_in(&mut split.content, word, value);
            }
        }
    }

    /// Lets held visits go on, and then mends the pages that somebody needs whole.
    pub fn serve_parts<H: Host<Content = C>>(&mut self, site: &mut Site<H>) {
        for mut visit in std::mem::take(&mut self.parts.held) {
            // Or the visits behind it would have to wait for the word all over again.
            if let Op::Delegation(delegation) = &mut visit.op {
                delegation.borrow = false;
            }
            self.visit(site, visit);
        }
        if self.parts.splits.is_empty() {
            return;
        }
        let recalled = self.recalls.iter().map(|recall| recall.pages & recall.grant.need);
        let needed: PageSet = recalled.chain(self.waiting.iter().map(|(_, it)| it.pages)).collect();
        self.parts.splits.retain(|&slot, split| {
            split.mending |= needed.contains(slot);
            if !split.mending {
                return true;
            }
            for word in split.lent.keys().copied().collect::<Vec<_>>() {
                split.reclaim(site, word);
            }
            let is_whole = split.lent.is_empty();
            if is_whole {
                let pages = PageSet::single(slot);
                site.host.install(site.extent, pages, &split.content, Access::Write);
            }
            !is_whole
        });
    }
}

impl<H: Host> Site<'_, H> {
    pub(super) fn report(&mut self, visit: Visit, ran: Ran, lent: Option<(Word, u64)>) {
        match visit.node == self.me {
            true => self.host.ran(visit.ticket, ran),
            false => self.send(visit.node, Body::Split(SplitMessage::Ran(visit.ticket, ran, lent))),
        }
    }
}
