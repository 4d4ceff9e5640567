//! The files behind mappings.
//!
//! A shared mapping is a copy of the file in guest memory. Three rules keep the difference hidden:
//!
//! - Whoever is about to unmap or discard one, take away its right to write, `msync` it, start a
//!   child or exit calls [`write_back`] first. So only writable mappings hold unsaved stores.
//! - The origin hands back any call that touches the bytes of such a file, and [`settle`] brings
//!   the file up to date before that call and the mappings after it.
//! - All of that, and every change to such a mapping, is done in [`turn`]. Otherwise a thread could
//!   save, patch or discard addresses that another has meanwhile unmapped and used again.
//!
//! Two live mappings of the same bytes do not see each other's stores, so `mmap` must refuse that.

use std::ops::Range;

use serde_bytes::ByteBuf;
use tessellate_types::{Backing, FileId, Prot, Region, Span, USER_SPACE};

use super::ask::{answer, ask, ask_number, conclude};
use crate::calls::{
    CHUNK, Call, Caller, Fd, FileCall, FileReply, Groundwork, Overlap, ProcessCall, Reply,
};
use crate::context::query;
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
) -> Result<MappedFile, Errno> {
    let reply = ask(machine, caller, FileCall::Map { fd, shared, write })?;
    let (mapped, wants_sweep) = answer!(reply, FileReply::Mappable { file, writable, wants_sweep } =>
        (MappedFile { file, writable }, wants_sweep));
    if wants_sweep {
        turn(machine.job(), caller, |job| sweep(job, caller))?;
    }
    Ok(mapped)
}

/// Lets the origin close the files that are no longer mapped. The list of mappings is not made at
/// one instant, so whoever moves a mapping of a file must have its [`turn`].
fn sweep(machine: &mut dyn Machine, caller: Caller) -> Result<(), Errno> {
    ask(machine, caller, FileCall::BeginSweep)?;
    let files = machine.regions(USER_SPACE).into_iter().filter_map(|it| match it.mapping.backing {
        Backing::File { file, .. } => Some(file),
        Backing::Zeroes => None,
    });
    ask(machine, caller, FileCall::EndSweep(files.collect())).map(drop)
}

/// The call that fetches a mapping's content. Any caller will do, and it cannot block for long.
pub fn read_mapped(file: FileId, offset: u64, len: u64) -> Call {
    Call::File(FileCall::ReadMapped { file, offset, len })
}

/// The answer to [`read_mapped`], which is short at the end of the file.
pub fn mapped_bytes(reply: Reply) -> Result<Vec<u8>, Errno> {
    match answer!(reply, Reply::File(reply) => reply) {
        FileReply::Failed(errno) => Err(errno),
        reply => Ok(answer!(reply, FileReply::Bytes(bytes) => bytes.into_vec())),
    }
}

