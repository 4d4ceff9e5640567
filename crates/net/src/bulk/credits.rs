//! The memory behind a mesh's bulk lane. There is one allowance for all peers, so it does not add up.
//!
//! Sending never waits, since handlers send. Back-pressure comes from senders that put work off
//! while the mesh is congested. That cannot deadlock: a backlog drains as soon as peers read it,
//! and they read whatever their own backlog is.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use antidote::Mutex;

use super::Class;

/// Emptied chunks keep this much room, so that a large read or a few extents can be sent without
/// allocating.
const SPARE_BYTES: usize = 6 << 20;

pub struct Credits {
    limit: u64,
    /// Sent, and waiting to be acknowledged.
    bytes: AtomicU64,
    spare: Mutex<Vec<Vec<u8>>>,
}

impl Credits {
    pub fn new(limit: u64) -> Credits {
        Credits { limit, bytes: 0.into(), spare: Mutex::default() }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn allow(&self, class: Class) -> bool {
        class.may_send(|| self.bytes(), self.limit)
    }

    /// From here on, acknowledgements are worth asking for.
    pub fn is_half_full(&self) -> bool {
        self.bytes.load(Relaxed) >= self.limit / 2
    }

    /// One route's part has changed.
    pub fn adjust(&self, from: u64, to: u64) {
        self.bytes.fetch_add(to.wrapping_sub(from), Relaxed);
    }

    pub fn empty_chunk(&self) -> Vec<u8> {
        self.spare.lock().pop().unwrap_or_default()
    }

    pub fn release(&self, chunk: Vec<u8>) {
        keep_if_room(&mut self.spare.lock(), chunk, SPARE_BYTES);
    }
}

pub fn keep_if_room(spare: &mut Vec<Vec<u8>>, mut chunk: Vec<u8>, room: usize) {
    chunk.clear();
    if spare.iter().chain([&chunk]).map(Vec::capacity).sum::<usize>() <= room {
        spare.push(chunk);
    }
}
