//! How files and names are described, in the undo log and in images.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessellate_hostfs::{Attributes, Location, Mounts, Time, Translation};
use tessellate_identity::Inputs;
use tessellate_types::Block;

/// Of [`SavedFiles::at_home`]. Threads are stopped while they are listed.
pub const MOST_AT_HOME: usize = 1024;

/// Names a cut, and the generation of changes that follows it. An epoch starts with cut 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub epoch: u32,
    pub cut: u32,
}

/// Sorts as the mark does.
impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:010}-{:010}", self.epoch, self.cut)
    }
}

/// Names a regular file for the whole job, whatever its inode and names become.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub epoch: u32,
    pub serial: u64,
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.epoch, self.serial)
    }
}

/// What a name leads to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    Absent,
    File(Key),
    Directory(Attributes),
    Symlink(Location, Attributes),
    /// A FIFO, socket or device, with its number.
    Special(u64, Attributes),
}

/// By their index in the file. The rest is zeroes.
pub type Blocks = BTreeMap<u64, Block>;

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedFile {
    pub len: u64,
    pub attributes: Attributes,
    /// Whether the job had written it by then. If not, it may be the only copy of someone's data.
    pub is_written: bool,
    /// Whether the job had made it or emptied it. If not, others may be writing parts of it.
    pub is_own: bool,
    /// Its length and checksum before the job's first write, if it is older than the job.
    pub first_found: Option<Box<(u64, [u8; 32])>>,
    /// Whether the job had read it, mapped it or passed it on, by the descriptor that it was given.
    pub was_read: bool,
    pub content: Option<Arc<Blocks>>,
    /// Whether the job had only appended to it, as others may do too.
    pub is_appended: bool,
    /// Whether others had appended to it too, since the job first did.
    pub has_others_lines: bool,
    /// Whether others may have added to it between the job's writes, though those were no appends.
    pub is_shared: bool,
    /// Whether the job had locked it or mapped it directly, as programs do that share a file.
    pub takes_turns: bool,
    /// Whether the release that described it logs each change of its mode.
    pub is_watched: bool,
    /// How many names it had, whether or not we know them.
    pub links: u32,
    /// The launcher's descriptor that it was given as.
    pub given: Option<i32>,
    /// What `/proc` called it, if it had no name.
    pub last_name: Option<Location>,
    /// Whether another process could still write to such a one.
    pub is_fed: bool,
    /// Whether the job could write to it, and a process that we cannot look into had it open.
    pub has_hidden_user: bool,
    /// Whether it came from `O_TMPFILE`, and Linux would still give it a name.
    pub can_be_linked: bool,
    /// A memfd's.
    pub seals: Option<u32>,
}

/// Each lasts from a checkpoint until a new launcher went on from it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Absences(pub(crate) Vec<(Time, Time)>);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SavedFiles {
    pub mark: Mark,
    /// By the clock that stamps files.
    pub cut_at: Time,
    /// Those that the job has touched, and that exist.
    pub names: BTreeMap<Location, Entry>,
    pub files: BTreeMap<Key, SavedFile>,
    /// The user's own directories above those names. An older release noted no attributes.
    pub parents: BTreeMap<Location, Option<Attributes>>,
    /// The first names in the working directory, with their inodes' numbers. If the undo log is
    /// lost, they show what has only been moved.
    pub at_home: BTreeMap<Location, u64>,
    /// Directories that a rollback could not remove for others' files in them, and that the program
    /// has yet to make again.
    pub left_standing: BTreeSet<Location>,
    /// Outputs that others have taken. A command that is given again would end without them.
    pub taken_outputs: BTreeSet<Location>,
    pub inputs: Inputs,
    pub absences: Absences,
    pub translation: Arc<Translation>,
    pub mounts: Mounts,
}

impl SavedFiles {
    /// Those that the job has changed, but for the files that it was given open.
    pub fn own_names(&self) -> impl Iterator<Item = &Location> {
        let is_given =
            |entry: &Entry| matches!(entry, Entry::File(it) if self.files[it].given.is_some());
        self.names.iter().filter(move |(_, entry)| !is_given(entry)).map(|(name, _)| name)
    }

    pub fn blocks(&self) -> impl Iterator<Item = &Block> {
        self.files.values().flat_map(|file| &file.content).flat_map(|blocks| blocks.values())
    }
}
