use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tessellate_net::Key;
use tessellate_sys::ours;

const SHORTEST_SECRET: usize = 16;

pub fn read(path: &Path) -> Result<Key> {
    let name = path.display();
    let secret = ours::check_way(path).and_then(|()| fs::read(path)).with_context(|| {
        format!(
            "cannot read the key {name} (you need your own copy of the one that the nodes hold)"
        )
    })?;
    ensure!(
        secret.len() >= SHORTEST_SECRET,
        "the key {name} is too short: make one with `tessellate keygen FILE`"
    );
    // Whoever has it can run anything on the nodes.
    ours::check_unreadable(path).with_context(|| format!("cannot use the key {name}"))?;
    Ok(Key::from_secret(&secret))
}

/// Only its owner can read it, and it never replaces a key that may be in use.
pub fn create(path: &Path) -> Result<()> {
    ensure!(
        !path.exists(),
        "{} exists, and may be in use: remove it, or choose another name",
        path.display()
    );
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| writeln!(file, "{}", Key::generate_secret()))
        .with_context(|| format!("cannot write {}", path.display()))
}
