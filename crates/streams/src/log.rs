//! A log is a file that is written as a stream. Unlike a pipe, it can say what it has been given.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};

use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat, tell};
use rustix::pipe::PIPE_BUF;
use serde::{Deserialize, Serialize};
use tessellate_hostfs::Location;
use tessellate_types::PAGE_SIZE;

use crate::spool::Spool;

/// A file is given so much in each write.
const PIECE: u64 = PIPE_BUF as u64;
const LOOK_AHEAD: u64 = 64;
const WINDOW: u64 = 1 << 20;

/// Where a byte of the stream is to land, unless others get there first.
#[derive(Clone, Serialize, Deserialize)]
pub struct LogPlace {
    name: Location,
    inode: u64,
    offset: u64,
    position: u64,
}

impl LogPlace {
    /// `None` unless it is a file with a name.
    pub fn of(file: &OwnedFd, position: u64) -> Option<LogPlace> {
        let status = fstat(file).ok().filter(|it| FileType::from_raw_mode(it.st_mode).is_file())?;
        let appends = fcntl_getfl(file).ok()?.contains(OFlags::APPEND);
        let offset = if appends { status.st_size as u64 } else { tell(file).ok()? };
        Some(LogPlace { name: Location::of(file)?, inode: status.st_ino, offset, position })
    }

    /// How far the log has got from here towards `end`. If it has been emptied, nobody has those bytes.
    pub fn reached(&self, spool: &Spool, end: u64) -> io::Result<u64> {
        let log = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(&*self.name)?;
        if log.metadata()?.ino() != self.inode {
            return Err(io::ErrorKind::NotFound.into());
        }
        let first = self.position.max(spool.start());
        let mut offset = self.offset + (first - self.position);
        for start in (first..end).step_by(PIECE as usize) {
            let piece = spool.read(start, PIECE.min(end - start))?;
            match find(&log, offset, &piece)? {
                Some(found) if piece.len() == PIECE as usize => offset = found + PIECE,
                None if !may_be_torn(&log, offset, &piece)? => return Ok(start),
                // Fewer bytes than a whole piece may as well be somebody else's.
                _ => return Err(io::Error::other("it is not clear who wrote that")),
            }
        }
        // Another run of the program may have written those. It would have gone on as we never did.
        let next = spool.read(end, LOOK_AHEAD.min(spool.end() - end))?;
        if first < end && log.metadata()?.len() > offset && find(&log, offset, &next)?.is_some() {
            return Err(io::Error::other("another may have written the same"));
        }
        Ok(end)
    }
}

/// Others' lines may come first.
pub fn find(log: &File, from: u64, piece: &[u8]) -> io::Result<Option<u64>> {
    if read(log, from, piece.len() as u64)? == piece {
        return Ok(Some(from));
    }
    for start in (from..log.metadata()?.len()).step_by(WINDOW as usize) {
        let window = read(log, start, WINDOW + PIECE)?;
        if let Some(at) = window.windows(piece.len()).position(|it| it == piece) {
            return Ok(Some(start + at as u64));
        }
    }
    Ok(None)
}

/// A kill or a crash can end a write between two pages.
fn may_be_torn(log: &File, offset: u64, piece: &[u8]) -> io::Result<bool> {
    let len = offset.next_multiple_of(PAGE_SIZE) - offset;
    Ok(len > 0 && piece.get(..len as usize) == Some(&read(log, offset, len)?[..]))
}

pub fn read(log: &File, at: u64, most: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; log.metadata()?.len().saturating_sub(at).min(most) as usize];
    log.read_exact_at(&mut bytes, at).map(|()| bytes)
}

#[test]
fn a_log_says_how_much_of_a_release_it_has() {
    let text = Vec::from_iter((0..3000).flat_map(|it| format!("{it}\n").into_bytes()));
    let mut spool = Spool::new(tempfile::tempfile().unwrap(), 0);
    spool.add(&text);
    let (header, other) = (&b"header\n"[..], &b"another's line\n"[..]);
    let torn = 2 * 4096 - header.len();
    for (parts, count) in [
        (vec![], Some(0)),
        (vec![header, other], Some(0)),
        (vec![header, other, &text[..4096], other, &text[4096..8192], other], Some(8192)),
        (vec![header, &text[..torn], other], None),
        (vec![header, &text, other], None),
    ] {
        let log = tempfile::NamedTempFile::new().unwrap();
        std::io::Write::write_all(&mut log.as_file(), header).unwrap();
        let place = LogPlace::of(&log.as_file().try_clone().unwrap().into(), 0).unwrap();
        std::fs::write(log.path(), parts.concat()).unwrap();
        assert_eq!(place.reached(&spool, text.len() as u64).ok(), count);
    }
}
