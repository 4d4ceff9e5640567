//! Keeps a copied mapping from giving a wrong answer when another process uses its file.
//!
//! - Its stores are saved before any call that could tell another process of them.
//! - If another process changes a page that the job holds, the job halts. That may be found late,
//!   but always before the page is given up or the program's status counts.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, bail};
use tessellate_linux::calls::{Call, Caller, Position, Prerequisite, ProcessCall};
use tessellate_protocol::loan::Scope;
use tessellate_types::FileId;

use super::MappedFiles;
use super::baselines::PAGE;
use crate::OriginState;
use crate::files::read::read_once;
use crate::files::request::{DONE, Outcome, Request, Stop};
use crate::files::{Description, Files};

pub const WHOLE_FILE: Range<u64> = 0..u64::MAX;

impl MappedFiles {
    pub fn may_hold_stores(&self) -> bool {
        !self.unsaved.lock().is_empty()
    }

    pub fn note_stores_dropped(&self, id: FileId) {
        self.baselines.lock().forget(id, WHOLE_FILE);
        self.unsaved.lock().remove(&id);
    }

    /// Whether the file has changed under a page that was read to be stored to. Unless the caller has
    /// its turn, the job's own write may be the cause.
    pub(super) fn has_left_baselines(&self, id: FileId, file: &Description) -> bool {
        let mut next = 0;
        loop {
            let baselines = self.baselines.lock();
            let Some(at) = baselines.first_page(id, next) else { return false };
            let page = read_once(file, Position::At(at), PAGE).unwrap_or_default();
            if !baselines.agree_with(id, at, &page) {
                return true;
            }
            next = at + 1;
        }
    }
}

pub fn changed_under_job(file: &Description, at: u64) -> String {
    format!(
        "another process has changed {} at byte {at}, while the program had that page mapped: \
         let one of them have the file at a time, as with a lock on it",
        file.path().unwrap_or_default().escape_ascii()
    )
}

/// One that only the job and its descendants can have.
pub fn is_memory_file(file: &Description) -> bool {
    file.path().is_ok_and(|it| it.starts_with(b"/memfd:"))
}

impl OriginState {
    /// The files whose copies may hold stores that another process could look for.
    pub(super) fn unsaved_files(&self) -> Vec<FileId> {
        let mut unsaved = self.files.mapped.unsaved.lock().clone();
        unsaved.retain(|_, is_memory_file| !*is_memory_file || self.has_descendant());
        unsaved.into_keys().collect()
    }

    /// Returns whether another process has the file mapped.
    pub(super) fn look_for_sharers(&self, id: FileId) -> bool {
        let Files { mapped, sharers, .. } = &self.files;
        let Some(inode) = mapped.reader(id).map(|it| it.inode) else { return false };
        match sharers.storers(inode).is_empty() {
            true => mapped.watch.lock().stored_by_others.remove(&id),
            false => mapped.watch.lock().stored_by_others.insert(id),
        };
        sharers.has_any(inode)
    }

    /// Lists the files whose stores a poller may be waiting for, and returns whether there are any.
    /// One that polls by `read` cannot be seen, so a few pages are always saved.
    pub(super) fn find_awaited(&self) -> bool {
        let mapped = &self.files.mapped;
        let are_few = mapped.baselines.lock().are_few();
        let mut awaited = self.unsaved_files();
        awaited.retain(|&id| self.look_for_sharers(id) || are_few);
        let mut watch = mapped.watch.lock();
        for &id in &awaited {
            // Its answer may be a store to a page that the job holds.
            if are_few && watch.stored_by_others.contains(&id) {
                watch.expect_change(id);
            } else {
                watch.awaited.insert(id);
            }
        }
        !awaited.is_empty()
    }

    /// Whether the call must go back to its thread, which will save the copies and make it again.
    pub(crate) fn must_save_before(&self, caller: Caller, call: &Call) -> bool {
        let mapped = &self.files.mapped;
        mapped.may_hold_stores()
            && !mapped.have_saved.lock().contains(&caller.thread)
            && self.may_tell(caller, call)
            && !self.unsaved_files().is_empty()
    }

    fn may_tell(&self, caller: Caller, call: &Call) -> bool {
        let call = match call {
            Call::File(call) => call,
            Call::FileAgain(Prerequisite::Resumed { .. }, call) => call,
            Call::FileAgain(..) => return false,
            Call::Process(call) => {
                return matches!(call, ProcessCall::Send(..) | ProcessCall::Wait { .. });
            }
        };
        self.files.may_tell(caller, call)
    }

    /// Fails if another process has changed one of these pages since the job read it. A child may have,
    /// if the job has read no newer page: all are read afresh before it hears from that child.
    /// No change of the job's is half done.
    fn check_read_pages(&self, id: FileId, bytes: Range<u64>) -> Result<()> {
        let mapped = &self.files.mapped;
        if let Some(file) = mapped.reader(id).filter(|_| mapped.read_pages.has_any(id))
            && let Some(since) = mapped.doubted_since(id)
            && (mapped.may_be_mixed(id) || !self.has_had_descendant_since(since))
            && let Some(at) = mapped.read_pages.find_changed(id, &file, bytes)
        {
            bail!(changed_under_job(&file, at));
        }
        Ok(())
    }

    /// For when the program has ended.
    pub(crate) fn check_copies(&self) -> Result<()> {
        self.files
            .mapped
            .all()
            .0
            .into_keys()
            .try_for_each(|id| self.check_read_pages(id, WHOLE_FILE))
    }
}

impl Request<'_> {
    /// A page of the file is about to be read for a mapping that can be stored to.
    pub(super) fn will_hold_stores(&self, id: FileId, file: &Description) -> Outcome<()> {
        let unsaved = &self.files.mapped.unsaved;
        if unsaved.lock().contains_key(&id) {
            return Ok(());
        }
        self.exclude(Scope::Writes)?;
        unsaved.lock().insert(id, is_memory_file(file));
        Ok(())
    }

    pub fn note_saved(&self, has_saved: bool) -> Outcome {
        let (mut threads, thread) = (self.files.mapped.have_saved.lock(), self.caller.thread);
        let _ = if has_saved { threads.insert(thread) } else { threads.remove(&thread) };
        Ok(DONE)
    }

    /// The job is done with its copies of these pages. The caller has its turn.
    pub fn forget_pages(&self, id: FileId, bytes: Range<u64>) -> Outcome {
        let mapped = &self.files.mapped;
        self.job.check_read_pages(id, bytes.clone()).map_err(|why| self.halt(&why.to_string()))?;
        mapped.read_pages.forget(id, bytes.clone());
        mapped.baselines.lock().forget(id, bytes);
        Ok(DONE)
    }

    /// No node has a page of the file's shared mappings, and no thread runs.
    pub fn note_dropped(&self, id: FileId) -> Outcome {
        let mapped = &self.files.mapped;
        self.forget_pages(id, WHOLE_FILE)?;
        mapped.note_stores_dropped(id);
        mapped.note_afresh(id);
        Ok(DONE)
    }

    pub fn halt(&self, why: &str) -> Stop {
        self.job.events.halt(why);
        self.job.has_halted.store(true, Relaxed);
        tessellate_linux::Errno::EIO.into()
    }
}
