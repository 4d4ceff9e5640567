//! Whether a thread is following a linked list, whose blocks it should ask for many at a time.
//!
//! A list has been found once an instruction's misses have twice been pointed to from the same place in
//! the block that it missed before. The thread then asks for *excerpts* for as long as each saves misses.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, NodeId, PAGE_SIZE, Page, Span};

use crate::prefetch::PAGE_WORDS;

/// A block is first touched no further than this from where it is pointed to.
const MOST_SKEW: u64 = 2048;
/// In misses. An excerpt takes more messages than a page, and the page might have been used again.
const PRICE: i64 = 2;
const MOST_CREDIT: i64 = 96;
/// Misses that are let pass after a search has failed, and after a list has not paid.
const LONGEST_PAUSES: [u32; 2] = [64, 256];
const LEAST_BYTES: u64 = 16 << 10;
/// An excerpt keeps its pages from changing, and others from being lent.
const LONGEST_USE: Duration = Duration::from_millis(100);

/// What to ask a block's owner for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Walk {
    pub first: Addr,
    /// Where in a block the pointer to the next is.
    pub link: u64,
    /// For a block whose length the owner cannot tell.
    pub block_len: u64,
    pub most_bytes: u64,
    /// The reader may read all of this.
    pub within: Span,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Shape {
    skew: u64,
    link: u64,
}

#[derive(Clone, Copy, Default)]
struct Sighting {
    instruction: Addr,
    missed: Addr,
    shape: Option<Shape>,
}

struct List {
    instruction: Addr,
    shape: Shape,
    block_len: u64,
    bytes: u64,
    credit: i64,
    /// Where its last excerpt ended.
    next: Addr,
}

/// How an excerpt was used.
#[derive(Default)]
pub struct Usage {
    pub blocks: usize,
    pub bytes: u64,
    pub took: Duration,
}

/// One thread's.
#[derive(Default)]
pub struct Lists {
    /// The latest first.
    sightings: [Sighting; 4],
    list: Option<List>,
    pause: u32,
    failures: u32,
    losses: u32,
}

impl Lists {
    /// For a load. `read` gives a page if it is here. Returns the block that was missed, if it is in a list.
    pub fn on_miss(
        &mut self,
        instruction: Addr,
        addr: Addr,
        read: impl FnOnce(Page) -> Option<[u64; PAGE_WORDS]>,
    ) -> Option<Addr> {
        if let Some(list) = &self.list {
            if addr.0.wrapping_sub(list.next.0) < list.block_len {
                return Some(list.next);
            }
            if instruction == list.instruction {
                return Some(addr - list.shape.skew);
            }
        }
        let known = self.sightings.iter().position(|it| it.instruction == instruction);
        self.sightings[..=known.unwrap_or(3)].rotate_right(1);
        let new = Sighting { instruction, missed: addr, shape: None };
        let last = std::mem::replace(&mut self.sightings[0], new);
        // Neighbours are better read ahead.
        if known.is_none() || last.missed.page().extent() == addr.page().extent() {
            return None;
        }
        if self.pause > 0 {
            self.pause -= 1;
            return None;
        }
        let shape = read(last.missed.page()).and_then(|words| find(&words, last.missed, addr));
        self.sightings[0].shape = shape;
        if shape.is_none() || last.shape.is_some_and(|it| Some(it) != shape) {
            self.failures = self.failures.saturating_add(1);
            self.pause = (self.failures / 4).min(LONGEST_PAUSES[0]);
        }
        let shape = shape.filter(|_| shape == last.shape)?;
        let block_len = (shape.skew.max(shape.link) + 8).max(PAGE_SIZE / 4);
        let (bytes, credit, next) = (4 * LEAST_BYTES, MOST_CREDIT / 4, Addr::NULL);
        (self.list, self.failures) =
            (Some(List { instruction, shape, block_len, bytes, credit, next }), 0);
        Some(addr - shape.skew)
    }

    /// `None` if the list has been given up.
    pub fn walk(&self, first: Addr, within: Span, most_bytes: u64) -> Option<Walk> {
        let &List { shape, block_len, bytes, .. } = self.list.as_ref()?;
        let most_bytes = bytes.min(most_bytes.max(LEAST_BYTES));
        Some(Walk { first, link: shape.link, block_len, most_bytes, within })
    }

    pub fn on_lent(&mut self, next: Addr, block_len: u64) {
        self.list.iter_mut().for_each(|list| (list.next, list.block_len) = (next, block_len));
    }

