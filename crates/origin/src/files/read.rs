//! Reading.
//!
//! A read of more than a chunk moves the offset over all its bytes, and then fetches them by position.
//! It keeps its [`Turn`] until it has them all.

use std::io::IoSliceMut;
use std::ops::Range;
use std::sync::Arc;

use rustix::buffer::spare_capacity;
use rustix::fs::{OFlags, SeekFrom, seek, tell};
use rustix::io::{ReadWriteFlags, pread, preadv2};
use tessellate_hostfs::Kind;
use tessellate_linux::calls::{CHUNK, Fd, FileReply, Position};

use super::Description;
use super::description::Made;
use super::loans::Turn;
use super::request::{DONE, Outcome, Request};

/// The part of a file that one long transfer has set aside and not yet used.
pub struct Claim {
    pub file: Arc<Description>,
    pub left: Range<u64>,
    /// The descriptor is to be lent once this has ended.
    pub has_earned_loan: Option<Fd>,
    moved_offset: bool,
    _turn: Turn,
}

impl Claim {
    pub fn new(file: Arc<Description>, at: Position, len: u64, turn: Turn) -> Outcome<Claim> {
        let start = match at {
            Position::At(offset) => offset,
            // `/dev/zero` is always at zero.
            _ => seek(&file, SeekFrom::Current(len as i64))?.saturating_sub(len),
        };
        let left = start..start.saturating_add(len);
        Ok(Claim {
            file,
            left,
            has_earned_loan: None,
            moved_offset: at == Position::Current,
            _turn: turn,
        })
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if self.moved_offset && !self.left.is_empty() {
            move_back(&self.file, self.left.end - self.left.start);
        }
    }
}

/// It can fail only if another process moved the offset meanwhile, and then that move stands.
fn move_back(file: &Description, len: u64) {
    let _ = seek(file, SeekFrom::Current(-(len as i64)));
}

impl Request<'_> {
    pub fn read(&self, fd: Fd, at: Position, len: u64) -> Outcome {
        self.follow_later_writer(fd)?;
        let file = self.file(fd)?;
        // Unlike `recv`, a read of nothing leaves a datagram where it is.
        if file.file_type.is_socket() && at == Position::Current && len > 0 {
            let bytes = self.receive(&file, len, 0, 0, false)?.bytes;
            return Ok(FileReply::Data { bytes, more: false });
        }
        self.files.will_read(&file)?;
        if len > 0 && file.kind == Kind::Device {
            self.files.will_read_device(&file)?;
        }
        if let (Some(Made::Timer(schedule)), Position::Current) = (&file.made, at) {
            return self.read_timer(&file, schedule, len);
        }
        if let Some(addr) = self.address_in_memory(&file, at, OFlags::WRONLY)? {
            return Ok(FileReply::InMemory(addr));
        }
        self.refresh_made_up(&file, at)?;
        let turn = self.turn_at_offset(&file, at == Position::Current)?;
        self.settle(file.kind, false, || span(&file, at, len))?;
        if let Some(located) = self.locate(&file, at, len) {
            return self.claim_located(
                Claim::new(file, at, located.range.end - located.range.start, turn)?,
                located,
            );
        }
        let long = if len > CHUNK { len.min(available(&file, at)?) } else { 0 };
        if long > CHUNK {
            return self.read_claimed(Claim::new(file, at, long, turn)?);
        }
        let len = len.min(CHUNK) as usize;
        let bytes = match (at == Position::Current).then(|| take_unread(&file, true, len)).flatten()
        {
            Some(bytes) => bytes,
            None => self
                .files
                .note_failure(&file, self.transfer(&file, || read_once(&file, at, len)))?,
        };
        if !bytes.is_empty() {
            self.files.has_read(&file)?;
        } else if len > 0 {
            self.files.has_read_end(&file);
        }
        Ok(FileReply::Data { bytes: bytes.into(), more: false })
    }

    pub fn read_more(&self) -> Outcome {
        let claim = self.files.reads.lock().remove(&self.caller.thread);
        let claim = claim.expect("a long read is under way");
        self.will_use(&claim.file)?;
        self.read_claimed(claim)
    }

    pub fn read_claimed(&self, mut claim: Claim) -> Outcome {
        let len = CHUNK.min(claim.left.end - claim.left.start) as usize;
        let bytes = read_once(&claim.file, Position::At(claim.left.start), len)?;
        claim.left.start += bytes.len() as u64;
        let more = !bytes.is_empty() && !claim.left.is_empty();
        if more {
            self.files.reads.lock().insert(self.caller.thread, claim);
        }
        Ok(FileReply::Data { bytes: bytes.into(), more })
    }

    pub fn unread(&self, fd: Fd, at: Position, bytes: &[u8]) -> Outcome {
        let claim = self.files.reads.lock().remove(&self.caller.thread);
        let file = claim.as_ref().map_or_else(|| self.file(fd), |it| Ok(it.file.clone()))?;
        let _turn = self.turn_at_offset(&file, claim.is_none() && at == Position::Current)?;
        match file.kind {
            _ if at != Position::Current || !file.is_byte_stream() => {}
            Kind::Stream => drop(file.unread.lock().splice(..0, bytes.iter().copied())),
            _ => move_back(&file, bytes.len() as u64),
        }
        Ok(DONE)
    }
}

/// Whether the read is small, and its last byte is in the page cache.
pub fn is_quick(file: &Description, at: u64, len: u64) -> bool {
    const SMALL: u64 = 64 << 10;
    let last = at.saturating_add(len).saturating_sub(1).min(i64::MAX as u64);
    matches!(file.kind, Kind::Regular(_))
        && len <= SMALL
        && preadv2(file, &mut [IoSliceMut::new(&mut [0])], last, ReadWriteFlags::NOWAIT).is_ok()
}

/// The bytes of a file that a transfer would cover.
pub fn span(file: &Description, at: Position, len: u64) -> Outcome<Range<u64>> {
    let start = if let Position::At(offset) = at { offset } else { tell(file)? };
    Ok(start..start.saturating_add(len))
}

/// How much a read is known to get without waiting.
fn available(file: &Description, at: Position) -> Outcome<u64> {
    Ok(match file.kind {
        Kind::Regular(_) => file.len()?.saturating_sub(span(file, at, 0)?.start),
        Kind::Device => u64::MAX,
        Kind::Directory | Kind::Stream => 0,
    })
}

pub fn take_unread(file: &Description, consumes: bool, len: usize) -> Option<Vec<u8>> {
    let mut unread = Some(file.unread.lock()).filter(|unread| !unread.is_empty())?;
    let len = len.min(unread.len());
    Some(if consumes { unread.drain(..len).collect() } else { unread[..len].to_vec() })
}

pub fn read_once(file: &Description, at: Position, len: usize) -> rustix::io::Result<Vec<u8>> {
    // Not zeroed: a large read of a small file would spend all its time on that.
    let mut bytes = Vec::with_capacity(len);
    assert_eq!(bytes.capacity(), len);
    let room = spare_capacity(&mut bytes);
    match at {
        Position::Current => rustix::io::read(file, room)?,
        Position::At(offset) => pread(file, room, offset)?,
    };
    Ok(bytes)
}
