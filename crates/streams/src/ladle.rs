//! A pipe of our own, for moving the buffers of others.
//!
//! Linux keeps a write of up to `PIPE_BUF` bytes in one buffer, and `splice` moves whole buffers, in one
//! step and without waiting. A `read` or a `write` of more would join or cut them.

use std::os::fd::OwnedFd;

use rustix::buffer::spare_capacity;
use rustix::io::{Errno, Result, ioctl_fionread, read, write};
use rustix::pipe::{
    PIPE_BUF, PipeFlags, SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, pipe_with, splice,
};

pub struct Ladle {
    reader: OwnedFd,
    writer: OwnedFd,
}

impl Ladle {
    /// It has room for one buffer.
    pub fn new() -> Result<Ladle> {
        let (reader, writer) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
        fcntl_setpipe_size(&writer, PIPE_BUF)?;
        Ok(Ladle { reader, writer })
    }

    /// Takes all that `pipe` holds, one buffer at a time. The ladle must never have poured.
    pub fn scoop(&self, pipe: &OwnedFd) -> Result<Vec<Vec<u8>>> {
        let (mut left, mut buffers) = (ioctl_fionread(pipe)? as usize, Vec::new());
        while left > 0 {
            match splice(pipe, None, &self.writer, None, left, SpliceFlags::NONBLOCK) {
                // Somebody has opened it for reading.
                Ok(0) | Err(Errno::AGAIN) => break,
                count => left -= count?,
            }
            buffers.push(empty(&self.reader)?);
        }
        Ok(buffers)
    }

    /// Gives `pipe` as much as it has room for, and cuts no piece of up to `PIPE_BUF` bytes.
    pub fn pour<'a>(
        &self,
        pieces: impl Iterator<Item = &'a [u8]>,
        pipe: &OwnedFd,
    ) -> Result<usize> {
        // If it stays smaller, that only takes more steps.
        let _ = fcntl_setpipe_size(&self.writer, fcntl_getpipe_size(pipe)?);
        let mut len = 0;
        for piece in pieces {
            let count = write(&self.writer, piece).unwrap_or(0);
            len += count;
            if count < piece.len() {
                break;
            }
        }
        let poured = splice(&self.reader, None, pipe, None, len, SpliceFlags::NONBLOCK);
        empty(&self.reader).and(poured)
    }
}

/// Takes all that it holds, in one step.
pub fn empty(pipe: &OwnedFd) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(ioctl_fionread(pipe)? as usize);
    if bytes.capacity() > 0 {
        read(pipe, spare_capacity(&mut bytes))?;
    }
    Ok(bytes)
}

#[test]
fn no_small_write_is_cut_on_its_way_in_or_out() {
    let (reader, writer) = pipe_with(PipeFlags::NONBLOCK).unwrap();
    let (pouring, scooping) = (Ladle::new().unwrap(), Ladle::new().unwrap());
    let pieces = Vec::from_iter((0..40).map(|it| vec![it; 2400]));
    write(&writer, &[99; 3000]).unwrap();
    let count = pouring.pour(pieces.iter().map(|it| &it[..]), &writer).unwrap();
    assert!(count > 0 && count % 2400 == 0);
    assert_eq!(pouring.pour([&[1; 2400][..]].into_iter(), &writer), Err(Errno::AGAIN));
    assert_eq!(scooping.scoop(&reader).unwrap()[1..], pieces[..count / 2400]);
}
