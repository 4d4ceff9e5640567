//! Bytes that only this launcher needs. The last few are in memory, and the rest on the job's disk.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tessellate_rollback::can_grow;

const MOST_IN_MEMORY: usize = 1 << 20;

#[derive(Default)]
pub struct Scratch {
    pub directory: PathBuf,
    file: Option<File>,
    on_disk: u64,
    tail: Vec<u8>,
}

impl Scratch {
    pub fn new(directory: &Path) -> Scratch {
        Scratch { directory: directory.into(), ..Scratch::default() }
    }

    pub fn end(&self) -> u64 {
        self.on_disk + self.tail.len() as u64
    }

    pub fn add(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.tail.len() >= MOST_IN_MEMORY {
            let end = self.end();
            let file = match &self.file {
                Some(file) => file,
                None => self.file.insert(tempfile::tempfile_in(&self.directory)?),
            };
            if !can_grow(file, end)? {
                return Err(ErrorKind::StorageFull.into());
            }
            file.write_all_at(&self.tail, self.on_disk)?;
            (self.on_disk, self.tail) = (end, Vec::new());
        }
        self.tail.extend(bytes);
        Ok(())
    }

    pub fn read(&self, at: u64, buffer: &mut [u8]) -> io::Result<()> {
        let len = self.on_disk.saturating_sub(at).min(buffer.len() as u64);
        let (early, late) = buffer.split_at_mut(len as usize);
        self.file.iter().try_for_each(|it| it.read_exact_at(early, at))?;
        late.copy_from_slice(&self.tail[at.saturating_sub(self.on_disk) as usize..][..late.len()]);
        Ok(())
    }

    /// Within the bytes of one `add`.
    pub fn overwrite(&mut self, at: u64, bytes: &[u8]) -> io::Result<()> {
        let Some(at) = at.checked_sub(self.on_disk) else {
            return self.file.iter().try_for_each(|it| it.write_all_at(bytes, at));
        };
        self.tail[at as usize..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }
}
