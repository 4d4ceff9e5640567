//! Keeping a page for a moment after its fault has been served.
//!
//! A hold is a pin with a deadline. Most are never contended, so they cost no timer: they are
//! released by whoever next locks their shard.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use parking_lot::{Condvar, Mutex};
use tessellate_protocol::Ticket;
use tessellate_types::{Extent, JobTime};

use super::Locked;
use crate::node::Node;

pub(super) struct Hold {
    extent: Extent,
    ticket: Ticket,
    until: JobTime,
    has_alarm: bool,
}

/// When to look at the holds that another node is waiting for.
#[derive(Default)]
pub(super) struct Alarms {
    due: Mutex<BinaryHeap<Reverse<(JobTime, Extent)>>>,
    earlier: Condvar,
}

impl Locked {
    /// Releases the ticket's pin at `until`.
    pub fn hold(&mut self, extent: Extent, ticket: Ticket, until: JobTime) {
        self.state.holds.push(Hold { extent, ticket, until, has_alarm: false });
        self.watch_holds(extent);
    }

    pub(super) fn release_expired_holds(&mut self) {
        if self.state.holds.is_empty() {
            return;
        }
        let now = self.node.now();
        while let Some(index) = self.state.holds.iter().position(|hold| hold.until <= now) {
            let Hold { extent, ticket, .. } = self.state.holds.swap_remove(index);
            self.drive(|shard, host| shard.release(host, extent, ticket));
        }
    }

    pub(super) fn watch_holds(&mut self, extent: Extent) {
        if self.state.holds.is_empty() || !self.state.protocol.is_contended(extent) {
            return;
        }
        for hold in &mut self.state.holds {
            if hold.extent == extent && !hold.has_alarm {
                hold.has_alarm = true;
                self.node.memory.alarms.set(hold.until, extent);
            }
        }
    }
}

impl Alarms {
    fn set(&self, at: JobTime, extent: Extent) {
        let mut due = self.due.lock();
        due.push(Reverse((at, extent)));
        if due.peek() == Some(&Reverse((at, extent))) {
            self.earlier.notify_one();
        }
    }

    fn next(&self, node: &Node) -> Extent {
        let mut due = self.due.lock();
        loop {
            let now = node.now();
            match due.peek() {
                Some(&Reverse((at, extent))) if at <= now => {
                    due.pop();
                    return extent;
                }
                Some(&Reverse((at, _))) => _ = self.earlier.wait_for(&mut due, at.since(now)),
                None => self.earlier.wait(&mut due),
            }
        }
    }
}

/// The thread that ends contended holds on time.
pub fn end_holds(node: &'static Node) {
    tessellate_sys::thread::mark_latency_critical();
    loop {
        let extent = node.memory.alarms.next(node);
        node.shard(extent).release_expired_holds();
    }
}
