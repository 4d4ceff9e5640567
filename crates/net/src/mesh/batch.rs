//! Several messages for the price of one system call.

use serde::Serialize;
use tessellate_types::NodeId;

use super::{Lane, Mesh, Route};

/// The routes on which messages have been queued and not yet written.
#[derive(Default)]
pub struct Batch(Vec<Route>);

impl Mesh {
    /// As [`Mesh::send`], but the message need not leave before [`Mesh::send_batch`].
    pub fn queue(&self, batch: &mut Batch, to: NodeId, lane: Lane, message: &impl Serialize) {
        let route = Route { peer: to, lane };
        drop(self.append(route, message));
        if !batch.0.contains(&route) {
            batch.0.push(route);
        }
    }

    pub fn send_batch(&self, batch: &mut Batch) {
        batch.0.drain(..).for_each(|route| self.0.channel(route).outbox.lock().write_if_room());
    }
}
