use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tessellate_launcher::tell_user;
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

/// Whoever has the key can run anything on the nodes.
pub fn warn_if_exposed(path: &Path) {
    let Ok(path) = path.canonicalize() else { return };
    let allows = |path: &Path, bit| path.metadata().is_ok_and(|it| it.mode() & bit != 0);
    if allows(&path, libc::S_IROTH) && path.ancestors().skip(1).all(|it| allows(it, libc::S_IXOTH))
    {
        tell_user(format_args!(
            "warning: every user can read the key: chmod 600 {}",
            path.display()
        ));
    }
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
