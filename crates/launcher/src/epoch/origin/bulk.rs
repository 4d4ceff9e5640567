//! Sends the bytes of files to workers, compressed while the link cannot keep up.

use std::thread;

use parking_lot::{Condvar, Mutex};
use tessellate_net::{Lane, Mesh, Packing, encode, encoded_size, pack};
use tessellate_types::NodeId;
use tessellate_wire::ToWorker;

/// With this much on its way, the time that packing takes delays nothing.
const BACKLOG_BYTES: u64 = 8 << 20;
/// Less may be sent by one of the network's own threads, which must not wait.
const LEAST_PACKED_BYTES: usize = 128 << 10;

pub struct BulkSender {
    mesh: Mesh,
    /// How many more threads may pack now. Every guest thread can be reading at once, and
    /// heartbeats need a core too.
    vacancies: Mutex<usize>,
    vacated: Condvar,
    /// One for each node. Replies that are ready together would otherwise all find the link idle.
    turns: Vec<Mutex<()>>,
}

impl BulkSender {
    pub fn new(mesh: Mesh) -> BulkSender {
        let packers = thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2));
        let vacancies = Mutex::new(packers);
        let turns = NodeId::all(mesh.nodes()).map(|_| Mutex::new(())).collect();
        BulkSender { mesh, turns, vacancies, vacated: Condvar::new() }
    }

    pub fn send(&self, to: NodeId, message: &ToWorker) {
        let len = encoded_size(message);
        if len < LEAST_PACKED_BYTES {
            return self.mesh.send(to, Lane::Bulk, message);
        }
        let turn = self.turns[to.index()].lock();
        if !self.is_behind() {
            return self.mesh.send(to, Lane::Bulk, message);
        }
        drop(turn);
        let packed = self.pack(message);
        let packed = packed.map(|(packing, bytes)| ToWorker::Packed { packing, bytes, len });
        self.mesh.send(to, Lane::Bulk, packed.as_ref().unwrap_or(message));
    }

    fn is_behind(&self) -> bool {
        self.mesh.backlog() >= BACKLOG_BYTES
    }

    fn pack(&self, message: &ToWorker) -> Option<(Packing, Vec<u8>)> {
        let mut count = self.vacancies.lock();
        self.vacated.wait_while(&mut count, |count| *count == 0);
        *count -= 1;
        drop(count);
        // A fast link has caught up meanwhile.
        let packed = if self.is_behind() { pack(&encode(message)) } else { None };
        *self.vacancies.lock() += 1;
        self.vacated.notify_one();
        packed
    }
}
