//! This machine's disks that the job is not known to use. A child may have written to any.
//!
//! A network file system is not among them, since it may be a dead server's and never answer.
//! A disk that cannot be synced is searched. If nothing there can be the job's, it earns only a warning.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use rustix::fs::{Access, AtFlags, CWD, FileType, Statx, StatxFlags, major, minor, statx};
use rustix::time::{ClockId, Timespec, clock_gettime};
use tessellate_hostfs::disk::{self, mounts, open_directory};

use super::LostWrite;

/// A disk that completes no transfer for this long is stuck.
const STANDSTILL: Duration = Duration::from_secs(15);
/// For one whose transfers we cannot count.
const BLIND_PATIENCE: Duration = Duration::from_secs(120);
/// Of the times that a file system keeps in whole seconds, at worst.
const COARSEST_SECONDS: i64 = 2;

/// How things stood before the writes that are in doubt.
pub struct Outset {
    pub at: Timespec,
    /// No write can have seemed to succeed on these.
    broken: BTreeSet<u64>,
}

impl Outset {
    pub fn now() -> Outset {
        let at = clock_gettime(ClockId::RealtimeCoarse);
        let is_broken = |path: &PathBuf| match open_directory(path) {
            Ok(directory) => disk::is_shut_down(directory),
            Err(error) => error.raw_os_error() == Some(libc::EIO),
        };
        let disks = writable_disks().unwrap_or_default().into_iter();
        let broken = disks.filter(|(_, paths)| paths.iter().any(is_broken));
        let read_only = mounts().unwrap_or_default().into_iter().filter(|it| it.refuses_writes);
        let devices = broken.map(|(device, _)| device).chain(read_only.map(|it| it.device));
        Outset { at, broken: devices.collect() }
    }

    /// Whether anything at or below `top` that we may write has changed since.
    fn finds_change(&self, top: &Path) -> io::Result<bool> {
        let look = |path: &Path| {
            let flags =
                AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT | AtFlags::STATX_DONT_SYNC;
            Ok(statx(
                CWD,
                path,
                flags,
                StatxFlags::BASIC_STATS | StatxFlags::BTIME | StatxFlags::MNT_ID,
            )?)
        };
        let (mount, mut paths) = (look(top)?.stx_mnt_id, vec![top.to_owned()]);
        // Of the usual file systems, only ext4 with small inodes has neither nanoseconds nor births.
        let has_births = look(top)?.stx_mask & StatxFlags::BTIME.bits() != 0;
        let is_exact = has_births && open_directory(top).is_ok_and(|it| !disk::may_be_remote(it));
        while let Some(path) = paths.pop() {
            let Some(status) = if_within_reach(look(&path))? else { continue };
            if status.stx_mnt_id != mount {
                continue;
            }
            let is_ours = status.stx_uid == rustix::process::geteuid().as_raw();
            let may_write = || rustix::fs::access(&path, Access::WRITE_OK).is_ok();
            if self.precedes(&status, is_exact) && (is_ours || may_write()) {
                return Ok(true);
            }
            if FileType::from_raw_mode(status.stx_mode.into()).is_dir() {
                for entry in if_within_reach(fs::read_dir(&path))?.into_iter().flatten() {
                    paths.push(entry?.path());
                }
            }
        }
        Ok(false)
    }

    fn precedes(&self, Statx { stx_ctime: changed, .. }: &Statx, is_exact: bool) -> bool {
        let slack = if changed.tv_nsec == 0 && !is_exact { COARSEST_SECONDS } else { 0 };
        (changed.tv_sec + slack, changed.tv_nsec.into()) >= (self.at.tv_sec, self.at.tv_nsec)
    }
}

