//! Reading a node's shares of a checkpoint.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tessellate_formats::{Kind, decode};
use tessellate_store::Reader;
use tessellate_types::Block;
use tessellate_wire::Share;

use crate::index::{Chunk, Index, SavedBlock};
use crate::parallel::try_in_parallel;

/// Each loader waits for a store and then for a home, so there are more of them than cores.
const LOADERS_PER_CORE: usize = 2;
/// On all nodes together: enough to fill a link, and far fewer than a store lets dial at once.
const LOADERS_PER_SHARED_PART: usize = 96;

/// Gives all the pages of `shares` to `install`, a block's chunks at a time, on several threads at once.
/// `foresee` hears of each block's before it is read, and takes out those that it has installed from elsewhere.
/// Returns how many bytes it had to read.
pub fn load(
    reader: &Reader,
    shares: Vec<Share>,
    cores: usize,
    foresee: impl Fn(&mut Vec<Chunk>) + Sync,
    install: impl Fn(&[(Chunk, &[u8])]) + Sync,
) -> Result<u64, String> {
    // A part that many nodes share out comes from one store, over one link. So it is begun at
    // once, beside this node's own, and few loaders are enough.
    let loaders = cores * LOADERS_PER_CORE;
    let (mut own, mut shared_out, mut sharing_loaders) = (Vec::new(), Vec::new(), 0);
    for share in shares {
        let index = read_index(reader, &share.index)?;
        if share.of == 1 { &mut own } else { &mut shared_out }.extend(blocks_in(index, share));
        if share.of > 1 {
            sharing_loaders =
                loaders.min(sharing_loaders + LOADERS_PER_SHARED_PART.div_ceil(share.of.into()));
        }
    }
    for blocks in [&mut own, &mut shared_out] {
        blocks.sort_unstable_by_key(|saved| saved.block);
    }

    let read_bytes = AtomicU64::new(0);
    let load_one = |saved: &SavedBlock| {
        let mut wanted = Vec::from_iter(saved.live_chunks().copied());
        foresee(&mut wanted);
        if wanted.is_empty() {
            return Ok(());
        }
        read_bytes.fetch_add(saved.block.len, Relaxed);
        let packed = reader.read(&saved.block).map_err(|error| error.to_string())?;
        let bytes = (saved.unpack(packed))
            .map_err(|error| format!("cannot understand {}: {error}", saved.block.segment))?;
        let mut chunks = saved.divide(&bytes);
        chunks.retain(|(chunk, _)| wanted.iter().any(|it| it.extent == chunk.extent));
        install(&chunks);
        Ok(())
    };
    let groups = [(loaders, own), (sharing_loaders, shared_out)];
    try_in_parallel(groups.len(), &groups, |(threads, blocks)| {
        try_in_parallel(*threads, blocks, load_one)
    })
    .map(|()| read_bytes.into_inner())
}

pub fn read_index(reader: &Reader, index: &Block) -> Result<Index, String> {
    let bytes = reader.read(index).map_err(|error| error.to_string())?;
    decode(Kind::INDEX, &bytes)
        .map_err(|error| format!("cannot understand {}: {error}", index.segment))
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
