//! System V shared memory. A segment is the job's own, so that it returns to a checkpoint with it.
//!
//! It is a shared mapping that `shmget` makes, and that lasts until the segment has gone. So a page has
//! one address, however often it is attached.

use libc::{IPC_CREAT, IPC_EXCL, IPC_PRIVATE};
use tessellate_types::{Addr, JobTime, Mapping, Marks, Prot, Region, Sharing, Span};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::map::{mmap, munmap};
use super::protect::mprotect;
use super::{Contents, limits, own_regions};
use crate::Errno;
use crate::calls::{CHUNK, Description, Permissions, ProcessCall, SegmentCall, SharedSegment};
use crate::context::{Context, SysResult};

/// Old C libraries add this to a command.
const IPC_64: i32 = 0x100;
/// `IPC_INFO`, `SHM_STAT`, `SHM_INFO` and `SHM_STAT_ANY`.
const LISTING: [i32; 4] = [3, 13, 14, 15];
const SHM_DEST: u32 = 0o1000;

/// `struct shmid64_ds`.
#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Record {
    key: i32,
    owner: [u32; 2],
    creator: [u32; 2],
    mode: u32,
    unused: [u64; 3],
    len: u64,
    times: [u64; 3],
    processes: [i32; 2],
    attachments: u64,
    spare: [u64; 2],
}

fn ask(cx: &mut Context, call: SegmentCall) -> Result<SharedSegment, Errno> {
    cx.query(ProcessCall::Segments(call))
}

pub fn shmget(cx: &mut Context, key: i32, len: u64, flags: i32) -> SysResult {
    if key != IPC_PRIVATE {
        cx.machine.warn(
            "shmget: sharing memory with other programs is not supported: they get a segment \
             only when this job ends",
        );
        match ask(cx, SegmentCall::Find { key }) {
            Ok(_) if flags & IPC_CREAT != 0 && flags & IPC_EXCL != 0 => {
                return Err(Errno::EEXIST.into());
            }
            Ok(found) if len > found.bytes.len() => return Err(Errno::EINVAL.into()),
            Err(Errno::ENOENT) if flags & IPC_CREAT != 0 => {}
            found => return Ok(found?.id as u64),
        }
    }
    // One may have gone with a child that was being played.
    if !cx.thread.is_in_child() {
        super::unmap_abandoned(cx);
    }
    let mut how = libc::MAP_SHARED | libc::MAP_ANONYMOUS;
    how |= if flags & libc::SHM_NORESERVE != 0 { libc::MAP_NORESERVE } else { 0 };
    how |= if flags & libc::SHM_HUGETLB != 0 { libc::MAP_HUGETLB } else { 0 };
    let prot = (libc::PROT_READ | libc::PROT_WRITE) as u32;
    let marks = Marks::SEGMENT.changed(Marks::NONE, Marks::UNCOUNTED);
    let start = mmap(cx, (Addr::NULL, len), prot, how, (-1, 0), marks)?.span.start;
    let (bytes, kept_at) = (Span::at(start, len), cx.machine.address_in_job(start));
    match ask(cx, SegmentCall::Add { key, bytes, kept_at, mode: flags as u32 & 0o777 }) {
        Ok(made) => Ok(made.id as u64),
        Err(Errno::EEXIST) => munmap(cx, start, len).and_then(|_| shmget(cx, key, len, flags)),
        Err(errno) => munmap(cx, start, len).and(Err(errno.into())),
    }
}

pub fn shmat(cx: &mut Context, id: i32, at: Addr, flags: i32) -> SysResult {
    let segment = ask(cx, SegmentCall::Describe(id))?;
    if at != Addr::NULL && segment.bytes.start != at {
        return cx.refuse("choosing a segment's address", Errno::EINVAL);
    } else if flags & libc::SHM_EXEC != 0 {
        return cx.refuse("code in a segment", Errno::EACCES);
    }
    let pages = segment.bytes.page_aligned();
    if let Some(&count) = segment.holders.get(&cx.caller().process) {
        let contents = Contents::of(cx.machine, pages);
        let is_intact = contents.verdict().is_ok() && contents.mappings().all(may_be_segment);
        let lacks_rights = contents.mappings().any(|it| !it.prot.covers(Prot::READ_WRITE));
        // The mappings of a child that is being played are its parent's.
        let is_only_view = count == 0 && cx.thread.child.is_none();
        if !is_intact {
            // Another thread may just have removed it.
            ask(cx, SegmentCall::Describe(id))?;
            cx.machine.halt(
                "shmat: the program attaches a segment whose memory it has moved, replaced or \
                 unmapped: have it let go of the segment by `shmdt`",
            );
        } else if lacks_rights && !is_only_view && flags & libc::SHM_RDONLY == 0 {
            return cx.refuse("a second view of a segment, with other rights", Errno::EINVAL);
        } else if lacks_rights && is_only_view {
            mprotect(cx, pages.start, pages.len(), Prot::READ_WRITE.0.into())?;
        }
    }
    limits::admit(cx, ([pages.len(), 0], &[]), |cx| match ask(cx, SegmentCall::Attach(id)) {
        Err(Errno::EACCES) => {
            cx.refuse("a segment that this process neither made nor inherited", Errno::EACCES)
        }
        attached => Ok(attached.inspect(|it| note_attachments(cx, it))?.bytes.start.0),
    })
}

