//! Python lists each directory in which it looks for modules, and does so again once that has
//! changed. What else is there does not matter to it, so those listings are told from a script's own.

use std::collections::BTreeSet;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::undo::Location;

/// Before its first listing Python asks three times what the directory is, and then opens it.
const LOOKS_AT_FIRST: u32 = 4;
/// Later it asks once, as a script may too.
const LOOKS_LATER: u32 = 2;

/// Those of one thread.
#[derive(Default)]
pub struct ModuleSearches {
    /// What it last looked for, and how many times in a row.
    last: (PathBuf, u32),
    searched: BTreeSet<Location>,
    /// Those among them that were on its path when it started.
    searched_at_start: BTreeSet<Location>,
    /// From Python's look for its settings until it comes to its own modules, no script can run.
    /// A script's threads and forks never pass through that.
    has_sought_settings: bool,
    /// This is for good, since its module `site` looks for the settings again.
    has_come_to_library: bool,
    /// Whether the last listing began as a directory's first one for modules does.
    is_like_first: bool,
    /// Whether that was of its working directory.
    pub has_listed_cwd: bool,
    /// Its next steps will show why it has listed this.
    doubtful: Option<Location>,
}

impl ModuleSearches {
    /// Whether this is surely a listing for modules. A script too may ask three times beforehand.
    pub fn begins_with(&mut self, directory: &Location, program: &Path) -> bool {
        self.doubtful = None;
        let is_first = self.last.1 >= LOOKS_AT_FIRST && has_name_like(program, "python");
        self.is_like_first = is_first && self.searched.insert(directory.clone());
        let is_sure = self.is_like_first && self.has_sought_settings && !self.has_come_to_library;
        self.searched_at_start.extend(is_sure.then(|| directory.clone()));
        is_sure
    }

    /// The listing that it is about to make counts for now.
    pub fn may_repeat(&mut self, directory: &Location) {
        let is_alike = self.last.1 == LOOKS_LATER && self.searched.contains(directory);
        self.doubtful = (is_alike || self.is_like_first).then(|| directory.clone());
    }

    /// Returns the directory that it last listed, if this shows that it was looking for a module.
    pub fn will_look_for(&mut self, path: &Path) -> Option<Location> {
        self.last = (path.into(), if self.last.0 == path { self.last.1 + 1 } else { 1 });
        self.has_sought_settings |= shows_start(path);
        // A shell that is about to become Python looks as often at `bin/python3`.
        self.has_come_to_library |=
            self.has_sought_settings && self.last.1 >= LOOKS_AT_FIRST && is_library(path);
        let listed = self.doubtful.take()?;
        if path.starts_with(&*listed) && path.extension().is_some_and(|it| it == "py" || it == "so")
        {
            self.doubtful = Some(listed);
            return None;
        }
        // A search that a script begins after its own listing would start with the script's directory,
        // which is put on the path later than these.
        let goes_on =
            *path != *listed && (is_library(path) || self.searched_at_start.contains(&path.into()));
        // Unless that is one of these, or is not on the path. Then only what was listed can tell.
        let may_be_on_path = || !self.is_like_first || self.has_listed_cwd || has_program(&listed);
        (goes_on && may_be_on_path() || source_of(path).is_some()).then_some(listed)
    }
}

fn has_program(directory: &Path) -> bool {
    let is_executable = |it: Metadata| it.is_file() && it.mode() & 0o111 != 0;
    fs::read_dir(directory).into_iter().flatten().flatten().any(|entry| {
        entry.path().extension().is_some_and(|it| it == "py")
            || entry.metadata().is_ok_and(is_executable)
    })
}

/// Python looks for one of these as it starts, to learn where it is installed.
pub fn shows_start(path: &Path) -> bool {
    path.ends_with("pyvenv.cfg") || path.ends_with("Modules/Setup.local")
}

/// Whether it may be the directory of Python's own modules.
pub fn is_library(path: &Path) -> bool {
    has_name_like(path, "python3")
}

/// Python does not open the source of a module that it has compiled before.
pub fn source_of(compiled: &Path) -> Option<PathBuf> {
    let cache = compiled.parent().filter(|it| it.ends_with("__pycache__"))?;
    let (module, rest) = compiled.file_name()?.to_str()?.split_once('.')?;
    rest.ends_with(".pyc").then(|| cache.with_file_name(format!("{module}.py")))
}

fn has_name_like(path: &Path, start: &str) -> bool {
    path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(start.as_bytes()))
}