fn if_within_reach<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{NotFound, PermissionDenied};
    match outcome {
        Err(error) if matches!(error.kind(), NotFound | PermissionDenied) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// All but those that are `synced` already. `is_unseen` says that a child was not followed.
pub fn sync_all(
    synced: BTreeSet<u64>,
    outset: &Outset,
    is_unseen: bool,
    warn: impl Fn(&str),
) -> Result<()> {
    for (device, paths) in writable_disks()? {
        let is_synced = |path: &PathBuf| path.metadata().is_ok_and(|it| synced.contains(&it.dev()));
        // A file can be mounted too.
        let paths = Vec::from_iter(paths.into_iter().filter(|it| !it.is_file()));
        let Some(path) = paths.first().filter(|_| !paths.iter().any(is_synced)).cloned() else {
            continue;
        };
        let tops = paths.clone();
        let sync = move || {
            let open = |top: &PathBuf| if_within_reach(open_directory(top));
            let directory = tops.iter().find_map(|top| open(top).transpose());
            directory.is_none_or(|it: io::Result<File>| it.and_then(disk::sync_file_system).is_ok())
        };
        let has_synced = ask_disk((device, Errand::Sync), sync)?;
        if has_synced == Some(true) {
            continue;
        }
        if !outset.broken.contains(&device) {
            let may_be_written = search(device, paths, outset.at)?;
            if has_synced.is_some() && may_be_written != Some(false) {
                bail!(LostWrite::at(&path, &io::Error::from_raw_os_error(libc::EIO)));
            } else if may_be_written.unwrap_or(is_unseen) {
                bail!(
                    "the disk of {} stands still, and a child may have written to it",
                    path.display()
                );
            }
        }
        warn(&format!(
            "cannot sync {}: what other processes wrote there may not last",
            path.display()
        ));
    }
    Ok(())
}

/// Syncs the servers that we could write to, and names one where that proves nothing or does not end.
pub fn first_unsynced_server() -> io::Result<Option<PathBuf>> {
    let servers = mounts()?.into_iter().filter(|it| it.is_writable_server);
    let (nfs, others): (Vec<_>, Vec<_>) =
        servers.partition(|it| matches!(&it.kind[..], b"nfs" | b"nfs4"));
    if let Some(other) = others.into_iter().next() {
        return Ok(Some(other.place));
    }
    for mount in nfs {
        let top = mount.place.clone();
        // An error may be any user's, and natively the process would not have heard of it either.
        let sync = move || open_directory(&top).and_then(disk::sync_file_system).is_ok();
        if ask_disk((mount.device, Errand::Sync), sync)?.is_none() {
            return Ok(Some(mount.place));
        }
    }
    Ok(None)
}

/// Whether anything that we may write may have changed there since then. `None` if the disk is stuck.
fn search(device: u64, tops: Vec<PathBuf>, at: Timespec) -> io::Result<Option<bool>> {
    let outset = Outset { at, broken: BTreeSet::new() };
    let search = move || tops.iter().any(|top| outset.finds_change(top).unwrap_or(true));
    ask_disk((device, Errand::Search), search)
}

/// Whether a search shows that the job has written nothing there since then.
pub fn is_untouched(device: u64, since: Timespec) -> bool {
    let tops = writable_disks().ok().and_then(|mut it| it.remove(&device));
    tops.is_some_and(|tops| matches!(search(device, tops, since), Ok(Some(false))))
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Errand {
    Sync,
    Search,
}

/// Has a helper answer the question. It waits for as long as the disk completes transfers.
fn ask_disk(
    errand @ (device, _): (u64, Errand),
    question: impl FnOnce() -> bool + Send + 'static,
) -> io::Result<Option<bool>> {
    /// Those that have yet to return, each with its disk's count when we gave up.
    static STUCK: Mutex<BTreeMap<(u64, Errand), Option<u64>>> = Mutex::new(BTreeMap::new());
    let mut count = completed_transfers(device, errand.1);
    if STUCK.lock().get(&errand) == Some(&count) {
        return Ok(None);
    }
    let (to_answer, answer) = mpsc::channel();
    thread::Builder::new().name("disk".into()).spawn(move || {
        let answer = tessellate_sys::child::ask_at_a_distance(question);
        let mut stuck = STUCK.lock();
        stuck.remove(&errand);
        to_answer.send(answer)
    })?;
    loop {
        let patience = if count.is_some() { STANDSTILL } else { BLIND_PATIENCE };
        if let Ok(answer) = answer.recv_timeout(patience) {
            return answer.map(Some);
        }
        if std::mem::replace(&mut count, completed_transfers(device, errand.1)) == count {
            let mut stuck = STUCK.lock();
            let answer = answer.try_recv().inspect_err(|_| _ = stuck.insert(errand, count));
            return answer.ok().transpose();
        }
    }
}

/// `None` unless the file system is on one block device.
fn completed_transfers(device: u64, errand: Errand) -> Option<u64> {
    let path = format!("/sys/dev/block/{}:{}/stat", major(device), minor(device));
    let column = if errand == Errand::Search { 0 } else { 4 };
    fs::read_to_string(path).ok()?.split_whitespace().nth(column)?.parse().ok()
}

pub fn mounted_devices() -> BTreeSet<u64> {
    mounts().unwrap_or_default().iter().map(|it| it.device).collect()
}

/// Each with its mount points.
fn writable_disks() -> io::Result<BTreeMap<u64, Vec<PathBuf>>> {
    let mut disks = BTreeMap::<_, Vec<_>>::new();
    for mount in mounts()?.into_iter().filter(|it| it.is_writable_disk) {
        disks.entry(mount.device).or_default().push(mount.place);
    }
    Ok(disks)
}
