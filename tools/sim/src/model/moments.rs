//! Moments that overlap, and the check that no page is wrongly said to be unchanged since one.

use std::collections::BTreeMap;

use tessellate_protocol::coherence::Moment;
use tessellate_types::{Access, NodeId, Page};

use super::Step;
use super::node::{Memory, Node};
use super::page::{Words, word};
use crate::coverage::Mark;
use crate::oracle::require;

/// For each purpose.
const MOST_MOMENTS: usize = 2;

/// What a node's frames held at each of its moments.
pub type Memories = BTreeMap<Moment, BTreeMap<Page, Words>>;

impl Memory {
    fn words_of(&self, page: Page) -> Option<Words> {
        self.frames.get(&page).map(|frame| frame.words).or(self.kept.0.get(&page).copied())
    }
}

impl Step<'_> {
    pub(super) fn note_moment(&mut self, me: NodeId, purpose: &'static str) {
        let Node { pager, memory, memories, .. } = &mut *self.nodes[me.index()];
        let earlier = Vec::from_iter(memories.keys().copied().filter(|it| it.purpose == purpose));
        if earlier.len() == MOST_MOMENTS {
            pager.protocol.forget_moment(earlier[0]);
            memories.remove(&earlier[0]);
        }
        let moment = Moment { purpose, number: earlier.last().map_or(0, |it| it.number + 1) };
        pager.protocol.note_moment(moment);
        let frames = self.plan.pages.iter().filter_map(|&it| Some((it, memory.words_of(it)?)));
        memories.insert(moment, frames.collect());
    }

    pub(super) fn check_moments(&mut self, me: NodeId) {
        let Node { pager, memory, memories, .. } = &*self.nodes[me.index()];
        for &page in &self.plan.pages {
            let mut answers = [0; 2];
            for (&moment, frames) in memories {
                let unchanged = pager.protocol.unchanged_since(moment, page.extent());
                answers[usize::from(unchanged.contains(page.slot()))] += 1;
                if !unchanged.contains(page.slot()) {
                    continue;
                }
                let is_latest = |words: &Words| {
                    (0..words.len()).all(|it| self.oracle.latest(word(page, it)) == Some(words[it]))
                };
                let holds = frames
                    .get(&page)
                    .is_some_and(|then| memory.words_of(page) == Some(*then) && is_latest(then))
                    && !memory.is_usable(page.addr(), Access::Write);
                require!(self.oracle, holds, "{me} says that {page:?} is as it was at {moment:?}");
            }
            let [noes, ayes] = answers;
            let is_copy = || !pager.holdings(page.extent()).owned.contains(page.slot());
            self.driver.note_if(ayes > 0 && is_copy(), Mark::CopyUnchanged);
            self.driver.note_if(ayes > 1, Mark::UnchangedSinceSeveralMoments);
            self.driver.note_if(ayes > 0 && noes > 0, Mark::UnchangedSinceOnlySomeMoments);
        }
    }
}
