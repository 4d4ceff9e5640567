//! Which threads are busy, and moving them at the placement controller's word.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use tessellate_policy::placement::{Move, Sample};
use tessellate_types::{NodeId, Tid};

use crate::mailbox::Status;
use crate::threads::{ThreadHandle, ThreadTable};

pub struct Census(pub &'static ThreadTable);

impl Census {
    /// Counts the threads as they are at this moment, unless they are being stopped.
    pub fn take(&self) -> Option<Sample> {
        let is_stopping = || self.0.is_halted() || self.0.is_forking();
        let (was_stopping, mut sample) = (is_stopping(), Sample::default());
        for (_, thread) in self.0.all() {
            let awake = !thread.status.is_dozing();
            let stalled = !awake && thread.status.is_stalled();
            thread.on_tick(awake || stalled || thread.status.wait_state.is_at_lock());
            sample.awake += u32::from(awake);
            sample.stalled += u32::from(stalled);
            sample.calling += u32::from(thread.status.wait_state.is_in_call());
            sample.busy += u32::from(thread.is_busy() && !thread.is_leaving());
            sample.movable += u32::from(!thread.placed_by_hand.load(SeqCst));
        }
        (!was_stopping && !is_stopping()).then_some(sample)
    }

    /// The youngest go, in a row. The oldest tend to be those that read, write and hand out work.
    pub fn send(&self, order: Move) {
        let mut alike = self.movable();
        alike.retain(|(_, thread)| thread.is_busy() == order.are_busy);
        alike.sort_unstable_by_key(|(tid, _)| *tid);
        let leaving =
            alike.iter().skip(order.spares_oldest.into()).rev().take(order.threads as usize);
        leaving.for_each(|(_, thread)| thread.send(order.to));
    }

    pub fn send_one(&self, status: &Arc<Status>, to: NodeId) {
        let found = self.movable().into_iter().find(|(_, it)| Arc::ptr_eq(&it.status, status));
        found.inspect(|(_, thread)| thread.send(to));
    }

    pub fn send_all(&self, to: impl Fn(Tid) -> NodeId) {
        self.movable().iter().for_each(|(tid, thread)| thread.send(to(*tid)));
    }

    pub fn send_idle(&self, here: NodeId, to: impl Fn(Tid) -> NodeId) {
        let mut idle = self.movable();
        idle.retain(|(tid, thread)| !thread.is_busy() && to(*tid) != here);
        idle.iter().for_each(|(tid, thread)| thread.send(to(*tid)));
    }

    pub fn forget_hands(&self) {
        let settled = self.0.all().into_iter().filter(|(_, thread)| !thread.is_leaving());
        settled.for_each(|(_, thread)| thread.placed_by_hand.store(false, SeqCst));
    }

    fn movable(&self) -> Vec<(Tid, Arc<ThreadHandle>)> {
        self.0.all().into_iter().filter(|(_, thread)| thread.is_movable()).collect()
    }
}
