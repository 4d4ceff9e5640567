//! The workers on other nodes that a daemon starts and ends together with its own.

use std::sync::OnceLock;
use std::time::Instant;

use parking_lot::Mutex;
use tessellate_net::Credentials;
use tessellate_types::NodeId;

use crate::tenancy::{Claim, ENDING_PATIENCE, Processes, Started, Tenancy};

#[derive(Default)]
pub struct Wards {
    started: OnceLock<Started>,
    children: Mutex<Vec<Tenancy>>,
}

impl Wards {
    /// A repeated claim gets the first one's answer.
    pub fn start(&self, claim: &Claim, credentials: &Credentials, own: Processes) -> &Started {
        self.started.get_or_init(|| {
            // It waits for them, and so does whoever would end them.
            let mut children = self.children.lock();
            let (tenancies, below) = claim.start_children(credentials)?;
            *children = tenancies;
            Ok([vec![own], below].concat())
        })
    }

    /// Returns those that are gone in time. The launcher sees to the rest.
    pub fn end(&self, levels: u32) -> Vec<NodeId> {
        let children = std::mem::take(&mut *self.children.lock());
        children.iter().for_each(Tenancy::end);
        let (deadline, mut gone) = (Instant::now() + ENDING_PATIENCE * levels, Vec::new());
        for mut child in children {
            if let Ok(ending) = child.await_end(deadline.saturating_duration_since(Instant::now()))
            {
                gone.extend(ending.below.into_iter().chain([child.node]));
            }
        }
        gone
    }

    /// For when our own worker has died. If they died with it, they might be blamed in its place.
    pub fn release(&self) {
        self.children.lock().drain(..).for_each(Tenancy::release);
    }
}
