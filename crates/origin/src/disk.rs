//! Getting what was written onto the disk, and hearing if it did not arrive.
//!
//! A network file system takes a write into the cache, and may refuse it later. It says so only at
//! a sync or a close, and from then on reads give zeroes.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, fstatfs, fsync, major, minor, syncfs};
use rustix::io::Errno;

/// These set room aside before a write returns.
const PROMPT_FILE_SYSTEMS: [libc::c_long; 5] = [
    libc::EXT4_SUPER_MAGIC,
    libc::XFS_SUPER_MAGIC,
    libc::BTRFS_SUPER_MAGIC,
    libc::TMPFS_MAGIC,
    libc::OVERLAYFS_SUPER_MAGIC,
];

/// A disk that completes no write for this long is stuck.
const STANDSTILL: Duration = Duration::from_secs(15);
/// For one whose writes we cannot count.
const BLIND_PATIENCE: Duration = Duration::from_secs(120);

/// What has no disk behind it, such as a pipe, has nothing to sync.
pub fn sync(file: impl AsFd) -> io::Result<()> {
    match fsync(file) {
        Err(Errno::INVAL | Errno::ROFS) => Ok(()),
        synced => Ok(synced?),
    }
}

/// Whether a server may stand behind the file, as on NFS or FUSE.
pub fn may_be_remote(file: impl AsFd) -> bool {
    !fstatfs(file).is_ok_and(|it| PROMPT_FILE_SYSTEMS.contains(&it.f_type))
}

/// Whether the error says that there was no room.
pub fn is_full(errno: i32) -> bool {
    [libc::ENOSPC, libc::EDQUOT].contains(&errno)
}

/// For writes that we know nothing of. It syncs the file systems of the working directory and of
/// `directories`, and this machine's other disks. Any other may be a dead server's, and never answer.
/// The job may never have touched those disks, so one that is broken or stuck earns only a warning.
pub fn sync_unknown_writes<'a>(
    directories: impl Iterator<Item = &'a Path>,
    warn: impl Fn(&str),
) -> io::Result<()> {
    let mut synced = sync_file_systems(directories.map(PathBuf::from).chain([".".into()]))?;
    let mounts = fs::read("/proc/self/mountinfo")?;
    for path in mounts.split(|&byte| byte == b'\n').filter_map(writable_disk) {
        let Ok(directory) = open_directory(&path) else { continue };
        let Ok(device) = directory.metadata().map(|it| it.dev()) else { continue };
        if synced.insert(device) && !sync_while_it_moves(directory, device)? {
            let path = path.display();
            warn(&format!("cannot sync {path}: what other processes wrote there may not last"));
        }
    }
    Ok(())
}

/// Each once, and returns their devices. A directory that has gone, or that we may not read, is passed over.
pub fn sync_file_systems(directories: impl Iterator<Item = PathBuf>) -> io::Result<BTreeSet<u64>> {
    let mut synced = BTreeSet::new();
    for directory in directories.flat_map(|path| open_directory(&path)) {
        if synced.insert(directory.metadata()?.dev()) {
            // The first call also reports any write that ever failed there, whoever made it.
            syncfs(&directory).or_else(|_| syncfs(&directory))?;
        }
    }
    Ok(synced)
}

fn open_directory(path: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::empty())?.into())
}

/// Says whether it could. It waits for as long as the disk completes writes.
fn sync_while_it_moves(directory: File, device: u64) -> io::Result<bool> {
    /// Those whose last sync has yet to return, each with its count of writes when we gave up.
    static STUCK: Mutex<BTreeMap<u64, Option<u64>>> = Mutex::new(BTreeMap::new());
    let mut writes = completed_writes(device);
    if STUCK.lock().get(&device) == Some(&writes) {
        return Ok(false);
    }
    let (to_outcome, outcome) = mpsc::channel();
    thread::Builder::new().name("sync".into()).spawn(move || {
        let is_synced = tessellate_sys::child::sync_at_a_distance(directory.as_fd()).is_ok();
        let mut stuck = STUCK.lock();
        stuck.remove(&device);
        to_outcome.send(is_synced)
    })?;
    loop {
        let patience = if writes.is_some() { STANDSTILL } else { BLIND_PATIENCE };
        if let Ok(is_synced) = outcome.recv_timeout(patience) {
            return Ok(is_synced);
        }
        if std::mem::replace(&mut writes, completed_writes(device)) == writes {
            let mut stuck = STUCK.lock();
            return Ok(
                outcome.try_recv().inspect_err(|_| _ = stuck.insert(device, writes)) == Ok(true)
            );
        }
    }
}

/// `None` unless the file system is on one block device.
fn completed_writes(device: u64) -> Option<u64> {
    let path = format!("/sys/dev/block/{}:{}/stat", major(device), minor(device));
    fs::read_to_string(path).ok()?.split_whitespace().nth(4)?.parse().ok()
}

/// The mount point in a line of `mountinfo`, if it is one of those.
fn writable_disk(line: &[u8]) -> Option<PathBuf> {
    let mut words = line.split(|&byte| byte == b' ');
    let (device, place, options) = (words.nth(2)?, words.nth(1)?, words.next()?);
    let kind = words.skip_while(|word| *word != b"-").nth(1)?;
    let is_disk = !device.starts_with(b"0:") || matches!(kind, b"btrfs" | b"zfs" | b"overlay");
    (is_disk && options.starts_with(b"rw")).then(|| unescape(place))
}

/// A backslash is followed by three octal digits.
fn unescape(word: &[u8]) -> PathBuf {
    let mut pieces = word.split(|&byte| byte == b'\\');
    let mut path = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(|piece| piece.split_at_checked(3)) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}

/// A scratch file of ours. A read gives what was written, or fails.
pub struct Scratch {
    file: File,
    refuses_late: bool,
    is_in_doubt: AtomicBool,
    /// The kernel reports it only once.
    failure: Mutex<Option<String>>,
}

impl Scratch {
    pub fn new(file: File) -> Scratch {
        let refuses_late = may_be_remote(&file);
        Scratch { file, refuses_late, is_in_doubt: false.into(), failure: None.into() }
    }

    pub fn write_all_at(&self, bytes: &[u8], at: u64) -> io::Result<()> {
        let written = self.file.write_all_at(bytes, at);
        self.is_in_doubt.store(self.refuses_late, SeqCst);
        written
    }

    pub fn read_exact_at(&self, bytes: &mut [u8], at: u64) -> io::Result<()> {
        let mut failure = self.failure.lock();
        if failure.is_none() && self.is_in_doubt.swap(false, SeqCst) {
            *failure = sync(&self.file).err().map(|error| error.to_string());
        }
        if let Some(why) = &*failure {
            return Err(io::Error::other(format!("cannot write in the job's directory: {why}")));
        }
        drop(failure);
        self.file.read_exact_at(bytes, at)
    }
}

impl std::ops::Deref for Scratch {
    type Target = File;

    fn deref(&self) -> &File {
        &self.file
    }
}

#[test]
fn only_disks_that_can_be_written_are_taken_from_the_mounts() {
    let disk = |line: &str| writable_disk(line.as_bytes());
    assert_eq!(disk(r"3 1 8:1 / /a\040b rw shared:1 - ext4 /dev/sda1 rw"), Some("/a b".into()));
    assert_eq!(disk("3 1 0:30 / /b rw - btrfs /dev/sdb rw"), Some("/b".into()));
    assert_eq!(disk("3 1 8:1 / /c ro - ext4 /dev/sda1 rw"), None);
    assert_eq!(disk("3 1 0:31 / /d rw - nfs4 server:/ rw"), None);
}
