//! This machine's kernel, as our own threads meet it.

use std::fs;

pub use tessellate_sys::thread::start as start_thread;

/// Processes with the same one see each other's writes, synced or not.
pub fn boot_id() -> String {
    let id = fs::read_to_string("/proc/sys/kernel/random/boot_id");
    id.expect("/proc is mounted").trim().to_owned()
}
