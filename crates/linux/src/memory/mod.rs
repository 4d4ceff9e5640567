//! The `mmap` family.
//!
//! Asking the machine for regions is free where this node made the mapping, and otherwise costs a
//! round trip. So a plain `mmap` and a growing `brk` never ask, and the other hot calls ask once.

mod advice;
mod children;
mod heap;
mod heaps;
pub mod layout;
mod limits;
mod locks;
mod map;
mod numa;
mod populate;
mod protect;
mod remap;
pub(crate) mod segments;
mod shared_files;

pub use children::{own_regions, unmap_abandoned, unmap_program};
pub use heaps::advise_heaps;
pub use limits::{apparent_sizes, note_heap_growth, note_limit};
pub use locks::lock_future;
pub use shared_files::{
    around_lock, insist, is_seen_privately, read_changed_files, read_files_afresh,
    save_shared_files, share_small_files,
};
use tessellate_types::{Addr, Mapping, PAGE_SIZE, Region, Sharing, Span};

use crate::context::{Context, Stop, SysResult};
use crate::restart::Restart;
use crate::{Errno, Machine, files};

crate::table::syscall_table! {
    partial mmap => populate::mmap, "Addresses end at 64 TiB. `MAP_GROWSDOWN` does not grow, and there are no `MAP_HUGETLB` pages. Two shared mappings of the same bytes of a file are refused if either is writable. A shared mapping of up to 256 KiB, of a file that is open for writing, is coherent with other processes, [slowly](child-rules.md#files-that-other-programs-map). Any other is a copy. Its stores are saved before any call that could tell another process of them, and the job halts if another process changes a page that it holds. A private mapping shows later changes to its file. To use it by turns with a writable shared mapping of the same bytes is slow. Children that have not called `execve` do share memory and mapped files, [slowly](child-rules.md#shared-memory). Pages of a writable shared mapping that have been touched count against the cluster's memory until they are unmapped or dropped with `MADV_DONTNEED`, even if they are unchanged.";
    full munmap => map::munmap;
    partial mremap => remap::mremap, "A move copies the pages that have been touched. Other threads wait during a move to a fixed address. It cannot make a second view of a shared mapping, or grow one that has no file.";
    full mprotect => protect::mprotect;
    partial pkey_mprotect => protect::pkey_mprotect, "Only without a key.";
    declined pkey_alloc => ENOSPC, "As on a CPU without protection keys.";
    declined pkey_free => EINVAL, "As on a CPU without protection keys.";
    declined mseal => ENOSYS, "As before Linux 6.10.";
    partial shmget => segments::shmget, "The segments belong to the job. Other programs cannot see them, which is named if a key is used. The key is reserved on the launching machine, and the job halts if that has it already. When the program ends, a segment that still has its key is left there as a real one, and any other goes.";
    partial shmat => segments::shmat, "A segment has one address, and is always writable. Only the process that made it, and children that it has forked since, can attach it. The job halts if that process has moved or replaced its memory, or is a child and has unmapped it.";
    partial shmdt => segments::shmdt, "The memory stays mapped until the segment is removed, as it does after `munmap`.";
    partial shmctl => segments::shmctl, "Not the commands that list the machine's segments.";
    full brk => heap::brk;
    partial madvise => advice::madvise, "`MADV_FREE` discards at once, and hints other than `MADV_HUGEPAGE` are ignored. `MADV_WIPEONFORK` and guard advice fail as on an older kernel. `MADV_DONTFORK` is refused, and so is `MADV_REMOVE` for files.";
    full msync => advice::msync;
    partial mincore => advice::mincore, "Every mapped page counts as resident.";
    partial mlock => locks::mlock, "Locked pages still move between nodes. A child's lock is not remembered until it [has its own copy](child-rules.md#what-a-forked-child-costs), nor is one that was taken before an adoption.";
    partial mlock2 => locks::mlock2, "As `mlock`.";
    full munlock => locks::munlock;
    partial mlockall => locks::mlockall, "As `mlock`. The blocks of our allocator are locked only by both flags together.";
    full munlockall => locks::munlockall;
    partial membarrier => advice::membarrier, "It reports that no command is supported, and refuses them all.";
    partial get_mempolicy => numa::get_mempolicy, "The cluster is one NUMA node, with the default policy.";
    partial set_mempolicy => numa::set_mempolicy, "Accepted and ignored.";
    partial mbind => numa::mbind, "Accepted and ignored.";
    declined move_pages => ENOSYS, "The runtime decides where pages live.";
    declined migrate_pages => ENOSYS, "The runtime decides where pages live.";
}

