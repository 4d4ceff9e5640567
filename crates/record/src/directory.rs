//! The record as numbered files. It takes no lock, since a paused process would keep it.
//!
//! ```text
//! 17              version 17; the highest number is the record
//! 18.XXXXXX       someone's draft of version 18
//! pruned          says that an empty listing does not mean a new record
//! ```
//!
//! A writer syncs a draft and `link`s it to its number, which fails if the number is taken. That
//! alone would let a writer who slept take a number that had been pruned. So:
//!
//! - a writer makes its draft, *then* checks that it expects the newest version, then links;
//! - a pruner publishes, *then* lists, and removes outdated drafts before any version.
//!
//! A draft made before that listing is gone before its number is free, and cannot be linked. The
//! maker of a later draft finds the pruner's version, and does not try.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{self, Path, PathBuf};
use std::sync::Mutex;

use tempfile::NamedTempFile;
use tessellate_sys::ours;

use crate::{Entry, Error, Record, Version, seal};

const PRUNED: &str = "pruned";
const DRAFT_LETTERS: usize = 6;
const KEPT_VERSIONS: u64 = 8;
/// A read starts again only if that many versions came out while it ran.
const READ_ATTEMPTS: usize = 100;

/// Other files may be in it, unless their names are numbers. Only its owner can read it.
pub struct Directory {
    path: PathBuf,
    /// The last that we read or wrote. A record that is begun again here counts through the same numbers.
    seen: Mutex<Option<Entry>>,
}

/// A file, by the version that it is or hopes to be.
struct Listed {
    is_published: bool,
    version: Version,
    path: PathBuf,
}

impl Directory {
    /// The directory is made by the first swap.
    pub fn new(path: &Path) -> io::Result<Directory> {
        Ok(Directory { path: path::absolute(path)?, seen: Mutex::default() })
    }

    /// Removes the record's own files, the newest last, and the directory if that empties it.
    pub fn clear(&self) -> io::Result<()> {
        let mut files = self.list()?;
        files.sort_by_key(|file| (file.is_published, file.version));
        for path in [self.path.join(PRUNED)].iter().chain(files.iter().map(|file| &file.path)) {
            unless_missing(fs::remove_file(path))?;
        }
        let _ = fs::remove_dir(&self.path);
        Ok(())
    }

    fn path_of(&self, version: Version) -> PathBuf {
        self.path.join(version.0.to_string())
    }

    fn list(&self) -> io::Result<Vec<Listed>> {
        // It may have been made or replaced since we last looked.
        ours::check(&self.path)?;
        let mut files = Vec::new();
        for entry in unless_missing(fs::read_dir(&self.path))?.into_iter().flatten() {
            let path = entry?.path();
            let Some(number) = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok()) else {
                continue;
            };
            let (version, is_published) = (Version(number), path.extension().is_none());
            if path == self.path_of(version) || is_draft(&path) {
                files.push(Listed { is_published, version, path });
            }
        }
        Ok(files)
    }

    /// `None` if the listing missed every version, or they are lost.
    fn newest(&self) -> io::Result<Option<Version>> {
        let versions = self.list()?.into_iter().filter(|file| file.is_published);
        match versions.map(|file| file.version).max() {
            None if !self.path.join(PRUNED).try_exists()? => Ok(Some(Version::NONE)),
            newest => Ok(newest),
        }
    }

    fn create(&self) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.path)?;
        // Any of them may be new. One that we cannot read is not.
        let parents = self.path.ancestors().skip(1).map_while(|parent| File::open(parent).ok());
        parents.take(3).try_for_each(|parent| parent.sync_all())
    }

    /// Everything before the link.
    fn prepare(&self, expected: Version, sealed: &[u8]) -> Result<NamedTempFile, Error> {
        let prefix = format!("{}.", expected.next().0);
        let mut draft = tempfile::Builder::new()
            .prefix(&prefix)
            .rand_bytes(DRAFT_LETTERS)
            .tempfile_in(&self.path)?;
        draft.write_all(sealed)?;
        draft.as_file().sync_all()?;
        let is_expected = self.newest()? == Some(expected) && !self.is_replaced(expected);
        if is_expected { Ok(draft) } else { Err(Error::Conflict) }
    }

    /// Whether this version is sound, and not the one that we saw. A damaged one may be written over.
    fn is_replaced(&self, version: Version) -> bool {
        let seen = self.seen.lock().expect("a panic aborts").clone();
        let found = || seal::open(version, &fs::read(self.path_of(version)).ok()?).ok();
        seen.is_some_and(|seen| seen.version == version && found().is_some_and(|it| it != seen))
    }

    fn note(&self, entry: Entry) {
        *self.seen.lock().expect("a panic aborts") = Some(entry);
    }

    fn publish(&self, draft: NamedTempFile, version: Version, sealed: &[u8]) -> Result<(), Error> {
        let path = self.path_of(version);
        match fs::hard_link(&draft, &path) {
            Ok(()) => {}
            // NFS repeats a request whose reply was lost, and then finds the name taken.
            Err(_) if fs::read(&path).is_ok_and(|found| found == sealed) => {}
            Err(error)
                if matches!(error.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound) =>
            {
                return Err(Error::Conflict);
            }
            Err(error) => return Err(error.into()),
        }
        Ok(self.sync()?)
    }

    fn sync(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }

    /// Drafts first, then versions from the oldest, so a reader that finds an old version still
    /// there cannot have missed a newer one. It stops at the first failure.
    fn prune(&self, published: Version) -> io::Result<()> {
        let mut outdated = self.list()?;
        outdated.retain(|file| file.version.0 + KEPT_VERSIONS <= published.0);
        outdated.sort_by_key(|file| (file.is_published, file.version));
        if !outdated.is_empty() {
            File::options().create(true).append(true).mode(0o600).open(self.path.join(PRUNED))?;
        }
        outdated.iter().try_for_each(|file| unless_missing(fs::remove_file(&file.path)).map(drop))
    }
}

