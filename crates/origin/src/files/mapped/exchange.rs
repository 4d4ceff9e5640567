//! Saves a page through a real mapping, so that each word is compared and replaced in one step.
//! A write would undo whatever another process had stored since the page was compared.

use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::SeqCst;

use tessellate_hostfs::disk::may_be_remote;
use tessellate_sys::FileView;

use super::baselines::padded;
use crate::files::guard::Extent;
use crate::files::request::Outcome;
use crate::files::{Description, Files};

/// Of its first `len` bytes. A server gets whole pages, so there a write undoes less than a store.
pub fn view_to_save(writer: &Description, len: u64) -> Option<FileView> {
    (!may_be_remote(writer)).then(|| FileView::new(writer.as_fd(), len).ok())?
}

impl Files {
    /// Turns the page at `at` from `old` into `new`, which differ only within `changed`. Returns false
    /// if it has stopped at a word that another process has changed.
    pub(super) fn exchange_page(
        &self,
        (writer, view): (&Description, &FileView),
        at: u64,
        changed: Range<usize>,
        (old, new): (&[u8], &[u8]),
    ) -> Outcome<bool> {
        let extent = || Ok(Extent::Bytes(at + changed.start as u64..at + changed.end as u64));
        let mut is_saved = false;
        let mut attempt = || {
            view.prepare_store(at + changed.start as u64).or(Err(rustix::io::Errno::NOSPC))?;
            is_saved = exchange(view, at, old, new);
            Ok(changed.len() as u64)
        };
        self.with_room(writer, || self.on_content(writer, extent, &mut attempt))?;
        Ok(is_saved)
    }
}

fn exchange(view: &FileView, at: u64, old: &[u8], new: &[u8]) -> bool {
    let (old, new) = (padded(old), padded(new));
    let words = old.as_chunks().0.iter().zip(new.as_chunks().0);
    words.zip((at..).step_by(8)).all(|((&old, &new), at)| {
        let [old, new] = [old, new].map(u64::from_ne_bytes);
        old == new || view.word(at).compare_exchange(old, new, SeqCst, SeqCst).is_ok()
    })
}

#[cfg(test)]
mod tests {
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
            let view = FileView::new(file.as_fd(), 10).unwrap();
            assert_eq!(exchange(&view, 0, b"abcdefghij", b"abcdefghi1"), is_saved);
            let mut found = [0; 16];
            let len = pread(&file, &mut found, 0).unwrap();
            assert_eq!(&found[..len], left);
        }
    }
}
