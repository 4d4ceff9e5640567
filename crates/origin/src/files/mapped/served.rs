//! A library is not watched, so the job keeps the pages that it has read. If another process has
//! changed those since, the job halts rather than mix them with a page of the new content.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tessellate_linux::calls::Position;
use tessellate_types::FileId;

use super::MappedFiles;
use super::program::{Stamp, stamp_of};
use crate::files::Description;
use crate::files::read::read_once;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Served {
    /// The hash of what was read, by its offset and length.
    pieces: BTreeMap<(u64, usize), [u8; 32]>,
    /// As of when the file last held all of those. To touch a library is allowed.
    #[serde(skip)]
    stamp: Option<Stamp>,
    /// The job changes it, and keeps its own mappings up to date.
    is_jobs: bool,
}

impl Served {
    fn is_still_in(&mut self, file: &Description) -> bool {
        let Some(stamp) = stamp_of(file).filter(|&it| Some(it) != self.stamp) else { return true };
        let is_same = self.pieces.iter().all(|(&(offset, len), hash)| {
            read_once(file, Position::At(offset), len).is_ok_and(|it| blake3::hash(&it) == *hash)
        });
        self.stamp = is_same.then_some(stamp);
        is_same
    }
}

impl MappedFiles {
    /// Fails if the file no longer holds all that has been read from it, these bytes included.
    pub fn note_served(&self, id: FileId, offset: u64, bytes: &[u8]) -> Result<()> {
        let Some(file) = self.get(id).filter(|it| !it.was_shared) else { return Ok(()) };
        let (hash, mut all) = (blake3::hash(bytes).into(), self.served.lock());
        let Some(served) = all.get_mut(&id).filter(|it| !it.is_jobs) else { return Ok(()) };
        served.pieces.entry((offset, bytes.len())).or_insert(hash);
        ensure!(
            served.is_still_in(&file.reader),
            "{} has been overwritten while the job has it mapped: put the old one back",
            file.reader.path().unwrap_or_default().escape_ascii()
        );
        Ok(())
    }

    /// The file is about to be mapped. It may have been closed, rewritten and opened again.
    pub(super) fn start_serving(&self, id: FileId) {
        let Some(file) = self.reader(id) else { return };
        let mut all = self.served.lock();
        let served = all.entry(id).or_default();
        if !served.is_still_in(&file) {
            served.pieces.clear();
        }
    }

    pub(super) fn note_own_change(&self, id: FileId) {
        self.served.lock().entry(id).and_modify(|it| it.is_jobs = true);
    }
}