impl Record for Directory {
    fn read(&self) -> Result<Option<Entry>, Error> {
        for _ in 0..READ_ATTEMPTS {
            let Some(version) = self.newest()? else { continue };
            if version == Version::NONE {
                return Ok(None);
            }
            if let Some(sealed) = unless_missing(ours::read(&self.path_of(version)))? {
                // Its writer may not have got this far.
                self.sync()?;
                return seal::open(version, &sealed).inspect(|it| self.note(it.clone())).map(Some);
            }
        }
        Err(Error::Damaged)
    }

    fn swap(&self, expected: Version, bytes: &[u8]) -> Result<Version, Error> {
        if expected == Version::NONE {
            self.create()?;
        }
        let (version, sealed) = (expected.next(), seal::seal(expected.next(), bytes));
        self.publish(self.prepare(expected, &sealed)?, version, &sealed)?;
        self.note(Entry { version, bytes: bytes.into() });
        // The swap stands, and the next will prune.
        let _ = self.prune(version);
        Ok(version)
    }
}

/// One that cannot be read is taken for a draft, since missing one could let its writer in.
fn is_draft(path: &Path) -> bool {
    let mut start = Vec::new();
    let mut read = || File::open(path)?.take(seal::MAGIC.len() as u64).read_to_end(&mut start);
    path.extension().is_some_and(|it| it.len() == DRAFT_LETTERS)
        && (read().is_err() || seal::MAGIC.starts_with(&start) || start.iter().all(|&it| it == 0))
}

fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_that_slept_while_the_record_was_begun_again_is_refused() {
        let root = tempfile::tempdir().unwrap();
        let [sleeper, successor] = [(); 2].map(|()| Directory::new(root.path()).unwrap());
        let version = sleeper.swap(Version::NONE, b"the old job").unwrap();
        fs::remove_dir_all(root.path()).unwrap();
        assert_eq!(successor.swap(Version::NONE, b"the new job").unwrap(), version);
        assert!(matches!(sleeper.swap(version, b"the old job"), Err(Error::Conflict)));
        successor.swap(version, b"the new job").unwrap();
    }

    #[test]
    fn a_writer_that_slept_just_before_its_link_cannot_take_a_pruned_number() {
        let root = tempfile::tempdir().unwrap();
        let record = Directory::new(root.path()).unwrap();
        let sealed = seal::seal(Version(1), b"sleeper");
        let draft = record.prepare(Version::NONE, &sealed).unwrap();
        for expected in 0..=KEPT_VERSIONS {
            record.swap(Version(expected), b"successor").unwrap();
        }
        assert!(!record.path_of(Version(1)).exists());
        assert!(matches!(record.publish(draft, Version(1), &sealed), Err(Error::Conflict)));
    }
}