/// Where a program's addresses end on Linux, which is beyond where they end here.
const TOP_OF_USER_SPACE: Addr = Addr((1 << 47) - PAGE_SIZE);

/// The whole pages that a call names. `too_far` is its error for running out of user space.
fn pages(start: Addr, len: u64, too_far: Errno) -> Result<Span, Errno> {
    let span = Span::at(start, len);
    match () {
        () if !start.is_page_aligned() => Err(Errno::EINVAL),
        () if len > 0 && span.end > TOP_OF_USER_SPACE => Err(too_far),
        () => Ok(span.page_aligned()),
    }
}

/// What is mapped in a span.
struct Contents {
    span: Span,
    regions: Vec<Region>,
    /// Whether a child's memory is kept in some of the holes.
    holds_child: bool,
}

impl Contents {
    fn of(machine: &mut dyn Machine, span: Span) -> Contents {
        let regions = if span.is_empty() { Vec::new() } else { machine.regions(span) };
        let (forked, regions): (Vec<_>, _) = regions
            .into_iter()
            .map(|region| region.clip(span))
            .partition(|region| region.mapping.sharing == Sharing::Forked);
        Contents { span, regions, holds_child: !forked.is_empty() }
    }

    fn mappings(&self) -> impl Iterator<Item = Mapping> {
        self.regions.iter().map(|region| region.mapping)
    }

    /// The regions before the first hole.
    fn leading(&self) -> &[Region] {
        let mut next = self.span.start;
        let mut follows = |span: Span| std::mem::replace(&mut next, span.end) == span.start;
        &self.regions[..self.regions.iter().take_while(|region| follows(region.span)).count()]
    }

    /// What most calls return, after acting on whatever is mapped.
    fn verdict(&self) -> SysResult {
        let mapped: u64 = self.regions.iter().map(|region| region.span.len()).sum();
        if mapped == self.span.len() { Ok(0) } else { Err(Errno::ENOMEM.into()) }
    }
}

/// Does `work` while the other threads are stopped, if it takes steps where Linux takes one.
fn alone_if<T>(
    cx: &mut Context,
    is_needed: bool,
    work: impl FnOnce(&mut Context) -> SysResult<T>,
) -> SysResult<T> {
    if !is_needed {
        return work(cx);
    }
    cx.machine.stop_others().map_err(|_| Stop::Interrupted(Restart::Always))?;
    let result = work(cx);
    cx.machine.resume_others();
    result
}

/// Lets the origin close the files of regions that have gone.
fn note_unmapped(cx: &mut Context, gone: &[Region]) {
    if gone.iter().any(|region| region.mapping.file().is_some()) {
        files::remapped(cx.machine, cx.thread.caller(), None, gone);
    }
}

/// Linux's rule of thumb: refuse only a single request that could never be met. Budgets can be far
/// smaller than any real machine, and untouched memory is free, so modest requests always succeed.
fn commit(cx: &mut Context, len: u64) -> Result<(), Errno> {
    const MODEST: u64 = 64 << 30;
    let memory = cx.machine.most_memory_bytes();
    if len <= memory.max(MODEST) {
        return Ok(());
    }
    // A request that no machine could meet is a probe or a bug, and not for more nodes to cure.
    if len < TOP_OF_USER_SPACE.0 {
        let (asked, all) = (len.div_ceil(1 << 20), memory >> 20);
        cx.machine.warn(&format!(
            "the program was refused {asked} MiB of memory: all the nodes together have {all} MiB"
        ));
    }
    Err(Errno::ENOMEM)
}
