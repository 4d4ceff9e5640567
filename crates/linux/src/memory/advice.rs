//! Calls that ask or tell something about pages, and change no mapping.

use tessellate_types::{Addr, Backing, PAGE_SIZE, Prot, Region, Sharing, Span, USER_SPACE};

use super::populate::{copy_private_pages, populate};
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
    let contents = Contents::of(cx.machine, pages(start, len, Errno::ENOMEM)?);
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
    contents.verdict()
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
    for &region in contents.regions.iter().filter(|&&region| !is_private(region)) {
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

pub fn mlock(cx: &mut Context, start: Addr, len: u64) -> SysResult {
    mlock2(cx, start, len, 0)
}

pub fn munlock(cx: &mut Context, start: Addr, len: u64) -> SysResult {
    around(cx, start, len)?.verdict()
}

fn around(cx: &mut Context, start: Addr, len: u64) -> Result<Contents, Errno> {
    let Span { start, end } = Span::at(start, len).page_aligned();
    Ok(Contents::of(cx.machine, pages(start, end - start, Errno::ENOMEM)?))
}

pub fn mlock2(cx: &mut Context, start: Addr, len: u64, flags: u32) -> SysResult {
    if flags & !libc::MLOCK_ONFAULT != 0 {
        return Err(Errno::EINVAL.into());
    }
    let contents = around(cx, start, len)?;
    contents.verdict()?;
    if flags != libc::MLOCK_ONFAULT {
        contents.regions.iter().for_each(|&it| copy_private_pages(cx.machine, it));
    }
    Ok(0)
}

pub fn mlockall(cx: &mut Context, flags: i32) -> SysResult {
    let which = flags & !libc::MCL_ONFAULT;
    let is_valid = which != 0 && which & !(libc::MCL_CURRENT | libc::MCL_FUTURE) == 0;
    if !is_valid {
        return Err(Errno::EINVAL.into());
    }
    if flags & !libc::MCL_FUTURE == libc::MCL_CURRENT {
        let all = Contents::of(cx.machine, USER_SPACE).regions;
        all.into_iter().for_each(|it| copy_private_pages(cx.machine, it));
    }
    Ok(0)
}

pub fn munlockall(_: &mut Context) -> SysResult {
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
