//! The descriptors that the launcher was started with, and how each is made safe to roll back.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl, fstat, tell};

use crate::files::{Description, Inode, Kind, Start};
use crate::streams::lacks;
use crate::undo::Key;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A stream that the guest writes.
    Held,
    /// A stream that the guest reads.
    Replayed,
    /// A regular file that the guest may write.
    Written,
    /// A file or directory that it only reads.
    Read,
    /// Standard error, a device or a terminal's input: nothing is undone.
    Passed,
}

#[derive(Clone)]
pub struct Slot {
    pub file: Arc<OwnedFd>,
    pub inode: Inode,
    pub role: Role,
    /// The lowest number that is the same stream, or shares this one's offset.
    pub leader: i32,
    pub first_offset: Option<u64>,
    /// The job's file that this one stands for.
    pub key: Option<Key>,
}

pub struct Given {
    pub start: Start,
    slots: Mutex<BTreeMap<i32, Slot>>,
}

impl Given {
    pub fn new(mut descriptors: Vec<(i32, OwnedFd)>, output_is_log: bool) -> Result<Given> {
        descriptors.sort_by_key(|(number, _)| *number);
        let mut slots = BTreeMap::<i32, Slot>::new();
        for (number, file) in descriptors {
            let inode = Inode::of(&fstat(&file)?);
            let role = match role(number, &file)? {
                Role::Written if output_is_log && number == libc::STDOUT_FILENO => Role::Held,
                role => role,
            };
            let first_offset = tell(&file).ok();
            let file = Arc::new(file);
            let mut slot = Slot { file, inode, role, leader: number, first_offset, key: None };
            for earlier in slots.values().filter(|earlier| earlier.inode == inode) {
                match (earlier.role, role) {
                    (Role::Held, Role::Held) | (Role::Replayed, Role::Replayed) => {}
                    (Role::Written | Role::Read, _) if is_same(&earlier.file, &slot.file)? => {}
                    (Role::Written, Role::Passed) => {
                        slot.role = Role::Written;
                        continue;
                    }
                    _ => continue,
                }
                (slot.role, slot.leader) = (earlier.role, earlier.leader);
                break;
            }
            slots.insert(number, slot);
        }
        Ok(Given { start: Start::of_launcher()?, slots: Mutex::new(slots) })
    }

    pub fn slots(&self) -> BTreeMap<i32, Slot> {
        self.slots.lock().clone()
    }

    pub fn get(&self, number: i32) -> Result<Slot> {
        let slot = self.slots.lock().get(&number).cloned();
        slot.with_context(|| lacks(number))
    }

    /// What can take the place of a stream that the job read. `/dev/null` or a terminal is only
    /// what a command has when it is given nothing.
    pub fn input(&self, number: i32) -> Option<Arc<OwnedFd>> {
        let slot = self.get(number).ok()?;
        matches!(slot.role, Role::Replayed | Role::Read).then_some(slot.file)
    }

    /// What can take the place of a stream that the job wrote.
    pub fn output(&self, number: i32) -> Option<Arc<OwnedFd>> {
        let file = self.get(number).ok()?.file;
        fcntl_getfl(&file).is_ok_and(|flags| flags.intersects(OFlags::ACCMODE)).then_some(file)
    }

    pub fn describe(&self, number: i32) -> Result<Arc<Description>> {
        Ok(Description::given(self.get(number)?.file.try_clone()?, number)?)
    }

    /// The number under which this file is passed through, if it is.
    pub fn passed(&self, inode: Inode) -> Option<i32> {
        let slots = self.slots.lock();
        let mut passed =
            slots.iter().filter(|(_, it)| it.inode == inode && it.role == Role::Passed);
        passed.next_back().map(|(&number, _)| number)
    }

    /// Changes `leader` and all that share with it.
    pub fn update(&self, leader: i32, change: impl Fn(&mut Slot)) {
        self.slots.lock().values_mut().filter(|slot| slot.leader == leader).for_each(change);
    }
}

fn role(number: i32, file: &OwnedFd) -> Result<Role> {
    let access = fcntl_getfl(file)? & OFlags::ACCMODE;
    Ok(match Kind::of(&fstat(file)?) {
        _ if number == libc::STDERR_FILENO => Role::Passed,
        Kind::Device => Role::Passed,
        Kind::Regular(_) if access != OFlags::RDONLY => Role::Written,
        Kind::Regular(_) | Kind::Directory => Role::Read,
        Kind::Stream if number == libc::STDOUT_FILENO || access == OFlags::WRONLY => Role::Held,
        // Reading ahead would take what was typed for the shell.
        Kind::Stream if file.is_terminal() => Role::Passed,
        Kind::Stream if number == libc::STDIN_FILENO || access == OFlags::RDONLY => Role::Replayed,
        Kind::Stream => Role::Passed,
    })
}

/// Whether two descriptors of a file are duplicates. The flag means nothing to a file.
pub fn is_same(one: impl AsFd, other: impl AsFd) -> io::Result<bool> {
    let (one, other) = (one.as_fd(), other.as_fd());
    let (own, before) = (fcntl_getfl(one)?, fcntl_getfl(other)?);
    fcntl_setfl(one, own ^ OFlags::NONBLOCK)?;
    let after = fcntl_getfl(other)?;
    fcntl_setfl(one, own)?;
    Ok(before != after)
}
