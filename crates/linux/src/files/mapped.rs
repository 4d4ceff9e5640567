//! The files behind mappings.
//!
//! A shared mapping of a small file is *direct*: it has no pages, and the origin makes each access.
//! Any other is a copy of the file in guest memory. These rules keep the difference hidden:
//!
//! - Whoever is about to unmap or discard one, take away its right to write, `msync` it, start a
//!   child or exit calls [`write_back`] first. So only writable mappings hold unsaved stores.
//!   It sends the pages that have been touched, and the origin writes what has changed in them.
//! - The origin hands back any call that touches the bytes of such a file, and [`settle`] brings
//!   the file up to date before that call and the mappings after it. That includes
//!   the pages of private mappings that are known to hold no stores.
//! - A call that could tell another process of a store is handed back too: see [`super::telling`].
//! - All of that, and every change to such a mapping, is done in [`turn`]. Otherwise a thread could
//!   save, patch or discard addresses that another has meanwhile unmapped and used again.
//!
//! Two live mappings of the same bytes do not see each other's stores, so `mmap` must refuse that.

use std::ops::Range;

use tessellate_types::{Addr, Backing, FileId, PAGE_SIZE, Prot, Region, Span, USER_SPACE};

use super::ask::{Sequel, answer, ask, ask_number, conclude};
use crate::calls::{
    Call, Caller, Change, Copies, Fd, FileCall, FileReply, NewMapping, Occasion, Overlap,
    Prerequisite, ProcessCall, Reply, Subject,
};
use crate::context::query;
use crate::memory::is_seen_privately;
use crate::{Errno, Machine};

#[derive(Clone, Copy, Debug)]
pub struct MappedFile {
    /// The same for every descriptor of one inode. `None` for `/dev/zero`.
    pub file: Option<FileId>,
    /// Whether the descriptor is open for writing.
    pub writable: bool,
}

/// Checks `fd` as `mmap` does. `write` is whether `PROT_WRITE` is wanted.
pub fn map(
    machine: &mut dyn Machine,
    caller: Caller,
    fd: Fd,
    shared: bool,
    write: bool,
    len: u64,
) -> Result<MappedFile, Errno> {
    loop {
        match ask(machine, caller, FileCall::Map { fd, shared, write, len })? {
            FileReply::NeedsSweep => turn(machine.job(), caller, |job| sweep(job, caller)),
            reply => {
                return Ok(
                    answer!(reply, FileReply::Mappable { file, writable } => MappedFile { file, writable }),
                );
            }
        }
    }
}

/// Follows [`map`], once the mapping has been made or has failed, and any unmapping of a file. The
/// origin keeps mapped files open, and with them the space of those that have been deleted.
pub fn remapped(
    machine: &mut dyn Machine,
    caller: Caller,
    made: Option<NewMapping>,
    gone: &[Region],
) {
    let gone = gone.iter().filter_map(|it| Some((it.mapping.file()?, it.span))).collect();
    if ask_number(machine, caller, FileCall::Remapped { made, gone }) == Ok(1) {
        turn(machine.job(), caller, |job| sweep(job, caller));
    }
}

/// Lets the origin close the files that are no longer mapped. The list of mappings is not made at
/// one instant, so whoever moves a mapping of a file must have its [`turn`].
fn sweep(machine: &mut dyn Machine, caller: Caller) {
    tell(machine, caller, FileCall::BeginSweep);
    let files = machine.regions(USER_SPACE).into_iter().filter_map(|it| it.mapping.file());
    tell(machine, caller, FileCall::EndSweep(files.collect()));
}

/// A private mapping of the file is about to become writable. The caller has its turn.
pub fn will_copy(machine: &mut dyn Machine, caller: Caller, file: FileId) {
    tell(machine, caller, FileCall::WillCopy(file));
}

