//! The descriptor table, as a checkpoint holds it.

mod capture;
mod channels;
mod kernel;
mod locks;
mod rebuild;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_hostfs::{Attributes, Location};
use tessellate_linux::calls::{EpollEvent, Fd, Image};
use tessellate_rollback::Key;
use tessellate_types::{FileId, Span, Tid};

use self::channels::{SavedPipe, SavedSocket};
use super::description::Former;
use super::mapped::{Baselines, Served};
use super::sockets::SavedEndpoint;
use super::timer::Schedule;

/// A place in [`SavedDescriptors::descriptions`].
type Index = usize;

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedDescriptors {
    descriptions: Vec<SavedDescription>,
    /// Those within the job, by their inodes' numbers.
    pipes: BTreeMap<u64, SavedPipe>,
    sockets: BTreeMap<u64, SavedSocket>,
    tables: BTreeMap<Tid, SavedTable>,
    pub has_used_network: bool,
    /// The reader, the writer, and whether it was ever mapped shared, mapped privately for writing, and locked in part.
    mapped: BTreeMap<FileId, (Index, Option<Index>, bool, bool, bool)>,
    direct: Vec<FileId>,
    baselines: Baselines,
    served: BTreeMap<FileId, Served>,
    next_mapped: u32,
    loaded: Image,
}

#[derive(Clone, Serialize, Deserialize)]
struct SavedTable {
    /// Each with its close-on-exec flag.
    slots: Vec<(Fd, Index, bool)>,
    cwd: Index,
    umask: u32,
    limit: u64,
    has_posix_locks: bool,
    /// The mappings whose descriptions are still open.
    views: Vec<(FileId, Span, Index)>,
}

#[derive(Clone, Serialize, Deserialize)]
struct SavedDescription {
    object: Object,
    former: Former,
    attributes: Attributes,
    offset: Option<u64>,
    unread: ByteBuf,
    listing: super::listing::RestoredListing,
    locks: Vec<Lock>,
}

/// What a description leads to.
#[derive(Clone, Serialize, Deserialize)]
#[rustfmt::skip]
enum Object {
    /// Something that is simply opened again.
    Named(Location),
    /// The same, unless the launcher's descriptor of this number leads to it still.
    Input(i32, Location),
    /// A file whose content the checkpoint holds.
    File { key: Key, given: Option<i32>, name: Option<Location> },
    /// Whatever the launcher has under this number.
    Passed(i32),
    /// Our pipe for the launcher's stream of this number.
    Stream(i32),
    Pipe(u64),
    Socket(u64),
    Endpoint(Box<SavedEndpoint>),
    Counter { count: u64, is_semaphore: bool },
    Timer(Schedule),
    Epoll(Vec<(Index, EpollEvent)>),
    MadeUp { path: ByteBuf, text: ByteBuf, has_been_read: bool },
    /// The file that the launcher passes through under this number, which the guest has opened by name.
    Reopened { number: i32, is_at_end: bool },
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Lock {
    /// The `fcntl` that takes it without waiting, or `None` for `flock`.
    command: Option<i32>,
    is_exclusive: bool,
    start: i64,
    /// Zero is to the end.
    len: i64,
}

impl SavedDescriptors {
    /// Makes each pipe and socket pair once, with the code that a recovery would use, so that it is
    /// the checkpoint that fails if the kernel will not take one back.
    pub fn rehearse(&self) -> Result<()> {
        self.pipes.values().try_for_each(|pipe| pipe.make().map(drop))?;
        self.sockets.values().try_for_each(|it| it.make(self.sockets.get(&it.peer)).map(drop))
    }

    /// The files that the job has only opened, at a place that does not depend on what is in them.
    pub fn unwritten_outputs(&self) -> BTreeSet<Location> {
        let mut all = BTreeMap::new();
        for saved in &self.descriptions {
            if let Object::Named(name) | Object::Input(_, name) = &saved.object {
                let flags = OFlags::from_bits_retain(saved.former.flags);
                *all.entry(name).or_insert(true) &= flags & OFlags::ACCMODE == OFlags::WRONLY
                    && (flags.contains(OFlags::APPEND) || saved.offset == Some(0))
                    && saved.locks.is_empty();
            }
        }
        all.into_iter().filter(|it| it.1).map(|it| it.0.clone()).collect()
    }

    pub fn endpoints(&self) -> impl Iterator<Item = &SavedEndpoint> + Clone {
        self.descriptions.iter().filter_map(|it| match &it.object {
            Object::Endpoint(saved) => Some(&**saved),
            _ => None,
        })
    }

    pub fn uses_stream(&self, number: i32) -> bool {
        self.descriptions.iter().any(|it| matches!(it.object, Object::Stream(n) if n == number))
    }
}
