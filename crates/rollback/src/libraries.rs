//! Copies of the libraries that the program has mapped, so that an update strands no checkpoint.
//!
//! A running program keeps the old library when a package manager replaces it. So does a stopped one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::os::fd::{AsFd, OwnedFd};

use anyhow::Result;
use rustix::fs::{MemfdFlags, fstat, memfd_create};
use rustix::io::{pread, retry_on_intr};
use serde::{Deserialize, Serialize};
use tessellate_hostfs::{Inode, Location, Time};
use tessellate_types::{Block, Segment};

use crate::bulk::{Sink, Source};

const BLOCK: usize = 1 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SavedLibraries(BTreeMap<Location, (Edition, Vec<Block>)>);

/// While it stands, the file has the same bytes.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Edition {
    inode: Inode,
    len: u64,
    changed: Time,
}

impl Edition {
    fn of(file: impl AsFd) -> Option<Edition> {
        let it = fstat(file).ok()?;
        let changed = (it.st_ctime, it.st_ctime_nsec as i64);
        Some(Edition { inode: Inode::of(&it), len: it.st_size as u64, changed })
    }
}

/// One as it is at a cut.
pub struct Library<F> {
    name: Location,
    file: F,
    edition: Edition,
}

impl<F: AsFd> Library<F> {
    pub fn new(name: Location, file: F) -> Option<Library<F>> {
        Some(Library { name, edition: Edition::of(&file)?, file })
    }

    /// `None` if it cannot be read, or has changed since the cut. It is then an input like any other.
    fn save(&self, sink: &mut dyn Sink) -> Result<Option<Vec<Block>>> {
        let (mut blocks, mut bytes, mut at) = (Vec::new(), vec![0; BLOCK], 0);
        while at < self.edition.len {
            let Ok(count @ 1..) = retry_on_intr(|| pread(&self.file, &mut bytes[..], at)) else {
                return Ok(None);
            };
            blocks.push(sink.append(&bytes[..count])?);
            at += count as u64;
        }
        Ok((Edition::of(&self.file) == Some(self.edition)).then_some(blocks))
    }
}

impl SavedLibraries {
    /// Builds on these, the last checkpoint's, but keeps no `sparse` segment in use.
    pub fn save_next(
        &self,
        libraries: Vec<Library<impl AsFd>>,
        sparse: &BTreeSet<Segment>,
        sink: &mut dyn Sink,
    ) -> Result<SavedLibraries> {
        let mut next = BTreeMap::new();
        for library in libraries {
            let known = self.0.get(&library.name).filter(|(edition, blocks)| {
                *edition == library.edition && blocks.iter().all(|it| !sparse.contains(&it.segment))
            });
            let blocks = known.map_or_else(|| library.save(sink), |it| Ok(Some(it.1.clone())))?;
            next.extend(blocks.map(|blocks| (library.name, (library.edition, blocks))));
        }
        Ok(SavedLibraries(next))
    }

    pub fn names(&self) -> BTreeSet<Location> {
        self.0.keys().cloned().collect()
    }

    pub fn blocks(&self) -> impl Iterator<Item = &Block> {
        self.0.values().flat_map(|it| &it.1)
    }

    /// A file without a name, so later checkpoints hold its content.
    pub fn bring_back(&self, name: &Location, source: &mut dyn Source) -> Result<OwnedFd> {
        let mut copy = File::from(memfd_create("tessellate", MemfdFlags::CLOEXEC)?);
        for block in &self.0[name].1 {
            copy.write_all(&source.read(block)?)?;
        }
        Ok(copy.into())
    }
}
