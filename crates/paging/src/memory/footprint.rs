//! The process's memory as Linux would count it: each page once, at the node that owns it.
//!
//! The sum over the nodes falls when the program frees pages. So its peak is found as Linux finds
//! it, by counting just before that. Each node keeps the highest count that it has heard of.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tessellate_types::Usage;

/// A node frees so much between two counts of all nodes, or this share of the peak if that is more.
/// Filling that takes far longer than a count does. A peak can be missed by as much for each node.
const LEAST_BETWEEN_COUNTS: u64 = 8 << 20;
const SHARE_BETWEEN_COUNTS: u64 = 64;

#[derive(Default)]
pub struct Footprint {
    peak_bytes: AtomicU64,
    freed_since_count: AtomicU64,
}

impl Footprint {
    /// The process has had at least so much. Returns the peak.
    pub fn note(&self, bytes: u64) -> u64 {
        self.peak_bytes.fetch_max(bytes, Relaxed).max(bytes)
    }

    /// Completes the merged answers of all nodes.
    pub fn note_count(&self, sum: Usage) -> Usage {
        let peak_resident_bytes = self.note(sum.resident_bytes.max(sum.peak_resident_bytes));
        Usage { peak_resident_bytes, ..sum }
    }

    /// Whether all nodes must be counted, before up to so much is freed from here.
    pub fn needs_count(&self, bytes: u64, nodes: u16) -> bool {
        let share = self.peak_bytes.load(Relaxed) / SHARE_BETWEEN_COUNTS / u64::from(nodes);
        let freed = self.freed_since_count.fetch_add(bytes, Relaxed) + bytes;
        let is_due = freed >= share.max(LEAST_BETWEEN_COUNTS);
        if is_due {
            self.freed_since_count.store(0, Relaxed);
        }
        is_due
    }
}
