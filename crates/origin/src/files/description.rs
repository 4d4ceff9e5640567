//! An open file, which duplicates of a descriptor and copies of a table share.

mod real;

use std::collections::BTreeSet;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::{fs, io};

use parking_lot::Mutex;
use rustix::fs::{FileType, makedev};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_hostfs::{Inode, Kind, Location, MEMORY_DEVICES, magic_link};
use tessellate_rollback::{Disks, Held, OpenFile};
use tessellate_types::NodeId;

use self::real::Real;
use super::epoll::Disarmed;
use super::listing::RestoredListing;
use super::loans::Habit;
use super::made_up::MadeUpFile;
use super::named_pipes::OpenPipe;
use super::sockets::{Endpoint, LateError, Options};
use super::timer::Schedule;

pub struct Description {
    pub kind: Kind,
    /// Bytes that were taken from a stream, but that the guest's buffer could not take.
    pub unread: Mutex<Vec<u8>>,
    pub late_error: LateError,
    /// Takes the place of a directory's own entries after a restore.
    pub restored_listing: Mutex<RestoredListing>,
    pub made_up: Option<MadeUpFile>,
    pub inode: Inode,
    pub file_type: FileType,
    pub made: Option<Made>,
    /// The launcher's descriptor of which this is a duplicate.
    pub given: Option<i32>,
    /// Settled by the first write. `None` if writes are not rolled back.
    pub tracked: OnceLock<Option<Held>>,
    /// Keeps the file known to the tracker, if it is locked or may have no name.
    pub held: OnceLock<Held>,
    /// Its name among the job's inputs, until the first use of its content.
    pub unused_input: Mutex<Option<Location>>,
    pub habit: Mutex<Habit>,
    /// The nodes that have failed to read it for themselves.
    pub hidden_from: Mutex<BTreeSet<NodeId>>,
    /// For a directory: whether it is clear of the trees in which names are made up.
    pub is_ordinary: OnceLock<bool>,
    pub named_pipe: OnceLock<OpenPipe>,
    /// The named pipe for which it stands in, if a feed fills it.
    pub real_pipe: OnceLock<OwnedFd>,
    pub former: OnceLock<Former>,
    /// The tracker lets go of the inode first, before its number is free.
    real: Real,
}

/// What the guest saw of a description before a restore, and the kernel cannot be told.
#[derive(Clone, Serialize, Deserialize)]
pub struct Former {
    pub flags: u32,
    /// What `/proc` called it, if that was not a name.
    pub path: Option<ByteBuf>,
}

/// What a checkpoint must know of an object, and the kernel will not say.
pub enum Made {
    /// One of a pair, with the number of the other end's inode.
    Socket {
        peer: u64,
        has_shut_writing: AtomicBool,
        options: Mutex<Options>,
    },
    /// Any other socket.
    Endpoint(Box<Mutex<Endpoint>>),
    Counter {
        is_semaphore: bool,
    },
    Epoll(Disarmed),
    Timer(Mutex<Schedule>),
}

impl Description {
    pub fn new(real: OwnedFd) -> io::Result<Arc<Description>> {
        Description::made(real, None)
    }

    pub fn made(real: OwnedFd, made: Option<Made>) -> io::Result<Arc<Description>> {
        Description::plain_but(real, |it| it.made = made)
    }

    pub fn given(real: OwnedFd, number: i32) -> io::Result<Arc<Description>> {
        Description::plain_but(real, |it| it.given = Some(number))
    }

    pub fn with(real: OwnedFd, made_up: Option<MadeUpFile>) -> io::Result<Arc<Description>> {
        Description::plain_but(real, |it| it.made_up = made_up)
    }

    fn plain_but(
        real: OwnedFd,
        change: impl FnOnce(&mut Description),
    ) -> io::Result<Arc<Description>> {
        let mut description = Description::plain(real)?;
        change(&mut description);
        Ok(Arc::new(description))
    }

    fn plain(real: OwnedFd) -> io::Result<Description> {
        let status = rustix::fs::fstat(&real)?;
        Ok(Description {
            real: Real::new(real),
            kind: Kind::of(&status),
            unread: Mutex::default(),
            late_error: LateError::default(),
            restored_listing: Mutex::default(),
            made_up: None,
            inode: Inode::of(&status),
            file_type: FileType::from_raw_mode(status.st_mode),
            made: None,
            given: None,
            tracked: OnceLock::new(),
            held: OnceLock::new(),
            former: OnceLock::new(),
            habit: Mutex::default(),
            hidden_from: Mutex::default(),
            unused_input: Mutex::default(),
            is_ordinary: OnceLock::new(),
            named_pipe: OnceLock::new(),
            real_pipe: OnceLock::new(),
        })
    }

    /// Where the file is now, as `/proc` would say.
    pub fn path(&self) -> io::Result<Vec<u8>> {
        match &self.made_up {
            Some(made_up) => Ok(made_up.path.clone()),
            None => Ok(fs::read_link(magic_link(self))?.into_os_string().into_vec()),
        }
    }

    pub fn shown_flags(&self) -> io::Result<u32> {
        const SETTABLE: u32 =
            (libc::O_APPEND | libc::O_NONBLOCK | libc::O_DIRECT | libc::O_NOATIME) as u32;
        let now = rustix::fs::fcntl_getfl(self)?.bits();
        Ok(self.former.get().map_or(now, |former| now & SETTABLE | former.flags & !SETTABLE))
    }

    pub fn len(&self) -> io::Result<u64> {
        Ok(rustix::fs::fstat(self)?.st_size as u64)
    }

    pub fn is_memory_device(&self, minor: u32) -> bool {
        let number = makedev(MEMORY_DEVICES, minor);
        self.file_type.is_char_device()
            && rustix::fs::fstat(self).is_ok_and(|it| it.st_rdev == number)
    }

    /// Linux flushes a file at every close, and not only the last. To do so takes a real close, which
    /// releases the `fcntl` locks on it.
    pub fn close(self: Arc<Description>, flushes: bool) -> io::Result<()> {
        let is_file = self.file_type.is_file();
        let real = match Arc::try_unwrap(self) {
            Ok(mut last) => {
                last.release_file();
                Some(std::mem::take(&mut last.real))
            }
            Err(shared) => flushes.then(|| shared.real.duplicate()).flatten(),
        };
        real.map_or(Ok(()), |it| it.close(is_file))
    }

    /// The tracker may still need the descriptor.
    fn release_file(&mut self) {
        for held in [self.tracked.take().flatten(), self.held.take()].into_iter().flatten() {
            held.close(self.as_fd());
        }
    }

    /// For a regular file that is open to write.
    pub fn ask_before_closing(&self, disks: &Arc<Disks>) {
        self.real.ask_before_closing(disks);
    }
}

impl Drop for Description {
    fn drop(&mut self) {
        self.release_file();
    }
}

impl OpenFile for Description {
    fn inode(&self) -> Inode {
        self.inode
    }

    fn shown_path(&self) -> io::Result<Vec<u8>> {
        let former = self.former.get().and_then(|former| former.path.as_ref());
        former.map_or_else(|| self.path(), |path| Ok(path.to_vec()))
    }
}

impl AsFd for Description {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.real.as_fd()
    }
}

impl AsRawFd for Description {
    fn as_raw_fd(&self) -> i32 {
        self.as_fd().as_raw_fd()
    }
}
