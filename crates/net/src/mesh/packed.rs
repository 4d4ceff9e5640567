//! Large messages, which are compressed while the link cannot keep up.

use serde::Serialize;
use tessellate_types::NodeId;

use super::{Mesh, Route};
use crate::{Class, Packing, encode, encoded_size, pack};

/// With this much on its way, the time that packing takes delays nothing.
const BEHIND_BYTES: u64 = 8 << 20;
/// Less may be sent by one of the network's own threads, which must not wait.
const LEAST_PACKED_BYTES: usize = 128 << 10;

impl Mesh {
    /// Sends it as [`Class::File`], and may wait for a core to pack with. Then `wrap` makes the message
    /// that is sent instead, from the packed bytes and their length when unpacked.
    pub fn send_or_pack<M: Serialize>(
        &self,
        to: NodeId,
        message: &M,
        wrap: impl FnOnce(Packing, Vec<u8>, usize) -> M,
    ) {
        let lane = Class::File.lane();
        let (len, is_behind) = (encoded_size(message), || self.backlog() >= BEHIND_BYTES);
        if len < LEAST_PACKED_BYTES {
            return self.send(to, lane, message);
        }
        let turn = self.0.channel(Route { peer: to, lane }).turn.lock();
        if !is_behind() {
            return self.send(to, lane, message);
        }
        drop(turn);
        // A fast link may catch up meanwhile.
        let packed = self.0.packers.run(|| is_behind().then(|| pack(&encode(message))).flatten());
        let packed = packed.map(|(packing, bytes)| wrap(packing, bytes, len));
        self.send(to, lane, packed.as_ref().unwrap_or(message));
    }
}
