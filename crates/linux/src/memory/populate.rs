//! Calls that fault pages in. That shows in a private, writable mapping of a file: Linux copies its
//! pages, which then no longer follow the file.

use tessellate_types::{Addr, PAGE_SIZE, Prot, Region, Span};

use super::{map, own_regions};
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
    let start = map::mmap(cx, addr, len, prot, flags, fd, offset)?;
    let has = |flag: i32| flags & flag != 0;
    if has(libc::MAP_LOCKED) || has(libc::MAP_POPULATE) && !has(libc::MAP_NONBLOCK) {
        let made = own_regions(cx.machine, Span::at(Addr(start), len).page_aligned());
        made.into_iter().for_each(|it| copy_private_pages(cx.machine, it));
    }
    Ok(start)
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
