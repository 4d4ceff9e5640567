//! Where pages have lately become writable, so that huge frames are made only of settled memory.

use antidote::Mutex;
use rustc_hash::FxHashSet;
use tessellate_sys::HUGE_PAGE_SIZE;
use tessellate_sys::per_core::PerCore;
use tessellate_types::{Addr, Extent, Span};

/// `None` if no huge frames will be made.
pub struct Unsettled(Option<PerCore<Mutex<Changes>>>);

#[derive(Default)]
pub struct Changes {
    pub count: u32,
    /// Each is the size of a huge page.
    pub blocks: FxHashSet<Addr>,
}

/// The aligned span that one huge frame would cover.
pub fn block_of(addr: Addr) -> Span {
    Span::at(Addr(addr.0 / HUGE_PAGE_SIZE * HUGE_PAGE_SIZE), HUGE_PAGE_SIZE)
}

impl Unsettled {
    pub(super) fn new(is_wanted: bool) -> Unsettled {
        Unsettled(is_wanted.then(PerCore::default))
    }

    pub(super) fn note(&self, extent: Extent) {
        if let Some(mut changes) = self.0.as_ref().map(|it| it.here().lock()) {
            changes.count = changes.count.saturating_add(1);
            changes.blocks.insert(block_of(extent.span().start).start);
        }
    }

    /// Those since the last call.
    pub fn take(&self) -> Option<Changes> {
        let mut all = Changes::default();
        for mut changes in self.0.as_ref()?.all().map(Mutex::lock) {
            all.count = all.count.saturating_add(std::mem::take(&mut changes.count));
            // The set keeps its room, so that misses do not have to grow it again.
            all.blocks.extend(changes.blocks.drain());
        }
        Some(all)
    }
}
