//! Every real call that changes a file or a name is made here, and nowhere else: a checkpoint
//! must be able to undo them all.

use std::os::fd::OwnedFd;

use rustix::fs::{self, AtFlags, FallocateFlags, FileType, Gid, Mode, OFlags, RenameFlags, Uid};
use rustix::io::{self, pwrite};
use rustix::net::{SendFlags, send};
use tessellate_linux::Errno;
use tessellate_linux::calls::{Change, Path, Position, Subject, Timestamp};
use tessellate_sys::descriptor::set_thread_umask;
use tessellate_types::PAGE_SIZE;

use super::Description;
use super::description::{Kind, reopen};
use super::look::locate;
use super::request::{Outcome, Request, done};
use super::resolve::{Name, Target};

pub fn write(file: &Description, at: Position, bytes: &[u8]) -> io::Result<u64> {
    let count = match at {
        Position::Current => io::write(file, bytes),
        Position::At(offset) => pwrite(file, bytes, offset),
        Position::Socket(flags) => send(file, bytes, SendFlags::from_bits_retain(flags)),
    };
    Ok(count? as u64)
}

pub fn copy(
    (from, mut from_offset): (&Description, Option<u64>),
    (to, mut to_offset): (&Description, Option<u64>),
    len: usize,
    send: bool,
) -> io::Result<u64> {
    let count = if send {
        fs::sendfile(to, from, from_offset.as_mut(), len)
    } else {
        fs::copy_file_range(from, from_offset.as_mut(), to, to_offset.as_mut(), len)
    };
    Ok(count? as u64)
}

impl Request<'_> {
    /// It may create or empty a file, or wait for the other end of a FIFO.
    pub fn open_real(&self, name: &Name, flags: OFlags, mode: u32) -> Outcome<OwnedFd> {
        if flags.contains(OFlags::TRUNC)
            && let Ok(existing) = fs::statat(&name.from, &name.path, name.flags)
        {
            self.settle(Kind::of(&existing), true, || Ok(0..u64::MAX))?;
        }
        let mode = Mode::from_raw_mode(mode);
        let open = || self.blocking(|| fs::openat(&name.from, &name.path, flags, mode));
        let creates = flags.contains(OFlags::CREATE) || flags.contains(OFlags::TMPFILE);
        if creates { self.with_umask(open) } else { open() }
    }

    pub fn change(&self, change: &Change) -> Outcome {
        match *change {
            Change::MakeDirectory { ref path, mode } => {
                let Name { from, path, .. } = self.entry(path)?;
                self.with_umask(|| done(fs::mkdirat(from, path, Mode::from_raw_mode(mode))))
            }
            Change::MakeNode { ref path, mode, device } => {
                let Name { from, path, .. } = self.entry(path)?;
                let kind = if mode & libc::S_IFMT == 0 { libc::S_IFREG } else { mode };
                let (kind, mode) = (FileType::from_raw_mode(kind), Mode::from_raw_mode(mode));
                self.with_umask(|| done(fs::mknodat(from, path, kind, mode, device)))
            }
            Change::Symlink { ref path, ref target } => {
                let Name { from, path, .. } = self.entry(path)?;
                done(fs::symlinkat(&target[..], from, path))
            }
            Change::Link { ref existing, ref path } => {
                let (old, new) = (self.changeable(existing)?, self.entry(path)?);
                let flags = if old.follows() { AtFlags::SYMLINK_FOLLOW } else { AtFlags::empty() };
                done(fs::linkat(fs::CWD, old.absolute(), new.from, new.path, flags))
            }
            Change::Rename { ref from, ref to, flags } => {
                let (old, new) = (self.entry(from)?, self.entry(to)?);
                let flags = RenameFlags::from_bits_retain(flags);
                done(fs::renameat_with(old.from, old.path, new.from, new.path, flags))
            }
            Change::Remove { ref path, directory } => {
                let Name { from, path, .. } = self.entry(path)?;
                let flags = if directory { AtFlags::REMOVEDIR } else { AtFlags::empty() };
                done(fs::unlinkat(from, path, flags))
            }
            Change::Mode { ref subject, mode } => {
                done(fs::chmod(self.changeable(subject)?.absolute(), Mode::from_raw_mode(mode)))
            }
            Change::Owner { ref subject, user, group } => {
                let Name { from, path, flags } = self.changeable(subject)?;
                done(fs::chownat(
                    from,
                    path,
                    user.map(Uid::from_raw),
                    group.map(Gid::from_raw),
                    flags,
                ))
            }
            Change::Times { ref subject, accessed, modified } => {
                let Name { from, path, flags } = self.changeable(subject)?;
                let [last_access, last_modification] = [accessed, modified].map(timespec);
                done(fs::utimensat(
                    from,
                    path,
                    &fs::Timestamps { last_access, last_modification },
                    flags,
                ))
            }
            Change::Truncate { ref subject, len } => self.truncate(subject, len),
            Change::Allocate { fd, mode, offset, len } => {
                let (file, mode) = (self.file(fd)?, FallocateFlags::from_bits_retain(mode));
                if mode.intersects(FallocateFlags::PUNCH_HOLE | FallocateFlags::ZERO_RANGE) {
                    self.settle(file.kind, true, || Ok(offset..offset.saturating_add(len)))?;
                } else if !FallocateFlags::KEEP_SIZE.contains(mode) {
                    self.settle(file.kind, true, || Ok(offset..u64::MAX))?;
                }
                done(fs::fallocate(file, mode, offset, len))
            }
        }
    }

    fn truncate(&self, subject: &Subject, len: u64) -> Outcome {
        let name = self.changeable(subject)?;
        let place = Description::new(locate(&name, OFlags::empty())?)?;
        self.settle(place.kind, true, || {
            let old_len = place.len()?;
            Ok(len.min(old_len)..old_len.next_multiple_of(PAGE_SIZE))
        })?;
        match (subject, place.kind) {
            (Subject::Open(_), _) => done(fs::ftruncate(name.from, len)),
            (_, Kind::Device | Kind::Stream) => Err(Errno::EINVAL.into()),
            _ => done(fs::ftruncate(reopen(place, OFlags::WRONLY)?, len)),
        }
    }

    /// A name in a directory, not what it leads to.
    fn entry(&self, path: &Path) -> Outcome<Name> {
        real(self.resolve(path, false)?)
    }

    fn changeable(&self, subject: &Subject) -> Outcome<Name> {
        real(self.target(subject)?)
    }

    /// Only the kernel can apply a umask properly, since a directory's default ACL overrides it.
    /// A guest that has changed its own therefore creates files on a thread that has the same.
    fn with_umask<T: Send>(&self, create: impl FnOnce() -> Outcome<T> + Send) -> Outcome<T> {
        let mask = self.with_table(|table| Ok(table.umask))?;
        if mask == self.files.launcher_umask {
            return create();
        }
        std::thread::scope(|scope| {
            let creator = scope.spawn(|| {
                set_thread_umask(mask)?;
                create()
            });
            creator.join().expect("a panic aborts")
        })
    }
}

fn real(target: Target) -> Outcome<Name> {
    match target {
        Target::Real(name) => Ok(name),
        Target::MadeUp(..) => Err(Errno::EPERM.into()),
    }
}

fn timespec(time: Timestamp) -> fs::Timespec {
    fs::Timespec { tv_sec: time.seconds, tv_nsec: time.nanoseconds }
}
