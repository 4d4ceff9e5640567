//! All that one end of a route has said, as bytes, kept from the first that may not have arrived.
//!
//! A stream has its own key, which outlives any connection. So a frame is sealed once, where it
//! was built, and to resend it is to write the same bytes again.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::Serialize;
use serde_bytes::Bytes;
use tessellate_types::JobTime;

use super::header::{Header, Kind, Preamble};
use crate::bulk::credits::{Credits, keep_if_room};
use crate::encode;
use crate::secure::frame::{self, Cipher, random_key};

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
    spare: Vec<Vec<u8>>,
    /// Where a bulk stream's chunks come from and go.
    credits: Option<Arc<Credits>>,
}

impl Stream {
    pub fn new(credits: Option<Arc<Credits>>) -> Stream {
        let (key, chunks, spare) = (random_key(), VecDeque::new(), Vec::new());
        Stream { key, sealer: Cipher::new(key), chunks, end: 0, spare, credits }
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn preamble(&self, position: u64) -> Preamble {
        Preamble { key: self.key, position }
    }

    pub fn push(&mut self, stamp: JobTime, header: Header, message: &impl Serialize) {
        if self.try_push(stamp, header, message) {
            return;
        }
        let piece = Header { kind: Kind::Piece, ..header };
        for bytes in encode(message).chunks(PIECE_BYTES) {
            assert!(self.try_push(stamp, piece, &Bytes::new(bytes)));
        }
        assert!(self.try_push(stamp, header, &()));
    }

    /// Returns whether the message fitted one frame.
    fn try_push(&mut self, stamp: JobTime, header: Header, message: &impl Serialize) -> bool {
        if self.chunks.back().is_none_or(|(_, chunk)| chunk.len() >= CHUNK_BYTES) {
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

    /// The bytes from `position`, which is before the end, to the end of their chunk.
    pub fn at(&self, position: u64) -> &[u8] {
        let after = self.chunks.partition_point(|&(start, _)| start <= position);
        let (start, chunk) = &self.chunks[after - 1];
        &chunk[(position - start) as usize..]
    }

    pub fn forget_before(&mut self, position: u64) {
        let is_over = |(start, chunk): &mut (u64, Vec<u8>)| *start + chunk.len() as u64 <= position;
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
