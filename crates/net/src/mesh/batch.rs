//! Several messages for the price of one system call.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use serde::Serialize;
use tessellate_types::NodeId;

use super::outbox::write_unlocked;
use super::{Channel, Lane, Mesh, Route, monotonic_now};

const WORD: usize = u64::BITS as usize;

/// A bit for each channel on which messages have been queued and not yet written.
pub(super) struct Unsent(Vec<AtomicU64>);

impl Unsent {
    pub fn new(channels: usize) -> Unsent {
        Unsent((0..channels.div_ceil(WORD)).map(|_| 0.into()).collect())
    }

    fn add(&self, index: usize) {
        self.0[index / WORD].fetch_or(1 << (index % WORD), SeqCst);
    }
}

impl Mesh {
    /// As [`Mesh::send`], but the message need not leave before somebody calls [`Mesh::send_queued`].
    pub fn queue(&self, to: NodeId, lane: Lane, message: &impl Serialize) {
        let route = Route { peer: to, lane };
        drop(self.append(route, message));
        self.0.unsent.add(self.0.index(route));
    }

    /// The same, and nor need it leave before somebody has called [`Mesh::queue_held`].
    pub fn hold(&self, to: NodeId, lane: Lane, message: &impl Serialize) {
        let route = Route { peer: to, lane };
        drop(self.append(route, message));
        self.0.held.add(self.0.index(route));
    }

    pub fn queue_held(&self) {
        for (held, unsent) in self.0.held.0.iter().zip(&self.0.unsent.0) {
            unsent.fetch_or(held.swap(0, SeqCst), SeqCst);
        }
    }

    /// Writes once to each route on which any thread has queued anything.
    pub fn send_queued(&self) {
        for (word, channels) in self.0.unsent.0.iter().zip(self.0.channels.chunks(WORD)) {
            let mut bits = if word.load(SeqCst) == 0 { 0 } else { word.swap(0, SeqCst) };
            while bits != 0 {
                let Channel { outbox: lock, tally, .. } = &channels[bits.trailing_zeros() as usize];
                let mut outbox = lock.lock();
                outbox.add_timing(tally, monotonic_now());
                write_unlocked(lock, outbox);
                bits &= bits - 1;
            }
        }
    }
}
