//! Keeps the rules that let a shared mapping of a file be a copy of it. See [`files::write_back`].

use tessellate_types::{Addr, Backing, FileId, Mapping, Prot, Region, Span, USER_SPACE};

use super::{Contents, alone_if};
use crate::calls::{Copies, Fd, FileCall, ProcessCall};
use crate::context::{Context, SysResult};
use crate::{Errno, Machine, files};

/// Does `work` on these mappings, in [`files::turn`] if any of them has a file.
pub fn in_turn<T>(
    cx: &mut Context,
    mappings: impl IntoIterator<Item = Mapping>,
    work: impl FnOnce(&mut Context) -> T,
) -> T {
    in_turn_if(cx, mappings.into_iter().any(|it| it.file().is_some()), work)
}

pub fn in_turn_if<T>(cx: &mut Context, is_needed: bool, work: impl FnOnce(&mut Context) -> T) -> T {
    if !is_needed {
        return work(cx);
    }
    files::turn(cx.machine, cx.thread.caller(), |machine| {
        work(&mut Context { thread: cx.thread, machine, progress: Default::default() })
    })
}

/// Saves whatever has been stored through these regions, which are about to go or to stop being
/// writable. They are made read-only first, so that no other thread's store comes too late.
pub fn retire(cx: &mut Context, regions: &[Region]) {
    // A separate child's are only views of the job's, which stay as they are.
    retire_from(cx, regions, cx.thread.separate_child.is_none());
}

/// The same, for regions that are about to go.
pub fn release(cx: &mut Context, regions: &[Region]) {
    retire(cx, regions);
    if cx.thread.separate_child.is_none() {
        files::forget_read(cx.machine, cx.thread.caller(), regions);
    }
}

pub fn retire_from(cx: &mut Context, regions: &[Region], are_jobs_own: bool) {
    for &region in regions.iter().filter(|region| region.mapping.stores_to_file()) {
        let Region { span, mapping } = region;
        let read_only = Prot(mapping.prot.0 & Prot::EXEC.0 | Prot::READ.0);
        // If it has gone already, the thread that unmapped it has saved it.
        if cx.machine.protect(span, read_only).is_ok() {
            save(cx, region, are_jobs_own);
        }
    }
}

fn save(cx: &mut Context, region: Region, is_last: bool) {
    let caller = cx.caller();
    let saved = files::write_back_region(cx.machine, caller, region);
    insist(cx.machine, saved);
    if is_last {
        files::forget(cx.machine, caller, region);
    }
}

/// Frees the pages of the shared mappings of files in `span`, and keeps their content.
pub fn drop_pages(cx: &mut Context, contents: &Contents) -> SysResult<()> {
    // A child's stores cannot be stopped, and this is only advice.
    if cx.thread.separate_child.is_some()
        || contents.mappings().all(|it| it.shared_file().is_none())
    {
        return Ok(());
    }
    let is_alone = contents.mappings().any(Mapping::stores_to_file);
    alone_if(cx, is_alone, |cx| {
        in_turn_if(cx, true, |cx| {
            let now = Contents::of(cx.machine, contents.span).regions;
            let shared = now.into_iter().filter(|it| it.mapping.shared_file().is_some());
            drop_saved(cx, shared, is_alone).map(drop)
        })
    })
}

/// A child is about to become a real process, which may share any small file that the job has mapped,
/// and may change any other.
pub fn share_small_files(cx: &mut Context) -> SysResult<()> {
    drop_copies(cx, Copies::Small, FileCall::MakeDirect)?;
    drop_copies(cx, Copies::Unsaved, FileCall::NoteDropped)
}

/// The program is about to hear that a child has finished, and may look for what it has stored.
pub fn read_files_afresh(cx: &mut Context) -> SysResult<()> {
    drop_copies(cx, Copies::Doubted, FileCall::NoteDropped)
}