    pub fn on_used(&mut self, Usage { blocks, bytes, took }: Usage) {
        let Some(list) = &mut self.list else { return };
        let saved = blocks as i64 + (bytes / PAGE_SIZE / 2) as i64;
        list.credit = (list.credit + saved - PRICE).min(MOST_CREDIT);
        list.bytes = match took > LONGEST_USE {
            true => bytes / 2,
            false => (4 * bytes).max(list.bytes - list.bytes / 8),
        };
        list.bytes = list.bytes.max(LEAST_BYTES);
        if list.credit < 0 {
            self.give_up();
        }
    }

    pub fn give_up(&mut self) {
        (self.list, self.sightings) = Default::default();
        self.pause = (LONGEST_PAUSES[0] << self.losses.min(16)).min(LONGEST_PAUSES[1]);
        self.losses += 1;
    }
}

/// `words` are those of the page of `last`.
fn find(words: &[u64], last: Addr, addr: Addr) -> Option<Shape> {
    let shapes = words.iter().zip((0..).step_by(8)).filter_map(|(&word, offset): (_, u64)| {
        let skew = Some(addr.0.wrapping_sub(word)).filter(|&it| it < MOST_SKEW)?;
        let link = (offset + skew).checked_sub(last.offset_in_page())?;
        Some(Shape { skew, link })
    });
    shapes.min_by_key(|it| it.skew + it.link)
}

/// Where a node's excerpts have lately begun. A list that is read again and again is better kept in whole pages.
pub struct Beginnings(Vec<Addr>);

impl Default for Beginnings {
    fn default() -> Beginnings {
        Beginnings(vec![Addr::NULL; 4093])
    }
}

impl Beginnings {
    pub fn is_repeat(&mut self, first: Addr) -> bool {
        let slot = first.0 as usize % self.0.len();
        std::mem::replace(&mut self.0[slot], first) == first
    }
}

/// Which node has each part of the heaps. One is guessed only if it was found there twice in a row.
#[derive(Default)]
pub struct Owners(FxHashMap<u64, (NodeId, bool)>);

impl Owners {
    /// No two threads' heaps share so many bytes.
    const PART: u64 = 64 << 20;
    const MOST: usize = 1 << 16;

    pub fn guess(&self, block: Addr) -> Option<NodeId> {
        self.0.get(&(block.0 / Owners::PART)).filter(|it| it.1).map(|it| it.0)
    }

    pub fn on_found(&mut self, block: Addr, owner: NodeId) {
        if self.0.len() == Owners::MOST {
            self.0.clear();
        }
        let known = self.0.entry(block.0 / Owners::PART);
        known.and_modify(|it| *it = (owner, it.0 == owner)).or_insert((owner, false));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOAD: Addr = Addr(0x1000);

    fn block(nth: u64) -> Addr {
        Addr((nth + 1) << 28 | (nth % 7) << 9)
    }

    /// The pointer to the next block is at 16, and the thread first loads the word at 24.
    fn miss(lists: &mut Lists, nth: u64, is_linked: bool) -> Option<Addr> {
        let mut words = [7; PAGE_WORDS];
        if is_linked {
            words[block(nth - 1).offset_in_page() as usize / 8 + 2] = block(nth).0;
        }
        lists.on_miss(LOAD, block(nth) + 24, |_| Some(words))
    }

    #[test]
    fn a_list_is_found_at_its_third_miss_and_other_misses_are_none() {
        let mut lists = Lists::default();
        assert_eq!([1, 2, 3].map(|nth| miss(&mut lists, nth, true)), [None, None, Some(block(3))]);
        assert_eq!(lists.walk(block(3), Span::at(block(3), 1), 0).unwrap().link, 16);
        let mut lists = Lists::default();
        assert!((1..100).all(|nth| miss(&mut lists, nth, false).is_none()));
    }

    #[test]
    fn a_list_is_given_up_unless_its_excerpts_save_misses() {
        let lasts = |blocks| {
            let mut lists = Lists::default();
            (1..=3).for_each(|nth| _ = miss(&mut lists, nth, true));
            (0..99).for_each(|_| lists.on_used(Usage { blocks, bytes: 512, took: Duration::ZERO }));
            miss(&mut lists, 4, true).is_some()
        };
        assert_eq!([1, 4].map(lasts), [false, true]);
    }
}
