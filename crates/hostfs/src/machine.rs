//! This machine's kernel, as our own threads meet it.

use std::fs;

/// Processes with the same one see each other's writes, synced or not.
pub fn boot_id() -> String {
    let id = fs::read_to_string("/proc/sys/kernel/random/boot_id");
    id.expect("/proc is mounted").trim().to_owned()
}

pub fn start_thread(name: &str, body: impl FnOnce() + Send + 'static) {
    let builder = std::thread::Builder::new().name(name.to_owned());
    // In the standard library's words, which the launcher turns into advice.
    builder.spawn(body).expect("failed to spawn thread");
}
