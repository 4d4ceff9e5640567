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
    Some(examine(directory)? != Finding::Copy)
}

/// Whether it [`fits`], but would in a copy of hard links too, and there is one.
pub fn is_ambiguous(directory: &Path) -> bool {
    examine(directory) == Some(Finding::Either)
}

#[derive(PartialEq)]
enum Finding {
    Original,
    Copy,
    Either,
}

fn examine(directory: &Path) -> Option<Finding> {
    // Through one descriptor, since a launcher that was only paused may be renewing it.
    let file = tessellate_sys::ours::open(&directory.join(NAME)).ok()?;
    let facts = file.metadata().ok()?;
    let text = io::read_to_string(file).ok()?;
    let sealed: Vec<u128> = text.split(' ').map(|it| it.parse().ok()).collect::<Option<_>>()?;
    Some(judge(
        sealed.split_first_chunk()?,
        (identity(&facts), facts.nlink()),
        identity(&directory.metadata().ok()?),
    ))
}

fn judge(
    (&[sealed_inode, sealed_born], sealed_place): (&[u128; 2], &[u128]),
    ((inode, born), links): ((u64, u128), u64),
    (place, place_born): (u64, u128),
) -> Finding {
    // One machine's kernel may give times of birth where another's does not.
    let differ = |a: u128, b: u128| (a.min(b) > 0).then_some(a != b);
    let has_moved = match *sealed_place {
        _ if sealed_inode != inode.into() || differ(born, sealed_born) == Some(true) => true,
        // In an overlay, a directory's number does not last.
        [number, born, ..] => differ(born, place_born).unwrap_or(number != place.into()),
        // Before format 4 it named no directory. But the original is older than its seal.
        _ if links == 1 => false,
        _ if differ(born, place_born) == Some(true) => place_born > born,
        _ => return Finding::Either,
    };
    if has_moved { Finding::Copy } else { Finding::Original }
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

#[test]
fn an_old_seal_with_two_links_proves_only_what_the_times_of_birth_do() {
    let find =
        |born, links, place_born| judge((&[7, born], &[]), ((7, born), links), (3, place_born));
    assert!(find(20, 2, 10) == Finding::Original && find(20, 2, 30) == Finding::Copy);
    assert!(find(0, 2, 0) == Finding::Either && find(20, 2, 20) == Finding::Either);
    assert!(find(0, 1, 0) == Finding::Original);
}
