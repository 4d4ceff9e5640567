//! How much memory may be spent to avoid misses and calls, on a machine of this size.

use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::Relaxed;

use crate::layout::{HeapId, OwnPage};
use crate::{PAGE, system};

static CPUS_AND_PAGES: OwnPage<[AtomicUsize; 2]> = OwnPage([const { AtomicUsize::new(0) }; 2]);

pub fn measure_machine() {
    CPUS_AND_PAGES.0[0].store(system::count_cpus(), Relaxed);
    CPUS_AND_PAGES.0[1].store(system::memory_bytes() / PAGE, Relaxed);
}

fn cpus() -> usize {
    CPUS_AND_PAGES.0[0].load(Relaxed)
}

fn pages() -> usize {
    CPUS_AND_PAGES.0[1].load(Relaxed)
}

/// How many blocks a call site may set apart. Programs start about as many workers as they see CPUs,
/// unless their latest `team` shows otherwise.
pub fn apart_blocks(team: usize) -> u16 {
    (4 * cpus()).max(team.min(32 * cpus()) * 5 / 4).clamp(128, 16384) as u16
}

/// How many pages a heap may use for them.
pub fn apart_pages() -> usize {
    pages() / 256
}

/// The most free pages that a heap keeps. It is as much as glibc will leave at the top of an arena,
/// unless there are too many heaps for that.
pub fn kept_pages(heap: HeapId) -> usize {
    ((64 << 20) / PAGE).min(pages() / 16 / cpus().max(heap.0.into()))
}

/// The same for a stage of a pipeline, which frees a whole chunk of input and then reads the next.
/// A node's stages keep no more than a sixteenth of its memory between them.
pub fn kept_by_stage(node_pages: usize) -> usize {
    node_pages / 16 / crate::FEW_THREADS
}

/// How much memory in large blocks a stage may have freed and not yet sent back to its workers, in each
/// tier. Each counts as the largest that it could be.
pub fn collected_bytes(node_pages: usize) -> usize {
    // Such blocks lie on their makers' nodes, so a large cluster can wait for more of them.
    (node_pages / 16).max(pages() / 64) * PAGE
}

/// How much of other heaps' memory may wait in a node's relay, in each tier. Natively there are no nodes.
pub fn relayed_bytes(node_pages: usize) -> usize {
    let node_bytes = PAGE * if node_pages == 0 { pages() } else { node_pages };
    (node_bytes / 128).max(MOST_WAITING_BYTES.min(node_bytes / 32))
}

pub const MOST_WAITING_BYTES: usize = 8 << 20;

/// How much of other heaps' memory a thread may have freed and not yet sent back, in each tier.
pub fn waiting_bytes() -> usize {
    let share = pages() / 128 / cpus().max(HeapId::next().0.into());
    (share * PAGE).clamp(slack_bytes(), MOST_WAITING_BYTES)
}

pub const LEAST_SLACK: usize = 32 << 10;

/// The unit of what each heap may leave unused, in each of a few ways. However many heaps there are, it comes
/// to a 64th of the machine for all of them, until it is down to the least.
pub fn slack_bytes() -> usize {
    (pages() / 64 * PAGE / usize::from(HeapId::next().0)).clamp(LEAST_SLACK, 1 << 20)
}
