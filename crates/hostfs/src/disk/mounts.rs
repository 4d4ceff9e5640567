//! This machine's mounts. `procfs` would not do, since it fails at a name that is not UTF-8.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::{fs, io};

use rustix::fs::makedev;
use rustix::process::geteuid;

/// The file systems without a device that keep nothing for good.
#[rustfmt::skip]
const FLEETING: &[&str] = &[
    "autofs", "binfmt_misc", "bpf", "cgroup", "cgroup2", "configfs", "cpuset", "debugfs", "devpts",
    "devtmpfs", "efivarfs", "fuse.lxcfs", "fusectl", "hugetlbfs", "mqueue", "nfsd", "nsfs", "proc",
    "pstore", "ramfs", "resctrl", "rootfs", "rpc_pipefs", "securityfs", "selinuxfs", "sysfs", "tmpfs",
    "tracefs",
];

pub struct Mount {
    pub device: u64,
    pub place: PathBuf,
    /// The same, with the kernel's escapes.
    pub spelling: Vec<u8>,
    pub is_writable_disk: bool,
    /// We could write there, and a server or a process stands between us and the disk.
    pub is_writable_server: bool,
    /// Its file system takes no write, however it is mounted, as after an error.
    pub refuses_writes: bool,
    pub kind: Vec<u8>,
    pub source: Vec<u8>,
    /// The directory of its file system that it shows.
    pub root: Vec<u8>,
    id: Vec<u8>,
    parent: Vec<u8>,
}

impl Mount {
    /// Whether another has been mounted on it, or on a directory above it.
    pub fn is_hidden_among(&self, all: &[Mount]) -> bool {
        let others = || all.iter().filter(|it| it.id != self.id);
        others().any(|it| it.parent == self.id && it.place == self.place) || self.is_buried(all)
    }

    fn is_buried(&self, all: &[Mount]) -> bool {
        all.iter().filter(|it| it.id != self.id).any(|it| match it.id == self.parent {
            true => it.is_buried(all),
            false => {
                it.parent == self.parent
                    && it.place != self.place
                    && self.place.starts_with(&it.place)
            }
        })
    }
}

pub fn mounts() -> io::Result<Vec<Mount>> {
    let lines = fs::read("/proc/self/mountinfo")?;
    Ok(lines.split(|&byte| byte == b'\n').filter_map(mount).collect())
}

/// From a line of `mountinfo`.
fn mount(line: &[u8]) -> Option<Mount> {
    let mut words = line.split(|&byte| byte == b' ');
    let (id, parent, device) = (words.next()?, words.next()?, words.next()?);
    let (root, place, options) = (words.next()?, words.next()?, words.next()?);
    let mut words = words.skip_while(|word| *word != b"-");
    let (kind, source) = (words.nth(1)?, words.next()?);
    let state = Vec::from_iter(words.next().unwrap_or_default().split(|&it| it == b','));
    let is_disk = !device.starts_with(b"0:") || matches!(kind, b"btrfs" | b"zfs" | b"overlay");
    let (is_fuse, us) = (kind.starts_with(b"fuse"), format!("user_id={}", geteuid().as_raw()));
    let is_server = (is_fuse || !is_disk) && !FLEETING.iter().any(|it| it.as_bytes() == kind);
    let admits_us = !is_fuse || state.iter().any(|&it| it == b"allow_other" || it == us.as_bytes());
    let (high, low) = str::from_utf8(device).ok()?.split_once(':')?;
    Some(Mount {
        device: makedev(high.parse().ok()?, low.parse().ok()?),
        place: unescape(place),
        spelling: place.into(),
        is_writable_disk: is_disk && options.starts_with(b"rw"),
        is_writable_server: is_server && admits_us && options.starts_with(b"rw"),
        refuses_writes: state.iter().any(|&it| matches!(it, b"ro" | b"emergency_ro")),
        kind: kind.into(),
        source: source.into(),
        root: root.into(),
        id: id.into(),
        parent: parent.into(),
    })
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

#[test]
fn only_disks_that_can_be_written_are_taken_from_the_mounts() {
    let disk =
        |line: &str| mount(line.as_bytes()).filter(|it| it.is_writable_disk).map(|it| it.place);
    assert_eq!(disk(r"3 1 8:1 / /a\040b rw shared:1 - ext4 /dev/sda1 rw"), Some("/a b".into()));
    assert_eq!(disk("3 1 0:30 / /b rw - btrfs /dev/sdb rw"), Some("/b".into()));
    assert_eq!(disk("3 1 8:1 / /c ro - ext4 /dev/sda1 rw"), None);
    assert_eq!(disk("3 1 0:31 / /d rw - nfs4 server:/ rw"), None);
}

#[test]
fn a_server_counts_only_if_we_could_write_there() {
    let counts = |rest: &str| mount(format!("3 1 {rest}").as_bytes()).unwrap().is_writable_server;
    let us = geteuid().as_raw();
    assert!(counts("0:31 / /a rw - lustre 10.0.0.1@tcp:/a rw"));
    assert!(counts(&format!("0:31 / /a rw - fuse.sshfs b:/ rw,user_id={us},group_id=0")));
    assert!(counts(&format!("8:1 / /a rw - fuseblk /dev/sda1 rw,user_id={},allow_other", us + 1)));
    assert!(!counts(&format!("0:31 / /a rw - fuse.sshfs b:/ rw,user_id={},group_id=0", us + 1)));
    assert!(!counts("0:31 / /a ro - fuse cvmfs2 ro,user_id=0,allow_other"));
    assert!(!counts("0:31 / /a rw - tmpfs tmpfs rw"));
    assert!(!counts("8:1 / /a rw - vfat /dev/sda1 rw"));
}
