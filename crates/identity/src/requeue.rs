//! Which changes to a listing count against a requeue. One that came while the job was queued would
//! have been missed by a native run that took longer. One of its script's would not.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use tessellate_hostfs::Location;

use crate::Inputs;
use crate::check::Circumstances;

impl Inputs {
    /// For a name that has come to a listed directory, or gone from it.
    pub(crate) fn counts_against_requeue(&self, name: &Location, now: &Circumstances) -> bool {
        (has_just_changed(name, now) || is_in_moved_directory(name, now))
            && !self.may_be_neighbours(name, now)
    }

    /// Where the job leaves its own output, others leave theirs, as the tasks of an array do. There a name
    /// counts only if it is more like one that the job has read there than like any of its outputs.
    fn may_be_neighbours(&self, name: &Location, now: &Circumstances) -> bool {
        let Some(directory) = name.parent().map(Location::from) else { return false };
        let entries = directory.read_dir().into_iter().flatten().flatten();
        let outputs = entries.map(|it| Location::from(it.path()));
        let outputs = outputs.filter(|it| (now.is_the_jobs)(it) || (now.is_launchers)(it));
        let inputs = self.files.range(directory.below());
        let inputs = inputs.filter(|it| it.1.usage.is_reading() && it.0.parent() == name.parent());
        let best_input = inputs.map(|it| likeness(name, it.0)).max().unwrap_or_default();
        outputs.map(|it| likeness(name, &it)).max().is_some_and(|it| it >= best_input)
    }
}

/// Whether they have one ending, and whether they differ only in numbers.
fn likeness(one: &Path, other: &Path) -> (bool, bool) {
    let letters = |it: &Path| it.to_string_lossy().replace(|it: char| it.is_ascii_digit(), "");
    (one.extension() == other.extension(), letters(one) == letters(other))
}

fn has_just_changed(name: &Location, now: &Circumstances) -> bool {
    let is_recent =
        |it: std::io::Result<SystemTime>| it.ok().zip(now.script_began).map(|it| it.0 >= it.1);
    // Each write moves its time of change too. To be moved here leaves that of modification alone.
    let is_only_written = |it: Metadata| {
        (it.ctime(), it.ctime_nsec()) == (it.mtime(), it.mtime_nsec())
            && is_recent(it.created().map(|it| it + Duration::from_secs(1))) == Some(false)
    };
    now.may_be_scripts_doing(name)
        && name.parent().is_some_and(|it| now.may_be_scripts_doing(&it.into()))
        && !name.symlink_metadata().is_ok_and(is_only_written)
}

/// A rename dates the directory's change, and nothing in it. A launcher may date the working directory so.
fn is_in_moved_directory(name: &Location, now: &Circumstances) -> bool {
    let own = std::env::current_dir().unwrap_or_default();
    let is_moved = |it: Metadata| (it.ctime(), it.ctime_nsec()) > (it.mtime(), it.mtime_nsec());
    let mut above = name.ancestors().skip(1).filter(|it| !own.starts_with(it));
    above.any(|it| now.may_be_scripts_doing(&it.into()) && it.metadata().is_ok_and(is_moved))
}
