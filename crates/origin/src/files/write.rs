//! Writing.
//!
//! A write of more than a chunk lands in one unbroken run, whatever other threads do with the same
//! offset: it keeps its turn throughout. Others can append too, so an append is collected and written whole.
//! So is a write to an output that is held.

use std::ops::Range;
use std::sync::Arc;

use rustix::fs::{FileType, OFlags, fcntl_getfl};
use tessellate_hostfs::{Kind, terminal};
use tessellate_linux::Errno;
use tessellate_linux::calls::{Fd, FileReply, Position};
use tessellate_types::Tid;

use super::Description;
use super::changes::Part;
use super::loans::Turn;
use super::read::{Claim, span};
use super::request::{Outcome, Request, Stop};
use crate::OriginState;

pub enum LongWrite {
    Placed {
        claim: Claim,
        start: u64,
    },
    Appended {
        file: Arc<Description>,
        at: Position,
        bytes: Vec<u8>,
        total: u64,
    },
    /// Only one at a time can be gathered.
    Held {
        file: Arc<Description>,
        done: u64,
        total: u64,
        _turn: Turn,
    },
}

impl Request<'_> {
    pub fn write(&self, fd: Fd, at: Position, bytes: &[u8], total: u64) -> Outcome {
        let file = self.file(fd)?;
        if let Some(addr) = self.address_in_memory(&file, at, OFlags::RDONLY)? {
            return Ok(FileReply::InMemory(addr));
        }
        if file.made_up.is_some() {
            return self.write_made_up(&file, bytes);
        }
        self.files.will_send(&file)?;
        if let Some(_turn) = self.turn_at_held(&file, at, bytes, total)? {
            return self.go_on(LongWrite::Held { file, done: 0, total, _turn }, bytes);
        }
        let turn = self.turn_to_write(&file, at, total)?;
        let total = self.within_limit(&file, at, total)?;
        let bytes = &bytes[..bytes.len().min(total as usize)];
        let len = bytes.len() as u64;
        self.settle(file.kind, true, || destination(&file, at, total))?;
        // Otherwise the caller comes back with the rest, as a write of its own.
        let is_long = len < total && matches!(file.kind, Kind::Regular(_));
        let is_standard_error = self.files.host_of_errors(&file).is_some();
        if !is_long {
            let part = Some(Part { thread: self.caller.thread, is_last: len == total });
            let write = || self.files.write_part(&file, at, bytes, part);
            let write = || match file.file_type {
                FileType::Socket if is_standard_error && file.is_byte_stream() => {
                    self.sending(&file, None, write)
                }
                FileType::Socket if at == Position::Current => {
                    self.send(&file, bytes, len == total, None, &[], 0)
                }
                _ => self.transfer(&file, write),
            };
            let count = terminal::make_way(&file, Some(file.inode), bytes, write);
            let count = self.files.note_failure(&file, count)?;
            return Ok(FileReply::Written { count, more: false });
        }
        // Lines that are left out of standard error take no room there.
        let write = if appends(&file)? || is_standard_error {
            drop(turn);
            LongWrite::Appended { file, at, bytes: Vec::new(), total }
        } else {
            let claim = Claim::new(file, at, total, turn)?;
            LongWrite::Placed { start: claim.left.start, claim }
        };
        self.go_on(write, bytes)
    }

    /// Waits until a held output has room. `None` if it is for the real call to answer.
    fn turn_at_held(
        &self,
        file: &Description,
        at: Position,
        bytes: &[u8],
        total: u64,
    ) -> Outcome<Option<Turn>> {
        let Some(held) = self.files.held_output(file) else { return Ok(None) };
        let (flags, mut turn) = (fcntl_getfl(file)?, Turn::default());
        if at != Position::Current || total == 0 || !flags.intersects(OFlags::ACCMODE) {
            return Ok(None);
        }
        if (bytes.len() as u64) < total {
            self.add_bytes(&mut turn, file.inode, 0..u64::MAX)?;
        }
        Ok(self.blocking(|| held.admits(!flags.contains(OFlags::NONBLOCK)))?.then_some(turn))
    }

    /// How many of `len` bytes the caller's `RLIMIT_FSIZE` lets through.
    fn within_limit(&self, file: &Description, at: Position, len: u64) -> Outcome<u64> {
        let is_limited = len > 0 && matches!(file.kind, Kind::Regular(_));
        let Some(limit) = is_limited.then(|| self.job.largest_file(self.caller.process)).flatten()
        else {
            return Ok(len);
        };
        match limit.saturating_sub(destination(file, at, len)?.start) {
            _ if fcntl_getfl(file)? & OFlags::ACCMODE == OFlags::RDONLY => Ok(len),
            0 => Err(Errno(libc::EFBIG).into()),
            room => Ok(len.min(room)),
        }
    }

    /// For a call that makes the file at least `len` long.
    pub fn check_growth(&self, file: &Description, len: u64) -> Outcome<()> {
        let is_past = self.job.largest_file(self.caller.process).is_some_and(|limit| len > limit);
        if is_past && matches!(file.kind, Kind::Regular(_)) && len > file.len()? {
            return Err(Errno(libc::EFBIG).into());
        }
        Ok(())
    }

    fn turn_to_write(&self, file: &Description, at: Position, len: u64) -> Outcome<Turn> {
        let mut turn = self.turn_at_offset(file, at == Position::Current)?;
        if let Kind::Regular(inode) = file.kind {
            self.add_bytes(&mut turn, inode, destination(file, at, len)?)?;
        }
        Ok(turn)
    }

    pub fn write_more(&self, bytes: &[u8]) -> Outcome {
        let write = self.files.writes.lock().remove(&self.caller.thread);
        let write = write.expect("a long write is under way");
        let (LongWrite::Placed { claim: Claim { file, .. }, .. }
        | LongWrite::Appended { file, .. }
        | LongWrite::Held { file, .. }) = &write;
        self.will_change(file.kind)?;
        self.go_on(write, bytes)
    }

    fn go_on(&self, mut write: LongWrite, chunk: &[u8]) -> Outcome {
        let (count, more) = write.take(self, chunk)?;
        if more {
            self.files.writes.lock().insert(self.caller.thread, write);
        }
        Ok(FileReply::Written { count, more })
    }

    pub fn copy(
        &self,
        (from, from_offset): (Fd, Option<u64>),
        (to, to_offset): (Fd, Option<u64>),
        len: u64,
        send: bool,
    ) -> Outcome {
        let (from, to) = (self.file(from)?, self.file(to)?);
        if from.file_type.is_socket() {
            return Err(Errno::EINVAL.into());
        }
        let mapped = &self.files.mapped;
        if mapped.shared(from.kind).or(mapped.shared(to.kind)).is_some() {
            let what = "copying in the kernel to or from a file that is mapped shared";
            return Err(Stop::Refused(what.into(), Errno::EINVAL));
        }
        let at = to_offset.map_or(Position::Current, Position::At);
        // A copy from a stream may wait for ever, so no mapping and no other call may wait for it.
        let _turn = if from.kind == Kind::Stream {
            self.will_change(to.kind).map(|()| Turn::default())?
        } else {
            let turn = self.turn_to_write(&to, at, len)?;
            self.settle(to.kind, true, || destination(&to, at, len)).map(|()| turn)?
        };
        let len = self.within_limit(&to, at, len).or_else(|too_large| {
            let source = from_offset.map_or(Position::Current, Position::At);
            let has_ended = matches!(from.kind, Kind::Regular(_))
                && span(&from, source, len)?.start >= from.len()?;
            if has_ended { Ok(0) } else { Err(too_large) }
        })?;
        let copy = || self.files.copy((&from, from_offset), (&to, to_offset), len as usize, send);
        self.files.will_read(&from)?;
        self.files.will_read_device(&from)?;
        self.files.will_send(&to)?;
        if to.file_type.is_socket() {
            return self
                .files
                .note_failure(&to, self.sending(&to, None, copy))
                .map(FileReply::Number);
        }
        let stream = if from.kind == Kind::Stream { &from } else { &to };
        Ok(FileReply::Number(self.files.note_failure(&to, self.transfer(stream, copy))?))
    }
}

