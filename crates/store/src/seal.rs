//! Tells a directory from a copy of it, with no witness and no clock.
//!
//! The seal is a file that holds the inode number and time of birth of itself and of its directory, which
//! no copy keeps, even one of hard links. It is made anew as the directory moves on, so that a restore
//! which skips unchanged files replaces it too.

use std::fs::{self, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

pub const NAME: &str = "seal";
const DRAFT: &str = "seal.draft-";

pub fn renew(directory: &Path) -> io::Result<()> {
    let mut draft = tempfile::Builder::new().prefix(DRAFT).tempfile_in(directory)?;
    let (inode, born) = identity(&draft.as_file().metadata()?);
    let (place, place_born) = identity(&directory.metadata()?);
    write!(draft, "{inode} {born} {place} {place_born}")?;
    draft.as_file().sync_all()?;
    draft.persist(directory.join(NAME))?;
    Ok(())
}

pub fn is_broken(directory: &Path) -> bool {
    fits(directory) == Some(false)
}

/// `None` if it is missing or cannot be read, which shows nothing.
pub fn fits(directory: &Path) -> Option<bool> {
    // Through one descriptor, since a launcher that was only paused may be renewing it.
    let file = tessellate_sys::ours::open(&directory.join(NAME)).ok()?;
    let (inode, born) = identity(&file.metadata().ok()?);
    let text = io::read_to_string(file).ok()?;
    let sealed: Vec<u128> = text.split(' ').map(|it| it.parse().ok()).collect::<Option<_>>()?;
    let (&[sealed_inode, sealed_born], sealed_place) = sealed.split_first_chunk()?;
    // One machine's kernel may give times of birth where another's does not.
    let differ = |a: u128, b: u128| (a.min(b) > 0).then_some(a != b);
    let (place, place_born) = identity(&directory.metadata().ok()?);
    // Before format 4 it named no directory. In an overlay, a directory's number does not last.
    let has_moved = sealed_place
        .first_chunk()
        .is_some_and(|&[number, born]| differ(born, place_born).unwrap_or(number != place.into()));
    Some(!has_moved && sealed_inode == inode.into() && differ(born, sealed_born) != Some(true))
}

pub fn remove(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)?.flatten() {
        if entry.file_name().to_str().is_some_and(|name| name == NAME || name.starts_with(DRAFT)) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// The time is zero where it is not known.
fn identity(file: &Metadata) -> (u64, u128) {
    let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    (file.ino(), born.map_or(0, |it| it.as_nanos()))
}
