//! `mprotect`.

use tessellate_types::{Addr, Mapping, Marks, Prot, Region, Sharing, Span};

use super::layout::STACK_AREA;
use super::populate::copy_if_locked;
use super::{Contents, children, heaps, limits, pages, shared_files};
use crate::context::{Context, SysResult};
use crate::{Errno, Place, files};

const PROT_SEM: u64 = 8;
const GROWS_DOWN: u64 = libc::PROT_GROWSDOWN as u64;

pub fn mprotect(cx: &mut Context, start: Addr, len: u64, flags: u64) -> SysResult {
    let mut span = pages(start, len, Errno::ENOMEM)?;
    if span.is_empty() {
        return Ok(0);
    }
    let prot = Prot(flags as u8 & 7);
    match flags & !(7 | PROT_SEM) {
        0 => {}
        GROWS_DOWN => span.start = bottom_of_stack(cx, start)?,
        _ => return Err(Errno::EINVAL.into()),
    }

    if prot.covers(Prot::EXEC) {
        cx.machine.may_generate_code();
    }
    if prot != Prot::READ_WRITE {
        heaps::note_change(cx.machine, span);
    }
    let contents = Contents::of(cx.machine, span);
    children::await_those_replaced(cx, contents.mappings())?;
    if contents.mappings().all(|it| it.file().is_none()) {
        return change(cx, &contents, prot);
    }
    shared_files::in_turn_if(cx, true, |cx| {
        // Another thread may have changed the rights in its own turn, and have stored since.
        let contents = Contents::of(cx.machine, span);
        change(cx, &contents, prot)
    })
}

/// As on Linux, what lies before a hole or a forbidden part is changed although the call fails.
fn change(cx: &mut Context, contents: &Contents, prot: Prot) -> SysResult {
    let is_forbidden =
        |it: &Region| prot.covers(Prot::WRITE) && it.mapping.sharing == Sharing::SharedReadOnly;
    let forbidden = contents.leading().iter().position(is_forbidden);
    let changing = forbidden.map_or(contents.leading(), |at| &contents.leading()[..at]);
    if changing.iter().any(|region| !prot.covers(region.mapping.prot)) {
        children::refuse_if_shared(cx, changing)?;
    }
    let comes_to_run = |it: &&Region| prot.covers(Prot::EXEC) && it.mapping.prot != prot;
    for region in changing.iter().filter(comes_to_run).filter(|it| it.mapping.is_private_file()) {
        cx.machine.mark(region.span, Marks::NONE, Marks::PATCHED);
    }
    let changed = |it: &Region| Region { mapping: Mapping { prot, ..it.mapping }, ..*it };
    limits::admit(cx, (limits::total(changing.iter().map(changed)), changing), |cx| {
        apply(cx, contents.span, changing, prot)
    })?;
    for region in changing.iter().filter(|region| gains_writes(region.mapping, prot)) {
        copy_if_locked(cx.machine, changed(region));
    }
    forbidden.map_or(contents.verdict(), |_| Err(Errno::EACCES.into()))
}

/// These regions lie at the start of `span`.
fn apply(cx: &mut Context, span: Span, changing: &[Region], prot: Prot) -> SysResult<()> {
    if prot.covers(Prot::WRITE) {
        changing.iter().try_for_each(|&region| check_writable(cx, region))?;
        for &region in changing.iter().filter(|region| gains_writes(region.mapping, prot)) {
            prepare_for_stores(cx, region, prot)?;
        }
    } else {
        shared_files::retire(cx, changing);
        // The origin has forgotten these pages, and must know of each that the job holds.
        let were_writable = changing.iter().filter(|it| it.mapping.stores_to_file());
        for region in were_writable.filter(|_| cx.thread.separate_child.is_none()) {
            cx.machine.discard(region.span);
        }
    }
    if let Some(last) = changing.last()
        && changing.iter().any(|region| region.mapping.prot != prot)
    {
        cx.machine.protect(Span { end: last.span.end, ..span }, prot)?;
    }
    Ok(())
}

fn gains_writes(old: Mapping, prot: Prot) -> bool {
    prot.covers(Prot::WRITE) && !old.prot.covers(Prot::WRITE)
}

fn prepare_for_stores(
    cx: &mut Context,
    Region { span, mapping }: Region,
    prot: Prot,
) -> SysResult<()> {
    let Some(file) = mapping.file() else { return Ok(()) };
    if !mapping.sharing.is_shared() {
        files::will_copy(cx.machine, cx.thread.caller(), file);
    } else if cx.thread.separate_child.is_none() {
        // The origin remembers only pages that are read for a writable mapping, so it starts afresh.
        cx.machine.map(Place::Over(span.start), span.len(), Mapping { prot, ..mapping })?;
    }
    Ok(())
}

pub fn pkey_mprotect(cx: &mut Context, start: Addr, len: u64, flags: u64, key: i32) -> SysResult {
    if key == -1 { mprotect(cx, start, len, flags) } else { Err(Errno::EINVAL.into()) }
}

/// glibc asks for this when it loads a library that needs an executable stack.
fn bottom_of_stack(cx: &mut Context, inside: Addr) -> Result<Addr, Errno> {
    if !STACK_AREA.contains(inside) {
        return Err(Errno::EINVAL);
    }
    let mut stack = cx.machine.regions(STACK_AREA).into_iter().map(|region| region.span);
    stack.find(|part| part.contains(inside)).map(|part| part.start).ok_or(Errno::ENOMEM)
}

fn check_writable(cx: &mut Context, Region { span, mapping }: Region) -> SysResult<()> {
    shared_files::refuse_alias(cx, Mapping { prot: Prot::WRITE, ..mapping }, span.len(), Some(span))
}
