//! The file system under a store.

use std::io::{self, Write};
use std::time::Instant;

use rand::RngCore;
use rustix::fs::statvfs;
use serde::{Deserialize, Serialize};
use tessellate_store::Store;

const SAMPLE_BYTES: usize = 16 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub struct Disk {
    /// What it counts as, for the two copies.
    pub machine: String,
    pub identity: String,
    pub free_bytes: u64,
    pub is_memory: bool,
    pub bytes_per_second: u64,
}

pub fn measure(store: &Store) -> Result<Disk, String> {
    try_out(store).map_err(|error| format!("cannot write in {}: {error}", store.path().display()))
}

fn try_out(store: &Store) -> io::Result<Disk> {
    let space = statvfs(store.path())?;
    // Some file systems compress.
    let mut sample = vec![0; SAMPLE_BYTES];
    rand::rng().fill_bytes(&mut sample);
    let (mut file, began) = (tempfile::tempfile_in(store.path())?, Instant::now());
    file.write_all(&sample)?;
    file.sync_all()?;
    Ok(Disk {
        machine: store.machine().to_string(),
        identity: store.identity().into(),
        free_bytes: space.f_bavail * space.f_frsize,
        is_memory: tessellate_store::is_in_memory(store.path()),
        bytes_per_second: (SAMPLE_BYTES as f64 / began.elapsed().as_secs_f64()) as u64,
    })
}
