//! Giving huge frames to memory that has settled on this node.

use std::thread;
use std::time::{Duration, Instant};

use rustc_hash::FxHashSet;

use super::{HugeFrames, is_whole};
use crate::link::Link;
use crate::memory::{Memory, block_of};

/// A block must go this long without gaining a page. Short-lived buffers are not worth a copy.
const TICK: Duration = Duration::from_millis(100);
/// Faults wait while a block is copied, so nothing is copied after a tick with more than this.
const FEW_CHANGES: u32 = 200;
/// The copying may take one part in this many of the node's cores.
const CPU_SHARE: f64 = 32.0;

/// The thread that does it.
pub fn make_huge_pages(link: &Link, memory: &'static Memory, fresh: &HugeFrames) {
    tessellate_sys::thread::mark_batch();
    // Even a large node leaves half of the time to its faults.
    let rest_per_work = (CPU_SHARE / link.cores.allowed().len() as f64 - 1.0).max(1.0);
    let mut waiting = FxHashSet::default();
    while let Some(changes) = memory.unsettled.take() {
        let began = Instant::now();
        fresh.review_speculations();
        let settled = waiting.extract_if(|block| !changes.blocks.contains(block));
        let mut settled = settled.filter(|&block| is_whole(memory, block));
        while changes.count <= FEW_CHANGES
            && began.elapsed() < TICK
            && let Some(block) = settled.next()
        {
            let copying = Instant::now();
            memory.window.collapse(block);
            // Where the program has asked, the gain is no guess.
            if !fresh.advice.covers(block_of(block)) {
                thread::sleep(copying.elapsed().mul_f64(rest_per_work));
            }
        }
        waiting.extend(changes.blocks);
        thread::sleep(TICK.saturating_sub(began.elapsed()));
    }
}
