//! The lanes between two processes, and which of them a bulk message takes.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_types::NodeId;

use super::{Mesh, Route};

const EXTRA_LANES: u8 = 7;
/// With this much on its way on each of a peer's bulk lanes, another is opened.
const BUSY_BYTES: u64 = 768 << 10;
/// Connections that overflow this machine's queue shut each other out for 200 ms at a time. The link is
/// full then, so one for each peer has to do for this long.
const NARROWING: Duration = Duration::from_secs(30);

/// Messages keep their order within a lane. Lanes share no connection, so bulk traffic never queues
/// ahead of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lane {
    Urgent,
    Bulk,
    /// More bulk lanes: one core at a time reads a connection, and a network may limit each one's rate.
    /// See [`Mesh::freest_bulk_lane`].
    Extra(u8),
}

impl Lane {
    /// Those that a sender may choose for itself.
    pub const ALL: [Lane; 2] = [Lane::Urgent, Lane::Bulk];
    pub(super) const COUNT: usize = Lane::ALL.len() + EXTRA_LANES as usize;

    /// In the order of their indexes.
    pub(super) fn every() -> impl Iterator<Item = Lane> {
        Lane::ALL.into_iter().chain((0..EXTRA_LANES).map(Lane::Extra))
    }

    pub(super) fn index(self) -> usize {
        match self {
            Lane::Urgent => 0,
            Lane::Bulk => 1,
            Lane::Extra(number) => Lane::ALL.len() + usize::from(number % EXTRA_LANES),
        }
    }

    pub(super) fn is_bulk(self) -> bool {
        self != Lane::Urgent
    }
}

impl Mesh {
    /// For a message that others may overtake. If all that are open are busy, this has another
    /// dialled, up to `most`. No message waits for that.
    pub fn freest_bulk_lane(&self, peer: NodeId, most: usize) -> Lane {
        if self.now().0 < self.0.narrowed_until.load(Relaxed) {
            return Lane::Bulk;
        }
        let share = usize::from(self.limits().connections / self.nodes());
        let (mut freest, mut unopened) = ((u64::MAX, Lane::Bulk), None);
        for lane in Lane::every().take(share).skip(1).take(most) {
            let route = Route { peer, lane };
            // If it is locked, another core is writing to it.
            match self.0.channel(route).outbox.try_lock() {
                Ok(outbox) if !outbox.is_connected() => unopened = unopened.or(Some(route)),
                Ok(outbox) if outbox.is_shut_out() => {
                    self.0.narrowed_until.store((self.now() + NARROWING).0, Relaxed);
                }
                Ok(outbox) if outbox.charged() < freest.0 => freest = (outbox.charged(), lane),
                _ => {}
            }
        }
        if let Some(route) = unopened.filter(|_| freest.0 >= BUSY_BYTES) {
            self.0.demand(route, &mut self.0.channel(route).outbox.lock());
        }
        freest.1
    }
}
