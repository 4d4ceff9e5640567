//! Sends the bytes of files to workers, compressed while the link cannot keep up.

use std::thread;

use parking_lot::{Condvar, Mutex};
use tessellate_net::{Lane, Mesh, encode, encoded_size, pack};
use tessellate_types::NodeId;
use tessellate_wire::ToWorker;

/// With this much on its way, the time that packing takes delays nothing.
const BACKLOG_BYTES: u64 = 8 << 20;
/// Less may be sent by one of the network's own threads, which must not wait.
const LEAST_PACKED_BYTES: usize = 128 << 10;

pub struct BulkSender {
    mesh: Mesh,
    /// How many more threads may pack now. Every guest thread can be reading at once, and
    /// heartbeats need a core too. `None` if nothing is packed.
    vacancies: Option<Mutex<usize>>,
    vacated: Condvar,
}

impl BulkSender {
    pub fn new(mesh: Mesh, compresses: bool) -> BulkSender {
        let packers = thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2));
        let vacancies = compresses.then(|| Mutex::new(packers));
        BulkSender { mesh, vacancies, vacated: Condvar::new() }
    }

    pub fn send(&self, to: NodeId, message: &ToWorker) {
        self.mesh.send(to, Lane::Bulk, self.packed(message).as_ref().unwrap_or(message));
    }

    fn packed(&self, message: &ToWorker) -> Option<ToWorker> {
        let (len, is_behind) = (encoded_size(message), || self.mesh.backlog() >= BACKLOG_BYTES);
        let vacancies =
            self.vacancies.as_ref().filter(|_| len >= LEAST_PACKED_BYTES && is_behind())?;
        let mut count = vacancies.lock();
        self.vacated.wait_while(&mut count, |count| *count == 0);
        *count -= 1;
        drop(count);
        // A fast link has caught up meanwhile.
        let packed = if is_behind() { pack(&encode(message)) } else { None };
        *vacancies.lock() += 1;
        self.vacated.notify_one();
        packed.map(|(packing, bytes)| ToWorker::Packed { packing, bytes, len })
    }
}
