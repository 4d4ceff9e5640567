//! A log is a file that is written as a stream. Unlike a pipe, it can say what it has been given.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};

use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat, tell};
use serde::{Deserialize, Serialize};
use tessellate_hostfs::Location;
use tessellate_types::PAGE_SIZE;

use crate::borders::{Borders, PIECE};
use crate::spool::Spool;

const WINDOW: u64 = 1 << 20;

/// Where a byte of the stream is to land, unless others get there first.
#[derive(Clone, Serialize, Deserialize)]
pub struct LogPlace {
    name: Location,
    inode: u64,
    offset: u64,
    pub position: u64,
}

impl LogPlace {
    /// `None` unless it is a file with a name.
    pub fn of(file: &OwnedFd, position: u64) -> Option<LogPlace> {
        let status = fstat(file).ok().filter(|it| FileType::from_raw_mode(it.st_mode).is_file())?;
        let appends = fcntl_getfl(file).ok()?.contains(OFlags::APPEND);
        let offset = if appends { status.st_size as u64 } else { tell(file).ok()? };
        Some(LogPlace { name: Location::of(file)?, inode: status.st_ino, offset, position })
    }

    /// How far the log has got, if that is sure. Bytes that no note vouches for may be those of another run of
    /// the program. So it can only be shown that those `in_doubt` are not there, or that a crash has taken earlier ones.
    pub fn reached(
        &self,
        (spool, borders): (&Spool, &Borders),
        in_doubt: Range<u64>,
        has_crashed: bool,
    ) -> io::Result<u64> {
        let log = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(&*self.name)?;
        if log.metadata()?.ino() != self.inode {
            return Err(io::ErrorKind::NotFound.into());
        }
        let unclear = || Err(io::Error::other("it is not clear who wrote that"));
        let first = self.position.max(spool.start());
        let (mut start, mut offset) = (first, self.offset + (first - self.position));
        let mut is_telling = true;
        while start < in_doubt.end {
            let is_noted = start < in_doubt.start;
            let limit = if is_noted { in_doubt.start } else { in_doubt.end };
            let len = borders.firm_after(spool, start, limit)? - start;
            let end_len = len.min(PIECE);
            let (opening, ending) =
                (spool.read(start, end_len)?, spool.read(start + len - end_len, end_len)?);
            match find(&log, offset, &opening)? {
                Some(at) if is_noted && read(&log, at + len - end_len, end_len)? == ending => {
                    offset = at + len
                }
                _ if is_noted && !has_crashed => {}
                Some(_) => return unclear(),
                None if may_be_torn(&log, offset, &opening)? => return unclear(),
                // An earlier release has cut them otherwise.
                None if has_crashed && start > first && !borders.are_known_from(first) => {
                    return unclear();
                }
                None => break,
            }
            // Without a crash the notes are enough. After one, a few bytes may as well be another's.
            is_telling = !has_crashed || len >= PIECE / 2;
            start += len;
        }
        if is_telling { Ok(start) } else { unclear() }
    }
}

/// Others' lines may come first.
pub fn find(log: &File, from: u64, piece: &[u8]) -> io::Result<Option<u64>> {
    if read(log, from, piece.len() as u64)? == piece {
        return Ok(Some(from));
    }
    for start in (from..log.metadata()?.len()).step_by(WINDOW as usize) {
        let window = read(log, start, WINDOW + piece.len() as u64)?;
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
fn a_write_of_any_length_is_found_behind_others() {
    let (log, write) = (tempfile::tempfile().unwrap(), vec![b'x'; 3 * WINDOW as usize]);
    log.write_all_at(&[b"another's line\n", &write[..]].concat(), 0).unwrap();
    assert_eq!(find(&log, 0, &write).unwrap(), Some(15));
}

#[test]
fn a_log_says_how_much_of_a_release_it_has() {
    let text = Vec::from_iter((0..3000).flat_map(|it| format!("{it}\n").into_bytes()));
    let mut spool = Spool::new(tempfile::tempfile().unwrap(), 0);
    spool.add(&text);
    let mut borders = Borders::new(Spool::new(tempfile::tempfile().unwrap(), 0), 0);
    text.chunks(4000).for_each(|it| borders.add(it.len() as u64, true));
    let (header, other) = (&b"header\n"[..], &b"another's line\n"[..]);
    let (torn, all) = (4096 - header.len(), text.len() as u64);
    let two = vec![header, other, &text[..4000], other, &text[4000..8000], other];
    for (parts, in_doubt, has_crashed, count) in [
        (vec![], 0..all, true, Some(0)),
        (vec![header, other], 0..4000, false, Some(0)),
        (vec![header, other], 8000..all, true, Some(0)),
        (two.clone(), 8000..12000, false, Some(8000)),
        (two.clone(), 12000..all, true, Some(8000)),
        (two.clone(), 4000..8000, false, None),
        (two, 0..all, true, None),
        (vec![header, &text[..torn], other], 4000..8000, false, None),
        (vec![header, &text, other], all..all, true, None),
    ] {
        let log = tempfile::NamedTempFile::new().unwrap();
        std::io::Write::write_all(&mut log.as_file(), header).unwrap();
        let place = LogPlace::of(&log.as_file().try_clone().unwrap().into(), 0).unwrap();
        std::fs::write(log.path(), parts.concat()).unwrap();
        assert_eq!(place.reached((&spool, &borders), in_doubt, has_crashed).ok(), count);
    }
}
