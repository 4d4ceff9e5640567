use parking_lot::Mutex;
use tessellate_protocol::coherence::Piece;
use tessellate_store::Writer;
use tessellate_types::{Extent, PageSet};
use tessellate_wire::Part;

use super::in_parallel;
use super::index::{Chunk, Index};
use crate::memory::Content;
use crate::node::Node;

/// Saving takes one core in this many from the guest.
const CORES_PER_SAVER: usize = 4;

/// A cut on its way to disk.
///
/// Pages that are about to change go straight to the page cache, so however fast the guest writes,
/// no copies pile up outside the node's budget.
pub struct Saving {
    writer: Writer,
    /// The first error spoils the checkpoint, but never disturbs the job.
    chunks: Mutex<Result<Vec<(Extent, Chunk)>, String>>,
}

impl Saving {
    pub(super) fn new(writer: Writer) -> Saving {
        Saving { writer, chunks: Mutex::new(Ok(Vec::new())) }
    }

    pub fn add(&self, extent: Extent, pages: PageSet, content: &Content) {
        let appended = self.writer.append(content.bytes());
        match (&mut *self.chunks.lock(), appended) {
            (Ok(chunks), Ok(block)) => {
                chunks.push((extent, Chunk { pages, stored: content.stored(), block }));
            }
            (chunks @ Ok(_), Err(error)) => *chunks = Err(error.to_string()),
            (Err(_), _) => {}
        }
    }

    /// Saves whatever the guest has not already forced out, and returns once it is on two machines.
    pub(super) fn finish(
        &self,
        node: &'static Node,
        pieces: &[Piece],
        previous: Index,
        replica: &str,
    ) -> Result<(Index, Part), String> {
        tessellate_sys::thread::mark_batch();
        let changed: Vec<_> = pieces.iter().filter(|piece| !piece.unchanged).collect();
        in_parallel(node.cores.len().div_ceil(CORES_PER_SAVER), &changed, |piece| {
            let extent = piece.extent;
            node.shard(extent).step(extent, |shard, host| shard.preserve(host, extent));
            self.writer.pace();
            Ok(())
        })?;
        node.memory.end_saving();

        let written = std::mem::replace(&mut *self.chunks.lock(), Ok(Vec::new()))?;
        let written_bytes = written.iter().map(|(_, chunk)| chunk.block.len).sum();
        let unchanged = pieces.iter().filter(|piece| piece.unchanged);
        let kept = unchanged.map(|piece| (piece.extent, previous.chunks[&piece.extent]));
        let mut index = Index { chunks: kept.chain(written).collect(), ..Index::default() };
        index.segment_bytes = previous.segment_bytes;
        index.segment_bytes.insert(self.writer.segment(), written_bytes);

        let is_saved = |piece: &Piece| {
            index.chunks.get(&piece.extent).is_some_and(|chunk| chunk.pages == piece.pages)
        };
        assert!(index.chunks.len() == pieces.len() && pieces.iter().all(is_saved));

        let bytes = postcard::to_stdvec(&index).expect("an index can be serialized");
        let block = self.writer.append(&bytes).map_err(|error| error.to_string())?;
        self.writer.finish(replica).map_err(|error| error.to_string())?;

        let mut segments = index.segments();
        segments.insert(block.segment);
        let resident_bytes = index.resident_bytes();
        Ok((index, Part { index: block, segments, resident_bytes, written_bytes }))
    }
}
