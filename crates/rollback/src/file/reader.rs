//! Our own way to read a file of the job's.
//!
//! To close any descriptor that can read a file would release the guest's `fcntl` locks on it. A few
//! such are kept open. The guest may have all the rest, so others are read by a thread with a table of
//! descriptors of its own.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::path::Path;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{Mode, OFlags};
use tessellate_hostfs::reopen_as_owner;
use tessellate_sys::descriptor::with_own_table;

use crate::locks::Unclosed;

const MOST_KEPT: usize = 64;
static KEPT: AtomicUsize = AtomicUsize::new(0);

#[derive(Default)]
pub struct Reader {
    pub must_stay_open: bool,
    open: Option<Kept>,
    /// Those of earlier epochs and restores.
    pub unclosed: Vec<Unclosed>,
}

struct Kept(File);

impl Drop for Kept {
    fn drop(&mut self) {
        KEPT.fetch_sub(1, Relaxed);
    }
}

impl Reader {
    /// Even if the job has taken away its own right to read the file.
    pub fn with<T: Send>(
        &mut self,
        file: impl AsFd,
        read: impl FnOnce(&File) -> io::Result<T> + Send,
    ) -> io::Result<T> {
        if !self.must_stay_open {
            return read(&open(file)?);
        } else if self.open.is_none() && KEPT.load(Relaxed) < MOST_KEPT {
            self.open = Some(Kept(open(&file)?));
            KEPT.fetch_add(1, Relaxed);
        }
        match &self.open {
            Some(kept) => read(&kept.0),
            None => apart(file, read),
        }
    }
}

pub fn open(file: impl AsFd) -> io::Result<File> {
    Ok(reopen_as_owner(file, OFlags::RDONLY)?.into())
}

/// `work` can use no other descriptor that is open already.
pub fn apart<T: Send>(
    file: impl AsFd,
    work: impl FnOnce(&File) -> io::Result<T> + Send,
) -> io::Result<T> {
    let thread = Path::new("/proc").join(fs::read_link("/proc/thread-self")?);
    let link = thread.join(format!("fd/{}", file.as_fd().as_raw_fd()));
    with_own_table(|| {
        work(&open(rustix::fs::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)?)
    })
}
