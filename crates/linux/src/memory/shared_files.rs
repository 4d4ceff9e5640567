//! Keeps the rules that let a shared mapping of a file be a copy of it. See [`files::write_back`].

use tessellate_types::{Addr, Mapping, Prot, Region, Span, WINDOW};

use crate::context::{Context, SysResult};
use crate::{Errno, files};

/// Saves whatever has been stored through these regions, which are about to go or to stop being
/// writable. They are made read-only first, so that no other thread's store comes too late.
pub fn retire(cx: &mut Context, regions: &[Region]) {
    for &region in regions {
        let Region { span, mapping } = region;
        if mapping.shared_file().is_none() || !mapping.prot.covers(Prot::WRITE) {
            continue;
        }
        let read_only = Prot(mapping.prot.0 & Prot::EXEC.0 | Prot::READ.0);
        let caller = cx.caller();
        // If it has gone already, the thread that unmapped it has saved it.
        if cx.machine.protect(span, read_only).is_ok()
            && let Err(errno) = files::write_back_region(cx.machine, caller, region)
        {
            // The guest was never going to hear of it, and its file would be silently wrong.
            let error = std::io::Error::from_raw_os_error(errno.0);
            cx.machine.halt(&format!("cannot save a shared mapping to its file: {error}"));
        }
    }
}

/// Fails if `len` bytes of `new` and some other mapping would have to see each other's stores.
/// Mappings in `replaced` do not count.
pub fn refuse_alias(
    cx: &mut Context,
    new: Mapping,
    len: u64,
    replaced: Option<Span>,
) -> SysResult<()> {
    let Some((file, offset)) = new.shared_file() else { return Ok(()) };
    let replaced = replaced.unwrap_or(Span::at(WINDOW.end, 0));
    let sides = [Span { end: replaced.start, ..WINDOW }, Span { start: replaced.end, ..WINDOW }];
    let conflicts = |old: Region| {
        old.mapping.shared_file().is_some_and(|(old_file, old_offset)| {
            old_file == file
                && Span::at(Addr(old_offset), old.span.len()).overlaps(Span::at(Addr(offset), len))
                && Prot(old.mapping.prot.0 | new.prot.0).covers(Prot::WRITE)
        })
    };
    let regions = cx.machine.regions(WINDOW).into_iter();
    let mut staying = regions.flat_map(|old| sides.map(|side| old.clip(side)));
    if staying.any(conflicts) {
        return cx.refuse("sharing the same bytes of a file twice, writably,", Errno::ENODEV);
    }
    Ok(())
}
