//! A copy of all that a pipe has been given, for a reader that starts again.
//!
//! It gets each byte as the spool forgets it, and is synced before a checkpoint that lacks the byte.
//! So with the checkpoint it makes up the whole output. One that cannot be kept whole is removed.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::Arc;

use anyhow::{Result, ensure};
use blake3::Hasher;
use tessellate_hostfs::{boot_id, examine};
use tessellate_rollback::{Fence, can_grow};

use crate::held::BLOCK;
use crate::spool::Spool;

pub const PREFIX: &str = "piped-";

pub struct Archive {
    pub file: Arc<File>,
    name: String,
    /// Of all that the spool has forgotten.
    hasher: Hasher,
}

#[derive(PartialEq)]
pub enum Lack {
    Missing,
    Damaged,
}

impl Archive {
    /// Only if it has the very bytes that come before `start`. Without `may_make`, no new one is begun.
    pub fn open(
        fence: &Fence,
        name: String,
        (start, hash): (u64, Option<[u8; 32]>),
        may_make: bool,
    ) -> Result<Result<Archive, Lack>> {
        let mut options = File::options();
        options.read(true).write(true).create(may_make && start == 0).mode(0o600);
        let mut archive = match options.open(fence.own(&name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Err(Lack::Missing)),
            file => Archive { file: file?.into(), name, hasher: Hasher::new() },
        };
        archive.hasher.update_reader((&*archive.file).take(start))?;
        if archive.hash_before(start).is_none_or(|it| hash.is_some_and(|hash| hash != it)) {
            archive.discard(fence)?;
            return Ok(Err(Lack::Damaged));
        }
        Ok(Ok(archive))
    }

    pub fn hash_before(&self, position: u64) -> Option<[u8; 32]> {
        (self.hasher.count() == position).then(|| self.hasher.finalize().into())
    }

    /// Takes what `spool` has before `end`.
    pub fn extend(&mut self, spool: &Spool, end: u64) -> Result<()> {
        ensure!(can_grow(&self.file, end)?, "it would take over half of the free room");
        for at in (spool.start()..end).step_by(BLOCK as usize) {
            let bytes = spool.read(at, BLOCK.min(end - at))?;
            self.file.write_all_at(&bytes, at)?;
            self.hasher.update(&bytes);
        }
        Ok(())
    }

    pub fn discard(&self, fence: &Fence) -> io::Result<()> {
        fs::remove_file(fence.own(&self.name))?;
        fence.sync_directory()
    }

    /// Notes that the output now goes to `pipe`, and says whether it never has before.
    pub fn meet(&self, fence: &Fence, pipe: &OwnedFd) -> Result<bool> {
        let it = examine(pipe)?;
        let (device, born) = ((it.stx_dev_major, it.stx_dev_minor), it.stx_btime);
        let identity = format!("{:?}", (boot_id(), device, it.stx_ino, born.tv_sec, born.tv_nsec));
        let name =
            format!("{}-to-{}", self.name, &blake3::hash(identity.as_bytes()).to_hex()[..32]);
        match File::create_new(fence.own(name)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
            made => Ok(made.map(|_| true)?),
        }
    }
}
