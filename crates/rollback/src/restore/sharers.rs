//! Files for which a new inode would not do, since others have a way to the old one.
//!
//! Only an earlier launcher that may wake inside a `write` makes new inodes necessary. It has been
//! replaced, and has nothing left to do but to exit. So if it is on this machine, we end it instead.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::fs::{Statx, StatxAttributes};
use rustix::process::{Pid, Signal, geteuid, pidfd_send_signal};
use tessellate_hostfs::{Inode, Location, is_left_by_restore};

use super::scratch::with_dot;
use super::survey::regular;
use super::{Plan, Wanted};
pub(super) use crate::descriptors::Descriptors;
use crate::descriptors::{Descriptor, own_number, parent_of};
use crate::log::Deed;
use crate::observer::Observer;
use crate::saved::Key;
use crate::tracker::cut::parents;
use crate::tracker::echo::Echo;

/// For a launcher to die. One that is stuck in the kernel does not.
pub(super) const PATIENCE: Duration = Duration::from_secs(5);

/// Whether a process on this machine is waiting for a lock on it.
pub fn has_waiter(file: &Statx) -> bool {
    let (all, number) =
        (fs::read_to_string("/proc/locks").unwrap_or_default(), format!(":{} ", file.stx_ino));
    all.lines().any(|it| it.contains("->") && it.contains(&number))
}

