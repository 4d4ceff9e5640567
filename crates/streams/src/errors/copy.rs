//! A copy of what the guest has written to a file on standard error. `2>FILE` empties that file before
//! the job goes on, and it may have held a result.
//!
//! Each cut that follows a write leaves a *seal*. Its name has the cut's mark, and the copy's length and
//! checksum. Its content says where the last bytes are.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use crc32fast::Hasher;
use rustix::pipe::PIPE_BUF;
use tessellate_rollback::{Fence, can_grow};

use super::repeats::LONGEST_LINE;

const NAME: &str = "said";
const SEAL: &str = "said-";
const CHECKED_EVERY: u64 = 1 << 20;

#[derive(Default)]
pub struct ErrorCopy {
    file: Option<File>,
    /// Of all that was written.
    len: u64,
    /// Of the same. A recovery goes on from its value, and need not read the copy.
    sum: Hasher,
    has_missed_some: bool,
}

impl ErrorCopy {
    /// Goes back to the cut with that `mark`, or to the start. Gives its seal too.
    pub fn at(fence: &Fence, mark: Option<&str>) -> io::Result<(ErrorCopy, Option<PathBuf>)> {
        let (mut earlier, later) = seals(fence, mark)?;
        later.iter().try_for_each(|it| fs::remove_file(path(fence, it)))?;
        let mut copy = ErrorCopy::default();
        let Some(seal) = earlier.pop() else { return Ok((copy, None)) };
        copy.len = seal.split('.').nth(1).and_then(|it| it.parse().ok()).unwrap_or_default();
        match seal.split('.').nth(2).and_then(|it| it.parse().ok()) {
            Some(sum) => copy.sum = Hasher::new_with_initial(sum),
            None => copy.has_missed_some = true,
        }
        Ok((copy, Some(path(fence, &seal))))
    }

    /// A copy that has missed a byte grows no more.
    pub fn add(&mut self, fence: &Fence, bytes: &[u8]) {
        let (start, end) = (self.len, self.len + bytes.len() as u64);
        if !self.has_missed_some {
            self.file = self.file.take().or_else(|| open(fence).ok());
            let fits = |it: &&File| {
                start / CHECKED_EVERY == end / CHECKED_EVERY || can_grow(it, end).unwrap_or(false)
            };
            let file = self.file.as_ref().filter(fits);
            self.has_missed_some = file.is_none_or(|it| it.write_all_at(bytes, start).is_err());
            self.sum.update(bytes);
        }
        self.len = end;
    }

    pub fn is_whole(&self, fence: &Fence) -> bool {
        let read = || -> io::Result<u32> {
            let (mut reader, mut sum) =
                (BufReader::new(open(fence)?.take(self.len)), Hasher::new());
            while let piece @ [_, ..] = reader.fill_buf()? {
                sum.update(piece);
                let len = piece.len();
                reader.consume(len);
            }
            Ok(sum.finalize())
        };
        !self.has_missed_some && read().is_ok_and(|it| it == self.sum.clone().finalize())
    }

    pub fn seal(&self, fence: &Fence, mark: &str, content: &[u8]) -> io::Result<()> {
        let sum = (!self.has_missed_some).then(|| self.sum.clone().finalize().to_string());
        fs::write(path(fence, &format!("{mark}.{}.{}", self.len, sum.unwrap_or_default())), content)
    }

    /// Returns how many bytes come before the last few, and those.
    pub fn give(&self, fence: &Fence, to: &mut impl Write) -> io::Result<(u64, Vec<u8>)> {
        let (file, before) = (open(fence)?, self.len.saturating_sub(PIPE_BUF as u64));
        // Others may be writing there too.
        let (mut lines, mut piece) = (BufReader::new((&file).take(self.len)), Vec::new());
        loop {
            let whole = piece.len();
            let count = lines.by_ref().take(LONGEST_LINE as u64).read_until(b'\n', &mut piece)?;
            if count == 0 || piece.len() > PIPE_BUF {
                to.write_all(piece.drain(..whole).as_slice())?;
            }
            if count == 0 {
                break;
            }
        }
        Ok((before, crate::log::read(&file, before, self.len - before)?))
    }

    /// No recovery will go back further than that cut.
    pub fn commit(fence: &Fence, mark: &str) -> io::Result<()> {
        let mut earlier = seals(fence, Some(mark))?.0;
        let Some(seal) = earlier.pop() else { return Ok(()) };
        if seal.starts_with(mark) || !earlier.is_empty() {
            ErrorCopy::sync(fence, mark)?;
        }
        earlier.iter().try_for_each(|it| fs::remove_file(path(fence, it)))
    }

    /// Makes it outlast a loss of power, up to that cut.
    pub fn sync(fence: &Fence, mark: &str) -> io::Result<()> {
        let Some(seal) = seals(fence, Some(mark))?.0.pop() else { return Ok(()) };
        fence.sync(&open(fence)?)?;
        fence.sync(&File::open(path(fence, &seal))?)?;
        fence.sync_directory()
    }
}

/// Those up to that cut, and those after it.
fn seals(fence: &Fence, mark: Option<&str>) -> io::Result<(Vec<String>, Vec<String>)> {
    Ok(fence.list(SEAL)?.into_iter().partition(|it| it.split('.').next() <= mark))
}

fn path(fence: &Fence, seal: &str) -> PathBuf {
    fence.own(format!("{SEAL}{seal}"))
}

fn open(fence: &Fence) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).create(true).mode(0o600).open(fence.own(NAME))
}
