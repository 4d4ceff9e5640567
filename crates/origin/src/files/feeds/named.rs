//! A named pipe can have more writers than the one that was fed. So the guest's new pipe only stands
//! in for it: the real one stays open and unread, and the guest gets it back if it has more to give.

use std::ffi::OsStr;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{Mode, OFlags, fcntl_getfl, fcntl_setfl, open};
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_getpipe_size, pipe_with, splice, tee};
use tessellate_hostfs::{inode_of, reopen};
use tessellate_linux::Errno;
use tessellate_linux::calls::Fd;
use tessellate_rollback::OpenFile;

use crate::files::request::{Outcome, Request};
use crate::files::{Description, Files};

/// Whether a read would find its end. A `poll` says so only if it has had a writer since it was opened.
fn is_at_end(pipe: impl AsFd) -> io::Result<bool> {
    let (_reader, writer) = pipe_with(PipeFlags::CLOEXEC)?;
    Ok(tee(pipe, writer, 1, SpliceFlags::NONBLOCK) == Ok(0))
}

impl Description {
    /// For a pipe that a restore has made. Only a stand-in was shown with a name.
    pub fn reopen_real_pipe(&self) -> io::Result<()> {
        let name = self.shown_path()?;
        let name = Path::new(OsStr::from_bytes(&name));
        if name.is_absolute() && name.metadata().is_ok_and(|it| it.file_type().is_fifo()) {
            let how = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
            let _ = self.real_pipe.set(open(name, how, Mode::empty())?);
        }
        Ok(())
    }

    pub fn has_later_writer(&self) -> io::Result<bool> {
        self.real_pipe.get().map_or(Ok(false), |real| Ok(!is_at_end(real)?))
    }
}

impl Request<'_> {
    /// Before the guest reads that descriptor, or waits for it.
    pub fn follow_later_writer(&self, fd: Fd) -> Outcome<()> {
        let file = self.with_table(|table| Ok(table.get(fd).ok()))?;
        Ok(file.map_or(Ok(()), |it| self.files.give_real_pipe_back(&it))?)
    }
}

impl Files {
    fn give_real_pipe_back(&self, stand_in: &Arc<Description>) -> Result<(), Errno> {
        let Some((real, tracker)) = stand_in.real_pipe.get().zip(self.tracker()) else {
            return Ok(());
        };
        self.feeds.top_up(stand_in);
        if !stand_in.has_later_writer()? || self.feeds.find(stand_in.inode).is_some() {
            return Ok(());
        }
        let real = tracker.or_halt(|| Ok(Description::new(real.try_clone()?)?))?;
        self.has_opened(&real, OFlags::RDONLY)?;
        tracker.or_halt(|| {
            if is_at_end(stand_in)? && stand_in.unread.lock().is_empty() {
                fcntl_setfl(&real, fcntl_getfl(stand_in)?)?;
                self.tables.read().values().for_each(|it| it.lock().replace_all(stand_in, &real));
                return Ok(());
            }
            // One read gets the bytes of both writers.
            let writer = reopen(stand_in, OFlags::WRONLY | OFlags::NONBLOCK)?;
            let most = fcntl_getpipe_size(&real)?;
            match splice(&real, None, writer, None, most, SpliceFlags::NONBLOCK) {
                Err(rustix::io::Errno::AGAIN) => Ok(()),
                moved => Ok(moved.map(drop)?),
            }
        })
    }

    /// A new reader of a named pipe would miss what has been taken out of it for an earlier one.
    pub fn check_is_not_fed(&self, pipe: &Description) -> Result<(), Errno> {
        let Some(tracker) = self.tracker().filter(|_| pipe.file_type.is_fifo()) else {
            return Ok(());
        };
        let has_its_bytes = |it: &Arc<Description>| {
            it.real_pipe.get().is_some_and(|real| inode_of(real) == Some(pipe.inode)) && {
                self.feeds.top_up(it);
                !is_at_end(it).unwrap_or(false)
            }
        };
        if !self.all_open().iter().any(has_its_bytes) {
            return Ok(());
        }
        Err(tracker.halt(format!(
            "the program opens the named pipe {} again, but its bytes were put aside for a checkpoint: \
             go on with a longer --checkpoint-every",
            String::from_utf8_lossy(&pipe.path().unwrap_or_default())
        )))
    }
}