/// Saves the shared, writable file mappings in `span` to their files, which never grow.
pub fn write_back(machine: &mut dyn Machine, caller: Caller, span: Span) -> Result<(), Errno> {
    if views(machine, span).is_empty() {
        return Ok(());
    }
    turn(machine, caller, |machine| {
        views(machine, span).into_iter().try_for_each(|view| view.save(machine, caller))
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
    View::of(region).map_or(Ok(()), |view| view.save(machine, caller))
}

/// Waits until the files of the shared mappings in `span` are on disk, as `MS_SYNC` does.
pub fn sync_mapped(machine: &mut dyn Machine, caller: Caller, span: Span) -> Result<(), Errno> {
    for view in views(machine, span) {
        ask(machine, caller, FileCall::SyncMapped(view.file))?;
    }
    Ok(())
}

/// Carries out a call that the origin handed back. The caller has its turn.
pub(super) fn settle(
    machine: &mut dyn Machine,
    caller: Caller,
    overlap: Overlap,
    call: Box<FileCall>,
) -> Result<FileReply, Errno> {
    let of_file = views(machine, USER_SPACE).into_iter().filter(|view| view.file == overlap.file);
    let touched: Vec<View> = of_file.filter_map(|view| view.clip(&overlap.bytes)).collect();
    touched.iter().try_for_each(|view| view.save(machine, caller))?;
    let data = if let FileCall::Write { bytes, .. } = &*call { bytes.to_vec() } else { Vec::new() };
    let reply = machine.call(caller, Call::FileAgain(Groundwork::Settled(overlap.clone()), call));
    for view in touched {
        match reply {
            Reply::File(FileReply::Overlaps(..) | FileReply::Failed(_)) => {}
            // Not from the file, which another thread's `msync` may just have made stale again.
            Reply::File(FileReply::Written { count, .. }) if view.writable => {
                view.patch(machine, overlap.bytes.start, &data[..count as usize])?;
            }
            _ if overlap.changes => view.refresh(machine, caller)?,
            _ => {}
        }
    }
    conclude(machine, caller, reply)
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
    fn of(Region { span, mapping }: Region) -> Option<View> {
        let (file, offset) = mapping.shared_file()?;
        Some(View { span, file, offset, writable: mapping.prot.covers(Prot::WRITE) })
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

    fn chunks(self) -> impl Iterator<Item = View> {
        let starts = (self.offset..self.offset + self.span.len()).step_by(CHUNK as usize);
        starts.filter_map(move |start| self.clip(&(start..start + CHUNK)))
    }

    fn save(self, machine: &mut dyn Machine, caller: Caller) -> Result<(), Errno> {
        if !self.writable {
            return Ok(());
        }
        let backed = self.backed(machine, caller)?;
        for View { span, file, offset, .. } in backed.into_iter().flat_map(View::chunks) {
            let mut bytes = ByteBuf::from(vec![0; span.len() as usize]);
            machine.read(span.start, &mut bytes)?;
            ask(machine, caller, FileCall::WriteMapped { file, offset, bytes })?;
        }
        Ok(())
    }

    /// Stores its share of `bytes`, which are at `offset` in the file.
    fn patch(self, machine: &mut dyn Machine, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
        let Some(part) = self.clip(&(offset..offset + bytes.len() as u64)) else { return Ok(()) };
        let bytes = &bytes[(part.offset - offset) as usize..];
        machine.write(part.span.start, &bytes[..part.span.len() as usize])
    }

    /// A fault that read the file before the change may be about to fill these pages along with its
    /// own, which is in the same extent. Discarding that page waits for the fault to end.
    fn discard_read_only(self, machine: &mut dyn Machine) {
        let [first, last] = [self.span.start, self.span.end - 1].map(|addr| addr.page().extent());
        let around = views(machine, Span { start: first.span().start, end: last.span().end });
        for view in around.into_iter().filter(|view| view.file == self.file && !view.writable) {
            machine.discard(view.span);
        }
        machine.discard(self.span.page_aligned());
    }

    /// Writable pages are patched, not dropped: other threads may be storing beside these bytes.
    fn refresh(self, machine: &mut dyn Machine, caller: Caller) -> Result<(), Errno> {
        if !self.writable {
            self.discard_read_only(machine);
            return Ok(());
        }
        let mut end_of_file = self.span.start;
        for chunk in self.backed(machine, caller)?.into_iter().flat_map(View::chunks) {
            let call = read_mapped(chunk.file, chunk.offset, chunk.span.len());
            let bytes = mapped_bytes(machine.call(caller, call))?;
            machine.write(chunk.span.start, &bytes)?;
            end_of_file = chunk.span.end;
        }
        let rest_of_page = self.span.end.min(end_of_file.page_ceil()) - end_of_file;
        // This fails if the file now ends before the page, and then there is nothing to clear.
        let _ = machine.write(end_of_file, &vec![0; rest_of_page as usize]);
        let beyond = Span { start: end_of_file.page_ceil(), end: self.span.end.page_ceil() };
        if !beyond.is_empty() {
            machine.discard(beyond);
        }
        Ok(())
    }
}
