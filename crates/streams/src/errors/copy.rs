//! A copy of what the guest has written to a file on standard error. `2>FILE` empties that file before
//! the job goes on, and it may have held a result.
//!
//! Each cut that follows a write leaves a *seal*. Its name has the cut's mark, and the copy's length and
//! hash. Its content says where the last bytes are.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use blake3::Hasher;
use tessellate_rollback::{Fence, can_grow};

const NAME: &str = "said";
const SEAL: &str = "said-";
/// The copy must not take the room that the job needs.
const MOST_KEPT: u64 = 64 << 20;
const CHECKED_EVERY: u64 = 1 << 20;

#[derive(Default)]
pub struct ErrorCopy {
    file: Option<File>,
    /// Of all that was written. The copy is whole if the hasher has had as much.
    len: u64,
    hasher: Hasher,
}

impl ErrorCopy {
    /// Goes back to the cut with that `mark`, or to the start. Gives its seal too.
    pub fn at(fence: &Fence, mark: Option<&str>) -> io::Result<(ErrorCopy, Option<PathBuf>)> {
        let (mut earlier, later) = seals(fence, mark)?;
        later.iter().try_for_each(|it| fs::remove_file(path(fence, it)))?;
        let mut copy = ErrorCopy::default();
        let Some(seal) = earlier.pop() else { return Ok((copy, None)) };
        copy.len = seal.split('.').nth(1).and_then(|it| it.parse().ok()).unwrap_or_default();
        let hashed = open(fence).and_then(|it| copy.hasher.update_reader(it.take(copy.len)));
        if !hashed.is_ok_and(|it| seal.ends_with(&*it.finalize().to_hex())) {
            copy.hasher.reset();
        }
        Ok((copy, Some(path(fence, &seal))))
    }

    /// A copy that has missed a byte grows no more.
    pub fn add(&mut self, fence: &Fence, bytes: &[u8]) {
        let (start, end) = (self.len, self.len + bytes.len() as u64);
        if self.is_whole() && end <= MOST_KEPT {
            self.file = self.file.take().or_else(|| open(fence).ok());
            let fits = |it: &&File| {
                start / CHECKED_EVERY == end / CHECKED_EVERY || can_grow(it, end).unwrap_or(false)
            };
            if self
                .file
                .as_ref()
                .filter(fits)
                .is_some_and(|it| it.write_all_at(bytes, start).is_ok())
            {
                self.hasher.update(bytes);
            }
        }
        self.len = end;
    }

    pub fn is_whole(&self) -> bool {
        self.hasher.count() == self.len
    }

    pub fn seal(&self, fence: &Fence, mark: &str, content: &[u8]) -> io::Result<()> {
        fs::write(path(fence, &format!("{mark}.{}.{}", self.len, self.hasher.finalize())), content)
    }

    pub fn bytes(&self, fence: &Fence) -> io::Result<Vec<u8>> {
        crate::log::read(&open(fence)?, 0, self.len)
    }

    /// No recovery will go back further than that cut.
    pub fn commit(fence: &Fence, mark: &str) -> io::Result<()> {
        let mut earlier = seals(fence, Some(mark))?.0;
        let Some(seal) = earlier.pop() else { return Ok(()) };
        if seal.starts_with(mark) || !earlier.is_empty() {
            fence.sync(&open(fence)?)?;
            fence.sync(&File::open(path(fence, &seal))?)?;
            fence.sync_directory()?;
        }
        earlier.iter().try_for_each(|it| fs::remove_file(path(fence, it)))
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
