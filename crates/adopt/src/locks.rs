//! A mapping keeps its description open, and so its `flock`. Only a descriptor can be taken from a
//! process, so a lock that has none would go with the original.

use std::fs;
use std::os::unix::fs::MetadataExt;

use anyhow::Result;
use procfs::process::{MMapPath, Process};
use tessellate_sys::process::FdInfo;

use crate::Obstacles;

pub fn check(process: &Process, obstacles: &mut Obstacles) -> Result<()> {
    let pid = process.pid;
    // As in `1: FLOCK ADVISORY WRITE 7 fe:00:123 0 EOF`. `procfs` fails at others' lines about leases.
    let own_inode = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, "FLOCK", _, _, holder, file, ..] if holder.parse() == Ok(pid) => {
            file.rsplit(':').next()?.parse::<u64>().ok()
        }
        _ => None,
    };
    let mut locks =
        Vec::from_iter(fs::read_to_string("/proc/locks")?.lines().filter_map(own_inode));
    if locks.is_empty() {
        return Ok(());
    }
    for entry in fs::read_dir(format!("/proc/{pid}/fd"))? {
        let entry = entry?;
        if FdInfo::at(format!("/proc/{pid}/fdinfo/{}", entry.file_name().display()))?.has_lock() {
            let number = fs::metadata(entry.path())?.ino();
            locks.retain(|it| *it != number);
        }
    }
    for map in process.maps()? {
        if let MMapPath::Path(name) = &map.pathname
            && locks.contains(&map.inode)
        {
            obstacles.add(format!("only a mapping holds its lock on {}", name.display()));
        }
    }
    Ok(())
}
