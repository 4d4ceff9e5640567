//! Some bytes of a stream that are to go out in one write. One write can have 2 GiB, so many stay on disk.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::Arc;

use tessellate_sys::FileView;

use crate::held::BLOCK;
use crate::log::read;

pub enum Extract {
    InMemory(Vec<u8>),
    /// The file is open to read and to write.
    OnDisk(Arc<File>, Range<u64>),
}

impl Extract {
    pub fn len(&self) -> u64 {
        match self {
            Extract::InMemory(bytes) => bytes.len() as u64,
            Extract::OnDisk(_, part) => part.end - part.start,
        }
    }

    /// Up to a block of it.
    pub fn read(&self, at: u64) -> io::Result<Vec<u8>> {
        let len = BLOCK.min(self.len() - at);
        match self {
            Extract::InMemory(bytes) => Ok(bytes[at as usize..][..len as usize].into()),
            Extract::OnDisk(file, part) => read(file, part.start + at, len),
        }
    }

    /// By one call, from byte `at` on.
    pub fn write(&self, at: u64, to: impl AsFd) -> rustix::io::Result<usize> {
        match self {
            Extract::InMemory(bytes) => rustix::io::write(to, &bytes[at as usize..]),
            Extract::OnDisk(file, part) => FileView::new(file.as_fd(), part.start + at..part.end)
                .and_then(|view| view.write_rest(part.start + at, to.as_fd()))
                .map_err(|it| {
                    rustix::io::Errno::from_io_error(&it).unwrap_or(rustix::io::Errno::IO)
                }),
        }
    }

    pub fn write_all(&self, to: impl AsFd) -> io::Result<()> {
        let mut at = 0;
        while at < self.len() {
            match self.write(at, &to) {
                Err(rustix::io::Errno::INTR) => {}
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                count => at += count? as u64,
            }
        }
        Ok(())
    }
}
