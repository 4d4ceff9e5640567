//! Finds a changed input for which a job may be discarded. Nothing has been undone yet, so whatever the
//! job may have changed itself, by any name, is no reason.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use tessellate_hostfs::Location;
use tessellate_identity::links_along;

use crate::log::{self, Deed, Record};
use crate::saved::SavedFiles;

/// What the log says that the job has changed since a cut.
#[derive(Default)]
struct OwnChanges {
    /// With all that is below them.
    names: BTreeSet<Location>,
    /// Of inodes, since another machine may number its devices differently.
    numbers: BTreeSet<u64>,
}

impl OwnChanges {
    fn read(image: &SavedFiles, undo_directory: &Path) -> Option<OwnChanges> {
        log::has_undo_log(undo_directory).ok()?.then_some(())?;
        let records = log::peek_since(undo_directory, image.mark).ok()?;
        let written = records.iter().filter_map(|record| match record {
            Record::Did(key, Deed::Wrote | Deed::Appended | Deed::Copied) => Some(*key),
            _ => None,
        });
        let (written, mut changes) = (BTreeSet::from_iter(written), OwnChanges::default());
        for record in records {
            match record {
                Record::Name(name, _) => drop(changes.names.insert(name)),
                Record::ChildChanged(name) => {
                    changes.numbers.extend(name.metadata().map(|it| it.ino()));
                    changes.names.insert(name);
                }
                Record::File(key, file) if written.contains(&key) => {
                    changes.numbers.insert(file.attributes.real.inode.number);
                }
                _ => {}
            }
        }
        Some(changes)
    }

    fn reach(&self, name: &Location) -> bool {
        let is_within = |path: &Path| path.ancestors().any(|it| self.names.contains(&it.into()));
        is_within(name)
            || links_along(name).iter().any(|it| is_within(it))
            || name.metadata().is_ok_and(|it| self.numbers.contains(&it.ino()))
    }
}

impl SavedFiles {
    /// An input that now has other bytes, and not by the job's doing. Without the log, nothing shows that.
    pub fn renewed_input(&self, undo_directory: &Path) -> Option<&Location> {
        tessellate_sys::revalidate_paths(self.inputs.names().map(|it| &**it));
        let own = OwnChanges::read(self, undo_directory)?;
        let input = self.inputs.renewed(&|it| self.names.contains_key(it) || own.reach(it))?;
        // An earlier launcher may still be at work. It logs a change before it makes it.
        (!OwnChanges::read(self, undo_directory)?.reach(input)).then_some(input)
    }

    /// An input to which others have written new bytes since that time.
    pub fn input_rewritten_since(
        &self,
        time: SystemTime,
        undo_directory: &Path,
    ) -> Option<&Location> {
        let input = self.inputs.rewritten_since(time, &|it| self.names.contains_key(it))?;
        // A script may try its run again, and then the job too has written since that began.
        let is_recent_log = |it: fs::DirEntry| {
            it.file_name().as_encoded_bytes().starts_with(log::PREFIX.as_bytes())
                && it.metadata().and_then(|it| it.modified()).is_ok_and(|it| it >= time)
        };
        let has_run =
            fs::read_dir(undo_directory).into_iter().flatten().flatten().any(is_recent_log);
        let may_be_own =
            has_run && OwnChanges::read(self, undo_directory).is_none_or(|it| it.reach(input));
        (!may_be_own).then_some(input)
    }
}
