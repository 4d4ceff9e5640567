//! Reading a node's shares of a checkpoint.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tessellate_formats::{Kind, decode};
use tessellate_store::Reader;
use tessellate_types::{Block, Extent, Segment};
use tessellate_wire::{Loaded, Share};

use crate::Base;
use crate::index::{Chunk, Index, SavedBlock};
use crate::parallel::try_in_parallel;
use crate::sums::Sums;

/// Each loader waits for a store and then for a home, so there are more of them than cores.
const LOADERS_PER_CORE: usize = 2;
/// On all nodes together: enough to fill a link, and far fewer than a store lets dial at once.
const LOADERS_PER_SHARED_PART: usize = 96;

/// What loading needs of the node that it fills. It is called on several threads at once, and its chunks are
/// all [live](Chunk::live).
pub trait Loader: Sync {
    /// First of all: these are to come.
    fn expect(&self, chunks: &mut dyn Iterator<Item = Chunk>);
    /// These are about to be read.
    fn foresee(&self, chunks: &[Chunk]);
    /// What may be the chunk's stored pages, if the node has that. It is used only if it has their sum.
    fn recall(&self, chunk: &Chunk) -> Option<Vec<u8>>;
    fn install(&self, chunk: &Chunk, bytes: Vec<u8>);
}

/// Installs all the pages of `shares`. The base has the parts that were loaded whole. The segments of any
/// other would be mostly dead to each of its heirs.
pub fn load(
    reader: &Reader,
    shares: Vec<Share>,
    cores: usize,
    node: &impl Loader,
) -> Result<(Base, Loaded), String> {
    // A part that many nodes share out comes from one store, over one link. So it is begun at
    // once, beside this node's own, and few loaders are enough.
    let loaders = cores * LOADERS_PER_CORE;
    let (mut own, mut shared_out, mut sharing_loaders) = (Index::default(), Vec::new(), 0);
    for share in shares {
        let index = read_index(reader, &share.index)?;
        if share.of == 1 {
            own.segment_bytes.extend(sizes(&index, &share.index));
            own.blocks.extend(index.blocks);
        } else {
            shared_out.extend(blocks_in(index, share));
            sharing_loaders =
                loaders.min(sharing_loaders + LOADERS_PER_SHARED_PART.div_ceil(share.of.into()));
        }
    }
    for blocks in [&mut own.blocks, &mut shared_out] {
        blocks.sort_unstable_by_key(|saved| saved.block);
    }
    node.expect(&mut own.blocks.iter().chain(&shared_out).flat_map(SavedBlock::live_chunks));

    let (read_bytes, kept_bytes, sums) = Default::default();
    let loading = Loading { reader, node, read_bytes, kept_bytes, sums };
    let groups = [(loaders, &own.blocks, true), (sharing_loaders, &shared_out, false)];
    try_in_parallel(groups.len(), &groups, |&(threads, blocks, is_of_base)| {
        try_in_parallel(threads, blocks, |saved| loading.load_block(saved, is_of_base))
    })?;

    let sums = loading.sums.into_inner();
    // Those of older formats are of another kind.
    own.blocks.iter_mut().flat_map(|it| &mut it.chunks).for_each(|chunk| chunk.sum = None);
    own.fill_in_sums(&sums);
    let (read_bytes, kept_bytes) =
        (loading.read_bytes.into_inner(), loading.kept_bytes.into_inner());
    Ok((Base::new(own, sums), Loaded { damaged: reader.damaged(), read_bytes, kept_bytes }))
}

struct Loading<'a, Node> {
    reader: &'a Reader,
    node: &'a Node,
    read_bytes: AtomicU64,
    kept_bytes: AtomicU64,
    sums: Mutex<FxHashMap<Extent, Sums>>,
}

impl<Node: Loader> Loading<'_, Node> {
    fn load_block(&self, saved: &SavedBlock, is_of_base: bool) -> Result<(), String> {
        let live = Vec::from_iter(saved.live_chunks());
        self.node.foresee(&live);
        let recalled = Vec::from_iter(live.iter().map(|it| self.recall(it, is_of_base)));
        if !recalled.contains(&false) {
            return Ok(());
        }
        self.read_bytes.fetch_add(saved.block.len, Relaxed);
        let packed = self.reader.read(&saved.block).map_err(|error| error.to_string())?;
        let bytes = (saved.unpack(packed))
            .map_err(|error| format!("cannot understand {}: {error}", saved.block.segment))?;
        for ((chunk, bytes), _) in saved.divide(&bytes).zip(recalled).filter(|it| !it.1) {
            if is_of_base {
                self.note(chunk.extent, Sums::new(chunk.pages, chunk.stored, &bytes));
            }
            self.node.install(&chunk, Cow::into_owned(bytes));
        }
        Ok(())
    }

    /// Says whether it has installed the chunk without its block.
    fn recall(&self, chunk: &Chunk, is_of_base: bool) -> bool {
        let bytes =
            if chunk.stored.is_empty() { Some(Vec::new()) } else { self.node.recall(chunk) };
        let Some((sums, bytes)) = bytes.and_then(|it| Some((chunk.check(&it)?, it))) else {
            return false;
        };
        if is_of_base {
            self.note(chunk.extent, sums);
        }
        self.kept_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.node.install(chunk, bytes);
        true
    }

    fn note(&self, extent: Extent, more: Sums) {
        self.sums.lock().entry(extent).and_modify(|it| *it = it.join(&more)).or_insert(more);
    }
}

pub fn read_index(reader: &Reader, index: &Block) -> Result<Index, String> {
    let bytes = reader.read(index).map_err(|error| error.to_string())?;
    decode(Kind::INDEX, &bytes)
        .map_err(|error| format!("cannot understand {}: {error}", index.segment))
}

/// Of the segments that have pages. The index is in the `block`, which ends its own.
fn sizes(index: &Index, block: &Block) -> BTreeMap<Segment, u64> {
    let mut sizes = index.segment_bytes.clone();
    for block in index.blocks.iter().map(|it| &it.block) {
        let size = sizes.entry(block.segment).or_default();
        *size = (block.offset + block.len).max(*size);
    }
    sizes.entry(block.segment).and_modify(|size| *size = block.offset + block.len);
    sizes
}

/// Neighbours stay together, since one thread probably uses them all. Each block is in exactly one share.
fn blocks_in(mut index: Index, share: Share) -> impl Iterator<Item = SavedBlock> {
    let all = index.blocks.iter().map(SavedBlock::covered_bytes).sum::<u64>().max(1);
    let mut before = 0;
    index.blocks.sort_by_key(|saved| saved.chunks.first().map(|chunk| chunk.extent));
    index.blocks.into_iter().filter(move |saved| {
        let number = before * u64::from(share.of) / all;
        before += saved.covered_bytes();
        number == u64::from(share.number)
    })
}
