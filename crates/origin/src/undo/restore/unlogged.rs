//! Without the undo log, nothing says which names the job made after its checkpoint. A program that
//! met those again would see two moments at once, so we look for them, and let the user decide.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Result, bail};
use rustix::fs::lstat;

use super::Plan;
use crate::files::Inode;
use crate::undo::saved::{Entry, Location, SavedFiles};

impl Plan<'_> {
    /// It can look only where the job is known to have worked.
    pub(super) fn refuse_new_names(&self, image: &SavedFiles) -> Result<()> {
        let mut directories: BTreeSet<PathBuf> = env::current_dir().into_iter().collect();
        for (location, entry) in &image.names {
            directories.extend(location.parent().map(Path::to_owned));
            directories
                .extend(matches!(entry, Entry::Directory(_)).then(|| location.to_path_buf()));
        }
        let listings = directories.iter().flat_map(fs::read_dir).flatten().flatten();
        let is_searched = |path: &Path| directories.iter().any(|it| it.starts_with(path));
        let new = listings.map(|entry| entry.path());
        let new = new.filter(|path| !is_searched(path) && self.is_new(image, path));
        let list = new.map(|path| shell_word(&path)).collect::<Vec<_>>().join(", ");
        if list.is_empty() {
            return Ok(());
        }
        bail!(
            "the undo log is gone, and these appeared or changed after the last checkpoint; remove \
             those that the job made, and keep any others with --keep-new-files: {list}"
        )
    }

    fn is_new(&self, image: &SavedFiles, path: &Path) -> bool {
        let (location, Ok(status)) = (Location::from(path), lstat(path)) else { return false };
        let is_known = image.names.contains_key(&location) || image.inputs.has(&location);
        let is_ours = self.host.is_on_way_to_undo(path)
            || self.host.given.slots().values().any(|slot| slot.inode == Inode::of(&status));
        // A rename, too, sets this time.
        let changed = (status.st_ctime, status.st_ctime_nsec as i64);
        !is_known && !is_ours && changed >= image.cut_at
    }
}

/// The user must be able to remove what is listed, whatever bytes its name has.
fn shell_word(path: &Path) -> String {
    let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b"/._-+".contains(byte);
    let spell = |byte: &u8| match is_plain(byte) {
        true => char::from(*byte).to_string(),
        false => format!("\\x{byte:02x}"),
    };
    let bytes = path.as_os_str().as_encoded_bytes();
    let word = String::from_iter(bytes.iter().map(spell));
    if bytes.iter().all(is_plain) { word } else { format!("$'{word}'") }
}
