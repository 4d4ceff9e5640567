use std::collections::BTreeSet;
use std::ops::Deref;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tessellate_formats::Kind;
use tessellate_linux::Cluster;
use tessellate_origin::{OriginImage, SavedTail, Sources};
use tessellate_rollback::Outputs;
use tessellate_store::Reader;
use tessellate_types::{Block, JobTime, Mapping, Segment, Sharing};
use tessellate_wire::{NodeImage, SavedPages};

use crate::options::Name;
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
    pub sources: Box<Sources>,
}

impl record::Stored for Stage {
    const KIND: Kind = Kind::MANIFEST;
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
    /// Pages of zeroes are loaded only over a file, or in a child's snapshot. No node knows all the
    /// mappings, so as many are counted as could be there.
    pub fn resident_bytes(&self) -> u64 {
        let keeps_zeroes = |it: Mapping| {
            it.copies_on_write() || it.stores_to_file() || it.sharing == Sharing::Forked
        };
        let regions = self.nodes.iter().flat_map(|node| &node.image.regions);
        let most: u64 = regions.filter(|it| keeps_zeroes(it.mapping)).map(|it| it.span.len()).sum();
        let parts = || self.nodes.iter().map(|node| &node.part);
        most.min(parts().map(|it| it.zero_bytes).sum())
            + parts().map(|it| it.resident_bytes).sum::<u64>()
    }

    pub fn written_bytes(&self) -> u64 {
        self.nodes.iter().map(|node| node.part.written_bytes).sum()
    }

    /// The other nodes may have to wait for the one that lost most.
    pub fn cost(&self) -> Duration {
        self.nodes.iter().map(|node| node.part.cost).max().unwrap_or_default()
    }
}

#[test]
fn the_record_and_manifest_of_every_released_format_are_read() {
    for format in 1..=5 {
        let samples = tessellate_harness::repository().join(format!("tests/samples/{format}"));
        let record: record::JobRecord =
            record::decode(&std::fs::read(samples.join("record")).unwrap()).unwrap();
        assert_eq!(record.recipe.args, ["/tmp/sample/editor"]);
        assert_eq!((record.lacks_facts, record.originals.are_known()), (format < 5, format > 1));
        // A job's default directory is named after this, and the same command must find it.
        let identity = b"\0\x12/tmp/sample/editor\x01\0\x12/tmp/sample/editor\0\x0b/tmp/sample\0";
        assert_eq!(record.recipe.identity(), identity);
        let stage = record::decode(&std::fs::read(samples.join("manifest")).unwrap()).unwrap();
        let Stage::Running(manifest): Stage = stage else { panic!("it had not ended") };
        let threads = manifest.nodes.iter().map(|it| it.image.threads.len());
        assert_eq!((manifest.nodes.len(), threads.sum()), (2, 1));
    }
}

#[cfg(test)]
mod tests {
    use tessellate_harness::Format;
    use tessellate_sys::vdso;
    use tessellate_types::{CHECKPOINT_FORMAT, EXTENT_PAGES, WINDOW};

    use super::*;

    #[test]
    fn the_format_of_checkpoints_changes_only_with_its_number() {
        let saved = Format::default().of::<record::JobRecord>().of::<Stage>();
        let saved = saved.of::<tessellate_checkpoint::Index>().of::<tessellate_store::Ledger>();
        // Our allocator and our vDSO are in the guest's memory, so a job keeps those that it began
        // with. What they ask of the runtime must therefore last too.
        saved
            .constant("WINDOW", WINDOW)
            .constant("EXTENT_PAGES", EXTENT_PAGES)
            .constant("PR_WATCH_THREAD", tessellate_allocator::PR_WATCH_THREAD)
            .constant("PR_ADVISE_SPANS", tessellate_allocator::PR_ADVISE_SPANS)
            .constant("ONE_OF_FEW", tessellate_allocator::ONE_OF_FEW)
            .constant("vDSO", blake3::hash(vdso::image()))
            .check(CHECKPOINT_FORMAT, "checkpoint");
    }
}
