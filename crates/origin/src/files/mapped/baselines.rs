//! Tells which bytes of a shared mapping the program has changed, so that only those reach its file.
//!
//! A page's *baseline* is what it held when it was last filled or saved. To compare it with the file
//! instead would take other processes' writes for the program's stores, and undo them.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessellate_linux::calls::{CHUNK, Occasion};
use tessellate_types::{FileId, PAGE_SIZE};

pub const PAGE: usize = PAGE_SIZE as usize;
/// 8 MiB, which every checkpoint holds. Further pages are known only by their hashes.
const MOST_COPIES: usize = 2048;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Baselines {
    /// By position in the file, and then in order of reading. A page that another process changed
    /// between two reads has both, since we cannot know which of them the guest kept.
    pages: BTreeMap<(FileId, u64, u32), Content>,
    copies: usize,
    /// The pages in which the job's latest change to a file begins and ends. They are kept whole, since
    /// a hash cannot vouch for the part that the change leaves alone.
    #[serde(skip)]
    edges: Vec<(FileId, u64)>,
    /// What the pages between those held, if they have only hashes, since a write can be cut short in any.
    #[serde(skip)]
    between: BTreeMap<(FileId, u64), [u8; PAGE]>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Content {
    Repeated(u8),
    Copy(Box<[u8]>),
    Hash([u8; 16]),
}

/// Another process has changed a page that the program holds.
#[derive(Debug, PartialEq)]
pub struct Conflict;

impl Baselines {
    /// A mapping is about to be filled with these bytes.
    pub fn note_read(&mut self, file: FileId, offset: u64, bytes: &[u8]) {
        for (page, at) in bytes.chunks(PAGE).zip((offset..).step_by(PAGE)) {
            let page = padded(page);
            if !self.of(file, at).any(|it| it.is(&page)) {
                self.add(file, at, &page);
            }
        }
    }

    /// The program's changes to the page `ours` are in the file.
    pub fn note_saved(&mut self, file: FileId, at: u64, ours: &[u8]) {
        self.forget(file, at..at + 1);
        self.add(file, at, &padded(ours));
    }

    /// One of the job's calls is about to change these bytes. `read` gives a page of the file.
    pub fn will_patch(&mut self, file: FileId, bytes: &Range<u64>, read: impl Fn(u64) -> Vec<u8>) {
        let edges = [bytes.start, bytes.end].map(|at| (file, at - at % PAGE_SIZE));
        self.edges = edges.into();
        for (file, at) in edges {
            if self.of(file, at).any(|it| matches!(it, Content::Hash(_)))
                && let page = read(at)
                && self.agree_with(file, at, &page)
            {
                self.note_saved(file, at, &page);
            }
        }
        // If a write gets further, the mapping is given all that the file then has, by whole pages.
        let end = bytes.end.min(bytes.start.saturating_add(CHUNK));
        let between = self.pages.range((file, bytes.start, 0)..(file, end, 0));
        let hashed = between.filter(|(_, it)| matches!(it, Content::Hash(_)));
        self.between = hashed.map(|(&(_, at, _), _)| ((file, at), padded(&read(at)))).collect();
    }

    /// Whether the file, which has `theirs`, is as each copy of that page was.
    pub fn agree_with(&self, file: FileId, at: u64, theirs: &[u8]) -> bool {
        self.of(file, at).all(|it| it.is(&padded(theirs)))
    }

    pub fn are_few(&self) -> bool {
        self.pages.len() <= MOST_COPIES
    }

    pub fn first_page(&self, file: FileId, from: u64) -> Option<u64> {
        self.pages.range((file, from, 0)..(file, u64::MAX, 0)).next().map(|(key, _)| key.1)
    }

    /// The parts of the page `ours` that must be written over `theirs`, which is what the file has.
    pub fn changes(
        &self,
        (file, at): (FileId, u64),
        ours: &[u8],
        theirs: &[u8],
        occasion: &Occasion,
    ) -> Result<Vec<Range<usize>>, Conflict> {
        let (is_as_left, is_patched) = match occasion.within(at..at + ours.len() as u64) {
            Occasion::Plain => (self.agree_with(file, at, theirs), false),
            Occasion::AfterPatch { start, bytes } => {
                let patch = (start - at) as usize..(start - at) as usize + bytes.len();
                let has_patch = theirs[patch.clone()] == bytes[..];
                (has_patch && self.agree_around(file, at, theirs, patch), !bytes.is_empty())
            }
        };
        if !is_as_left {
            return Err(Conflict);
        }
        if ours == theirs {
            return Ok(Vec::new());
        }
        let runs = differences(ours, theirs);
        Ok(if is_patched { runs } else { Vec::from_iter(hull(&runs)) })
    }

    /// As [`Self::agree_with`], for the bytes outside `patch`.
    fn agree_around(&self, file: FileId, at: u64, theirs: &[u8], patch: Range<usize>) -> bool {
        let agrees = |old: &[u8]| {
            old.starts_with(&theirs[..patch.start])
                && old[patch.end..].starts_with(&theirs[patch.end..])
        };
        self.of(file, at).all(|it| match it {
            Content::Repeated(byte) => agrees(&[*byte; PAGE]),
            Content::Copy(old) => agrees(old),
            Content::Hash(_) => {
                let before = self.between.get(&(file, at)).filter(|page| it.is(page));
                patch.len() == theirs.len()
                    || it.is(&padded(theirs))
                    || before.is_some_and(|page| agrees(page))
            }
        })
    }

    /// For the pages that start among these bytes.
    pub fn forget(&mut self, file: FileId, bytes: Range<u64>) {
        let gone = self.pages.extract_if((file, bytes.start, 0)..(file, bytes.end, 0), |_, _| true);
        self.copies -= gone.filter(|(_, it)| matches!(it, Content::Copy(_))).count();
    }

    fn of(&self, file: FileId, at: u64) -> impl Iterator<Item = &Content> {
        self.pages.range((file, at, 0)..(file, at + 1, 0)).map(|(_, content)| content)
    }

    fn add(&mut self, file: FileId, at: u64, page: &[u8; PAGE]) {
        let content = if *page == [page[0]; PAGE] {
            Content::Repeated(page[0])
        } else if self.copies < MOST_COPIES || self.edges.contains(&(file, at)) {
            self.copies += 1;
            Content::Copy(page[..].into())
        } else {
            Content::Hash(hash(page))
        };
        let earlier = self.of(file, at).count() as u32;
        self.pages.insert((file, at, earlier), content);
    }
}

impl Content {
    fn is(&self, page: &[u8; PAGE]) -> bool {
        match self {
            Content::Repeated(byte) => *page == [*byte; PAGE],
            Content::Copy(bytes) => bytes[..] == page[..],
            Content::Hash(known) => *known == hash(page),
        }
    }
}

/// A mapping shows zeroes beyond the end of its file.
pub fn padded(bytes: &[u8]) -> [u8; PAGE] {
    let mut page = [0; PAGE];
    page[..bytes.len()].copy_from_slice(bytes);
    page
}

fn hash(page: &[u8]) -> [u8; 16] {
    *blake3::hash(page).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// From the first of these runs to the last.
pub fn hull(runs: &[Range<usize>]) -> Option<Range<usize>> {
    Some(runs.first()?.start..runs.last()?.end)
}

fn differences(new: &[u8], old: &[u8]) -> Vec<Range<usize>> {
    let mut runs: Vec<Range<usize>> = Vec::new();
    for (at, _) in new.iter().zip(old).enumerate().filter(|(_, (new, old))| new != old) {
        match runs.last_mut() {
            Some(run) if run.end == at => run.end += 1,
            _ => runs.push(at..at + 1),
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: FileId = FileId(0);

    /// What the file holds after a save of the page that was read as `abcd`.
    fn saved(baselines: &Baselines, ours: &[u8], theirs: &[u8]) -> Result<Vec<u8>, Conflict> {
        let mut file = theirs.to_vec();
        for run in baselines.changes((FILE, 0), ours, theirs, &Occasion::Plain)? {
            file[run.clone()].copy_from_slice(&ours[run]);
        }
        Ok(file)
    }

    #[test]
    fn a_page_that_another_process_has_changed_is_a_conflict() {
        for copies in [0, MOST_COPIES] {
            let mut baselines = Baselines { copies, ..Baselines::default() };
            baselines.note_read(FILE, 0, b"abcd");
            assert_eq!(saved(&baselines, b"1bc2", b"abcd").unwrap(), b"1bc2");
            for ours in [b"abcd", b"1bc2", b"aXcd"] {
                assert_eq!(saved(&baselines, ours, b"aXcd"), Err(Conflict));
            }
            baselines.note_saved(FILE, 0, b"1bc2");
            assert_eq!(saved(&baselines, b"abcd", b"1bc2").unwrap(), b"abcd");
        }
    }

    /// The page was read as `abcd`, and the job has written `PP` into it.
    fn patched(copies: usize) -> (Baselines, Occasion) {
        let mut baselines = Baselines { copies, ..Baselines::default() };
        baselines.note_read(FILE, 0, b"abcd");
        baselines.will_patch(FILE, &(1..3), |_| b"abcd".to_vec());
        (baselines, Occasion::AfterPatch { start: 1, bytes: b"PP".to_vec().into() })
    }

    #[test]
    fn the_page_in_which_a_write_is_cut_short_is_compared() {
        let mut baselines = Baselines { copies: MOST_COPIES, ..Baselines::default() };
        baselines.note_read(FILE, PAGE_SIZE, b"abcd");
        baselines.will_patch(FILE, &(0..3 * PAGE_SIZE), |_| b"abcd".to_vec());
        let occasion = Occasion::AfterPatch { start: PAGE_SIZE, bytes: b"PP".to_vec().into() };
        let changes = |theirs| baselines.changes((FILE, PAGE_SIZE), b"PPcd", theirs, &occasion);
        assert_eq!(changes(b"PPcd"), Ok(Vec::new()));
        assert_eq!(changes(b"PPcX"), Err(Conflict));
    }

    #[test]
    fn a_store_over_a_patch_is_the_programs_own() {
        for (baselines, occasion) in [0, MOST_COPIES].map(patched) {
            assert_eq!(baselines.changes((FILE, 0), b"aPPd", b"aPPd", &occasion), Ok(Vec::new()));
            for ours in [b"abcd", b"a1cd", b"1PP2"] {
                let mut file = *b"aPPd";
                for run in baselines.changes((FILE, 0), ours, b"aPPd", &occasion).unwrap() {
                    file[run.clone()].copy_from_slice(&ours[run]);
                }
                assert_eq!(&file, ours);
            }
        }
    }

    #[test]
    fn anothers_change_over_or_beside_a_patch_is_a_conflict() {
        for (baselines, occasion) in [0, MOST_COPIES].map(patched) {
            for theirs in [b"aXXd", b"XPPd", b"aPPX"] {
                for ours in [b"aPPd", b"1PP2", theirs] {
                    assert_eq!(
                        baselines.changes((FILE, 0), ours, theirs, &occasion),
                        Err(Conflict)
                    );
                }
            }
        }
    }
}
