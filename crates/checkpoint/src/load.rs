//! Reading a node's shares of a checkpoint.

use tessellate_formats::{Kind, decode};
use tessellate_store::Reader;
use tessellate_types::Extent;
use tessellate_wire::Share;

use crate::parallel::try_in_parallel;
use crate::{Chunk, Index, Pages};

/// Each loader waits for a store and then for a home, so there are more of them than cores.
const LOADERS_PER_CORE: usize = 2;
/// On all nodes together: enough to fill a link, and far fewer than a store lets dial at once.
const LOADERS_PER_SHARED_PART: usize = 96;

/// Gives all the pages of `shares` to `install`, on several threads at once.
pub fn load(
    reader: &Reader,
    shares: Vec<Share>,
    cores: usize,
    install: impl Fn(Pages<Vec<u8>>) + Sync,
) -> Result<(), String> {
    // A part that many nodes share out comes from one store, over one link. So it is begun at
    // once, beside this node's own, and few loaders are enough.
    let loaders = cores * LOADERS_PER_CORE;
    let (mut own, mut shared_out, mut sharing_loaders) = (Vec::new(), Vec::new(), 0);
    for share in shares {
        let bytes = reader.read(&share.index).map_err(|error| error.to_string())?;
        let index: Index = decode(Kind::INDEX, &bytes)
            .map_err(|error| format!("cannot understand {}: {error}", share.index.segment))?;
        // Neighbours stay together, since one thread probably uses them all.
        let bound = |number| index.chunks.len() * usize::from(number) / usize::from(share.of);
        let (start, end) = (bound(share.number), bound(share.number + 1));
        let chunks = if share.of == 1 { &mut own } else { &mut shared_out };
        chunks.extend(index.chunks.into_iter().take(end).skip(start));
        if share.of > 1 {
            sharing_loaders =
                loaders.min(sharing_loaders + LOADERS_PER_SHARED_PART.div_ceil(share.of.into()));
        }
    }
    for chunks in [&mut own, &mut shared_out] {
        chunks.sort_unstable_by_key(|(_, chunk)| chunk.block);
    }

    let load_one =
        |(extent, chunk): &(Extent, Chunk)| Pages::read(reader, *extent, chunk).map(&install);
    let groups = [(loaders, own), (sharing_loaders, shared_out)];
    try_in_parallel(groups.len(), &groups, |(threads, chunks)| {
        try_in_parallel(*threads, chunks, load_one)
    })
}