/// Asks that a direct file be copied from now on. Returns whether it stays direct.
pub fn review_direct(
    machine: &mut dyn Machine,
    caller: Caller,
    file: FileId,
    must_copy: bool,
) -> bool {
    let call = FileCall::ReviewDirect { file, must_copy };
    let stops = is_seen_privately(machine, file);
    if stops && machine.stop_others().is_err() {
        return !must_copy;
    }
    let stays = turn(machine, caller, |machine| {
        let stays = !stops && is_seen_privately(machine, file)
            || matches!(ask(machine, caller, call), Ok(FileReply::IsDirect(true)));
        if !stays {
            // It is direct again when one of these is next used.
            let mut views = machine.regions(USER_SPACE);
            views.retain(|it| {
                it.mapping.is_anyones_private_file() && it.mapping.file() == Some(file)
            });
            views.iter().for_each(|it| machine.discard_unchanged(it.span));
        }
        stays
    });
    if stops {
        machine.resume_others();
    }
    stays
}

pub fn copies(
    machine: &mut dyn Machine,
    caller: Caller,
    which: Copies,
) -> Result<Vec<FileId>, Errno> {
    list(machine, caller, FileCall::ListCopies(which))
}

pub fn list(
    machine: &mut dyn Machine,
    caller: Caller,
    call: FileCall,
) -> Result<Vec<FileId>, Errno> {
    Ok(answer!(ask(machine, caller, call)?, FileReply::Files(all) => all))
}

/// For a call that fails only once the job has ended.
pub fn tell(machine: &mut dyn Machine, caller: Caller, call: FileCall) {
    let _ = ask(machine, caller, call);
}

/// The call that fetches a region's content. Any caller will do, and it cannot block for long.
pub fn read_mapped(Region { span, mapping }: Region) -> Call {
    let Backing::File { file, offset } = mapping.backing else { panic!("{span:?} has no file") };
    let (is_shared, will_be_saved) = (mapping.sharing.is_shared(), mapping.stores_to_file());
    Call::File(FileCall::ReadMapped { file, offset, len: span.len(), is_shared, will_be_saved })
}

/// Whether a read for a private mapping has been refused, since a copy may hold stores to those bytes.
/// The thread is then poked, to have that made direct.
pub fn is_barred(reply: &Reply) -> bool {
    matches!(reply, Reply::File(FileReply::IsDirect(false)))
}

/// Makes such a read all the same, for a thread that has saved those stores, or has no use for them.
pub fn read_past_bar(mut call: impl FnMut(Call) -> Reply, read: impl Fn() -> Call) -> Reply {
    let mut reply = call(read());
    if is_barred(&reply) {
        call(Call::File(FileCall::NoteSaved(true)));
        reply = call(read());
        call(Call::File(FileCall::NoteSaved(false)));
    }
    reply
}

/// The answer to [`read_mapped`], which is short at the end of the file.
pub fn mapped_bytes(reply: Reply) -> Result<Vec<u8>, Errno> {
    match answer!(reply, Reply::File(reply) => reply) {
        FileReply::Failed(errno) => Err(errno),
        FileReply::Code(bytes) => Ok(bytes.into_vec()),
        reply => Ok(answer!(reply, FileReply::Bytes(bytes) => bytes.into_vec())),
    }
}

/// Saves the shared, writable file mappings in `span` to their files, which never grow.
pub fn write_back(machine: &mut dyn Machine, caller: Caller, span: Span) -> Result<(), Errno> {
    if views(machine, span).is_empty() {
        return Ok(());
    }
    turn(machine, caller, |machine| {
        views(machine, span)
            .into_iter()
            .try_for_each(|view| view.save(machine, caller, Occasion::Plain))
    })
}

/// Does `work` while no other thread works on shared mappings of files. It must not be interrupted.
pub fn turn<T>(
    machine: &mut dyn Machine,
    caller: Caller,
    work: impl FnOnce(&mut dyn Machine) -> T,
) -> T {
    query::<()>(machine, caller, ProcessCall::BeginTurn).expect("every thread gets its turn");
    let result = work(machine);
    query::<()>(machine, caller, ProcessCall::EndTurn).expect("it had the turn");
    result
}

/// As [`write_back`], for a region as it was before it was made read-only. The caller has its turn.
pub fn write_back_region(
    machine: &mut dyn Machine,
    caller: Caller,
    region: Region,
) -> Result<(), Errno> {
    View::of(region).map_or(Ok(()), |view| view.save(machine, caller, Occasion::Plain))
}

