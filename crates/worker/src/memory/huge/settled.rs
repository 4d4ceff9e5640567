//! Giving huge frames to memory that has settled on this node.

use std::thread;
use std::time::{Duration, Instant};

use antidote::Mutex;
use rustc_hash::FxHashSet;
use tessellate_sys::HUGE_PAGE_SIZE;
use tessellate_types::{Addr, Extent, PageSet, Span};

use super::fresh::block_of;
use crate::node::Node;

/// A block must go this long without gaining a page. Short-lived buffers are not worth a copy.
const TICK: Duration = Duration::from_millis(100);
/// Faults wait while a block is copied, so nothing is copied after a tick with more than this.
const FEW_CHANGES: u32 = 200;
/// The copying may take one part in this many of the node's cores.
const CPU_SHARE: f64 = 32.0;

/// Where pages have become writable in this tick.
#[derive(Default)]
pub struct Unsettled(Mutex<Changes>);

#[derive(Default)]
struct Changes {
    count: u32,
    /// Each is the size of a huge page.
    blocks: FxHashSet<Addr>,
}

impl Unsettled {
    pub fn note(&self, node: &Node, extent: Extent) {
        if wants_huge_pages(node) {
            let mut changes = self.0.lock();
            changes.count = changes.count.saturating_add(1);
            changes.blocks.insert(block_of(extent.span().start).start);
        }
    }
}

fn wants_huge_pages(node: &Node) -> bool {
    node.plan.shortcuts.huge_pages && node.window.has_huge_pages()
}

/// The thread that does it.
pub fn make_huge_pages(node: &'static Node) {
    tessellate_sys::thread::mark_batch();
    // Even a large node leaves half of the time to its faults.
    let rest_per_work = (CPU_SHARE / node.cores.len() as f64 - 1.0).max(1.0);
    let mut waiting = FxHashSet::default();
    while wants_huge_pages(node) {
        let began = Instant::now();
        node.review_speculations();
        let changes = std::mem::take(&mut *node.memory.unsettled.0.lock());
        let settled = waiting.extract_if(|block| !changes.blocks.contains(block));
        let mut settled = settled.filter(|&block| is_whole(node, block));
        while changes.count <= FEW_CHANGES
            && began.elapsed() < TICK
            && let Some(block) = settled.next()
        {
            let copying = Instant::now();
            node.window.collapse(block);
            thread::sleep(copying.elapsed().mul_f64(rest_per_work));
        }
        waiting.extend(changes.blocks);
        thread::sleep(TICK.saturating_sub(began.elapsed()));
    }
}

/// Only a forecast: the kernel decides.
fn is_whole(node: &'static Node, block: Addr) -> bool {
    Extent::covering(Span::at(block, HUGE_PAGE_SIZE)).all(|extent| {
        let has = node.shard(extent).holdings(extent);
        has.resident & has.writable == PageSet::ALL
    })
}
