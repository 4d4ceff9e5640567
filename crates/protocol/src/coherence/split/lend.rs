//! Words going out and coming back, and mending a page once they all have.

use tessellate_types::{Access, NodeId, PageSet, Word};

use super::{Borrowed, Split, SplitMessage};
use crate::coherence::line::Line;
use crate::coherence::{Body, Host, Site};
use crate::futex::Op;

impl<C> Split<C> {
    pub(super) fn reclaim<H: Host>(&mut self, site: &mut Site<H>, word: Word) {
        if let Some(borrower) = self.lent.get_mut(&word).and_then(Option::take) {
            site.send(borrower, Body::Split(SplitMessage::Reclaim(word)));
        }
    }
}

impl<C> Line<C> {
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
