//! All that one end of a route has said, as bytes, kept from the first that may not have arrived.
//!
//! A stream has its own key, which outlives any connection. So a frame is sealed once, where it
//! was built, and to resend it is to write the same bytes again.

use std::collections::VecDeque;

use serde::Serialize;
use tessellate_types::JobTime;

use super::header::{Header, Preamble};
use crate::secure::frame::{self, Cipher, random_key};

/// A chunk takes frames until it is this long. Chunks are dropped whole, so nothing is ever moved.
const CHUNK_BYTES: usize = 64 << 10;
/// Emptied chunks keep this much room, so that a large read or a few extents can be sent without
/// allocating.
const SPARE_BYTES: usize = 4 << 20;

pub struct Stream {
    key: [u8; 32],
    sealer: Cipher,
    /// Each with its position.
    chunks: VecDeque<(u64, Vec<u8>)>,
    end: u64,
    spare: Vec<Vec<u8>>,
}

impl Stream {
    pub fn new() -> Stream {
        let key = random_key();
        Stream { key, sealer: Cipher::new(key), chunks: VecDeque::new(), end: 0, spare: Vec::new() }
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn preamble(&self, position: u64) -> Preamble {
        Preamble { key: self.key, position }
    }

    pub fn push(&mut self, stamp: JobTime, header: Header, message: &impl Serialize) {
        if self.chunks.back().is_none_or(|(_, chunk)| chunk.len() >= CHUNK_BYTES) {
            self.chunks.push_back((self.end, self.spare.pop().unwrap_or_default()));
        }
        let (_, chunk) = self.chunks.back_mut().expect("there is one now");
        let frame = frame::append(chunk, &(header, message));
        frame::stamp(frame, stamp);
        self.sealer.seal(frame);
        self.end += frame.len() as u64;
    }

    /// The bytes from `position`, which is before the end, to the end of their chunk.
    pub fn at(&self, position: u64) -> &[u8] {
        let after = self.chunks.partition_point(|&(start, _)| start <= position);
        let (start, chunk) = &self.chunks[after - 1];
        &chunk[(position - start) as usize..]
    }

    pub fn forget_before(&mut self, position: u64) {
        let is_over = |(start, chunk): &mut (u64, Vec<u8>)| *start + chunk.len() as u64 <= position;
        while let Some((_, mut chunk)) = self.chunks.pop_front_if(is_over) {
            chunk.clear();
            if self.spare.iter().chain([&chunk]).map(Vec::capacity).sum::<usize>() <= SPARE_BYTES {
                self.spare.push(chunk);
            }
        }
    }
}