/// The region has been saved, and is about to lose its pages or its right to write.
pub fn forget(machine: &mut dyn Machine, caller: Caller, region: Region) {
    View::of(region).inspect(|view| view.forget(machine, caller));
}

/// These regions are about to go. A page that the job has only read is then no longer held, unless
/// another mapping has it too. The caller has its turn.
pub fn forget_read(machine: &mut dyn Machine, caller: Caller, going: &[Region]) {
    let read =
        Vec::from_iter(going.iter().filter_map(|&it| View::of(it)).filter(|it| !it.writable));
    if read.is_empty() {
        return;
    }
    let all = views(machine, USER_SPACE);
    for view in &read {
        let bytes = view.offset..view.offset + view.span.len();
        let mut aliases =
            all.iter().filter(|it| it.file == view.file).filter_map(|it| it.clip(&bytes));
        if aliases.all(|alias| going.iter().any(|it| it.span.covers(alias.span))) {
            view.forget(machine, caller);
        }
    }
}

/// Brings a private mapping up to date with its file. The caller has its turn.
pub fn follow(machine: &mut dyn Machine, caller: Caller, region: Region) -> Result<(), Errno> {
    View::any(region).map_or(Ok(()), |view| view.follow(machine, caller))
}

/// Waits until the files of the shared mappings in `span` are on disk, as `MS_SYNC` does.
pub fn sync_mapped(machine: &mut dyn Machine, caller: Caller, span: Span) -> Result<(), Errno> {
    for view in views(machine, span) {
        ask(machine, caller, FileCall::SyncMapped(view.file))?;
    }
    Ok(())
}

/// Carries out a call that the origin handed back.
pub(super) fn settle(
    machine: &mut dyn Machine,
    caller: Caller,
    overlap: Overlap,
    call: Box<FileCall>,
    sequel: Sequel,
) -> Result<FileReply, Errno> {
    let is_alone = matches!(*call, FileCall::Write { .. })
        && is_too_much_to_fill(machine.job(), &overlap)
        && machine.job().stop_others().is_ok();
    let reply =
        turn(machine, caller, |it| settle_in_turn(it, caller, overlap, call, sequel, is_alone));
    if is_alone {
        machine.job().resume_others();
    }
    conclude(machine, caller, reply?, sequel)
}

/// See [`View::fill`], which is not needed while no other thread runs.
fn is_too_much_to_fill(machine: &mut dyn Machine, overlap: &Overlap) -> bool {
    let most = machine.node_memory_bytes() / 8;
    let is_filled = |view: &View| view.writable && view.file == overlap.file;
    !overlap.is_direct && overlap.bytes.end - overlap.bytes.start > most && {
        let filled = views(machine, USER_SPACE).into_iter().filter(is_filled);
        filled.filter_map(|it| it.clip(&overlap.bytes)).map(|it| it.span.len()).sum::<u64>() > most
    }
}

