//! Stores through a real mapping. A page is saved so that each word is compared and replaced in one
//! step: a write would undo whatever another process had stored since the page was compared.

use std::io;
use std::ops::Range;

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use tessellate_sys::FileView;
use tessellate_types::PAGE_SIZE;

use crate::files::guard::Extent;
use crate::files::request::Outcome;
use crate::files::{Description, Files};

/// A file that was cut short at a fault may have grown again by the time that we look.
const ATTEMPTS: usize = 64;

impl Files {
    /// Makes a change to these bytes, which lie in one page. `None` if the file has lost that page.
    pub(super) fn store_through<T>(
        &self,
        (writer, view): (&Description, &FileView),
        bytes: Range<u64>,
        mut change: impl FnMut() -> io::Result<T>,
    ) -> Outcome<Option<T>> {
        let page = bytes.start - bytes.start % PAGE_SIZE;
        let mut outcome = None;
        let mut attempt = || {
            for _ in 0..ATTEMPTS {
                outcome = view.prepare_store(bytes.start).and_then(|()| change()).ok();
                if outcome.is_some() {
                    return Ok(bytes.end - bytes.start);
                }
                if rustix::fs::fstat(writer)?.st_size as u64 <= page {
                    return Ok(0);
                }
            }
            Err(cause_of_fault(writer, page))
        };
        let extent = || Ok(Extent::Bytes(bytes.clone()));
        self.with_room(writer, || self.on_content(writer, extent, &mut attempt))?;
        Ok(outcome)
    }
}

/// A fault does not say why. If this call does not either, what is left is a lack of room for a copy.
fn cause_of_fault(writer: &Description, page: u64) -> Errno {
    match fallocate(writer, FallocateFlags::KEEP_SIZE, page, PAGE_SIZE) {
        Ok(()) | Err(Errno::OPNOTSUPP) => Errno::NOSPC,
        Err(errno) => errno,
    }
}

/// The parts of `bytes`, which are at `at`, that lie in one word each: their offsets, lengths and values.
pub fn words(at: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, usize, u64)> {
    let (first, rest) = bytes.split_at(bytes.len().min(at.wrapping_neg() as usize % 8));
    let pieces = first.chunks(8).chain(rest.chunks(8));
    pieces.scan(at, |next, piece| {
        let value = piece.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte));
        Some((std::mem::replace(next, *next + piece.len() as u64), piece.len(), value))
    })
}

/// Turns the bytes at `at` from `old` into `new`. Returns false if it has stopped at a word that
/// another process has changed. After a fault it goes on from `done`, which counts words.
pub fn exchange(
    view: &FileView,
    at: u64,
    (old, new): (&[u8], &[u8]),
    done: &mut usize,
) -> io::Result<bool> {
    for ((at, len, old), (.., new)) in words(at, old).zip(words(at, new)).skip(*done) {
        if old != new && view.update(at, len, |found| (found == old).then_some(new))? != old {
            return Ok(false);
        }
        *done += 1;
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use rustix::fs::{MemfdFlags, memfd_create};
    use rustix::io::{pread, pwrite};

    use super::*;

    #[test]
    fn a_change_since_the_comparison_is_never_undone() {
        let file = memfd_create("page", MemfdFlags::CLOEXEC).unwrap();
        for (theirs, is_saved, left) in [
            (b"abcdefghij", true, b"abcdefghi1"),
            (b"Xbcdefghij", true, b"Xbcdefghi1"),
            (b"abcdefghiX", false, b"abcdefghiX"),
            (b"abcdefghi1", false, b"abcdefghi1"),
        ] {
            pwrite(&file, theirs, 0).unwrap();
            let view = FileView::new(file.as_fd(), 0..10).unwrap();
            let outcome = exchange(&view, 0, (b"abcdefghij", b"abcdefghi1"), &mut 0);
            assert_eq!(outcome.unwrap(), is_saved);
            let mut found = [0; 16];
            let len = pread(&file, &mut found, 0).unwrap();
            assert_eq!(&found[..len], left);
        }
    }
}
