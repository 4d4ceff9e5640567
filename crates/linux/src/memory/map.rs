//! `mmap` and `munmap`.

use libc::{MAP_FIXED, MAP_FIXED_NOREPLACE, MAP_PRIVATE, MAP_SHARED, MAP_SHARED_VALIDATE};
use tessellate_types::{
    Addr, Backing, Mapping, Marks, PAGE_SIZE, Prot, Region, Sharing, Span, USER_SPACE, WINDOW,
};

use super::layout::{LOW_AREA, STACK_AREA};
use super::{
    Contents, alone_if, children, commit, heaps, limits, note_unmapped, pages, shared_files,
};
use crate::calls::{Fd, NewMapping};
use crate::context::{Context, SysResult};
use crate::{Errno, Machine, Place, files, loader};

pub fn mmap(
    cx: &mut Context,
    (addr, len): (Addr, u64),
    prot: u32,
    flags: i32,
    (fd, offset): (i32, u64),
    marks: Marks,
) -> SysResult<Region> {
    if len == 0 || !offset.is_multiple_of(PAGE_SIZE) {
        return Err(Errno::EINVAL.into());
    }
    let len = pages(Addr::NULL, len, Errno::ENOMEM)?.len();
    let mut mapping = describe(cx, Prot(prot as u8 & 7), flags, Fd(fd), offset, len)?;
    mapping.marks = mapping.marks.changed(Marks::NONE, marks);
    if mapping.sharing.is_shared() && mapping.file().is_none() && !marks.has_any(Marks::SEGMENT) {
        mapping.marks = mapping.marks.changed(Marks::NONE, Marks::NO_SEGMENT);
    }
    if mapping.may_have_generated_code() {
        cx.machine.may_generate_code();
    }
    let mut replaced = Vec::new();
    let start = make(cx, addr, len, flags, mapping, &mut replaced);
    if start.is_err() {
        // The origin must not hold a lock for it.
        replaced.push(Region { span: Span::at(addr, 0), mapping });
    }
    match mapping.backing {
        Backing::File { file, .. } => {
            let span = start.as_ref().ok().map(|&it| Span::at(Addr(it), len));
            let made = span.map(|span| NewMapping { file, span, moved_from: None });
            files::remapped(cx.machine, cx.thread.caller(), made, &replaced)
        }
        Backing::Zeroes => note_unmapped(cx, &replaced),
    }
    Ok(Region { span: Span::at(Addr(start?), len), mapping })
}

fn make(
    cx: &mut Context,
    addr: Addr,
    len: u64,
    flags: i32,
    mapping: Mapping,
    replaced: &mut Vec<Region>,
) -> SysResult {
    let has = |flag: i32| flags & flag != 0;
    let uses_memory = mapping.backing == Backing::Zeroes && mapping.prot.covers(Prot::WRITE);
    if uses_memory && !has(libc::MAP_NORESERVE) {
        commit(cx, len)?;
    }
    if let Backing::File { offset, .. } = mapping.backing
        && offset.saturating_add(len) > i64::MAX as u64
    {
        return Err(Errno::EOVERFLOW.into());
    }
    if has(libc::MAP_GROWSDOWN) {
        cx.machine.warn("mmap: a MAP_GROWSDOWN mapping keeps the size that it was given");
    }

    children::await_those_replaced(cx, mapping.file().map(|_| mapping))?;
    let start = if has(MAP_FIXED) && !has(MAP_FIXED_NOREPLACE) {
        let span = fixed_span(cx, addr, len)?;
        let old = Contents::of(cx.machine, span);
        children::await_those_replaced(cx, old.mappings())?;
        alone_if(cx, old.mappings().any(Mapping::stores_to_file), |cx| {
            shared_files::in_turn(cx, old.mappings().chain([mapping]), |cx| {
                limits::admit(cx, (limits::sizes(mapping, len), &old.regions), |cx| {
                    shared_files::refuse_alias(cx, mapping, len, Some(span))?;
                    map_over(cx, &old, mapping)
                })
            })
        })?;
        *replaced = old.regions;
        addr.0
    } else {
        let counted = if tessellate_allocator::is_for_heaps(addr.0, len) { 0 } else { len };
        shared_files::in_turn(cx, [mapping], |cx| {
            limits::admit(cx, (limits::sizes(mapping, counted), &[]), |cx| {
                place(cx, addr, len, flags, mapping)
            })
        })?
    };
    // The kernel ignores this flag, and only the dynamic linker still gives it.
    let is_library = has(libc::MAP_DENYWRITE) && mapping.sharing == Sharing::Private;
    if let Backing::File { file, offset: 1.. } = mapping.backing
        && is_library
        && mapping.prot.covers(Prot::WRITE)
    {
        loader::add_allocator(cx.machine, Span::at(Addr(start), len), file)?;
    }
    Ok(start)
}

/// Where nothing is mapped yet.
fn place(cx: &mut Context, addr: Addr, len: u64, flags: i32, mapping: Mapping) -> SysResult {
    let has = |flag: i32| flags & flag != 0;
    let fixed = has(MAP_FIXED_NOREPLACE).then(|| fixed_span(cx, addr, len)).transpose()?;
    shared_files::refuse_alias(cx, mapping, len, fixed)?;
    let start = match fixed {
        Some(_) => cx.machine.map(Place::Vacant(addr), len, mapping),
        None => {
            map_at_hint(cx.machine, addr, len, mapping).or_else(|_| match has(libc::MAP_32BIT) {
                true => map_low(cx.machine, len, mapping),
                false => cx.machine.map(Place::Anywhere, len, mapping),
            })
        }
    };
    Ok(start?.0)
}

