//! The files behind mappings. They stay open for the rest of the job.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, RwLock};
use rustix::fs::{MemfdFlags, OFlags, fcntl_getfl, memfd_create};
use tessellate_linux::Errno;
use tessellate_linux::calls::{Fd, FileReply, Overlap, Position};
use tessellate_types::{FileId, PAGE_SIZE, Tid};

use super::description::{Inode, Kind, reopen};
use super::read::read_once;
use super::request::{DONE, Outcome, Request, Stop};
use super::{Description, Files};

/// Every dynamic program maps it while it starts. It differs between machines, and is replaced
/// whenever a library is installed, so it must not stay among the job's inputs.
const LOADER_CACHE: &[u8] = b"/etc/ld.so.cache";
/// How often a mapping that waits for a change looks whether it has been cancelled.
const CANCEL_POLL: Duration = Duration::from_millis(10);

const ZERO_DEVICE: u32 = 5;

#[derive(Default)]
pub struct MappedFiles {
    known: RwLock<Known>,
    pub settling: Mutex<()>,
    /// Which file each thread is changing, if that began before any shared mapping of it.
    changing: Mutex<HashMap<Tid, Inode>>,
    change_ended: Condvar,
}

#[derive(Default)]
struct Known {
    ids: HashMap<Inode, FileId>,
    /// By id.
    files: Vec<Mapped>,
}

#[derive(Clone)]
pub struct Mapped {
    pub reader: Arc<Description>,
    pub writer: Option<Arc<Description>>,
    pub was_shared: bool,
}

impl MappedFiles {
    fn map(&self, file: &Arc<Description>, shared: bool, write: bool) -> Outcome {
        let flags = fcntl_getfl(file)?;
        let access = flags & OFlags::ACCMODE;
        let writable = access == OFlags::RDWR;
        if flags.contains(OFlags::PATH) {
            return Err(Errno::EBADF.into());
        }
        if access == OFlags::WRONLY || (shared && write && !writable) {
            return Err(Errno::EACCES.into());
        }
        let id = match file.kind {
            Kind::Regular(inode) if file.made_up.is_none() || (is_allocator(file) && !shared) => {
                Some(self.register(inode, file, shared, writable)?)
            }
            Kind::Device if file.is_memory_device(ZERO_DEVICE) => None,
            _ => return Err(Errno::ENODEV.into()),
        };
        Ok(FileReply::Mappable { file: id, writable })
    }

    fn register(
        &self,
        inode: Inode,
        file: &Arc<Description>,
        shared: bool,
        writable: bool,
    ) -> Outcome<FileId> {
        let Known { ids, files } = &mut *self.known.write();
        let id = match ids.get(&inode) {
            Some(&id) => id,
            None => {
                let is_cache = !shared && file.path().is_ok_and(|path| path == LOADER_CACHE);
                let is_copied = is_cache || is_allocator(file);
                let reader = if is_copied { copy(file)? } else { keep(file, OFlags::RDONLY)? };
                files.push(Mapped { reader, writer: None, was_shared: false });
                *ids.entry(inode).or_insert(FileId(files.len() as u32 - 1))
            }
        };
        let mapped = &mut files[id.0 as usize];
        if shared && writable && mapped.writer.is_none() {
            mapped.writer = Some(keep(file, OFlags::WRONLY)?);
        }
        mapped.was_shared |= shared;
        Ok(id)
    }

    /// By id.
    pub fn all(&self) -> Vec<Mapped> {
        self.known.read().files.clone()
    }

    /// Gives it the next id.
    pub fn push(&mut self, mapped: Mapped) {
        let Known { ids, files } = self.known.get_mut();
        ids.insert(mapped.reader.inode, FileId(files.len() as u32));
        files.push(mapped);
    }

    pub fn clear(&self) {
        *self.known.write() = Known::default();
    }

    pub fn reader(&self, id: FileId) -> Arc<Description> {
        self.known.read().files[id.0 as usize].reader.clone()
    }

    pub fn includes(&self, inode: Inode) -> bool {
        self.known.read().ids.contains_key(&inode)
    }

    /// The file's id, if it has ever been mapped with `MAP_SHARED`.
    pub fn shared(&self, kind: Kind) -> Option<FileId> {
        let Kind::Regular(inode) = kind else { return None };
        let known = self.known.read();
        known.ids.get(&inode).copied().filter(|id| known.files[id.0 as usize].was_shared)
    }

    /// As [`MappedFiles::shared`]. If it is not, it cannot become so until the change ends.
    pub fn begin_change(&self, thread: Tid, kind: Kind) -> Option<FileId> {
        let Kind::Regular(inode) = kind else { return None };
        let mut changing = self.changing.lock();
        let shared = self.shared(kind);
        if shared.is_none() {
            changing.insert(thread, inode);
        }
        shared
    }