impl Plan<'_> {
    /// Ends the earlier launchers, if that is possible and some file must keep its inode, or they hold a lock.
    pub(super) fn clear_way_to_shared_files(&mut self, observer: &dyn Observer) -> Result<()> {
        if self.is_alone {
            return Ok(());
        }
        self.look_for_unknown_names()?;
        let mut written = self.files.iter().filter(|(_, it)| it.was_ever_written());
        if written.any(|(key, wanted)| self.must_keep_inode(*key, wanted))
            || self.turns.locked.keys().any(|it| self.is_locked_by_earlier_launcher(it))
        {
            self.is_alone = self.end_earlier_launchers(observer)?;
        }
        Ok(())
    }

    /// The program would come to that lock again, and wait for its own past.
    fn is_locked_by_earlier_launcher(&self, name: &Location) -> bool {
        let open = self.descriptors.get_or_init(Descriptors::list).0.get(&**name);
        let mut lockers = open.into_iter().flatten().filter(|it| it.holds_lock());
        lockers.any(|locker| self.earlier_launchers().any(|it| it.0.process == locker.process))
    }

    /// Others may have linked a file since the cut. Only its count of links tells.
    fn look_for_unknown_names(&mut self) -> Result<()> {
        let (mut linked, mut directories) = (BTreeMap::new(), BTreeSet::new());
        for (&key, survivor) in self.survivors.iter().filter(|(_, it)| it.links > 1) {
            let wanted = &self.files[&key];
            if wanted.was_ever_written() && !wanted.is_new() && !wanted.names.is_empty() {
                let is_kept = self.kept_link(key)?.is_some_and(|it| it.inode == survivor.inode);
                linked.insert(survivor.inode, (key, survivor.links - u32::from(is_kept)));
                directories.extend(parents(&survivor.name));
            }
        }
        if linked.is_empty() {
            return Ok(());
        }
        let beside = directories.iter().flat_map(|it| fs::read_dir(&**it)).flatten().flatten();
        let left = beside.filter(|it| is_left_by_restore(it.file_name().as_encoded_bytes()));
        let left = left.map(|it| it.path().into()).filter(|it| !self.names.contains_key(it));
        for name in self.names.keys().cloned().chain(left) {
            let file = regular(&name)?.and_then(|it| linked.get_mut(&Inode::of_statx(&it)));
            file.into_iter().for_each(|(_, unknown)| *unknown = unknown.saturating_sub(1));
        }
        for (key, unknown) in linked.into_values() {
            self.files.entry(key).and_modify(|it| it.has_unknown_name = unknown > 0);
        }
        Ok(())
    }

    fn must_keep_inode(&self, key: Key, wanted: &Wanted) -> bool {
        let Some(survivor) = self.survivors.get(&key) else { return false };
        let cannot_be_replaced = |name: &Location| {
            regular(name).ok().flatten().is_some_and(|it| {
                it.stx_uid != geteuid().as_raw() && !geteuid().is_root()
                    || it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
            })
        };
        let is_shared = |name| {
            wanted.is_appended && self.has_other_writer(name) || self.would_strand_others(key, name)
        };
        !wanted.is_new() && wanted.needs_own_inode()
            || survivor.name.as_ref().is_some_and(|it| cannot_be_replaced(it) || is_shared(it))
    }

    /// Whether no earlier launcher can harm it. One must log a file before it first writes it after a cut.
    pub(super) fn is_out_of_reach(&self, key: Key) -> bool {
        let wanted = &self.files[&key];
        let is_idle = !wanted.is_logged
            && !wanted.deeds.contains(&Deed::Restored)
            && !self.open.contains(&key);
        let may_be_shared = wanted.is_common() || !wanted.is_own();
        !wanted.was_ever_written() || may_be_shared && is_idle && self.knows_every_write(wanted)
    }

    /// Whether it is to get a new inode, while others would go on writing or locking the old one.
    fn would_strand_others(&self, key: Key, name: &Location) -> bool {
        let wanted = &self.files[&key];
        let is_used = || match wanted.saved.takes_turns {
            true => {
                self.is_open_in_others(name)
                    || regular(name)
                        .ok()
                        .flatten()
                        .is_some_and(|it| self.is_in_use_by_others(name, &it))
            }
            false => !wanted.is_appended && self.has_other_writer(name),
        };
        wanted.saved.given.is_none() && !wanted.stays && !self.is_out_of_reach(key) && is_used()
    }

    /// A launcher on another machine cannot be ended.
    pub(super) fn check_sharers(&self, key: Key, wanted: &Wanted) -> Result<()> {
        let name = self.survivors.get(&key).and_then(|it| it.name.as_ref());
        ensure!(
            self.is_alone
                || !name.is_some_and(|it| !wanted.is_new() && self.would_strand_others(key, it))
                || !self.launch.other_launchers()?.contains(&false),
            "another process has it open, and an earlier launcher may still write to it; go on once \
             that process has closed it"
        );
        Ok(())
    }

    /// Whether a process on this machine has it open at all, other than launchers and their nodes.
    pub(super) fn is_open_in_others(&self, name: &Location) -> bool {
        self.descriptors.get_or_init(Descriptors::list).holders(name).any(|it| self.is_stranger(it))
    }

    /// Whether a process on this machine has it open to write, other than launchers and their nodes.
    pub(super) fn has_other_writer(&self, name: &Location) -> bool {
        let mut writers = self.descriptors.get_or_init(Descriptors::list).writers(name);
        writers.any(|it| self.is_stranger(it.process))
    }

    /// The same, but for those above us, which are likely to be waiting.
    pub(super) fn is_written_by_sibling(&self, name: &Location) -> bool {
        let above = Vec::from_iter(std::iter::successors(own_number(), |&it| parent_of(it)));
        let mut writers = self.descriptors.get_or_init(Descriptors::list).writers(name);
        writers.any(|it| self.is_stranger(it.process) && !above.contains(&it.process))
    }

    /// Whether such a process has a lock on it, or a mapping that it can store to.
    pub(super) fn is_in_use_by_others(&self, name: &Location, status: &Statx) -> bool {
        let open = self.descriptors.get_or_init(Descriptors::list).0.get(&**name);
        let lockers = open.into_iter().flatten().filter(|it| it.holds_lock()).map(|it| it.process);
        let storers = self.sharers.storers(Inode::of_statx(status));
        lockers.chain(storers).any(|it| self.is_stranger(it))
    }

    pub(super) fn is_stranger(&self, process: Pid) -> bool {
        let mut launchers = Vec::from_iter(self.earlier_launchers().map(|it| it.0.process));
        launchers.extend(own_number());
        !launchers.contains(&process)
            && parent_of(process).is_some_and(|it| !launchers.contains(&it))
    }

    /// As by a script that was itself started with `>>`.
    pub(super) fn is_written_by_parent(&self, name: &Location) -> bool {
        let parent = own_number().and_then(parent_of);
        let mut writers = self.descriptors.get_or_init(Descriptors::list).writers(name);
        parent.is_none() || writers.any(|it| Some(it.process) == parent)
    }

    /// The same, if only to read it.
    pub(super) fn is_open_in_parent(&self, name: &Location) -> bool {
        let parent = own_number().and_then(parent_of);
        let mut holders = self.descriptors.get_or_init(Descriptors::list).holders(name);
        parent.is_none() || holders.any(|it| Some(it) == parent)
    }

    /// Each by the descriptor that locks its sign of life.
    fn earlier_launchers(&self) -> impl Iterator<Item = (&Descriptor, Location)> {
        let all = self.descriptors.get_or_init(Descriptors::list);
        self.launch.earlier_signs_of_life().iter().map(Location::from).flat_map(|sign| {
            let holders = Vec::from_iter(all.writers(&sign).filter(|it| it.holds_lock()));
            holders.into_iter().map(move |it| (it, sign.clone()))
        })
    }

    /// Returns whether none is left.
    pub(super) fn end_earlier_launchers(&self, observer: &dyn Observer) -> Result<bool> {
        let mut struck = Vec::new();
        for (descriptor, sign) in self.earlier_launchers() {
            // Looked at once more, since its pid could have gone to another until we held it.
            let held = File::open(format!("/proc/{}", descriptor.process)).ok();
            let Some(held) = held.filter(|_| descriptor.writes(&sign)) else { continue };
            self.fence.check()?;
            if !struck.contains(&descriptor.process)
                && pidfd_send_signal(held, Signal::KILL).is_ok()
            {
                struck.push(descriptor.process);
                observer.warn(&format!(
                    "ended process {}, an earlier launcher that could still write to the job's files",
                    descriptor.process
                ));
            }
        }
        let began = Instant::now();
        while !struck.is_empty()
            && self.launch.other_launchers()?.contains(&true)
            && began.elapsed() < PATIENCE
        {
            sleep(Duration::from_millis(10));
        }
        self.launch.is_only_launcher()
    }

    /// The file at the name is about to lose it. Whoever has it open will go on appending to it.
    /// Returns whether it has got another.
    pub(super) fn keep_for_others(
        &self,
        name: &Location,
        key: Key,
        observer: &dyn Observer,
    ) -> Result<bool> {
        let beside = self.scratch.aside(name, format!("{key}-old"));
        let mut places = vec![beside.clone()];
        let is_shared = |len| self.tails.get(&key).is_some_and(|it| it.is_shared(len));
        let has_others = self.files[&key].others_wrote()
            || self.survivors.get(&key).is_some_and(|it| is_shared(it.len))
            || self.has_other_writer(name);
        if let Some(last) = beside.file_name().filter(|_| !has_others) {
            // A child or a later step would take it for one of the job's results.
            let in_job_dir =
                self.fence.is_durable.then(|| self.fence.directory().with_file_name(last));
            places =
                in_job_dir.into_iter().map(Location::from).chain([with_dot(&beside)]).collect();
        }
        let link = |to: &&Location| {
            fs::hard_link(self.fence.through(name), self.fence.through(to)).is_ok()
        };
        // Not every server has hard links.
        let rename =
            |to: &&Location| fs::rename(self.fence.through(name), self.fence.through(to)).is_ok();
        let aside = places.iter().find(link).or_else(|| places.iter().find(rename));
        if let Some(aside) = aside {
            let wanted = &self.files[&key];
            // On a server, two who append at once can write over each other.
            let can_echo =
                wanted.is_appended && !wanted.is_new() && !(wanted.is_remote && has_others);
            let readers = ", and whoever is reading it gets no more of the job's output without opening it again";
            observer.warn(&format!(
                "what others append to {} without opening it again will be in {}{}",
                name.display(),
                aside.display(),
                if can_echo { "" } else { readers }
            ));
            if can_echo {
                self.echoes.lock().push(Echo::new(key, aside.clone(), wanted.saved.len));
            }
        }
        self.fence.check().map(|()| aside.is_some())
    }
}