fn settle_in_turn(
    callers: &mut dyn Machine,
    caller: Caller,
    overlap: Overlap,
    call: Box<FileCall>,
    sequel: Sequel,
    is_alone: bool,
) -> Result<Reply, Errno> {
    let machine = callers.job();
    let regions = machine.regions(USER_SPACE).into_iter();
    let of_file = Vec::from_iter(regions.filter(|it| it.mapping.file() == Some(overlap.file)));
    let follows = |&Region { mapping, .. }: &Region| {
        let is_uncopied = !overlap.was_copied && !mapping.prot.covers(Prot::WRITE);
        mapping.sharing.is_shared() || is_uncopied
    };
    let own =
        of_file.iter().copied().filter(|it| !(overlap.is_direct && it.mapping.sharing.is_shared()));
    let (views, copies): (Vec<_>, Vec<_>) = own.partition(follows);
    let views: Vec<View> = views.into_iter().filter_map(View::any).collect();
    let touched: Vec<View> = views.iter().filter_map(|view| view.clip(&overlap.bytes)).collect();
    touched.iter().try_for_each(|view| view.save(machine, caller, Occasion::Plain))?;
    let data = if let FileCall::Write { bytes, .. } = &*call { bytes.to_vec() } else { Vec::new() };
    if !data.is_empty() && !is_alone {
        touched.iter().filter(|view| view.writable).for_each(|view| view.fill(machine));
    }
    let drops_stores = drops_private_stores(machine, caller, &call);
    let reply = machine.call(caller, Call::FileAgain(Prerequisite::Settled(overlap.clone()), call));
    let reply = sequel(callers, reply);
    let machine = callers.job();
    for view in touched {
        match reply {
            Reply::File(FileReply::Overlaps(..) | FileReply::Failed(_)) => continue,
            _ if !overlap.changes => continue,
            _ if !view.writable => view.discard_read_only(machine, &views),
            Reply::File(FileReply::Written { count, .. })
                if count <= data.len() as u64 && !is_alone =>
            {
                view.patch(machine, caller, overlap.bytes.start, &data[..count as usize])?
            }
            _ => view.refresh(machine, caller)?,
        }
    }
    let copies = copies.into_iter().filter(|_| overlap.changes);
    for view in copies.filter_map(|region| View::any(region)?.clip(&overlap.bytes)) {
        match reply {
            Reply::File(FileReply::Number(_)) if drops_stores => {
                machine.discard_cut_off(view.span.page_aligned())
            }
            _ => view.follow(machine, caller)?,
        }
    }
    // Then its next call need not come back.
    if of_file.is_empty() {
        sweep(machine, caller);
    }
    Ok(reply)
}

/// When ext4 shifts a file's bytes, private mappings lose their stores to them. On XFS they do not.
fn drops_private_stores(machine: &mut dyn Machine, caller: Caller, call: &FileCall) -> bool {
    const SHIFTS: u32 = (libc::FALLOC_FL_COLLAPSE_RANGE | libc::FALLOC_FL_INSERT_RANGE) as u32;
    let &FileCall::Change(Change::Allocate { fd, mode, .. }) = call else { return false };
    mode & SHIFTS != 0
        && matches!(
            ask(machine, caller, FileCall::FileSystem(Subject::Open(fd))),
            Ok(FileReply::FileSystem([kind, ..])) if kind == libc::EXT4_SUPER_MAGIC as u64
        )
}

/// Guest memory that stands for some bytes of a file.
#[derive(Clone, Copy)]
struct View {
    span: Span,
    file: FileId,
    offset: u64,
    writable: bool,
}

fn views(machine: &mut dyn Machine, span: Span) -> Vec<View> {
    machine.regions(span).into_iter().filter_map(|region| View::of(region.clip(span))).collect()
}

impl View {
    /// Only of a shared mapping.
    fn of(region: Region) -> Option<View> {
        View::any(region).filter(|_| region.mapping.sharing.is_shared())
    }

    fn any(Region { span, mapping }: Region) -> Option<View> {
        let Backing::File { file, offset } = mapping.backing else { return None };
        Some(View { span, file, offset, writable: mapping.stores_to_file() })
    }

    fn offset_of(self, addr: Addr) -> u64 {
        self.offset.wrapping_add(addr.0.wrapping_sub(self.span.start.0))
    }

    fn clip(self, bytes: &Range<u64>) -> Option<View> {
        let start = bytes.start.max(self.offset);
        let end = bytes.end.min(self.offset.saturating_add(self.span.len()));
        let span = Span::at(self.span.start + (start - self.offset), end.checked_sub(start)?);
        (!span.is_empty()).then_some(View { span, offset: start, ..self })
    }

    /// The part that lies before the end of the file.
    fn backed(self, machine: &mut dyn Machine, caller: Caller) -> Result<Option<View>, Errno> {
        Ok(self.clip(&(0..ask_number(machine, caller, FileCall::MappedLen(self.file))?)))
    }

    /// Saves all of the pages that it lies in.
    fn save(
        self,
        machine: &mut dyn Machine,
        caller: Caller,
        occasion: Occasion,
    ) -> Result<(), Errno> {
        if !self.writable {
            return Ok(());
        }
        for piece in machine.maybe_touched(self.span.page_aligned()) {
            for (start, bytes) in machine.read_touched(piece)? {
                let (file, offset) = (self.file, self.offset_of(start));
                let (occasion, bytes) =
                    (occasion.within(offset..offset + bytes.len() as u64), bytes.into());
                ask(machine, caller, FileCall::WriteMapped { file, offset, bytes, occasion })?;
            }
        }
        Ok(())
    }