/// Drops the pages of files that another process has changed, or whose stores a private mapping must
/// show, and makes those direct. Saves those that another process may be polling. Returns whether it could.
pub fn read_changed_files(cx: &mut Context) -> bool {
    let cx =
        &mut Context { thread: cx.thread, machine: cx.machine.job(), progress: Default::default() };
    let caller = cx.caller();
    let list = |cx: &mut Context, call| files::list(cx.machine, caller, call).unwrap_or_default();
    if !list(cx, FileCall::ListCopies(Copies::Awaited)).is_empty() {
        save_shared_files(cx);
    }
    let seen_privately = |cx: &mut Context| {
        let mut all = list(cx, FileCall::ListCopies(Copies::AlsoPrivate));
        all.retain(|&file| is_seen_privately(cx.machine, file));
        all
    };
    let is_alone = !seen_privately(cx).is_empty() || !list(cx, FileCall::ListChanged).is_empty();
    let outcome = alone_if(cx, is_alone, |cx| {
        in_turn_if(cx, true, |cx| {
            let seen_privately = seen_privately(cx);
            if !is_alone && !seen_privately.is_empty() {
                return Err(Errno::EAGAIN.into());
            }
            let changed = if is_alone { list(cx, FileCall::TakeChanged) } else { Vec::new() };
            let all = cx.machine.regions(USER_SPACE);
            let copies = list(cx, FileCall::ListCopies(Copies::All));
            for file in changed.into_iter().chain(seen_privately.clone()) {
                let of_file = all.iter().filter(|it| shares(it.mapping, &[file]));
                if drop_saved(cx, of_file.copied(), true)? && copies.contains(&file) {
                    files::tell(cx.machine, caller, FileCall::MakeDirect(file));
                }
            }
            let left = list(cx, FileCall::ListCopies(Copies::All));
            for file in seen_privately.into_iter().filter(|it| left.contains(it)) {
                make_direct_beside_child(cx, file, &all);
            }
            for file in list(cx, FileCall::TakeBehind) {
                let is_private =
                    |it: Mapping| it.is_anyones_private_file() && it.file() == Some(file);
                let views = Vec::from_iter(all.iter().filter(|it| is_private(it.mapping)));
                for &&view in &views {
                    let followed = files::follow(cx.machine, caller, view);
                    insist(cx.machine, followed);
                }
                if views.is_empty() {
                    files::tell(cx.machine, caller, FileCall::NoteNotPrivate(file));
                }
            }
            Ok(())
        })
    });
    outcome.inspect_err(|_| files::tell(cx.machine, caller, FileCall::ReadFilesLater)).is_ok()
}

/// A child that shares a mapping cannot be stopped, so this is possible only if that has no pages.
fn make_direct_beside_child(cx: &mut Context, file: FileId, all: &[Region]) {
    files::tell(cx.machine, cx.thread.caller(), FileCall::MakeDirect(file));
    for region in all.iter().filter(|it| shares(it.mapping, &[file])) {
        for piece in cx.machine.maybe_touched(region.span) {
            if !cx.machine.read_touched(piece).is_ok_and(|it| it.is_empty()) {
                cx.machine.halt(
                    "a private mapping cannot show the stores to a file that a forked child \
                     shares: map those bytes only once, or wait for the child first",
                );
            }
        }
    }
}

/// Takes or releases a lock, under which another process may use the file's mappings in its turn.
/// No page is kept across it. The call may be made again.
pub fn around_lock(
    cx: &mut Context,
    fd: Fd,
    takes: bool,
    lock: impl FnOnce(&mut Context) -> SysResult,
) -> SysResult {
    drop_copies(cx, Copies::Open(fd), FileCall::NoteDropped)?;
    let result = lock(cx)?;
    if takes {
        drop_copies(cx, Copies::Open(fd), FileCall::NoteDropped)?;
    }
    Ok(result)
}

/// The origin is told of each file that no node has a page of any more.
fn drop_copies(cx: &mut Context, which: Copies, news: fn(FileId) -> FileCall) -> SysResult<()> {
    let caller = cx.caller();
    let copies = files::copies(cx.machine, caller, which)?;
    // A separate child cannot stop the job's threads.
    if cx.thread.separate_child.is_some() || copies.is_empty() {
        return Ok(());
    }
    alone_if(cx, true, |cx| {
        in_turn_if(cx, true, |cx| {
            let all = cx.machine.regions(USER_SPACE);
            for file in copies {
                let of_file = all.iter().filter(|it| shares(it.mapping, &[file]));
                if drop_saved(cx, of_file.copied(), true)? {
                    files::tell(cx.machine, caller, news(file));
                }
            }
            Ok(())
        })
    })
}

