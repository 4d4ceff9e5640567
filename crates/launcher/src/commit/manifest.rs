use std::collections::BTreeSet;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tessellate_linux::Cluster;
use tessellate_origin::OriginImage;
use tessellate_store::Reader;
use tessellate_types::{Block, JobTime, Segment};
use tessellate_wire::{NodeImage, Part};

use crate::pool::Name;
use crate::record;

/// All of a checkpoint but its bulk. The program and its options are in the record.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub cluster: Cluster,
    pub time: JobTime,
    pub origin: OriginImage,
    pub nodes: Vec<SavedNode>,
}

#[derive(Serialize, Deserialize)]
pub struct SavedNode {
    pub name: Name,
    pub image: NodeImage,
    pub part: Part,
}

impl Manifest {
    pub fn read(reader: &Reader, block: &Block) -> Result<Manifest> {
        record::decode(&reader.read(block)?)
            .with_context(|| format!("cannot read {}", block.segment))
    }

    /// `block` is where the manifest itself is.
    pub fn needs(&self, block: &Block) -> BTreeSet<Segment> {
        let memory = self.nodes.iter().flat_map(|node| &node.part.segments).copied();
        memory.chain(self.origin.segments()).chain([block.segment]).collect()
    }

    pub fn resident_bytes(&self) -> u64 {
        self.nodes.iter().map(|node| node.part.resident_bytes).sum()
    }
}