impl OriginState {
    /// That process's `RLIMIT_FSIZE`, if it has one.
    pub(super) fn largest_file(&self, process: Tid) -> Option<u64> {
        let [soft, _] =
            self.table.lock().processes.get(&process)?.limits[libc::RLIMIT_FSIZE as usize];
        (soft != libc::RLIM_INFINITY).then_some(soft)
    }
}

impl LongWrite {
    /// Returns the bytes taken so far, and whether more are wanted.
    fn take(&mut self, request: &Request, chunk: &[u8]) -> Outcome<(u64, bool)> {
        let files = request.files;
        // The caller does not know if its limit has shortened the write.
        let at_most = |len: u64| &chunk[..chunk.len().min(len as usize)];
        match self {
            LongWrite::Placed { claim, start } => {
                let chunk = at_most(claim.left.end - claim.left.start);
                let count = match files.write(&claim.file, Position::At(claim.left.start), chunk) {
                    Err(stop) if claim.left.start == *start => return Err(stop),
                    // The caller meets the error again when it tries the rest.
                    result => result.unwrap_or(0),
                };
                claim.left.start += count;
                Ok((claim.left.start - *start, count > 0 && !claim.left.is_empty()))
            }
            LongWrite::Appended { file, at, bytes, total } => {
                bytes.extend_from_slice(at_most(*total - bytes.len() as u64));
                if !chunk.is_empty() && (bytes.len() as u64) < *total {
                    return Ok((bytes.len() as u64, true));
                }
                let _turn = request.turn_to_write(file, *at, *total)?;
                Ok((files.write(file, *at, bytes)?, false))
            }
            LongWrite::Held { file, done, total, .. } => {
                let held = files.held_output(file).expect("its epoch lasts");
                let is_long = (chunk.len() as u64) < *total;
                let has_room = is_long && held.gather(*done, chunk);
                *done += chunk.len() as u64;
                let more = has_room && !chunk.is_empty() && *done < *total;
                if !more {
                    let tracker = files.tracker().expect("only a job with checkpoints holds any");
                    let taken = if is_long { held.take_gathered() } else { held.take([chunk]) };
                    taken.map_err(|error| tracker.halt(format!("{error:#}")))?;
                }
                Ok((*done, more))
            }
        }
    }
}

pub fn appends(file: &Description) -> Outcome<bool> {
    Ok(fcntl_getfl(file)?.contains(OFlags::APPEND))
}

/// On Linux even `pwrite` appends, if the descriptor says so.
fn destination(file: &Description, at: Position, len: u64) -> Outcome<Range<u64>> {
    span(file, if appends(file)? { Position::At(file.len()?) } else { at }, len)
}
