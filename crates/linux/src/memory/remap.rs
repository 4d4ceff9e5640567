//! `mremap`.

use libc::{MREMAP_DONTUNMAP, MREMAP_FIXED, MREMAP_MAYMOVE};
use tessellate_types::{
    Addr, Backing, Mapping, Marks, PAGE_SIZE, Prot, Region, Sharing, Span, USER_SPACE,
};

use super::populate::copy_if_locked;
use super::{
    Contents, alone_if, children, commit, heaps, limits, map, note_unmapped, pages, shared_files,
};
use crate::calls::NewMapping;
use crate::context::{Context, Stop, SysResult};
use crate::restart::Restart;
use crate::{Errno, Place, files};

pub fn mremap(
    cx: &mut Context,
    start: Addr,
    old_len: u64,
    new_len: u64,
    flags: i32,
    target: Addr,
) -> SysResult {
    let has = |flag: i32| flags & flag != 0;
    let old = pages(start, old_len, Errno::EINVAL)?;
    let new_len = pages(Addr::NULL, new_len, Errno::EINVAL)?.len();
    let must_move = has(MREMAP_FIXED | MREMAP_DONTUNMAP);
    if new_len == 0
        || has(!(MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP))
        || (must_move && !has(MREMAP_MAYMOVE))
        || (has(MREMAP_DONTUNMAP) && new_len != old.len())
        || (has(MREMAP_FIXED) && Span::at(target, new_len).overlaps(old))
    {
        return Err(Errno::EINVAL.into());
    }
    let target = has(MREMAP_FIXED).then(|| map::fixed_span(cx, target, new_len)).transpose()?;

    let is_shrinking_in_place = new_len <= old.len() && !must_move;
    let kept = Span::at(start, old.len().min(new_len));
    let source =
        one_mapping(cx, if is_shrinking_in_place { Span::at(start, PAGE_SIZE) } else { kept })?;
    children::await_those_replaced(cx, [source.mapping])?;
    heaps::note_change(cx.machine, old);
    let moved = if is_shrinking_in_place {
        start
    } else if let Some((to, done)) = cx.progress.moving {
        go_on_moving(cx, source, to, done)?
    } else {
        // Even if it is private: a sweep could miss a file whose mapping is on the move.
        let has_file = source.mapping.backing != Backing::Zeroes;
        let change = |cx: &mut Context| {
            check_growth(cx, source, new_len - kept.len(), target)?;
            let more = new_len - if has(MREMAP_DONTUNMAP) { 0 } else { kept.len() };
            let replaced =
                target.map(|it| Contents::of(cx.machine, it).regions).unwrap_or_default();
            limits::admit(cx, (limits::sizes(source.mapping, more), &replaced), |cx| match () {
                () if !must_move && grow_in_place(cx, source, new_len) => Ok(start),
                () if has(MREMAP_MAYMOVE) => limits::doubling(cx, kept.len(), |cx| {
                    relocate(cx, source, new_len, target, has(MREMAP_DONTUNMAP))
                }),
                () => Err(Errno::ENOMEM.into()),
            })
        };
        // Only then may other threads be using the addresses on either side.
        alone_if(cx, must_move, |cx| shared_files::in_turn_if(cx, has_file, change))?
    };
    let grown = Span { start: moved + kept.len(), end: moved + new_len };
    copy_if_locked(cx.machine, Region { span: grown, ..source });
    if let Some(file) = source.mapping.file().filter(|_| !is_shrinking_in_place) {
        let made = NewMapping { file, span: Span::at(moved, new_len), moved_from: Some(start) };
        let gone = Vec::from_iter((!has(MREMAP_DONTUNMAP)).then_some(source));
        files::remapped(cx.machine, cx.thread.caller(), Some(made), &gone);
    }
    let tail = Contents::of(cx.machine, Span { start: kept.end, end: old.end });
    map::unmap(cx, &tail);
    note_unmapped(cx, &tail.regions);
    Ok(moved.0)
}

/// The machine may report one mapping as several regions.
fn one_mapping(cx: &mut Context, span: Span) -> SysResult<Region> {
    let contents = Contents::of(cx.machine, Span::at(span.start, span.len().max(PAGE_SIZE)));
    contents.verdict().or(Err(Errno::EFAULT))?;
    let whole = Region { span, mapping: contents.regions[0].mapping };
    // Whether the other marks keep mappings apart depends on the kernel and its settings.
    let plain = |it: Region| it.mapping.without(Marks(!Marks::ANY_LOCK.0));
    let continues = |&part: &Region| plain(part) == plain(whole.clip(part.span));
    match whole.mapping.sharing {
        Sharing::Private if span.is_empty() => Err(Errno::EINVAL.into()),
        _ if span.is_empty() => cx.refuse("a second view of a shared mapping", Errno::EINVAL),
        _ if contents.regions.iter().all(continues) => Ok(whole),
        _ => Err(Errno::EFAULT.into()),
    }
}

