//! Calls that ask or tell something about pages, and change no mapping.

use tessellate_types::{Addr, Backing, Marks, PAGE_SIZE, Prot, Region, Sharing};

use super::populate::populate;
use super::{Contents, pages, shared_files};
use crate::context::{Context, SysResult};
use crate::{Errno, files};

const MADV_COLLAPSE: i32 = 25;

/// Advice that a program cannot tell was ignored.
#[rustfmt::skip]
const HINTS: [i32; 15] = [
    libc::MADV_NORMAL, libc::MADV_RANDOM, libc::MADV_SEQUENTIAL, libc::MADV_WILLNEED,
    libc::MADV_DOFORK, libc::MADV_KEEPONFORK, libc::MADV_MERGEABLE,
    libc::MADV_UNMERGEABLE, libc::MADV_HUGEPAGE, libc::MADV_NOHUGEPAGE, MADV_COLLAPSE,
    libc::MADV_DONTDUMP, libc::MADV_DODUMP, libc::MADV_COLD, libc::MADV_PAGEOUT,
];

/// Advice that fails for locked pages.
const SPARE_LOCKED: [i32; 5] =
    [libc::MADV_DONTNEED, libc::MADV_FREE, libc::MADV_REMOVE, libc::MADV_COLD, libc::MADV_PAGEOUT];

pub fn madvise(cx: &mut Context, start: Addr, len: u64, advice: i32) -> SysResult {
    let discards: fn(&mut Context, Region) -> SysResult<bool> = match advice {
        // Shared pages keep their content.
        libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED => |_, region| Ok(is_private(region)),
        libc::MADV_FREE => may_free,
        libc::MADV_REMOVE => may_remove,
        libc::MADV_DONTFORK => return cx.refuse("MADV_DONTFORK", Errno::EINVAL),
        libc::MADV_POPULATE_READ => {
            |cx, it| Ok(populate(cx.machine, it, Prot::READ).and(Ok(false))?)
        }
        libc::MADV_POPULATE_WRITE => {
            |cx, it| Ok(populate(cx.machine, it, Prot::WRITE).and(Ok(false))?)
        }
        _ if HINTS.contains(&advice) => |_, _| Ok(false),
        _ => return Err(Errno::EINVAL.into()),
    };
    start.0.checked_add(len).ok_or(Errno::EINVAL)?;
    let mut contents = Contents::of(cx.machine, pages(start, len, Errno::ENOMEM)?);
    // As on Linux, what lies before a locked part is advised although the call fails.
    let locked =
        contents.regions.iter().position(|&it| SPARE_LOCKED.contains(&advice) && is_locked(it));
    if let Some(at) = locked {
        contents.span.end = contents.regions[at].span.start;
        contents.regions.truncate(at);
    }
    if matches!(advice, libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED) {
        shared_files::drop_pages(cx, &contents)?;
    }
    for &region in &contents.regions {
        if discards(cx, region)? {
            cx.machine.discard(region.span);
        }
        if matches!(advice, libc::MADV_HUGEPAGE | libc::MADV_NOHUGEPAGE) {
            cx.machine.want_huge_pages(region.span, advice == libc::MADV_HUGEPAGE);
        }
    }
    locked.map_or(contents.verdict(), |_| Err(Errno::EINVAL.into()))
}

fn is_locked(region: Region) -> bool {
    region.mapping.marks.has_any(Marks::ANY_LOCK)
}

fn is_private(region: Region) -> bool {
    region.mapping.sharing == Sharing::Private
}

fn may_free(_: &mut Context, region: Region) -> SysResult<bool> {
    let is_plain = is_private(region) && region.mapping.backing == Backing::Zeroes;
    if is_plain { Ok(true) } else { Err(Errno::EINVAL.into()) }
}

fn may_remove(cx: &mut Context, region: Region) -> SysResult<bool> {
    match (region.mapping.backing, region.mapping.sharing) {
        (Backing::Zeroes, Sharing::Shared) => Ok(true),
        (Backing::Zeroes, _) => Err(Errno::EINVAL.into()),
        (_, Sharing::Shared) => cx.refuse("MADV_REMOVE on a file", Errno::EOPNOTSUPP),
        _ => Err(Errno::EACCES.into()),
    }
}

pub fn msync(cx: &mut Context, start: Addr, len: u64, flags: i32) -> SysResult {
    let waits = match flags & !libc::MS_INVALIDATE {
        libc::MS_SYNC => true,
        libc::MS_ASYNC | 0 => false,
        _ => return Err(Errno::EINVAL.into()),
    };
    let contents = Contents::of(cx.machine, pages(start, len, Errno::ENOMEM)?);
    let caller = cx.caller();
    for &region in &contents.regions {
        if flags & libc::MS_INVALIDATE != 0 && is_locked(region) {
            return Err(Errno(libc::EBUSY).into());
        }
        if is_private(region) {
            continue;
        }
        files::write_back(cx.machine, caller, region.span)?;
        if waits {
            files::sync_mapped(cx.machine, caller, region.span)?;
        }
    }
    contents.verdict()
}

pub fn mincore(cx: &mut Context, start: Addr, len: u64, report: Addr) -> SysResult {
    const RESIDENT: [u8; 4096] = [1; 4096];
    let span = pages(start, len, Errno::ENOMEM)?;
    Contents::of(cx.machine, span).verdict()?;
    let count = (span.len() / PAGE_SIZE) as usize;
    for done in (0..count).step_by(RESIDENT.len()) {
        cx.machine.write(report + done as u64, &RESIDENT[..RESIDENT.len().min(count - done)])?;
    }
    Ok(0)
}

/// To honour it we would have to interrupt every core of every node. Libraries ask first, or try
/// to register, and use fences or signals if the answer is no.
pub fn membarrier(cx: &mut Context, command: i32) -> SysResult {
    match command {
        libc::MEMBARRIER_CMD_QUERY => Ok(0),
        libc::MEMBARRIER_CMD_GLOBAL
        | libc::MEMBARRIER_CMD_GLOBAL_EXPEDITED
        | libc::MEMBARRIER_CMD_PRIVATE_EXPEDITED
        | libc::MEMBARRIER_CMD_PRIVATE_EXPEDITED_SYNC_CORE => {
            cx.refuse("a barrier on all threads", Errno::EINVAL)
        }
        _ => Err(Errno::EINVAL.into()),
    }
}
