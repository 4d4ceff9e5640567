use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tessellate_net::Key;

const SHORTEST_SECRET: usize = 16;

pub fn read(path: &Path) -> Result<Key> {
    let name = path.display();
    let secret = fs::read(path).with_context(|| format!("cannot read the key {name}"))?;
    ensure!(
        secret.len() >= SHORTEST_SECRET,
        "the key {name} is too short: make one with `tessellate keygen FILE`"
    );
    Ok(Key::from_secret(&secret))
}

/// Only its owner can read it, and it never replaces a key that may be in use.
pub fn create(path: &Path) -> Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| writeln!(file, "{}", Key::generate_secret()))
        .with_context(|| format!("cannot write {}", path.display()))
}
