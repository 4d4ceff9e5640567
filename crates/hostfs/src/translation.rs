//! What the guest can see of which file is which: its device, its inode's number and its times.
//!
//! A restore makes new inodes, and another machine numbers devices differently, so the guest sees
//! them through a translation. It is a permutation: when a restored file takes its old number back,
//! whatever has that number now, or is given it later, gets another in exchange. So two files never
//! look alike, and nobody has to notice when one is deleted.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::os::fd::AsFd;

use rustix::fs::{Statx, StatxTimestamp};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{Inode, Location, disk, examine};

/// In seconds and nanoseconds.
pub type Time = (i64, i64);

pub fn time(stamp: StatxTimestamp) -> Time {
    (stamp.tv_sec, stamp.tv_nsec.into())
}

/// The part of a file's status that no call can set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileIdentity {
    pub inode: Inode,
    pub born: Time,
    pub changed: Time,
}

impl FileIdentity {
    pub fn of(status: &Statx) -> FileIdentity {
        let inode = Inode::of_statx(status);
        FileIdentity { inode, born: time(status.stx_btime), changed: time(status.stx_ctime) }
    }
}

/// It changes only during a restore, and when a pipe is put in place of another.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Translation {
    devices: Permutation<u64>,
    /// Applied after the devices'.
    inodes: Permutation<Inode>,
    /// By real inode: each time as the restore left it, and as the guest knew it.
    #[serde(skip)]
    times: HashMap<Inode, [(Time, Time); 2]>,
}

/// The device at each mount point.
pub type Mounts = BTreeMap<ByteBuf, u64>;

impl Translation {
    pub fn inode(&self, real: Inode) -> Inode {
        self.inodes.apply(self.on_known_device(real))
    }

    pub fn identity(&self, real: FileIdentity) -> FileIdentity {
        let [born, changed] = self.times.get(&real.inode).copied().unwrap_or_default();
        let known = |now, (restored, known)| if now == restored { known } else { now };
        FileIdentity {
            inode: self.inode(real.inode),
            born: known(real.born, born),
            changed: known(real.changed, changed),
        }
    }

    /// As the guest sees them.
    pub fn mounts(&self) -> io::Result<Mounts> {
        Ok(mounts()?.into_iter().map(|(at, device)| (at, self.devices.apply(device))).collect())
    }

    /// The next epoch's starts as this, with the devices as the guest `knew` them.
    pub fn carried_over(&self, knew: &Mounts) -> io::Result<Translation> {
        let (mut devices, inodes) = (self.devices.clone(), self.inodes.clone());
        for (at, real) in mounts()? {
            knew.get(&at).inspect(|&&known| devices.assign(real, known));
        }
        Ok(Translation { devices, inodes, times: HashMap::new() })
    }

    pub fn assign_inode(&mut self, real: Inode, known: Inode) {
        self.inodes.assign(self.on_known_device(real), known);
    }

    /// The times last until the file next changes.
    pub fn assign(&mut self, file: impl AsFd, known: FileIdentity) -> io::Result<()> {
        let real = FileIdentity::of(&examine(file)?);
        self.assign_inode(real.inode, known.inode);
        self.times.insert(real.inode, [(real.born, known.born), (real.changed, known.changed)]);
        Ok(())
    }

    fn on_known_device(&self, real: Inode) -> Inode {
        Inode { device: self.devices.apply(real.device), ..real }
    }
}

/// The places at which nothing is mounted any more.
pub fn lost_mounts(before: &Mounts) -> io::Result<Vec<Location>> {
    let now = mounts()?;
    let lost = before.keys().filter(|it| !now.contains_key(*it));
    // As the kernel spells it there.
    Ok(lost.map(|it| String::from_utf8_lossy(it).replace("\\040", " ").into()).collect())
}

fn mounts() -> io::Result<Mounts> {
    Ok(disk::mounts()?.into_iter().map(|it| (it.spelling.into(), it.device)).collect())
}

/// Holds only what it moves.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Permutation<T: Ord> {
    forward: BTreeMap<T, T>,
    #[serde(skip)]
    backward: BTreeMap<T, T>,
}

impl<T: Copy + Ord> Permutation<T> {
    fn apply(&self, value: T) -> T {
        *self.forward.get(&value).unwrap_or(&value)
    }

    /// Whatever led to `to` leads instead to where `from` did.
    fn assign(&mut self, from: T, to: T) {
        if self.backward.is_empty() {
            self.backward = self.forward.iter().map(|(&from, &to)| (to, from)).collect();
        }
        let displaced = (*self.backward.get(&to).unwrap_or(&to), self.apply(from));
        for (from, to) in [displaced, (from, to)] {
            if from == to {
                self.forward.remove(&from);
                self.backward.remove(&to);
            } else {
                self.forward.insert(from, to);
                self.backward.insert(to, from);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn an_assignment_moves_two_values_at_most_and_never_makes_two_alike() {
        let (rng, mut permutation) = (&mut StdRng::seed_from_u64(1), Permutation::default());
        let mut model: Vec<usize> = (0..8).collect();
        for _ in 0..1000 {
            let (from, to) = (rng.random_range(0..8), rng.random_range(0..8));
            permutation.assign(from, to);
            let displaced = model.iter().position(|&it| it == to).unwrap();
            model.swap(from, displaced);
            assert_eq!(Vec::from_iter((0..8).map(|it| permutation.apply(it))), model);
            if rng.random() {
                permutation.backward.clear();
            }
        }
    }

    #[test]
    fn a_mount_keeps_its_device_on_another_machine() {
        let (root, known) = (mounts().unwrap()[&ByteBuf::from("/")], rustix::fs::makedev(200, 1));
        let moved =
            Translation::default().carried_over(&[("/".as_bytes().to_vec().into(), known)].into());
        let inode = moved.unwrap().inode(Inode { device: root, number: 7 });
        assert_eq!(inode, Inode { device: known, number: 7 });
    }
}