fn check_growth(
    cx: &mut Context,
    source: Region,
    more: u64,
    target: Option<Span>,
) -> SysResult<()> {
    if more == 0 {
        return Ok(());
    }
    // On Linux the new part has what it had before the mapping shrank, or else gives `SIGBUS`.
    if source.mapping.backing == Backing::Zeroes && source.mapping.sharing.is_shared() {
        return cx.refuse("growing a shared mapping that has no file", Errno::ENOMEM);
    }
    let Mapping { backing, prot, marks, .. } = source.mapping;
    if backing == Backing::Zeroes && prot.covers(Prot::WRITE) && !marks.has_any(Marks::UNRESERVED) {
        commit(cx, more)?;
    }
    shared_files::refuse_alias(cx, source.mapping.advanced(source.span.len()), more, target)
}

fn grow_in_place(cx: &mut Context, Region { span, mapping }: Region, new_len: u64) -> bool {
    let more = Span::at(span.end, new_len - span.len());
    let mapping = mapping.advanced(span.len());
    USER_SPACE.covers(more)
        && cx.machine.map(Place::Vacant(more.start), more.len(), mapping).is_ok()
}

fn relocate(
    cx: &mut Context,
    source: Region,
    new_len: u64,
    target: Option<Span>,
    keep_old_mapped: bool,
) -> SysResult<Addr> {
    let Region { span: old, mapping } = source;
    if keep_old_mapped && mapping.sharing != Sharing::Private {
        return cx.refuse("a second view of a shared mapping", Errno::EINVAL);
    }
    if mapping.sharing.is_shared() && cx.thread.separate_child.is_some() {
        return cx.refuse("moving a shared mapping in a child", Errno::ENOMEM);
    }
    children::refuse_if_shared(cx, &[source])?;
    // A shared file's content travels by way of the file; anything else has to be copied in.
    let is_copied = mapping.shared_file().is_none();
    let prot = if is_copied { Prot(mapping.prot.0 | Prot::READ_WRITE.0) } else { mapping.prot };
    let replaced = target.map(|span| Contents::of(cx.machine, span));
    let start = match &replaced {
        Some(old) => map::map_over(cx, old, Mapping { prot, ..mapping })?,
        None => cx.machine.map(Place::Anywhere, new_len, Mapping { prot, ..mapping })?,
    };

    // A limit would count a paused move twice, and no other thread may see a forced one half made.
    let may_pause = !keep_old_mapped
        && target.is_none()
        && mapping.backing == Backing::Zeroes
        && mapping.sharing == Sharing::Private
        && prot == mapping.prot
        && !cx.thread.is_in_child()
        && !cx.machine.may_have_terms();
    if may_pause {
        return go_on_moving(cx, source, start, 0);
    }
    if is_copied {
        // A page that was copied would no longer follow its file.
        if mapping.is_private_file() {
            cx.machine.discard_unchanged(old);
        }
        if mapping.prot == Prot::NONE {
            cx.machine.protect(old, Prot::READ)?;
        }
        cx.machine.move_touched(old, start)?;
    }
    if prot != mapping.prot {
        cx.machine.protect(Span::at(start, new_len), mapping.prot)?;
    }
    if keep_old_mapped {
        cx.machine.map(Place::Over(old.start), old.len(), mapping.without(Marks::ANY_LOCK))?;
    } else {
        map::unmap(cx, &Contents { span: old, regions: vec![source], holds_child: false });
    }
    replaced.inspect(|old| note_unmapped(cx, &old.regions));
    Ok(start)
}

/// A large mapping takes minutes to move, so the call is interrupted whenever its thread is wanted, and goes
/// on where it was. No handler may run in between.
fn go_on_moving(cx: &mut Context, source: Region, to: Addr, done: u64) -> SysResult<Addr> {
    let old = source.span;
    let rest = Span { start: old.start + done, end: old.end };
    let done = done + cx.machine.move_until_wanted(rest, to + done)?;
    if done < old.len() {
        cx.hold_signals();
        cx.progress.moving = Some((to, done));
        return Err(Stop::Interrupted(Restart::Always));
    }
    map::unmap(cx, &Contents { span: old, regions: vec![source], holds_child: false });
    Ok(to)
}
