//! What a checkpoint holds of the origin.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_hostfs::Location;
use tessellate_rollback::{Names, SavedFiles};
use tessellate_streams::{SavedFeed, SavedInput, SavedOutput};
use tessellate_tasks::Table;
use tessellate_types::{Block, Segment, Usage};

use crate::files::SavedDescriptors;

#[derive(Clone, Serialize, Deserialize)]
pub struct OriginImage {
    pub(crate) process: ProcessImage,
    pub(crate) files: SavedFiles,
    /// By the launcher's number for each stream.
    pub(crate) outputs: BTreeMap<i32, SavedOutput>,
    pub(crate) inputs: BTreeMap<i32, SavedInput>,
    pub(crate) feeds: BTreeMap<u32, SavedFeed>,
}

/// The part that is complete as soon as the cut is.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ProcessImage {
    pub table: Table,
    pub program: Location,
    pub usage: Usage,
    pub descriptors: SavedDescriptors,
    pub written_by_children: Names,
}

impl OriginImage {
    /// All that a restore reads. Many were written for earlier checkpoints.
    pub fn segments(&self) -> BTreeSet<Segment> {
        self.blocks().map(|block| block.segment).collect()
    }

    pub(crate) fn blocks(&self) -> impl Iterator<Item = &Block> {
        let outputs = self.outputs.values().flat_map(|output| &output.blocks);
        self.files.blocks().chain(outputs).chain(self.feeds.values().flat_map(|feed| &feed.blocks))
    }
}

impl std::fmt::Debug for OriginImage {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("OriginImage").field("mark", &self.files.mark).finish_non_exhaustive()
    }
}
