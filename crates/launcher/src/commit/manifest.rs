use std::collections::BTreeSet;
use std::ops::Deref;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tessellate_linux::Cluster;
use tessellate_origin::{OriginImage, Outputs, SavedTail};
use tessellate_store::Reader;
use tessellate_types::{Block, JobTime, Segment};
use tessellate_wire::{NodeImage, SavedPages};

use crate::pool::Name;
use crate::record;

/// How far a commit says that the job has come.
#[derive(Serialize, Deserialize)]
pub enum Stage<Running = Box<Manifest>> {
    Running(Running),
    Ended(Ending),
}

/// All of a checkpoint but its bulk. The program and its options are in the record.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub cluster: Cluster,
    pub time: JobTime,
    pub origin: OriginImage,
    pub nodes: Vec<SavedNode>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedNode {
    pub name: Name,
    pub image: NodeImage,
    pub part: SavedPages,
}

#[derive(Serialize, Deserialize)]
pub struct Ending {
    pub status: u8,
    pub tail: SavedTail,
    pub outputs: Outputs,
}

impl Stage {
    pub fn read(reader: &Reader, block: &Block) -> Result<Stage> {
        let bytes = reader.read(block)?;
        record::decode(&bytes).with_context(|| format!("cannot read {}", block.segment))
    }
}

impl<Running: Deref<Target = Manifest>> Stage<Running> {
    /// `block` is where this itself is.
    pub fn needs(&self, block: &Block) -> BTreeSet<Segment> {
        let mut needs = BTreeSet::from([block.segment]);
        match self {
            Stage::Ended(ending) => needs.extend(ending.tail.segments()),
            Stage::Running(manifest) => {
                needs.extend(manifest.nodes.iter().flat_map(|node| &node.part.segments));
                needs.extend(manifest.origin.segments());
            }
        }
        needs
    }
}

impl Manifest {
    pub fn resident_bytes(&self) -> u64 {
        self.nodes.iter().map(|node| node.part.resident_bytes).sum()
    }

    pub fn written_bytes(&self) -> u64 {
        self.nodes.iter().map(|node| node.part.written_bytes).sum()
    }

    /// The other nodes may have to wait for the one that lost most.
    pub fn cost(&self) -> Duration {
        self.nodes.iter().map(|node| node.part.cost).max().unwrap_or_default()
    }
}
