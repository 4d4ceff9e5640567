//! Which file a descriptor leads to, in terms that another machine can compare.

use std::fs;
use std::os::fd::AsFd;
use std::sync::LazyLock;

use rustix::fs::{FileType, fstat, fstatfs};
use tessellate_types::{FileVersion, Volume};

/// As `statfs` names them: NFS, Lustre, GPFS, CephFS and BeeGFS.
const NETWORK_KINDS: [u32; 5] = [0x6969, 0x0bd0_0bd0, 0x4750_4653, 0x00c3_6400, 0x1983_0326];

pub(crate) static BOOT: LazyLock<Option<u128>> = LazyLock::new(|| {
    let id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    u128::from_str_radix(&id.trim().replace('-', ""), 16).ok()
});

/// `None` unless it is a regular file.
pub fn file_version(file: impl AsFd) -> Option<FileVersion> {
    let status = fstat(&file).ok().filter(|it| FileType::from_raw_mode(it.st_mode).is_file())?;
    let kind = fstatfs(&file).ok()?.f_type as u32;
    let volume = match NETWORK_KINDS.contains(&kind) {
        true => Volume::Network { kind },
        false => Volume::Local { boot: (*BOOT)?, device: status.st_dev },
    };
    let changed = i128::from(status.st_ctime) * 1_000_000_000 + i128::from(status.st_ctime_nsec);
    Some(FileVersion { volume, inode: status.st_ino, len: status.st_size as u64, changed })
}
