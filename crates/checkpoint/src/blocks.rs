//! How pages become a block of a segment, and come back.

use tessellate_net::{Packing, pack, unpack};
use tessellate_store::{Error, Reader};
use tessellate_types::{Block, Extent, PAGE_SIZE, PageSet};

use crate::Chunk;

/// One node's pages of one extent, as they were at a cut.
pub struct Pages<B> {
    pub extent: Extent,
    pub pages: PageSet,
    /// The pages that are in `bytes`. The others are all zeroes.
    pub stored: PageSet,
    pub bytes: B,
}

impl<B: AsRef<[u8]>> Pages<B> {
    /// Has `append` write them, packed if `may_pack` and that is worth it.
    pub fn write(
        &self,
        may_pack: bool,
        append: impl FnOnce(&[u8]) -> Result<Block, Error>,
    ) -> Result<Chunk, Error> {
        let packed = may_pack.then(|| pack(self.bytes.as_ref())).flatten();
        let (packing, bytes) = match &packed {
            Some((packing, bytes)) => (*packing, &bytes[..]),
            None => (Packing::None, self.bytes.as_ref()),
        };
        Ok(Chunk { pages: self.pages, stored: self.stored, packing, block: append(bytes)? })
    }
}

impl Pages<Vec<u8>> {
    pub(crate) fn read(reader: &Reader, extent: Extent, chunk: &Chunk) -> Result<Self, String> {
        let &Chunk { pages, stored, packing, block } = chunk;
        let packed = reader.read(&block).map_err(|error| error.to_string())?;
        let bytes = unpack(packing, packed, stored.count() as usize * PAGE_SIZE as usize)
            .map_err(|error| format!("cannot understand {}: {error}", block.segment))?;
        Ok(Pages { extent, pages, stored, bytes })
    }
}