    pub fn end_change(&self, thread: Tid) {
        if self.changing.lock().remove(&thread).is_some() {
            self.change_ended.notify_all();
        }
    }

    pub fn read(&self, id: FileId, offset: u64, len: u64) -> Outcome {
        let bytes = read_once(&self.reader(id), Position::At(offset), len as usize)?;
        Ok(FileReply::Bytes(bytes.into()))
    }

    /// Pages that are unchanged are left alone, so holes stay holes and times stay as they were.
    pub fn write(&self, files: &Files, id: FileId, offset: u64, bytes: &[u8]) -> Outcome {
        const PAGE: usize = PAGE_SIZE as usize;
        let writer = self.known.read().files[id.0 as usize].writer.clone().ok_or(Errno::EACCES)?;
        let stored = read_once(&self.reader(id), Position::At(offset), bytes.len())?;
        let pages = bytes[..stored.len()].chunks(PAGE).zip(stored.chunks(PAGE));
        for ((new, old), at) in pages.zip((offset..).step_by(PAGE)) {
            if new != old && files.write(&writer, Position::At(at), new)? < new.len() as u64 {
                return Err(Errno(libc::ENOSPC).into());
            }
        }
        Ok(DONE)
    }
}

/// An open file of our own if possible, so that the guest's `flock` goes when it closes its own,
/// and its `O_APPEND` does not misplace our writes. Permissions may have changed since, though.
fn keep(file: &Arc<Description>, access: OFlags) -> Outcome<Arc<Description>> {
    match reopen(file, access) {
        Ok(own) => Ok(Description::new(own)?),
        Err(errno) if fcntl_getfl(file)?.contains(OFlags::APPEND) => Err(errno.into()),
        Err(_) => Ok(file.clone()),
    }
}

fn is_allocator(file: &Description) -> bool {
    file.made_up.as_ref().is_some_and(|it| it.path == tessellate_allocator::PATH.as_bytes())
}

/// It has no name, so a checkpoint holds its content.
fn copy(file: &Description) -> Outcome<Arc<Description>> {
    let mut copy = File::from(memfd_create("tessellate", MemfdFlags::CLOEXEC)?);
    io::copy(&mut File::from(reopen(file, OFlags::RDONLY)?), &mut copy)
        .map_err(|_| Errno(libc::EIO))?;
    Ok(Description::new(copy.into())?)
}

impl Request<'_> {
    pub fn map(&self, fd: Fd, shared: bool, write: bool) -> Outcome {
        let (file, mapped) = (self.file(fd)?, &self.files.mapped);
        self.will_change(file.kind)?;
        // A private mapping starts as a copy of the file, stores so far included.
        if !shared {
            self.settle(file.kind, false, || Ok(0..u64::MAX))?;
        }
        let reply = mapped.map(&file, shared, write)?;
        // Changes that began earlier will not bring the mapping up to date, so they must end first.
        let mut changing = mapped.changing.lock();
        while shared && changing.values().any(|inode| *inode == file.inode) {
            self.cancel.check()?;
            mapped.change_ended.wait_for(&mut changing, CANCEL_POLL);
        }
        Ok(reply)
    }

    /// Lets the call go on only if no shared mapping can hold newer `bytes` than the file does,
    /// and no loan is left with older ones.
    pub fn settle(
        &self,
        kind: Kind,
        changes: bool,
        bytes: impl FnOnce() -> Outcome<Range<u64>>,
    ) -> Outcome<()> {
        if changes {
            self.will_change(kind)?;
        }
        let (mapped, thread) = (&self.files.mapped, self.caller.thread);
        let shared = if changes { mapped.begin_change(thread, kind) } else { mapped.shared(kind) };
        let Some(file) = shared else { return Ok(()) };
        let overlap = Overlap { file, bytes: bytes()?, changes };
        if self.settled.as_ref() == Some(&overlap) { Ok(()) } else { Err(Stop::Overlaps(overlap)) }
    }
}

impl Files {
    pub fn mapped_code(&self) -> Vec<PathBuf> {
        let path = |Mapped { reader, was_shared, .. }: &Mapped| {
            let mut magic = [0; 4];
            rustix::io::pread(reader, &mut magic, 0).ok()?;
            reader.path().ok().filter(|_| magic == *b"\x7fELF" && !was_shared)
        };
        let known = self.mapped.all();
        known.iter().map(|it| OsString::from_vec(path(it).unwrap_or_default()).into()).collect()
    }
}
