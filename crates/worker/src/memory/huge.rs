//! Giving huge frames to memory that has settled on this node.

use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tessellate_sys::HUGE_PAGE_SIZE;
use tessellate_types::{Addr, Extent, PageSet, Span};

use crate::node::Node;

/// A block must go this long without gaining a page. Short-lived buffers are not worth a copy.
const SETTLING: Duration = Duration::from_millis(100);
/// The copying may take one part in this many of the node's cores.
const CPU_SHARE: f64 = 32.0;

/// Where pages have become writable since the last look, in blocks the size of a huge page.
#[derive(Default)]
pub struct Unsettled(Mutex<FxHashSet<Addr>>);

impl Unsettled {
    pub fn note(&self, node: &Node, extent: Extent) {
        if wants_huge_pages(node) {
            self.0.lock().insert(Addr(extent.span().start.0 / HUGE_PAGE_SIZE * HUGE_PAGE_SIZE));
        }
    }
}

fn wants_huge_pages(node: &Node) -> bool {
    node.plan.shortcuts.huge_pages && node.window.has_huge_pages()
}

/// The thread that does it.
pub fn make_huge_pages(node: &'static Node) {
    tessellate_sys::thread::mark_batch();
    // Faults wait while a block is copied, so even a large node rests half of the time.
    let rest_per_work = (CPU_SHARE / node.cores.len() as f64 - 1.0).max(1.0);
    let unsettled = &node.memory.unsettled.0;
    while wants_huge_pages(node) {
        let blocks = std::mem::take(&mut *unsettled.lock());
        thread::sleep(SETTLING);
        for block in blocks {
            if !unsettled.lock().contains(&block) && is_whole(node, block) {
                let began = Instant::now();
                node.window.collapse(block);
                thread::sleep(began.elapsed().mul_f64(rest_per_work));
            }
        }
    }
}

/// Only a forecast: the kernel decides.
fn is_whole(node: &'static Node, block: Addr) -> bool {
    Extent::covering(Span::at(block, HUGE_PAGE_SIZE)).all(|extent| {
        let has = node.shard(extent).holdings(extent);
        has.resident & has.writable == PageSet::ALL
    })
}
