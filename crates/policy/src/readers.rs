//! Which pages of an extent its home has seen readers ask for.
//!
//! A writer's read-ahead runs off the end of its block. If the next block is a table that every node
//! is reading, they all lose those pages and all their threads stop. No one node knows where that
//! table is, but between them the readers have asked its home for nearly every page of it.

use tessellate_types::{NodeId, PageSet};

#[derive(Clone, Copy, Debug, Default)]
pub struct Readers {
    asked_for: PageSet,
    last: Option<NodeId>,
    /// A lone reader is more likely a consumer, who has finished with the pages.
    are_several: bool,
}

impl Readers {
    pub fn on_read(&mut self, reader: NodeId, need: PageSet) {
        self.are_several |= self.last.replace(reader).is_some_and(|last| last != reader);
        self.asked_for |= need;
    }

    /// Returns the part of `want` that a writer may have. It is shut out of any run of pages that is
    /// being read, unless it needs one of them, which shows that the run has a new use.
    pub fn on_write(&mut self, need: PageSet, want: PageSet) -> PageSet {
        let written = need & self.asked_for;
        let reused = self.tables().runs().map(PageSet::run).filter(|run| run.overlaps(written));
        self.asked_for -= reused.collect();
        if self.asked_for.is_empty() {
            *self = Readers::default();
        }
        if self.are_several { want - self.tables() } else { want }
    }

    /// A page next to one that was asked for may simply have come with it.
    fn tables(self) -> PageSet {
        let PageSet(bits) = self.asked_for;
        PageSet(bits | bits << 1 | bits >> 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guess_stops_at_a_table_until_the_table_itself_is_written() {
        let mut readers = Readers::default();
        for slot in [21, 22, 24, 27, 29, 50] {
            readers.on_read(NodeId(slot as u16), PageSet::single(slot));
        }
        let want = PageSet::run(1..60);
        let tables = PageSet::run(20..31) | PageSet::run(49..52);
        assert_eq!(readers.on_write(PageSet::single(0), want), want - tables);
        assert_eq!(readers.on_write(PageSet::single(24), want), want - PageSet::run(49..52));
    }
}
