//! Fetching the blocks that a team's threads have left behind, once somebody here begins to read them.
//!
//! The thread that collects a team's results takes each from another worker's heap, which no stream
//! or stride foresees. But the allocator says what each worker has left as it exits. Each miss among
//! those pages buys about as many of them as the link could have carried in a few misses' time, so a
//! team whose blocks are not for this node costs it nothing.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use antidote::Mutex;
use tessellate_protocol::coherence::{Goal, Need};
use tessellate_types::{Extent, JobTime, PageSet};

use crate::memory::Memory;

const PAGES_FOR_A_MISS: u32 = 512;
/// After this long the pages are likely to hold other blocks.
const KEPT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Legacies {
    /// With the time at which they are forgotten.
    pages: Mutex<BTreeMap<Extent, (PageSet, JobTime)>>,
    /// The latest of those times, which spares most misses the lock.
    end: AtomicU64,
}

impl Legacies {
    pub fn add(&self, left: Vec<(Extent, PageSet)>, now: JobTime) {
        let mut pages = self.pages.lock();
        if self.end.swap((now + KEPT).0, Relaxed) < now.0 {
            pages.clear();
        }
        for (extent, new) in left {
            let old = pages.get(&extent).filter(|it| it.1 > now).map(|it| it.0);
            pages.insert(extent, (new | old.unwrap_or_default(), now + KEPT));
        }
    }

    pub fn on_miss(&self, memory: &'static Memory, need: Need) {
        let now = memory.now();
        if self.end.load(Relaxed) < now.0 {
            return;
        }
        let mut pages = self.pages.lock();
        let is_left = pages.get(&need.extent).is_some_and(|it| it.0.overlaps(need.pages));
        if !is_left || memory.frames.reserved() > memory.frames.marks.low() {
            return;
        }
        let (mut wanted, mut count) = (Vec::new(), 0);
        while count < PAGES_FOR_A_MISS
            && let Some((&extent, &(left, end))) = pages.range(need.extent..).chain(&*pages).next()
        {
            pages.remove(&extent);
            if end > now {
                count += left.count();
                wanted.push((extent, left));
            }
        }
        drop(pages);
        memory.with_actions(|actions| {
            for (extent, pages) in wanted {
                memory.prefetch_with(actions, extent, Goal::Read, pages);
            }
        });
    }
}
