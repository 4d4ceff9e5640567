//! Calls that fault pages in. That shows in a private, writable mapping of a file: Linux copies its
//! pages, which then no longer follow the file.

use tessellate_types::{Addr, Marks, PAGE_SIZE, Prot, Region};

use super::map;
use crate::context::{Context, SysResult};
use crate::{Errno, Machine};

pub fn mmap(
    cx: &mut Context,
    addr: Addr,
    len: u64,
    prot: u32,
    flags: i32,
    fd: i32,
    offset: u64,
) -> SysResult {
    let made = map::mmap(cx, (addr, len), prot, flags, (fd, offset), Marks::NONE)?;
    let has = |flag: i32| flags & flag != 0;
    match has(libc::MAP_POPULATE) && !has(libc::MAP_NONBLOCK) {
        true if !made.mapping.marks.has_any(Marks::ANY_LOCK) => {
            copy_private_pages(cx.machine, made)
        }
        _ => copy_if_locked(cx.machine, made),
    }
    Ok(made.span.start.0)
}

/// For pages that have just been mapped, or made writable.
pub fn copy_if_locked(machine: &mut dyn Machine, region: Region) {
    if region.mapping.marks.has_any(Marks::LOCKED) {
        copy_private_pages(machine, region);
    }
}

/// It stops at the end of the file.
pub fn copy_private_pages(machine: &mut dyn Machine, Region { span, mapping }: Region) {
    if mapping.is_private_file() && mapping.prot.covers(Prot::WRITE) {
        let mut pages = (span.start.0..span.end.0).step_by(PAGE_SIZE as usize);
        // A store that changes nothing, whatever other threads are storing.
        let _ = pages.try_for_each(|page| machine.compare_exchange(Addr(page), 0, 0).map(drop));
    }
}

/// For `madvise`, which fails where an access with these rights would.
pub fn populate(machine: &mut dyn Machine, region: Region, rights: Prot) -> Result<(), Errno> {
    if !region.mapping.prot.covers(rights) {
        return Err(Errno::EINVAL);
    }
    if rights == Prot::WRITE {
        copy_private_pages(machine, region);
    }
    region.mapping.file().map_or(Ok(()), |_| machine.read(region.span.end - 1, &mut [0]))
}
