//! Tells which bytes of a shared mapping the program has changed, so that only those reach its file.
//!
//! A page's *baseline* is what it held when it was last filled or saved. To compare it with the file
//! instead would take other processes' writes for the program's stores, and undo them.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessellate_linux::calls::Occasion;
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
        if *occasion == Occasion::Plain && !self.agree_with(file, at, theirs) {
            return Err(Conflict);
        }
        let known = Vec::from_iter(self.of(file, at));
        let is_known = |page: &[u8]| known.iter().any(|it| it.is(&padded(page)));
        // What another process has written over a patch is not for the program's copy to undo.
        let (mut theirs, mut patched) = (theirs.to_vec(), 0..0);
        if let Occasion::AfterPatch { start, bytes } = occasion.within(at..at + ours.len() as u64) {
            patched = (start - at) as usize..(start - at) as usize + bytes.len();
            theirs[patched.clone()].copy_from_slice(&bytes);
        }
        let theirs = &theirs[..];
        if ours == theirs {
            return Ok(Vec::new());
        }
        if is_known(ours) {
            let runs = differences(&ours[patched.clone()], &theirs[patched.clone()]).into_iter();
            return Ok(runs.map(|it| patched.start + it.start..patched.start + it.end).collect());
        }
        let merge_with = |old: &[u8]| {
            let mut old = padded(old);
            old[patched.clone()].copy_from_slice(&theirs[patched.clone()]);
            merge(&old, ours, theirs)
        };
        let all = || {
            let runs = differences(ours, theirs);
            let whole = runs.first().zip(runs.last()).map(|(first, last)| first.start..last.end);
            if patched.is_empty() { Vec::from_iter(whole) } else { runs }
        };
        match known[..] {
            _ if known.is_empty() || is_known(theirs) => Ok(all()),
            [Content::Repeated(byte)] => merge_with(&[*byte; PAGE]),
            [Content::Copy(old)] => merge_with(old),
            _ => Ok(all()),
        }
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
        } else if self.copies < MOST_COPIES {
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

/// A store of the old value cannot be seen. So if both sides have written to the same bytes, nobody
/// can say whether the program also stored over those that only the other has changed.
fn merge(old: &[u8], ours: &[u8], theirs: &[u8]) -> Result<Vec<Range<usize>>, Conflict> {
    let mut changed_there =
        (0..ours.len()).filter(|&at| ![old[at], ours[at]].contains(&theirs[at]));
    let is_changed_here = |at: usize| ours[at] != old[at];
    if changed_there.clone().any(is_changed_here) && !changed_there.all(is_changed_here) {
        return Err(Conflict);
    }
    Ok(differences(ours, old))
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

    #[test]
    fn a_store_over_a_patch_is_the_programs_own() {
        let mut baselines = Baselines::default();
        baselines.note_read(FILE, 0, b"abcd");
        let occasion = Occasion::AfterPatch { start: 1, bytes: b"PP".to_vec().into() };
        for (ours, expected) in [(b"abcd", b"abcX"), (b"a1cd", b"a1cX")] {
            let mut file = *b"aPPX";
            for run in baselines.changes((FILE, 0), ours, b"aPPX", &occasion).unwrap() {
                file[run.clone()].copy_from_slice(&ours[run]);
            }
            assert_eq!(&file, expected);
        }
    }

    #[test]
    fn what_another_process_writes_over_a_patch_stays() {
        for copies in [0, MOST_COPIES] {
            let mut baselines = Baselines { copies, ..Baselines::default() };
            baselines.note_read(FILE, 0, b"abcd");
            let occasion = Occasion::AfterPatch { start: 1, bytes: b"PP".to_vec().into() };
            assert_eq!(baselines.changes((FILE, 0), b"aPPd", b"aXXd", &occasion), Ok(Vec::new()));
        }
    }
}
