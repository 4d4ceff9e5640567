//! The disks, and the directories that hold records.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_protocol::commit::{Ledger, Mark, Sweep};
use tessellate_types::{Epoch, Segment};

use super::{Record, Store};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub ledger: Ledger<Segment>,
    pub segments: BTreeSet<Segment>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Stores {
    /// `None` if the machine is dead.
    pub disks: Vec<Option<Disk>>,
    /// The first is the job's own, and each salvage adds one.
    pub directories: Vec<Record>,
    /// The content of each published record.
    pub published: BTreeMap<Segment, Record>,
    pub ignore_fences: bool,
    /// If set, the stores before it are in the job's directory, and the others are mirrors.
    pub first_mirror: Option<Store>,
    pub is_directory_lost: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    Put(Store, Segment),
    Copy { from: Store, to: Store, segment: Segment, by: Epoch },
    List(Store),
    Fence(Store, Epoch),
    Mark(Store, Mark<Segment>),
    Sweep(Store, Sweep),
    Discard(Store, Epoch, BTreeSet<Segment>),
    Swap(usize, Record),
}

impl Request {
    pub fn store(&self) -> Option<Store> {
        match *self {
            Request::Put(store, _)
            | Request::Copy { to: store, .. }
            | Request::List(store)
            | Request::Fence(store, _)
            | Request::Mark(store, _)
            | Request::Discard(store, ..)
            | Request::Sweep(store, _) => Some(store),
            Request::Swap(..) => None,
        }
    }
}

impl Stores {
    pub fn is_mirror(&self, store: Store) -> bool {
        self.first_mirror.is_some_and(|first| store >= first)
    }

    /// Those in the job's directory count once, and so do the mirrors.
    pub fn copies(&self, segment: Segment) -> usize {
        let place = |store| self.first_mirror.map_or(store, |_| self.is_mirror(store).into());
        self.holders(segment).map(place).collect::<BTreeSet<_>>().len()
    }

    pub fn holders(&self, segment: Segment) -> impl Iterator<Item = Store> {
        let has = move |disk: &Option<Disk>| disk.iter().any(|it| it.segments.contains(&segment));
        (0..).zip(&self.disks).filter(move |(_, disk)| has(disk)).map(|(store, _)| store)
    }

    /// Whether a store would answer that a newer epoch has begun.
    pub fn refuses(&self, request: &Request) -> bool {
        let Request::Mark(store, mark) = *request else { return false };
        let is_fenced = |disk: &Disk| disk.ledger.admit(mark.epoch).is_err();
        !self.ignore_fences && self.disks[usize::from(store)].iter().any(is_fenced)
    }

    /// `None` if it is refused. Listing and fencing answer with the disk as it was.
    pub fn serve(&mut self, request: &Request) -> Option<Disk> {
        match *request {
            Request::Put(store, segment) => self.put(store, segment, segment.epoch)?,
            Request::Copy { from, to, segment, by } => {
                self.holders(segment).find(|&holder| holder == from)?;
                self.put(to, segment, by)?;
            }
            Request::List(store) => return self.disks[usize::from(store)].clone(),
            Request::Fence(store, epoch) => {
                let before = self.disks[usize::from(store)].clone();
                return self.disk(store)?.ledger.raise_fence(epoch).ok().and(before);
            }
            Request::Mark(store, mark) => self.disk(store)?.ledger.record(mark).ok()?,
            Request::Sweep(store, ref sweep) => {
                let disk = self.disk(store)?;
                disk.ledger.raise_fence(sweep.epoch).ok()?;
                disk.segments.retain(|segment| !sweep.condemns(segment));
            }
            Request::Discard(store, by, ref segments) => {
                let disk = self.disk(store)?;
                disk.ledger.raise_fence(by).ok()?;
                disk.segments.retain(|segment| !segments.contains(segment));
            }
            Request::Swap(0, _) if self.is_directory_lost => return None,
            Request::Swap(directory, ref next) => {
                let record = &mut self.directories[directory];
                *record = record.admits(next).then(|| next.clone())?;
            }
        }
        Some(Disk::default())
    }

    fn put(&mut self, store: Store, segment: Segment, by: Epoch) -> Option<()> {
        let disk = self.disk(store)?;
        disk.ledger.admit(by).ok()?;
        disk.segments.insert(segment);
        Some(())
    }

    fn disk(&mut self, store: Store) -> Option<&mut Disk> {
        let disk = self.disks[usize::from(store)].as_mut()?;
        if self.ignore_fences {
            disk.ledger.fence = None;
        }
        Some(disk)
    }
}
