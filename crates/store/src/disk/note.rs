//! What a daemon leaves for the next one at its address.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::net::SocketAddr;
use std::path::PathBuf;

use tessellate_sys::ours;

use super::Directory;

pub struct Note {
    directory: Directory,
    path: PathBuf,
}

impl Note {
    pub(crate) fn new(directory: Directory, address: SocketAddr) -> Note {
        Note { path: directory.0.join(format!("note-{address}")), directory }
    }

    pub fn read(&self) -> io::Result<Vec<u8>> {
        ours::read(&self.path)
    }

    pub fn write(&self, bytes: &[u8]) -> io::Result<()> {
        let mut draft = self.directory.draft()?;
        draft.write_all(bytes)?;
        draft.as_file().sync_all()?;
        draft.persist(&self.path)?;
        File::open(&self.directory.0)?.sync_all()
    }

    pub fn remove(&self) -> io::Result<()> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }
}
