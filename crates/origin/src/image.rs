//! What a checkpoint holds of the origin.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_hostfs::Location;
use tessellate_rollback::{Names, SavedFiles, SavedLibraries};
use tessellate_streams::{SavedFeed, SavedInput, SavedOutput, UnfinishedLine};
use tessellate_tasks::Table;
use tessellate_types::{Block, Segment, Usage};

use crate::Origin;
use crate::files::SavedDescriptors;
use crate::prospect::Prospect;

#[derive(Clone, Serialize, Deserialize)]
pub struct OriginImage {
    pub(crate) process: ProcessImage,
    pub(crate) files: SavedFiles,
    /// By the launcher's number for each stream.
    pub(crate) outputs: BTreeMap<i32, SavedOutput>,
    pub(crate) inputs: BTreeMap<i32, SavedInput>,
    pub(crate) feeds: BTreeMap<u32, SavedFeed>,
    pub(crate) libraries: SavedLibraries,
}

/// The part that is complete as soon as the cut is.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ProcessImage {
    pub table: Table,
    pub program: Location,
    pub usage: Usage,
    pub descriptors: SavedDescriptors,
    pub written_by_children: Names,
    /// On standard error.
    pub line: UnfinishedLine,
}

impl OriginImage {
    /// All that a restore reads. Many were written for earlier checkpoints.
    pub fn segments(&self) -> BTreeSet<Segment> {
        self.blocks().map(|block| block.segment).collect()
    }

    pub(crate) fn prospect(&self) -> Prospect {
        let unknown = self.inputs.iter().find(|(_, input)| !input.can_be_checked());
        let unknown =
            unknown.map(|(&number, it)| format!("{} cannot be checked", it.label(number)));
        let is_open = |number| self.process.descriptors.uses_stream(number);
        let unfinished =
            self.inputs.iter().filter(|(number, it)| it.is_unfinished(is_open(**number)));
        Prospect {
            mark: self.files.mark,
            needs_reset_connections: self
                .process
                .descriptors
                .endpoints()
                .any(|it| it.is_connection()),
            doubt: self.files.inputs.doubt().or(unknown),
            unfinished_inputs: unfinished.map(|(&number, it)| it.label(number)).collect(),
            ..Prospect::default()
        }
    }

    /// An origin that is restored from it then runs no timer until [`Origin::release_timers`].
    pub fn hold_timers(&mut self) {
        self.process.table.are_timers_held = true;
    }

    pub fn files(&self) -> &SavedFiles {
        &self.files
    }

    pub(crate) fn blocks(&self) -> impl Iterator<Item = &Block> {
        let outputs = self.outputs.values().flat_map(SavedOutput::blocks);
        self.files
            .blocks()
            .chain(self.libraries.blocks())
            .chain(outputs)
            .chain(self.feeds.values().flat_map(|feed| &feed.blocks))
    }
}

impl Origin {
    /// The `gap` since the cut went on a stop, or on work that has been undone, and no timer counts it.
    pub fn release_timers(&self, gap: Duration) -> io::Result<()> {
        self.0.update(|table| table.release_timers(gap));
        self.0.files.put_off_timers(gap, self.0.events.now())
    }
}

impl std::fmt::Debug for OriginImage {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("OriginImage").field("mark", &self.files.mark).finish_non_exhaustive()
    }
}
