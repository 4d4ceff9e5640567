//! Finds which pages a run's touches would wait for.

use rustc_hash::{FxHashMap, FxHashSet};
use tessellate_types::{Access, Addr, Extent, PageSet};

use crate::{LINE_SIZE, Peek, Touch};

/// A memory that is present or absent in whole pages.
pub trait Paged {
    /// Asked once in a run for each extent.
    fn present(&mut self, extent: Extent) -> Present;
    /// A line of a page that was readable. Returns false if it has gone since.
    fn read(&mut self, line: Addr, into: &mut [u8; LINE_SIZE]) -> bool;
}

/// Pages of one extent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Present {
    /// A load from these would not wait for another node.
    pub held: PageSet,
    /// Nor would a store to these.
    pub writable: PageSet,
    /// Those whose content can be looked at.
    pub readable: PageSet,
}

/// Pages that an instruction is expected to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Miss {
    pub instruction: Addr,
    pub access: Access,
    pub extent: Extent,
    pub pages: PageSet,
    /// Whether this run has seen the instruction stride through an array.
    pub is_stream: bool,
}

/// For one run.
pub struct Pages<M> {
    memory: M,
    /// Pages that have been reported count as held, so that they are reported once.
    extents: FxHashMap<Extent, Present>,
    misses: Vec<Miss>,
    streams: FxHashSet<Addr>,
    /// Each extent that this instruction comes to counts as a find, though its pages may be present.
    pub followed: Option<Addr>,
    last_followed: Option<Extent>,
}

impl<M: Paged> Pages<M> {
    pub fn new(memory: M) -> Self {
        let (extents, misses, streams) = Default::default();
        Pages { memory, extents, misses, streams, followed: None, last_followed: None }
    }

    /// Those found since this was last called, in order. No page comes twice for one access.
    pub fn misses(&mut self) -> impl Iterator<Item = Miss> {
        let Pages { misses, streams, .. } = self;
        misses.drain(..).map(|it| Miss { is_stream: streams.contains(&it.instruction), ..it })
    }

    fn report(&mut self, miss: Miss) {
        if miss.access == Access::Write {
            // One request can serve a load and the store that follows it.
            let loads = self.misses.iter_mut().filter(|it| it.extent == miss.extent);
            loads.for_each(|load| load.pages -= miss.pages);
            self.misses.retain(|load| !load.pages.is_empty());
        }
        // One request can serve the first page of a slice and the rest of it, too.
        match self.misses.last_mut() {
            Some(last) if Miss { pages: miss.pages, ..*last } == miss => last.pages |= miss.pages,
            _ => self.misses.push(miss),
        }
    }

    fn present(&mut self, extent: Extent) -> &mut Present {
        self.extents.entry(extent).or_insert_with(|| self.memory.present(extent))
    }
}

impl<M: Paged> Peek for Pages<M> {
    fn touch(&mut self, Touch { instruction, span, access, is_stream }: Touch) -> bool {
        self.streams.extend(is_stream.then_some(instruction));
        let mut is_new = false;
        for extent in Extent::covering(span) {
            is_new |= self.followed == Some(instruction)
                && self.last_followed.replace(extent) != Some(extent);
            let (present, is_store) = (self.present(extent), access == Access::Write);
            let pages =
                extent.pages_in(span) - if is_store { present.writable } else { present.held };
            if !pages.is_empty() {
                present.held |= pages;
                if is_store {
                    present.writable |= pages;
                }
                self.report(Miss { instruction, access, extent, pages, is_stream: false });
                is_new = true;
            }
        }
        is_new
    }

    fn read(&mut self, line: Addr, into: &mut [u8; LINE_SIZE]) -> bool {
        let page = line.page();
        let is_read = self.present(page.extent()).readable.contains(page.slot())
            && self.memory.read(line, into);
        if !is_read {
            self.present(page.extent()).readable -= page.as_set();
        }
        is_read
    }
}
