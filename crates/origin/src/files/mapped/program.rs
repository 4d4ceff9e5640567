//! Linux refuses to write to a running program, but nothing refuses that here. So once its content has
//! changed, the job halts rather than read a page of it, or make a checkpoint that would rely on it.

use std::path::Path;

use anyhow::{Result, ensure};
use rustix::fs::{fstat, stat};
use rustix::io::{pread, retry_on_intr};
use tessellate_hostfs::Inode;
use tessellate_types::FileId;

use super::{MappedFiles, is_code};
use crate::files::{Description, Files};

pub struct Program {
    id: FileId,
    /// As of when it last had that hash. To touch a running program is allowed.
    stamp: Stamp,
    hash: blake3::Hash,
}

pub type Stamp = (i64, [(i64, u64); 2]);

pub fn stamp_of(file: &Description) -> Option<Stamp> {
    let it = fstat(file).ok()?;
    Some((it.st_size, [(it.st_mtime, it.st_mtime_nsec), (it.st_ctime, it.st_ctime_nsec)]))
}

fn hash_of(file: &Description) -> Option<blake3::Hash> {
    let (mut hasher, mut bytes) = (blake3::Hasher::new(), vec![0; 64 << 10]);
    loop {
        match retry_on_intr(|| pread(file, &mut bytes[..], hasher.count())).ok()? {
            0 => return Some(hasher.finalize()),
            count => hasher.update(&bytes[..count]),
        };
    }
}

impl Files {
    /// The program has been loaded or restored. A script may be written, even if it is mapped.
    pub fn note_program(&self, path: &Path) {
        let id_of = |inode| self.mapped.known.read().ids.get(&inode).copied();
        let id = stat(path).ok().and_then(|status| id_of(Inode::of(&status)));
        *self.mapped.program.lock() = id.and_then(|id| {
            let file = self.mapped.reader(id).filter(|it| is_code(it))?;
            Some(Program { id, stamp: stamp_of(&file)?, hash: hash_of(&file)? })
        });
    }
}

impl MappedFiles {
    /// Fails if this file is the program, and has been overwritten.
    pub fn check_if_program(&self, id: FileId) -> Result<()> {
        let Some(file) = self.reader(id) else { return Ok(()) };
        let mut program = self.program.lock();
        let Some(program) = program.as_mut().filter(|it| it.id == id) else { return Ok(()) };
        let Some(stamp) = stamp_of(&file).filter(|it| *it != program.stamp) else { return Ok(()) };
        ensure!(
            hash_of(&file) == Some(program.hash),
            "the running program {} has been overwritten: put the old one back",
            file.path().unwrap_or_default().escape_ascii()
        );
        program.stamp = stamp;
        Ok(())
    }
}
