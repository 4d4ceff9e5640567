//! Where threads on this node have asked for huge pages.
//!
//! It changes only speed, so other nodes are not told until a checkpoint is loaded.

use parking_lot::RwLock;
use rangemap::RangeSet;
use tessellate_types::{Addr, Span};

#[derive(Default)]
pub struct Advice(RwLock<RangeSet<u64>>);

impl Advice {
    pub fn set(&self, span: Span, is_wanted: bool) {
        let range = span.start.0..span.end.0;
        if is_wanted {
            self.0.write().insert(range);
        } else if self.0.read().overlaps(&range) {
            self.0.write().remove(range);
        }
    }

    pub fn spans(&self) -> Vec<Span> {
        self.0.read().iter().map(|it| Span { start: Addr(it.start), end: Addr(it.end) }).collect()
    }

    pub(super) fn covers(&self, span: Span) -> bool {
        self.0.read().get(&span.start.0).is_some_and(|range| range.end >= span.end.0)
    }
}
