//! A window under `ulimit -v`, which counts addresses that are only reserved too.
//!
//! Such a window is mapped a chunk at a time, as the guest comes to each, and a chunk then stays.
//! Nothing of the worker's lands in the gaps, since the kernel hands out addresses from the top.

use std::io;

use parking_lot::RwLock;
use rangemap::RangeSet;
use tessellate_types::{Addr, Span};

const CHUNK: u64 = 32 << 20;

/// The parts that are mapped.
#[derive(Default)]
pub struct Sparse(RwLock<RangeSet<u64>>);

impl Sparse {
    pub fn within(&self, span: Span) -> Vec<Span> {
        let mapped = self.0.read();
        let parts = mapped.overlapping(span.start.0..span.end.0);
        parts.map(|it| span.intersect(Span { start: Addr(it.start), end: Addr(it.end) })).collect()
    }

    /// Has `map` fill each gap in the chunks around `span`, as far as they are in the `window`.
    pub fn cover(
        &self,
        span: Span,
        window: Span,
        map: impl Fn(Span) -> io::Result<()>,
    ) -> io::Result<()> {
        let start = window.start.0.max(span.start.0 / CHUNK * CHUNK);
        let chunks = start..window.end.0.min(span.end.0.next_multiple_of(CHUNK));
        if chunks.is_empty() || self.0.read().gaps(&chunks).next().is_none() {
            return Ok(());
        }
        let mut mapped = self.0.write();
        for gap in Vec::from_iter(mapped.gaps(&chunks)) {
            map(Span { start: Addr(gap.start), end: Addr(gap.end) })?;
            mapped.insert(gap);
        }
        Ok(())
    }
}