fn shares(mapping: Mapping, files: &[FileId]) -> bool {
    mapping.shared_file().is_some_and(|(file, _)| files.contains(&file))
}

/// Returns whether all have lost their pages. None does that could be stored to meanwhile.
fn drop_saved(
    cx: &mut Context,
    regions: impl Iterator<Item = Region>,
    is_alone: bool,
) -> SysResult<bool> {
    let mut are_all_gone = true;
    for region in regions {
        if region.mapping.stores_to_file() {
            if !is_alone || cx.query(ProcessCall::IsShared(region.span))? {
                are_all_gone = false;
                continue;
            }
            save(cx, region, true);
        }
        cx.machine.discard(region.span);
    }
    Ok(are_all_gone)
}

/// For when the program ends, or starts a child that may read its files. Asks every node.
pub fn save_shared_files(cx: &mut Context) {
    files::save_copies(cx.machine, cx.thread.caller());
}

/// The guest has no way to hear of this failure, and its file would be silently wrong.
pub fn insist(machine: &mut dyn Machine, saved: Result<(), Errno>) {
    // `EFAULT` means that another thread has unmapped it meanwhile, and so has saved it.
    if let Some(Errno(code)) = saved.err().filter(|&errno| errno != Errno::EFAULT) {
        let error = std::io::Error::from_raw_os_error(code);
        machine.halt(&format!("cannot save a shared mapping to its file: {error}"));
    }
}

/// Whether a private mapping has some bytes of the file that can be stored to through a shared one.
pub fn is_seen_privately(machine: &mut dyn Machine, file: FileId) -> bool {
    let mut all = machine.regions(USER_SPACE);
    all.retain(|it| it.mapping.file() == Some(file));
    let bytes_of = |is_of_kind: fn(Mapping) -> bool| {
        all.iter().filter(move |it| is_of_kind(it.mapping)).filter_map(|it| {
            match it.mapping.backing {
                Backing::File { offset, .. } => Some(Span::at(Addr(offset), it.span.len())),
                Backing::Zeroes => None,
            }
        })
    };
    bytes_of(Mapping::stores_to_file)
        .any(|stored| bytes_of(Mapping::is_anyones_private_file).any(|seen| seen.overlaps(stored)))
}

/// Has the thread do [`read_changed_files`] before its call returns, if `new` may make that true.
fn expect_private_view(cx: &mut Context, new: Mapping) {
    let caller = cx.caller();
    if let Some(file) = new.file().filter(|_| new.is_anyones_private_file() || new.stores_to_file())
        && cx.thread.child.is_none()
        && files::copies(cx.machine, caller, Copies::AlsoPrivate).is_ok_and(|it| it.contains(&file))
    {
        files::tell(cx.machine, caller, FileCall::ReadFilesLater);
        cx.thread.signals.recheck();
    }
}

/// Fails if `len` bytes of `new` and some other shared mapping would have to see each other's stores.
/// Mappings in `replaced` do not count.
pub fn refuse_alias(
    cx: &mut Context,
    new: Mapping,
    len: u64,
    replaced: Option<Span>,
) -> SysResult<()> {
    expect_private_view(cx, new);
    let Some((file, offset)) = new.shared_file() else { return Ok(()) };
    // All of a child's views lead to one of the job's.
    if cx.thread.separate_child.is_some() {
        return Ok(());
    }
    let replaced = replaced.unwrap_or(Span::at(USER_SPACE.end, 0));
    let sides =
        [Span { end: replaced.start, ..USER_SPACE }, Span { start: replaced.end, ..USER_SPACE }];
    let conflicts = |old: Region| {
        old.mapping.shared_file().is_some_and(|(old_file, old_offset)| {
            old_file == file
                && Span::at(Addr(old_offset), old.span.len()).overlaps(Span::at(Addr(offset), len))
                && Prot(old.mapping.prot.0 | new.prot.0).covers(Prot::WRITE)
        })
    };
    let regions = cx.machine.regions(USER_SPACE).into_iter();
    let mut staying = regions.flat_map(|old| sides.map(|side| old.clip(side)));
    if staying.any(conflicts) {
        return cx.refuse("sharing the same bytes of a file twice, writably,", Errno::ENOMEM);
    }
    Ok(())
}
