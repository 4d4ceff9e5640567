//! `PATH` and `LD_LIBRARY_PATH`, compared by what they lead to.
//!
//! A batch script may build them from what its machine has, so a requeue may spell them otherwise.
//! A loop over the versions of a tool changes them too, but then some name leads to other bytes.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::{env, fs};

/// `false` for any other variable.
pub fn finds_the_same(variable: &OsStr, lists: [Option<&OsStr>; 2]) -> bool {
    if variable != "PATH" && variable != "LD_LIBRARY_PATH" {
        return false;
    }
    let [old, new] = lists.map(|it| Vec::from_iter(it.into_iter().flat_map(env::split_paths)));
    // The job keeps its old list, so it would not find what has moved.
    let is_intact = old.iter().all(|it| new.contains(it) || Path::new(".").join(it).is_dir());
    let [old, new] = [old, new].map(first_of_each_name);
    old.keys().chain(new.keys()).all(|name| match (old.get(name), new.get(name)) {
        (Some(old), Some(new)) => old == new || have_same_bytes(old, new),
        // Without it a command fails. But the loader has other places to look.
        _ if variable == "PATH" => is_intact,
        _ => !name.to_string_lossy().contains(".so"),
    })
}

fn first_of_each_name(directories: Vec<PathBuf>) -> BTreeMap<OsString, PathBuf> {
    let mut found = BTreeMap::new();
    for directory in directories {
        let entries = fs::read_dir(Path::new(".").join(directory)).into_iter().flatten().flatten();
        for entry in entries {
            if let Some(file) = entry.path().canonicalize().ok().filter(|it| it.is_file()) {
                found.entry(entry.file_name()).or_insert(file);
            }
        }
    }
    found
}

fn have_same_bytes(one: &Path, other: &Path) -> bool {
    fs::read(one).is_ok_and(|one| fs::read(other).is_ok_and(|other| one == other))
}
