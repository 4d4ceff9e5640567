//! Tells the undo tracker what the job reads, and by which names.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{self, Mode, OFlags};
use tessellate_linux::Errno;
use tessellate_sys::child::Settings;

use super::resolve::Name;
use super::{Description, Files};
use crate::Host;
use crate::epoch::Rollback;
use crate::given::Role;
use crate::undo::{
    Location, Roles, Usage, is_name_cache, links_along, possible_names, values_used,
};

/// The machine's own programs differ between machines, and the rest would mean the launcher's files.
const NEVER_GUESSED: [&str; 6] = ["/bin", "/sbin", "/usr/bin", "/usr/sbin", "/dev/fd", "/proc"];

impl Name {
    /// With its links.
    fn whole(&self) -> Option<PathBuf> {
        let path = Path::new(OsStr::from_bytes(&self.path));
        Some(if path.is_absolute() { path.into() } else { Location::of(&self.from)?.join(path) })
    }
}

impl Files {
    /// No checkpoint could outlive a cache of users. Without one, the library asks the service.
    pub fn refuse_name_cache(&self, name: &Name) -> Result<(), Errno> {
        let is_cache = is_name_cache(OsStr::from_bytes(&name.path).as_ref());
        if is_cache && self.rollback.is_some() { Err(Errno::ENOENT) } else { Ok(()) }
    }

    /// The job has opened a file or directory by this name, to read it or to work in it.
    pub fn has_reached(&self, name: &Name, file: &Description) {
        let Some(Rollback { host, tracker }) = &self.rollback else { return };
        let is_file = file.file_type.is_file() && host.given.passed(file.inode).is_none();
        if !is_file && !file.file_type.is_dir() {
            return;
        }
        let location = Location::of(file);
        if let Some(path) = name.whole().filter(|path| location.as_deref() != Some(path)) {
            tracker.add_links(links_along(&path));
        }
        if is_file {
            tracker.add_input(file, location, Usage::Read, false);
        }
    }

    /// Other directories gain files all the time, and a program lists many that it takes nothing from.
    pub fn will_list(&self, directory: &Description) {
        let Some(Rollback { host, tracker }) = &self.rollback else { return };
        let named = host.named_directories.get_or_init(|| named_directories(host));
        let location = if named.is_empty() { None } else { Location::of(directory) };
        if let Some(location) = location.filter(|it| named.iter().any(|top| it.starts_with(top))) {
            tracker.ledger.lock().inputs.add_listing(location);
        }
    }

    /// See [`Tracker::will_build_on`](crate::undo::Tracker::will_build_on).
    pub fn will_build_on(&self, file: &Description) -> Result<(), Errno> {
        match &self.rollback {
            Some(Rollback { host, tracker }) if !is_given(host, file) => {
                tracker.will_build_on(file)
            }
            _ => Ok(()),
        }
    }

    /// The program may read these, and close them, before any cut sees them.
    pub fn note_given_inputs(&self) {
        let Some(Rollback { host, tracker }) = &self.rollback else { return };
        for slot in host.given.slots().values().filter(|slot| slot.role == Role::Read) {
            tracker.add_input(&slot.file, Location::of(&slot.file), Usage::Named, false);
        }
    }

    /// We do not see what a child opens, so we take its command and the job's at their word.
    pub fn guess_inputs(&self, cwd: &Description, child: &Settings) {
        let Some(rollback) = &self.rollback else { return };
        let mut written = Vec::new();
        if let Ok(start) = std::env::current_dir() {
            let arguments = rollback.host.settings.arguments.iter();
            let names = arguments.flat_map(|argument| possible_names(argument.as_bytes()));
            names.for_each(|name| guess(rollback, &start.join(name), false));
            let arguments = rollback.host.settings.arguments.iter().map(|it| it.as_bytes());
            written
                .extend(Roles::in_command(arguments).written.iter().map(|name| start.join(name)));
        }
        if let Some(cwd) = Location::of(cwd) {
            let variables = Vec::from_iter(child.env.iter().map(|it| it.as_bytes()));
            let words = child.args.iter().chain([&child.path]).map(|it| it.as_bytes());
            let command = words.flat_map(|it| [values_used(it, &variables), vec![it]].concat());
            let roles = Roles::in_command(child.args.iter().map(|it| it.as_bytes()));
            let read = BTreeSet::from_iter(roles.read.iter().map(PathBuf::as_path));
            for name in command.flat_map(possible_names) {
                guess(rollback, &cwd.join(name), !read.contains(name));
            }
            written.extend(roles.written.iter().map(|name| cwd.join(name)));
        }
        for path in written {
            let link = || Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
            for name in [link(), path.canonicalize().ok()].into_iter().flatten() {
                rollback.tracker.ledger.lock().inputs.leave_to_child(&name.into());
            }
        }
    }
}

/// Those that the job's command names, but for the working directory and those that all users share.
fn named_directories(host: &Host) -> Vec<PathBuf> {
    let start = std::env::current_dir().unwrap_or_default();
    let names = host.settings.arguments.iter().flat_map(|it| possible_names(it.as_bytes()));
    let is_apart = |path: &PathBuf| {
        !start.starts_with(path)
            && !Location::from(path).is_kernels()
            && path.metadata().is_ok_and(|it| it.is_dir() && it.mode() & libc::S_ISVTX == 0)
    };
    names.map(before_wildcards).flat_map(|it| it.canonicalize()).filter(is_apart).collect()
}

/// Some programs take a pattern, and look for its files themselves.
fn before_wildcards(name: &Path) -> PathBuf {
    let is_plain = |part: &&OsStr| !part.as_bytes().iter().any(|byte| b"*?[{".contains(byte));
    if name.exists() { name.into() } else { name.iter().take_while(is_plain).collect() }
}

fn is_given(host: &Host, file: &Description) -> bool {
    host.given.slots().values().any(|slot| slot.inode == file.inode)
}

fn guess(Rollback { host, tracker }: &Rollback, path: &Path, is_for_child: bool) {
    if NEVER_GUESSED.iter().any(|it| path.starts_with(it)) {
        return;
    }
    // Closing a descriptor of this kind releases none of the guest's locks.
    let marked = fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
    let Some(file) = marked.and_then(|it| Description::new(it).ok()) else { return };
    if !is_given(host, &file) {
        tracker.add_links(links_along(path));
        tracker.add_input(&file, Location::of(&file), Usage::Named, is_for_child);
    }
}
