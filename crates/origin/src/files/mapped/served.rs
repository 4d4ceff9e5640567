//! A library is not watched, so the job keeps the pages that it has read. If another process has
//! changed those since, the job halts rather than mix them with a page of the new content.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tessellate_linux::calls::Position;
use tessellate_types::{FileId, Tid};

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
    /// A mapping has been put off for a sweep.
    #[serde(skip)]
    is_being_swept: bool,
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
        let Some(file) = self.get(id) else { return Ok(()) };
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

    /// Whether the file has been rewritten, so that it can be mapped again only if a sweep finds that
    /// the job is done with the old content. That is asked for once.
    pub(super) fn needs_sweep(&self, thread: Tid, file: &Description) -> bool {
        let Some(id) = self.known.read().ids.get(&file.inode).copied() else { return false };
        let Some(reader) = self.reader(id) else { return false };
        let needs_sweep = self.served.lock().get_mut(&id).is_some_and(|it| {
            it.is_being_swept = !it.is_being_swept && !it.is_jobs && !it.is_still_in(&reader);
            it.is_being_swept
        });
        if needs_sweep {
            self.known.write().latest.remove(&thread);
        }
        needs_sweep
    }

    /// An adopted program may hold any page of its libraries.
    pub fn note_all_served(&self) -> Result<()> {
        const PIECE: usize = 1 << 20;
        let all = Vec::from_iter(self.served.lock().keys().copied());
        for (id, file) in all.into_iter().filter_map(|id| Some((id, self.reader(id)?))) {
            for offset in (0..file.len()?).step_by(PIECE) {
                let bytes = read_once(&file, Position::At(offset), PIECE).unwrap_or_default();
                self.note_served(id, offset, &bytes)?;
            }
        }
        Ok(())
    }

    pub(super) fn note_own_change(&self, id: FileId) {
        self.served.lock().entry(id).and_modify(|it| it.is_jobs = true);
    }
}
