//! How pages become a block of a segment, and come back.

use std::borrow::Cow;

use tessellate_net::{Packing, pack, unpack};
use tessellate_store::{Buffer, Error};
use tessellate_types::{Block, Extent, PAGE_SIZE, Page, PageSet};

use crate::Reuse;
use crate::changes::Examined;
use crate::index::{Chunk, SavedBlock, bytes_of};
use crate::sums::Sums;

const PAGE: usize = PAGE_SIZE as usize;
/// So much fits a core's cache, and is likely to be all of one kind.
const SLICE_BYTES: usize = Extent::SIZE as usize;

/// A block that is being filled with copies of pages.
#[derive(Default)]
pub struct Batch {
    bytes: Buffer,
    chunks: Vec<Chunk>,
}

impl Batch {
    /// Has `read` fill in each of `pages`, in order. The batch must not be full.
    pub fn add(&mut self, extent: Extent, pages: PageSet, mut read: impl FnMut(Page, &mut [u8])) {
        let mut stored = PageSet::EMPTY;
        for slot in pages.slots() {
            let copy = &mut self.bytes.room()[..PAGE];
            read(extent.page(slot), copy);
            if *copy != [0; PAGE] {
                stored |= PageSet::single(slot);
                self.bytes.advance(PAGE);
            }
        }
        self.chunks.push(Chunk { extent, pages, stored, sum: None });
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() + Extent::SIZE as usize > Buffer::BYTES
            || self.chunks.len() == Buffer::BYTES / PAGE
    }

    /// One for each of its extents.
    pub(crate) fn examine(&self, reuse: &Reuse) -> Vec<Examined> {
        let examine = |(Chunk { extent, pages, stored, .. }, bytes)| {
            let sums = Sums::new(pages, stored, bytes);
            Examined { extent, staying: reuse.staying(extent, &sums), sums }
        };
        with_bytes(&self.chunks, &self.bytes).map(examine).collect()
    }

    /// Adds the pages that are not staying to `rest`, and calls `on_full` whenever that is. This is then empty.
    pub(crate) fn sift(
        &mut self,
        examined: &[Examined],
        rest: &mut Batch,
        mut on_full: impl FnMut(&mut Batch) -> Result<(), Error>,
    ) -> Result<(), Error> {
        for ((chunk, bytes), found) in with_bytes(&self.chunks, &self.bytes).zip(examined) {
            let chunk = Chunk { pages: chunk.pages - found.staying, ..chunk };
            if chunk.pages.is_empty() {
                continue;
            }
            for page in live_pages(chunk, bytes) {
                rest.bytes.room()[..PAGE].copy_from_slice(page);
                rest.bytes.advance(PAGE);
            }
            rest.chunks.push(chunk.live());
            if rest.is_full() {
                on_full(rest)?;
            }
        }
        self.chunks.clear();
        self.bytes.clear();
        Ok(())
    }

    /// Has `append` write it, packed if `may_pack` and that is worth it. It is then empty again.
    pub fn write(
        &mut self,
        may_pack: bool,
        append: impl FnOnce(&[u8]) -> Result<Block, Error>,
    ) -> Result<SavedBlock, Error> {
        let (mut slices, mut end) = (Vec::new(), 0);
        // No slice grows, so they are packed in place.
        for start in (0..self.bytes.len()).step_by(SLICE_BYTES) {
            let slice = start..self.bytes.len().min(start + SLICE_BYTES);
            let (packing, len) = match may_pack.then(|| pack(&self.bytes[slice.clone()])).flatten()
            {
                Some((packing, packed)) => {
                    self.bytes[end..][..packed.len()].copy_from_slice(&packed);
                    (packing, packed.len())
                }
                None => {
                    if end < start {
                        self.bytes.copy_within(slice.clone(), end);
                    }
                    (Packing::None, slice.len())
                }
            };
            slices.push((packing, len as u64));
            end += len;
        }
        let (block, chunks) = (append(&self.bytes[..end]), std::mem::take(&mut self.chunks));
        self.bytes.clear();
        Ok(SavedBlock { block: block?, slices, chunks })
    }
}

impl SavedBlock {
    /// From the block's own bytes.
    pub(crate) fn unpack(&self, packed: Vec<u8>) -> Result<Vec<u8>, tessellate_net::Error> {
        let len = self.unpacked_bytes() as usize;
        if packed.len() == len && self.slices.iter().all(|it| it.0 == Packing::None) {
            return Ok(packed);
        }
        let (mut bytes, mut rest) = (Vec::with_capacity(len), &packed[..]);
        for &(packing, packed_len) in &self.slices {
            let slice = rest.split_off(..packed_len as usize).expect("the index is the block's");
            bytes.extend(unpack(packing, slice.into(), SLICE_BYTES.min(len - bytes.len()))?);
        }
        Ok(bytes)
    }

    /// Each live chunk, with its stored pages from among the `unpacked` bytes.
    pub(crate) fn divide<'a>(
        &'a self,
        unpacked: &'a [u8],
    ) -> impl Iterator<Item = (Chunk, Cow<'a, [u8]>)> {
        let live = with_bytes(&self.chunks, unpacked).filter(|(chunk, _)| !chunk.pages.is_empty());
        live.map(|(chunk, bytes)| match chunk.pages.covers(chunk.stored) {
            true => (chunk, bytes.into()),
            false => (chunk.live(), Vec::from_iter(live_pages(chunk, bytes)).concat().into()),
        })
    }
}

fn with_bytes<'a>(
    chunks: &'a [Chunk],
    mut bytes: &'a [u8],
) -> impl Iterator<Item = (Chunk, &'a [u8])> {
    chunks.iter().map(move |&chunk| {
        (chunk, bytes.split_off(..bytes_of(chunk.stored) as usize).expect("they are the block's"))
    })
}

/// From the `bytes` of all that it has stored.
fn live_pages(chunk: Chunk, bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let stored = chunk.stored.slots().zip(bytes.chunks(PAGE));
    stored.filter(move |(slot, _)| chunk.pages.contains(*slot)).map(|(_, page)| page)
}

#[test]
fn a_block_comes_back_whichever_of_its_slices_were_packed() {
    // Noise, mostly zeroes and all zeroes, in turn.
    let read = |page: Page, into: &mut [u8]| {
        let noise = [PAGE, 99, 0][page.extent().0 as usize % 3];
        into.fill(0);
        blake3::Hasher::new()
            .update(&page.addr().0.to_le_bytes())
            .finalize_xof()
            .fill(&mut into[..noise]);
    };
    let (mut batch, mut packed) = (Batch::default(), Vec::new());
    (0..10).for_each(|extent| batch.add(Extent(extent), PageSet::run(1..64), read));
    let bytes = batch.bytes.to_vec();
    let (job, epoch) = (tessellate_types::JobId(1), tessellate_types::Epoch(0));
    let (checkpoint, author) = (tessellate_types::Checkpoint(1), tessellate_types::Author::Files);
    let segment = tessellate_types::Segment { job, epoch, checkpoint, author };
    let append = |bytes: &[u8]| {
        packed = bytes.into();
        Ok(Block { segment, offset: 0, len: bytes.len() as u64, blake3: [0; 32] })
    };
    let saved = batch.write(true, append).unwrap();
    let plain = saved.slices.iter().filter(|it| it.0 == Packing::None).count();
    assert_eq!((saved.slices.len(), plain, bytes.len()), (7, 4, 7 * 63 * PAGE));
    assert!(batch.is_empty() && saved.unpack(packed).unwrap() == bytes);
}
