//! What a job that has ended left behind. A later launcher repeats its status only if that is still there.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::fs::{FileType, SeekFrom, seek};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tessellate_hostfs::{Inode, Location};

use super::copies;
use crate::log::Fence;

const BLOCK: u64 = 1 << 20;
/// The job's record must stay small.
const MOST_RECORDED_BYTES: usize = 256 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Outputs {
    /// Those that the job was given open come first, and then the largest.
    listed: Vec<Output>,
    /// The job may have left others.
    is_incomplete: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Output {
    pub(super) name: Location,
    is_given: bool,
    pub(super) len: u64,
    hash: [u8; 16],
}

impl Output {
    pub fn of(name: Location, is_given: bool, file: &File) -> io::Result<Output> {
        let len = file.metadata()?.len();
        Ok(Output { name, is_given, len, hash: hash(file, len)? })
    }

    /// For a launcher that stands in for one which was given that file.
    pub fn note_given(&mut self, name: &Path) {
        self.is_given |= *self.name == *name;
    }

    /// It may have grown, since a log is appended to by others too.
    fn check(&self) -> Result<()> {
        let is_whole = match File::open(&*self.name) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                self.name.metadata().is_ok_and(|it| it.len() >= self.len)
            }
            file => file.is_ok_and(|file| self.is_in(&file)),
        };
        ensure!(is_whole, "{} is no longer as the program left it", self.name.display());
        Ok(())
    }

    pub(super) fn is_in(&self, file: &File) -> bool {
        file.metadata().is_ok_and(|it| it.len() >= self.len)
            && hash(file, self.len).is_ok_and(|it| it == self.hash)
    }
}

impl Outputs {
    pub fn new(mut listed: Vec<Output>, is_incomplete: bool) -> Outputs {
        listed.sort_by_key(|it| (!it.is_given, std::cmp::Reverse(it.len)));
        Outputs { listed, is_incomplete }
    }

    /// As many as a record has room for.
    pub fn abridged(&self) -> Outputs {
        let mut bytes = 0;
        let fits = |output: &&Output| {
            bytes += output.name.as_os_str().len() + size_of::<Output>();
            bytes <= MOST_RECORDED_BYTES
        };
        let listed = Vec::from_iter(self.listed.iter().take_while(fits).cloned());
        Outputs { is_incomplete: self.is_incomplete || listed.len() < self.listed.len(), listed }
    }

    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    fn redirected(&self) -> impl Iterator<Item = &Output> {
        self.listed.iter().filter(|it| it.is_given && it.len > 0)
    }

    pub fn keep_copies(&self, fence: &Fence) {
        self.redirected().enumerate().for_each(|(index, it)| copies::keep(it, index, fence));
    }

    /// What the shell has just emptied is first filled again, if the undo directory has a copy.
    pub fn check(&self, undo_directory: Option<&Path>) -> Result<()> {
        tessellate_sys::revalidate_paths(self.listed.iter().map(|output| &*output.name));
        for output in self.redirected() {
            let refilled = undo_directory.map_or(Ok(()), |it| copies::refill(output, it));
            refilled.with_context(|| format!("putting {} back", output.name.display()))?;
        }
        self.listed.iter().try_for_each(Output::check)
    }

    /// An empty file for standard output would pass for the job's result, unless it is the job's own.
    /// `first` is the one that the job began with.
    pub fn check_standard_output(&self, first: Option<&Path>) -> Result<()> {
        let status = rustix::fs::fstat(io::stdout())?;
        let is_empty = FileType::from_raw_mode(status.st_mode).is_file() && status.st_size == 0;
        let mut own = self.listed.iter().map(|it| it.name.clone()).chain(first.map(Location::from));
        let real = Vec::from_iter(self.redirected().map(|it| it.name.display().to_string()));
        ensure!(
            !is_empty || real.is_empty() || own.any(|it| it.leads_to(Inode::of(&status))),
            "its output is in {}, and not in this command's: `tessellate status` only asks how it ended",
            real.join(" and ")
        );
        Ok(())
    }
}

/// Of its first `len` bytes.
fn hash(file: &File, len: u64) -> io::Result<[u8; 16]> {
    let mut hasher = blake3::Hasher::new();
    each_block(file, len, |at, block| {
        hasher.update(&(at + BLOCK).to_le_bytes()).update(block);
        Ok(())
    })?;
    Ok(*hasher.finalize().as_bytes().first_chunk().expect("a hash is longer"))
}

/// Holes are not read, so blocks of zeroes are left out.
pub(super) fn each_block(
    file: &File,
    len: u64,
    mut take: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let (mut bytes, mut at) = (vec![0; len.min(BLOCK) as usize], 0);
    while at < len {
        let block = &mut bytes[..BLOCK.min(len - at) as usize];
        match file.read_exact_at(block, at) {
            // Somebody has cut it short already.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
            read => read?,
        }
        at += BLOCK;
        if block.iter().any(|&byte| byte != 0) {
            take(at - BLOCK, block)?;
        } else {
            at = match seek(file, SeekFrom::Data(at)) {
                Ok(data) => at.max(data - data % BLOCK),
                Err(Errno::NXIO) => len,
                Err(_) => at,
            };
        }
    }
    Ok(())
}

#[test]
fn a_hole_is_as_good_as_zeroes_and_no_byte_is_passed_over() {
    let ([sparse, dense], len) = ([(); 2].map(|()| tempfile::tempfile().unwrap()), 5 * BLOCK + 7);
    dense.write_all_at(&vec![0; len as usize], 0).unwrap();
    sparse.set_len(len).unwrap();
    let mut seen = std::collections::BTreeSet::new();
    for at in [3 * BLOCK + 5, len - 1, BLOCK] {
        [&sparse, &dense].iter().for_each(|file| file.write_all_at(&[1], at).unwrap());
        assert_eq!(hash(&sparse, len).unwrap(), hash(&dense, len).unwrap());
        assert!(seen.insert(hash(&sparse, len).unwrap()));
    }
}
