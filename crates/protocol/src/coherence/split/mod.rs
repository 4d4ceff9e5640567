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

mod lend;
mod run;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, Extent, NodeId, PageSet, Update, Word};

use super::{Body, Host, Shard};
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
