//! On Linux a mapping keeps its description open, and with it any `flock` or lock of that description.
//!
//! Here the process's table holds such a description out of sight, for as long as it has a
//! [view](crate::files::views).

use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tessellate_linux::calls::NewMapping;
use tessellate_protocol::loan::Scope;
use tessellate_sys::process::FdInfo;
use tessellate_types::{FileId, Span};

use crate::files::Description;
use crate::files::request::{Outcome, Request};

impl Request<'_> {
    pub(super) fn note_mapping_of(&self, file: &Arc<Description>) -> Outcome<()> {
        self.with_table(|table| {
            table.views.will_map(self.caller.thread, file);
            Ok(())
        })?;
        self.keep_if_locked_and_mapped(file)
    }

    pub fn keep_if_locked_and_mapped(&self, file: &Arc<Description>) -> Outcome<()> {
        if self.files.has_locks.load(Relaxed)
            && self.with_table(|table| Ok(table.views.include(file)))?
            && has_own_lock(file)
        {
            // Another thread may have unmapped it meanwhile.
            self.with_table(|table| {
                Ok(table.views.include(file).then(|| table.keep_for_mapping(file)))
            })?;
        }
        Ok(())
    }

    pub fn follow_mappings(
        &self,
        made: Option<NewMapping>,
        gone: &[(FileId, Span)],
    ) -> Outcome<()> {
        self.with_table(|table| {
            table.views.follow(self.caller.thread, made, gone);
            Ok(())
        })?;
        for reader in gone.iter().filter_map(|it| self.files.mapped.reader(it.0)) {
            let kept = self.with_table(|table| Ok(table.take_unmapped(reader.inode)))?;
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
pub fn has_own_lock(file: &Description) -> bool {
    FdInfo::of(&file.as_fd()).is_ok_and(|it| it.values("lock:").any(|it| !it.contains("POSIX")))
}