    fn forget(self, machine: &mut dyn Machine, caller: Caller) {
        let bytes = self.offset..self.offset + self.span.len();
        tell(machine, caller, FileCall::ForgetMapped(self.file, bytes));
    }

    /// Before a write. A page that was filled during it would show the new bytes early, and the
    /// patch would undo a store over them. This stops at the end of the file.
    fn fill(self, machine: &mut dyn Machine) {
        let Span { start, end } = self.span.page_aligned();
        let mut pages = (start.0..end.0).step_by(PAGE_SIZE as usize);
        let _ = pages.try_for_each(|page| machine.read(Addr(page), &mut [0]));
    }

    /// Stores its share of `bytes`, which are at `offset` in the file.
    fn patch(
        self,
        machine: &mut dyn Machine,
        caller: Caller,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Errno> {
        let Some(part) = self.clip(&(offset..offset + bytes.len() as u64)) else { return Ok(()) };
        let bytes = &bytes[(part.offset - offset) as usize..][..part.span.len() as usize];
        machine.write(part.span.start, bytes)?;
        // Or the origin would miss a store that puts the old bytes back.
        part.save(
            machine,
            caller,
            Occasion::AfterPatch { start: part.offset, bytes: bytes.to_vec().into() },
        )
    }

    /// A fault that read the file before the change may be about to fill these pages along with its
    /// own, which is in the same extent. Discarding that page waits for the fault to end.
    fn discard_read_only(self, machine: &mut dyn Machine, of_file: &[View]) {
        let [first, last] = [self.span.start, self.span.end - 1].map(|addr| addr.page().extent());
        let around = Span { start: first.span().start, end: last.span().end };
        for view in of_file.iter().filter(|view| !view.writable && view.span.overlaps(around)) {
            machine.discard(view.span.intersect(around));
        }
    }

    /// For a private mapping. As on Linux, even its stores go if the file now ends before their page.
    fn follow(self, machine: &mut dyn Machine, caller: Caller) -> Result<(), Errno> {
        let pages = self.span.page_aligned();
        machine.discard_unchanged(pages);
        let len = ask_number(machine, caller, FileCall::MappedLen(self.file))?;
        if let Some(beyond) = self.clip(&(len.next_multiple_of(PAGE_SIZE)..u64::MAX)) {
            machine.discard_cut_off(beyond.span.page_aligned());
        }
        Ok(())
    }

    /// Writable pages are patched, not dropped: other threads may be storing beside these bytes.
    fn refresh(self, machine: &mut dyn Machine, caller: Caller) -> Result<(), Errno> {
        let backed = self.backed(machine, caller)?;
        let end_of_file = backed.map_or(self.span.start, |view| view.span.end);
        let touched = backed.map(|view| machine.maybe_touched(view.span.page_aligned()));
        for piece in touched.into_iter().flatten() {
            let bytes = self.offset_of(piece.start)..self.offset_of(piece.end);
            let Some(chunk) = backed.and_then(|view| view.clip(&bytes)) else { continue };
            let (View { file, offset, .. }, len) = (chunk, chunk.span.len());
            let (is_shared, will_be_saved) = (false, false);
            let read =
                || Call::File(FileCall::ReadMapped { file, offset, len, is_shared, will_be_saved });
            let bytes = mapped_bytes(read_past_bar(|call| machine.call(caller, call), read))?;
            chunk.patch(machine, caller, offset, &bytes)?;
        }
        let rest_of_page = self.span.end.min(end_of_file.page_ceil()) - end_of_file;
        // This fails if the file now ends before the page, and then there is nothing to clear.
        let _ = self.patch(
            machine,
            caller,
            self.offset_of(end_of_file),
            &vec![0; rest_of_page as usize],
        );
        let beyond = Span { start: end_of_file.page_ceil(), end: self.span.end.page_ceil() };
        if !beyond.is_empty() {
            View { span: beyond, offset: self.offset_of(beyond.start), ..self }
                .forget(machine, caller);
            machine.discard(beyond);
        }
        Ok(())
    }
}
