//! The pages that the job has read through shared mappings that cannot be stored to, by their hashes.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::Range;

use parking_lot::{Mutex, RwLock};
use tessellate_linux::calls::Position;
use tessellate_types::{FileId, PAGE_SIZE};
use twox_hash::XxHash3_64;

use super::baselines::{PAGE, padded};
use crate::files::Description;
use crate::files::read::read_once;
use crate::files::request::Outcome;

const PAGES_PER_GROUP: usize = 64;
const GROUP: u64 = PAGES_PER_GROUP as u64 * PAGE_SIZE;

type Hashes = [Option<NonZeroU64>; PAGES_PER_GROUP];

#[derive(Default)]
pub struct ReadPages {
    /// By the offset at which each starts.
    groups: Mutex<BTreeMap<(FileId, u64), Box<Hashes>>>,
    /// Shared from a read until it has been noted, so that none is noted after it was forgotten.
    reading: RwLock<()>,
}

impl ReadPages {
    /// A page that is read twice keeps its first hash, since some node may still have that content.
    pub fn read(&self, id: FileId, file: &Description, offset: u64, len: u64) -> Outcome<Vec<u8>> {
        let _reading = self.reading.read();
        let bytes = read_once(file, Position::At(offset), len as usize)?;
        let hashes = Vec::from_iter(bytes.chunks(PAGE).map(hash));
        let mut groups = self.groups.lock();
        for (hash, at) in hashes.into_iter().zip((offset..).step_by(PAGE)) {
            let group = groups.entry((id, at - at % GROUP));
            let group = group.or_insert_with(|| [None; PAGES_PER_GROUP].into());
            group[(at % GROUP / PAGE_SIZE) as usize].get_or_insert(hash);
        }
        Ok(bytes)
    }

    pub fn has_any(&self, id: FileId) -> bool {
        self.first_group(id, 0..u64::MAX).is_some()
    }

    /// The offset of a page among these bytes that the file no longer has as it was read.
    pub fn find_changed(&self, id: FileId, file: &Description, bytes: Range<u64>) -> Option<u64> {
        let mut next = bytes.start - bytes.start % GROUP;
        while let Some((start, hashes)) = self.first_group(id, next..bytes.end) {
            let now = read_once(file, Position::At(start), GROUP as usize).unwrap_or_default();
            let mut pages = now.chunks(PAGE);
            for (old, at) in hashes.into_iter().zip((start..).step_by(PAGE)) {
                let page = pages.next();
                if old.is_some() && bytes.contains(&at) && old != page.map(hash) {
                    return Some(at);
                }
            }
            next = start + GROUP;
        }
        None
    }

    /// For the pages that these bytes lie in.
    pub fn forget(&self, id: FileId, bytes: Range<u64>) {
        if bytes.is_empty() {
            return;
        }
        let _reading = self.reading.write();
        let keys = (id, bytes.start - bytes.start % GROUP)..(id, bytes.end);
        let mut groups = self.groups.lock();
        let emptied = groups.extract_if(keys, |&(_, start), hashes| {
            let pages = hashes.iter_mut().zip((start..).step_by(PAGE));
            let gone = pages.filter(|&(_, at)| at < bytes.end && bytes.start < at + PAGE_SIZE);
            gone.for_each(|(hash, _)| *hash = None);
            hashes.iter().all(Option::is_none)
        });
        emptied.for_each(drop);
    }

    pub fn retain(&self, is_kept: impl Fn(&FileId) -> bool) {
        self.groups.lock().retain(|(id, _), _| is_kept(id));
    }

    fn first_group(&self, id: FileId, starts: Range<u64>) -> Option<(u64, Hashes)> {
        let groups = self.groups.lock();
        let (&(file, start), hashes) = groups.range((id, starts.start)..).next()?;
        (file == id && start < starts.end).then_some((start, **hashes))
    }
}

fn hash(page: &[u8]) -> NonZeroU64 {
    NonZeroU64::new(XxHash3_64::oneshot(&padded(page))).unwrap_or(NonZeroU64::MIN)
}