/// One from an older checkpoint has no mark.
fn may_be_segment(mapping: Mapping) -> bool {
    mapping.sharing == Sharing::Shared
        && mapping.file().is_none()
        && !mapping.marks.has_any(Marks::NO_SEGMENT)
}

/// It counts against a limit only while it is attached.
fn note_attachments(cx: &mut Context, segment: &SharedSegment) {
    // The mappings of a child that is being played are its parent's.
    if let Some(&count) = segment.holders.get(&cx.caller().process)
        && cx.thread.child.is_none()
    {
        let gained = if count == 0 { Marks::UNCOUNTED } else { Marks::NONE };
        let gained = Marks::SEGMENT.changed(Marks::NONE, gained);
        let regions = own_regions(cx.machine, segment.bytes.page_aligned());
        for region in regions.iter().filter(|it| may_be_segment(it.mapping)) {
            cx.machine.mark(region.span, Marks::UNCOUNTED, gained);
        }
    }
}

pub fn shmdt(cx: &mut Context, start: Addr) -> SysResult {
    change(cx, SegmentCall::Detach { start: start.0 })
}

pub fn shmctl(cx: &mut Context, id: i32, command: i32, place: Addr) -> SysResult {
    match command & !IPC_64 {
        libc::IPC_RMID => change(cx, SegmentCall::Remove(id)),
        libc::SHM_LOCK | libc::SHM_UNLOCK => change(cx, SegmentCall::Describe(id)),
        libc::IPC_SET => {
            let Record { owner: [uid, gid], mode, .. } = cx.machine.read_value(place)?;
            change(
                cx,
                SegmentCall::SetPermissions(id, Permissions { uid, gid, mode: mode & 0o777 }),
            )
        }
        libc::IPC_STAT => {
            let segment = ask(cx, SegmentCall::Describe(id))?;
            let record = record(cx, &segment)?;
            cx.machine.write_value(place, &record)?;
            Ok(0)
        }
        _ if LISTING.contains(&(command & !IPC_64)) => {
            cx.refuse("listing the machine's segments", Errno::EINVAL)
        }
        _ => Err(Errno::EINVAL.into()),
    }
}

/// For the program's end. On Linux, a later program can find a segment by its key.
pub fn leave_keyed_segments(cx: &mut Context) {
    while let Ok(segment) = ask(cx, SegmentCall::FindLeft) {
        // This frees its key.
        let left = ask(cx, SegmentCall::Remove(segment.id)).and_then(|_| leave(cx, &segment));
        if let Err(errno) = left {
            let what = format!(
                "leaving the segment with key {:#010x} for later programs ({errno:?})",
                segment.key
            );
            crate::table::refuse(cx.machine, cx.thread.caller(), &what);
        }
    }
}

fn leave(cx: &mut Context, segment: &SharedSegment) -> Result<(), Errno> {
    let is_holder = segment.holders.contains_key(&cx.caller().process);
    let start = match segment.kept_at {
        Addr::NULL => is_holder.then_some(segment.bytes.start).ok_or(Errno::EACCES)?,
        kept_at => kept_at,
    };
    let len = segment.bytes.len();
    let pages = Span::at(start, len).page_aligned();
    let regions = own_regions(cx.machine, pages);
    // The program may have mapped something else there.
    if !regions.iter().all(|it| may_be_segment(it.mapping)) {
        return Err(Errno::EFAULT);
    }
    for region in regions.iter().filter(|it| it.mapping.prot == Prot::NONE) {
        cx.machine.protect(region.span, Prot::READ)?;
    }
    for offset in (0..len).step_by(CHUNK as usize) {
        let bytes = cx.machine.read_bytes(start + offset, CHUNK.min(len - offset) as usize)?;
        if offset == 0 || bytes.iter().any(|&it| it != 0) {
            cx.query::<()>(ProcessCall::LeaveSegment {
                segment: segment.clone(),
                offset,
                bytes: bytes.into(),
            })?;
        }
    }
    Ok(())
}

fn change(cx: &mut Context, call: SegmentCall) -> SysResult {
    let detaches = matches!(call, SegmentCall::Detach { .. });
    let segment = ask(cx, call)?;
    if detaches {
        note_attachments(cx, &segment);
    }
    if segment.is_gone() && segment.holders.contains_key(&cx.caller().process) {
        // The program may have mapped something else there.
        for Region { span, mapping } in own_regions(cx.machine, segment.bytes.page_aligned()) {
            if mapping.marks.has_any(Marks::SEGMENT) {
                munmap(cx, span.start, span.len())?;
            }
        }
    }
    Ok(0)
}

fn record(cx: &mut Context, segment: &SharedSegment) -> SysResult<Record> {
    let process: Box<Description> = cx.query(ProcessCall::Describe)?;
    let zero = cx.machine.cluster().realtime_at_zero;
    let Permissions { uid, gid, mode } = segment.permissions;
    Ok(Record {
        key: segment.key,
        owner: [uid, gid],
        creator: [process.uids[1], process.gids[1]],
        mode: mode | if segment.is_removed { SHM_DEST } else { 0 },
        len: segment.bytes.len(),
        times: segment.times.map(|it| it.map_or(0, |it| (zero + it.since(JobTime(0))).as_secs())),
        processes: segment.processes.map(|it| it.0),
        attachments: segment.attachments(),
        ..Record::default()
    })
}
