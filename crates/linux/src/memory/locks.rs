//! The `mlock` family. A locked page still moves between nodes, so a lock shows only in other calls.

use tessellate_types::{Addr, Marks, Region, Span, USER_SPACE};

use super::limits::{current_terms, terms};
use super::populate::copy_private_pages;
use super::{Contents, heaps, pages};
use crate::Errno;
use crate::calls::TermsCall;
use crate::context::{Context, SysResult};

pub fn mlock(cx: &mut Context, start: Addr, len: u64) -> SysResult {
    mlock2(cx, start, len, 0)
}

pub fn mlock2(cx: &mut Context, start: Addr, len: u64, flags: u32) -> SysResult {
    match flags {
        0 => change_span(cx, start, len, Marks::LOCKED),
        libc::MLOCK_ONFAULT => change_span(cx, start, len, Marks::LOCKED_ON_FAULT),
        _ => Err(Errno::EINVAL.into()),
    }
}

pub fn munlock(cx: &mut Context, start: Addr, len: u64) -> SysResult {
    change_span(cx, start, len, Marks::NONE)
}

pub fn mlockall(cx: &mut Context, flags: i32) -> SysResult {
    let has = |flag: i32| flags & flag != 0;
    let which = libc::MCL_CURRENT | libc::MCL_FUTURE;
    if !has(which) || has(!(which | libc::MCL_ONFAULT)) {
        return Err(Errno::EINVAL.into());
    }
    let lock = if has(libc::MCL_ONFAULT) { Marks::LOCKED_ON_FAULT } else { Marks::LOCKED };
    lock_future(cx, if has(libc::MCL_FUTURE) { lock } else { Marks::NONE });
    if has(libc::MCL_CURRENT) {
        // Most of the heaps stands for mappings that are yet to be made.
        let spares_heaps = !has(libc::MCL_FUTURE) && heaps::are_mapped(cx.machine);
        let all = Contents::of(cx.machine, USER_SPACE).regions.into_iter();
        let all = Vec::from_iter(all.flat_map(|it| heaps::outside(it, spares_heaps)));
        change(cx, &all, lock);
    }
    Ok(0)
}

pub fn munlockall(cx: &mut Context) -> SysResult {
    lock_future(cx, Marks::NONE);
    let all = Contents::of(cx.machine, USER_SPACE).regions;
    change(cx, &all, Marks::NONE);
    Ok(0)
}

pub fn lock_future(cx: &mut Context, lock: Marks) {
    if current_terms(cx).future_lock != lock {
        terms(cx, TermsCall::LockFuture(lock));
        cx.machine.announce_terms();
    }
}

/// As on Linux, what lies before a hole is changed although the call fails.
fn change_span(cx: &mut Context, start: Addr, len: u64, lock: Marks) -> SysResult {
    let Span { start, end } = Span::at(start, len).page_aligned();
    let contents = Contents::of(cx.machine, pages(start, end - start, Errno::ENOMEM)?);
    if lock != Marks::NONE && !contents.span.is_empty() {
        heaps::note_change(cx.machine, contents.span);
    }
    change(cx, contents.leading(), lock);
    contents.verdict()
}

fn change(cx: &mut Context, regions: &[Region], lock: Marks) {
    for &region in regions {
        let Region { span, mapping } = region;
        // The mappings of a child that is being played are its parent's.
        if mapping.marks.changed(Marks::ANY_LOCK, lock) != mapping.marks
            && cx.thread.child.is_none()
        {
            cx.machine.mark(span, Marks::ANY_LOCK, lock);
        }
        if lock == Marks::LOCKED {
            copy_private_pages(cx.machine, region);
        }
    }
}
