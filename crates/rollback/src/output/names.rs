//! The names of the files that have been written for the job, and that no tracker knows of.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;

use anyhow::{Context, Result};
use rustix::fs::{FileType, OFlags, fstat};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tessellate_hostfs::{Location, disk, reopen_as_owner};
use tessellate_sys::descriptor::take_write_error;

use super::Output;
use super::singly::within;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Names {
    /// Some may lead nowhere by now.
    all: BTreeSet<Location>,
    /// A child has run that we could not follow.
    pub is_incomplete: bool,
    len_after_pruning: usize,
}

impl Names {
    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Location> {
        self.all.iter()
    }

    pub fn add(&mut self, name: Location) {
        if !name.is_kernels() {
            self.all.insert(name);
        }
    }

    pub fn remove(&mut self, name: &Location) {
        self.all.remove(name);
    }

    /// A child does not say which of its files it has deleted. None may be running.
    pub fn prune(&mut self) {
        if self.all.len() > 2 * self.len_after_pruning {
            self.all.retain(|name| !matches!(name.find(), Ok(None)));
            self.len_after_pruning = self.all.len();
        }
    }

    /// For a rename or a link. The old names stay.
    pub fn add_alias(&mut self, from: &Location, to: &Location) {
        let new = Vec::from_iter(within(&self.all, from).map(|name| name.moved(from, to)));
        self.all.extend(new);
    }

    /// Fails if a write to any has. If their file systems `are_synced`, it only asks.
    pub fn sync(&self, are_synced: bool) -> Result<()> {
        self.visit(|_, file| match are_synced {
            true => {
                take_write_error(file.as_fd()).or_else(|error| match disk::is_lost_write(&error) {
                    true => Err(error),
                    false => Ok(()),
                })
            }
            false => disk::sync(file),
        })
    }

    /// All but those that are `known`.
    pub fn describe(&self, known: &[Output]) -> Result<Vec<Output>> {
        let known = BTreeSet::from_iter(known.iter().map(|it| &it.name));
        let (standard_output, mut outputs) = (Location::of(io::stdout()), Vec::new());
        self.visit(|name, file| {
            if !known.contains(name) {
                let is_given = standard_output.as_ref() == Some(name);
                outputs.push(Output::of(name.clone(), is_given, file)?);
            }
            Ok(())
        })?;
        Ok(outputs)
    }

    fn visit(&self, mut visit: impl FnMut(&Location, &File) -> io::Result<()>) -> Result<()> {
        for name in &self.all {
            let visited = match open(name) {
                Ok(Some(file)) => visit(name, &file),
                Ok(None) | Err(Errno::ACCESS | Errno::PERM | Errno::STALE) => Ok(()),
                Err(errno) => Err(errno.into()),
            };
            visited.with_context(|| format!("cannot write {}", name.display()))?;
        }
        Ok(())
    }
}

/// `None` unless it is a regular file.
fn open(name: &Location) -> rustix::io::Result<Option<File>> {
    let Some(found) = name.find()? else { return Ok(None) };
    let is_file = FileType::from_raw_mode(fstat(&found)?.st_mode).is_file();
    is_file.then(|| reopen_as_owner(&found, OFlags::RDONLY).map(File::from)).transpose()
}
