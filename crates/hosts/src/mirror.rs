//! A store on a machine's own disk, for the second copy of what is in the job's directory.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::statfs;
use tessellate_net::Credentials;
use tessellate_store::{Machine, Store, is_in_memory};
use tessellate_sys::ours;

use crate::Host;
use crate::orders::own_directory;

/// Not `$TMPDIR`, which a scheduler empties when the job fails, and a later launcher may not have.
pub const PLACES: [&str; 2] = ["/var/tmp", "/tmp"];
const OF_OTHER_MACHINES: [u32; 14] = [
    0x0000_6969, // NFS
    0x0bd0_0bd0, // Lustre
    0x4750_4653, // GPFS
    0x1983_0326, // BeeGFS
    0x00c3_6400, // Ceph
    0xaad7_aaea, // PanFS
    0x1803_1977, // WekaFS
    0xff53_4d42, // CIFS
    0xfe53_4d42, // SMB 2
    0x5346_414f, // OpenAFS
    0x6b41_4653, // kAFS
    0x0116_1970, // GFS2
    0x7461_636f, // OCFS2
    0x6573_5546, // FUSE, which may be any of them
];

/// On the largest of the disks that can have one. That is the same each time, however full they are.
pub fn open(host: &Host, credentials: &Credentials) -> Result<Store> {
    let size = |place: &&str| statfs(*place).map_or(0, |it| it.f_blocks * it.f_bsize as u64);
    let (mut places, mut reasons) = (PLACES, Vec::new());
    places.sort_by_key(|place| std::cmp::Reverse(size(place)));
    for place in places {
        match open_in(place.as_ref(), host, credentials).context(place) {
            Ok(store) => return Ok(store),
            Err(error) => reasons.push(format!("{error:#}")),
        }
    }
    bail!(reasons.join(", "))
}

fn open_in(place: &Path, host: &Host, credentials: &Credentials) -> Result<Store> {
    let place = fs::canonicalize(place)?;
    ensure!(!is_in_memory(&place), "it is in memory");
    ensure!(is_here(&place), "it is not on the node's own disk");
    ours::check_place(&place)?;
    let directory = ours::untaken(own_directory(&place, host));
    Ok(Store::open(&directory, Machine::this()?, credentials.clone())?)
}

/// Whether it would be lost with this machine.
pub fn is_here(path: &Path) -> bool {
    statfs(path).is_ok_and(|it| !OF_OTHER_MACHINES.contains(&(it.f_type as u32)))
}
