//! The pages that a thread takes with it. Nobody on any node can use them until it is back.

use tessellate_protocol::coherence::{Afterwards, Goal, PinSet};
use tessellate_types::{Extent, PAGE_SIZE, Page, PageSet};
use tessellate_visit::Patch;

use super::is_plain;
use crate::faults::Parts;
use crate::mappings::Reliance;
use crate::memory::Memory;
use crate::messages::Content;

/// They are mapped again when it is dropped.
pub struct Loan {
    memory: &'static Memory,
    pieces: Vec<(Extent, PageSet, Content)>,
    _rights: Reliance,
}

impl Loan {
    /// Of those of `pages` that can be withdrawn at once.
    pub fn new(&Parts { memory, mappings, .. }: &Parts, pages: &[Page]) -> Loan {
        let _rights = mappings.reliances.begin(pages.iter().map(|page| page.span()).collect());
        let needs = PinSet::needs(pages.iter().map(|&page| (page, Goal::Write)));
        let mut pieces = Vec::new();
        // It must not wait for a checkpoint's disk with pages out.
        memory.as_handler(|actions| {
            for (extent, pages) in needs.into_iter().map(|need| (need.extent, need.pages)) {
                let pages = pages & memory.cached_mappings.pages(extent, is_plain);
                let mut shard = memory.shard(extent);
                let taken = shard.step(actions, |shard, host| shard.withdraw(host, extent, pages));
                pieces.extend(taken.map(|(pages, it)| (extent, pages, it.with_zeroes(pages))));
            }
        });
        Loan { memory, pieces, _rights }
    }

    /// `lines` says which to send of each page.
    pub fn pack(&mut self, lines: impl Fn(Page) -> u64) -> Vec<(Page, Patch)> {
        self.pages().map(|(page, bytes)| (page, Patch::excerpt(bytes, lines(page)))).collect()
    }

    pub fn apply(&mut self, patches: &[(Page, Patch)]) {
        for (page, patch) in patches {
            patch.apply(self.pages().find(|it| it.0 == *page).expect("it was lent").1);
        }
    }

    fn pages(&mut self) -> impl Iterator<Item = (Page, &mut [u8])> {
        self.pieces.iter_mut().flat_map(|(extent, pages, content)| {
            let bytes = content.bytes_mut().chunks_mut(PAGE_SIZE as usize);
            pages.slots().map(|slot| extent.page(slot)).zip(bytes)
        })
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.memory.with_actions(|actions| {
            for (extent, pages, content) in self.pieces.drain(..) {
                self.memory.shard(extent).step(actions, |shard, host| {
                    shard.put_back(host, extent, (pages, content), Afterwards::Mapped)
                });
            }
        });
    }
}