fn describe(
    cx: &mut Context,
    prot: Prot,
    flags: i32,
    fd: Fd,
    offset: u64,
    len: u64,
) -> SysResult<Mapping> {
    let anonymous = flags & libc::MAP_ANONYMOUS != 0;
    let shared = match flags & libc::MAP_TYPE {
        MAP_PRIVATE => false,
        MAP_SHARED => true,
        MAP_SHARED_VALIDATE if anonymous => return Err(Errno::EINVAL.into()),
        MAP_SHARED_VALIDATE if flags & libc::MAP_SYNC != 0 => return Err(Errno::EOPNOTSUPP.into()),
        MAP_SHARED_VALIDATE => true,
        _ => return Err(Errno::EINVAL.into()),
    };
    if flags & libc::MAP_HUGETLB != 0 {
        // As on the usual machine, which has set none aside. Programs then ask for plain pages.
        return Err(if anonymous { Errno::ENOMEM } else { Errno::EINVAL }.into());
    }

    let (mut backing, mut writable) = (Backing::Zeroes, true);
    if !anonymous {
        let caller = cx.caller();
        let mapped = files::map(cx.machine, caller, fd, shared, prot.covers(Prot::WRITE), len)?;
        backing = mapped.file.map_or(Backing::Zeroes, |file| Backing::File { file, offset });
        writable = mapped.writable;
    }
    let sharing = match (shared, writable) {
        (false, _) => Sharing::Private,
        (true, true) => Sharing::Shared,
        (true, false) => Sharing::SharedReadOnly,
    };
    let mut marks = limits::current_terms(cx).future_lock;
    let has = |flag: i32| flags & flag != 0;
    if has(libc::MAP_LOCKED) && marks == Marks::NONE {
        marks = Marks::LOCKED;
    }
    if has(libc::MAP_NORESERVE) {
        marks = marks.changed(Marks::NONE, Marks::UNRESERVED);
    }
    Ok(Mapping { prot, backing, sharing, marks })
}

/// Checks an address that the guest insists on.
pub fn fixed_span(cx: &mut Context, start: Addr, len: u64) -> SysResult<Span> {
    let span = pages(start, len, Errno::ENOMEM)?;
    if span.start < WINDOW.start {
        return Err(Errno::EPERM.into());
    }
    if !cx.machine.can_map(span) {
        return cx.refuse("a fixed address above 64 TiB", Errno::ENOMEM);
    }
    Ok(span)
}

pub fn map_over(cx: &mut Context, old: &Contents, mapping: Mapping) -> SysResult<Addr> {
    let span = old.span;
    if old.holds_child {
        return cx.refuse("a fixed address at which a child's memory is kept", Errno::ENOMEM);
    }
    heaps::guard_replacement(cx.machine, span, mapping);
    children::refuse_if_shared(cx, &old.regions)?;
    shared_files::in_turn(cx, old.mappings(), |cx| {
        shared_files::release(cx, &old.regions);
        Ok(cx.machine.map(Place::Over(span.start), span.len(), mapping)?)
    })
}

fn map_at_hint(
    machine: &mut dyn Machine,
    hint: Addr,
    len: u64,
    mapping: Mapping,
) -> Result<Addr, Errno> {
    let span = Span::at(hint.page_floor(), len);
    if !WINDOW.covers(span) || span.overlaps(STACK_AREA) {
        return Err(Errno::ENOMEM);
    }
    machine.map(Place::Vacant(span.start), len, mapping)
}

fn map_low(machine: &mut dyn Machine, len: u64, mapping: Mapping) -> Result<Addr, Errno> {
    loop {
        let mut room = Span::at(LOW_AREA.start, len);
        for region in machine.regions(LOW_AREA) {
            if region.span.overlaps(room) {
                room = Span::at(region.span.end, len);
            }
        }
        if !LOW_AREA.covers(room) {
            return Err(Errno::ENOMEM);
        }
        match machine.map(Place::Vacant(room.start), len, mapping) {
            // Another thread got there first.
            Err(Errno::EEXIST) => {}
            result => return result,
        }
    }
}

pub fn munmap(cx: &mut Context, start: Addr, len: u64) -> SysResult {
    let span = pages(start, len, Errno::EINVAL)?;
    if span.is_empty() {
        return Err(Errno::EINVAL.into());
    }
    heaps::guard(cx.machine, span);
    let old = Contents::of(cx.machine, span);
    unmap(cx, &old);
    note_unmapped(cx, &old.regions);
    Ok(0)
}

pub fn unmap(cx: &mut Context, contents: &Contents) {
    shared_files::in_turn(cx, contents.mappings(), |cx| {
        let going = contents.regions.iter().filter(|&&region| !children::must_stay(cx, region));
        let going: Vec<_> = going.copied().collect();
        shared_files::release(cx, &going);
        if contents.holds_child || going.len() < contents.regions.len() {
            going.iter().for_each(|region| cx.machine.unmap(region.span));
        } else if !going.is_empty() {
            cx.machine.unmap(contents.span.intersect(USER_SPACE));
        }
    });
    if cx.thread.separate_child.is_some() && contents.mappings().any(|it| it.sharing.is_shared()) {
        children::unmap_abandoned(cx);
    }
}
