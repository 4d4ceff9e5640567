//! The account of what a trustee holds. That is outside the budget, where no evictor sees it. So it gives
//! way as the worker fills, and the two together stay within the budget.

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tessellate_sys::process::trustee::{self, Trustee};
use tessellate_types::{Extent, PAGE_SIZE, PageSet, WINDOW};

use crate::memory::Memory;

/// The last worker's own memory is no part of a budget either. More than this is its checkpoint's copies.
const RUNTIME_BYTES: u64 = 128 << 20;

pub struct Holding {
    trustee: RwLock<Option<Trustee>>,
    /// These frames go only with the trustee itself.
    unlisted: u64,
    list: Mutex<List>,
}

struct List {
    pages: FxHashMap<Extent, PageSet>,
    count: u64,
    /// The last is the first to go.
    order: Vec<(Extent, PageSet)>,
}

impl List {
    /// Returns those of them that were there.
    fn remove(&mut self, extent: Extent, pages: PageSet) -> PageSet {
        let Some(held) = self.pages.get_mut(&extent) else { return PageSet::EMPTY };
        let removed = *held & pages;
        (*held, self.count) = (*held - pages, self.count - u64::from(removed.count()));
        removed
    }
}

impl Holding {
    /// If the pages may not be used, their memory is free when this returns.
    pub fn take(may_be_used: bool) -> Option<Holding> {
        let (bytes, trustee) = (trustee::kept_bytes(), Trustee::take()?);
        let order = if may_be_used { trustee.pages() } else { Vec::new() };
        if order.is_empty() {
            trustee.end(WINDOW);
            return None;
        }
        let unlisted = bytes.saturating_sub(trustee.bytes() + RUNTIME_BYTES) / PAGE_SIZE;
        let (pages, count) = (order.iter().copied().collect(), trustee.bytes() / PAGE_SIZE);
        let list = Mutex::new(List { pages, count, order });
        Some(Holding { trustee: Some(trustee).into(), unlisted, list })
    }

    pub fn bytes(&self) -> u64 {
        self.list.lock().count * PAGE_SIZE
    }

    pub fn has(&self, extent: Extent, pages: PageSet) -> bool {
        self.list.lock().pages.get(&extent).is_some_and(|it| it.covers(pages))
    }

    /// These go last: they only move to the worker. The others go by their addresses, which frees whole huge frames.
    pub fn prefer(&self, wanted: &FxHashMap<Extent, PageSet>) {
        let List { pages, order, .. } = &mut *self.list.lock();
        let mut all = Vec::from_iter(pages.iter().map(|(&extent, &pages)| (extent, pages)));
        all.sort_unstable_by_key(|it| it.0);
        let others = |&(extent, pages): &(Extent, PageSet)| {
            (extent, pages - wanted.get(&extent).copied().unwrap_or_default())
        };
        *order = all.iter().copied().chain(all.iter().map(others)).collect();
    }

    /// The bytes that are in the place of the `stored` pages, which may be any. All of `pages` are then freed.
    pub fn give(&self, extent: Extent, stored: PageSet, pages: PageSet) -> Option<Vec<u8>> {
        let (trustee, held) = (self.trustee.read(), self.list.lock().remove(extent, pages));
        let trustee = trustee.as_ref()?;
        let read = || {
            let mut bytes = vec![0; (u64::from(stored.count()) * PAGE_SIZE) as usize];
            let mut rest = &mut bytes[..];
            let is_read = extent.guest_spans(stored).all(|span| {
                let into =
                    rest.split_off_mut(..span.len() as usize).expect("there is room for all");
                trustee.read(span.start, into)
            });
            is_read.then_some(bytes)
        };
        let bytes = held.covers(stored).then(read).flatten();
        extent.guest_spans(held).for_each(|span| trustee.free(span));
        bytes
    }

    /// Frees as much as the worker's own frames need.
    pub fn give_way(&self, memory: &Memory) {
        let frames = &memory.frames;
        let is_over = |count| frames.reserved() + self.unlisted + count > frames.marks.high();
        while is_over(self.list.lock().count) {
            let Some((extent, pages)) = self.list.lock().order.pop() else { return self.end() };
            self.give(extent, PageSet::EMPTY, pages);
        }
    }

    /// It does not wait for the memory.
    pub fn end(&self) {
        self.trustee.write().take().inspect(|it| it.free(WINDOW));
    }
}
