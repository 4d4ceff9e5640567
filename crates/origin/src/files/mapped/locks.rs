//! On Linux a mapping keeps its description open, and with it any `flock` or lock of that description.
//!
//! Here the process's table holds such a description out of sight. A mapping does not say which
//! description it came from, so that is let go when the process first unmaps any part of the file. The
//! lock never lasts longer than on Linux, where that could make the job wait for ever.

use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use tessellate_protocol::loan::Scope;
use tessellate_sys::process::FdInfo;
use tessellate_types::FileId;

use crate::files::Description;
use crate::files::request::{Outcome, Request};

impl Request<'_> {
    pub(super) fn note_mapping_of(&self, file: &Arc<Description>) -> Outcome<()> {
        self.with_table(|table| {
            table.mapped.retain(|it| it.strong_count() > 0 && it.as_ptr() != Arc::as_ptr(file));
            table.mapped.push(Arc::downgrade(file));
            Ok(())
        })?;
        self.keep_if_locked_and_mapped(file)
    }

    pub fn keep_if_locked_and_mapped(&self, file: &Arc<Description>) -> Outcome<()> {
        let is_it = |it: &Weak<Description>| it.as_ptr() == Arc::as_ptr(file);
        if self.files.has_locks.load(Relaxed)
            && self.with_table(|table| Ok(table.mapped.iter().any(is_it)))?
            && has_own_lock(file)
        {
            // Another thread may have unmapped it meanwhile.
            self.with_table(|table| {
                Ok(table.mapped.iter().any(is_it).then(|| table.keep_for_mapping(file)))
            })?;
        }
        Ok(())
    }

    pub fn let_go_of_locks(&self, unmapped: &[FileId]) -> Outcome<()> {
        for reader in unmapped.iter().filter_map(|&id| self.files.mapped.reader(id)) {
            let kept = self.with_table(|table| Ok(table.take_kept_for_mappings(reader.inode)))?;
            for file in kept.into_iter().filter(|it| Arc::strong_count(it) == 1) {
                // Another process may be waiting for this, to read a file that is still being written.
                self.exclude(Scope::Writes)?;
                drop(self.files.spare_locks(file));
            }
        }
        Ok(())
    }
}

/// A lock of the process's goes with any of its descriptors.
fn has_own_lock(file: &Description) -> bool {
    FdInfo::of(&file.as_fd()).is_ok_and(|it| it.values("lock:").any(|it| !it.contains("POSIX")))
}
