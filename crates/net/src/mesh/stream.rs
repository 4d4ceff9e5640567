//! All that one end of a route has said, as bytes, kept from the first that may not have arrived.
//!
//! A stream has its own key, which outlives any connection. So a frame is sealed once, where it
//! was built, and to resend it is to write the same bytes again.
//!
//! A large message only reserves its place, as a [`Gap`]. It is copied and sealed with no lock held,
//! and what comes after it is not written until it is in.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::Serialize;
use serde_bytes::Bytes;
use tessellate_types::JobTime;

use super::header::{Header, Kind, Preamble};
use crate::bulk::credits::{Credits, keep_if_room};
use crate::secure::frame::{self, Cipher, MAX_MESSAGE_BYTES, OVERHEAD_BYTES, Seal, random_key};
use crate::{encode, encoded_size};

/// A chunk takes frames until it is this long. Chunks are dropped whole, so nothing is ever moved.
const CHUNK_BYTES: usize = 64 << 10;
/// What an urgent stream keeps of its emptied chunks, until it falls quiet.
const SPARE_BYTES: usize = 256 << 10;
const PIECE_BYTES: usize = 1 << 20;

pub struct Stream {
    key: [u8; 32],
    sealer: Cipher,
    /// Each with its position.
    chunks: VecDeque<(u64, Vec<u8>)>,
    end: u64,
    /// The positions of the chunks that are gaps, in order.
    gaps: Vec<u64>,
    spare: Vec<Vec<u8>>,
    /// Where a bulk stream's chunks come from and go.
    credits: Option<Arc<Credits>>,
}

/// The place of one frame, which is a chunk by itself.
pub struct Gap {
    position: u64,
    chunk: Vec<u8>,
    stamp: JobTime,
    header: Header,
    seal: Seal,
}

/// For [`Stream::fill`].
pub struct Filling(u64, Vec<u8>);

impl Gap {
    pub fn seal(mut self, message: &impl Serialize) -> Filling {
        let frame = frame::append(&mut self.chunk, &(self.header, message));
        frame::stamp(frame, self.stamp);
        self.seal.apply(frame);
        Filling(self.position, self.chunk)
    }
}

impl Stream {
    pub fn new(credits: Option<Arc<Credits>>) -> Stream {
        let (key, chunks, spare) = (random_key(), VecDeque::new(), Vec::new());
        Stream { key, sealer: Cipher::new(key), chunks, end: 0, gaps: Vec::new(), spare, credits }
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    /// How much of it can be written.
    pub fn sealed_end(&self) -> u64 {
        self.gaps.first().copied().unwrap_or(self.end)
    }

    pub fn preamble(&self, position: u64) -> Preamble {
        Preamble { key: self.key, position }
    }

    /// On the bulk lane, a large message leaves a gap that the caller must fill.
    pub fn push(
        &mut self,
        stamp: JobTime,
        header: Header,
        message: &impl Serialize,
    ) -> Option<Gap> {
        if let Some(credits) = &self.credits
            && let len @ CHUNK_BYTES..=MAX_MESSAGE_BYTES = encoded_size(&(header, message))
        {
            let (position, chunk) = (self.end, credits.empty_chunk());
            let seal = self.sealer.reserve(len + OVERHEAD_BYTES);
            self.chunks.push_back((position, Vec::new()));
            self.gaps.push(position);
            self.end += (len + OVERHEAD_BYTES) as u64;
            return Some(Gap { position, chunk, stamp, header, seal });
        }
        if self.try_push(stamp, header, message) {
            return None;
        }
        let piece = Header { kind: Kind::Piece, ..header };
        for bytes in encode(message).chunks(PIECE_BYTES) {
            assert!(self.try_push(stamp, piece, &Bytes::new(bytes)));
        }
        assert!(self.try_push(stamp, header, &()));
        None
    }

    pub fn fill(&mut self, Filling(position, chunk): Filling) {
        self.gaps.retain(|&gap| gap != position);
        let after = self.chunks.partition_point(|&(start, _)| start <= position);
        self.chunks[after - 1].1 = chunk;
    }

    /// Returns whether the message fitted one frame.
    fn try_push(&mut self, stamp: JobTime, header: Header, message: &impl Serialize) -> bool {
        let is_full = |(start, chunk): &(u64, Vec<u8>)| {
            chunk.len() >= CHUNK_BYTES || self.gaps.last() == Some(start)
        };
        if self.chunks.back().is_none_or(is_full) {
            let shared = self.credits.as_ref().map(|it| it.empty_chunk());
            self.chunks.push_back((self.end, shared.or(self.spare.pop()).unwrap_or_default()));
        }
        let (_, chunk) = self.chunks.back_mut().expect("there is one now");
        let Some(frame) = frame::try_append(chunk, &(header, message)) else { return false };
        frame::stamp(frame, stamp);
        self.sealer.seal(frame);
        self.end += frame.len() as u64;
        true
    }

    /// The bytes from `position`, which is before the sealed end, to the end of their chunk.
    pub fn at(&self, position: u64) -> &[u8] {
        let after = self.chunks.partition_point(|&(start, _)| start <= position);
        let (start, chunk) = &self.chunks[after - 1];
        &chunk[(position - start) as usize..]
    }

    pub fn forget_before(&mut self, position: u64) {
        let is_over = |(start, chunk): &mut (u64, Vec<u8>)| {
            *start + chunk.len() as u64 <= position && self.gaps.first() != Some(start)
        };
        while let Some((_, chunk)) = self.chunks.pop_front_if(is_over) {
            match &self.credits {
                Some(credits) => credits.release(chunk),
                None => keep_if_room(&mut self.spare, chunk, SPARE_BYTES),
            }
        }
    }

    /// A last acknowledgement is never itself acknowledged, and must not pin a whole chunk.
    pub fn shrink(&mut self, needed_from: u64) {
        self.spare.clear();
        if let Some((start, chunk)) = self.chunks.front_mut().filter(|it| it.0 <= needed_from) {
            chunk.drain(..(needed_from - *start) as usize);
            chunk.shrink_to_fit();
            *start = needed_from;
        }
    }
}

#[test]
fn gaps_that_are_filled_in_any_order_open_in_theirs() {
    let mut stream = Stream::new(Some(Arc::new(Credits::new(0))));
    let header = Header { received: 0, high_water: 0, is_deaf: false, kind: Kind::Message };
    let messages =
        [9, CHUNK_BYTES, 7, CHUNK_BYTES + 1, CHUNK_BYTES + 2, 5].map(|len| vec![1_u8; len]);
    let push = |it| stream.push(JobTime(0), header, it).map(|gap| gap.seal(it));
    let fillings = Vec::from_iter(messages.iter().filter_map(push));
    assert_eq!(fillings.len(), 3);

    let mut written = Vec::from(stream.at(0));
    for filling in fillings.into_iter().rev() {
        assert_eq!(stream.sealed_end(), written.len() as u64);
        stream.forget_before(written.len() as u64);
        stream.shrink(written.len() as u64);
        stream.fill(filling);
    }
    while (written.len() as u64) < stream.sealed_end() {
        written.extend(stream.at(written.len() as u64));
    }
    let (mut opener, mut rest) = (Cipher::new(stream.key), &mut written[..]);
    for message in &messages {
        let size = frame::size(rest).unwrap().unwrap();
        let frame = rest.split_off_mut(..size).unwrap();
        assert!(opener.open(frame).unwrap().1 == encode(&(header, message)));
    }
    assert!(rest.is_empty());
}
