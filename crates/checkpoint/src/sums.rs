//! What tells one page's bytes from all others.

use std::sync::Arc;

use tessellate_types::{PAGE_SIZE, PageSet};

pub type Sum = [u8; 16];

/// Stands for a page of zeroes, which is never stored.
const OF_ZEROES: Sum = [0; 16];

pub fn sum_of(bytes: &[u8]) -> Sum {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}

/// Of each of some pages of one extent.
#[derive(Clone, PartialEq)]
pub struct Sums {
    pub pages: PageSet,
    each: Arc<[Sum]>,
}

impl Sums {
    /// The `bytes` are those of the `stored` pages, and the others are zeroes.
    pub fn new(pages: PageSet, stored: PageSet, bytes: &[u8]) -> Sums {
        let mut copies = bytes.chunks(PAGE_SIZE as usize);
        let sum = |slot| match stored.contains(slot) {
            true => sum_of(copies.next().expect("it is stored")),
            false => OF_ZEROES,
        };
        Sums { pages, each: pages.slots().map(sum).collect() }
    }

    pub fn get(&self, slot: u32) -> Option<Sum> {
        let before = self.pages.0 & ((1 << slot) - 1);
        self.pages.contains(slot).then(|| self.each[before.count_ones() as usize])
    }

    /// The pages that both have, with the same bytes.
    pub fn shared_with(&self, other: &Sums) -> PageSet {
        let both = (self.pages & other.pages).slots();
        both.filter(|&slot| self.get(slot) == other.get(slot)).map(PageSet::single).collect()
    }

    /// One for all of these pages.
    pub fn of_all(&self, pages: PageSet) -> Sum {
        let each = Vec::from_iter(pages.slots().map(|it| self.get(it).expect("it is among them")));
        sum_of(each.as_flattened())
    }

    pub fn join(&self, other: &Sums) -> Sums {
        assert!(!self.pages.overlaps(other.pages), "two chunks hold the same page");
        let pages = self.pages | other.pages;
        let sum = |slot| self.get(slot).or(other.get(slot)).expect("one has it");
        Sums { pages, each: pages.slots().map(sum).collect() }
    }
}
